# 8203. A replay deletes rows that still exist

**Found by** an independent model that tested rules in the field.

**How it showed.** A patch took a field out of `static tables`. The replay printed the field's whole value and then a deletion of each row, so an exporter ended with an empty field.

**Cause.** Changes were printed in the order of the store's keys, where a field comes before its rows.

**Fix.** The rows of a table that is gone are printed first. The number of lines is the same, so only a cursor within such a patch names another line than before.

**Test.** `the_rows_of_a_table_that_becomes_a_plain_field_are_deleted_before_that_is_set`.
