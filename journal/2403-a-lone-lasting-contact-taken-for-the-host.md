# 2403. A lone lasting contact was taken for the host

**How it showed.** An independent model that tested joining and coming back found it, on real daemons. The owner had listed one server. While that was off the network, one former seat misled a newcomer for good.

**Cause.** A ticket does not name the founder, so a guest took any list of one for a host that had named itself, which promises nothing.

**Fix.** A ticket has one more byte if its list is the owner's, and the guest keeps that in its world file. A sealed list is always the owner's. Earlier releases ignore both additions.
The founder's key would have served too, for 52 more characters in each ticket, but a guest of an older ticket could never hand that on.

**Tests.** `a_guest_that_knows_its_one_lasting_contact…` in [`objections.rs`](../crates/core/tests/stories/objections.rs), and `tickets_hand_on_whether…` in the library's `tickets.rs`.

**Cost.** Such a guest now waits for that contact as long as a peer with the owner's file does. Guests of older tickets gain nothing until they get a new one, or the owner seals the list.
