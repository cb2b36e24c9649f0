# 8600. A recovery names its time

**Problem.** A game heard of a recovery only at its next event, so timers that came first acted as if there had been none ([8601](8601-timers-that-missed-a-recovery.md)). Members, whole clients, clients of one topic and replays all have to learn of it at the same point, from any snapshot.

**Options.**

- Act right after the branch's position. Timers between that and the halt have given results that stand, and this would take them back.
- Work out the time from the branch's round. That needs the ledger as it was there, which a client of topics and a member that has leapt never have.
- Put a new item in the stream, or the time in the ledger. That changes what every reader sees, or the ledger's rules.
- **Chosen:** the peer that countersigns a recovery adds the change `Branches`, with the world's time, to that parcel. Everybody is already shown the parcel, and 82cbe12b passes over a change that it cannot read.

A game is lent the list of recoveries beside its stream. Each replica enters a history just before its own first later timer or event, so topics need no common step. A game that has fired a timer past a recovery before hearing of it goes back. `game replay` takes the list from `/v1/status`.

**Cost.** The parcel has up to 11 more bytes, and the time is left out if it does not fit. Nothing checks the time, which is the word of the peer that the owner chose. A false one is still the same for everybody.

The parcel's bytes enter the chain, and so every later lot. Real peers write the time, and the lab does not, so its seeded histories stay as they were and do not run the longer parcel.

**What stays.** A recovery that 82cbe12b made has no time, and games of ABI 1 must replay as they ran. Both go by the next event.
