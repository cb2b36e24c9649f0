# 4006. A new world must say who votes, and a file from before the founding needs more than one contact

**`world new`** made a world in which one holder of the file could seat any number of voters, and so stop or split it ([294](294-keeping-newcomers-out.md)). Certificates by default would have failed later and less clearly, at the first start, and a warning changes nothing.
It now needs `--certified`, `--voters` or `--friends`. Scripts must add one, or set `MURMURATION_FRIENDS=1`, which earlier programs ignore. `host` is for friends, and stays one command. The libraries' calls that make a world are as they were.

**A file from before the founding** names no founder, so a newcomer believed whatever its only contact said ([213](213-a-made-up-world.md)). It now waits as `lone_contact`, and reads its file again five times a second.
The first cure refused the start. That broke the demo, whose peers share a file and start at once, and hid the better error for a file of another world. The lab's swarms write a file on each machine, so those name the founder.

**Later.** [4851](4851-places-gaps-and-early-files.md) takes this further.
