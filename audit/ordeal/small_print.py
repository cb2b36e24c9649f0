"""A trial of promises that the first list left out."""

import json
from asyncio import sleep, timeout
from contextlib import suppress

from trials import publish_keys, trial
from world import Peer, is_settled


@trial(cores=1, seconds=50)
async def small_print(w):
    """Wake-ups in an idle world, a game that has gone astray, starts that must be refused, and more bounds."""
    await w.create("--rules", "game 1")
    peer, *_ = peers = await w.found(3)
    expect = w.expect

    # Its game has a bug, and is owed no true state, so it has no clients.
    await w.start(odd := Peer(w, 4), join=peers)
    await w.require("it has a seat", lambda: all(is_settled(it.status, 4, 4) for it in peers))
    await publish_keys(w, peer, 10)
    await sleep(1)
    path = f"/v1/snapshots/{peer.status['position']}?history=0"
    await odd.api.request("PUT", path, b"astray")
    for it in peers:
        await it.api.request("PUT", path, b"true")
    await w.require("the hash is sealed", lambda: all(it.status["sealed_snapshot"] for it in peers))
    await w.kill(odd)
    await w.start(odd)
    await sleep(6)
    statuses = [(await it.api.request("GET", "/v1/status")).json for it in (*peers, odd)]
    expect("P47", "who is told of a desync", [bool(it["desync"]) for it in statuses], [False] * 3 + [True])
    expect("P47", "the snapshot that it gets", (await odd.api.request("GET", "/v1/snapshot")).body.decode(), "true")

    # It is as late as an event, and a quiet batch of 16 rounds.
    due, has_woken = peer.status["time_ms"] + 2000, False
    _, stream = await peer.api.open("/v1/events?after=0&clock=true")
    with suppress(TimeoutError):
        async with timeout(2 + 4 + 1.6):
            async for item in stream.items():
                if has_woken := item["type"] == "time" and item["time_ms"] >= due:
                    break
    stream.close()
    expect("P46", "a wake-up came in an idle world", has_woken, True)

    async def refuse(error, world, folder, *flags):
        words = "run", "--json", "--world", world, "--data", folder, "--listen", "127.0.1.9:0", "--api", "127.0.0.1:0"
        code, said = await w.command("timeout", "-s", "KILL", 5, w.binary, *words, *flags, check=False)
        expect("P48", f"a start that should fail as {error} said {said[-300:]}", [code, error in said], [1, True])

    await w.cli("world", "new", "--friends", "--out", other := w.folder / "other", "--rules", "game 1")
    await w.kill(odd)
    await refuse("directory_in_use", w.file, peer.dir)
    await refuse("other_world", other, odd.dir)
    await refuse("other_rules", w.file, odd.dir, "--rules", "game 2")
    await w.start(odd)
    await w.owe("P27", "starts that were refused", peers, 30)

    place = json.dumps({"position": 1, "generation": 0}).encode()
    made = [(await peer.api.request("PUT", f"/v1/cursors/c{it}", place)).status for it in range(257)]
    expect("P49", "257 cursors", [made.count(200), made[-1]], [256, 409])
    sockets = [await peer.api.socket() for _ in range(65)]
    expect("P49", "65 WebSockets", [sum(map(bool, sockets)), bool(sockets[-1])], [64, False])
    for socket in filter(None, sockets):
        socket.close()
    await w.kill(odd)
