# Replayed rounds vouched for a standby of another run

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page joined at a guest of the lost run, with the restored host standing by. It read 13 events of the new run on top of the lost one.

**The cause.** In the fix of [2202](2202-a-client-that-mixed-two-runs.md), any round from the serving gateway showed that its run still went on.

**The fix.** Only a round beyond the head that it had named when the standby became ready shows that.

**The test** is `a_client_that_replays_a_lost_run_proves_its_place_at_the_restored_host`, in `crates/client/tests/stories`.
