//! The functions that instrumenting adds. None calls the module's own, but for `enter`.

use wasm_encoder::{BlockType::Empty, Function, InstructionSink, MemArg, ValType};

use super::layout::*;
use crate::host::Import;
use crate::limits::{IMAGE_BYTES, price};

const PAGE_BITS: i32 = PAGE.ilog2() as i32;
/// A store marks the page of its first byte, so a page is copied with the start of the next.
const SPAN: i32 = PAGE as i32 + 8;
const IMAGE_PAGES: i32 = (IMAGE_BYTES / PAGE) as i32;

fn marks(offset: u32) -> MemArg {
    MemArg { offset: (MARKS + offset).into(), align: 0, memory_index: 0 }
}

/// Marks the page of the address on the stack.
pub(super) fn mark(code: &mut InstructionSink) {
    code.i32_const(PAGE_BITS).i32_shr_u().i32_const(1).i32_store8(marks(0));
}

pub(super) fn trap(code: &mut InstructionSink, at: Indices, why: Why) {
    code.i32_const(why as i32).global_set(at.why).unreachable();
}

fn trap_if(code: &mut InstructionSink, at: Indices, why: Why) {
    trap(code.if_(Empty), at, why);
    code.end();
}

/// Stands for one of the module's imports. The host answers with its price and its result, or with -1 to halt.
pub(super) fn import(at: Indices, import: Import) -> Function {
    let mut out = Function::new([(1, ValType::I64)]);
    let (code, (parameters, has_result)) = (&mut out.instructions(), import.signature());
    let answer = parameters;
    code.i32_const(import as i32);
    for index in 0..5 {
        if index < parameters {
            code.local_get(index)
        } else {
            code.i32_const(0)
        };
    }
    code.global_get(at.steps).call(0).local_tee(answer).i64_const(0).i64_lt_s();
    trap_if(code, at, Why::Halted);
    code.global_get(at.steps)
        .local_get(answer)
        .i64_const(32)
        .i64_shr_u()
        .i64_sub()
        .global_set(at.steps);
    if has_result {
        code.local_get(answer).i32_wrap_i64();
    }
    code.end();
    out
}

/// `memory.copy` or `memory.fill`, with a price for its length and marks for its pages.
pub(super) fn bulk(at: Indices, copies: bool) -> Function {
    let mut out = Function::new([]);
    let (code, [to, from, length]) = (&mut out.instructions(), [0, 1, 2]);
    code.global_get(at.steps)
        .local_get(length)
        .i32_const(3)
        .i32_shr_u()
        .i64_extend_i32_u()
        .i64_sub();
    code.i64_const(price::BULK).i64_sub().global_set(at.steps);
    code.global_get(at.steps).i64_const(0).i64_lt_s();
    trap_if(code, at, Why::None);
    for address in [to, from].into_iter().take(1 + usize::from(copies)) {
        code.local_get(address).i32_const(CEILING_BYTES as i32).i32_gt_u();
        trap_if(code, at, Why::None);
        code.local_get(address).i32_const(BASE as i32).i32_add();
    }
    if copies {
        code.local_get(length).memory_copy(0, 0);
    } else {
        code.local_get(from).local_get(length).memory_fill(0);
    }
    let end = length;
    code.local_get(length)
        .i32_eqz()
        .br_if(0)
        .local_get(to)
        .local_get(length)
        .i32_add()
        .local_set(end);
    mark(code.loop_(Empty).local_get(to));
    code.local_get(to).i32_const(PAGE as i32 - 1).i32_or().i32_const(1).i32_add().local_tee(to);
    code.local_get(end).i32_lt_u().br_if(0).end().end();
    out
}

/// `memory.grow`. Passing the limit is the rule's fault, and it cannot catch that.
pub(super) fn grow(at: Indices) -> Function {
    let mut out = Function::new([]);
    let (code, more) = (&mut out.instructions(), 0);
    code.global_get(at.pages).i64_extend_i32_u().local_get(more).i64_extend_i32_u().i64_add();
    code.global_get(at.allowed_pages).i64_extend_i32_u().i64_gt_u();
    trap_if(code, at, Why::Memory);
    code.global_get(at.pages).global_get(at.pages).local_get(more).i32_add().global_set(at.pages);
    code.global_get(at.pages)
        .i32_const((BASE / WASM_PAGE) as i32)
        .i32_add()
        .memory_size(0)
        .i32_sub();
    code.local_tee(more)
        .i32_const(0)
        .i32_gt_s()
        .if_(Empty)
        .local_get(more)
        .memory_grow(0)
        .i32_const(-1)
        .i32_eq();
    trap_if(code, at, Why::MachineFull);
    code.end().end();
    out
}

/// Pushes the address of the page in local 0, in the part of memory that begins at `start`.
fn page_in<'a, 'b>(code: &'a mut InstructionSink<'b>, start: u32) -> &'a mut InstructionSink<'b> {
    code.local_get(0).i32_const(PAGE_BITS).i32_shl().i32_const(start as i32).i32_add()
}

/// Clears every mark, and runs `visit` with each marked page's number in local 0. Local 1 has the number of pages.
fn each_marked(code: &mut InstructionSink, visit: impl Fn(&mut InstructionSink)) {
    const STRIDE: u32 = WASM_PAGE / PAGE * 4;
    let [page, pages] = [0, 1];
    code.memory_size(0)
        .i32_const((BASE / WASM_PAGE) as i32)
        .i32_sub()
        .i32_const((WASM_PAGE / PAGE) as i32);
    code.i32_mul().local_set(pages).loop_(Empty).i64_const(0);
    for offset in (0..STRIDE).step_by(8) {
        code.local_get(page).i64_load(marks(offset)).i64_or();
    }
    code.i64_eqz()
        .if_(Empty)
        .local_get(page)
        .i32_const(STRIDE as i32)
        .i32_add()
        .local_set(page)
        .else_();
    code.loop_(Empty).local_get(page).i32_load8_u(marks(0)).if_(Empty);
    visit(code.local_get(page).i32_const(0).i32_store8(marks(0)));
    code.end()
        .local_get(page)
        .i32_const(1)
        .i32_add()
        .local_tee(page)
        .i32_const(STRIDE as i32 - 1)
        .i32_and();
    code.br_if(0).end().end().local_get(page).local_get(pages).i32_lt_u().br_if(0).end();
}

/// For [`Entry::Keep`]. The module's data lies in its first `data_bytes`, which no store has marked.
pub(super) fn keep(at: Indices, globals: &[u32], data_bytes: u32) -> Function {
    let mut out = Function::new([(2, ValType::I32)]);
    let code = &mut out.instructions();
    code.i32_const(IMAGE as i32)
        .i32_const(BASE as i32)
        .i32_const(data_bytes as i32)
        .memory_copy(0, 0);
    each_marked(code, |code| {
        code.local_get(0).i32_const(IMAGE_PAGES).i32_ge_u().if_(Empty).i64_const(0).return_().end();
        page_in(page_in(code, IMAGE), BASE).i32_const(SPAN).memory_copy(0, 0);
    });
    for (copy, global) in (at.kept..).zip(globals) {
        code.global_get(*global).global_set(copy);
    }
    code.i64_const(1).end();
    out
}

/// For [`Entry::Reset`].
pub(super) fn reset(at: Indices, globals: &[u32]) -> Function {
    let mut out = Function::new([(3, ValType::I32)]);
    let (code, [page, pages, marked]) = (&mut out.instructions(), [0, 1, 2]);
    each_marked(code, |code| {
        code.local_get(marked).i32_const(2).i32_add().local_set(marked);
        code.local_get(page).i32_const(IMAGE_PAGES).i32_le_u().if_(Empty);
        page_in(page_in(code, BASE), IMAGE).i32_const(SPAN).memory_copy(0, 0).else_();
        page_in(code, BASE).i32_const(0).i32_const(SPAN).i32_const(PAGE as i32);
        code.local_get(page)
            .i32_const(1)
            .i32_add()
            .local_get(pages)
            .i32_lt_u()
            .select()
            .memory_fill(0)
            .end();
    });
    // Some processors write the first part of a store that then traps at the end of memory, and so leaves no mark.
    let last = MemArg { offset: (BASE + FLOOR_BYTES - 8).into(), align: 0, memory_index: 0 };
    code.i32_const(0).i64_const(0).i64_store(last);
    for (copy, global) in (at.kept..).zip(globals) {
        code.global_get(copy).global_set(*global);
    }
    code.local_get(pages)
        .i32_const((FLOOR_BYTES / PAGE) as i32)
        .i32_gt_u()
        .local_get(marked)
        .i32_or();
    code.i64_extend_i32_u().end();
    out
}

/// The export `enter`. `exports` are the module's functions for the first three entries.
pub(super) fn enter(at: Indices, exports: [Option<u32>; 3]) -> Function {
    let mut out = Function::new([]);
    let (code, argument) = (&mut out.instructions(), 1);
    let mut case = |entry: Entry, run: &dyn Fn(&mut InstructionSink)| {
        run(code.local_get(0).i32_const(entry as i32).i32_eq().if_(Empty));
        code.end();
    };
    for (entry, function) in [Entry::Init, Entry::Rule, Entry::Locate].into_iter().zip(exports) {
        case(entry, &|code| {
            code.local_get(argument).global_set(at.steps).i32_const(0).global_set(at.depth);
            code.i32_const(Why::None as i32).global_set(at.why);
            function.map(|it| code.call(shifted(it)));
        });
    }
    case(Entry::Allow, &|code| {
        _ = code.local_get(argument).i32_wrap_i64().global_set(at.allowed_pages)
    });
    case(Entry::Keep, &|code| _ = code.call(at.keep).return_());
    case(Entry::Reset, &|code| _ = code.call(at.reset).return_());
    code.global_get(at.steps)
        .i64_const(3)
        .i64_shl()
        .global_get(at.why)
        .i64_extend_i32_u()
        .i64_or()
        .end();
    out
}
