# 8412. A string enum's member got another member's name

**Found by** an independent model that wrote rules as games are really written.

**Cause.** oxc writes the reverse entry of a numeric enum unless it can see that the value is text. It cannot for a constant, or a member of another file.

**Fix.** Such a member now looks at its value when it runs. A `declare const enum` is defined. A few constants that oxc folds wrongly are refused. An enum of literals is translated as before, so that [its host still starts](8408-the-same-files-built-by-another-release.md).
The first version of the fix lost members whose value is a template, which [the generated rules](8419-generated-rules-against-node.md) showed at once.

**What still differs.** Text of type `any` gets a reverse entry from the compiler, and none here. So do the folding of `-0` and `1 ** NaN`.

**Test.** `only_a_number_has_a_reverse_entry_in_an_enum`.
