# 8512. A rescue doubled or dropped the moves of a key with two devices

**Found by** an independent model that tested [the cure of rescues](8503-a-rescue-dropped-settled-moves.md).

**How it showed.** A page's heavy move was put off, the same key made three moves in another browser, and the first move then had its turn. After a rescue with rules of the same cost, either the first move had counted twice, or the three were gone without a word.

**Cause.** A move has its turn if its number is past the key's last. In the replay the first copy of the heavy move counted. If the other device's numbers were lower, they were then passed over. If they were higher, the heavy move's copy of the next lap counted too. The wrong guess had been that numbers alone give each move one turn, whichever copy comes first. Lighter rules could do this before, and spare steps made it certain.

**Fix.** A replay goes by a move's identity, which is the same in every lap, and gives it the key's next number. For an hour afterwards a copy of a move that has had its turn is passed over. Moves of native rules go by their numbers, since none was put off, and the first outbox's had no identity.

The same model found that the longest move had no room for [the name of its first try](8504-a-rescue-repeated-a-move.md), by one byte. That now has 63 bits.

**Tests.** `a_move_that_was_put_off_and_overtaken…` and `the_longest_move_has_room_for_the_mark`.
