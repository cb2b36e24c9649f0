"""A market with claims and sealed auctions: `market.py FOLDER` hosts, `market.py FOLDER TICKET` joins.

Type `claim PLOT`, `auction PLOT` or `bid PLOT COINS`.
"""

from sys import argv, stdin
from threading import Thread

from murmuration_peer import Context, Game, Illegal, Peer, Refused, Session, move


class Market(Game):
    PRICE, BIDDING_MS = 10, 4000

    def __init__(self) -> None:
        self.coins: dict[str, int] = {}
        self.land: dict[int, str] = {}
        self.for_sale: set[int] = set()

    def joined(self, ctx: Context) -> None:
        self.coins.setdefault(ctx.account, 100)

    @move
    def claim(self, ctx: Context, plot: int) -> None:
        if plot in self.land or self.coins[ctx.account] < self.PRICE:
            raise Illegal("that plot is taken, or too dear")
        self.coins[ctx.account] -= self.PRICE
        self.land[plot] = ctx.account
        ctx.tell(f"{ctx.account[:4]} claims plot {plot}")

    @move
    def auction(self, ctx: Context, plot: int) -> None:
        if self.land.get(plot) != ctx.account or plot in self.for_sale:
            raise Illegal("that plot is not yours to sell")
        self.for_sale.add(plot)
        ctx.showdown(str(plot), self.BIDDING_MS, self.BIDDING_MS, self.close, plot)
        ctx.tell(f"plot {plot} is for sale")

    def close(self, ctx: Context, plot: int) -> None:
        assert ctx.revealed
        self.for_sale.remove(plot)
        bids = [(bid, who) for who, bid in ctx.revealed.values.items() if type(bid) is int]
        if bids := [(bid, who) for bid, who in bids if 0 < bid <= self.coins[who]]:
            bid, winner = max(bids)
            self.coins[winner] -= bid
            self.coins[self.land[plot]] += bid
            self.land[plot] = winner
            ctx.tell(f"{winner[:4]} buys plot {plot} for {bid}")


def show(game: Session[Market]) -> None:
    for news in game:
        if news.type in ("told", "waiting"):
            print(news.value)


peer = Peer.join(argv[2], argv[1]) if argv[2:] else Peer.host(argv[1], {"presence": True})
with Session(peer, Market) as game:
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
