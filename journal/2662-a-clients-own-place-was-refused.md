# A client of topics refused its own places

**Found by** the model that mended [2203](2203-a-place-that-topics-took-unchecked.md), and shown on real programs by an independent model that tested the fixes of clients.

**How it showed.** A host's folder was moved. A page of one topic then saved the place of its snapshot, or of a time item after a recent start. To resume there ended with `checksum_needed`.

**The cause.** Those places had no checksum. A head names only those of its own round and of the last round with topics.

**The fix.** A recent start is at the end of the last round with topics, with its checksum. No topic has an event between that and the present, so the reader gets the same events.

**Still open.** A snapshot's place has no checksum, and nor have the time items after it until a round with topics reaches it. A session never resumes there. Of three cures, only the last was built:

| Cure | Why not |
|---|---|
| A gap's checksum | Any run serves that, so a state of a lost run would be played on |
| Hold the snapshot until the next round with topics is proved | A slice does not say where its round begins, and the position may be in an earlier round |
| Take the whole stream up to the snapshot | It held the snapshot back until the whole stream had given the checksum, and the simulated client then resumed there. But every join from a snapshot, even a session's, then takes a checkpoint, all events since and two more connections. A page takes one topic because its line may not carry those |

A head that names the checksum of its snapshot's position would cure it. That changes what trustees sign.

**The tests** are `the_first_place_of_a_client_of_topics_is_served_only_by_its_own_run` and `known_issue_the_place_of_a_topics_snapshot_is_refused_once_a_folder_was_trusted`.
