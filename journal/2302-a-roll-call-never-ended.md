# A roll call never ended when the lasting contacts were dead

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** `world recover` was still calling the roll after 120 s.

**Cause.** The peer held the survivor's rounds for dead witnesses, and the roll call stayed open for as long as any round was held.

**Fix.** A roll call waits 45 s at most. After 35 s it counts the held rounds, unless a witness or a server has disputed them. The owner's recovery signs their chain, and only that releases them.

**Other options.** A time limit alone would have turned the hang into a loss. To release the rounds when the roll call ends would let `doctor`, or anyone with the API's token, waive the rule of trust.

**Cost.** If a quorum of a past council lies and no honest peer answers, the owner can sign for that council's history.

**Test.** `roll_calls::a_recovery_keeps_the_rounds_that_wait_for_dead_lasting_contacts`.
