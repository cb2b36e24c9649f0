# 4302. Stored games come across to a module

## The problem

Games that native rules stored must go on, in four languages and in pages. A snapshot does not say which language wrote it. The tests' folders were made by playing real games with the last native release, each with a lease and two showdowns open and a move in its outbox.

## Telling the languages apart

Rust's state is not JSON. Python sorts its fields and tags what JSON lacks with `$`, so a state whose every `$` is such a tag is read as Python's. A Node.js game in which a player stored exactly such a tag would see that one value change, unless its rules name the language.

C# wrote a table as an array of keys and values in turn.

| Option | Verdict |
|---|---|
| Read an array as pairs if the module lists its field as a table | Built first, and wrong. A Node.js game turns a long array into a table by its indices, and `[1, 5, 2, 7]` would have become two rows |
| Guess from sorted keys and capitals | Rejected. Ascending numbers in a list look the same |
| An option of the activation | Rejected. It would pass through the envelope, the shell, five packages and the program |
| `static storedBy` in the rules, asked for only where the two readings differ | Chosen. It is part of the module, so every peer reads the snapshot alike |

Python and C# have integers that a double would round. JavaScript would have stored the rounded one at the field's next change, so it gets those as strings.

## Advice that did not work

If moves follow the snapshot, the activation is refused, and the owner is told to have the earlier program take another. But a lone host of the new release moves its world to ledger version 3 within two terms, which is seconds, and the earlier program then refuses the folder.

A check before the peer starts cannot help a guest, whose log rightly runs past its own last snapshot. So a peer whose folder has had a game, but never one with a module, claims only version 2. It still follows a world that moves on. It claims the newest from its first start after the activation.

The whole way was then tried with real programs. The new daemon refused the activation and ran for 25 s. The earlier Node.js game opened the folder, waited a minute and made a move. The activation was then taken, with every move counted once.

## The first edition

Its snapshots lack the bids of an open showdown, which native sessions counted again from the log. Such a snapshot is refused, with the same advice. One move from a session of the last native release takes the game to the second edition, so counting again would serve almost nobody.
