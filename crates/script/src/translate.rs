//! Turns one file into plain JavaScript, whose imports name the packed files.

use std::path::Path;

use oxc_allocator::Allocator;
use oxc_ast::ast::{ImportDeclarationSpecifier, Program, Statement};
use oxc_codegen::{Codegen, CodegenOptions, CommentOptions};
use oxc_diagnostics::OxcDiagnostic;
use oxc_parser::{ParseOptions, Parser};
use oxc_semantic::SemanticBuilder;
use oxc_span::SourceType;
use oxc_syntax::module_record::ModuleRecord;
use oxc_transformer::{TransformOptions, Transformer};

use crate::namespaces::{self, Constants};
use crate::section::Source;
use crate::{BuildError, Mistake, typescript};

/// Gives the name of the file that an import means, or says why there is none.
type Resolve<'a> = &'a mut dyn FnMut(&str) -> Result<String, String>;

/// A file as it is packed, and the names that pass between it and others.
#[derive(Default)]
pub(crate) struct Translated {
    pub source: Source,
    pub imports: Vec<Import>,
    /// The values that it exports by name.
    pub exports: Vec<String>,
    /// The names that it exports before its types are taken out.
    pub typed_exports: Vec<String>,
    /// The files whose exports it passes on whole.
    pub passes_on: Vec<String>,
    pub constants: Constants,
}

/// One name that a file imports, or passes on.
pub(crate) struct Import {
    pub line: usize,
    pub file: String,
    pub name: String,
}

pub(crate) fn translate(
    path: &Path,
    name: String,
    text: &str,
    resolve: Resolve<'_>,
) -> Result<Translated, BuildError> {
    let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
    let translated = match extension.to_str() {
        Some("js" | "mjs") => script(path, text, SourceType::mjs(), resolve),
        Some("ts" | "mts") => script(path, text, SourceType::ts().with_module(true), resolve),
        Some("json") => json(text),
        _ => Err(Mistake(0, "a file of rules must end in .js, .mjs, .ts, .mts or .json".into())),
    };
    let mut translated = translated.map_err(|it| it.in_file(path, text))?;
    translated.source.name = name;
    Ok(translated)
}

impl Mistake {
    pub fn in_file(self, path: &Path, text: &str) -> BuildError {
        BuildError::Mistake { path: path.into(), line: line_at(text, self.0), words: self.1 }
    }
}

fn line_at(text: &str, offset: usize) -> usize {
    text.bytes().take(offset).filter(|it| *it == b'\n').count() + 1
}

fn json(text: &str) -> Result<Translated, Mistake> {
    if let Err(error) = serde_json::from_str::<serde_json::Value>(text) {
        let offset = text.split_inclusive('\n').take(error.line() - 1).map(str::len).sum();
        return Err(Mistake(offset, error.to_string()));
    }
    let code = format!("export default JSON.parse({});", serde_json::Value::from(text));
    let source = Source { code, ..Source::default() };
    Ok(Translated { source, exports: vec!["default".into()], ..Translated::default() })
}

fn script(
    path: &Path,
    text: &str,
    language: SourceType,
    resolve: Resolve<'_>,
) -> Result<Translated, Mistake> {
    let allocator = Allocator::new();
    let options = ParseOptions { parse_regular_expression: true, ..ParseOptions::default() };
    let parsed = Parser::new(&allocator, text, language).with_options(options).parse();
    require_none(parsed.diagnostics.errors())?;
    if let Some(import) = parsed.module_record.dynamic_imports.first() {
        let words = "rules cannot call `import()`; use an `import` statement";
        return Err(Mistake(import.span.start as usize, words.into()));
    }
    let typed_exports = exports(&parsed.module_record);
    let mut program = parsed.program;
    typescript::define_const_enums(&mut program);
    let checked = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program);
    require_none(checked.diagnostics.errors())?;
    let scoping = checked.semantic.into_scoping();
    let unsure = typescript::survey(&program, &scoping)?;
    let constants = namespaces::survey(&program, &scoping)?;
    let transformer = Transformer::new(&allocator, path, &TransformOptions::default());
    // Its warnings say what it has translated wrongly.
    require_none(transformer.build_with_scoping(scoping, &mut program).diagnostics.iter())?;
    typescript::mend_enums(&allocator, &mut program, unsure);
    rename_imports(&allocator, &mut program, resolve)?;

    let printed = Codegen::new()
        .with_options(CodegenOptions {
            comments: CommentOptions::disabled(),
            source_map_path: Some(path.into()),
            ..CodegenOptions::default()
        })
        .build(&program);
    let tokens = printed.map.iter().flat_map(|it| it.get_tokens());
    let mut mappings = Vec::from_iter(
        tokens.map(|it| [it.get_dst_line() + 1, it.get_dst_col() + 1, it.get_src_line() + 1]),
    );
    mappings.dedup_by_key(|[.., source_line]| *source_line);
    let plain = Parser::new(&allocator, &printed.code, SourceType::mjs()).parse().module_record;
    let stars = plain.star_export_entries.iter().flat_map(|it| &it.module_request);
    let (exports, passes_on) = (exports(&plain), stars.map(|it| it.name.to_string()).collect());
    let source = Source { code: printed.code, mappings, ..Source::default() };
    Ok(Translated {
        source,
        imports: imports(&program),
        exports,
        typed_exports,
        passes_on,
        constants,
    })
}

fn exports(record: &ModuleRecord<'_>) -> Vec<String> {
    let default = record
        .local_export_entries
        .iter()
        .chain(&record.indirect_export_entries)
        .find(|it| it.export_name.is_default());
    let names = record.exported_bindings.keys().map(|it| it.as_str());
    names.chain(default.map(|_| "default")).map(String::from).collect()
}

fn require_none<'a>(mut all: impl Iterator<Item = &'a OxcDiagnostic>) -> Result<(), Mistake> {
    let Some(error) = all.next() else { return Ok(()) };
    // Of a name that is declared twice, the later place is the mistake.
    let primary = error.labels.iter().max_by_key(|it| (it.primary(), it.offset()));
    Err(Mistake(primary.map_or(0, |it| it.offset() as usize), error.message.to_string()))
}

/// By now the imports of types are gone.
fn rename_imports<'a>(
    allocator: &'a Allocator,
    program: &mut Program<'a>,
    resolve: Resolve<'_>,
) -> Result<(), Mistake> {
    for statement in &mut program.body {
        let (source, attributes) = match statement {
            Statement::ImportDeclaration(it) => {
                let it = &mut **it;
                (&mut it.source, &mut it.with_clause)
            }
            Statement::ExportAllDeclaration(it) => {
                let it = &mut **it;
                (&mut it.source, &mut it.with_clause)
            }
            Statement::ExportFromDeclaration(it) => {
                let it = &mut **it;
                (&mut it.source, &mut it.with_clause)
            }
            _ => continue,
        };
        let name =
            resolve(&source.value).map_err(|words| Mistake(source.span.start as usize, words))?;
        (source.value, source.raw, *attributes) = (allocator.alloc_str(&name).into(), None, None);
    }
    Ok(())
}

fn imports(program: &Program<'_>) -> Vec<Import> {
    let mut all = Vec::new();
    for statement in &program.body {
        if let Statement::ExportFromDeclaration(export) = statement {
            all.extend(export.specifiers.iter().map(|it| Import {
                line: line_at(program.source_text, it.span.start as usize),
                file: export.source.value.to_string(),
                name: it.local.name().to_string(),
            }));
        }
        let Statement::ImportDeclaration(import) = statement else { continue };
        for specifier in import.specifiers.iter().flatten() {
            let (span, name) = match specifier {
                ImportDeclarationSpecifier::ImportSpecifier(it) => {
                    (it.span, it.imported.name().to_string())
                }
                ImportDeclarationSpecifier::ImportDefaultSpecifier(it) => {
                    (it.span, "default".into())
                }
                ImportDeclarationSpecifier::ImportNamespaceSpecifier(_) => continue,
            };
            let line = line_at(program.source_text, span.start as usize);
            all.push(Import { line, file: import.source.value.to_string(), name });
        }
    }
    all
}
