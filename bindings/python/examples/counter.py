"""A shared total, with the whole snapshot loop: python counter.py DIR [TICKET]

Each player adds 1 five times, and waits for a total of 10.
"""

import asyncio
import sys

from murmuration_peer import Desync, Event, LostGap, Peer, Refused

SNAPSHOT_EVERY = 4  # the same in every copy; a real game takes one in thousands


async def follow(peer: Peer) -> int:
    """Applies the stream to the total. Each turn of the loop starts from a snapshot."""
    needed = 0
    while True:
        snapshot = await asyncio.to_thread(peer.snapshot, needed)
        if not snapshot and needed:
            await asyncio.sleep(1)  # never play on past a gap
            continue
        total = int(snapshot.data) if snapshot else 0
        async for item in peer.events(snapshot.place if snapshot else 0):
            if isinstance(item, LostGap | Desync):
                needed = item.through if isinstance(item, LostGap) else item.position
                break
            if isinstance(item, Event):
                total += item.payload == b"add"
                if item.position % SNAPSHOT_EVERY == 0:
                    await save(peer, item, total)
                if total >= 10:
                    return total


async def save(peer: Peer, event: Event, total: int) -> None:
    state = b"%d" % total
    try:
        await asyncio.to_thread(peer.put_snapshot, event.place, state)
    except Refused as refusal:
        if refusal.code != "desync":  # the stream tells of that too
            raise


async def main(data_dir: str, ticket: str | None = None) -> None:
    listen = "127.0.0.1:0"  # leave this out to play with other machines
    if ticket:
        peer = await Peer.join_async(ticket, data_dir, listen=listen)
    else:
        peer = await Peer.host_async(data_dir, listen=listen)
        print(peer.ticket(), flush=True)
    async with peer:
        game = asyncio.create_task(follow(peer))
        await peer.live_async()
        await asyncio.gather(*(peer.publish("add") for _ in range(5)))
        print("total", await game)


asyncio.run(main(*sys.argv[1:]))
