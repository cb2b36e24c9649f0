# Seeing a world: an API inside a game, the members, and two states

## The problem

In a trial of the product as a studio would use it, the server that ran the game had no API, metrics or status page. A daemon beside it joined as a player and collected starting coins, and said nothing of two desyncs. Nobody could see who had updated before a patch, or which fields of two states differed.

## The API inside a program

The API was part of the `murmuration` program, which the bindings cannot link: it has the command line, the demo and the compiler for rules. It is now `crates/api`, with the JSON that the bridge had, and the daemon and the bindings share it.

The daemon has a session of its own, and a peer has only one outbox. So the embedded API needed another way to the game.

| Option | Why not, or why |
|---|---|
| A second session for the API | It runs every rule twice, and fights the program for the outbox and the snapshots |
| Read only the engine's latest state | It gives `/v1/state`, but no outcomes and no news |
| Copy the news as the program takes it | The page would stand still whenever the program did, which is when an owner looks |
| **Copy each batch as the engine leaves it for the screen** | Chosen. The engine makes copies only while something looks on. It still stops after 8,192 pieces that the program has not taken |

A session that was opened after a cursor never tells the news before that. The API's stream must therefore begin at that cursor, and not at the snapshot's, or it would skip news unsaid.
The first draft could deadlock, since an activation took two locks in the opposite order to a batch. That was found by reading, before any test met it.

It is a call and not an option of the start, so that the C library's structures keep their size, and a port that is taken does not stop the peer.

## The members

| Option | Cost among 10,000 |
|---|---|
| Versions and lag in the order | Every peer stores and checks every member's report, and every seeded run changes |
| More fields in heartbeats | It reaches only links, and adds to each of them all the time |
| **Ask the members of one page, when somebody looks** | Chosen. Nothing until then, and at most 100 members asked in 3 s, each up to three times |

An answer is the member's own word, and the protocol uses none of it. Lag is counted from where the asker stood when it asked, so that the path's delay does not count. The list has no hash of the state, because hashes at different positions cannot be compared. A game says `desync` instead, once the world has sealed another snapshot.

The page browses the state through `/v1/entries`, which gives values as text. Parsed JSON would round integers above 2⁵³, and reorder rows whose names are numbers, which paging depends on.

## Two states

`game diff` compares snapshots that the games computed. Replaying both logs to one position would compute both states afresh, and so hide the fault. It compares JSON as text, a part at a time, so that no number is rounded. Two running peers with no snapshot in common are compared when they stand at one position.

## Engines

- **Bevy.** `Session` has been `Send` and `Sync` since its rules moved to a thread of their own. An assertion that is checked at compile time keeps it so, and the gate builds no Bevy.
- **Godot.** Debian has 3.2 only. The example is a node of GDScript over the HTTP API, so it needs no native library for each platform.
- **npm** installs a git URL only from the repository's root. The root's `package.json` builds `bindings/node` and copies the result. It has no `type` and no `exports`, since either would change how Node.js reads every other script in the repository.
  One install through Cargo took 5 minutes on a busy machine, unoptimised. It showed that the package failed under `node -e`, which sets a `__filename` that is no path. The gate's install reuses the native library that it has built.
