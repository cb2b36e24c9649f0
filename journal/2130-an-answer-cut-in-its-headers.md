# A cut answer was taken for an empty snapshot

**Found by** an independent model that tested clients and connectors. Behind a proxy that closed the connection, `snapshot` gave no bytes under the true place.

**The cause.** `http.client` takes a connection's end for the end of the headers.

**The fix.** An answer with no length, no chunks and no body is a broken connection, and the call is repeated. So is a proof that is cut short.

**The test.** `test_an_answer_that_is_cut_in_its_headers_is_no_empty_snapshot` in `bindings/python/tests/test_client.py`.
