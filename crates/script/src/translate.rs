//! Turns one file into plain JavaScript, whose imports name the packed files.

use std::path::Path;

use oxc_allocator::Allocator;
use oxc_ast::ast::{ImportDeclaration, ImportDeclarationSpecifier, Program, Statement};
use oxc_codegen::{Codegen, CodegenOptions, CommentOptions};
use oxc_diagnostics::Diagnostics;
use oxc_parser::{ParseOptions, Parser};
use oxc_semantic::SemanticBuilder;
use oxc_span::SourceType;
use oxc_transformer::{TransformOptions, Transformer};

use crate::BuildError;
use crate::imports::PRELUDE;
use crate::section::Source;

/// Gives the name of the file that an import means, or says why there is none.
type Resolve<'a> = &'a mut dyn FnMut(&str) -> Result<String, String>;

/// What is wrong, at an offset of the file.
struct Mistake(usize, String);

pub(crate) fn translate(
    path: &Path,
    name: String,
    text: &str,
    resolve: Resolve<'_>,
) -> Result<Source, BuildError> {
    let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
    let translated = match extension.to_str() {
        Some("js" | "mjs") => script(path, text, SourceType::mjs(), resolve),
        Some("ts" | "mts") => script(path, text, SourceType::ts().with_module(true), resolve),
        Some("json") => json(text),
        _ => Err(Mistake(0, "a file of rules must end in .js, .mjs, .ts, .mts or .json".into())),
    };
    let (code, mappings) = translated.map_err(|Mistake(offset, words)| {
        let line = text.bytes().take(offset).filter(|it| *it == b'\n').count() + 1;
        BuildError::Mistake { path: path.into(), line, words }
    })?;
    Ok(Source { name, code, mappings })
}

fn json(text: &str) -> Result<(String, Vec<[u32; 3]>), Mistake> {
    if let Err(error) = serde_json::from_str::<serde_json::Value>(text) {
        let offset = text.split_inclusive('\n').take(error.line() - 1).map(str::len).sum();
        return Err(Mistake(offset, error.to_string()));
    }
    Ok((format!("export default JSON.parse({});", serde_json::Value::from(text)), Vec::new()))
}

fn script(
    path: &Path,
    text: &str,
    language: SourceType,
    resolve: Resolve<'_>,
) -> Result<(String, Vec<[u32; 3]>), Mistake> {
    let allocator = Allocator::new();
    let options = ParseOptions { parse_regular_expression: true, ..ParseOptions::default() };
    let parsed = Parser::new(&allocator, text, language).with_options(options).parse();
    require_none(&parsed.diagnostics)?;
    if let Some(import) = parsed.module_record.dynamic_imports.first() {
        let words = "rules cannot call `import()`; use an `import` statement";
        return Err(Mistake(import.span.start as usize, words.into()));
    }
    let mut program = parsed.program;
    let checked = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program);
    require_none(&checked.diagnostics)?;
    let scoping = checked.semantic.into_scoping();
    let transformer = Transformer::new(&allocator, path, &TransformOptions::default());
    require_none(&transformer.build_with_scoping(scoping, &mut program).diagnostics)?;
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
    Ok((printed.code, mappings))
}

fn require_none(diagnostics: &Diagnostics) -> Result<(), Mistake> {
    let Some(error) = diagnostics.errors().next() else { return Ok(()) };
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
        if let (Statement::ImportDeclaration(import), PRELUDE) = (statement, name.as_str()) {
            require_only_rules(import)?;
        }
    }
    Ok(())
}

/// The rest of the package is for screens.
fn require_only_rules(import: &ImportDeclaration<'_>) -> Result<(), Mistake> {
    for specifier in import.specifiers.iter().flatten() {
        if let ImportDeclarationSpecifier::ImportSpecifier(it) = specifier
            && !matches!(it.imported.name().as_str(), "Game" | "Illegal")
        {
            let words = format!(
                "rules can import only Game and Illegal from the package, but not {}. \
                 Put the game's class in a file of its own",
                it.imported
            );
            return Err(Mistake(it.span.start as usize, words));
        }
    }
    Ok(())
}
