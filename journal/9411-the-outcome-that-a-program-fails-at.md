# 9411. The outcome that a program fails at

**The problem** is what [8209](8209-outcomes-lost-to-an-exception.md) left. A Rust program that leaves by `?` makes the same calls as one that has handled its outcome and quits: it takes the news, and drops the session. So does a C# program that throws, under Mono.

| Option | Verdict |
|---|---|
| Count the last outcomes as heard | A program that fails loses them |
| Count them only after an explicit `close` | Every existing program would hear its last outcomes twice after each clean exit |
| **The first, and let a program say that it has failed** | Chosen. Rust has `keep_outcomes` and C# `KeepOutcomes`, as C had |

No default is right for both programs, since the library sees no difference between them. The move itself is never lost.

**Tests.** `a_program_that_has_failed_at_an_outcome_can_keep_it…`, and `OutcomesComeAgainOnlyAfterAnException` in C#.
