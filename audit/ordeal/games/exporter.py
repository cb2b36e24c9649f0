"""An exporter on a session. It prints the news after a cursor as JSON, until its input ends."""

import json
import select
import sys

from murmuration_peer import Peer, Session

world, data, listen, contacts, cursor = sys.argv[1:]
peer = Peer(world, data, listen=listen, join=contacts.split(), no_port_mapping=True)
game = Session(peer, after=cursor)
while True:
    if select.select([sys.stdin], [], [], 0.02)[0]:
        if not sys.stdin.readline():
            break
        print(json.dumps(["game_done", {}]), flush=True)
    for news in filter(lambda it: it.cursor, game.update()):
        fields = {"type": news.type, "cursor": news.cursor, "value": news.value}
        if news.outcome is not None:
            fields |= {"position": news.position, "ok": news.outcome.ok}
        print(json.dumps(["news", fields]), flush=True)
peer.stop()
