"""Trials of a world of more than 64, where hubs admit parcels and draft rounds, and trees carry them."""

import signal
from asyncio import sleep
from collections import Counter

import sockets
from folders import back_up, empty_log, restore, roll_back, strike_unawares
from world import RECOVERY_S, GaveUp

SIZE = 80
HUBS = 17
"""Twice the square root of the seats."""
WRITERS = 6
"""So many peers also publish over a WebSocket, without waiting for answers."""


def totals(world):
    return {peer: Counter(peer.status.get("totals", {})) for peer in world.peers}


async def work(world, seconds):
    """How many times each peer did each thing over the next seconds, by its own totals."""
    before = totals(world)
    await sleep(seconds)
    return {peer: after - before[peer] for peer, after in totals(world).items()}


async def roles(world, why):
    """Waits until the large world's path is in use, and returns its hubs and its trees' parents."""
    for _ in range(RECOVERY_S // 3):
        done = await work(world, 3)
        hubs, voters, parents = (
            [peer for peer in done if done[peer][total]]
            for total in ("admitted_parcels", "drafts_prevoted", "fed_parcels")
        )
        # More hubs than a council has would mean that two councils have been seen.
        is_in_use = HUBS // 2 < len(hubs) <= HUBS and len(voters) > SIZE * 3 // 4 and bool(parents)
        if is_in_use:
            break
    seen = f"{len(hubs)} hubs admit, {len(voters)} seats prevote drafts, {len(parents)} parents push"
    world.expect("hubs", f"{why}, {seen}", is_in_use, True)
    if not is_in_use:
        raise GaveUp("hubs are not in use")
    world.dice.shuffle(hubs)
    return hubs, parents


async def form(world):
    """Returns the writers, of which two are hubs at first."""
    world.rate, world.poll_s, world.large = 0.15, 1, 0.03
    await world.form(SIZE, round_ms=200)
    hubs, _ = await roles(world, "at first")
    writers = hubs[:2] + world.dice.sample(world.others(hubs), WRITERS - 2)
    for peer in writers:
        peer.tasks.append(world.spawn(sockets.load(peer)))
    return writers


def union(*groups):
    return list(dict.fromkeys(peer for group in groups for peer in group))


async def flicker(world, blocked, times):
    """Short cuts, so that publishers keep repeating parcels and seldom give the hubs up."""
    for _ in range(times):
        world.cut(blocked)
        await sleep(world.dice.uniform(0.1, 0.4))
        world.cut()
        await sleep(world.dice.uniform(0.4, 1))


async def hubs(world):
    """Parcels and their acknowledgements are lost. Hubs, parents and publishers die and pause."""
    writers = await form(world)
    for lost in ("acknowledgements", "parcels"):
        hubs, _ = await roles(world, f"before {lost} are lost")
        world.strike(writers, f"lost {lost}")
        counting = world.spawn(work(world, 12))
        # Any neighbour that has a parcel acknowledges it, so it takes deafness to lose that.
        deaf = world.peers, writers
        await flicker(world, (writers, hubs) if lost == "parcels" else deaf, 12)
        repeated = sum(done["repeated_parcels"] for done in (await counting).values())
        world.expect("hubs", f"{repeated} parcels repeated for lost {lost}", repeated > 0, True)
        await world.recover(writers, f"lost {lost}")

    # A writer dies with both copies of a parcel on their way, and is back before either is sealed.
    hubs, _ = await roles(world, "before kills")
    dead = union(writers, hubs[:6])
    world.strike(dead, "lost acknowledgements")
    world.cut((world.peers, writers))
    await sleep(0.4)
    await world.kill(dead, "the writers and six hubs")
    world.cut()
    await world.restart(dead, "the writers' and six hubs' restart")

    hubs, _ = await roles(world, "before a pause")
    world.strike(hubs, "every hub pauses")
    for seconds in (0.3, 1, 8):
        for peer in hubs:
            peer.signal(signal.SIGSTOP)
        await sleep(seconds)
        for peer in hubs:
            peer.signal(signal.SIGCONT)
        await sleep(2)
    await world.recover(hubs, "a pause of every hub")

    hubs, parents = await roles(world, "before a storm")
    world.strike(world.peers, "storm")
    for _ in range(20):
        fault = world.dice.choice(["kill", "pause", "cut", "deaf", "mute", "loss", "mend"])
        groups = ((hubs, 8), (writers, 2), (parents, 4))
        few = union(*(world.dice.sample(group, min(count, len(group))) for group, count in groups))
        out, back = (few, world.others(few)), (world.others(few), few)
        world.note("fault", name=fault, peers=[peer.index for peer in few])
        if fault == "kill":
            await world.kill(few, "storm")
            for peer in few:
                await peer.start()
        elif fault == "pause":
            for peer in few:
                peer.signal(signal.SIGSTOP)
        elif fault == "mend":
            world.mend()
        else:
            blocked = {"cut": [out, back], "mute": [out], "deaf": [back], "loss": []}[fault]
            world.cut(*blocked, loss_percent=0 if blocked else 15)
        await sleep(world.dice.uniform(0.2, 3))
    world.mend()
    await world.recover(world.peers, "the storm")
    await roles(world, "at the end")


async def hub_disks(world):
    """Hubs and publishers come back with old and empty disks. All hubs die, and then all peers."""
    writers = await form(world)
    hubs, _ = await roles(world, "before disks forget")
    others = [peer for peer in writers if peer not in hubs]
    forgetful = hubs[:3] + others[:3]
    world.strike(forgetful, "a backup")
    backups = [back_up(peer) for peer in forgetful]
    await sleep(5)
    await strike_unawares(world, forgetful, "six disks forget")
    contact = world.contact()
    for place, (peer, backup) in enumerate(zip(forgetful, backups)):
        [restore, roll_back, lambda peer, _: empty_log(peer)][place % 3](peer, backup)
        await peer.start(*contact)
    await world.recover(forgetful, "forgetting")
    await world.settle()

    # The evictions take the council below 65 seats, where it has no hubs, and the return above.
    hubs, _ = await roles(world, "before every hub dies")
    dead = union(hubs, world.some(SIZE))[:HUBS + 1]
    await world.kill(dead, "every hub", at_acceptance=True)
    await world.settle(world.others(dead))
    await world.restart(dead, "eviction")
    await world.settle()

    hubs, _ = await roles(world, "before a blackout")
    rolled, emptied, restored = union(hubs[:1], writers)[:3]
    world.strike(world.peers, "a blackout")
    backups = [back_up(rolled), back_up(restored)]
    await sleep(4)
    contact = "--join", hubs[-1].status["contact"]
    await world.kill([emptied, *world.others([emptied])], "a blackout", at_acceptance=True)
    roll_back(rolled, backups[0])
    restore(restored, backups[1])
    empty_log(emptied)
    for peer in world.peers:
        await peer.start(*(contact if peer is emptied else ()))
    await world.recover(world.peers, "a blackout with three disks that forgot")
    await roles(world, "at the end")
