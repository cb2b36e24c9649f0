# 1880. A page spends its time on one pairing a round

**The problem.** A page that follows a hundredth of 2,000 events a second may take 10% of a core. It took 20% on a busy machine ([1481](1481-what-clients-cost.md)), and had never been profiled.
The same code took 10.9% on a newer AMD EPYC with light other work, so **most of the fall from 20% is the machine's.**

This is Chromium 156 with the higher unrolling threshold below, while the machine was full. All figures here are real.

| Where | Share of a core |
|---|---|
| WebAssembly, nearly all of it in six functions, whose shares match those of `blst`'s field arithmetic | 7.8% |
| The page's other work on its main thread: reading, messages and timers | 1.3% |
| The rest of its process | 1.4% |
| The network process | 1.1% |
| All of Chromium | 11.8% |
| The same once the client is closed | 0.1% |

## One check

A small module checked one signature with `blst`. The variants ran by turns in one page. The machine's load moved the time of the old flags between 7.6 and 9.5 ms, so the table has ratios to that.

| Variant | Time |
|---|---|
| No flags | 1.08 to 1.15 |
| **An unrolling threshold of 4,000, where it was 1,000.** It adds 78 kB before gzip | 0.90 |
| A threshold of 300, more inlining, or `-O3` | 1.00 |
| Five functions made static, so that the modulus can become a constant | 0.90 to 1.10, by threshold |
| Clang 14 with SIMD, bulk memory and sign extension | It refused a true signature. That was not traced |
| Our own field arithmetic in digits of 28 bits, linked in place of six of `blst`'s functions | 0.54 to 0.57 |

Node.js 20 misleads: it gave the last row 0.79.

**The last row is not shipped,** although by arithmetic it would bring a page to about 7%. It would decide which signatures are valid, and that should be a well-kept library's work. It agreed with `blst` on a million inputs that favour carries. Its code was never merged, and is lost.

## The page

A client of topics now does its turn as its bytes come, with no further task, and a timer does likewise. With the new flag, that took the page from 11.8% in one run to 10.9, 10.3 and 10.6%, all on the full machine. **The goal is narrowly missed.**

The floor with `blst` is ten checks of 7 to 8 ms, and about 2.5% that Chromium takes to receive the packets. Checking every second head would save 4%, and by arithmetic add about 80 ms to a client's p99, which has 7 to 30 ms to spare.
Checking several heads in one batch has the same price, since a client hands out nothing unchecked. Neither was built.

The page is sent 49 kbit/s. The earlier 135 did not recur in five runs.

What is still open has an expected failure, `known_issue_a_page_of_a_busy_topic_checks_too_many_heads_for_a_slow_machine`.
