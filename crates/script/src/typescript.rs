//! Mends or refuses what oxc would translate otherwise than TypeScript's compiler does.
//!
//! What it translates rightly is left alone, since a host knows its world's rules by their translated files.

use std::collections::BTreeSet;
use std::mem;

use oxc_allocator::Allocator;
use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc_ecmascript::BoundNames;
use oxc_parser::Parser;
use oxc_semantic::{Scoping, SymbolId};
use oxc_span::{GetSpan, SPAN, SourceType, Span};

use crate::Mistake;

/// The compiler would put the values of a `declare const enum` in place of its members, so here it must exist.
pub(crate) fn define_const_enums(program: &mut Program<'_>) {
    struct Definer;

    impl<'a> VisitMut<'a> for Definer {
        fn visit_ts_enum_declaration(&mut self, it: &mut TSEnumDeclaration<'a>) {
            it.declare &= !it.r#const;
        }
    }
    Definer.visit_program(program);
}

/// One declaration of a namespace, which may have several.
#[derive(Clone)]
struct Block {
    /// With the names of those around it.
    name: String,
    body: Span,
}

/// A value that a block exports.
struct Member {
    block: Block,
    name: String,
    is_declared_only: bool,
}

/// What a file has that needs care.
pub(crate) struct Survey<'s> {
    scoping: &'s Scoping,
    mistake: Option<Mistake>,
    is_in_enum: bool,
    /// What `import * as` has made of JSON files. Those export only `default`, so any other member is undefined.
    json_modules: Vec<SymbolId>,
    /// Where each member of an enum begins whose value is known only once it runs, and may be text.
    unsure: BTreeSet<u32>,
    around: Vec<Block>,
    members: Vec<Member>,
    /// Each use of a name, with each block around it that does not declare that name.
    uses: Vec<(String, Span, Block)>,
}

/// Refuses what cannot be mended, and gives what [`mend_enums`] needs.
pub(crate) fn survey(program: &Program<'_>, scoping: &Scoping) -> Result<BTreeSet<u32>, Mistake> {
    let (mistake, is_in_enum, unsure, around, members, uses) = Default::default();
    let json_modules = program.body.iter().filter_map(json_module).collect();
    let mut it =
        Survey { scoping, mistake, is_in_enum, json_modules, unsure, around, members, uses };
    it.visit_program(program);
    let exported = BTreeSet::from_iter(it.members.iter().map(|it| (&it.block.name, &it.name)));
    // The compiler takes such a name for the namespace's member, and oxc for a variable further out.
    if let Some((name, span, block)) =
        it.uses.iter().find(|it| exported.contains(&(&it.2.name, &it.0)))
    {
        let words = format!(
            "{name} is not defined in this block of its namespace; write {}.{name}",
            block.name
        );
        return Err(Mistake(span.start as usize, words));
    }
    it.mistake.map_or(Ok(it.unsure), Err)
}

fn json_module(statement: &Statement<'_>) -> Option<SymbolId> {
    let Statement::ImportDeclaration(import) = statement else { return None };
    let is_json = import.source.value.to_ascii_lowercase().ends_with(".json");
    import.specifiers.iter().flatten().find_map(|it| match it {
        ImportDeclarationSpecifier::ImportNamespaceSpecifier(it) if is_json => {
            Some(it.local.symbol_id())
        }
        _ => None,
    })
}

impl Survey<'_> {
    fn is_json_module(&self, it: &IdentifierReference<'_>) -> bool {
        let reference = it.reference_id.get().map(|it| self.scoping.get_reference(it));
        let symbol = reference.filter(|it| it.is_value()).and_then(|it| it.symbol_id());
        symbol.is_some_and(|it| self.json_modules.contains(&it))
    }

    fn refuse(&mut self, span: Span, words: &str) {
        self.mistake.get_or_insert_with(|| Mistake(span.start as usize, words.into()));
    }

    fn note_export(&mut self, block: &Block, declaration: &Declaration<'_>) {
        let mut names = Vec::new();
        match declaration {
            Declaration::TSNamespaceDeclaration(it) => names.push(it.id.name.to_string()),
            Declaration::TSImportEqualsDeclaration(it) => names.push(it.id.name.to_string()),
            Declaration::TSEnumDeclaration(it) => {
                let is_earlier = |other: &Member| {
                    (&other.block.name, &*other.name) == (&block.name, it.id.name.as_str())
                        && other.block.body != block.body
                };
                if self.members.iter().any(is_earlier) {
                    self.refuse(it.span, "an enum's parts must be in one block of its namespace");
                }
                names.push(it.id.name.to_string());
            }
            other => other.bound_names(&mut |it| names.push(it.name.to_string())),
        }
        let is_declared_only = declaration.declare();
        let member = |name| Member { block: block.clone(), name, is_declared_only };
        self.members.extend(names.into_iter().map(member));
    }
}

impl<'a> Visit<'a> for Survey<'_> {
    fn visit_ts_namespace_declaration(&mut self, it: &TSNamespaceDeclaration<'a>) {
        let outer = self.around.last().map_or(String::new(), |it| format!("{}.", it.name));
        let block = Block { name: outer + it.id.name.as_str(), body: it.body.span() };
        match &it.body {
            TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => {
                let name = inner.id.name.to_string();
                self.members.push(Member { block: block.clone(), name, is_declared_only: false });
            }
            TSNamespaceDeclarationBody::TSModuleBlock(body) => {
                for statement in &body.body {
                    if let Statement::ExportDeclaration(export) = statement {
                        self.note_export(&block, &export.declaration);
                    }
                }
            }
        }
        self.around.push(block);
        walk::walk_ts_namespace_declaration(self, it);
        self.around.pop();
    }

    fn visit_static_member_expression(&mut self, it: &StaticMemberExpression<'a>) {
        match &it.object {
            Expression::Identifier(name)
                if it.property.name == "default" && self.is_json_module(name) => {}
            _ => walk::walk_static_member_expression(self, it),
        }
    }

    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        if self.is_json_module(it) {
            let words =
                format!("a JSON file has only a default export; write `import {} from`", it.name);
            self.refuse(it.span, &words);
        }
        let Some(reference) = it.reference_id.get().map(|it| self.scoping.get_reference(it)) else {
            return;
        };
        let declared = reference.symbol_id().map(|it| self.scoping.symbol_span(it));
        for block in self.around.iter().rev().filter(|_| reference.is_value()) {
            let is_own = declared.is_some_and(|it| block.body.contains_inclusive(it));
            let has_no_variable = |member: &Member| {
                member.is_declared_only
                    && member.block.body == block.body
                    && member.name == it.name.as_str()
            };
            if is_own && !self.members.iter().any(has_no_variable) {
                return;
            }
            self.uses.push((it.name.to_string(), it.span, block.clone()));
        }
    }

    fn visit_ts_enum_declaration(&mut self, it: &TSEnumDeclaration<'a>) {
        let has_namesake = it
            .body
            .members
            .iter()
            .any(|member| member.id.static_name().as_str() == it.id.name.as_str());
        for member in &it.body.members {
            let symbol = self
                .scoping
                .get_binding(it.body.scope_id(), member.id.static_name().as_str().into());
            let is_known =
                symbol.is_some_and(|it| self.scoping.get_enum_member_value(it).is_some());
            if has_namesake && !is_known {
                self.refuse(
                    member.span,
                    "an enum with a member of its own name needs constant values",
                );
            }
            let may_be_text = member.initializer.as_ref().is_some_and(|it| match it {
                Expression::BinaryExpression(it) => it.operator == BinaryOperator::Addition,
                other => !matches!(other, Expression::UnaryExpression(_)),
            });
            self.unsure.extend((!is_known && may_be_text).then_some(member.span.start));
        }
        let was_in_enum = mem::replace(&mut self.is_in_enum, true);
        walk::walk_ts_enum_declaration(self, it);
        self.is_in_enum = was_in_enum;
    }

    fn visit_unary_expression(&mut self, it: &UnaryExpression<'a>) {
        let operand = it.argument.without_parentheses();
        if self.is_in_enum
            && matches!(operand, Expression::StringLiteral(_) | Expression::TemplateLiteral(_))
        {
            self.refuse(it.span, "an enum cannot turn text into a number; write the number");
        }
        walk::walk_unary_expression(self, it);
    }

    fn visit_string_literal(&mut self, it: &StringLiteral<'a>) {
        if self.is_in_enum && it.lone_surrogates {
            self.refuse(it.span, "an enum cannot hold half of a surrogate pair");
        }
    }

    fn visit_template_element(&mut self, it: &TemplateElement<'a>) {
        if self.is_in_enum && it.lone_surrogates {
            self.refuse(it.span, "an enum cannot hold half of a surrogate pair");
        }
    }

    // The printer escapes this, which the tag would see.
    fn visit_tagged_template_expression(&mut self, it: &TaggedTemplateExpression<'a>) {
        let has_tag =
            |it: &&TemplateElement| it.value.raw.to_ascii_lowercase().contains("</script");
        if let Some(part) = it.quasi.quasis.iter().find(has_tag) {
            self.refuse(
                part.span,
                "a tagged template cannot hold `</script`; write `${\"<\"}/script`",
            );
        }
        walk::walk_tagged_template_expression(self, it);
    }
}

/// Only a number has a reverse entry in an enum, but oxc writes one unless it can see that the value is text.
pub(crate) fn mend_enums<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    unsure: BTreeSet<u32>,
) {
    Mender { allocator, unsure }.visit_program(program);
}

struct Mender<'a> {
    allocator: &'a Allocator,
    unsure: BTreeSet<u32>,
}

impl<'a> Mender<'a> {
    /// Turns `E[E["a"] = value] = "a"` into a call that looks at the value first.
    fn mend(&self, statement: &mut Expression<'a>) -> Option<()> {
        const SETTER: &str =
            "((all, value, name) => typeof value === 'string' || (all[value] = name))(0, 0, 0)";
        let Expression::AssignmentExpression(reverse) = statement else { return None };
        let AssignmentExpression { left, right: name, .. } = &mut **reverse;
        let AssignmentTarget::ComputedMemberExpression(entry) = left else { return None };
        let ComputedMemberExpression { object, expression: value, .. } = &mut **entry;
        // A template has no reverse entry already.
        matches!(value, Expression::AssignmentExpression(_)).then_some(())?;
        let mut setter =
            Parser::new(self.allocator, SETTER, SourceType::mjs()).parse_expression().ok()?;
        Unplacer.visit_expression(&mut setter);
        let Expression::CallExpression(call) = &mut setter else { return None };
        for (argument, part) in call.arguments.iter_mut().zip([object, value, name]) {
            mem::swap(argument.as_expression_mut()?, part);
        }
        *statement = setter;
        Some(())
    }
}

impl<'a> VisitMut<'a> for Mender<'a> {
    fn visit_expression_statement(&mut self, it: &mut ExpressionStatement<'a>) {
        walk_mut::walk_expression_statement(self, it);
        if self.unsure.remove(&it.span.start) {
            self.mend(&mut it.expression);
        }
    }
}

/// Code of our own is at no place of the game's file.
struct Unplacer;

impl VisitMut<'_> for Unplacer {
    fn visit_span(&mut self, it: &mut Span) {
        *it = SPAN;
    }
}
