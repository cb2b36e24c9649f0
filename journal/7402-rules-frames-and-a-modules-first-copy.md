# 7402. A rule's time, long frames, and a module's first copy

Unless a line says otherwise, these are real processes in the dev profile, on a machine with about three times as much work as cores. [7403](7403-rules-what-was-required.md) has the final figures.

## A rule in Rust

It took 10.7 µs at 100,000 entries, where 10 was the aim. In a profile, 30% of the samples were the module's code, 11% descents of the tree, 15% copying and freeing forks, and 8% the allocator.
Seven in ten samples of a descent were on the load of the next fork. Copying a fork then misses the cache again, to count an owner of its other side, and an atomic instruction lets nothing overlap that.

**The floor** for this tree is the module's 4 µs and about six misses in a row, or some 5 µs. Wider forks would save misses, but a rule's steps count the forks, and the ABI fixes those.

The descent that prices a read or a write now also reads each other side's count, so that the two misses overlap. It gives the value too, which saves two of six descents.
Nine alternating runs took 14.3 to 19.2 µs with a median of 15.6, against 15.9 to 19.4 and 17.0. The two changes were not timed apart. [4301](4301-the-store.md) had read those counts after the descent, and gained half as much.

## Long frames

**C# had one frame of 26 to 60 ms** soon after its start, at a million entries. A host first tries its rules' `start`, and the C library did that on the caller's thread. That thread's heap then held the freed state, and glibc gave it back to the system in one of the first frames. Python and Node.js try the start on another thread, and now every language does.

**A screen spent about a third of its time freeing old states,** whose nodes the engine had made. It now hands all of them back, one update later, when the program has let go of them too.
With both changes, the first frames of two runs took at most 15 ms, against 61 ms in one run before. A move took the screen 116 and 142 µs, against 183.

**An engine that fell behind fell further behind.** It predicted up to 2,800 waiting moves anew after each batch of at most 340, or of 8 ms. On a machine from which a quarter of the time was stolen, one run of 10 s took 57.
While it is behind, it now gives a prediction only a frame's steps. On one core that was shared with compilers, three runs of Node.js took 10, 15 and 10 s. Of three alternating runs before the change, two had not ended after 70 s.
Longer batches were rejected, since a screen takes whole ones.

## A page's worst move

A page runs rules on its main thread, and still does. A worker would need its own copy of the state, or reads that wait. `bindings/browser/bench/worst.js` has another player make endless moves in JavaScript, and notes the longest pause of a page's timer in Chromium.

| The move | Three pauses (ms) |
|---|---|
| Does nothing | 54, 21, 26 |
| Turns an empty loop | 169, 150, 167 |
| Writes rows | 555, 527, 469 |
| Copies memory | 533, 586, 563 |

The allowances let a cheater repeat that every 2 s, and only if the rules have a move that can be made so long.

## A module's first copy

When 20 peers start together and only the founder has the module, they are live after 5.1 s and have the module after 7.5 to 8.7. A trace of the founder's chunks, on 50 Mbit/s, shows why.

| Seconds | The founder's rate | Chunks sent | Of those, for the first time |
|---|---|---|---|
| 0 to 2 | 1 Mbit/s, which it assumes until it has measured its line | 87 | 55 |
| 2 to 4 | 3 to 20 Mbit/s | 318 | 174 |
| 4 to 8 | 24 Mbit/s, of which it gives half | 3,453 | 760 |

All peers fetch the pieces in one order, so the founder sends each about four times. **The floor** is about 4 s: the measuring, 0.7 s for one copy, and a second to spread.
No cure was built. In a random order the founder would send more distinct pieces, but a peer does not know who has which, and each wrong guess costs a round trip. Peers would have to tell each other which pieces they hold, which is a new message.
`known_issue_peers_that_start_together_are_live_before_they_have_the_founders_module` shows it in virtual time.
