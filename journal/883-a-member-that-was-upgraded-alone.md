# 883. A member that was upgraded alone did not say so

**How it showed.** A member that was restarted with another link version than its friends held as `outnumbered`, and never named the version.

**Cause.** A refusal gives no reason, and only a newcomer heeded it.

**Fix.** Released programs cannot be made to give one. So a peer that is refused knocks again with the codes of the next version and the last two. Only a holder of the invite with that version can answer.
The peer logs both versions, and adds them to the `reason` in its status until it is live. Its state and its cause stay as they were, so a liar gains nothing but that sentence.

**Test.** `a_member_that_was_upgraded_alone_names_the_version_of_the_others` in [`nodes.rs`](../crates/murmuration/tests/nodes.rs), with real peers and a socket that answers as `murmuration/7`.

**Cost.** Three more knocks in 2 s at most, for each address that refuses a link. Versions that are further apart are not named.
