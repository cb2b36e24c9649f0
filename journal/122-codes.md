# 122. Codes for errors and states

**The problem.** In the bindings a wrong path, a busy port, a locked folder and a full disk were all `failed`. A refusal gave its delay only in a sentence. A game
learnt that the world was holding only by asking every frame, and was then told to pass a flag that it does not have.

| Option | |
|---|---|
| An exception class, or a C return value, for each error | Forty of them in four languages, kept alike by hand |
| Strings everywhere | C and C# could not switch on them, and a typo would compile |
| **One Rust enum, from which the header, the C# and the JSON names are generated** | Kept. C keeps its few return values, and `murmuration_error_code` plays the part of `errno` |

The reasons for a state became the enum `Cause` in the same way. Each variant's comment is its sentence, so the two cannot drift apart. The program adds its flags to a message by the code.
The lists of causes for Python's and TypeScript's type checkers are still written by hand.

Changes of state are no part of the order, so Rust, Python, Node.js and C# give them apart from the stream. C and HTTP have only one queue, and mark them as such.

**A fault that the new tests found.** C# promises that a publish completes only after the game has seen its event. A peer's first events are read from the disk, and the
receipt overtook them. The C library now holds a receipt until the stream has reached its position.
