# A resumed program got old receipts

**Found by** the model that wrote [numbered keys](1041-numbered-keys.md), which recorded it as their price. A program that is resumed with old memory repeats its numbers. An event with an old one's payload got that receipt, and was never delivered.

**The cause.** The peer took the call for a retry, although it said that its key was new.

**The fix.** Such a call is refused as `key_reused`, and each package then begins a new run. Beginning one every few seconds would leave a window, and take room in the table of keys. The calls that were made before the first refusal are refused too.
A repeated number can still join an earlier call that is open, or get the old receipt when a call that ended as unknown is retried.

**The test.** The tests of "a program whose numbers go back", in `bindings/python/tests/test_keys.py` and `bindings/node/test/keys.test.ts`. They set the counter back; no virtual machine was used.
