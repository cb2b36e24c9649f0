# 8413. A namespace's variable was built into two

**Found by** an independent model that wrote rules as games are really written.

**Cause.** oxc supports namespaces in part, and said so in a warning that the builder ignored. It also takes a name from another block of a namespace for an outer variable, with no warning, and escapes `</script` in a tagged template.

**Fix.** Each of these is refused with its line. Merged namespaces that name each other's members in full still build.

**What still differs.** Code inside a namespace does not see an exported `const` that is replaced from outside, and calls such a function with no `this`. Mending that would change the translation of every namespace.

**Test.** `what_would_mean_something_else_is_refused_with_its_line`.
