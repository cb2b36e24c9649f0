# 367. One proof of a quiet batch

**How it showed.** In a story that arranges it, two of three seats could reach each other and never sealed another round. It was not seen by chance.

**Cause.** A certificate for a quiet batch locks a seat in 16 rounds, whose votes wait until all are synced. If the proof of one came before the next tick, that round's lock was never written, so the other 15 waited for ever.

**Fix.** Rounds that have their proofs are left out of that wait.

**Test.** `handovers::a_seat_that_gets_one_proof_of_a_quiet_batch…`. **Cost.** None known.
