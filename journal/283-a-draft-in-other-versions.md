# 283. A draft that seats held in other versions

**How it showed.** In simulation, 16 lying hubs of 66 seats drafted 2,048 parcels, of which most seats had second versions. The world still held 50 s after the liars had stopped.

**The cause.** With versions of one byte, some wrong parcel matched under nearly every salt. The seat blamed the honest holder and began again.

**The fix** is [versions of four bytes](280-empty-rounds-and-evictions.md). **Test:** `stories/drafts.rs`. **The cost:** a part of a list has 96 entries, where it had 180.
