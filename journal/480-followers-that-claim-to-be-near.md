# 480. Followers that claim to be near

**How it showed.** In simulation, 60 followers said that they were next door and on fast lines, and passed nothing on. The true peers were 360 ms apart, there and back.
One of three voters then had 19 of 100 calls accepted, and the guest of a lone host 36 of 1,000.

**The causes,** all of one kind: followers had a say by their numbers.

| What they moved | Fix |
|---|---|
| How long seats wait for parcels, and how far ahead a far peer stamps | Followers can add to what the voters' round trips show, but not take from it |
| Whom a peer pushes its parcels to, and asks for an overdue proof or set | A peer that has lately had trouble adds three voters to each push of its own, and one to each hedge |
| The same again, as soon as a follower trusted its neighbours once more | Trouble that comes back soon makes it wary for twice as long, up to 16 minutes |
| How late answers are taken to be, which had no bound | A second at most. This one was found by reading, and has no test |

They now have 100 of 100 and 993 of 1,000, after the first seconds. Adding voters to pushes alone changed nothing, since the guest was [failing to follow](481-strangers-that-stall-a-replay.md) the world.

**Tests.** The first two of [`stories/crowds.rs`](../crates/core/tests/stories/crowds.rs).

**The cost.** For 30 s after it starts or has trouble, a peer among followers sends up to three more copies of its parcels, and asks a voter for what is overdue. A world with no followers behaves as before.
A far guest of a lone host still loses some 3 s of calls whenever it tries its neighbours again.
