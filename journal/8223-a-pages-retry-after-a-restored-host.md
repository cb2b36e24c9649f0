# 8223. A page's late retry doubles after its host was restored

**Found by** an independent model that tested the core.

**How it showed.** A lone host died under a page's call, and went back to a backup. The page's retry was accepted unheard, and another one eleven minutes later made a second event.

**Cause and fix.** The page kept the round of the key's first use, and the restored host had delivered the event in an earlier round than that. The page now keeps the least round of any use.

**Test.** "a key's first use goes back with its host's rounds".
