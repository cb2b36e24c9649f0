# A retry was refused while another tab's copy was out

**Found by** an independent model that checked a record of calls against the promises, by reading. It was then shown with two tabs of Chromium and a real daemon, and gave both tabs one receipt after the fix.

**How it showed.** One tab published with a key, and its uplink stalled. The owner made clients read-only. A second tab's retry was refused at once.
The owner lifted the setting, and the first tab's copy was delivered.

**The cause.** A client of the whole stream refused as soon as its ledger would not admit its own copy. But a copy counts for 64 rounds, and a setting or a ban can end sooner. The other copy may also have a better certificate.

**The fix.** Such a call, if it has a key, is neither signed nor refused for 64 rounds, and is judged again meanwhile. Later calls wait behind it, so they keep their order. If the client ends first, the call is unknown.

**Another way** was to count from when the client was first live, as it does for new keys. That covers a reload, but not a tab that has been open for long.

**The cost.** That refusal takes 6.4 s with rounds of 100 ms, as it already did for a client of topics.

With rounds of about 500 ms or more, 64 of them outlast a call's 30 s, and each retry waits afresh. An independent model that tested the fix saw a page never learn `read_only` at 1,000 ms. `known_issue_a_call_with_a_key_is_refused…` shows that.

**The limit.** A tab whose own call is still open can sign again later. That call then gets the receipt, and no other tab can know of it beforehand.

**The tests** are `a_retry_is_not_refused_while_another_tabs_copy_can_be_delivered` and `calls_in_a_read_only_world_are_refused_together_once_no_earlier_copy_can_count`, in `crates/client/tests/stories/retries.rs`.
