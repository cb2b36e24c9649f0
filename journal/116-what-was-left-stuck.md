# 116. What was left stuck

Eight seeds of the fuzzer were known to end stuck, and the audit had two findings that showed on most runs. Fresh seeds added more. All figures are simulated unless they say otherwise.

## A relay on a home line

Five of the eight (77090474, 5530480, 82080290, 83081211, 83081423) have a founder on a slow line that is the world's only relay, or one of two. Counting what left that line showed why they stalled: in 5530480 it was offered 900 kB/s and carried 260.
Over half was votes, which every seat of a small council sends to every other, and a fifth was heartbeats.

The table counts stuck seeds of each seed's own scenario (`fuzz --seed K` prints it, and `fuzz --scenario` takes it). About half of those seeds put the founder on the slow line.

| Option | 5530480 | 83081211 |
|---|---|---|
| Seats with random ports are no hubs | 18 of 24 | 6 of 24 |
| And the relay's budget falls to its measured rate while its line is congested | 17 of 24 | 6 of 24 |
| And instead, relayed packets go through the core's pacer, and a peer whose links stay relayed infers random ports | 13 of 16 | 3 of 16 |
| Only seats that can be dialled are hubs, but three at least | 7 of 16 | 0 of 16 |
| The same, but one will do | 2 of 16 | 0 of 16 |
| The same, with the pacer too | 4 of 16 | 1 of 16 |
| Without the pacer, on a later core | 13 of 30 | 5 of 30 |
| And relayed links always have slow heartbeats | 13 of 30 | 0 of 30 |
| **And with under three hubs, every link between two homes counts as relayed** | **0 of 30** | **0 of 30** |

**We expected the relay's throttle to be the cure.** It ended the overflow, but a relayed link that loses most packets is no more use than one behind a full queue. What helped was to send less.

**We expected a peer to know its router.** Random ports show only to three peers that can be dialled, and a world of friends has one. So the rule goes by who can be dialled.

**The price** is a detour through the host. Ten friends on five continents, all but one behind NAT, had a median of 598 to 637 ms, and then 746 to 915. So up to sixteen seats still all collect if their relays
have declared strong lines (599 to 641 ms). Twenty friends pay: 508 to 589 ms became 634 to 720, for two fifths of the upload.

**Not cured: short rounds over such a relay.** Seed 5600588 has ten peers, rounds of 20 ms and a relay on 1.15 Mbit/s, and 5800128 has seventeen and 50 ms. Those worlds seal rounds by fits and starts, and do not
come to rest in the calm. Seed 83081423 (eight, 20 ms) recovers late on some commits and not on others. Such rounds need lines two to five times as fast as the slowest that we serve.

## A crowd at a weak host

In `shrink` at seed 301 the last member is on 1 Mbit/s, and none of forty newcomers ever joined. A member with no neighbours took its line for 20 Mbit/s, and lost nine tenths of what it sent. It now measures against its guests.
That alone brought nobody in, since forty shared 55 kB/s evenly. Three quarters of the chunks now go to one asker, who then serves the rest, and the slowest join takes 21 s.
The scenario allows 5 s, so **it still fails when the last member's line is slow**, on 6 of 30 fresh seeds. On 1 Mbit/s the history alone takes 8 s.

## Other causes

| Seed | Cause | Cure |
|---|---|---|
| 83081243 | All twenty disks were rolled back, and seats locked on two sets in one attempt | A lock yields to a certificate of its own attempt, as in Tendermint. Within the bound there is no such certificate |
| 4610415 | A provider with a hole in its log was taken to lack the rounds before the hole. As a witness it said that it had them, so the peer could neither replay nor skip | The fetcher remembers a range of what a provider lacks |
| 5702080 | A seal took most of a window, so a quiet world's clock stood at the window's end, and a far peer always heard too late that it might stamp | A quiet world does not wait for that news |
| 703369, 5706043 | A lone host quit during a rush of joins. With too few ready, the next council was drawn from all voters, and most of those had gone | A leaver counts those as seats too |
| | The regression for that showed that two members could never evict ten dead newcomers, for want of a quarter of their neighbours | Newcomers that are not ready do not count among each other's neighbours |
| The audit's `owner` (real) | A call that a recovery had voided ended as unknown after 2 s, which is how long the other survivors wait before they follow | Such a call does not expire |
| The audit's `one_council` (real) | The status showed the last round delivered beside the council of a round far later | It names no council then |

## Peers with no root

Seeds 84080136 and 4531122, and three of `known/skipped-seats`, end with a peer that must skip and [may believe nobody](100-roots-of-trust.md). We looked for a cure, and built none.

| Option | Why not |
|---|---|
| Believe the contacts that answer | That is the attack of entry 100 |
| Have the founding signed, and replay from there | It helps only while the whole history is retained. Lists of contacts go stale in old worlds |
| Believe a checkpoint that a quorum of the peer's last council has signed | It is a fourth root, and does nothing for a newcomer |

A ticket has a checkpoint, and a founder lists itself ([121](121-tickets.md)), so a player meets this only with an old ticket while the lasting contacts are away, or with contacts given by hand. The fuzzer now does what the status asks of a player:
after 10 s it gives the running peer a checkpoint. It checks from the faults that the peer had no root, and counts the seed apart.

## Two guards removed

`far-behind` and `laggard-asks` passed with their fixes off. Both fixes kept a laggard's other requests from using up the rate limit that its replay needs, and history has had a limit of its own since [entry 109](109-one-member-against-all.md).
The two guards are gone. With the limits merged again, the files fail on 10 and 12 seeds of 12.

## What is left

- **`heal-split`** resumes in 4.2 to 5.5 s on four fresh seeds, where it allows 3. Peers are live after 2.3 s. About 2,400 held calls are then stamped again beside 1,000 new ones a second, the lines carry 2,300 a second, and the busiest publishers are told to wait.
  That does not show that the lines could not do it, so the scenario stands.
- **`known/skipped-seats`** still holds for good on 2 seeds of 60, each with two seats rolled back where the world bears one. [The limit](93-searching-the-vote.md#the-price-of-blank-terms) stands.
- **`crowded-server`** misses its limit on 10 seeds of 100, where it missed it on 26. A server now sends an asker's earliest piece first, and a provider that is sending one piece is not given up for silence on another.
  Its lines of 0.5 Mbit/s have less to spare than the world publishes.
