# 8410. Python's `build_game` overwrote a source

**Found by** an independent model that wrote rules as games are really written.

**Cause.** The command and the two packages each wrote the module in their own way, and Python checked nothing.

**Fix.** All three call `build_into`. It refuses a file that is no module, one that it cannot read, and a source's suffix. It tries the module, makes the folders, and renames a whole file into place.

**Test.** `a_module_replaces_only_a_module_and_only_once_it_has_been_tried`, and `test_a_build_replaces_no_source_and_makes_its_folder`.
