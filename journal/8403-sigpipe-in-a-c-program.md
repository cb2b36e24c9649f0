# 8403. A client that hung up killed a game in C

**Found by** an independent model that read what the code assumes of its surroundings.

**How it showed.** After `murmuration_serve_api`, three requests on a connection that was then closed ended the program with SIGPIPE.

**Cause.** A vectored write is a plain `writev`, and only Rust, Python and Node.js ignore that signal by themselves.

**Fix.** The API sends with `MSG_NOSIGNAL`. The threads of the peer, the API, the rules and the log also block SIGPIPE, and those that they start inherit that. This covers the writes of dependencies, and a log whose pipe is closed.

**Test.** [`pipes.c`](../crates/ffi/tests/pipes.c), which dies with the library of fe07284c.
