//! Validates a module, and rewrites it so that it limits and resets itself in any engine.
//!
//! No engine's own fuel, stack limit or NaN option decides an outcome. Nothing that changes a table or drops a segment
//! is valid, so memory and globals are all that there is to reset.

mod function;
mod helpers;
pub(crate) mod layout;

use std::collections::BTreeMap;

use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::*;
use wasmparser::{
    ExternalKind, KnownCustom, Operator, Payload, TypeRef, ValidPayload, WasmFeatures,
};

use self::function::{Checked, Moved};
use self::layout::{BASE, CEILING_BYTES, FLOOR_BYTES, Indices, WASM_PAGE};
use crate::SOURCE_SECTION;
use crate::host::Import;
use crate::limits::*;

/// What Rust and Clang emit by default, and every browser has had since 2021.
const FEATURES: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::MULTI_VALUE)
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

/// Why a file is no module of rules.
pub(crate) struct Invalid(pub String);

impl From<wasmparser::BinaryReaderError> for Invalid {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self(error.to_string())
    }
}

impl From<reencode::Error> for Invalid {
    fn from(error: reencode::Error) -> Self {
        Self(error.to_string())
    }
}

fn require(condition: bool, otherwise: impl std::fmt::Display) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(Invalid(otherwise.to_string())) }
}

fn at_most<T: PartialOrd + std::fmt::Display>(
    found: T,
    most: T,
    what: &str,
) -> Result<(), Invalid> {
    require(found <= most, format_args!("it has {found} {what}, and the limit is {most}"))
}

/// Where a segment of `length` items starts, if it ends within `room`.
fn segment_start(offset: &wasmparser::ConstExpr, length: usize, room: u64) -> Result<u32, Invalid> {
    match offset.get_operators_reader().read()? {
        Operator::I32Const { value } if u64::from(value as u32) + length as u64 <= room => {
            Ok(value as u32)
        }
        _ => Err(Invalid("a segment lies outside its memory or table".into())),
    }
}

/// A module, rewritten.
pub(crate) struct Instrumented {
    pub code: Vec<u8>,
    pub source: Vec<u8>,
    /// Of functions, by their indices in the code.
    pub names: BTreeMap<u32, String>,
}

#[derive(Default)]
struct Rewriter<'a> {
    signatures: Vec<wasmparser::FuncType>,
    imports: Vec<Import>,
    /// The type of each function, imports included.
    function_types: Vec<u32>,
    table_slots: u64,
    memory_pages: Option<u64>,
    data_bytes: u32,
    /// The index and type of each global that can change.
    variables: Vec<(u32, ValType)>,
    exports: BTreeMap<&'a str, u32>,
    tangle: u64,
    source: Option<&'a [u8]>,
    names: BTreeMap<u32, String>,
    tables: TableSection,
    globals: GlobalSection,
    elements: ElementSection,
    bodies: Vec<Function>,
    body_bytes: usize,
    data: DataSection,
}

pub(crate) fn glance_at(file: &[u8]) -> Result<(), Invalid> {
    require(
        file.starts_with(b"\0asm"),
        "it is not WebAssembly. Make a module with `murmuration game build`",
    )?;
    at_most(file.len(), MAX_MODULE_BYTES, "bytes")
}

pub(crate) fn instrument(file: &[u8]) -> Result<Instrumented, Invalid> {
    glance_at(file)?;
    let (mut parser, mut validator) =
        (wasmparser::Parser::new(0), wasmparser::Validator::new_with_features(FEATURES));
    parser.set_features(FEATURES);
    let mut rewriter = Rewriter::default();
    for payload in parser.parse_all(file) {
        let payload = payload?;
        match validator.payload(&payload)? {
            ValidPayload::Func(checker, body) => {
                let results = checker.ty;
                rewriter.function(
                    Checked::new(checker.into_validator(Default::default()), &body)?,
                    results,
                )?;
            }
            _ => rewriter.section(payload)?,
        }
    }
    let code = rewriter.code()?;
    at_most(code.len(), MAX_CODE_BYTES, "bytes of code and data once instrumented")?;
    Ok(Instrumented {
        code,
        source: rewriter.source.unwrap_or_default().into(),
        names: rewriter.names,
    })
}

impl<'a> Rewriter<'a> {
    fn indices(&self) -> Indices {
        Indices::after(self.function_types.len() as u32, self.globals.len())
    }

    fn section(&mut self, payload: Payload<'a>) -> Result<(), Invalid> {
        match payload {
            Payload::TypeSection(types) => {
                at_most(types.count() as usize, MAX_ITEMS, "types")?;
                for signature in types.into_iter_err_on_gc_types() {
                    let signature = signature?;
                    at_most(signature.params().len(), MAX_PARAMETERS, "parameters in a function")?;
                    at_most(signature.results().len(), MAX_RESULTS, "results in a function")?;
                    self.signatures.push(signature);
                }
            }
            Payload::ImportSection(imports) => {
                at_most(imports.count() as usize, MAX_ITEMS, "imports")?;
                imports.into_imports().try_for_each(|it| self.import(it?))?;
            }
            Payload::FunctionSection(functions) => {
                at_most(functions.count() as usize, MAX_FUNCTIONS, "functions")?;
                self.function_types.extend(functions.into_iter().collect::<Result<Vec<_>, _>>()?);
            }
            Payload::TableSection(tables) => {
                for table in tables {
                    let minimum = table?.ty.initial;
                    at_most(minimum, MAX_TABLE_SLOTS, "slots in its table")?;
                    let (element_type, maximum) = (RefType::FUNCREF, Some(minimum));
                    self.tables.table(TableType {
                        element_type,
                        minimum,
                        maximum,
                        table64: false,
                        shared: false,
                    });
                    self.table_slots = minimum;
                }
            }
            Payload::MemorySection(memories) => {
                self.memory_pages = memories.into_iter().next().transpose()?.map(|it| it.initial);
                at_most(self.memory_bytes(), IMAGE_BYTES.into(), "bytes of memory at first")?;
            }
            Payload::GlobalSection(globals) => {
                at_most(globals.count() as usize, MAX_GLOBALS, "globals")?;
                for global in globals {
                    let global = global?;
                    if global.ty.mutable {
                        self.variables
                            .push((self.globals.len(), Moved.val_type(global.ty.content_type)?));
                    }
                    Moved.parse_global(&mut self.globals, global)?;
                }
            }
            Payload::ExportSection(exports) => {
                at_most(exports.count() as usize, MAX_ITEMS, "exports")?;
                for export in exports {
                    let export = export?;
                    self.exports.extend(
                        (export.kind == ExternalKind::Func).then_some((export.name, export.index)),
                    );
                }
            }
            Payload::StartSection { .. } => {
                require(false, "it has a start function. Do that work in `init`")?
            }
            Payload::ElementSection(elements) => {
                at_most(elements.count() as usize, MAX_ITEMS, "element segments")?;
                elements.into_iter().try_for_each(|it| self.element(it?))?;
            }
            Payload::DataSection(segments) => {
                at_most(segments.count() as usize, MAX_ITEMS, "data segments")?;
                for segment in segments {
                    let wasmparser::Data {
                        kind: wasmparser::DataKind::Active { offset_expr, .. },
                        data,
                        ..
                    } = segment?
                    else {
                        return require(false, "it has a passive data segment");
                    };
                    let start = segment_start(&offset_expr, data.len(), self.memory_bytes())?;
                    self.data_bytes = self.data_bytes.max(start + data.len() as u32);
                    self.data.active(
                        0,
                        &ConstExpr::i32_const((BASE + start) as i32),
                        data.iter().copied(),
                    );
                }
            }
            Payload::CustomSection(section) if section.name() == SOURCE_SECTION => {
                require(
                    self.source.replace(section.data()).is_none(),
                    "it has two sections of source",
                )?;
            }
            Payload::CustomSection(section) => {
                // Names decide nothing, so damage to them is no reason to refuse a module.
                if let KnownCustom::Name(parts) = section.as_known() {
                    for part in parts.map_while(Result::ok) {
                        let wasmparser::Name::Function(names) = part else { continue };
                        let names = names.into_iter().map_while(Result::ok).take(MAX_FUNCTIONS);
                        self.names =
                            names.map(|it| (it.index.saturating_add(1), it.name.into())).collect();
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn memory_bytes(&self) -> u64 {
        self.memory_pages.unwrap_or(0) * u64::from(WASM_PAGE)
    }

    /// Whether a type has so many parameters and results, all of them `i32`.
    fn is_of_integers(&self, kind: u32, (parameters, has_result): (u32, bool)) -> bool {
        let integers = |count| vec![wasmparser::ValType::I32; count];
        let wanted =
            wasmparser::FuncType::new(integers(parameters as usize), integers(has_result.into()));
        self.signatures[kind as usize] == wanted
    }

    fn import(&mut self, import: wasmparser::Import) -> Result<(), Invalid> {
        let wasmparser::Import { module, name, ty } = import;
        let (Some(known), "murmuration", TypeRef::Func(kind)) = (Import::named(name), module, ty)
        else {
            let hint = "Rules have no clock, chance, files or network. Build them for wasm32-unknown-unknown";
            return require(false, format_args!("it imports {module:.80}.{name:.80}. {hint}"));
        };
        require(
            self.is_of_integers(kind, known.signature()),
            format_args!("its import `{name}` has the wrong type"),
        )?;
        self.imports.push(known);
        self.function_types.push(kind);
        Ok(())
    }

    fn element(&mut self, element: wasmparser::Element) -> Result<(), Invalid> {
        use wasmparser::{ElementItems::Functions, ElementKind::Active};
        let (Active { offset_expr, .. }, Functions(functions)) = (element.kind, element.items)
        else {
            return require(
                false,
                "it has an element segment that is not a plain list of functions",
            );
        };
        let start = segment_start(&offset_expr, functions.count() as usize, self.table_slots)?;
        let functions: Result<Vec<_>, _> =
            functions.into_iter().map(|it| it.map(layout::shifted)).collect();
        self.elements.active(
            None,
            &ConstExpr::i32_const(start as i32),
            Elements::Functions(functions?.into()),
        );
        Ok(())
    }

    fn function(&mut self, function: Checked, kind: u32) -> Result<(), Invalid> {
        self.tangle += function.tangle();
        at_most(self.tangle, MAX_TANGLE, "for its functions' locals times their branches")?;
        let body = function.rewrite(
            self.indices(),
            BlockType::FunctionType(self.signatures.len() as u32 + kind),
        )?;
        self.body_bytes += body.byte_len();
        self.bodies.push(body);
        at_most(self.body_bytes, MAX_CODE_BYTES, "or more bytes of code once instrumented")
    }

    /// The export of this name, which must take and give nothing.
    fn entry(&self, name: &str, is_needed: bool) -> Result<Option<u32>, Invalid> {
        let found = self.exports.get(name).copied();
        let fits = found.map_or(!is_needed, |it| {
            self.is_of_integers(self.function_types[it as usize], (0, false))
        });
        require(
            fits,
            format_args!("it must export a function `{name}` that takes and gives nothing"),
        )?;
        Ok(found)
    }

    fn code(&self) -> Result<Vec<u8>, Invalid> {
        use ValType::{I32, I64};
        let entries =
            [self.entry("init", true)?, self.entry("rule", true)?, self.entry("locate", false)?];
        require(self.memory_pages.is_some(), "it has no memory")?;
        let at = self.indices();

        // The module's own types come first, and then each again with no parameters, for the block around a body.
        let mut types = TypeSection::new();
        for has_parameters in [true, false] {
            for it in &self.signatures {
                let parameters = Moved.val_types(if has_parameters {
                    it.params().into()
                } else {
                    Vec::new()
                })?;
                types.ty().function(parameters, Moved.val_types(it.results().into())?);
            }
        }
        let mut add_type = |parameters: &[ValType], results: &[ValType]| {
            types.ty().function(parameters.iter().copied(), results.iter().copied());
            types.len() - 1
        };
        let mut imports = ImportSection::new();
        imports.import(
            "host",
            "call",
            EntityType::Function(add_type(&[I32, I32, I32, I32, I32, I32, I64], &[I64])),
        );

        let mut globals = self.globals.clone();
        let mut add_global = |val_type, first: i32| {
            let first = match val_type {
                I32 => ConstExpr::i32_const(first),
                I64 => ConstExpr::i64_const(0),
                ValType::F32 => ConstExpr::f32_const(0.0.into()),
                _ => ConstExpr::f64_const(0.0.into()),
            };
            globals.global(GlobalType { val_type, mutable: true, shared: false }, &first);
        };
        [I64, I32, I32, I32].into_iter().for_each(|it| add_global(it, 0));
        add_global(I32, self.memory_pages.unwrap_or(0) as i32);
        let (restored, kinds): (Vec<_>, Vec<_>) =
            self.variables.iter().copied().chain([(at.pages, I32)]).unzip();
        kinds.into_iter().for_each(|it| add_global(it, 0));

        let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
        self.function_types.iter().for_each(|it| _ = functions.function(*it));
        self.imports.iter().for_each(|it| _ = code.function(&helpers::import(at, *it)));
        self.bodies.iter().for_each(|it| _ = code.function(it));
        for (kind, helper) in [
            (add_type(&[I32; 3], &[]), helpers::bulk(at, false)),
            (add_type(&[I32; 3], &[]), helpers::bulk(at, true)),
            (add_type(&[I32], &[I32]), helpers::grow(at)),
            (add_type(&[], &[I64]), helpers::reset(at, &restored)),
            (add_type(&[], &[I64]), helpers::keep(at, &restored, self.data_bytes)),
            (add_type(&[I32, I64], &[I64]), helpers::enter(at, entries)),
        ] {
            functions.function(kind);
            code.function(&helper);
        }

        let (mut memories, mut exports) = (MemorySection::new(), ExportSection::new());
        let [minimum, maximum] =
            [FLOOR_BYTES, CEILING_BYTES].map(|it| u64::from((BASE + it) / WASM_PAGE));
        let maximum = Some(maximum);
        memories.memory(MemoryType {
            minimum,
            maximum,
            memory64: false,
            shared: false,
            page_size_log2: None,
        });
        exports.export("enter", ExportKind::Func, at.enter).export("memory", ExportKind::Memory, 0);

        let mut out = Module::new();
        out.section(&types)
            .section(&imports)
            .section(&functions)
            .section(&self.tables)
            .section(&memories);
        out.section(&globals)
            .section(&exports)
            .section(&self.elements)
            .section(&code)
            .section(&self.data);
        Ok(out.finish())
    }
}
