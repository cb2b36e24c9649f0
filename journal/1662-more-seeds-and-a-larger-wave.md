# 1662. More seeds under the rule of trust, and a login wave among 3,000

All runs here are simulated.

## The search

The commands and options of [1462](1462-a-search-under-the-new-rule-of-trust.md) ran on 18,706 more seeds, from 1,660,000 and 2,660,000. With its 1,841 that makes 20,547, where the aim was 20,000.
Of the new ones 14,250 had old disks, 4,456 an adversary, and 9,376 stale contacts. 12,037 ran at `abebf661`, and 6,669 at `5a3612a0`, which has the changes of [1660](1660-an-adviser-that-goes.md) and [1661](1661-two-stuck-rows-fewer.md).
**None gave a wrong answer within the bound,** and 1,159 did beyond it. 38 were stuck with a quorum running. Those were neither named nor traced.

The three stuck seeds of 1462 all belong to [330](330-witnesses-that-wait-for-each-other.md), where contacts are mostly each other:

| `fuzz --old-disks` with | What happens |
|---|---|
| `--seed 1380097` | Ten peers with no ticket never hear from most of their contacts, which have not joined either. The world goes on |
| `--stale-contacts 2 --seed 1420613`, and `1420835` | One of two seats has lost its log. The only running peers that it names are two newcomers, which wait for each other. The world holds |

In the last two, the newcomers were restarted, and a simulated peer then forgets its ticket, which [a real one keeps](733-a-restart-before-the-join.md) unless it is given other contacts.
The seat could start at the founding on the word of the other seat, whom it does not name. That was not built, since a lying founder would then need no peer that its victim knows.
The test is `known_issue_peers_join_whose_contacts_are_mostly_each_other`.

## `doors-open` fails among 3,000

`murmuration-lab sim scenarios/doors-open.toml --peers 3000 --seed K`, at `da45e35a`:

| Seed | p99 of joins (ms) | Slowest join (ms) | Players' `live_p99` (ms) | In the wave (ms) | Misses |
|---|---|---|---|---|---|
| The limit | 5,000 | 8,000 | 1,000 | 1,000 | 0 |
| 16601 | 6,579 | 8,512 | 888 | 884 | 0 |
| 16602 | 6,992 | 8,807 | 1,027 | 845 | 2,165 |
| 16603 | 6,440 | 9,560 | 877 | 869 | 0 |

99.6% of the calls were accepted, where the limit is 99.9%. No call hung, and no answer was wrong. The slow joins and the misses have not been traced, and no test is large enough to show them.

`old-contacts` passes on the same three seeds, at `5a3612a0`.
