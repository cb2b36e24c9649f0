//! Rewrites one function, so that it counts its steps and its stack, marks what it writes, and makes one kind of NaN.
//!
//! ```text
//! block $stack
//!   take slots, or else br $stack
//!   block $steps
//!     block $exit  the body  end
//!     check and store the steps; return
//!   end
//!   store the steps; trap
//! end
//! trap
//! ```
//!
//! Each straight stretch is paid for at its start. Steps are checked on entering and leaving, and at each loop.

use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{BlockType, Function, Ieee32, Ieee64, InstructionSink, MemArg, ValType};
use wasmparser::{FuncValidator, FunctionBody, Operator as Op, ValidatorResources};

use super::helpers::{mark, trap};
use super::layout::{BASE, Indices, Why, shifted};
use super::{Invalid, at_most};
use crate::limits::{MAX_FUNCTION_BYTES, MAX_ITEMS, STACK_SLOTS, price};

/// Copies code, with its functions and addresses moved to where they now are.
pub(super) struct Moved;

impl Reencode for Moved {
    type Error = std::convert::Infallible;

    fn function_index(&mut self, function: u32) -> Result<u32, reencode::Error> {
        Ok(shifted(function))
    }

    fn mem_arg(&mut self, own: wasmparser::MemArg) -> Result<MemArg, reencode::Error> {
        // An offset that no longer fits is out of bounds either way.
        let offset = (own.offset + u64::from(BASE)).min(u32::MAX.into());
        Ok(MemArg { offset, align: own.align.into(), memory_index: 0 })
    }
}

/// A function that is valid, and within the limits.
pub(super) struct Checked<'a> {
    locals: Vec<(u32, ValType)>,
    /// With its parameters.
    local_count: u32,
    most_operands: u32,
    ops: Vec<Op<'a>>,
}

fn ends_a_stretch(op: &Op) -> bool {
    matches!(
        op,
        Op::Loop { .. } | Op::If { .. } | Op::Else | Op::End | Op::Return | Op::Unreachable
    ) || matches!(op, Op::Br { .. } | Op::BrIf { .. } | Op::BrTable { .. })
}

fn price(op: &Op) -> i64 {
    i64::from(!matches!(op, Op::Block { .. } | Op::End | Op::Else | Op::Nop))
}

impl<'a> Checked<'a> {
    pub fn new(
        mut checker: FuncValidator<ValidatorResources>,
        body: &FunctionBody<'a>,
    ) -> Result<Self, Invalid> {
        at_most(body.range().len(), MAX_FUNCTION_BYTES, "bytes in a function")?;
        let mut locals = Vec::new();
        for group in body.get_locals_reader()? {
            let (count, kind) = group?;
            checker.define_locals(body.range().start, count, kind)?;
            locals.push((count, Moved.val_type(kind)?));
        }
        let local_count = checker.len_locals();
        at_most(locals.len().max(local_count as usize), MAX_ITEMS, "locals in a function")?;
        let (mut ops, mut most_operands, mut reader) =
            (Vec::new(), 0, body.get_operators_reader()?);
        while !reader.eof() {
            let (op, offset) = reader.read_with_offset()?;
            checker.op(offset, &op)?;
            if checker.get_control_frame(0).is_some_and(|it| !it.unreachable) {
                most_operands = most_operands.max(checker.operand_stack_height());
            }
            at_most(most_operands as usize, MAX_ITEMS, "operands at once")?;
            at_most(checker.control_stack_height() as usize, MAX_ITEMS, "nested blocks")?;
            if let Op::BrTable { targets } = &op {
                at_most(targets.len() as usize, MAX_ITEMS, "targets of a branch")?;
            }
            ops.push(op);
        }
        reader.finish()?;
        Ok(Self { locals, local_count, most_operands, ops })
    }

    /// The values that may be live, times the ways that they may have to be carried along.
    pub fn tangle(&self) -> u64 {
        let ways = self.ops.iter().map(|op| match op {
            Op::BrTable { targets } => u64::from(targets.len()) + 1,
            _ => u64::from(ends_a_stretch(op)),
        });
        u64::from(self.local_count + self.most_operands) * ways.sum::<u64>()
    }

    /// `results` is the type of a block that gives what the function does.
    pub fn rewrite(&self, at: Indices, results: BlockType) -> Result<Function, Invalid> {
        let [depth, address, int, steps, long, float, double] =
            std::array::from_fn(|it| self.local_count + it as u32);
        let added = [(3, ValType::I32), (2, ValType::I64), (1, ValType::F32), (1, ValType::F64)];
        let mut out = Function::new([&self.locals[..], &added].concat());
        let check = |code: &mut InstructionSink, label| {
            _ = code.local_get(steps).i64_const(0).i64_lt_s().br_if(label)
        };
        let pay = |code: &mut InstructionSink, price| {
            code.local_get(steps).i64_const(price).i64_sub().local_set(steps);
        };
        let store = |code: &mut InstructionSink| _ = code.local_get(steps).global_set(at.steps);
        let load = |code: &mut InstructionSink| _ = code.global_get(at.steps).local_set(steps);

        let (code, slots) =
            (&mut out.instructions(), (self.local_count + self.most_operands + 8) as i32);
        code.block(BlockType::Empty)
            .global_get(at.depth)
            .i32_const(slots)
            .i32_add()
            .local_tee(depth);
        load(code.i32_const(STACK_SLOTS).i32_gt_u().br_if(0).block(BlockType::Empty));
        check(code, 0);
        code.block(results);

        // The label of `$exit`, which stands where the function's own did.
        let mut exit = 0_u32;
        let mut owed = price::CALL + i64::from(self.local_count / 4);
        for stretch in self.ops.split_inclusive(ends_a_stretch) {
            owed += stretch.iter().map(price).sum::<i64>();
            if owed > 0 {
                pay(&mut out.instructions(), std::mem::take(&mut owed));
            }
            for op in stretch {
                let plain = Moved.instruction(op.clone())?;
                let stored = match op {
                    Op::I32Store { memarg }
                    | Op::I32Store8 { memarg }
                    | Op::I32Store16 { memarg } => Some((int, memarg)),
                    Op::I64Store { memarg } | Op::I64Store8 { memarg } => Some((long, memarg)),
                    Op::I64Store16 { memarg } | Op::I64Store32 { memarg } => Some((long, memarg)),
                    Op::F32Store { memarg } => Some((float, memarg)),
                    Op::F64Store { memarg } => Some((double, memarg)),
                    _ => None,
                };
                if let Some((value, memarg)) = stored {
                    // The mark comes second, when the address is known to be in bounds.
                    out.instructions().local_set(value).local_tee(address).local_get(value);
                    let code = &mut out.instruction(&plain).instructions();
                    mark(code.local_get(address).i32_const(memarg.offset as i32).i32_add());
                    continue;
                }
                match op {
                    Op::Block { .. } | Op::If { .. } | Op::Loop { .. } => {
                        let code = &mut out.instruction(&plain).instructions();
                        exit += 1;
                        if matches!(op, Op::Loop { .. }) {
                            check(code, exit + 1);
                        }
                    }
                    Op::End => {
                        out.instruction(&plain);
                        exit = exit.saturating_sub(1);
                    }
                    Op::Return => _ = out.instructions().br(exit),
                    Op::Unreachable => {
                        store(&mut out.instructions());
                        trap(&mut out.instructions(), at, Why::Halted);
                    }
                    Op::Call { .. } | Op::CallIndirect { .. } => {
                        store(out.instructions().local_get(depth).global_set(at.depth));
                        load(&mut out.instruction(&plain).instructions());
                    }
                    Op::MemoryFill { .. } | Op::MemoryCopy { .. } | Op::MemoryGrow { .. } => {
                        store(&mut out.instructions());
                        load(out.instructions().call(match op {
                            Op::MemoryFill { .. } => at.fill,
                            Op::MemoryCopy { .. } => at.copy,
                            _ => at.grow,
                        }));
                    }
                    Op::MemorySize { .. } => _ = out.instructions().global_get(at.pages),
                    Op::F32Add
                    | Op::F32Sub
                    | Op::F32Mul
                    | Op::F32Div
                    | Op::F32Sqrt
                    | Op::F32Min
                    | Op::F32Max
                    | Op::F32Ceil
                    | Op::F32Floor
                    | Op::F32Trunc
                    | Op::F32Nearest
                    | Op::F32DemoteF64 => {
                        let code = &mut out.instruction(&plain).instructions();
                        code.local_tee(float).f32_const(Ieee32::new(0x7fc0 << 16));
                        code.local_get(float).local_get(float).f32_eq().select();
                    }
                    Op::F64Add
                    | Op::F64Sub
                    | Op::F64Mul
                    | Op::F64Div
                    | Op::F64Sqrt
                    | Op::F64Min
                    | Op::F64Max
                    | Op::F64Ceil
                    | Op::F64Floor
                    | Op::F64Trunc
                    | Op::F64Nearest
                    | Op::F64PromoteF32 => {
                        let code = &mut out.instruction(&plain).instructions();
                        code.local_tee(double).f64_const(Ieee64::new(0x7ff8 << 48));
                        code.local_get(double).local_get(double).f64_eq().select();
                    }
                    _ => _ = out.instruction(&plain),
                }
            }
        }

        let code = &mut out.instructions();
        check(code, 0);
        store(code);
        store(code.return_().end());
        trap(code.unreachable().end(), at, Why::Stack);
        code.end();
        Ok(out)
    }
}
