# Where games are: C#, Python, Node.js and other platforms

A model wrote a small auction game from the README alone. From Python it had to ship a daemon beside it, and
when the world stalled, `publish` blocked for 60 s and then asked "is the peer running?". It was. C# had only a
C header, and nothing tested Windows. The stream is also due to gain new kinds of item, so whatever each language
repeats will have to be changed again and again.

## What is shared, and what is generated

| | Native code | Made by | A new kind of item costs |
|---|---|---|---|
| Python | 48 lines | PyO3, maturin | One dataclass and its row in a table, shared with the HTTP client |
| Node.js | 27 lines | napi-rs | One interface and a word in `parseItem`, shared likewise |
| C# | None of its own | csbindgen, from the C library | Nothing, if it fits the C item's fields: `Kind` is the generated enum |

Python and Node.js each have **one native call**: JSON and some bytes in, the same out. `crates/bridge` answers it,
in the JSON that the HTTP API already spoke, so each package parses the stream once for its embedded peer and its
client. A new call is an arm of one `match`, and a method in each language. Looking up a key was added that way, with no
change to either native file.

Considered, and not built:

- **A typed class for each thing, in PyO3 and again in napi-rs.** That is the same list twice in Rust, and
  twice more for the HTTP clients.
- **UniFFI.** One description would serve Python, but its C# and Node.js generators are separate projects, and
  the HTTP clients would still need their own types.
- **The daemon's API on loopback, inside the process.** The thinnest of all. But concurrent requests lose the order of
  a game's calls, and a game would open a TCP port to talk to itself.
- **The bridge for C# too.** Unity has no JSON parser in its base library, and the C library was already shaped for a frame loop.

The worry was that JSON and base64 would be slow. Replaying 50,000 events of 100 bytes from a real log, three times
each, in release builds at load average 23 on 32 cores (a loop over `events()`, timed by the wall clock):

| µs an event | Embedded | HTTP client |
|---|---|---|
| Python 3.13 | 6.1, 6.4, 7.1 | 12.4, 16.1, 10.5 |
| Node.js 20 | 4.0, 3.8, 3.9 | 3.6, 4.0, 3.9 |

At 2,000 events/s that is 1.4% of a core at worst when embedded, so a typed native path has little to win. Embedding is no
faster than HTTP in Node.js: it is for shipping, not for speed. In Python, `publish` takes 44 µs and an empty `poll()` 1.6.

## A pending publish

The old message came from the last try, whose socket was given only the time that was left, and so timed out.
Now `publish` returns a `Publication` at once, and its `reason` asks the peer what it is doing. An embedded call has
no time limit, since no connection is held open for it. A call that returns at once can fail unnoticed, so one that
nobody looked at warns when it is dropped.

The embedded peers **do not retry** a refusal, though the HTTP clients do. A retry would let later events overtake it.

No Rust thread enters the Python interpreter: answers queue up, and one Python thread fetches them. 80 exits of
Python 3.10 and 3.13 with 300 calls open, and 80 each of `process.exit` and of terminating a Node.js worker, were all clean.

## Names

`murmuration` is taken on PyPI and npm, so the packages are `murmuration-peer`, and Python's module is
`murmuration_peer`. We had not looked at crates.io. `cargo package` then checked our bridge against somebody's
terminal animation of that name, so the Rust package is `murmuration-peer` too. Its library is still `murmuration`.

## What the other platforms found

The guess was that building would be the hard part. It was not: Debian's `rustc-web` with `-Zbuild-std`, mingw and
clang built every target at the first try, `blst` included. Running is what found things.

- **No 32-bit peer could connect.** quinn-proto computes 2³² in a `usize` when connection IDs have four bytes.
  They now have three there. 19 of the library's 32 unit tests failed.
- **A seed told another story on 32 bits,** because `fastrand` draws indexes by the word. One story failed there: it
  wants more than 15 members to have sat, and that run seated 15. `types/rng.rs` draws 64 bits everywhere,
  and leaves 64-bit runs as they were.
- **A round 2³² ahead was taken for an open one** on 32 bits, by a cast in `council/window.rs`. Found by reading every cast.
- **Under Wine every restart looked like a copied folder.** The stamp knew a file on Windows by its time of birth, which
  Wine moves with each write. It now uses the file's index, as it uses the inode elsewhere.
- **Wine 8** lacks `ProcessPrng`, and refuses to read `IPV6_V6ONLY` from an IPv4 socket, which quinn-udp does. With a
  stand-in for the first, a peer works over IPv6. A second stand-in lets the tests use IPv4 as well.
- **Mono's compiler** emits invalid code for a `stackalloc` that a lambda captures.

## Not tried

- **Unity, IL2CPP, Godot, and NuGet itself.** The C# tests run the `.nupkg`'s contents under Mono 6.8. They also passed once, by
  hand, under .NET Core 3.1, an ancestor of Godot's runtime.
- **Real Windows, macOS, and ARM.** Wine is not Windows, least of all in how files are locked, renamed and synced.
- **The three packages on Windows.** Python's native half cross-builds and was not run. Node's needs Microsoft's toolchain.
- **Running the core in WebAssembly.** It compiles; it was not linked into a program, and there is no transport for a browser.
