"""Trials of odd cuts, and of faults that overlap and do not wait for the world to recover."""

from asyncio import gather, sleep
from collections.abc import Callable
from typing import Any

from trials import kill_at_receipt, start_all, steady_world, trial, without
from world import World


async def odd_cuts(w: World) -> None:
    """Six peers are cut in half. Two are cut off, then mute and then deaf. Then two sides share only a bridge."""
    peers = await steady_world(w, 6)
    for count, kind, seconds in ((3, "cut", 12), (2, "cut", 20), (2, "mute", 8), (2, "deaf", 8)):
        few = w.dice.sample(peers, count)
        out, back = (few, without(peers, *few)), (without(peers, *few), few)
        w.strike("cut", stranded := peers if count == 3 else few)
        await w.block(*{"mute": [out], "deaf": [back]}.get(kind, [out, back]))
        # A mute peer still hears the world, so it may say `live`.
        w.write("silenced", peers=[it.name for it in stranded]) if kind == "mute" else w.strand(stranded)
        await sleep(seconds)
        w.release()
        await w.heal()
        await w.settle("P29", f"{count} were {kind}")
        await sleep(4)
    a, b, c, d = w.dice.sample(peers, 4)
    w.strike("cut", peers)
    await w.block(([a, b], [c, d]), ([c, d], [a, b]))
    await sleep(8)
    await w.lose(2)
    await w.heal()
    await w.settle("P29", "a bridged cut")
    await sleep(6)


async def gale(w: World, faults: int, choose: Callable[[], list[Any]], loss_percent: int, longest_s: float) -> None:
    """Kills, pauses, cuts either way and heavy loss. Each lasts until some later one replaces or mends it."""
    pauses = []
    w.strike("gale", w.peers)
    for _ in range(faults):
        kind, few = w.dice.choice(["kill", "pause", "cut", "mute", "deaf", "loss", "mend", "mend"]), choose()
        out, back = (few, without(w.peers, *few)), (without(w.peers, *few), few)
        w.write("note", text=f"{kind}: {' '.join(it.name for it in few)}")
        if kind == "kill":
            await w.kill(*few)
            await start_all(w, few)
        elif kind == "pause":
            pauses.append(w.spawn(w.pause(few, w.dice.uniform(0.2, 3 * longest_s))))
        else:
            await w.block(*{"cut": [out, back], "mute": [out], "deaf": [back]}.get(kind, []))
            await w.lose(loss_percent if kind == "loss" else 0)
        await sleep(w.dice.uniform(0.2, longest_s))
    await gather(*pauses, w.heal(), w.lose(0))
    w.mend("gale", w.peers)


async def gales(w: World, count: int = 11, *flags: object, seats: int | None = None) -> None:
    """Up to five of eleven at a time suffer overlapping faults, among which a quarter of all packets may be lost."""
    peers = await steady_world(w, count, *flags, seats=seats)
    await gale(w, 36, lambda: w.dice.sample(peers, w.dice.randint(1, 5)), 25, 5)
    await w.settle("P29", "the gale", seats)


async def drawn_gales(w: World) -> None:
    """The same while fourteen peers draw a council of eight anew every 64 rounds."""
    await gales(w, 14, "--seats", 8, "--liars-percent", 0, "--epoch-rounds", 64, seats=8)


async def throng(w: World) -> None:
    """Fifty-six, who are more than a peer watches, are cut in half. A fifth die, and then all."""
    w.clients.poll_s = 1
    peers = await steady_world(w, 56, rate=15, snapshot_every=None, round_ms=250)
    await w.cut(half := w.dice.sample(peers, 28), without(peers, *half))
    w.strand(peers)
    await sleep(15)
    w.release()
    await w.heal()
    await w.settle("P29", "a cut in half")
    await sleep(5)
    await kill_at_receipt(w, few := w.dice.sample(peers, 11))
    await sleep(15)
    await start_all(w, few)
    await w.settle("P30", "a fifth's restart")
    await kill_at_receipt(w, w.dice.sample(peers, 56))
    await start_all(w, peers)
    await w.settle("P29", "everyone's restart")
    await sleep(8)


trial(cores=1, seconds=140)(odd_cuts)
trial(cores=2, seconds=150)(gales)
trial(cores=2, seconds=150)(drawn_gales)
trial(cores=4, seconds=200)(throng)
