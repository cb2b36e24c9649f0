# A forked worker kept a stopped peer's folder

**Found by** an independent model that tested the packages in browsers and libraries. A game with a `multiprocessing.Pool` could not start its peer again.

**The cause.** A lock or a port lasts while any process has a copy of its descriptor.

**The fix.** The library lists those that it holds, and Python's child replaces its copies with the null device. Unlocking at the stop would free neither the ports, nor the folder of a parent that was killed.
The first version went by descriptors' numbers, and missed the duplicate that the runtime watches. The child now compares inodes. A program in C or Rust that forks without `exec` is not covered.

**The test.** `test_a_forked_worker_keeps_neither_the_folder_nor_the_ports` in `bindings/python/tests/test_peer.py`.
