"""The reference world, as far as one machine can run it: all but its size."""

import itertools
import json
from asyncio import gather, sleep, timeout
from contextlib import aclosing, suppress

from lines import check_distances, kill_links, lay_lines
from trials import trial
from world import Misfire, Peer, is_settled

PEERS, RATE, PAYLOAD_BYTES = 24, 2000, 100
TICK_S = 0.1


async def sent_bytes(w):
    """All that peers have sent to each other, with IP headers and what was then dropped, as the kernel counts it."""
    listing = json.loads((await w.command("nft", "-j", "list", "counter", "ip", "ordeal", "sent"))[1])
    return listing["nftables"][-1]["counter"]["bytes"]


async def sent_by_each(w):
    listing = json.loads((await w.command("nft", "-j", "list", "counters"))[1])["nftables"]
    return {it["counter"]["name"]: it["counter"]["bytes"] for it in listing if "counter" in it}


async def publish(w, peers):
    """The k-th busiest of the live peers gets 1/k of the busiest's calls. Nothing waits for an answer."""
    dice, began = w.clients.dice("skyreach"), w.now()
    for tick in itertools.count(1):
        live = [it for it in peers if not it.faults and it.status.get("state") == "live"] or w.peers
        chosen = dice.choices(live, [1 / rank for rank in range(1, len(live) + 1)], k=int(RATE * TICK_S))
        for peer in dict.fromkeys(chosen):
            batch = [w.clients.message(peer, PAYLOAD_BYTES, keyed=False) for _ in range(chosen.count(peer))]
            w.clients.launch(peer, w.clients.post_batch(peer, batch))
        await sleep(began + tick * TICK_S - w.now())


async def reference_load(w, uplinks):
    await w.create()
    peers, numbers = await w.found(3, lasting=3), itertools.count(4)

    async def join():
        # Reading every stream would be too much for this program, so these are only asked for their status.
        peers.append(peer := Peer(w, next(numbers)))
        w.spawn(w.clients.poll(peer))
        await w.start(peer, join=w.peers)
        await w.owe("P39", "joining", [peer])

    await gather(*(join() for _ in range(PEERS - 3)))
    await w.require("all have seats", lambda: all(is_settled(it.status, PEERS, PEERS) for it in peers))
    w.dice.shuffle(peers)
    if uplinks:
        peers.sort(key=lambda it: -uplinks[it.name])  # The busiest publishers have the best lines.
        await check_distances(w, peers)

    await kill_links(w, peers)
    await w.lose(1)
    script = "add counter ip ordeal sent\nadd chain ip ordeal upload { type filter hook input priority -1; }\n"
    script += "add rule ip ordeal upload ip protocol udp counter name sent\n"
    for name in uplinks:
        script += f"add counter ip ordeal {name}\n"
        script += f"add rule ip ordeal upload ip saddr 127.0.1.{name[1:]} ip protocol udp counter name {name}\n"
    await w.command("nft", "-f", "-", stdin=script.encode())

    async def churn():
        crashed, leaver = w.dice.sample([it for it in peers if it not in w.peers], 2)
        await sleep(5)
        await w.kill(crashed)
        await gather(sleep(12), join())
        await w.start(crashed)
        await gather(sleep(12), w.owe("P39", "a crash", [crashed]))
        await w.leave(leaver)

    began, before, each_before = w.now(), await sent_bytes(w), await sent_by_each(w)
    load = w.spawn(publish(w, peers))
    await gather(churn(), sleep(40))
    load.cancel()
    for name, sent in (await sent_by_each(w)).items():
        if name in uplinks:
            w.write("line", t0=began, peer=name, kbit_per_s=uplinks[name], sent_bytes=sent - each_before[name])
    await w.until(lambda: not w.clients.publishers, 15)
    row = dict(t0=began, peers=PEERS, payload_bytes=PAYLOAD_BYTES, sent_bytes=await sent_bytes(w) - before)
    if not w.write("measured", **row)["sent_bytes"]:
        raise Misfire("no packet was counted")

    # An item's checksum stands for all before it.
    await sleep(4.5)
    end, checksums = (await w.clients.status(w.peers[0]))["position"], {}
    for peer in (running := [it for it in peers if it.is_running]):
        with suppress(TimeoutError):
            async with timeout(4), aclosing(w.clients.read(peer, "tail", (end - 1, 0))) as rows:
                checksums[peer] = (await anext(rows, {})).get("checksum")
    for peer in running:
        got, want = checksums.get(peer), checksums.get(w.peers[0]) or "some"
        w.write("asked", promise="P39", what=f"the checksum of {peer.name} at {end}", got=got, want=want)


@trial(cores=6, seconds=130)
async def skyreach(w):
    """24 peers take 2,000 events a second, with 1% loss and a tenth of all pairs cut apart, while some crash, leave and join."""
    await reference_load(w, uplinks={})


@trial(cores=6, seconds=130)
async def far_skyreach(w):
    """The same across five regions, on home uplinks of 1 to 50 Mbit/s."""
    await reference_load(w, await lay_lines(w, PEERS + 1))


@trial(cores=6, seconds=150)
async def stragglers(w):
    """64 peers on those lines, too many to all be neighbours, with 5% loss and dead links. Every delivery is timed."""
    await lay_lines(w, 64)
    w.clients.poll_s = 1
    await w.create("--seats", 16, "--liars-percent", 0)
    peers = await w.found(64, lasting=3, seats=16)
    await check_distances(w, peers)
    await kill_links(w, peers)
    await w.lose(5)
    began, dice = w.now(), w.clients.dice("stragglers")
    # About an event in each round: more would only time the same deliveries again.
    while w.now() < began + 90:
        peer = dice.choice(peers)
        w.clients.launch(peer, w.clients.post(peer, w.clients.message(peer, PAYLOAD_BYTES, keyed=False)))
        await sleep(TICK_S)
    w.write("timed", t0=began, peers=[peer.name for peer in peers])
