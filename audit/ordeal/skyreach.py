"""The reference load in a world that one machine can run: its rate, churn, loss and stale views, but not its size or distances."""

import itertools
import json
from asyncio import gather, sleep, timeout
from contextlib import aclosing, suppress

from trials import trial
from world import Misfire, Peer, is_settled

PEERS, RATE, PAYLOAD_BYTES = 24, 2000, 100
TICK_S = 0.1


async def sent_bytes(w):
    """All that peers have sent to each other, with IP headers and what was then dropped, as the kernel counts it."""
    listing = json.loads((await w.command("nft", "-j", "list", "counter", "ip", "ordeal", "sent"))[1])
    return listing["nftables"][-1]["counter"]["bytes"]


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


@trial(cores=6, seconds=130)
async def skyreach(w):
    """24 peers take 2,000 events a second, with 1% loss and a tenth of all pairs cut apart, while some crash, leave and join."""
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

    # Like loss, dead links excuse nothing.
    pairs = list(itertools.combinations(peers, 2))
    dead = [f"{a.host} . {b.host}, {b.host} . {a.host}" for a, b in w.dice.sample(pairs, len(pairs) // 10)]
    await w.firewall("stale", ["ip saddr . ip daddr { " + ", ".join(dead) + " }"])
    await w.lose(1)
    script = "add counter ip ordeal sent\nadd chain ip ordeal upload { type filter hook input priority -1; }\n"
    script += "add rule ip ordeal upload ip protocol udp counter name sent\n"
    await w.command("nft", "-f", "-", stdin=script.encode())

    async def churn():
        crashed, leaver = w.dice.sample([it for it in peers if it not in w.peers], 2)
        await sleep(5)
        await w.kill(crashed)
        await gather(sleep(12), join())
        await w.start(crashed)
        await gather(sleep(12), w.owe("P39", "a crash", [crashed]))
        await w.leave(leaver)

    began, before = w.now(), await sent_bytes(w)
    load = w.spawn(publish(w, peers))
    await gather(churn(), sleep(40))
    load.cancel()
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
