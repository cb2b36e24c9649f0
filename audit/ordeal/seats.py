"""Trials of who sits in the council: mass losses, draws and handovers, and members that come and go."""

from asyncio import gather, sleep
from typing import Any

from trials import hold, kill_at_receipt, start_all, steady_world, trial, without
from world import RECOVERY_S, World

POLITE_S = 9.2 + 1
"""80 rounds and 12 of listening, and a second for the process to be reaped."""


async def arrive(w: World, count: int, *flags: str) -> list[Any]:
    peers = [await w.add(*flags) for _ in range(count)]
    await gather(*(w.start(peer, join=w.guides(peer)) for peer in peers))
    w.clients.load(4 * count, peers)
    await w.owe("P30", "joining", peers)
    return peers


async def crashes(w: World) -> None:
    """One of five, then most and then all are killed at the instant of a receipt. Whoever gave it comes back last."""
    peers = await steady_world(w, 5)
    await kill_at_receipt(w, one := w.dice.sample(peers, 1))
    await start_all(w, one)
    await w.settle("P30", "a quick restart")
    await kill_at_receipt(w, most := w.dice.sample(peers, 3), outage=peers)
    await hold(w, w.running, 12)
    await start_all(w, most)
    w.mend("outage", peers)
    await w.settle("P29", "a majority's restart")
    for _ in range(3):
        await sleep(3)
        last, fourth, *three = order = w.dice.sample(peers, 5)
        await kill_at_receipt(w, order)
        await start_all(w, three)
        await hold(w, three, 6)
        await w.start(fourth)
        await w.owe("P29", "four of five came back", w.running)
        await w.start(last)
        await w.settle("P30", "the last came back")


async def thirds(w: World) -> None:
    """35% of twenty die at once, and 35% of the rest after the evictions. Then a loss is too large."""
    peers = await steady_world(w, 20, snapshot_every=None)
    evicted: list[Any] = []
    for count in (7, 5):
        await kill_at_receipt(w, lost := w.dice.sample(w.running, count))
        evicted += lost
        await w.settle("P27", f"{count} died")
        w.expect("P26", "the liars that are borne", list({it.status["council"]["liars"] for it in w.running}), [2])
        await sleep(3)

    await kill_at_receipt(w, lost := w.dice.sample(w.running, 4), outage=peers)
    left = w.running
    # The evicted have no seats, so their return must not end the hold.
    await start_all(w, evicted[:7])
    w.strand(evicted[:7])
    await hold(w, left, 10)
    w.expect("P28", "the positions at which the survivors stop", len({it.status["position"] for it in left}), 1)
    shortfall = left[0].status["shortfall"] or {}
    w.expect("P28", "absent and needed seats", [len(shortfall.get("absent", [])), shortfall.get("needed")], [4, 2])
    await start_all(w, lost[:2])
    w.mend("outage", peers)
    await w.owe("P29", "the return of the seats that it asked for", w.running)
    await start_all(w, without(peers, *w.running))
    await w.settle("P30", "an eviction")


async def handover(w: World, seats: int) -> list[Any]:
    """Waits for a new council to sit, and returns its seats."""

    def seated() -> list[Any]:
        return [it for it in w.running if it.status.get("council", {}).get("seated")]

    def is_one_term() -> bool:
        """Peers are asked at different moments, and their answers add up only well within a term."""
        rounds = [it.status.get("round", 0) for it in w.running]
        return len({it // 32 for it in rounds}) == 1 and all(it % 32 < 24 for it in rounds)

    old = seated()
    await w.require("a new council sits", lambda: without(seated(), *old))
    await w.until(is_one_term, RECOVERY_S)
    w.expect("P26", "the peers that say that they sit", len(seated()), seats)
    return seated()


async def handovers(w: World) -> None:
    """Eight of sixteen sit. Seats die, pause and are cut off, and the absent follow the handovers."""
    flags = "--seats", 8, "--liars-percent", 0, "--epoch-rounds", 128
    await steady_world(w, 16, *flags, seats=8, rate=20, snapshot_every=None)
    followers = await arrive(w, 2, "--follow-only")
    sits = w.spawn(w.until(lambda: any(it.status.get("council", {}).get("seated") for it in followers), 1000))

    await kill_at_receipt(w, dead := w.dice.sample(await handover(w, 8), 3))
    await w.settle("P27", "three seats of eight died", seats=8)
    await handover(w, 8)
    await start_all(w, dead)
    await w.settle("P30", "missing handovers", seats=8)

    # Fourteen peers with four seats are no quorum, and nor are the other four. Five seats are one.
    for count, seconds in ((4, 10), (5, 5)):
        side = w.dice.sample(await handover(w, 8), count)
        w.strike("outage", w.peers)
        await w.cut(side)
        w.strand(w.peers if count == 4 else without(w.peers, *side))
        await sleep(seconds)
        w.release()
        await w.heal()
        w.mend("outage", w.peers)
        await w.settle("P29", f"{count} seats were cut off", seats=8)

    paused = w.dice.sample(await handover(w, 8), 2)
    checkpoint = without(w.peers, *paused)[0].status["checkpoint"]
    await gather(w.pause(paused, 8), arrive(w, 1, "--trust", checkpoint))
    await w.settle("P30", "a pause over a handover", seats=8)

    await kill_at_receipt(w, council := await handover(w, 8), outage=w.peers)
    w.strand(w.running)
    await sleep(10)
    w.release()
    await start_all(w, council)
    w.mend("outage", w.peers)
    await w.settle("P29", "the whole council's restart", seats=8)
    w.expect("P26", "a follower sat", sits.done(), False)


async def reopenings(w: World) -> None:
    """Members quit singly, together, beside a dead one and in turn, and reopen the world each time."""
    peers = await steady_world(w, 5)
    began = w.now()
    await w.leave(peers[0])
    w.expect("P33", f"a leave of {w.now() - began:.1f} s is within 92 rounds", w.now() - began < POLITE_S)
    w.expect("P52", "a leaver's vote key is kept", (peers[0].dir / "vote-key").exists(), False)
    await w.start(peers[0])
    await w.settle("P30", "a leave")

    await w.leave(*peers)
    await start_all(w, peers := w.dice.sample(peers, 4))
    await w.settle("P29", "four of five who quit together came back")

    dead, *leavers, _ = w.dice.sample(peers, 4)
    await kill_at_receipt(w, [dead])
    await w.leave(*leavers)
    await w.settle("P33", "two quit just after a crash")
    await start_all(w, [dead, *leavers])
    await w.settle("P30", "an eviction or a leave")

    *others, last = w.dice.sample(peers, 4)
    for peer in (*others, last):
        await w.leave(peer)
    await w.start(last)
    await w.owe("P33", "the last one out came back", [last])
    await start_all(w, others)
    await w.settle("P30", "leaving in turn")


async def generations(w: World) -> None:
    """After pauses, newcomers replace all the first members. Then they too quit together, and come back."""
    first = await steady_world(w, 5)
    for count, seconds in ((1, 2), (1, 20), (3, 6)):
        w.strike("outage", first if count > 2 else [])
        await w.pause(w.dice.sample(first, count), seconds)
        w.mend("outage", first)
        await w.settle("P30", "a pause")
        await sleep(4)
    heirs = await arrive(w, 3)
    await sleep(4)
    await w.leave(*first)
    await w.settle("P33", "the first members left")
    await sleep(4)
    await w.leave(*heirs)
    await start_all(w, heirs)
    await w.settle("P29", "all quit together")


trial(cores=1, seconds=130)(crashes)
trial(cores=3, seconds=150)(thirds)
trial(cores=3, seconds=200)(handovers)
trial(cores=1, seconds=130)(reopenings)
trial(cores=1, seconds=120)(generations)
