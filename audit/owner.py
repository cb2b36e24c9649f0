"""Trials of the owner's powers: recovering a world, and revoking a player."""

import json
import re
from asyncio import sleep

import walls
from folders import empty_log
from world import RECOVERY_S


async def recover_by_command(world, host, dead):
    at = ("--world", world.file, "--data", host.data)
    world.may_have_branched = True
    _, output = await world.command("world", "recover", "--yes", *at)
    kept = re.search(r"Recovered after position (\d+)", output)
    world.expect("recovers", f"the owner's recovery: {output[-300:]}", bool(kept), True)
    world.top = int(kept[1]) if kept else world.top
    world.note("forfeit", peers=[peer.index for peer in dead], after=world.top)
    await world.recover(world.peers, "the owner's recovery")


async def owner(world):
    """The API's walls. Then a majority dies for good, and the owner recovers the world."""
    world.certified = True
    await world.form(5)
    await walls.probe(world, world.some(1)[0])
    await sleep(4)
    dead = world.some(3)
    await world.kill(dead, "a majority, for good", at_acceptance=True)
    await world.powerless(world.others(dead), 8)
    for peer in dead:
        peer.retire()
    await recover_by_command(world, world.peers[0], dead)

    outcast, _ = await world.arrive(2)
    world.strike([outcast], "revoked")
    key = outcast.status["contact"][:64]
    at = ("--world", world.file, "--data", world.peers[0].data)
    code, output = await world.command("world", "revoke", "--player", key, *at)
    world.expect("revokes", f"the command: {output[-300:]}", code, 0)
    world.expect("revokes", "a revoked peer stops", await outcast.exits(30) is not None, True)
    await world.kill([outcast], "revoked")
    outcast.retire()


async def call_roll(peer):
    return (await peer.ask("POST", "/v1/roll-call")).json()


async def recover(peer, roll, world_file):
    peer.world.may_have_branched = True
    key = world_file.with_suffix(".owner-key").read_text()
    body = json.dumps({"roll": roll, "owner_key": key}).encode()
    return (await peer.ask("POST", "/v1/recovery", body, walls.JSON)).status


async def overruled(world):
    """A recovery on the small side of a cut, with a crash just after. Then one by a former member."""
    world.rate = 8
    await world.form(5)
    host, friend = small = world.some(2)
    large = world.others(small)
    stale = await call_roll(host)
    await sleep(1)
    world.expect("owner", "recovering a running world", await recover(host, stale, world.file), 409)

    world.strike(small, "the small side")
    world.sever(small)
    await world.holds(small, 5)
    roll = await call_roll(host)
    world.expect("owner", "who answered", [len(roll["survivors"]), len(roll["missing"])], [1, 3])
    is_longest = roll["position"] >= max(host.position, friend.position)
    world.expect("owner", "the roll has the survivors' longest history", is_longest, True)
    await world.command("world", "new", "--friends", "--out", world.folder / "other")
    status = await recover(host, roll, world.folder / "other")
    world.expect("owner", "another owner's key", status, 400, 403)
    world.expect("owner", "another peer's roll", await recover(friend, roll, world.file), 409)

    world.strike(large, "overruled")
    for peer in large:
        peer.retire()
    world.expect("owner", "the recovery", await recover(host, roll, world.file), 204)
    await world.kill([host], "a crash after the recovery")
    world.top = roll["position"]
    world.note("forfeit", peers=[peer.index for peer in large], after=world.top)
    await world.restart([host], "a recovery and a crash")

    world.cut()
    await world.until(lambda: all(p.status.get("state") == "diverged" for p in large), RECOVERY_S)
    for peer in large:
        world.expect("owner", f"overruled peer {peer.index}", peer.status.get("state"), "diverged")
        peer.process.kill()
        await peer.process.wait()
    # Each comes back with its identity and keys, under a game that reads the stream afresh.
    heirs = [world.newcomer() for _ in large]
    for heir, peer in zip(heirs, large):
        heir.data = peer.data
        heir.keys = {key: (payload, 0) for key, (payload, _) in peer.keys.items()}
        empty_log(heir)
        await heir.start(*world.contact())
    await world.recover(heirs, "being overruled")
    await world.settle()

    former = world.some(1)[0]
    await world.leave([former])
    dead = world.others([former])
    await world.kill(dead, "all the members, for good", at_acceptance=True)
    for peer in dead:
        peer.retire()
    await former.start()
    await world.powerless([former], 5)
    await recover_by_command(world, former, dead)
    await world.arrive(2)
