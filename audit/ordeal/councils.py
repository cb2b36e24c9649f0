"""Trials of councils that are large enough for a liar, or for hubs."""

import shutil
from asyncio import sleep

from trials import busy_world, harry, start_all, trial, without
from world import Misfire, Peer, is_settled


@trial(cores=2, seconds=110)
async def two_faced(w):
    """One of eleven runs twice with one key, and votes differently on each side of a cut.

    A shipped daemon cannot be told to lie, but each twin signs whatever its own side shows it.
    """
    await w.create()
    await w.found(10)
    honest = list(w.peers)
    w.clients.read_everywhere(250)
    w.clients.load(40)
    has_seats = lambda count: lambda: all(is_settled(peer.status, count, count) for peer in honest)

    for number, few in ((11, 5), (13, 4)):
        # A liar's own game is owed nothing, so the twins have no clients.
        liar, twin = twins = [Peer(w, number), Peer(w, number + 1)]
        await w.require("the honest are alone", has_seats(10))
        await w.start(liar, join=honest[:3])
        await w.require("the liar has a seat", has_seats(11))
        await w.kill(liar)
        shutil.copytree(liar.dir, twin.dir)

        # Each twin first gets past its fence, through its own side alone.
        side = w.dice.sample(honest, few)
        rest = without(honest, *side)
        walls = [([twin], [liar, *rest]), ([liar], side)]
        ways = [way for a, b in walls for way in ((a, b), (b, a))]
        await w.block(*ways, chain="twins")
        for peer in twins:
            w.reboot(liar)  # Each twin has a machine of its own.
            await w.start(peer, "--trust-folder", join=honest)
        for peer in twins:
            for _ in range(100):
                await sleep(0.2)
                status = (await peer.api.request("GET", "/v1/status")).json
                if is_settled(status, 11, 11) and status["council"]["seated"]:
                    break
            else:
                raise Misfire(f"the twin {peer.name} does not vote")

        await w.cut([*side, twin], [*rest, liar])
        # Eleven seats with one liar need seven. Six would be a quorum on both sides.
        w.strand(honest if few == 5 else side)
        await sleep(8)
        w.release()
        await w.firewall("twins", [])
        await w.heal()
        await w.owe("P41", "the cut healed, with both twins running", honest)
        await sleep(5)
        await w.kill(*twins)
        await w.owe("P41", "the twins died", honest)


@trial(cores=6, seconds=200)
async def drawn_hubs(w):
    """Eighty peers draw a council of seventy, which has hubs, every 13 s. Hubs die, pause and are cut off."""
    w.clients.poll_s = 1
    flags = "--seats", 70, "--liars-percent", 0, "--epoch-rounds", 64
    peers = await busy_world(w, 80, *flags, rate=15, seats=70, lasting=3, snapshot_every=None, round_ms=200)

    async def hubs():
        admitted = lambda: [peer.status["totals"]["admitted_parcels"] for peer in peers]
        for _ in range(10):
            before = admitted()
            await sleep(3)
            if found := [peer for peer, a, b in zip(peers, before, admitted()) if b > a]:
                w.write("note", text=f"{len(found)} hubs admit parcels")
                return w.dice.sample(found, min(len(found), 12))
        raise Misfire("no hub admits parcels")

    await w.kill(*(dead := await hubs()))
    await w.owe("P27", "hubs died", w.running, 30)
    await start_all(w, dead)
    await w.settle("P30", "the hubs came back", seats=70)
    await w.pause(await hubs(), w.dice.uniform(2, 8))
    await w.settle("P30", "a pause of hubs", seats=70)
    await w.cut(await hubs(), deaf=w.dice.random() < 0.5)
    await sleep(w.dice.uniform(4, 14))
    await w.heal()
    await w.settle("P30", "hubs were cut off", seats=70)
    await harry(w, peers, 20, at_once=6)
    await w.settle("P30", "the storm", seats=70)


@trial(cores=6, seconds=420)
async def one_vote(w):
    """Seventy seats seal on one vote. Each fault strikes many of them at once, while that is in use."""
    w.clients.poll_s = 1
    peers = await busy_world(w, 70, rate=10, lasting=3, snapshot_every=None, round_ms=250)

    async def seal_on_one_vote(after):
        await w.settle("P30", after)
        fast = lambda: peers[0].status.get("totals", {}).get("fast_rounds", 0)
        before = fast()
        await w.require("one vote seals rounds", lambda: fast() >= before + 20)
        w.write("note", text=f"after {after}, one vote has sealed {fast()} rounds of this run of {peers[0].name}")

    async def cut_in_two_and_reboot():
        await w.cut(side := w.dice.sample(peers, 35), without(peers, *side))
        await sleep(w.dice.uniform(0.5, 3))
        await w.kill(*peers)
        w.reboot(*peers)
        await w.heal()
        await start_all(w, peers)

    async def lose_a_third():
        await w.kill(*(dead := w.dice.sample(peers, 24)))
        await w.owe("P27", "35% died", w.running, 30)
        await start_all(w, dead)

    async def cut_in_two():
        await w.cut(side := w.dice.sample(peers, 35), without(peers, *side))
        await sleep(w.dice.uniform(2, 8))
        await w.heal()

    async def pause_half():
        await w.pause(w.dice.sample(peers, 35), w.dice.uniform(1, 5))

    async def black_out_with_old_disks():
        copies = {peer: await w.backup(peer) for peer in w.dice.sample(peers, 10)}
        await sleep(3)
        await w.kill(*peers)
        w.reboot(*peers)
        for peer, copy in copies.items():
            w.roll_back(peer, copy)
        await start_all(w, peers)

    faults = [cut_in_two_and_reboot, lose_a_third, cut_in_two, pause_half, black_out_with_old_disks]
    await seal_on_one_vote("the founding")
    for fault in w.dice.sample(faults, len(faults)):
        await fault()
        await seal_on_one_vote(fault.__name__.replace("_", " "))
