"""The games: publishers and readers that do what the documents tell them to, and believe every answer."""

import asyncio
import base64
import hashlib
import itertools
import json
import random
import zlib
from asyncio import sleep
from collections import defaultdict
from contextlib import aclosing, suppress

from api import BROKEN, PATIENCE_S, UNSENT

STATUS_FIELDS = """state cause position history stands_through round time_ms members council
    retained_after retained_bytes is_copy desync unfetched""".split()
MOST_OPEN = 60  # Publishers that one peer's game may have waiting.
UNKNOWN = (BROKEN, 504)


def next_state(state, position, what):
    """The game's whole rule. `what` is an event's ID, or the name of a join or a leave."""
    return hashlib.sha256(f"{state} {position} {what}".encode()).hexdigest()[:16]


class Message:
    """A payload that is like no other, and starts with its tag. A keyed one has the tag for its key."""

    def __init__(self, tag, size, keyed, after):
        self.tag, self.keyed = tag, keyed
        self.payload = f"{tag} ".encode().ljust(size, b".") if tag else b""
        self.after = after  # A position that was delivered before its first call.
        self.may_be_taken = False

    def publication(self):
        key = {"idempotency_key": self.tag} if self.keyed else {}
        return {"payload": base64.b64encode(self.payload).decode(), **key}


class Place(tuple):
    """A position, a history and perhaps a checksum, with the opaque `place` that came beside them."""

    opaque: str | None = None


class Clients:
    def __init__(self, world):
        self.world, self.write, self.now = world, world.write, world.now
        self.numbers = itertools.count(1)
        self.loads, self.publishers = [], {}
        self.places = {}  # Each witness's last position, by peer.
        self.positions = defaultdict(set)  # Those that receipts have named, by tag.
        self.poll_s = 0.25
        self.gives_checksums = False  # Whether a reader's place has a third part.
        self.refused = set()  # The bare places that got `checksum_needed`. Readers give those in their opaque form.

    def dice(self, *purpose):
        return random.Random(f"{self.world.seed} {purpose}")

    def attach(self, peer):
        self.world.spawn(self.poll(peer))
        self.world.spawn(self.witness(peer))

    # Single requests.

    def message(self, peer, size=40, keyed=True):
        number = next(self.numbers)
        after = self.places.get(peer.name, 0) if number % 2 else 0
        return Message(f"{peer.name}-{number}", size, keyed, after)

    def note_call(self, peer, run, began, message, status, answer, **more):
        if status == UNSENT:
            return
        self.write(
            "call", t0=began, peer=peer.name, run=run, tag=message.tag, keyed=message.keyed,
            crc=zlib.crc32(message.payload), status=status, error=answer.get("error"),
            id=answer.get("id"), position=answer.get("position"), **more,
        )  # fmt: skip
        message.may_be_taken |= status in (200, *UNKNOWN)
        if status == 200:
            self.positions[message.tag].add(answer["position"])

    async def post(self, peer, message, vouch=False, patience=PATIENCE_S):
        """One call. With `vouch` it says that the key is new, if that is so."""
        headers = {"Idempotency-Key": message.tag} if message.keyed else {}
        if message.keyed and vouch and not message.may_be_taken:
            headers["Idempotency-Key-Is-New"] = "true"
        began, run, status, answer = self.now(), peer.run, BROKEN, {}
        try:
            reply = await peer.api.request("POST", "/v1/events", message.payload, headers, patience)
            status, answer = reply.status, reply.json
        finally:
            self.note_call(peer, run, began, message, status, answer)
        return status

    async def post_batch(self, peer, messages, group=None, patience=PATIENCE_S):
        """One batch. `group` names the messages that are to be delivered in the order of their numbers."""
        body = json.dumps({"events": [it.publication() for it in messages]}).encode()
        began, run, batch = self.now(), peer.run, next(self.numbers)
        results = [{"status": BROKEN}] * len(messages)
        try:
            reply = await peer.api.request("POST", "/v1/batch", body, None, patience)
            whole = [{"status": reply.status, **reply.json}] * len(messages)
            results = reply.json["results"] if reply.status == 200 else whole
        finally:
            for message, result in zip(messages, results, strict=True):
                more = dict(batch=batch, group=group)
                self.note_call(peer, run, began, message, result["status"], result, **more)
        return [result["status"] for result in results]

    async def look_up(self, peer, message):
        began, run = self.now(), peer.run
        reply = await peer.api.request("GET", f"/v1/keys/{message.tag}?after={message.after}")
        if reply.status != UNSENT:
            row = dict(t0=began, peer=peer.name, run=run, tag=message.tag, after=message.after, status=reply.status)
            self.write("lookup", **row, **reply.json)
        return reply.json.get("fate")

    async def status(self, peer):
        began, run = self.now(), peer.run
        reply = await peer.api.request("GET", "/v1/status")
        status = reply.json if reply.status == 200 else {}
        row = dict(t0=began, peer=peer.name, run=run)
        if status:
            totals = {name: status["totals"][name] for name in ("late_events", "fast_rounds")}
            self.write("status", **row, **{name: status[name] for name in STATUS_FIELDS}, **totals)
            if peer.run == run and peer.is_running and began >= peer.status_asked:
                peer.status, peer.status_asked = status, began
        elif reply.status != UNSENT:
            self.write("no_status", **row, status=reply.status)
        return status

    async def put_snapshot(self, peer, snapshot, place=None):
        path = f"/v1/snapshots/{snapshot['position']}?history={snapshot['history']}"
        path += f"&checksum={snapshot['checksum']}" if "checksum" in snapshot else ""
        path = f"/v1/snapshots/{opaque}" if (opaque := self.opaque(place)) else path
        began, run = self.now(), peer.run
        reply = await peer.api.request("PUT", path, json.dumps(snapshot).encode().ljust(70_000))
        row = dict(t0=began, peer=peer.name, run=run, status=reply.status)
        self.write("put_snapshot", **row, error=reply.json.get("error"), **snapshot)

    async def get_snapshot(self, peer, at_least=0):
        began, run = self.now(), peer.run
        reply = await peer.api.request("GET", f"/v1/snapshot?at_least={at_least}")
        snapshot = json.loads(reply.body) if reply.status == 200 else None
        self.write(
            "get_snapshot", t0=began, peer=peer.name, run=run, status=reply.status,
            at_least=at_least, snapshot=snapshot,
            position=int(reply.headers.get("murmuration-position", 0)),
        )  # fmt: skip
        if snapshot:
            checksum, place = reply.headers.get("murmuration-checksum", 0), reply.headers.get("murmuration-place")
            snapshot = {**snapshot, "checksum": int(checksum), "place": place}
        return reply.status, snapshot

    async def probe(self, peer, limit):
        """Makes light calls until one is accepted."""
        while self.now() < limit:
            if peer.up.is_set() and await self.post(peer, self.message(peer, keyed=False)) == 200:
                return True
            await sleep(0.2)
        return False

    async def poll(self, peer):
        while await peer.up.wait():
            await self.status(peer)
            # A peer that is not live changes fastest.
            is_hurried = peer.status.get("state") in ("joining", "catching_up")
            await sleep(min(self.poll_s, 0.05 if is_hurried else 1))

    # Publishers.

    async def publish(self, peer, message, dice):
        """Sees a message through. Half of the games drop one for good when told that it was not taken."""
        gives_up = dice.random() < 0.5
        while await peer.up.wait():
            status = await self.post(peer, message, vouch=dice.random() < 0.5)
            if status == 200 and message.keyed:
                return peer.receipts.append(message)
            if status != UNSENT and not message.keyed:
                return
            await sleep(dice.uniform(0.05, 0.8))
            if status in UNKNOWN and dice.random() < 0.5:
                fate = await self.await_fate(peer, message)
                if fate == "delivered" or (fate == "never" and gives_up):
                    return
            elif status not in (UNSENT, *UNKNOWN) and gives_up:
                return

    async def await_fate(self, peer, message):
        while await peer.up.wait():
            if (fate := await self.look_up(peer, message)) not in (None, "pending"):
                return fate
            await sleep(0.4)

    async def publish_batch(self, peer, dice):
        keyed, group = dice.random() < 0.7, next(self.numbers)
        rest = [self.message(peer, size(dice), keyed) for _ in range(dice.randint(2, 30))]
        while rest and await peer.up.wait():
            statuses = await self.post_batch(peer, rest, group)
            rest = [it for it, status in zip(rest, statuses) if status != 200]
            if not keyed and any(it.may_be_taken for it in rest):
                return
            await sleep(dice.uniform(0.3, 1.5))

    async def publish_by_socket(self, peer, dice):
        run, socket, group = peer.run, await peer.api.socket(), next(self.numbers)
        if not socket:
            return
        waiting = {}
        try:
            for ref in range(dice.randint(2, 20)):
                message = self.message(peer, size(dice), keyed=False)
                waiting[ref] = (self.now(), message)
                if not socket.writer.is_closing():
                    socket.send({"type": "publish", "ref": ref, **message.publication()})
                await sleep(dice.choice([0, 0, 0.03]))
            while waiting and (result := await socket.receive()):
                began, message = waiting.pop(result["ref"])
                self.note_call(peer, run, began, message, result["status"], result, group=group)
        finally:
            socket.close()
            for began, message in waiting.values():
                self.note_call(peer, run, began, message, BROKEN, {}, group=group)

    async def ask_again(self, peer, message, dice):
        """As a game does that crashed before it had saved a receipt."""
        await (self.look_up if dice.random() < 0.5 else self.post)(peer, message)

    def launch(self, peer, job):
        """Starts a publisher that the end of the trial waits for."""
        task = self.world.spawn(job)
        self.publishers[task] = peer
        task.add_done_callback(self.publishers.pop)
        return task

    async def traffic(self, peer, rate):
        dice, waiting = self.dice("traffic", peer.name, len(self.loads)), set()
        while await peer.up.wait():
            is_burst = int(self.now() / 3 + peer.port) % 5 == 0
            await sleep(dice.expovariate(rate * (3 if is_burst else 0.5)))
            waiting = {task for task in waiting if not task.done()}
            if len(waiting) >= MOST_OPEN or not peer.up.is_set():
                continue
            kind, own = dice.random(), random.Random(dice.random())
            if kind < 0.03:
                job = self.publish_batch(peer, own)
            elif kind < 0.05:
                job = self.publish_by_socket(peer, own)
            elif kind < 0.15 and peer.receipts:
                job = self.ask_again(peer, dice.choice(peer.receipts[-300:]), own)
            else:
                job = self.publish(peer, self.message(peer, size(own), keyed=kind < 0.75), own)
            waiting.add(self.launch(peer, job))

    async def doubt(self, peer):
        """Asks about old keys from the first moment of each run, until the peer is live."""
        dice = self.dice("doubt", peer.name)
        while await peer.up.wait():
            if peer.receipts and peer.status.get("state") != "live":
                recent = peer.receipts[-dice.choice([3, 30, 300]) :]
                job = self.ask_again(peer, dice.choice(recent), dice)
                await asyncio.shield(self.launch(peer, job))
            await sleep(0.1)

    def load(self, rate, peers=None):
        """Uneven traffic of about so many calls a second. The k-th busiest peer has 1/k of the busiest's."""
        peers = self.world.dice.sample(peers := peers or self.world.peers, len(peers))
        whole = sum(1 / rank for rank in range(1, len(peers) + 1))
        for rank, peer in enumerate(peers, 1):
            self.loads.append(self.world.spawn(self.traffic(peer, rate / rank / whole)))
            self.loads.append(self.world.spawn(self.doubt(peer)))

    def keep(self, job):
        """Runs a trial's own traffic for as long as the load."""
        self.loads.append(self.world.spawn(job))

    def stop_load(self):
        for task in self.loads:
            task.cancel()

    # Readers.

    def place(self, item):
        checksum = self.gives_checksums and item.get("checksum")
        place = Place((*place_of(item), checksum) if checksum else place_of(item))
        place.opaque = item.get("place")
        return place

    def opaque(self, place):
        """The opaque form of a place, if it is to be used. A third are in any case."""
        is_due = place and (place[:2] in self.refused or place[0] % 3 == 0)
        return getattr(place, "opaque", None) if is_due else None

    async def read(self, peer, reader, place, how="after"):
        """One reading. It yields the rows of the items that have a place, and of a `given_up`."""
        (after, history, *checksum), reading = place, next(self.numbers)
        opaque, headers = self.opaque(place), None
        query = f"after={after}&history={history}" + (f"&checksum={checksum[0]}" if checksum else "")
        query = f"after={opaque}" if opaque else query
        if how == "sse":
            last = opaque or f"{after}@{history}" + (f":{checksum[0]}" if checksum else "")
            query, headers = "after=0&clock=true", {"Accept": "text/event-stream", "Last-Event-ID": last}
        elif how == "cursor":
            query = f"cursor={reader}"
        began, run = self.now(), peer.run
        query += "" if reader == "strict" else "&allow_gaps=true"
        reply, stream = await peer.api.open(f"/v1/events?{query}", headers)
        if reply.status in (UNSENT, BROKEN):
            return
        self.write(
            "reading", t0=began, reading=reading, reader=reader, peer=peer.name, run=run,
            after=after, history=history, status=reply.status, error=reply.json.get("error"),
        )  # fmt: skip
        if reply.json.get("error") == "checksum_needed":
            self.refused.add((after, history))
        if reply.json.get("error") == "given_up":
            gap = dict(type="gap", reason="given_up", stands=reply.json["stands"])
            yield self.write("item", reading=reading, **gap)
        if not stream:
            return
        try:
            async for item in stream.items():
                item.pop("message", None)
                if item["type"] == "event":
                    payload = base64.b64decode(item.pop("payload"))
                    item["tag"] = payload[:40].partition(b" ")[0].decode(errors="replace")
                    if payload.startswith(b"\xffshowdown"):  # A peer makes these itself, and may repeat one.
                        item["tag"] = f"showdown {item['id']}"
                    elif payload.startswith(b"\xffmembers"):  # And these, for a game's draws.
                        item["tag"] = f"draw {item['id']}"
                    elif payload.startswith(b"\xfe\x01"):
                        item["tag"] = f"envelope {item['id']}"
                        item["move"] = payload.partition(b'["add","')[2].partition(b'"]')[0].decode(errors="replace")
                    elif payload.startswith(b'["add","'):
                        item["tag"], item["is_move"] = json.loads(payload)[1], True
                    item["crc"] = zlib.crc32(payload)
                row = self.write("item", reading=reading, **item)
                if "history" in row or row.get("reason") == "given_up" or row["type"] == "desync":
                    yield row
        finally:
            stream.close()

    async def follow(self, reader, choose, trail, how=lambda: "after", stay=lambda: None):
        """Reads on for ever from the end of `trail`, and goes back along it when told to."""
        while await (peer := choose()).up.wait():
            try:
                async with asyncio.timeout(stay()):
                    async with aclosing(self.read(peer, reader, trail[-1], how())) as rows:
                        async for row in rows:
                            if row.get("reason") == "given_up":
                                while trail[-1][0] > row["stands"]:
                                    trail.pop()
                                await sleep(0.5)
                            elif row["type"] != "desync":
                                trail.append(self.place(row))
                            if reader == "witness":
                                self.places[peer.name] = trail[-1][0]
            except TimeoutError:
                pass
            await sleep(0.05)

    async def witness(self, peer):
        """Stays with one peer through all its runs."""
        await self.follow("witness", lambda: peer, [(0, 0)])

    async def roam(self):
        """Moves from peer to peer, whatever state they are in."""
        dice, world = self.dice("roam"), self.world
        choose = lambda: dice.choice(world.running or world.peers)
        how, stay = lambda: dice.choice(["after", "sse"]), lambda: dice.uniform(0.2, 3)
        await self.follow("roamer", choose, [(0, 0)], how, stay)

    async def doze(self, peer, seconds):
        """Opens a stream, and reads nothing for a long time."""
        async for _ in self.read(peer, "sleeper", (0, 0)):
            await sleep(seconds)
            seconds = 0

    async def consume(self, peer):
        """A consumer with no storage but a named cursor."""
        dice, path = self.dice("cursor", peer.name), "/v1/cursors/ordeal"
        known = {}  # The generation that the cursor had when it was last heard of.

        async def ask(method, place=None):
            parts = {**dict(zip(("position", "history", "checksum"), place or ())), "place": self.opaque(place)}
            body = json.dumps(parts | known).encode() if place else b""
            began, reply = self.now(), await peer.api.request(method, path, body)
            row = dict(t0=began, peer=peer.name, method=method, status=reply.status, sent=place)
            self.write("cursor", **row, position=reply.json.get("position", 0))
            if "generation" in reply.json:
                known["generation"] = reply.json["generation"]
            return reply

        while await peer.up.wait():
            reply = await ask("GET")
            bare = reply.json.get("position"), reply.json.get("history") or 0
            if reply.status == 200 and bare in self.refused and "checksum" not in reply.json:
                await ask("DELETE")
            elif reply.status in (200, 404):
                start = self.place({"position": 0, **reply.json, "history": reply.json.get("history") or 0})
                async with aclosing(self.read(peer, "ordeal", start, "cursor")) as rows:
                    async for row in rows:
                        if row.get("reason") == "given_up":
                            await ask("DELETE")
                            await sleep(1)
                        elif row["type"] != "desync" and dice.random() < 0.02:
                            await ask("PUT", self.place(row))
                            await ask("PUT", start)  # A call that was held up on its way.
            await sleep(0.1)

    async def play(self, peer, every):
        """A game that keeps its state in snapshots alone, and starts again whenever its stream ends."""
        at_least = 0
        while await peer.up.wait():
            status, game = await self.get_snapshot(peer, at_least)
            if status == 404 and not at_least:
                game = dict(position=0, history=0, state="")
            if not game:
                await sleep(1)
                continue
            at_least = 0
            async with aclosing(self.read(peer, "game", self.place(game))) as rows:
                async for row in rows:
                    if row["type"] in ("gap", "desync"):
                        at_least = row.get("through") or row.get("position", 0)
                        break
                    state = next_state(game["state"], row["position"], name_of(row))
                    game = dict(zip(("position", "history", "checksum"), self.place(row)), state=state)
                    if game["position"] % every == 0:
                        await self.put_snapshot(peer, game, self.place(row))
            await sleep(0.5)

    def read_everywhere(self, snapshot_every=None):
        world = self.world
        world.spawn(self.roam())
        for peer in world.peers[:2]:
            world.spawn(self.consume(peer))
        for peer in world.peers if snapshot_every else []:
            world.spawn(self.play(peer, snapshot_every))

    async def finish(self):
        world = self.world
        self.stop_load()
        is_well = lambda peer: not peer.faults and peer.status.get("state") == "live"
        well = [peer for peer in world.running if is_well(peer)]
        self.write("closing", peers=[peer.name for peer in well])
        # A peer that says `keys_unknown` may go on doing so for ten minutes. P13 judges whether it may.
        sighted = {peer for peer in well if peer.status["cause"] != "keys_unknown"}
        await world.until(lambda: not sighted & set(self.publishers.values()), 90)
        for task in list(self.publishers):
            task.cancel()
        await asyncio.gather(*(self.probe(peer, self.now() + 10) for peer in well))
        await sleep(4.5)
        # Each reading has a time limit, which must not go on this program's work for all the others.
        turns = asyncio.Semaphore(8)
        await asyncio.gather(*(self.read_to_end(peer, turns) for peer in well))

    async def read_to_end(self, peer, turns):
        if not (end := (await self.status(peer)).get("position")):
            return
        self.write("last", peer=peer.name, position=end)
        keys = [self.message(peer), *peer.receipts[:: len(peer.receipts) // 100 + 1]]
        unclear = {await self.look_up(peer, it) for it in keys} - {"delivered", "never", "unknown"}
        self.world.expect("P13", f"other fates of settled keys at {peer.name}", list(unclear), [])
        async with turns:
            await self.read_through(peer, "second", end)
            # This one allows no gaps. If it meets one, it tries to resume after that.
            last = await self.read_through(peer, "strict", end)
        if last.get("reason") == "lost" and last["through"] < end:
            reply, stream = await peer.api.open(f"/v1/events?after={last['place']}")
            what, got = f"resuming after a gap at {peer.name}", reply.json.get("error")
            self.write("asked", promise="P6", what=what, got=got, want="lost")
            if stream:
                stream.close()
        await self.world.until(lambda: self.places.get(peer.name, 0) >= end, 60)

    async def read_through(self, peer, reader, end):
        """Returns the last row that has a place."""
        last = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(60), aclosing(self.read(peer, reader, (0, 0))) as rows:
                async for last in (row async for row in rows if "history" in row):
                    if place_of(last)[0] >= end:
                        break
        return last


def size(dice):
    """Mostly small, and now and then several parcels."""
    kind = dice.random()
    return 16384 if kind < 0.005 else dice.randint(500, 4000) if kind < 0.05 else dice.randint(20, 200)


def place_of(item):
    return item.get("position", item.get("through")), item["history"]


def name_of(item):
    return item.get("id") or f"{item['peer']} {item['joined']}"
