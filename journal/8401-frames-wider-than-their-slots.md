# 8401. One deep move stopped a game in Rust for good

**Found by** an independent model that read what the code assumes of its surroundings.

**How it showed.** A rule that changed 20 units, called itself and changed them back used up the engine's 1 MiB before its 32,768 slots. That is a machine's failure, so every peer stopped at that move.

**Cause.** Cranelift keeps shared expressions alive across a call, such as the page mark of each store. They take room in the frame and no slot.

| Option | Verdict |
|---|---|
| Charge slots for stores | It changes outcomes, and misses the module's own shared expressions |
| Read each frame's size from the compiled code | Wasmtime does not tell it, so each processor's prologue would need a parser |
| Bound a frame by the length of its code | Large functions with few slots would reserve hundreds of MiB on every thread |
| Run the rule again with four times the stack | Chosen. It measures the real frames, on any processor and compiler |

**Fix.** After an overflow the compiled code moves to an engine with more stack, and the rule runs again in a new instance. A rule has no effect until it ends, and its slots bound its depth, so this ends with the outcome that any other engine gives. The larger stack is kept, so the repeats are paid once. From 16 MiB on, each rule of that module runs on a new thread ([8404](8404-rules-on-a-small-stack.md)). A browser's stack cannot be enlarged.

**Test.** `the_widest_frames_meet_the_limit_of_slots_and_not_the_end_of_the_stack` compares the steps with wasmi's.
