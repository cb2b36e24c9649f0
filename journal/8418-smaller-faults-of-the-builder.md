# 8418. Smaller faults of the builder

**Found by** an independent model that wrote rules as games are really written.

| Fault | Fix | Test |
|---|---|---|
| An ordinary field sorted whole keys from 2³¹ on as text | It sorts those of 64 bits as numbers, as a table does. JavaScript itself lists a negative key after the indices | `a_field_sorts_whole_keys_as_a_table_does` |
| Logging a BigInt or a cycle failed the move, and most of `console` was missing | No line of log throws | `no_line_of_log_fails_a_rule` |
| `structuredClone` made `{}` of a buffer, a pattern or an error | It copies what Node.js copies, and throws for the rest | `a_clone_is_a_copy_or_an_error` |
| Passing a type on without `export type` failed with no line | The error has the line and the remedy, also through `export *` | `what_would_mean_something_else_is_refused_with_its_line` |
| A linked folder put its target's path into the module | A file is named by the path that first imported it | `a_linked_folder_gives_the_module_that_a_copy_gives` |
