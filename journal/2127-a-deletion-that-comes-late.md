# A deletion that came late removed a later commit

**Found by** an independent model that tested clients and connectors. No call failed, and a committed cursor was at 0 twenty seconds later.

**The cause.** The clients repeat a deletion, which named no generation.

**The fix.** It may name one, and then leaves any other alone.

**The test.** `test_a_request_that_is_delayed_on_its_way_undoes_no_later_answer` in `bindings/python/tests/test_client.py`.
