# A game in C# that quit played on past a gap

**Found by** an independent model that tested clients and connectors. It counted 65 to 90 events at position 411, for good.

**The cause.** When a load of a snapshot failed, the C library reported that once, and went on with the stream that had passed the gap.

**The fix.** The stream starts again after the last applied item, however the load ends.

**The test.** `bindings/csharp/tests/Gaps.cs`.
