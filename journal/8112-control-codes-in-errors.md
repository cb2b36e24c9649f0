# 8112. An error printed a player's control codes

**Found by** an independent model that tested the guards. A failed migration quoted a player's name, which cleared the owner's screen and wrote the words for success.

**Cause.** The program printed its errors raw.

**Fix.** The one function that prints them escapes control codes and changes of direction, in text and in JSON. A patch's reason also loses its line breaks.

**Test.** `the_owner_patches_through_a_guest_that_never_sees_its_key_and_cannot_write_to_its_terminal`.
