# 2857. A snapshot that C# loaded during a repair was never answered

**Found by** an independent model that tested the fix of [2610](2610-a-poll-that-threw-for-ever.md), on real processes, in two runs of two.

**How it showed.** A program called `LoadSnapshot` while its session was repairing the peer. It got no answer and no error, and the stream went on.

**Cause.** The load failed since its peer had stopped, and that fix hides such a stop.

**Fix.** The failure of a load is always reported, as it was before.

**Test.** There is none in the repository, since the call must fall within the repair.
