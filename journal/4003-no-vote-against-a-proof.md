# 4003. A seat never votes against a proof that it has seen, and three other answers that are now safe

**The problem.** Rebooted seats that had seen and dropped their friends' rounds waited 30 s, and then sealed those rounds anew ([990](990-three-ways-around-a-held-round.md), [995](995-a-pause-uses-up-the-wait-for-held-rounds.md)). The limit kept a liar that alone has a proof from holding the world.

**Decision.** A world that holds can be mended, and two histories cannot, so the wait has no end. The peer says `folder_is_behind`. It goes on when somebody serves the rounds, its folder is trusted, or the owner recovers the world.
A first trial only removed the limit. By its code, a restart would forget the proof, and a recovered world would stay held. So from ledger version 3 the log has a note of it, which names the history.

**Cost.** One liar can hold a world whose seats were rebooted. `rounds_that_nobody_serves_again…` expected the opposite, and now asserts that nine seats seal nothing for four minutes and a reboot, and then catch up. All of this is simulated.

| Fault | Now | Cost |
|---|---|---|
| A skip joined two histories with no gap ([862](862-a-skip-from-another-history.md)) | At equal positions, the checkpoint's last event must be the peer's own | None. At a later position the reader still gets only a `lost` gap |
| A key was `never`, and a second recovery delivered it ([2520](2520-a-refusal-after-a-repair.md)) | A look-up from before the branch, or from a position that a repair dropped, is `unknown` for good | More look-ups are `unknown` in a recovered world, such as those with no `after` |
| A delivered event got a `late` gap ([2416](2416-late-events-across-a-stop.md)) | Nothing is reported once its round has left the log | An event that is as late gets no gap. It was never accepted |
