# 1482. A game in topics

**The problem.** A session needed the whole stream, which is about 4 Mbit/s in a full world. A page can run a part of a game only if that part follows from its topic's events alone, and the layer must make that true whatever the rules do.

| Option | Against it |
|---|---|
| One state, with a field for each topic, and a move that names its topic | Nothing stops a rule from reading another topic's field, and a page would then drift with no word. Timers, turns and the outbox's order would each need a second, partial form |
| A copy of the game for any topic that an event names | A stranger can make any number of states. A new topic would begin with the first version of the rules, which a game may have dropped, so one event could stop every member |
| **A copy for each topic in a fixed list** | No topic can be added later |

Only the last was built. A topic's copy is the same replica that a whole game has, so turns, timers, prediction and the outbox are as they were. Only Node.js has it, since only that language runs in a page.

Three things did not carry over by themselves:

- A showdown counted events from the replica's last position. In a quiet topic that may be older than any log, and every member would then wait for a snapshot that none can make. A section now notes where the stream was when each showdown began.
- A section comes with no earlier events, so a page that starts during a showdown reads its topic again from that position.
- A page never sees an activation in another topic. The owner's session sends a copy to each, in one batch before its own.

The first version dropped the timers of a member's other topics, since the shell took every state but the first for a prediction. Only the test that loads a page from a section saw that.

**Not built.** A page of one topic does not compare its state with sealed snapshots, and several topics take a client each. A tentative event has no topic, so other players' moves are not predicted.
