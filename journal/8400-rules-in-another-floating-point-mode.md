# 8400. Rules ran in the program's floating-point mode

**Found by** an independent model that read what the code assumes of its surroundings.

**How it showed.** A guest whose program had set flush-to-zero, or another rounding mode, ended with another state than its host. Loading a library that was linked with `-ffast-math` was enough.

**Cause.** Wasmtime compiles arithmetic to the processor's own instructions and never sets their mode. New threads inherit it, and a prediction runs on the program's own thread.

**Fix.** `with_default_floats` sets MXCSR or FPCR and restores the caller's. It surrounds every entry into the engine, the compiler's threads, the builder, the rules' thread, and the parsing that judges a move. The cache has a new folder, since the old one may hold constants that were folded in another mode. The code for ARM compiles, and has not been run.

**Test.** `the_pinned_digest_holds_whatever_the_program_has_done_to_its_thread`. Its digest is the one that fe07284c gives in the default mode.
