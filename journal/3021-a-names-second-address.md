# 3021. Only one address of a host name was dialled

**Found by** an independent model that tested the core, as a lead. The model that fixed it reproduced it on real daemons.

**How it showed.** A host had only IPv6, and its name also had an IPv4 address that was dead. A guest with both versions of IP was still `joining` after 75 s.

**Cause.** A look-up kept one address, and always the same kind.

**Fix.** While a peer is not live and has no link to a named contact, each look-up moves on to that name's next address. The guest was then live in 7 s. An address is otherwise kept, in whatever order the answers come.
A founder asks all the addresses of its lasting contacts whether the world already runs. A host whose public name has several addresses gives out its own among those. These two have no test.

| Other cure | Why not |
|---|---|
| Give the core one contact for each address | Witnesses are counted by their contacts |
| Take turns while live too | A change of contacts has a peer call them, so a large world would call its host every minute |

**A fault of the fix.** An independent model that tested it gave the name a second address at which another peer ran. While the host was down, that peer's refusal ended the newcomer as being in another world.
Now every address that a contact has had must refuse. The first cure passed its test and not the finder's script, since a late refusal was put down to the address whose turn it then was. The transport now says which has refused. The test is `a_newcomer_waits_for_its_contacts_silent_address…` in [`nodes.rs`](../crates/murmuration/tests/nodes.rs).

**Still open.** An address that has had no turn yet does not count. So if another peer has a name's first address, its refusals can end the newcomer before the second is tried, as at 427adc4f.
That is the fault of `known_issue_forged_refusals_stop_a_newcomer…`, with an honest refuser. Since the address whose turn it is counts too, the finder's script has got in four times of four, so what is left is a race, from reading.

**Cost.** Each dead address delays a join by 3 s. A newcomer with another world's file waits, and is not told so, if one of its contact's addresses is dead.

**Limit.** A native client's WebTransport still dials one address. From reading, its WebSocket tries them all.

**A lead that was no bug.** Peers seemed to be `live` and to accept nothing after a host with a public name had moved. That run had moved every peer, and read the statuses in the moment in which the world came back.
When only the host moved, and its name followed 8 s later, all 520 calls were accepted.

**Test.** `the_addresses_of_a_name_take_turns_until_its_peer_is_reached` in [`roots.rs`](../crates/murmuration/src/world/roots.rs).
