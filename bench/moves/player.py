"""A player of `run.py`: `player.py TICKET FOLDER LISTEN ADVERTISE`."""

import sys
import time

from murmuration_peer import Peer, Session

ticket, folder, listen, advertise = sys.argv[1:]
game = Session(Peer.join(ticket, folder, listen=listen, advertise=advertise))
game.wait_until(lambda: game.is_ready)
print("ready", flush=True)
for _ in sys.stdin:
    start = time.monotonic()
    assert game.play("buy", 7, False).result().ok
    print((time.monotonic() - start) * 1000, flush=True)
