# A repair by root locked the service out

**Found by** an independent model that tested the disk and the operator's tools, on real daemons.

**How it showed.** After `sudo murmuration repair`, the service could not open its log.

**Cause.** The repair made its files as root.

**Fix.** On Linux the command goes on as the folder's owner. To change the files' owner afterwards would have root follow links that the service's user controls.

**Test.** `a_repair_leaves_every_file_to_the_folders_owner`, which can fail only if it runs as root.
