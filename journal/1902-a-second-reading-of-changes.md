# 1902. A second reading of changed tests, and of changes to the vote and to trust

A model that had written none of these changes read each, and asked whether the test is as strict as before.

## Tests that were changed for busy machines

[1700](1700-real-tests-under-pauses.md) and [1661](1661-two-stuck-rows-fewer.md) made these changes.

| Change | Verdict |
|---|---|
| In Skyreach's `churn`, a bot gives way while its peer refuses large events | As strict on hashes, order and recovery. It no longer demands that a starved peer take large events, which [a test of its own](1901-large-events-at-a-starved-peer.md) now expects to fail |
| `publish_all` sends large events again after `holding` | Every later assertion is unchanged. **It is laxer on progress:** a world may now hold during such fills in the daemon's tests, even on an idle machine |
| The owner's order is given again if the peer was not live | As strict on what the order does. It no longer demands that the peer be live at that moment. Any other error still fails |
| A test of recoveries waits for a sealed snapshot before its crash | Stricter, since the recovery now always gives a sealed snapshot up |
| The simulated disk keeps a checkpoint that is 64 rounds old | Fair. Checkpoints are at least 64 rounds apart, so the library's log keeps the same one. The model also keeps 20 blocks before it, which a real log need not. With none kept, `five_seats_go_on…` and the other eleven cases of `progress.rs` give the same results |

## Changes to the vote and to trust

| Change | How it was tried | Found |
|---|---|---|
| A seat leaves the first attempt on its hub's word | In 48 simulated worlds of 66 seats, drafts and certificates were turned at random into redrafts, true or empty. Then up to all seats lost power | One world, which went on, in each. `seats_that_hubs_send_ahead_at_random…` is the short form |
| A publisher's late gossip is turned away | Read | The lab's flooder stamped only the round under way, so it no longer flooded a world with hubs. It now stamps ahead |
| A restarted seat of a large council votes sooner | Read | It signs the same memory as before, so the bound stands |
| A leap of the date takes the seats' clocks | Read | A draft had a host sign unasked to take the date back. A lone host whose clock was behind would have revived expired certificates. That is now left to the owner |
| The daemon repairs itself if only empty rounds were given up | Read, and the ordeal's trials of recoveries | A folder of the last release did not say whether its game had had wake-ups, and now counts as if it had |
| Clients' signatures are checked ahead of their round | Read | No result can differ. The simulator does not run this path |
| The lab's modelled clients leave silent gateways and hubs | Read | **The model is kinder than before:** such a move takes it no handshake |
| `known_issue_a_join_is_slow…` admits refusals too | Read | **It is laxer.** One of its seeds now refuses 2.3% of first tries, and what changed that was not traced. It now has a floor of 97% |
| No call may hang while starved hubs resign | Read | Stricter on its one seed. The search of 18 more for a hung call is gone |

The fuzzer ran 622 fresh seeds at `51de715b`: `--every-family --from 619000 --seeds 300 --max-peers 100`, `--old-disks --from 619000 --seeds 200`, and `--from 5619100 --seeds 250 --min-peers 6 --max-peers 48`.
None broke a promise within the bound. Five were stuck for want of [contacts that answer](330-witnesses-that-wait-for-each-other.md), as they are without these changes, and six had slow calls.
It also ran 60 worlds of 70 seats with a tenth cheating, a cut, power losses at half of the seats and some old disks. All recovered.
