"""Promises of the local API that one question and one answer settle."""

import asyncio
import json
from contextlib import aclosing

import client
import wire

JSON = {"Content-Type": "application/json"}


async def probe(world, peer):
    await strangers(world, peer)
    await bounds(world, peer)
    await server_sent_events(world, peer)
    await durable_state(world, peer)


async def strangers(world, peer):
    for path in ("/v1/status", "/v1/events?after=0", "/v1/cursors", "/metrics", "/", "/healthz"):
        answer = await wire.request(peer.address(), "GET", path, {})
        world.expect("walls", f"{path}, no token", answer.status, 200 if "health" in path else 401)
    for header, status in (("Authorization", 401), ("Origin", 403), ("Host", 403)):
        payload = client.fresh_payload(world, world.dice)
        answer = await peer.ask("POST", "/v1/events", payload, {header: "evil.example"})
        world.expect("walls", f"a foreign {header}", answer.status, status)
    for file in (world.file, *(peer.data / name for name in ("identity", "vote-key", "api-token"))):
        world.expect("walls", f"the mode of {file.name}", file.stat().st_mode & 0o777, 0o600)

    await world.command("world", "new", "--friends", "--out", world.folder / "other")
    code, _ = await asyncio.wait_for(
        world.command(
            *("run", "--world", world.folder / "other", "--data", world.folder / "stranger"),
            *("--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", *world.contact()),
        ),
        30,
    )
    world.expect("walls", "a peer of another world stops with an error", code != 0, True)


async def bounds(world, peer):
    for size, status in ((0, 200), (16_384, 200), (16_385, 413)):
        answer = await client.post(peer, client.fresh_payload(world, world.dice, size))
        world.expect("bounds", f"a payload of {size} bytes", answer.status, status)
    body = json.dumps({"events": [{"payload": "AA=="}] * 1_001}).encode()
    answer = await peer.ask("POST", "/v1/batch", body, JSON)
    world.expect("bounds", "a batch of 1,001", answer.status, 413)

    twin = client.fresh_payload(world, world.dice)
    await asyncio.gather(*(client.post(peer, twin, "twin") for _ in range(5)))
    answer = await client.post(peer, client.fresh_payload(world, world.dice), "twin")
    world.expect("bounds", "a key with another payload", answer.status, 409)

    # Far over the publisher's rate, so that the record has refusals and skips at a live peer.
    world.strike([peer], "over its rate")
    flood = [[client.fresh_payload(world, world.dice, 16_000) for _ in range(150)] for _ in "ab"]
    await asyncio.gather(*(client.post_batch(peer, payloads) for payloads in flood))
    await world.recover([peer], "a flood")


async def server_sent_events(world, peer):
    headers = peer.token() | {"Accept": "text/event-stream", "Last-Event-ID": "7"}
    async with aclosing(wire.lines(peer.address(), "/v1/events?after=0", headers)) as lines:
        async for line in lines:
            if line.startswith(b"data:") and "position" in (item := json.loads(line[5:])):
                return world.expect("cursors", "after Last-Event-ID 7", item["position"], 8)
    world.expect("cursors", "Server-Sent Events", "none", "some")


async def durable_state(world, peer):
    async def commit(position):
        body = json.dumps({"position": position, "generation": 0}).encode()
        return await peer.ask("PUT", "/v1/cursors/audit", body, JSON)

    position, token = peer.position, peer.token()
    world.expect("cursors", "beyond the end", (await commit(position + 10**6)).status, 409)
    await commit(position)
    await commit(position - 5)
    await peer.ask("PUT", f"/v1/snapshots/{position}", b"state")
    await world.kill([peer], "kill after a commit")
    await world.restart([peer], "a commit")
    cursor = (await peer.ask("GET", "/v1/cursors/audit")).json()
    world.expect("cursors", "moves only forward, and survives", cursor.get("position"), position)
    await client.reread(peer, position, query="cursor=audit")
    snapshot = await peer.ask("GET", "/v1/snapshot")
    world.expect("cursors", "its own snapshot survives", snapshot.body.decode(), "state")
    world.expect("cursors", "the token survives", peer.token() == token, True)
