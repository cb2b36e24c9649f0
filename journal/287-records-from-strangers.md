# 287. Records from strangers

**How it showed.** With real processes, 4.2 MB sent to the port for multicast DNS took a peer from 15 to 121 MB for good, from any network.

**The cause.** The responder kept every record that anyone sent, for as long as the record said.

**A first cure** replaced the responder once it had 20,000 records. That counted no bytes, and left a large parser open to strangers. **The fix** drops the library. A peer sends one question and one record, each in a fixed form, and
keeps only a packet that equals the announcement which it would make for that key: two addresses each for 32 peers.

**Test.** `no_flood_of_records_makes_it_keep_more_than_a_few`, and `scripts/friends` for finding peers.

**The cost.** Browsers of services no longer list peers, and an announcement does not cross a reflector between networks. Older peers are not found.
