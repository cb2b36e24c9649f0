//! Refuses the uses of a namespace's constants in which oxc's translation would show.
//!
//! TypeScript's compiler reads such a constant from the namespace each time, and oxc from a variable. To mend that
//! would change the translation of every namespace, by which a host knows its world's rules.

use std::collections::BTreeMap;

use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, walk};
use oxc_semantic::{Scoping, SymbolId};
use oxc_span::GetSpan;

use crate::Mistake;

/// What any file's code must agree with.
#[derive(Default)]
pub(crate) struct Constants {
    /// The namespace and the name of each that its own namespace reads.
    read: Vec<(String, String)>,
    /// The offset, the object's name and the member of each write. With no member, it may be any.
    writes: Vec<(usize, String, Option<String>)>,
}

impl Constants {
    /// The first of another file's `writes` that would replace one of these, with its place.
    pub fn replaced_by(&self, other: &Self) -> Option<Mistake> {
        other.writes.iter().find_map(|(place, object, member)| {
            let is_hit = |it: &&(String, String)| {
                it.0 == *object && member.as_ref().is_none_or(|member| *member == it.1)
            };
            let (_, name) = self.read.iter().find(is_hit)?;
            let words = format!("the namespace would not see its constant {name} replaced; write {object}.{name} within it");
            Some(Mistake(*place, words))
        })
    }
}

struct Finder<'s> {
    scoping: &'s Scoping,
    around: Vec<String>,
    /// Each exported constant's namespace, and whether it is a function that uses `this`.
    exported: BTreeMap<SymbolId, (String, bool)>,
    /// Each name's use, and whether that calls it.
    uses: Vec<(SymbolId, usize, bool)>,
    writes: Vec<(usize, String, Option<String>)>,
}

pub(crate) fn survey(program: &Program<'_>, scoping: &Scoping) -> Result<Constants, Mistake> {
    let (around, exported, uses, writes) = Default::default();
    let mut finder = Finder { scoping, around, exported, uses, writes };
    finder.visit_program(program);
    let mut read = Vec::new();
    for (symbol, offset, is_call) in finder.uses {
        let Some((namespace, needs_this)) = finder.exported.get(&symbol) else { continue };
        let name = scoping.symbol_name(symbol);
        if is_call && *needs_this {
            return Err(Mistake(
                offset,
                format!("{name} uses `this`, so write {namespace}.{name}"),
            ));
        }
        read.push((namespace.clone(), name.into()));
    }
    Ok(Constants { read, writes: finder.writes })
}

fn uses_this(value: &Expression<'_>) -> bool {
    struct This(bool);

    impl Visit<'_> for This {
        fn visit_this_expression(&mut self, _: &ThisExpression) {
            self.0 = true;
        }
    }
    let mut found = This(false);
    if let Expression::FunctionExpression(it) = value.get_inner_expression() {
        it.body.iter().for_each(|it| found.visit_function_body(it));
    }
    found.0
}

impl Finder<'_> {
    fn note_use(&mut self, it: &IdentifierReference<'_>, is_call: bool) {
        let reference = it.reference_id.get().map(|it| self.scoping.get_reference(it));
        let symbol = reference.filter(|it| it.is_value()).and_then(|it| it.symbol_id());
        self.uses.extend(symbol.map(|symbol| (symbol, it.span.start as usize, is_call)));
    }

    fn note_write(&mut self, object: &Expression<'_>, member: Option<&str>) {
        let name = match object.get_inner_expression() {
            Expression::Identifier(it) => Some(it.name.as_str()),
            other => other.as_member_expression().and_then(|it| it.static_property_name()),
        };
        let place = object.span().start as usize;
        self.writes.extend(name.map(|name| (place, name.into(), member.map(Into::into))));
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn visit_ts_namespace_declaration(&mut self, it: &TSNamespaceDeclaration<'a>) {
        self.around.push(it.id.name.to_string());
        walk::walk_ts_namespace_declaration(self, it);
        self.around.pop();
    }

    fn visit_export_declaration(&mut self, it: &ExportDeclaration<'a>) {
        if let (Declaration::VariableDeclaration(all), Some(namespace)) =
            (&it.declaration, self.around.last())
        {
            for one in &all.declarations {
                let entry = (namespace.clone(), one.init.as_ref().is_some_and(uses_this));
                let names = one.id.get_binding_identifiers().into_iter();
                self.exported.extend(names.map(|it| (it.symbol_id(), entry.clone())));
            }
        }
        walk::walk_export_declaration(self, it);
    }

    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        self.note_use(it, false);
    }

    fn visit_simple_assignment_target(&mut self, it: &SimpleAssignmentTarget<'a>) {
        let cast = || it.get_expression()?.get_inner_expression().as_member_expression();
        if let Some(target) = it.as_member_expression().or_else(cast) {
            self.note_write(target.object(), target.static_property_name());
        }
        walk::walk_simple_assignment_target(self, it);
    }

    fn visit_unary_expression(&mut self, it: &UnaryExpression<'a>) {
        let target = it.argument.get_inner_expression().as_member_expression();
        if let Some(target) = target.filter(|_| it.operator.is_delete()) {
            self.note_write(target.object(), target.static_property_name());
        }
        walk::walk_unary_expression(self, it);
    }

    fn visit_call_expression(&mut self, it: &CallExpression<'a>) {
        const WRITERS: [(&str, &str); 6] = [
            ("Object", "assign"),
            ("Object", "defineProperties"),
            ("Object", "defineProperty"),
            ("Reflect", "defineProperty"),
            ("Reflect", "deleteProperty"),
            ("Reflect", "set"),
        ];
        if let Expression::Identifier(name) = it.callee.get_inner_expression() {
            self.note_use(name, true);
        } else if WRITERS
            .iter()
            .any(|(object, name)| it.callee.is_specific_member_access(object, name))
            && let Some(target) = it.arguments.first().and_then(Argument::as_expression)
        {
            self.note_write(target, None);
        }
        walk::walk_call_expression(self, it);
    }
}
