# 2528. No link opens where a round trip takes over about 2.25 s

**Found by** an independent model that tested joining, on real daemons, in three runs of three.

**How it shows.** Two friends play with a round trip of 2.4 s. One is restarted, and both then hold for as long as the delay lasts.

**Cause.** A knock and a handshake are each forgotten after 2 s, so every answer comes too late.

**Still open.** No cure has been tried, and there is no test yet. A peer could honour answers to its recent knocks, and give a handshake a multiple of the time that its knock took.
