# 9509. The service takes back the files of a run as root

**Found by** an independent model that tested the operator's tools ([3023](3023-a-run-as-root.md)).

**Fix.** The shipped unit gives root's files in its directory to its own user before each start. That follows no link.

**Rejected, unbuilt.** To have the peer give each new file away would touch every write, and a kill between the two steps would leave the same fault.

**Test.** `the_service_takes_back_the_files_of_a_run_as_root` runs the unit's command, if root runs it. systemd itself was not run.
