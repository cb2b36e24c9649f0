# 610. A world of 274 does not recover

**Open.**

**How it shows.** Simulated: `murmuration-lab fuzz --seed 5091021` ends with 157 peers `catching_up` at one round, and 111 `holding`. No promise of order is broken. It was stuck before [550](550-a-founder-that-turns-liar.md) was fixed too.

**Cause.** Not traced.

**Test.** "a world of 274 in homes does not recover", in the lab's `known/mod.rs`.
