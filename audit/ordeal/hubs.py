"""Trials of a world of eighty, in which hubs admit parcels, trees carry them and one vote seals a round."""

from asyncio import sleep
from collections import Counter
from collections.abc import Iterator
from typing import Any

from checks import direct, promise
from facts import Facts
from folders import forgetful_blackout, roll_back
from plants import wrong_answer
from storms import gale
from trials import kill_at_receipt, kill_unawares, start_all, steady_world, trial, without
from world import RECOVERY_S, Misfire, Stuck, World

SIZE = 80
WRITERS = 6
"""So many peers also publish over a WebSocket, without waiting for answers."""


async def work(w: World, seconds: float) -> dict[Any, Counter[str]]:
    """How many times each peer did each thing over the next seconds, by its own totals."""
    before = {it: Counter(it.status.get("totals", {})) for it in w.running}
    await sleep(seconds)
    return {it: Counter(it.status.get("totals", {})) - totals for it, totals in before.items()}


async def roles(w: World, when: str, seconds: int = 3) -> tuple[list[Any], list[Any]]:
    """Waits until the large world's path is in use, and returns its hubs and its trees' parents."""
    for _ in range(RECOVERY_S // seconds):
        done = await work(w, seconds)
        totals = "admitted_parcels", "drafts_prevoted", "fed_parcels", "fast_rounds"
        hubs, voters, parents, fast = ([it for it in done if done[it][total]] for total in totals)
        # More hubs than twice the square root of the seats would mean that two councils have been seen.
        is_in_use = 8 < len(hubs) <= 17 and min(len(voters), len(fast)) > SIZE * 3 // 4 and bool(parents)
        if is_in_use:
            break
    seen = f"{len(hubs)} hubs admit, {len(voters)} prevote drafts, {len(parents)} push and {len(fast)} seal on one vote"
    w.expect("P70", f"{when}, {seen}", is_in_use)
    if not is_in_use:
        raise Stuck
    return w.dice.sample(hubs, len(hubs)), parents


async def write(w: World, peer: Any) -> None:
    dice = w.clients.dice("writer", peer.name)
    while await peer.up.wait():
        w.clients.launch(peer, w.clients.publish_by_socket(peer, dice))
        await sleep(dice.expovariate(0.6))


async def large_world(w: World) -> list[Any]:
    """Returns the writers, of which two are hubs at first."""
    w.clients.poll_s = 1
    peers = await steady_world(w, SIZE, rate=10, snapshot_every=None, round_ms=200)
    hubs, _ = await roles(w, "at first")
    writers: list[Any] = hubs[:2] + w.dice.sample(without(peers, *hubs), WRITERS - 2)
    for peer in writers:
        w.clients.keep(write(w, peer))
    return writers


def union(*groups: list[Any]) -> list[Any]:
    return list(dict.fromkeys(peer for group in groups for peer in group))


async def hub_faults(w: World) -> None:
    """Parcels and their acknowledgements are lost. Hubs, parents and publishers die and pause."""
    writers = await large_world(w)
    for lost in ("acknowledgements", "parcels"):
        hubs, _ = await roles(w, f"before {lost} are lost")
        w.strike("flicker", writers)
        counting = w.spawn(work(w, 12))
        # Any neighbour that has a parcel acknowledges it, so it takes deafness to lose that.
        for _ in range(12):
            await w.block((writers, hubs) if lost == "parcels" else (w.peers, writers))
            await sleep(w.dice.uniform(0.1, 0.4))
            await w.block()
            await sleep(w.dice.uniform(0.4, 1))
        repeated = sum(it["repeated_parcels"] for it in (await counting).values())
        w.expect("P70", f"{repeated} parcels were repeated for lost {lost}", repeated > 0)
        w.mend("flicker", writers)
        await w.owe("P30", f"lost {lost}", writers)

    # A writer dies with both copies of a parcel on their way, and is back before either is sealed.
    hubs, _ = await roles(w, "before kills")
    await w.cut(writers, deaf=True)
    await sleep(0.4)
    await w.kill(*(dead := union(writers, hubs[:6])))
    await w.heal()
    await start_all(w, dead)
    await w.settle("P30", "the restart of the writers and six hubs")

    hubs, _ = await roles(w, "before a pause")
    w.strike("pauses", hubs)
    for seconds in (0.3, 1, 8):
        await w.pause(hubs, seconds)
        await sleep(2)
    w.mend("pauses", hubs)
    await w.settle("P30", "a pause of every hub")

    hubs, parents = await roles(w, "before a gale")
    groups = (hubs, 8), (writers, 2), (parents, 4)
    await gale(w, 20, lambda: union(*(w.dice.sample(it, min(count, len(it))) for it, count in groups)), 15, 3)
    await w.settle("P29", "the gale")
    await roles(w, "at the end")


async def hub_disks(w: World) -> None:
    """Hubs and publishers come back with old and empty disks. All hubs die, and then all peers."""
    writers = await large_world(w)
    hubs, _ = await roles(w, "before disks forget")
    forgetful = hubs[:3] + without(writers, *hubs)[:3]
    backups = [await w.backup(it) for it in forgetful]
    await sleep(5)
    await kill_unawares(w, forgetful)
    for number, (peer, copy) in enumerate(zip(forgetful, backups, strict=True)):
        if number % 3 == 0:
            w.restore(peer, copy)
        elif number % 3 == 1:
            roll_back(w, peer, copy)
        else:
            w.empty_log(peer)
        await w.start(peer, join=w.guides(peer))
    await w.settle("P30", "six disks forgot")

    # The evictions take the council below 65 seats, where it has no hubs, and the return above.
    hubs, _ = await roles(w, "before every hub dies")
    await kill_at_receipt(w, dead := union(hubs, w.dice.sample(w.peers, SIZE))[:18])
    await w.settle("P27", "every hub died")
    await start_all(w, dead)
    await w.settle("P30", "an eviction")

    hubs, _ = await roles(w, "before a blackout")
    await forgetful_blackout(w, *union(hubs[:1], writers)[:3])
    await roles(w, "at the end")


async def catch_hubs_ahead(w: World) -> tuple[list[Any], list[Any]]:
    """Mutes the hubs until that falls between a round's votes and its proof. Returns them, and the other peers."""
    for _ in range(40):
        hubs, _ = await roles(w, "before the hubs go mute", seconds=2)
        rest, places = without(w.peers, *hubs), w.clients.places
        await w.block((hubs, rest))
        await sleep(0.4)
        if max(places[it.name] for it in hubs) > max(places[it.name] for it in rest):
            return hubs, rest
        await w.block()
    raise Misfire("the hubs never sealed a round by themselves")


async def mute_hubs(w: World) -> None:
    """Only the hubs see a round sealed. The rest are cut in two or reboot, and must then seal the same set alone."""
    await large_world(w)
    for reboots in (False, True, False):
        w.strike("cut", w.peers)
        hubs, rest = await catch_hubs_ahead(w)
        if reboots:
            await w.kill(*rest)
            w.reboot(*rest)
            await start_all(w, rest)
        else:
            # After a cut of over 40 rounds, seats that are free give the round up.
            await w.block((hubs, rest), (rest[::2], rest[1::2]), (rest[1::2], rest[::2]))
            await sleep(12)
            await w.block((hubs, rest))
        await w.owe("P29", "the hubs went mute", w.dice.sample(rest, 5))
        await w.heal()
        await w.settle("P30", "the hubs were mute")


def large_path(f: Facts) -> Iterator[str]:
    yield from direct(f, "P70")


trial(cores=6, seconds=330)(hub_faults)
trial(cores=6, seconds=330)(hub_disks)
trial(cores=6, seconds=220)(mute_hubs)
promise(70, "a large world goes back to its hubs and to one vote after every fault")(large_path)
wrong_answer("P70")
