# 9602. A patch could be passed off as a world's first module

**Found by** the model that fixed [8110](8110-the-owners-key-was-sent.md), by reading.

**How it showed.** In a world that was founded with no module, a guest's peer could answer `game activate` with a draft that takes effect at an earlier position. The command signed it, and every game went back there.

**Cause.** A first module does take effect where the stored game ends, and the owner's command cannot see whether a world has had one.

**Fix.** The command signs such a draft only for the peer whose token it has read from a data directory, as in the manual's upgrade, or with `--rescue`, which asks for just that.

**Not built.** Games could take a second "first" module at its own position. But one that reads ahead from the stored game cannot know whether an earlier activation has made a game, so two could disagree.

**Cost.** A first module cannot be activated with `--api` and `--token` alone.

**Test.** `only_the_owners_own_peer_can_have_a_first_module_signed`.
