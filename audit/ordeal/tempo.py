"""Trials of small worlds whose rounds end early, with their own check and plants."""

from asyncio import sleep
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import Any

from checks import at, direct, promise
from facts import Facts, has_position
from plants import plant, wrong_answer
from power import reboots_lose_writes
from trials import hurt, key_life, kill_at_receipt, start_all, steady_world, trial
from visitors import Row
from world import RECOVERY_S, Misfire, Stuck, World

BRISK = 2
"""Rounds in a period. A world on loopback with a quiet core makes about five."""
SHORTEST_EVICTION_S = 3.2
TERSE_FORMAT = 11


async def gather_pace(w: World, after: str) -> None:
    """The world must settle, and come to end its rounds early. The next fault then strikes at that pace."""
    await w.settle("P29", after)
    end, pace = w.now() + RECOVERY_S, 0.0
    while pace < BRISK and w.now() < end:
        before = await w.clients.status(w.running[0])
        await sleep(1)
        pace = ((await w.clients.status(w.running[0]))["round"] - before["round"]) / 10
    w.expect("P68", f"{pace} rounds in a period after {after} are brisk", pace >= BRISK)
    if pace < BRISK:
        raise Stuck


async def haste(w: World, count: int = 0) -> None:
    """Each kind of fault strikes three to six peers while their rounds end early. Reboots lose what was not synced."""
    await reboots_lose_writes(w)
    peers = await steady_world(w, count or w.dice.randint(3, 6), "--presence", rate=120, snapshot_every=500)

    async def blink() -> None:
        """It is too short for an eviction in whole periods, though long enough by the count of early rounds."""
        peer, began = w.dice.choice(peers), w.now()
        await w.pause([peer], w.dice.uniform(1, SHORTEST_EVICTION_S - 1))
        await sleep(6)
        w.write("blink", t0=began, members=len(peers))

    async def lose_power() -> None:
        await kill_at_receipt(w, w.dice.sample(peers, len(peers)))
        w.reboot(*peers)
        await start_all(w, peers)

    async def flap() -> None:
        w.strike("outage", peers)
        for _ in range(6):
            await w.cut(w.dice.sample(peers, len(peers) // 2), deaf=w.dice.random() < 0.3)
            await sleep(w.dice.uniform(0.02, 0.6))
            await w.heal()
            await sleep(w.dice.uniform(0.5, 2))
        w.mend("outage", peers)

    async def hurt_one() -> None:
        await hurt(w, w.dice.choice(peers), w.dice, "cut")

    faults = [blink, blink, lose_power, lose_power, flap, hurt_one, hurt_one, hurt_one]
    await gather_pace(w, "the founding")
    for fault in w.dice.sample(faults, len(faults)):
        await fault()
        await gather_pace(w, fault.__name__.replace("_", " "))
        await sleep(w.dice.uniform(0, 4))


async def hasty_dozen(w: World) -> None:
    """The same among twelve, which are enough to take turns at collecting votes."""
    await haste(w, 12)


def log_format(peer: Any) -> int:
    """That of its last segment."""
    for segment in sorted((peer.dir / "log").glob("*.seg"))[-1:]:
        with suppress(FileNotFoundError), segment.open("rb") as file:
            return int.from_bytes(file.read(12)[8:], "little")
    return 0


async def terse_logs(w: World) -> None:
    """A log loses power just as it takes the terse format. Then all do, with terse records that were not synced."""
    await reboots_lose_writes(w)
    peers = await steady_world(w, 4, rate=120, snapshot_every=None)

    async def lose_power(victims: list[Any]) -> None:
        await w.kill(*victims)
        for peer in victims:
            peer.disk.resume()
        w.reboot(*victims)
        await start_all(w, victims)

    for peer in w.dice.sample(peers, 4):
        await w.settle("P29", "a power cut")
        await w.kill(peer)
        w.empty_log(peer)
        starting, end = w.spawn(w.start(peer, join=w.guides(peer))), w.now() + RECOVERY_S
        while log_format(peer) != TERSE_FORMAT and w.now() < end:
            await sleep(0.001)
        peer.disk.stall()
        if log_format(peer) != TERSE_FORMAT:
            raise Misfire("no round ended early")
        await starting
        await lose_power([peer])
        for _ in range(2):
            await w.settle("P29", "a power cut")
            w.strike("outage", peers)
            for victim in w.dice.sample(peers, w.dice.randint(1, 4)):
                victim.disk.stall()
            await sleep(w.dice.uniform(0, 0.3))
            await lose_power(peers)
            w.mend("outage", peers)
    await w.settle("P29", "the last power cut")
    if not any(peer.disk.lost["ends of the log"] for peer in peers):
        raise Misfire("no cut took anything from a log")


async def hasty_key_life(w: World) -> None:
    """A key is retried for just under ten minutes of a busy world, which makes several times as many rounds."""
    await key_life(w, rate=40)


def time_is_not_hurried(f: Facts) -> Iterator[str]:
    for blink in f["blink"]:
        for status in (it for it in f["status"] if blink["t0"] < it["t"] < blink["t"]):
            if status["members"] < blink["members"]:
                yield f"{at(status)} had evicted a member for a short pause"
                break
    # An event's time is the same everywhere, so a calm world's must keep step with the first sightings.
    for start, end in f.calm if f["blink"] else []:
        events = [it for it in f.table.values() if has_position(it) and start + 1 < it["t"] < end]
        leads = sorted((it["t"], it["time_ms"] / 1000 - it["t"]) for it in events)
        # Delays only lower a lead, so the greatest of each half shows the clock.
        halves = [max(lead for _, lead in it) for it in (leads[: len(leads) // 2], leads[len(leads) // 2 :]) if it]
        for first, second in pairwise(halves):
            if second - first > 0.5:
                yield f"the world's time gained {second - first:.1f} s in the calm that began at {start:.1f} s"
    yield from direct(f, "P68")


def a_blink_evicts(f: Facts, _: list[Row]) -> None:
    blink = f["blink"][0]
    next(it for it in f["status"] if it["t"] > blink["t0"] + 3)["members"] -= 1


def early_rounds_take_whole_periods(f: Facts, _: list[Row]) -> None:
    items: list[Any] = f["item"] if f["blink"][0] else []
    for item in filter(has_position, items):
        item["time_ms"] *= BRISK


trial(cores=2, seconds=200)(haste)
trial(cores=2, seconds=220)(terse_logs)
trial(cores=6, seconds=200)(hasty_dozen)
trial(cores=1, seconds=640)(hasty_key_life)
promise(68, "rounds that end early hurry nothing that is promised in time")(time_is_not_hurried)
for spoil in (a_blink_evicts, early_rounds_take_whole_periods):
    plant("P68")(spoil)
wrong_answer("P68")
