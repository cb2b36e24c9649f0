# 8211. A move that fails as `Refused` is applied

**Found by** an independent model that tested the clients.

**How it showed.** A session was closed with a move open, in Node.js, Python or a page. The move failed with `Stopped`, which is a `Refused`, and then had its turn. A program that made it again paid twice.

**Cause and fix.** Open moves failed with whatever had ended the session. They now fail with `Unknown`, whose cause is that error.

**Tests.** "a move that is open when its session ends is unknown, and has its turn", and `test_a_move_that_is_open_when_its_session_ends_is_unknown`.
