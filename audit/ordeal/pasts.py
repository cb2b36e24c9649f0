"""Trials of the past: disks that go back in larger councils, and peers that come after the history has gone."""

from asyncio import gather, sleep

from power import reboots_lose_writes
from trials import bulk, busy_world, outlast_retention, publish_keys, start_all, trial, without


async def go_back(w, peers, old):
    """A bare quorum goes on alone. Then `old` of it go back in time and meet the rest, with no witness in reach."""
    quorum = peers[0].status["council"]["quorum"]
    order = w.dice.sample(peers, len(peers))
    forgetful, witnesses, absent = order[:old], order[old:quorum], order[quorum:]
    await w.cut(absent)
    copies = [await w.backup(peer) for peer in forgetful]
    await publish_keys(w, witnesses[0], 5)
    w.strike("outage", peers)
    await w.kill(*forgetful)
    await w.cut(absent, witnesses)
    for peer, copy in zip(forgetful, copies):
        w.roll_back(peer, copy)
    w.reboot(*forgetful)
    await w.cut(witnesses)
    await start_all(w, forgetful)
    await sleep(15)
    await w.heal()
    w.mend("outage", peers)
    await w.settle("P29", "the peers with the latest rounds came back")


@trial(cores=2, seconds=90)
async def one_old_of_many(w):
    """In a council of nine to twelve, one seat of a bare quorum goes back in time and meets those outside it."""
    peers = await busy_world(w, w.dice.randint(9, 12), rate=30)
    for _ in range(2):
        await go_back(w, peers, old=1)


@trial(cores=2, seconds=90)
async def old_of_nine(w):
    """The same in a council of nine with two such seats, and then with four."""
    peers = await busy_world(w, 9, rate=30)
    for old in (2, 4):
        await go_back(w, peers, old)


@trial(cores=1, seconds=130)
async def old_founder(w):
    """The founder's machine goes back to when it was alone, while its friends play on: at once, and after its eviction."""
    await w.create()
    [founder] = await w.found(1)
    await publish_keys(w, founder, 5)
    copy = await w.backup(founder)
    await w.found(3)
    w.clients.read_everywhere(250)
    w.clients.load(30)
    for away in (0.5, 20):
        await sleep(4)
        await w.kill(founder)
        w.roll_back(founder, copy)
        w.reboot(founder)
        await sleep(away)
        await w.start(founder)
        await w.settle("P30", f"{away} s away, and a rollback to before its friends came")


async def outgrow(w, first, count, founder_leaves=False):
    """Backs up the first peers of a world, lets it grow, and takes them back to then once they have been evicted."""
    await w.create()
    founders = await w.found(first)
    if founder_leaves:
        await w.leave(founders.pop(0))
        await w.settle("P33", "the founder left")
    await publish_keys(w, founders[0], 5)
    copies = [await w.backup(peer) for peer in founders]
    while len(w.peers) < count:
        await w.start(await w.add(), join=founders)
    await w.settle("P30", "joining")
    w.clients.read_everywhere(250)
    w.clients.load(30)
    await sleep(4)
    await w.kill(*founders)
    for peer, copy in zip(founders, copies):
        w.roll_back(peer, copy)
    w.reboot(*founders)
    await w.settle("P27", "the first peers died")
    return founders


@trial(cores=1, seconds=130)
async def old_pair(w):
    """The first two of five go back to when they were the only seats, while the other three play on."""
    await start_all(w, await outgrow(w, 2, 5))
    await w.settle("P30", "a rollback of two to before their friends came")


@trial(cores=1, seconds=140)
async def old_heirs(w):
    """The same with two who took the world over from its founder, so that neither was ever alone."""
    await start_all(w, await outgrow(w, 3, 6, founder_leaves=True))
    await w.settle("P30", "a rollback of two to before their friends came")


@trial(cores=3, seconds=110)
async def old_nine(w):
    """The first nine of 22 go back to when they were the only seats: too many to have signed that they ended."""
    await start_all(w, await outgrow(w, 9, 22))
    await w.settle("P30", "a rollback of nine to before their friends came")


@trial(cores=1, seconds=130)
async def old_founder_late(w):
    """The founder of `old_founder` comes back half a minute after its friends were restarted."""
    founders = await outgrow(w, 1, 3)
    await w.kill(*(friends := w.running))
    await start_all(w, friends)
    await w.settle("P29", "a restart")
    await sleep(30)
    await start_all(w, founders)
    await w.settle("P30", "a rollback to before its friends came")


@trial(cores=1, seconds=180)
async def forgetful(w):
    """Any cut, pause or kill of any number, while fewer than a quorum also come back with old or empty disks."""
    peers, dice = await busy_world(w, w.dice.choice([3, 4, 5, 5, 7]), "--presence", rate=30), w.dice
    for _ in range(4):
        frail = dice.sample(peers, len(peers) // 2)
        copies, seats = {peer: [await w.backup(peer)] for peer in frail}, len(peers)
        w.strike("mayhem", peers)
        for _ in range(14):
            kind, some = dice.choice("cut cut heal kill pause forget forget".split()), dice.sample(peers, 2)
            live = [it.status for it in peers if it.status.get("state") == "live"]
            seats = min([seats] + [it["council"]["seats"] for it in live])
            if kind == "cut":
                await w.cut(dice.sample(peers, dice.randint(1, len(peers) - 1)), deaf=dice.random() < 0.2)
            elif kind == "heal":
                await w.heal()
            elif kind == "pause":
                await w.pause(some, dice.uniform(0.1, 2))
            elif kind == "kill":
                await w.kill(*some)
            elif seats == len(peers):  # After an eviction the frail might be a quorum.
                await w.kill(*(some := dice.sample(frail, dice.randint(1, len(frail)))))
                for peer in some:
                    forget = dice.choice([w.roll_back, w.roll_back, w.restore, None])
                    forget(peer, dice.choice(copies[peer])) if forget else w.empty(peer)
                    if dice.random() < 0.7:
                        w.reboot(peer)
            stopped = without(peers, *w.running)
            await gather(*(w.start(peer, join=without(peers, peer, *frail)) for peer in stopped))
            if dice.random() < 0.4:
                peer = dice.choice(frail)
                copies[peer].append(await w.backup(peer))
            await sleep(dice.uniform(0.05, 2.5))
        await w.heal()
        w.mend("mayhem", peers)
        await w.settle("P29", "all were running again, and a quorum had its disks")


@trial(cores=2, seconds=120)
async def latecomers(w):
    """With no lasting contacts, a member and three newcomers come past retention, and lose power as they skip."""
    await reboots_lose_writes(w)
    peers = await busy_world(w, 5, retention_mib=4, snapshot_every=200, rate=25)
    ticket = (await w.cli("status", "--data", peers[0].dir, "--ticket"))[1]
    await outlast_retention(w, peers, peers[4:])
    w.clients.keep(bulk(w, peers[1], 100))

    async def come(peer, **how):
        for _ in range(3):
            await w.start(peer, **how)
            await sleep(w.dice.uniform(0.1, 4))
            await w.kill(peer)
            w.reboot(peer)
        await w.start(peer, **how)

    new = [await w.add(), await w.add(), await w.add("--follow-only")]
    w.clients.load(10, new)
    for peer in new:
        w.spawn(w.clients.play(peer, 200))
    by_old_ticket = come(new[0], command=["join", ticket])
    await gather(come(peers[4]), by_old_ticket, come(new[1], join=peers[:3]), come(new[2], join=peers[2:3]))
    await w.settle("P30", "coming past retention")
    await sleep(10)


@trial(cores=2, seconds=170)
async def new_faces(w):
    """A member returns past retention. Two of the three that it knew have left, and it is given today's members."""
    peers = await busy_world(w, 4, retention_mib=4, snapshot_every=200, rate=25)
    await w.kill(away := peers[3])
    for peer in (new := [await w.add(), await w.add()]):
        await w.start(peer, join=peers[:3])
    await w.settle("P30", "joining")
    await w.leave(*peers[1:3])
    await w.settle("P33", "two left")
    await outlast_retention(w, present := [peers[0], *new], [])
    await w.start(away, join=present)
    await w.settle("P30", "an absence past retention")
