# Writing each parcel once

A peer syncs a round's parcels in a note before it says that it holds them, and wrote them again in the
round's block: 0.7 MB/s with 10,000 members, or 60 GB a day.

| Option | |
|---|---|
| Leave the parcels out of the note | Unsafe: after a power cut everywhere, a set could be sealed that nobody has |
| Have the block name the note's whole set | Saves nothing in a round in which the peer lacked one parcel |
| **Have the block name each parcel's place in the note** | Kept (2b13fe1). The other two were not built |

The core still hands the log whole records and gets whole records back, so recovery and the simulator are as
they were. A block refers only backwards, and only within its segment. A crash or a rollback cuts a log's
end and retention drops whole segments, so none of them can part a block from its note. The first few blocks of
a segment, and of a run, are written whole. The block keeps its set's hash, which is checked on every read.

The log now takes **0.4 MB/s, about 35 GB a day**, and the same retention holds that much more history. The
tests that crash a write at every byte and flip a bit in every byte now run over such blocks, and the
audit's eight trials kept every promise.

What is left is the events, their signatures and their authors' keys, and the checkpoints
of a large roster (a world of 100 writes 0.3 MB/s). These are the bytes that the peer writes. The file system adds its own for each of
about 27 syncs a second, which we did not measure.
