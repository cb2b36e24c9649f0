//! Random modules end alike in a new instance, a used one and a second engine, and compute what they would
//! without instrumenting.

use std::collections::BTreeMap;

use arbitrary::Unstructured;
use fastrand::Rng;
use murmuration_module::{Limits, Module, State, Verdict};
use wasmparser::ValType;

use crate::support::*;

const MEMORY_BYTES: u32 = 2 << 16;

/// A random module's text, and its number of functions. Its `rule` calls the function that the input's length names,
/// and then stores a digest of the results, the globals and the memory.
fn generate(seed: u64) -> (String, usize) {
    let config = wasm_smith::Config {
        allow_start_export: false,
        // With these, the module's meaning needs no instrumenting to be definite.
        canonicalize_nans: seed.is_multiple_of(2),
        disallow_traps: seed.is_multiple_of(2),
        max_imports: 0,
        max_exports: 0,
        max_data_segments: 0,
        max_element_segments: 0,
        min_types: 4,
        min_funcs: 4,
        max_funcs: 12,
        min_globals: 3,
        max_globals: 8,
        min_memories: 1,
        max_memories: 1,
        max_memory32_bytes: MEMORY_BYTES.into(),
        max_tables: 1,
        max_table_elements: 100,
        max_instructions: 400,
        custom_page_sizes_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    let (mut noise, mut text) = (vec![0; 20_000], String::new());
    Rng::with_seed(seed).fill(&mut noise);
    let bytes = wasm_smith::Module::new(config, &mut Unstructured::new(&noise)).unwrap().to_bytes();
    wasmprinter::Config::new()
        .name_unnamed(true)
        .print(&bytes, &mut wasmprinter::PrintFmtWrite(&mut text))
        .unwrap();

    let types = wasmparser::validate(&bytes).unwrap();
    let (types, rng) = (types.as_ref(), &mut Rng::with_seed(seed));
    let absorb = |kind: &ValType| match kind {
        ValType::I32 => " i64.extend_i32_u call $absorb ",
        ValType::F32 => " i32.reinterpret_f32 i64.extend_i32_u call $absorb ",
        ValType::F64 => " i64.reinterpret_f64 call $absorb ",
        _ => " call $absorb ",
    };
    let mut rule = String::new();
    for index in 0..types.function_count() {
        let signature = types[types.core_function_at(index)].unwrap_func();
        rule += &format!(
            "(if (i32.eq (call $input (i32.const 0) (i32.const 0)) (i32.const {index})) (then "
        );
        signature
            .params()
            .iter()
            .for_each(|it| rule += &format!("({it}.const {}) ", rng.u32(..MEMORY_BYTES)));
        rule += &format!("call $#func{index}");
        rule.extend(signature.results().iter().rev().map(absorb).chain(["))"]));
    }
    for index in 0..types.global_count() {
        rule += &format!("global.get {index} {}", absorb(&types.global_at(index).content_type));
    }
    let lines = text.lines().skip(1).map(|line| match line.trim_start() {
        ")" if line == ")" => "",
        it if it.starts_with("(memory") => "(memory 2)",
        it if it.starts_with("table.copy") => "drop drop drop",
        // The generator leaves the NaNs of these two as they come.
        "f32.demote_f64" if seed.is_multiple_of(2) => "f32.demote_f64 call $one_f32",
        "f64.promote_f32" if seed.is_multiple_of(2) => "f64.promote_f32 call $one_f64",
        it => it,
    });
    let parts = Vec::from_iter(lines).join("\n");
    let table = match types.table_count() {
        1 if types.table_at(0).initial >= 2 => "(elem (i32.const 0) $#func1 $#func2)",
        _ => "",
    };
    let text = format!(
        r#"{IMPORTS} {parts} {table} (global $digest (mut i64) (i64.const 0))
        (func $one_f32 (param f32) (result f32) (select (local.get 0) (f32.const nan) (f32.eq (local.get 0) (local.get 0))))
        (func $one_f64 (param f64) (result f64) (select (local.get 0) (f64.const nan) (f64.eq (local.get 0) (local.get 0))))
        (func $absorb (param i64)
            (global.set $digest (i64.add (i64.mul (global.get $digest) (i64.const 1000003)) (local.get 0))))
        (func (export "init") (call $say (i32.const 0) «{MANIFEST}»))
        (func (export "rule") (local i32) {rule}
            (loop (call $absorb (i64.load (local.get 0)))
                (br_if 0 (i32.ne (local.tee 0 (i32.add (local.get 0) (i32.const 8))) (i32.const {MEMORY_BYTES}))))
            (i32.store16 (i32.const 0) (i32.const 0x3164))
            (local.set 0 (i32.const 2))
            (loop (i64.store8 (local.get 0) (i64.add (i64.and (global.get $digest) (i64.const 7)) (i64.const 48)))
                (global.set $digest (i64.shr_u (global.get $digest) (i64.const 3)))
                (br_if 0 (i32.ne (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 24))))
            (call $put (i32.const 0) (i32.const 1) (i32.const 1) (i32.const 23)))"#
    );
    (text, types.function_count() as usize)
}

/// What the module stores when nothing has rewritten it, unless it traps.
fn uninstrumented(file: &[u8], input_length: usize) -> Option<String> {
    let module = wasmi::Module::new(&interpreter(), file).unwrap();
    let (mut store, mut linker) =
        (wasmi::Store::new(module.engine(), ()), wasmi::Linker::new(module.engine()));
    for import in module.imports() {
        let answer = move |_: wasmi::Caller<()>, _: &[wasmi::Val], results: &mut [wasmi::Val]| {
            results.fill(wasmi::Val::I32(input_length as i32));
            Ok(())
        };
        linker
            .func_new(import.module(), import.name(), import.ty().func().unwrap().clone(), answer)
            .unwrap();
    }
    let instance = linker.instantiate_and_start(&mut store, &module).unwrap();
    instance.get_typed_func::<(), ()>(&store, "rule").unwrap().call(&mut store, ()).ok()?;
    Some(
        String::from_utf8(
            instance.get_memory(&store, "memory").unwrap().data(&store)[1..24].into(),
        )
        .unwrap(),
    )
}

#[test]
fn random_modules_end_alike_everywhere_and_keep_their_meaning() {
    let (mut endings, limits) =
        (BTreeMap::<String, usize>::new(), Limits { steps: 1_000_000, ..Limits::RULE });
    let seeds = std::env::var("SEEDS").map_or(150, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (text, functions) = generate(seed);
        let file = assemble(&(text.clone() + r#"(export "memory" (memory 0))"#));
        let module = Module::load(&file).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        let (mut used, mut second) = (module.instance(), interpreted(&file).unwrap().instance());
        for function in (0..functions).chain(0..functions) {
            let mut all = [&mut module.instance(), &mut used, &mut second].map(|instance| {
                let mut state = State::default();
                let ran = instance.run(&mut state, &vec![0; function], limits).unwrap();
                (summary(&ran, &state), ran.verdict, state)
            });
            assert_eq!([&all[1].0, &all[2].0], [&all[0].0; 2], "seed {seed}, function {function}");
            let (summary, verdict, state) = &mut all[0];
            *endings.entry(summary.split(' ').next().unwrap().into()).or_default() += 1;
            if *verdict == Verdict::Taken && seed.is_multiple_of(2) {
                *endings.entry("compared".into()).or_default() += 1;
                assert_eq!(
                    uninstrumented(&file, function),
                    state.value_at(&["d"]),
                    "seed {seed}, function {function}"
                );
            }
        }
    }
    for ending in ["Taken", "Trap", "Steps", "Stack", "Memory", "compared"] {
        assert!(
            endings.get(ending).is_some_and(|it| *it >= 10),
            "too few were {ending}: {endings:?}"
        );
    }
}
