# 7200. Calls that waited behind a request for the status

**The problem.** In [one run of 120 real peers](6201-a-full-machine.md#the-final-build-beside-the-last-release), of which 30 shared two cores, the p99 was 17,373 ms and 5,861 calls hung. No delivery was late, and the core timed its calls at about a second. So they waited in front of it.

## The trace

Among 16 real peers, the busiest took 590 calls a second. We put it on one core with some busy threads, and read the state of its threads 50 times a second. These are single runs of 16 s, built without the release's optimisations, on a machine that had other work.

| Busy threads | The API's thread ran | It slept on a lock | Slowest answer by the core's timing; slowest refusal by the caller's (ms) | Hung calls | Misses |
|---|---|---|---|---|---|
| 14 | 4.4% of the time | 12% | 1,792; none | 0 | 0 |
| 19 | 1.6% | 62% | 4,096; 10,251 | 5,246 | 0 |
| 25 | 2.2% | 41% | 2,304; 13,953 | 6,196 | 8,099 |

The harness was not starved: it had other cores, and made its calls at most 50 ms late in the later runs of 120. There were three causes.

1. **The thread that reads calls also answered `/v1/status`,** which takes the core's lock. A starved driver holds that nearly all the time, and takes it again before a waiter gets a turn. The harness asks once a second, as any monitor would. The peer's open sockets grew by 128 a second, which is what the thread accepts between two such waits.
2. **Each refusal took the same lock,** to word its reason.
3. **A turn of the driver took at most 256 calls,** and a starved peer has as few as one or two turns a second.

## The cure

- A third thread answers every request that is not a call. Calls stay on the thread that closes keys, since a key must not be closed between a call's check and its queue.
- The driver notes its reason when it refuses, once in a turn.
- A turn takes more calls the longer they have had to gather.

The API's thread then never slept on a lock. `calls_are_read_and_refusals_explained_while_other_requests_wait_for_a_starved_core` holds the driver in its lock, and checks the first two.

**By itself that did not end the hung calls.** With 19 busy threads the API's thread now used all that it could get, 4.6% of a core, and 6,125 calls hung. Among 120 peers, the run that had had 17,373 ms had 5,052 and 5,208, with 1,485 and 932 hung calls. What ended them is [a world that spares its starved peers](7201-starved-peers-and-their-leads.md).

## Considered

- **A fair lock** would make a starved driver wait for a starved reader, a tenth of a second for each request.
- **Answering on the peer's own thread** needs no lock, but lets a crowd of readers take the peer's time.
- **Refusing calls that have waited long** saves nothing. A refusal costs the API's thread as much as an acceptance, and brings up to four retries.

## What is left

- **The roofline is HTTP's cost.** A call with a connection to itself took 73 µs of that thread when calls came in bunches, and 150 µs singly, in the unoptimised build. The profile is flat: the allocator had 15%, the kernel 15%, and no function of ours 2%. With a twenty-fifth of a core the thread thus serves about 500 calls a second. More wait in the kernel, where their age is unknown. A batch or a WebSocket has no such cost for each call.
- `Node::status` and the requests on the third thread can still wait a second or more at a starved peer. So can the opening of a WebSocket, which stays on the calls' thread, and a refusal at a peer that has run out of room for keys.
- Each doubling of the process's table of files stops the API's thread until the kernel's next grace period. That was under 1% of its time.
