"""Trials of the owner's powers: wrong and odd recoveries, and changes of the voters."""

import json
from asyncio import sleep
from pathlib import Path
from typing import Any

from power import reboots_lose_writes
from seats import arrive
from trials import busy_world, hold, kill_at_receipt, start_all, steady_world, trial, without
from world import RECOVERY_S, World


async def call_roll(peer: Any) -> Any:
    return (await peer.api.request("POST", "/v1/roll-call")).json


async def try_to_recover(peer: Any, roll: Any, world_file: Path) -> int:
    body = json.dumps({"roll": roll, "owner_key": Path(f"{world_file}.owner-key").read_text()})
    return int((await peer.api.request("POST", "/v1/recovery", body.encode())).status)


async def wrong_recoveries(w: World) -> None:
    """Three recoveries are refused. One overrules most peers, and a former member makes the next."""
    peers = await steady_world(w, 5)
    host, friend = small = w.dice.sample(peers, 2)
    large = without(peers, *small)
    stale = await call_roll(host)
    await sleep(1)
    w.expect("P54", "recovering a running world", await try_to_recover(host, stale, w.file), 409)

    await w.cut(small)
    await hold(w, small, 5)
    roll = await call_roll(host)
    w.expect("P54", "survivors and missing", [len(roll["survivors"]), len(roll["missing"])], [1, 3])
    await w.cli("world", "new", "--friends", "--out", other := w.folder / "other")
    w.expect("P54", "another owner's key is refused", await try_to_recover(host, roll, other) in (400, 403))
    w.expect("P54", "another peer's roll", await try_to_recover(friend, roll, w.file), 409)

    w.strike("overruled", large)
    await w.recover(host, [friend])
    await w.kill(host)
    await w.start(host)
    await w.owe("P32", "a recovery and a crash", small)
    await w.heal()
    await w.owe_state("P32", "the cut healed", large, "diverged")
    await w.kill(*large)
    w.mend("overruled", large)
    for peer in large:
        w.empty_log(peer)
        await w.start(peer, join=[host])
    await w.settle("P32", "the overruled came back with no logs")

    await w.leave(former := w.dice.choice(peers))
    await kill_at_receipt(w, w.running)
    await w.start(former)
    w.strand([former])
    await sleep(5)
    await w.recover_by_command(former)
    await w.settle("P32", "a recovery at a former member")
    await arrive(w, 2)
    await w.settle("P32", "newcomers came")


async def name_voters(w: World, voters: list[Any]) -> bool:
    keys, peer = ",".join(it.id for it in voters), w.dice.choice(w.running)
    code, _ = await w.cli("world", "set", "--world", w.file, "--data", peer.dir, "--voters", keys, check=False)
    return not code


async def new_voters(w: World) -> None:
    """The owner names other voters again and again. Each change meets a power cut, a cut, a pause or an old disk."""
    await reboots_lose_writes(w)
    peers, dice = await busy_world(w, 7, rate=30), w.dice
    kinds = ["power", "power", "kill", "cut", "pause", "old disk"]
    for kind in dice.sample(kinds, len(kinds)):
        voters, some = dice.sample(peers, dice.choice([1, 3, 3, 4])), dice.sample(peers, dice.randint(1, 6))
        w.strike("change", peers)
        follower = without(peers, *voters)[0]
        copy = await w.backup(follower)
        order = w.spawn(name_voters(w, voters))
        await sleep(dice.choice([0.1, 2, 8]) * dice.random())
        if kind == "cut":
            await w.cut(some)
            await sleep(dice.uniform(1, 15))
            await w.heal()
        elif kind == "pause":
            await w.pause(some, dice.uniform(1, 15))
        else:
            await w.kill(*(stopped := {"power": peers, "kill": some}.get(kind, [follower])))
            if kind == "old disk":
                w.roll_back(follower, copy)
            w.reboot(*stopped)
            await start_all(w, stopped)
        await w.owe("P29", f"a change of voters met a fault ({kind})", peers)
        is_named = await order
        for _ in range(10):
            await sleep(0 if is_named else 2)
            is_named = is_named or await name_voters(w, voters)
        sitting = lambda: [it.name for it in peers if it.status.get("council", {}).get("seated")]
        want = [it.name for it in peers if it in voters]
        await w.until(lambda: sitting() == want, RECOVERY_S)  # noqa: B023
        w.expect("P72", f"who sits after a change and a fault ({kind})", sitting(), want)
        await sleep(12)  # Those whose roles have changed refuse calls for about 10 s.
        w.mend("change", peers)
        await w.settle("P29", "a change of voters", seats=len(voters))


trial(cores=1, seconds=130)(wrong_recoveries)
trial(cores=2, seconds=260)(new_voters)
