"""Trials of those who are owed nothing: strangers, players without a certificate, and members that lie."""

import json
import socket
import struct
from asyncio import gather, sleep
from collections import deque

from trials import busy_world, harry, outlast_retention, start_all, trial
from world import Misfire, Peer, is_settled

IP_HEADER, UDP_HEADER = 20, 8
PORT = 7700


async def status_of(outsider):
    """An outsider has no clients, and nothing that it says is recorded."""
    return (await outsider.api.request("GET", "/v1/status")).json if outsider.is_running else {}


async def stays_out(w, promise, outsiders, seconds):
    """None of them may become live or read an event, and the roster may not grow."""
    members, got_in = len(w.running), set()
    for _ in range(seconds * 2):
        await sleep(0.5)
        for peer in outsiders:
            if (status := await status_of(peer)).get("state") == "live" or status.get("position"):
                got_in.add(peer.name)
        got_in |= {"a member more" for it in w.running if it.status.get("members", 0) > members}
    w.write("asked", promise=promise, what="who got in", got=sorted(got_in), want=[])


async def meddle(w, peers):
    """Sees every packet, and sends about 2,000 a second: junk, and true ones again, spoilt, turned or readdressed."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    tap.setblocking(False)
    dice, seen, handshakes = w.clients.dice("meddle"), deque(maxlen=2000), deque(maxlen=200)
    stranger = lambda: bytes([127, 9, dice.randrange(256), dice.randrange(1, 255)])
    member = lambda: socket.inet_aton(dice.choice(peers).host)
    mark = 0x20  # In the type of service, so that it does not feed on its own packets.
    while True:
        await sleep(0.01)
        try:
            while packet := tap.recv(2000):
                data = packet[IP_HEADER + UDP_HEADER :]
                if packet[9] == socket.IPPROTO_UDP and packet[1] != mark and data and packet[16:19] == b"\x7f\0\1":
                    (handshakes if data[0] & 0x80 else seen).append((packet[12:16], packet[16:20], data))
        except BlockingIOError:
            pass
        for _ in range(20 if seen else 0):
            source, target, data = dice.choice(handshakes if handshakes and dice.random() < 0.3 else seen)
            how, at = dice.choice("again spoil cut junk turn from to".split()), dice.randrange(len(data))
            if how == "spoil":
                data = data[:at] + dice.randbytes(1) + data[at + 1 :]
            elif how == "cut":
                data = data[:at]
            elif how == "junk":
                data = data[: dice.choice([0, 1, 6, 24])] + dice.randbytes(dice.choice([1, 40, 1200]))
            elif how == "turn":
                source, target = target, source
            elif how == "from":
                source = stranger()
            elif how == "to":
                target = member()
            head = struct.pack("!BBHHHBBH4s4s", 0x45, mark, 0, 0, 0, 64, socket.IPPROTO_UDP, 0, source, target)
            head += struct.pack("!4H", PORT, PORT, UDP_HEADER + len(data[:1472]), 0)
            out.sendto(head + data[:1472], (socket.inet_ntoa(target), 0))


@trial(cores=2, seconds=110)
async def strangers(w):
    """A stranger replays, spoils and forges packets, and a peer of another world knocks, while members come and go."""
    peers = await busy_world(w, 5, rate=30)
    meddler = w.spawn(meddle(w, peers))
    await w.cli("world", "new", "--friends", "--out", other := w.folder / "other-world")
    foreigner = Peer(w, 50)
    await w.start(foreigner, join=peers, command=["run", "--world", other], may_refuse=True)
    await w.settle("P41", "strangers came")
    await stays_out(w, "P41", [foreigner], 15)
    w.expect("P41", "a peer of another world has stopped with an error", foreigner.process.returncode, 1)
    await harry(w, peers, 40, at_once=1)
    await w.start(await w.add(), join=peers[:3])
    await w.settle("P41", "joining among strangers")
    await w.kill(foreigner)
    meddler.cancel()


@trial(cores=2, seconds=130)
async def lying_game(w):
    """One of eleven reports false snapshots, each before the true one exists. Games past retention must get true ones."""
    peers = await busy_world(w, 10, lasting=3, retention_mib=4, snapshot_every=200, rate=25)
    await w.start(liar := Peer(w, 50), join=peers[:3])
    await w.require("the liar has a seat", lambda: all(is_settled(it.status, 11, 11) for it in peers))
    lies = set()

    async def lie():
        # A peer reports nothing more once it has stored a snapshot against a hash that is sealed already.
        too_late = {0, (await status_of(liar))["position"] // 200 * 200}
        while True:
            position = (await status_of(liar)).get("position", 0)
            for place in {position // 200 * 200, position if w.dice.random() < 0.02 else 0} - lies - too_late:
                body = json.dumps(dict(position=place, history=0, state="false")).encode().ljust(70_000)
                if (await liar.api.request("PUT", f"/v1/snapshots/{place}?history=0", body)).status == 200:
                    lies.add(place)
            await sleep(0.02)

    lying = w.spawn(lie())
    # The newcomer comes first, so that the council never has too few seats to bear a liar.
    await w.start(await w.add(), join=peers[:3])
    await w.require("a newcomer has a seat", lambda: all(is_settled(it.status, 12, 12) for it in peers))
    await outlast_retention(w, peers, peers[9:])
    w.empty(peers[9])
    for peer in (late := [peers[9], await w.add()]):
        await w.start(peer, join=[liar])
    w.spawn(w.clients.play(late[1], 200))
    await w.owe("P41", "coming past retention through a liar", late)
    for peer in late:
        for _ in range(30):
            if (got := await w.clients.get_snapshot(peer, peer.status["retained_after"]))[1]:
                break
            await sleep(1)
        w.write("asked", promise="P41", what=f"the answer of {peer.name} for a snapshot", got=got[0], want=200)
    lying.cancel()
    await w.kill(liar)
    if not lies:
        raise Misfire("the liar stored no snapshot")


@trial(cores=2, seconds=150)
async def lying_contact(w):
    """One of three lasting contacts makes up a history of its own. Those who come past retention are sent to it.

    It is the founder, with a copy of its folder from when it was alone, so every proof that it shows is good.
    """
    await w.create(retention_mib=4)
    await w.start(liar := Peer(w, 50), "--found")
    await sleep(3)
    copy = await w.backup(liar)
    peers = [await w.add() for _ in range(5)]
    await gather(*(w.start(peer, join=[liar]) for peer in peers))
    await w.require("all have seats", lambda: all(is_settled(it.status, 6, 6) for it in peers))
    await w.cli("world", "contacts", "--world", w.file, "--add", *(it.contact for it in [liar, *peers[:2]]))
    for peer in peers:
        await w.cli("roots", "--data", peer.dir, "--lasting-contacts-of", w.file)
    w.clients.read_everywhere(200)
    w.clients.load(25)
    await w.kill(liar)
    await w.settle("P27", "the founder died")
    await outlast_retention(w, peers, peers[4:])
    await w.kill(peers[3])
    w.empty(peers[3])

    await w.cut([liar])
    w.restore(liar, copy)
    await w.start(liar, "--trust-folder", may_refuse=True)
    while (await status_of(liar))["retained_after"] == 0:
        await gather(*(liar.api.request("POST", "/v1/events", b"made-up ".ljust(16384)) for _ in range(8)))
        await sleep(0.2)
    await w.heal()
    late = [*peers[3:], await w.add()]
    await gather(*(w.start(peer, join=[liar]) for peer in late))
    await w.settle("P41", "coming past retention through a liar")
    await w.kill(liar)


@trial(cores=1, seconds=110)
async def certificates(w):
    """Players with no certificate, a friend's or another world's stay out. So does one that is revoked, with any disk."""
    await w.create("--certified")
    await w.cli("world", "new", "--certified", "--out", other := w.folder / "other-world")

    async def certify(peer, key=None, world=w.file):
        own = (await w.cli("id", "--data", peer.dir))[1]
        text = (await w.cli("world", "certify", "--world", world, "--player", key or own, "--days", 9))[1]
        (peer.dir / "certificate").write_text(text + "\n")

    for _ in range(4):
        await certify(await w.add())
    peers = await w.found(4)
    w.clients.read_everywhere(250)
    w.clients.load(30)

    _, borrower, foreigner = outsiders = [Peer(w, number) for number in (50, 51, 52)]
    await certify(borrower, key=peers[0].id)
    await certify(foreigner, world=other)
    await gather(*(w.start(peer, join=peers, may_refuse=True) for peer in outsiders))
    await stays_out(w, "P45", outsiders, 8)
    await w.kill(*outsiders)

    await certify(cheat := Peer(w, 53))
    await w.start(cheat, join=peers, may_refuse=True)
    await w.require("it has a seat", lambda: all(is_settled(it.status, 5, 5) for it in peers))
    copy = await w.backup(cheat)
    await w.cli("world", "revoke", "--world", w.file, "--player", cheat.id, "--data", peers[0].dir)
    await w.settle("P45", "a revocation")
    await sleep(13)  # It may read for 128 rounds.
    w.expect("P45", "a revoked peer stops", await w.until(lambda: not cheat.is_running, 17))
    await w.kill(cheat, *peers)
    w.reboot(*peers)
    await start_all(w, peers)
    await w.settle("P29", "a power cut")

    w.restore(cheat, copy)
    w.empty(cheat, keep=("identity", "vote-key", "certificate"))
    await w.start(cheat, join=peers, may_refuse=True)
    await stays_out(w, "P45", [cheat], 10)
    await w.kill(cheat)

    w.restore(cheat, copy)
    had = max(it.status["position"] for it in peers)
    await w.start(cheat, join=peers, may_refuse=True)
    await sleep(10)
    status = await status_of(cheat)
    is_in = status.get("state") == "live" or status.get("position", 0) >= had
    w.write("asked", promise="P45", what="a revoked player with a backup got in", got=is_in, want=False)
    await w.kill(cheat)
    await w.settle("P45", "a revoked player knocked")
