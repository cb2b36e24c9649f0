# 8305. A power cut could take `log/past`

**Found by** an independent model that tested the product's guards, with the audit's model of a power cut. Real ext4 kept the folder in every cut that it tried.

**How it showed.** An archive had fetched and served the earlier events. `log` had never been synced with the name `past` in it, so after the cut a reader got none.

**Cause.** `log/past`, `archive` and `desync` were made with `create_dir_all`. Three places also took an I/O error for an absent file: the later layers, `has-game` when the log is trimmed, and `archive` at a start. The last two could have dropped history.

**Fix.** All are made by `create_private_dir`, which syncs each new name. An error fails the start for a layer, and counts as present for the other two.

**Test.** `a_folder_that_cannot_be_looked_at_is_not_absent`. Only a shim can see a sync, so that part was checked by the finder's script alone.
