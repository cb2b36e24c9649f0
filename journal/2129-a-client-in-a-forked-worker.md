# A client never published in a forked worker

**Found by** an independent model that tested clients and connectors. The worker's calls stayed pending past their timeout.

**The cause.** It inherited the mark that a thread was sending, and not the thread.

**The fix.** Each process has its own outbox. The test then showed a second fault: the fork came while that thread first imported the `idna` codec, which left the child without one. The package now imports it at once.

**The test.** `test_a_forked_worker_publishes_although_its_parent_was_sending` in `bindings/python/tests/test_client.py`.
