# 214. The daemon died when it could not write a log line

**How it showed.** With standard error on a full disk or a closed pipe, it exited with 101 at its next change of state (real daemons, 5 of 5).

**Cause.** The logger reported its own failure with `eprintln!`, which panics.

**Fix.** That report is off, and the last error message is written without panicking. `host` and `join` also go on if they cannot print.

**Tests.** `scripts/disk-faults/faults.py stderr-gone`.

**Cost.** Such lines are lost without a word.
