# A C# bid with an unset string became the fallback

**Found by** an independent model that tested C# games on real peers. A bid of 70, in a struct whose string was null, was revealed as 0 with no error.

**The cause.** No rule is given a null string from a player. `Play` checks that, and `Commit` did not.

**The fix.** `Commit` throws `ArgumentException` and names the field, so the player can still bid.

**Not chosen.** Letting `Revealed` give null strings. Old and new programs would end one showdown differently, and any player could make its closing rule throw.

**The test.** `ABidWithAnUnsetStringAndASecondSessionAreRefused` in `bindings/csharp/tests/Sessions.cs`.

**Two leads that were no bugs.** A second session on one peer is refused by the outbox's lock, and the first plays on, as that test shows. An empty list of players means anyone in all four languages, and only C#'s comment left that out.
