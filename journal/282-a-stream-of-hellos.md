# 282. A stream of hellos

**How it showed.** In simulation, one member that sent half of 66 seats a new hello every millisecond stopped the world for as long as it went on.

**The cause.** Half of the seats locked on the version that the hubs drafted. The others asked for it, but any version ended the request, and the true answer was then dropped as one too many.

**The fix.** A pool notes the versions that it needs, and only those answer. It notes 16 for a name, so a list may ask for only two of one name, or a false one could push the true version out.

**Test.** `one_member_that_keeps_sending_new_hellos_cannot_stop_a_world_with_hubs`. **The cost** is one more hash of a parcel whose name is needed.
