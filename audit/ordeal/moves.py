"""Trials of folders that are moved or restored, and then started with `--trust-folder`."""

from asyncio import sleep, timeout
from contextlib import aclosing, closing

from trials import bulk, outlast_retention, publish_keys, start_all, trial
from world import Misfire, Peer


async def move(w, peers, stop):
    await stop(*peers)
    for peer in peers:
        w.move(peer)
    w.reboot(*peers)
    await start_all(w, peers, "--trust-folder")
    await w.settle("P29", "a move")


async def move_twice(w, **settings):
    await w.create(**settings)
    await w.found(1)
    await w.add(), await w.add()
    host, *guests = w.peers
    w.clients.read_everywhere(100)
    w.clients.load(40)
    await sleep(8)
    await move(w, [host], w.leave)
    for peer in guests:
        await w.start(peer, join=[host])
    await w.settle("P30", "joining")
    await move(w, w.peers, w.kill)
    await w.kill(*guests)
    await start_all(w, guests)
    await w.settle("P29", "a restart")
    return list(w.peers)


@trial(cores=1, seconds=70)
async def moved(w):
    """A lone host is moved under load, and later its whole world. Readers give their checksums."""
    w.clients.gives_checksums = True
    await move_twice(w)


@trial(cores=1, seconds=120)
async def moved_bare(w):
    """The same with the readers of all other trials, which give their places only once one was refused."""
    await move_twice(w)


@trial(cores=1, seconds=110)
async def moved_short(w):
    """As `moved`, with short logs. A member then comes past retention, so readers resume after gaps and snapshots."""
    w.clients.gives_checksums = True
    peers = await move_twice(w, retention_mib=4)
    await outlast_retention(w, peers, peers[2:])
    await w.start(peers[2])
    await w.settle("P30", "an absence past retention")
    await sleep(10)


async def read_one(w, peer, reader, place):
    async with timeout(10), aclosing(w.clients.read(peer, reader, place)) as rows:
        async for row in rows:
            return row


@trial(cores=1, seconds=70)
async def moved_saves(w):
    """After a move, games resume with checksums that they saved: a snapshot's, and that of the last event that the log dropped."""
    clients = w.clients
    clients.gives_checksums = True
    await w.create(retention_mib=4)
    [host] = await w.found(1)
    await publish_keys(w, host, 30)
    await move(w, [host], w.leave)
    places = {}

    async def note_places():
        async for row in clients.read(host, "noter", (0, 0)):
            places[row["position"]] = clients.place(row)

    w.spawn(note_places())
    w.spawn(clients.play(host, 20))
    await publish_keys(w, host, 30)
    await sleep(1)
    saved = clients.place((await clients.get_snapshot(host))[1])
    await read_one(w, host, "fresh save", saved)
    await publish_keys(w, host, 150)
    await sleep(2)
    await clients.get_snapshot(host)
    await read_one(w, host, "save at a snapshot", saved)

    heavy = w.spawn(bulk(w, host, 400))
    await w.require("retention is overrun", lambda: host.status["retained_after"] > 1)
    heavy.cancel()
    await sleep(3)
    edge = host.status["retained_after"]
    for name, position in [("before", edge - 1), ("at", edge), ("after", edge + 1)]:
        row = await read_one(w, host, reader := f"save {name} the log's start", places[position])
        w.write("asked", promise="P20", what=f"whether the {reader} got an item", got=bool(row), want=True)


@trial(cores=1, seconds=60)
async def restored_host(w):
    """A lone host trusts a backup, and uses positions again. No reader of the lost run may go on, there or at a guest.

    Its loss is the player's choice, so its calls are not recorded.
    """
    await w.create()
    host, guest = Peer(w, 50), Peer(w, 51)

    async def publish(peer, text):
        for _ in range(300):
            if (await peer.api.request("POST", "/v1/events", text)).status == 200:
                return
            await sleep(0.2)
        raise Misfire(f"{peer.name} accepts nothing")

    async def item(peer, query, position=0, headers=None):
        """The first item, or the one at a position, or the refusal."""
        reply, stream = await peer.api.open(f"/v1/events?{query}", headers)
        if not stream:
            return reply.json
        with closing(stream):
            async with timeout(20):
                return await anext(it async for it in stream.items() if it.get("position", 0) >= position)

    async def run(text):
        """Fills ten positions, and loads a snapshot at the fifth. Returns the checksums that a game may have there."""
        for _ in range(10):
            await publish(host, text)
        checksum = (await item(host, "after=0", 5))["checksum"]
        await host.api.request("PUT", f"/v1/snapshots/5?history=0&checksum={checksum}", text)
        loaded = (await host.api.request("GET", "/v1/snapshot")).headers
        if loaded.get("murmuration-position") != "5":
            raise Misfire("the snapshot was not kept")
        return list(filter(None, [checksum, loaded.get("murmuration-checksum")]))

    async def ask(peer, stale, true):
        bare = [("after=5", None), ("after=5&history=0", None), ("after=0", {"Last-Event-ID": 5})]
        ways = lambda it: [(f"after=5&history=0&checksum={it}", None), ("after=0", {"Last-Event-ID": f"5@0:{it}"})]
        for goes_on, some in [(False, bare), *((False, ways(it)) for it in stale), (True, ways(true))]:
            for query, headers in some:
                got = (await item(peer, query, headers=headers)).get("position") == 6
                what = f"whether {peer.name} served {query} {headers or ''}"
                w.write("asked", promise="P21", what=what, got=got, want=goes_on)

    await w.start(host, "--found")
    await publish(host, b"kept")
    copy, stale, last = await w.backup(host), [], await run(b"first")
    for text in (b"second", b"third"):
        await w.kill(host)
        w.restore(host, copy)
        w.reboot(host)
        await w.start(host, "--trust-folder")
        stale, last = stale + last, await run(text)
        await ask(host, stale, last[0])
    await w.start(guest, join=[host])
    await publish(guest, b"guest")
    await guest.api.request("GET", "/v1/snapshot")
    await ask(guest, stale, last[0])
    await w.kill(host, guest)
