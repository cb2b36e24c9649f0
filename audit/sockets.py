"""A game that publishes over a WebSocket without waiting, so that its order is the peer's to keep."""

import asyncio
import base64
import json
import random
from contextlib import suppress

import client
import wire

RATE = 6
"""Calls a second, so that a publisher has parcels in most rounds."""
UPGRADE = {
    "Connection": "Upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Version": 13,
    "Sec-WebSocket-Key": base64.b64encode(bytes(16)).decode(),
}


def frame(message):
    """A text frame of 126 bytes or more, masked with zeros."""
    text = json.dumps(message).encode().ljust(126)
    return b"\x81\xfe" + len(text).to_bytes(2) + bytes(4) + text


async def hear(reader, open_calls):
    with suppress(*wire.FAILURES):
        while True:
            kind, size = await reader.readexactly(2)
            if size == 126:
                size = int.from_bytes(await reader.readexactly(2))
            text = await reader.readexactly(size)
            if kind == 0x81:
                result = json.loads(text)
                open_calls.pop(result["ref"])(result["status"], result)


async def converse(peer, dice, connection):
    world, (reader, writer) = peer.world, connection
    if (await wire.send(connection, "GET", "/v1/socket", peer.token() | UPGRADE, b""))[0] != 101:
        return
    socket, open_calls = next(client.NUMBERS), {}
    hearing = world.spawn(hear(reader, open_calls))
    while await asyncio.sleep(dice.expovariate(RATE), True) and world.loaded and not hearing.done():
        # Two of the middle size do not fit one parcel, and the largest goes in pieces.
        size = dice.choices([40, 700, 2_500], [70, 27, 3])[0]
        payload, ref = client.fresh_payload(world, dice, size), next(client.NUMBERS)
        open_calls[ref] = client.note_call(peer, payload, None)
        world.note("sent", socket=socket, payload=client.digest(payload))
        writer.write(frame({"type": "publish", "ref": ref, "payload": base64.b64encode(payload).decode()}))
    await world.until(lambda: hearing.done() or not open_calls, 15)
    for answered in open_calls.values():
        answered(wire.BROKEN, {})


async def load(peer):
    world, dice = peer.world, random.Random(f"{peer.world.seed} socket {peer.index}")
    world.calls.add(asyncio.current_task())
    while await asyncio.sleep(0.1, True) and world.loaded:
        with suppress(*wire.FAILURES):
            connection = await asyncio.open_connection(*peer.address())
            try:
                await converse(peer, dice, connection)
            finally:
                connection[1].close()
    world.calls.discard(asyncio.current_task())
