# 9409. A namespace did not see its constant replaced

**Found by** the model that wrote [8413](8413-namespaces-built-wrongly.md).

**Fix.** The builder refuses, with its line, an assignment, a `delete` or a call such as `Object.assign` that would replace a constant which its namespace reads by its bare name, in any file. It also refuses a bare call of such a constant that uses `this`.

Translating as the compiler does would change every namespace's code. A host that builds its rules at each start [would then be refused](8520-what-rebuilt-rules-cost.md) for a corner that it does not use.

**What stays.** The builder follows no alias, and the compiler allows such a write only through `any`.

**Test.** Four rows of `what_would_mean_something_else_is_refused_with_its_line`.
