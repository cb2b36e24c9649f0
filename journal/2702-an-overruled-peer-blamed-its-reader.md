# 2702. An overruled peer called a standing place given up

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A reader of the recovered history resumed at a peer that had not been repaired, and was told to go back to the branch.

**Cause.** The judge took the earlier of the reader's branch and the log's, and blamed the reader for either.

**Fix.** A place whose history stands gets `diverged` there, which blames only the peer.

**Test.** `a_game_whose_events_were_given_up_is_told_however_it_resumes`.
