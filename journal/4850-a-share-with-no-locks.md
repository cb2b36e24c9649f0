# 4850. On a share with no locks, a writer holds a claim

**How it showed.** On real daemons, with two `bindfs` mounts that pass on no locks, as NFS with `nolock` does not. The second host started, the first ended, and the log no longer opened.

| Option | Verdict |
|---|---|
| Refuse every network file system | Most pass on locks, and nothing tells which from one machine |
| A lease that a thread renews | A paused peer lets it lapse and then writes on. Every start after a crash would wait |
| Watch the log alone | A peer that is paused or holds writes nothing ([4000](4000-locks-and-links.md)) |
| A claim alone | Nothing is lost, but a mistaken second start ends a healthy host |
| Watch the log, and then claim it | Chosen |

**The design.** A writer puts its kernel's boot ID, its mount and random bytes in `.claim`, and reads them again before each change to the log and after each sync. The next process on the same mount trusts its locks and waits for nothing, nor does one after a clean stop.
Any other watches a log that was written in the last 10 s for 2 s, and is refused if that grows. Otherwise it takes the claim, and the earlier writer stops at its next write.

**Real runs,** one each, on those mounts. No accepted event was lost in any.

| The first host | Outcome | Accepted events |
|---|---|---|
| Busy, of this release and of 01a52e50 | The second is refused | 186 and 186 |
| Idle, of each | The second is refused | 123 and 123 |
| Paused for 12 s | The second goes on, and the first ends when it wakes | 122 |

**The cost.** Each commit reads a small file three times, which was not timed. A start within 10 s of a crash takes 2.2 s longer on another mount or outside Linux, and so does the first after a quick update.

**What is left.** A process that is paused between that read and its write still makes the one write, which can damage the log. Only a lock can order those. Real NFS and SMB were not run.

**Links.** Two folders whose `log` links led to one place had separate locks, so that directory is locked too. A counter's link is followed at each renewal, since one that was changed left the next start a stale counter. The draft of `cursors.json` replaced a neighbour of its link's target.
A counter that is a bind mount of one file fails the start, and loses nothing.
