# 394. On overloaded uplinks, catching up crawls

**Open.**

**How it shows.** Simulated: among four peers on overloaded uplinks of 0.5 Mbit/s, a newcomer takes 30 to 53 s to its first event, and that can outlast the load. `regressions/crowded-server` failed on 24 seeds of 100, and on 13 with
[381](381-a-swamped-downlink.md).

**Cause.** Not traced.

**Test.** "a newcomer to overloaded lines may replay nothing until the load ends", in the lab's `known/mod.rs`.
