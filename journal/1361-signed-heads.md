# 1361. Proving a topic: a head that trustees sign after the vote

**The problem.** A client of some topics has no ledger. A round's proof covers the sealed set, but which of its parcels count, and at what positions, depends on every round before.
The goals were a p99 within 250 ms of the members', 100 kbit/s for a hundredth of 2,000 events a second, and no cost to a world without such clients.

| Option | A client's added delay | Other costs |
|---|---|---|
| Each round's vote commits to its own block | None | Seats prevote a draft before they have its parcels, with five earlier rounds unsealed. Rounds would have to go one at a time |
| The precommit commits to the block of *k* rounds before | 400 ms or more: seats precommit at 340 ms, and must all have applied a round that the median one has at 560 | A slow round stalls those behind it. A client follows councils, which is 196 kB of keys a minute, and checks large proofs at 22 to 31 ms each in a browser |
| The anchor, which votes have already, commits to it | 3.2 to 6.4 s | The same keys and proofs |
| All seats sign after the seal | About as below | A third signature for 2,048 seats, a third exchange for the hubs, and the same keys and proofs |
| Trustees sign after the seal with Ed25519 | As below | 65 signatures a round are 330 kbit/s |
| **Trustees sign after the seal with BLS** | Measured below | 128 members sign once a round, and every member checks one sum. A client follows 13.5 kB of handovers every four minutes |

Only the last was built, and the other rows are arithmetic. The [trustees](1260-trustees-and-handovers.md) are already drawn so that no grinding gives liars a majority, and a client's link already names them.

A head covers all rounds so far, so one that is lost is never sent again. The ledger keeps one hash, however many topics there are. A map from each topic to its own chain would spare a quiet client the slices, but would grow with the topics, which strangers name.
Collectors are not hubs, whose uplinks every round waits for. Trustees sign only while some member has asked in the order, since a client of a world that has had no topic yet must also be able to tell silence from a stall.

**Sizes.** These are the mean bytes of a slice, for about a hundredth of 200 events a round in 1,000 topics. A signed head adds about 130, or 170 with a snapshot. Hashes have 24 bytes, since they are most of a slice.

| That hundredth is in so many topics | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Bytes a round | 507 | 637 | 867 | 1,328 |

With two topics, the busiest of 50 simulated clients that ran the shipped code was sent 99 kbit/s, with all headers. So the goal does not hold for five narrow topics or more.

**Delay.** These are simulated, for 10 s at 2,000 events a second. Where clients publish, their figures include about 22 ms from the publisher to its gateway, which the members' do not.

| | Members' p99 | Modelled clients | The shipped client |
|---|---|---|---|
| 400 members, clients only read | 771 | 906 | |
| 400, clients publish (seed 2) | 754 | 978 | |
| 1,000, clients publish | 799 | 1,030 | 1,733 |
| The same, with a wider second hop | 801 | 1,031 | 1,360 |
| The same, and the client seeks a near gateway | 798 | 1,026 | 1,077 |

The wider second hop took only 5 ms off the median at 1,000 members. It stays for larger worlds, where it should save most of a hop, but that has not been measured.
A gateway across the globe was the largest cost by far, since 1% of loss puts its round trips into the 99th percentile.

**Removed.** At `5ae6c354` a gateway cut an excerpt of a snapshot for each client. Clients now fetch the pieces themselves, which a gateway reads once for all.

What is still open has an expected failure, `known_issue_a_hundredth_of_the_events_in_ten_topics_takes_over_100_kbit_s`.

## What a client relies on, in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### What a client relies on

After each round that has topics, the trustees sign a *head*, which holds one hash of all the topics' events so far. A gateway sends its client a *slice* of each such round:
the events of the client's topics, and enough hashes to work out the head. The client hands out the events once that matches a head which most trustees have signed.
The proof shows that they are then all the events of those topics.

| | A member, or a client of the whole stream | A client of some topics |
|---|---|---|
| Order and completeness rest on | A quorum of the council | Most of the trustees. With the world's share of liars, no draw gives liars either |
| An event is its publisher's because | It checks the signature itself, however many lie | Most of the trustees have checked it |
| Its stream goes on while | A quorum runs | A quorum, most trustees and one of the three to twelve seats that add up their signatures run |

Trustees sign only while some member has clients of topics, and for up to ten minutes after that. A world that has none pays nothing for heads.
Until a stored world has moved to ledger version 1, an event with a topic is refused as `busy`.

A topic adds its name and 2 or 3 bytes to an event. A client pays for each topic that it takes, even a silent one, so a few broad topics cost less than many narrow ones.
The benchmarks have the figures.
