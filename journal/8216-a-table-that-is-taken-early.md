# 8216. A table that is taken early stays empty

**Found by** an independent model that followed up other testers' leads.

**How it showed.** In JavaScript, `const { land } = game.state` just after `new Session(peer, Rules)` never changed.

**Cause and fix.** Until the state had loaded, every field was a frozen copy of its first value. Each name in `static tables` is now the live table from the start, and has its first rows until then.

**Test.** "a table that is taken before the state has loaded stays up to date".
