# 8417. A getter in a stored object became a constant

**Found by** an independent model that wrote rules as games are really written.

**Fix.** The state and timers refuse a getter or a setter, with its line. They also refuse the other things that came back as something else: a property that is not enumerable, and an instance of a subclass of `Array`. News may still take a getter's value.

**Test.** `what_would_come_back_as_something_else_is_not_stored`.
