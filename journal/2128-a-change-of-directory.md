# A peer lost its folder at a change of directory

**Found by** an independent model that tested clients and connectors. A confirmed snapshot was gone, and the peer stopped.

**The cause.** The paths of the folder and of the world's file stayed relative.

**The fix.** They are made absolute when the peer starts, or the file is read.

**The test.** `test_a_peer_keeps_its_folder_when_the_program_changes_its_own` in `bindings/python/tests/test_peer.py`.
