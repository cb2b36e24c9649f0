"""A game on a session. It makes moves until its input has a line, and prints what it is told as JSON."""

import json
import select
import sys

from murmuration_peer import Peer, Session


def say(kind: str, **fields: object) -> None:
    print(json.dumps([kind, fields]), flush=True)


world, data, listen, contacts, name = sys.argv[1:]
peer = Peer(world, data, listen=listen, join=contacts.split(), no_port_mapping=True)
game, count = Session(peer), 0
while True:
    if select.select([sys.stdin], [], [], 0.02)[0]:
        game.wait_until(lambda: game.is_ready and game.unsettled == 0)
        is_done = True
    else:
        is_done, count = False, count + 1
        say("move_tried", tag=f"{name} {count}", id=peer.id)
        game.moves.add(f"{name} {count}")
        say("move_made", tag=f"{name} {count}")
    for news in game.update():
        if news.type == "told":
            say("game_state", **news.value)
        elif news.outcome is not None and isinstance(news.value, list):
            kind = "move_turn" if news.type == "move" else "move_outcome"
            say(kind, tag=news.value[1], ok=news.outcome.ok, position=news.position)
        elif news.cause == "desync":
            say("game_desync", text=news.value)
    if is_done:
        say("game_done")
        sys.stdin.read()
        peer.stop()
        break
