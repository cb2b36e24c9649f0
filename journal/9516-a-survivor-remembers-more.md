# 9516. A survivor remembers more of those who left

**The problem.** A recovery discards the events of a survivor unless one of the two has the other's address ([2700](2700-a-survivor-that-the-folder-never-knew.md)). The survivor had only the ledger's last eight former members.

**The change.** In a world of up to 48, a peer remembers the last 32 that it has seen in its run, and calls them all while the world holds.

**Test.** `a_survivor_calls_a_folder_that_is_no_longer_among_the_last_eight_who_left`, simulated.

**Cost.** A cheater that names a third party's address under many keys has each peer knock there 32 times a second while the world holds, where it was eight.

**What is left.** The list is lost in a restart, and a newcomer starts with the ledger's eight. If the folder has a new address, no design can help: it gets just the messages that it would if the survivor were dead.
