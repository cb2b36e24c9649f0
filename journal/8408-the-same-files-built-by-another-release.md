# 8408. The tutorial's host could not start after an update

**Found by** an independent model that tested upgrades.

**How it showed.** A host that builds its rules at each start failed with "this world has never had this module", although its files were unchanged.

**Cause.** Each release packs the files with its own interpreter and prelude, and the start compared hashes.

**Fix.** A module counts as a stored one if the game's files in both have the same names and the same translated code. The world goes on with the stored one. Comparing whole source sections fails, since they include the prelude. So the builder changes a file's translation only where the old one could be wrong. A module in Rust holds no source, and must still be the same file.

**Test.** `a_host_starts_again_with_what_another_release_builds_from_the_same_files`.
