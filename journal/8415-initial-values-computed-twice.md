# 8415. The fields' initial values were computed twice

**Found by** an independent model that wrote rules as games are really written.

**How it showed.** Fields that drew on a counter or a deck of their file began with other values than in Node.js.

**Cause.** The check at loading ran the constructor, and `start` ran it again on the memory that this had left.

**Fix.** The class has one instance, which the check, `start` and `migrate` share.

**Test.** `initial_values_are_computed_once`.
