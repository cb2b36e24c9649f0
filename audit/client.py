"""What a game does at each peer: publish, retry as told, follow the stream, use snapshots."""

import asyncio
import base64
import hashlib
import itertools
import json
import random
from contextlib import aclosing
from functools import lru_cache

import wire

NUMBERS = itertools.count()
UNKNOWN = (wire.BROKEN, 504)


def digest(data):
    return hashlib.sha256(data).hexdigest()[:20]


@lru_cache(2_000)
def digest_of_encoded(payload):
    """Every peer delivers the same payloads, and decoding them all would make the readers late."""
    return digest(base64.b64decode(payload, validate=True))


def next_state(state, payload_digest):
    return digest((state + payload_digest).encode())


def snapshot_of(state):
    """Three pieces long, so that it can come from several peers."""
    return state.encode() + hashlib.shake_128(state.encode()).digest(600_000)


def fresh_payload(world, dice, size=None):
    if size is None:
        large = dice.random() < world.large
        size = dice.choice([16_384, dice.randint(1_000, 16_384)]) if large else dice.randint(16, 200)
    world.events += 1
    return (b"%d:" % world.events + dice.randbytes(size))[:size]


def note_call(peer, payload, key):
    """Notes a call before it is sent, and returns the function that notes its answer."""
    world, number = peer.world, next(NUMBERS)
    facts = {"peer": peer.index, "disk": peer.disk, "payload": digest(payload), "key": key}
    facts["run"] = peer.runs
    if key:
        peer.keys.setdefault(key, (digest(payload), peer.position))
    world.note("call", call=number, author=peer.status.get("contact", "")[:64], **facts)

    def answered(status, body):
        shown = {name: body[name] for name in ("id", "position", "error") if name in body}
        world.note("answer", call=number, status=status, **shown)
        if status == 200 and peer.acceptance:
            act, peer.acceptance = peer.acceptance, None
            act()

    return answered


async def post(peer, payload, key=None):
    answered = note_call(peer, payload, key)
    answer = await peer.ask("POST", "/v1/events", payload, {"Idempotency-Key": key} if key else {})
    answered(answer.status, answer.json())
    return answer


async def post_with_key(peer, payload, again_after_s):
    """Repeats an unknown call until it is accepted, whatever becomes of the peer's disk.

    Some accepted calls are repeated too, as by a game whose connection broke under the answer.
    """
    world, key = peer.world, digest(payload)
    status = (await post(peer, payload, key)).status
    if status == 200 and again_after_s:
        await world.until(lambda: not world.loaded, again_after_s)
    elif status not in UNKNOWN:
        return
    while True:
        await asyncio.sleep(1)
        if peer not in world.peers:
            return
        if (await post(peer, payload, key)).status == 200:
            return


async def post_batch(peer, payloads):
    answers = [note_call(peer, payload, None) for payload in payloads]
    events = [{"payload": base64.b64encode(payload).decode()} for payload in payloads]
    body = json.dumps({"events": events}).encode()
    answer = await peer.ask("POST", "/v1/batch", body, {"Content-Type": "application/json"})
    results = answer.json().get("results") or [{"status": answer.status}] * len(payloads)
    for answered, result in zip(answers, results, strict=True):
        answered(result["status"], result)
    if answer.status == 200:
        peer.world.note("batch", results=[[r["status"], r.get("position")] for r in results])


async def load(peer):
    """Open-loop: calls go out at Poisson times whatever becomes of earlier ones."""
    world, dice = peer.world, random.Random(f"{peer.world.seed} load {peer.index}")
    while await asyncio.sleep(dice.expovariate(world.rate), True) and world.loaded:
        payload, choice = fresh_payload(world, dice), dice.random()
        if choice < 0.05:
            work = post_batch(peer, [payload] + [fresh_payload(world, dice) for _ in range(7)])
        elif choice < 0.5:
            work = post(peer, payload)
        else:
            work = post_with_key(peer, payload, dice.uniform(0, 40) if choice > 0.9 else 0)
        launch(world, work)


def launch(world, work):
    task = world.spawn(work)
    world.calls.add(task)
    task.add_done_callback(world.calls.discard)


async def keep_calls_open(peer):
    """Makes sure that a peer dies with keyed calls at every stage of their way."""
    world, dice = peer.world, random.Random(f"{peer.world.seed} {peer.world.events}")
    for _ in range(50):
        if peer.running():
            launch(world, post_with_key(peer, fresh_payload(world, dice, 100), 0))
            await asyncio.sleep(0.02)


async def read(peer, after, role, query=None, refusals=None):
    """Yields the items of one connection, and notes each."""
    world, reader = peer.world, None
    path = f"/v1/events?allow_gaps=true&{query or f'after={after}'}"
    async with aclosing(wire.lines(peer.address(), path, peer.token(), refusals)) as lines:
        async for line in lines:
            item = json.loads(line)
            if item["type"] not in ("event", "gap"):
                continue
            if reader is None:
                reader = next(NUMBERS)
                world.note("open", reader=reader, peer=peer.index, after=after, role=role)
            if item["type"] == "event":
                item["payload"] = digest_of_encoded(item["payload"])
                world.top = max(world.top, item["position"])
            item.pop("message", None)
            world.note(item.pop("type"), reader=reader, peer=peer.index, disk=peer.disk, **item)
            yield item


async def play(peer):
    """Follows the stream through every restart. It gives a bare position, unless that is refused."""
    world, state, refusals = peer.world, "", []
    while await asyncio.sleep(0.1, True):
        needs_place = any(it.json().get("error") == "checksum_needed" for it in refusals)
        if needs_place:
            world.note("bare_refused", peer=peer.index, position=peer.position)
            what = "a recovery or a trusted start explains why a bare position is refused"
            world.expect("complete", what, world.may_have_branched, True)
        query, refusals = f"after={peer.place}" if needs_place else None, []
        async with aclosing(read(peer, peer.position, "game", query, refusals)) as items:
            async for item in items:
                if item.get("reason") == "lost" and world.snapshot_every:
                    state = await load_snapshot(peer, item["through"])
                    break
                peer.position = item.get("position") or item.get("through") or peer.position
                peer.place = item.get("place", peer.place)
                if "payload" in item and world.snapshot_every:
                    state = next_state(state, item["payload"])
                    if peer.position % world.snapshot_every == 0:
                        body = snapshot_of(digest(b"forged") if peer.liar else state)
                        at = peer.place if world.may_have_branched else peer.position
                        world.spawn(peer.ask("PUT", f"/v1/snapshots/{at}", body))


async def load_snapshot(peer, at_least):
    while (answer := await peer.ask("GET", f"/v1/snapshot?at_least={at_least}")).status != 200:
        await asyncio.sleep(1)
    peer.position = int(answer.headers["murmuration-position"])
    peer.place = answer.headers["murmuration-place"]
    facts = {"position": peer.position, "at_least": at_least, "bytes": digest(answer.body)}
    peer.world.note("snapshot", peer=peer.index, **facts)
    return answer.body[:20].decode()


async def reread(peer, after=0, query=None, nap=None):
    """Reads as far as the peer's game has. A slow reader awaits `nap` after its first item."""

    async def whole(nap):
        async with aclosing(read(peer, after, "again", query)) as items:
            async for item in items:
                if nap:
                    nap = await nap and None
                if (item.get("position") or item.get("through") or 0) >= peer.position:
                    return True
        return False

    try:
        reached = await asyncio.wait_for(whole(nap), 240 if nap else 60)
    except asyncio.TimeoutError:
        reached = False
    peer.world.expect("complete", f"a second reading at peer {peer.index} ends", reached, True)


async def skim(peer):
    """Reads from the beginning for ten seconds, to record whatever a damaged peer serves."""

    async def everything():
        while await asyncio.sleep(0.5, True):
            async for _ in read(peer, 0, "again"):
                pass

    task = peer.world.spawn(everything())
    await peer.exits(10)
    task.cancel()
