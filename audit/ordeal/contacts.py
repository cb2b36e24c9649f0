"""Trials of worlds whose owner lists lasting contacts, some of which are dead, and of a newcomer with a ticket."""

from asyncio import sleep

from trials import busy_world, mayhem, start_all, trial

STALE_S = 34  # A member that has stood still for 30 s asks its lasting contacts again.


async def listed_world(w, voters, guests=0):
    """Three lasting contacts with no vote, and so many players with and without one."""
    await w.create("--presence")
    voters = await w.found(voters)
    followers = [await w.add("--follow-only") for _ in range(3 + guests)]
    for peer in followers:
        await w.start(peer, join=voters[:1])
    await w.settle("P30", "joining")
    await w.cli("world", "contacts", "--world", w.file, "--add", *(it.contact for it in followers[:3]))
    for peer in w.peers:
        await w.cli("roots", "--data", peer.dir, "--lasting-contacts-of", w.file)
    w.clients.read_everywhere(250)
    w.clients.load(25)
    await sleep(4)
    return voters, followers[:3], followers[3:]


async def reboot(w, peers, away=0):
    await w.kill(*peers)
    w.reboot(*peers)
    await sleep(away)
    await start_all(w, peers)


@trial(cores=1, seconds=170)
async def dead_contact(w):
    """Three lasting contacts reboot together. Then one dies for good, and the rest of the world reboots and sleeps."""
    voters, contacts, guests = await listed_world(w, 3, guests=1)
    await reboot(w, contacts, away=12)
    await w.settle("P30", "all lasting contacts rebooted")
    await w.kill(contacts[0])
    await w.settle("P27", "a lasting contact died")
    await reboot(w, [*contacts[1:], *guests], away=5)
    await w.settle("P30", "the other two rebooted")
    await reboot(w, w.running)
    await w.settle("P29", "a power cut")
    await w.pause(w.running, STALE_S)
    await w.settle("P29", "a long pause of everyone")


@trial(cores=1, seconds=190)
async def dead_contacts(w):
    """Two of three lasting contacts are dead. The voters reboot, a voter and a guest sleep, and the world stalls."""
    voters, contacts, guests = await listed_world(w, 4, guests=1)
    await w.kill(*contacts[:2])
    await w.settle("P27", "two lasting contacts died")
    await reboot(w, voters)
    await w.settle("P29", "a power cut at the voters")
    await w.pause([w.dice.choice(voters), *guests], STALE_S)
    await w.settle("P30", "a long pause of two")
    await w.cut(w.dice.sample(voters, 2))
    w.strand(w.running)
    await sleep(STALE_S)
    w.release()
    await w.heal()
    await w.settle("P29", "a long cut healed")


@trial(cores=1, seconds=180)
async def seated_contacts(w):
    """The lasting contacts have seats, and two of the three leave for good. The rest reboot, sleep, and suffer at random."""
    peers = await busy_world(w, 6, "--presence", lasting=3, rate=25)
    await w.leave(*w.dice.sample(peers[:3], 2))
    await w.settle("P33", "two lasting contacts left")
    await reboot(w, w.running)
    await w.settle("P29", "a power cut")
    pause = w.spawn(w.pause(w.dice.sample(w.running, 2), STALE_S))
    await sleep(0)
    w.strand(w.running)
    await sleep(STALE_S - 0.5)
    w.release()
    await pause
    await w.settle("P29", "a long pause of half the seats")
    await mayhem(w, w.running, 35)


@trial(cores=1, seconds=140)
async def last_contact(w):
    """Two of three lasting contacts are dead, and the third reboots, as does a guest with no vote. The voters play on."""
    _, contacts, guests = await listed_world(w, 3, guests=1)
    await w.kill(*contacts[:2])
    await w.settle("P27", "two lasting contacts died")
    await reboot(w, [contacts[2], *guests], away=2)
    await w.owe("P30", "a reboot", [contacts[2], *guests], go_on=True)
    await start_all(w, contacts[:2])
    await w.settle("P30", "the lasting contacts came back")


@trial(cores=1, seconds=60)
async def early_kill(w):
    """The host has left. A friend with a guest's ticket is killed before anybody answers, and restarts without it."""
    w.write("world", round_ms=100, retention_mib=None, presence=False)
    ticket = lambda peer: w.cli("status", "--data", peer.dir, "--ticket")
    await w.start(host := await w.add(), command=["host"])
    await w.owe("P29", "the host's start", [host])
    for peer in (guests := [await w.add(), await w.add()]):
        await w.start(peer, command=["join", (await ticket(host))[1]])
    await w.settle("P30", "joining")
    w.clients.load(15)
    await w.leave(host)
    await w.settle("P33", "the host left")
    await w.cut([friend := await w.add()])
    await w.start(friend, command=["join", (await ticket(guests[0]))[1]])
    await sleep(w.dice.uniform(0.2, 2))
    await w.kill(friend)
    await w.heal()
    await w.start(friend, command=["join"])
    await w.settle("P30", "a restart before its join")
