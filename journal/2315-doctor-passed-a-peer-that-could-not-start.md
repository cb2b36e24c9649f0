# `doctor` passed a peer that could not start

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** It exited with 0 for a missing certificate, a ban, and an empty key or token.

**Cause.** It checked only the log and the ports.

**Fix.** It reads the same files as a start, and has the core recover the log in memory and judge the certificate.

**Test.** `doctor_finds_what_would_keep_a_peer_from_starting`.
