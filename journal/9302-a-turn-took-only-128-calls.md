# 9302. A turn took only 128 calls

**Found by** the model that was reading the driver for its costs.

**How it showed.** [7200](7200-calls-behind-the-cores-lock.md) let a starved peer's turn take more calls the longer they have had to gather. With 250 requests waiting, a turn took 128. A peer with two turns a second could thus take only 256 single calls a second.

**The cause.** tokio gives a task 128 operations on its channels and timers in each poll, and then has them say that they are empty.

**The fix.** The driver takes calls outside that budget. Its own bound on them stays, and its other inputs keep the runtime's.

**The test** is `one_turn_takes_more_calls_than_the_runtime_would_ration_a_task`.

**No gain showed on real peers.** The busiest of 16, with about 590 calls a second, shared a core with 22 busy processes. On two seeds it hung 0 and 719 calls, against 254 and 8 before. With 16 such processes neither build hung any.
The likely limit there is the thread that reads the calls, as in 7200.
