"""Times a session: `load.py PLOTS final|predicted`. `crates/game/examples/load.rs` describes the load."""

import sys
import tempfile
import time

from murmuration_peer import Context, Game, Illegal, Peer, Session, move

PLOTS, PREDICTS = int(sys.argv[1]), sys.argv[2] == "predicted"


class Land(Game):
    def start(self, ctx: Context) -> None:
        self.plots: dict[int, dict[str, int | str]] = {
            it: {"owner": "nobody", "price": 0} for it in range(PLOTS)
        }

    @move
    def buy(self, ctx: Context, plot: int, is_bad: bool) -> None:
        self.plots[plot]["owner"] = ctx.account[:8]
        self.plots[plot]["price"] = int(self.plots[plot]["price"]) + 1
        if is_bad:
            raise Illegal("no")


with (
    tempfile.TemporaryDirectory() as folder,
    Session(Peer.host(folder, listen="127.0.0.1:0"), Land) as game,
):
    game.wait_until(lambda: game.is_ready and (not PREDICTS or game.predicted))
    start, made, frames = time.monotonic(), 0, []
    while made < 20_000 or game.unsettled:
        frame = time.monotonic()
        while made < min((frame - start) * 2000, 20_000):
            game.moves.buy(made * 7919 % PLOTS, made % 10 == 0)
            made += 1
        game.update()
        assert not PREDICTS or game.predicted
        frames.append((time.monotonic() - frame) * 1000)
        time.sleep(max(0, 16 - frames[-1]) / 1000)
    assert sum(int(it["price"]) for it in game.state.plots.values()) == 18_000
    p99, seconds = sorted(frames)[len(frames) * 99 // 100], time.monotonic() - start
    print(
        f"{sum(frames) / 20:.0f} us a move, frames p99 {p99:.0f} ms, max {max(frames):.0f} ms, {seconds:.1f} s"
    )
