# A move's identity

**The problem.** A move's number said where it stood among its player's moves, and nothing of which move it was. It was given when the session first became ready, from that session's view of the world.
Five faults followed, which journals 2001 to 2005 describe.

**The options.**

| Option | Why it was not chosen |
|---|---|
| A random block of numbers for each opening, given when it is ready | A move that is stored before that has no identity, so an old copy of the outbox numbers it again. It needs a durable write before each send, which `localStorage` cannot give |
| A session's name and a count in a new envelope | An earlier program plays an unknown envelope as a bare move, and drifts. The old way of sending would have had to stay for worlds with such programs |
| A random name after the envelope, and fresh numbers for an overtaken move | Two copies with different views choose different numbers, and both count unless every replica looks at the name |
| **The identity in the number's low 40 bits, and laps in the rest** | Chosen |

The first three were reasoned through and not built.

**How it works.** The envelope, and the rule that admits one, are as they were. A move can only ever have the numbers n, n + 2⁴⁰, and so on. It takes a later one only when the last is past and is known to have had no turn.
So all copies of an outbox agree without talking, and no write needs to be durable. To know which numbers had a turn, a replica keeps each player's last 17 runs of consecutive numbers. Where it cannot tell, the outcome is `Forgotten` and the move is not sent again.

**What failed.** The first version inferred that a move had had no turn in any lap before its predecessor's turn. The seeded test found a move that was stuck, and then at seed 495 one that was doubled: one copy had given the predecessor up as forgotten and gone on, and another had sent it later. The inference is gone.
After that, 30,000 seeds passed. The gate runs 900.

**What it costs.** An envelope is up to about 4 bytes longer. A snapshot has about 20 bytes more for each of a key's last 16 sessions. Moves of different sessions are not on their way together, so a restart with waiting moves costs one more delivery time.

**What is left.** Two identities can collide, about once in 2⁴⁰ for each move that is on its way. A session trusts that nobody else has sent a move which it made and has held back, unless its storage shows another writer. That matters only where the world has also forgotten the turn.

**A move in a closed outbox** ended as forgotten, unsent, once its key had played in over 16 other sessions. A replica now also keeps the bare ranges of 240 earlier runs, at about 8 bytes each. That only moves the limit, as `known_issue_a_move_in_a_closed_outbox_is_lost_after_many_sessions_elsewhere` shows.
Three cures were reasoned through and fail. A stored mark of "unsent" is false in a restored copy. A coarse filter of old identities cannot tell a session's unsent move from its last sent one. And with no limit, 10,000 daily players would outgrow the largest snapshot in about nine years.

**Tests.** `a_move_in_a_closed_outbox_outlasts_the_outcomes_of_many_sessions_elsewhere`, `no_copy_of_an_outbox_doubles_or_reorders_a_move_or_reports_a_false_outcome`, which is simulated, and `an_outbox_of_the_first_format_loses_and_doubles_no_move_however_often_it_is_opened`, on bytes that commit 427adc4f wrote.
