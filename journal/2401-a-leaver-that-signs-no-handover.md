# 2401. A lone seat left without signing a handover

**How it showed.** An independent model that tested joining and coming back found it, on real daemons. One friend quit as another arrived. Older tickets, the host's first link and the host itself were then locked out.

**Cause.** The friend's readiness and the leave fell in one term, at whose end the successors were proposed. The leaver had the clocks jump over its last term, in which it should have signed.

**Fix.** A leaver asks for that jump only if the trustees who stay can hand over without it. That is the peer's own choice, so it works in every ledger version.
Waiting until the friend is a trustee was not built: ten trustees that all quit do not hand over for one newcomer, so the wait would not end.

**A line that is already broken stays so.** The leaver has erased its vote key, and any other proof would be one peer's word, which is what a liar has too. Such worlds get [the safety](2402-an-objection-with-no-rival-proof.md), and need a fresh ticket or link.

**Test.** `a_ticket_outlasts_a_lone_seat…` in [`objections.rs`](../crates/core/tests/stories/objections.rs).

**Cost.** Such a leave takes its full 33 to 64 rounds.
