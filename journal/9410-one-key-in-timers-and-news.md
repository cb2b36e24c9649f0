# 9410. One key failed timers and news, and blinded the trial

**Found by** the model that wrote [8218](8218-one-name-hides-the-state.md), and by reading.

**Cause.** `RawValue` refuses to parse the key `$serde_json::private::RawValue` at any depth.

**Fix.** Under ABI 2, timers and news are kept as text, and `Verbatim` writes such a value part by part. The first try built a `RawValue` from those parts, which checks them too. Rules in Rust find their call without `RawValue`. The trial took any value with that key for one scalar, and so missed losses inside it. It now uses the state's own parser.

**A worse fault, found on the way.** Version 1.0.154 of `serde_json` has no such refusal. A Rust game that was built with it would have taken a move that every other peer calls malformed. The two crates that judge moves now require 1.0.158. We saw that in its source, and built no such game.

**What stays.** A move with that key is malformed at every peer. A rule fails if it passes that key beside one with half of a surrogate pair. The first version merged such keys, as an independent model showed.

**Tests.** `a_timer_and_news_may_have_any_key_from_abi_2_on` and `no_key_that_a_player_chooses_hides_a_loss`.
