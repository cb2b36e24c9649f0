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
