"""A game that asks what became of its idempotency keys, and believes the answer."""

import asyncio
import random
import time

import client
from wire import UNSENT

SHARE = 0.25
"""Its calls, as a share of the other game's, which they come on top of."""


async def look_up(peer, key):
    world, (payload, after) = peer.world, peer.keys[key]
    facts = {"asked": round(time.monotonic() - world.epoch, 4), "run": peer.runs, "after": after}
    answer = await peer.ask("GET", f"/v1/keys/{key}?after={after}")
    if answer.status != 200:
        return None
    world.note("lookup", peer=peer.index, payload=payload, **facts, **answer.json())
    return answer.json()["fate"]


async def post_and_ask(peer, payload, repeats):
    """After an unknown call it asks, or repeats the call, until it has any definite answer."""
    world, key = peer.world, client.digest(payload)
    status = (await client.post(peer, payload, key)).status
    if status not in client.UNKNOWN:
        return status == UNSENT or await look_up(peer, key)
    while await asyncio.sleep(0.5, True) and peer in world.peers:
        if repeats:
            is_settled = (await client.post(peer, payload, key)).status not in (UNSENT, *client.UNKNOWN)
        else:
            is_settled = await look_up(peer, key) in ("delivered", "never")
        if is_settled:
            return world.note("settled", payload=key)


async def load(peer):
    world, dice = peer.world, random.Random(f"{peer.world.seed} keys {peer.index}")
    while await asyncio.sleep(dice.expovariate(world.rate * SHARE), True) and world.loaded:
        payload = client.fresh_payload(world, dice, 100)
        client.launch(world, post_and_ask(peer, payload, dice.random() < 0.3))


async def keep_calls_open(peer):
    """Makes sure that a fault meets calls of both games at every stage of their way."""
    world = peer.world
    world.spawn(client.keep_calls_open(peer))
    dice = random.Random(f"{world.seed} keys {world.events}")
    for number in range(50):
        client.launch(world, post_and_ask(peer, client.fresh_payload(world, dice, 100), number % 3 == 0))
        await asyncio.sleep(0.02)


async def look_up_some(peer):
    """The fates of keys from all through the trial, and of one that was never used."""
    used = list(peer.keys)
    peer.keys["unused"] = ("nothing", peer.position)
    return {await look_up(peer, key) for key in ["unused", *used[:: len(used) // 100 + 1]]}


async def review(peer):
    """In a calm world, every key has a definite fate."""
    fates = await look_up_some(peer)
    unclear = sorted(map(str, fates - {"delivered", "never"}))
    peer.world.expect("keys", f"unclear fates at peer {peer.index}", unclear, [])
