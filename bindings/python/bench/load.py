"""Times a session: `load.py PLOTS final|predicted|patch MODULE`. `bench/games.sh` runs it."""

import sys
import tempfile
import time
from pathlib import Path

from murmuration_peer import Peer, Session

PLOTS, PREDICTS = int(sys.argv[1]), sys.argv[2] == "predicted"
PATCH_AT = 10_000 if sys.argv[2] == "patch" else None

with (
    tempfile.TemporaryDirectory() as folder,
    Session(Peer.host(folder, {"game": sys.argv[3]}, listen="127.0.0.1:0")) as game,
):
    game.wait_until(lambda: game.is_ready)
    patch = None
    start, made, frames = time.monotonic(), 0, []
    while made < 20_000 or game.unsettled:
        frame = time.monotonic()
        while made < min((frame - start) * 2000, 20_000):
            game.moves.buy(made * 7919 % PLOTS, made % 10 == 0)
            made += 1
            if made == PATCH_AT:
                patch = game.activate(Path(folder, "world.toml.owner-key"), sys.argv[3])
        game.update()
        assert (game.predicted if PREDICTS else game.state).plots[made * 7919 % PLOTS].owner
        frames.append((time.monotonic() - frame) * 1000)
        time.sleep(max(0, 16 - frames[-1]) / 1000)
    assert patch is None or patch.result().ok
    assert sum(it.price for it in game.state.plots.values()) == 18_000
    p99, seconds = sorted(frames)[len(frames) * 99 // 100], time.monotonic() - start
    print(
        f"{sum(frames) / 20:.0f} us a move, frames p99 {p99:.0f} ms, max {max(frames):.0f} ms, {seconds:.1f} s"
    )
