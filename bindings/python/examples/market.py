"""A market with claims and sealed auctions: `market.py FOLDER` hosts, `market.py FOLDER TICKET` joins.

Type `claim PLOT`, `auction PLOT` or `bid PLOT COINS`.
"""

from pathlib import Path
from sys import argv, stdin
from threading import Thread

from murmuration_peer import Peer, Refused, Session, build_game

RULES = Path(__file__).parents[2] / "node/examples/market-rules.ts"


def show(game: Session) -> None:
    for news in game:
        if news.type in ("told", "waiting"):
            print(news.value)


if argv[2:]:
    peer = Peer.join(argv[2], argv[1])
else:
    peer = Peer.host(argv[1], {"presence": True, "game": build_game(RULES, "market.wasm")})
with Session(peer) as game:
    print("Friends join with", peer.ticket())
    Thread(target=show, args=[game]).start()
    for verb, *words in filter(None, map(str.split, stdin)):
        try:
            if verb == "bid":
                game.commit(words[0], int(words[1]))
            else:
                print(game.play(verb, *map(int, words)).result())
        except (Refused, IndexError, TypeError, ValueError) as error:
            print(error)
