# 823. Two more kinds of late event were dropped with no gap

Holes in the fix of [700](700-a-late-event-with-no-gap.md), each shown by a story in [`stories/late.rs`](../crates/core/tests/stories/late.rs). **Fixed.**

| The event | Cause | Fix |
|---|---|---|
| Was large, and a piece other than its last was late | An event counts in the parcel that ends it. That one was sealed, and void for want of the piece | A peer that had such a parcel in its pool reports its events. That covers the publisher's later events of that round too |
| Was published before a recovery, and came after it | Its signature was checked for the latest recovery | It is checked for the one that its round's anchor names |

**Cost.** More `late` gaps when a round leaves out only some of a publisher's parcels.

**What stays.** A peer that gets such a round only by replay reports nothing for its void parcels. Nor does any peer report those that are void for a parcel of an earlier round. They came whole and in time, and their publisher stamps them again.
