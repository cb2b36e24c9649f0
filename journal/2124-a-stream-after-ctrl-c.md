# A client's stream ended silently after Ctrl-C

**Found by** an independent model that followed up suspected faults. The next loop over the stream ended at once.

**The cause.** The exception ended the generator that held the stream's place.

**The fix.** The stream keeps the place of the last item that it gave, and connects again from there.

**The test.** `test_a_stream_goes_on_after_an_interruption` in `bindings/python/tests/test_client.py`.
