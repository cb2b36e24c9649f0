"""Trials of peers that leap to a snapshot and fetch the history afterwards, with their own check and plants."""

from asyncio import gather, sleep
from collections.abc import Iterator
from typing import Any

from checks import direct, promise, read_by
from facts import Facts, has_position
from modules import Exporter, Table
from packages import build
from plants import insert, plant, wrong_answer
from power import reboots_lose_writes
from sessions import Player, game_flags
from trials import bulk, busy_world, harry, keep_calls_open, kill_unawares, start_all, trial, without
from visitors import Row
from world import RECOVERY_S, Misfire, World

FAR_ROUNDS = 3000
"""A leap must spare 1,024, and a replay goes on until the leap is proved."""
ROUND_MS = 40


async def grow_old(w: World, peers: list[Any]) -> None:
    """Publishes until a leap from here would pay, and for some checkpoints and sealed snapshots more."""
    began = peers[0].status["round"]
    heavy = w.spawn(bulk(w, peers[0], 80))
    await w.require("the world is old", lambda: peers[0].status["round"] > began + FAR_ROUNDS, 200)
    for _ in range(2):
        sealed = peers[0].status["sealed_snapshot"]
        await w.require("a snapshot is sealed", lambda: peers[0].status["sealed_snapshot"] != sealed)  # noqa: B023
    heavy.cancel()


async def stumble(w: World, peer: Any, **how: Any) -> bool:
    """Starts a peer, and hurts it before its leap, just after, and as it fetches history. Returns whether it leapt."""
    dice, has_leapt = w.clients.dice("stumble", peer.name), False
    await w.start(peer, **how)
    for turn in range(5):
        if turn:
            has_leapt |= await w.until(lambda: peer.status.get("unfetched"), 10)
        await sleep(dice.choice([0.05, 0.5, 2]) * dice.random())
        kind = dice.choice(["kill", "power", "power", "stall", "pause", "cut"])
        if kind == "pause":
            await w.pause([peer], dice.uniform(0.2, 4))
        elif kind == "cut":
            await w.cut([peer], chain=peer.name)
            await sleep(dice.uniform(0.2, 4))
            await w.heal(peer.name)
        else:
            if kind == "stall":
                w.strike("down", [peer], "stalled disk")
                peer.disk.stall()
                await sleep(dice.uniform(0.05, 1))
            await w.kill(peer)
            peer.disk.resume()
            if kind != "kill":
                w.reboot(peer)
            await w.start(peer, **how)
    return has_leapt


async def owe_history(w: World, table: Table, leapers: list[Any], leaps: list[bool]) -> None:
    await w.settle("P30", "leaps")
    for peer in leapers:
        is_whole = await w.until(lambda: peer.status.get("unfetched", 1) is None, RECOVERY_S)  # noqa: B023
        w.expect("P69", f"{peer.name} has fetched what it skipped", is_whole)
    await table.owe("leaps")
    if not any(leaps):
        raise Misfire("nobody leapt")


async def leaping_newcomers(w: World) -> None:
    """Two newcomers with the first ticket, and an archive, lose power as they leap. Their servers suffer too."""
    await reboots_lose_writes(w)
    table = Table(w)
    peers = await table.open(5, round_ms=ROUND_MS)
    ticket = (await w.cli("status", "--data", peers[0].dir, "--ticket"))[1]
    await gather(grow_old(w, peers), table.patch(peers))
    new = [await w.add(), await w.add("--follow-only"), await w.add("--archive", "--follow-only")]
    w.write("leapers", peers=[it.name for it in new])
    for peer in new:
        table.watch(peer)
        w.clients.keep(table.play(peer, 3))
    comings = [stumble(w, peer, command=["join", ticket]) for peer in new[:2]] + [stumble(w, new[2], join=peers[:3])]
    *leaps, _ = await gather(*comings, harry(w, peers[1:], 20, at_once=1))
    await owe_history(w, table, new, leaps)


async def leaping_members(w: World) -> None:
    """Members with games die with keyed calls open, and leap with an intact, an old and an empty log."""
    await reboots_lose_writes(w)
    table = Table(w)
    peers = await table.open(7, round_ms=ROUND_MS)
    _, restored, emptied = away = w.dice.sample(peers[1:], 3)
    stayed = without(peers, *away)
    copy = await w.backup(restored)
    await sleep(4)
    await kill_unawares(w, away)
    await gather(grow_old(w, stayed), table.patch(stayed))
    w.restore(restored, copy)
    w.empty_log(emptied)
    for peer in away:
        w.spawn(keep_calls_open(w, peer))
    w.write("leapers", peers=[it.name for it in away[:2]])
    leaps = await gather(*(stumble(w, peer, join=stayed if peer is emptied else ()) for peer in away))
    await w.settle("P30", "leaps")
    await w.kill(*peers)
    w.reboot(*peers)
    await start_all(w, peers)
    await owe_history(w, table, away, leaps)


async def sleep_and_leap(w: World, peers: list[Any], sleeper: Player, env: dict[str, str]) -> None:
    """A program dies deaf, with moves whose turns it has not seen. It comes back to an old world, and crashes again."""
    await sleeper.start(w, env)
    await sleep(15)
    await w.cut([sleeper], deaf=True)
    await sleep(0.7)
    await gather(w.kill(sleeper), sleeper.listening, w.heal())
    await grow_old(w, peers)
    await sleeper.start(w, env)
    await w.require("it leaps", (sleeper.dir / "log/past").exists)
    for _ in range(3):
        await sleep(w.dice.choice([0.1, 1, 4]) * w.dice.random())
        await sleeper.crash(w, env, 0, has_backup=False)
    await sleep(20)


async def leaping_session(w: World) -> None:
    """A game on a session leaps over the turns of its own last moves, while another plays on."""
    _, env = await build(w)
    peers = await busy_world(w, 5, *await game_flags(w), rate=5, snapshot_every=0, round_ms=ROUND_MS)
    sleeper, other = Player(w, 50), Player(w, 51)
    await other.start(w, env)
    await sleep_and_leap(w, peers, sleeper, env)
    await gather(*(it.retire(w, w.now() - 20) for it in (sleeper, other)))


async def leaping_exporter(w: World) -> None:
    """An exporter on a session leaps, and must still get all news after its cursor."""
    (_, env), table = await build(w), Table(w)
    peers = await table.open(5, round_ms=ROUND_MS)
    exporter = Exporter(w, 50)
    exporter.table = table
    await sleep_and_leap(w, peers, exporter, env)
    count = table.told["roamer"]
    is_told = await w.until(lambda: table.told.get(exporter.name, 0) >= count, RECOVERY_S)
    w.expect("P69", "the exporter has had the news that its peer skipped", is_told)
    await exporter.retire(w, w.now() - 20)


def leapers_readings(f: Facts) -> list[Row]:
    leapers = {peer for it in f["leapers"] for peer in it["peers"]}
    return [it for it in f["reading"] if it["peer"] in leapers]


def leaps_lose_nothing(f: Facts) -> Iterator[str]:
    """These peers have every event before their leap, or are archives, and the world retains all."""
    for reading in leapers_readings(f):
        for gap in (it for it in f.items[reading["reading"]] if it.get("reason") == "lost"):
            yield f"{read_by(f, gap)}: a `lost` gap from {gap['after']} to {gap['through']}, which others retain"
    yield from direct(f, "P69")


def a_leap_leaves_a_gap(f: Facts, rows: list[Row]) -> None:
    event = next(filter(has_position, (it for reading in leapers_readings(f) for it in f.items[reading["reading"]])))
    gap = {"type": "gap", "reason": "lost", "after": event["position"], "through": event["position"] + 1000}
    insert(rows, event, {name: event[name] for name in ("k", "t", "reading", "history")} | gap)


trial(cores=2, seconds=200)(leaping_newcomers)
trial(cores=2, seconds=200)(leaping_members)
trial(cores=2, seconds=200)(leaping_session)
trial(cores=2, seconds=200)(leaping_exporter)
promise(69, "a leap takes nothing from a reader")(leaps_lose_nothing)
plant("P69")(a_leap_leaves_a_gap)
wrong_answer("P69")
