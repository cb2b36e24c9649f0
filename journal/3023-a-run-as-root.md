# 3023. One run as root leaves a folder that the service cannot open

**Found by** an independent model that tested the operator's tools, on real daemons, with `setpriv` in place of systemd.

**How it shows.** The operator runs `sudo murmuration run --trust-folder` once. The service then exits with "Permission denied". No data is lost.

**Cause.** The run makes files that only root can open, and systemd changes no owner below a folder whose own is right.

**Not fixed.** `repair` goes on as the folder's owner, but `run` also reads a world file and credentials that may be root's alone. To refuse such a start would break containers that run as root on a user's folder.
[The manual](../docs/operations.md#with-systemd) now gives another way to pass the flag. `known_issue_a_run_as_root…` shows the files, if root runs it.
