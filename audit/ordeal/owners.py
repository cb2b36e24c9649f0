"""A trial of recoveries that must be refused, and of those that are made from odd places."""

import json
from asyncio import sleep
from pathlib import Path
from typing import Any

from seats import arrive
from trials import hold, kill_at_receipt, steady_world, trial, without
from world import World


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


trial(cores=1, seconds=130)(wrong_recoveries)
