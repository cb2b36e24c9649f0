"""Obeys the lines that `make.mjs` describes."""

import sys
from threading import Thread

from murmuration_peer import Game, Illegal, Peer, Record, Session, move


class Unit(Record):
    def __init__(self):
        self.at = (1, 2)


class Market(Game):
    def __init__(self):
        self.land, self.bids, self.counted, self.expired = {}, {}, 0, []
        self.odd = {
            "bytes": b"\x01\xff",
            "set": {3, 1},
            "units": {(0, 1): Unit()},
            "mixed": {1: "number", "1": "text"},
            "dollar": {"$": 5},
            "large": 2**64 + 1,
        }

    @move
    def claim(self, ctx, plot: int):
        if plot in self.land:
            raise Illegal("taken")
        self.land[plot] = ctx.account

    @move
    def lease(self, ctx, plot: int, ms: int):
        ctx.after(ms, self.expire, (plot,))

    def expire(self, ctx, plots):
        del self.land[plots[0]]
        self.expired.append(plots[0])

    @move
    def auction(self, ctx, name: int, commit_ms: int, reveal_ms: int):
        ctx.showdown(str(name), commit_ms, reveal_ms, self.close)

    def close(self, ctx):
        self.bids.update(ctx.revealed.values)

    @move
    def count(self, ctx):
        self.counted += 1


with Peer("world", "peer", found=True, listen="127.0.0.1:0", no_port_mapping=True) as peer:
    game = Session(peer, Market)
    Thread(target=list, args=[game], daemon=True).start()
    for verb, name, *words in map(str.split, sys.stdin):
        if verb == "play":
            game.play(name, *map(int, words)).result()
        elif verb == "commit":
            game.commit(name, int(words[0]))
        else:
            game.close()
            game = Session(peer, Market)
            game.play(name)
            game.close()
        print("done", flush=True)
