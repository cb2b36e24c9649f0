"""Times a session: `load.py PLOTS final|predicted`. `crates/game/examples/load.rs` describes the load."""

import sys
import tempfile
import time
from pathlib import Path

from murmuration_peer import Peer, Session, Settings, build_game

PLOTS, PREDICTS = int(sys.argv[1]), sys.argv[2] == "predicted"


def host(folder: str) -> Peer:
    rules = Path(__file__).with_name("land.js")
    settings: Settings = {"game": build_game(rules, Path(folder, "land.wasm"))}
    return Peer.host(Path(folder, "data"), settings, listen="127.0.0.1:0")


with tempfile.TemporaryDirectory() as folder, Session(host(folder)) as game:
    for first in range(0, PLOTS, 1000):
        while not game.moves.survey(first, min(first + 1000, PLOTS)).result():
            time.sleep(0.1)  # its allowance is spent
    game.update()
    start, made, frames = time.monotonic(), 0, []
    while made < 20_000 or game.unsettled:
        frame = time.monotonic()
        while made < min((frame - start) * 2000, 20_000):
            game.moves.buy(made * 7919 % PLOTS, made % 10 == 0)
            made += 1
        game.update()
        assert (game.predicted if PREDICTS else game.state).plots[made * 7919 % PLOTS].owner
        frames.append((time.monotonic() - frame) * 1000)
        time.sleep(max(0, 16 - frames[-1]) / 1000)
    assert sum(it.price for it in game.state.plots.values()) == 18_000
    p99, seconds = sorted(frames)[len(frames) * 99 // 100], time.monotonic() - start
    print(
        f"{sum(frames) / 20:.0f} us a move, frames p99 {p99:.0f} ms, max {max(frames):.0f} ms, {seconds:.1f} s"
    )
