#!/usr/bin/env python3
"""Times chests among real daemons with default settings, from the call to the news of what a chest held.

    bench/chests.py target/release/murmuration [--members 1 2 3 7] [--rate 20] [--seconds 20] [--kill]

Chests are opened on a Poisson schedule, at the members in turn. The first chest, which elects the dealers, is timed
apart. With --kill, the last member opens none and is killed halfway. Every member must end with the same state.
The daemons use the loopback address, with no added delay.
"""

import argparse
import http.client
import json
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from join import Peer, until

RULES = """
import { Game } from "murmuration-peer";
export default class Chests extends Game {
  static moves = { open: ["integer"] };
  gold = 0;
  open(ctx, chest) { ctx.draw("opened", chest); }
  opened(ctx, chest) { this.gold += ctx.roll(100); ctx.tell(chest); }
}
"""


def listen(peer: Peer, moved: dict[int, float], opened: dict[int, float]) -> None:
    connection = http.client.HTTPConnection(peer.address, peer.port)
    token = (peer.folder / "api-token").read_text().strip()
    connection.request("GET", "/v1/news?after=0", headers={"Authorization": f"Bearer {token}"})
    try:
        for news in map(json.loads, connection.getresponse()):
            if news["type"] == "move":
                moved[news["value"][1]] = time.monotonic()
            elif news["type"] == "told":
                opened[news["value"]] = time.monotonic()
    except (OSError, http.client.HTTPException):
        pass


def spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    p50, p99, most = (1000 * ordered[int(it * (len(ordered) - 1))] for it in (0.5, 0.99, 1))
    return f"p50 {p50:.0f}, p99 {p99:.0f}, most {most:.0f} ms"


def measure(options: argparse.Namespace, module: str, peers: list[Peer]) -> str:
    host = peers[0].start("host", "--game", module)
    until(lambda: host.ask("/v1/status").get("state") == "live")
    ticket = subprocess.check_output([options.program, "status", "--data", host.folder, "--ticket"], text=True).strip()
    for peer in peers[1:]:
        peer.start("join", ticket)
    for peer in peers:
        until(lambda: (peer.ask("/v1/status").get("game") or {}).get("state") == "ready")  # noqa: B023
    until(lambda: host.ask("/v1/status")["council"]["seats"] == len(peers))
    movers = peers[:-1] if options.kill else peers
    heard: list[tuple[dict[int, float], dict[int, float]]] = [({}, {}) for _ in movers]
    for peer, times in zip(movers, heard, strict=True):
        threading.Thread(target=listen, args=(peer, *times), daemon=True).start()

    def open_chest(chest: int) -> None:
        until(lambda: movers[chest % len(movers)].ask("/v1/moves", json.dumps(["open", chest])).get("ok"))

    called = [time.monotonic()]
    open_chest(0)
    first = until(lambda: heard[0][1].get(0), 60) - called[0]
    count, due = int(options.rate * options.seconds), time.monotonic()
    with ThreadPoolExecutor(256) as pool:
        for chest in range(1, count + 1):
            due += random.expovariate(options.rate)
            time.sleep(max(0, due - time.monotonic()))
            called.append(due)
            pool.submit(open_chest, chest)
            if options.kill and chest == count // 2:
                peers[-1].process.kill()
    until(lambda: all(len(it[1]) == count + 1 for it in heard), 60)
    until(lambda: len({it.ask("/v1/state")["hash"] for it in movers}) == 1, 60)
    moves, chests = ([heard[it % len(movers)][kind][it] - called[it] for it in range(1, count + 1)] for kind in (0, 1))
    others = (host.position() - count - 1) / options.seconds
    return f"first {first:.1f} s; move {spread(moves)}; chest {spread(chests)}; {others:.0f} events of dealers a second"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--members", type=int, nargs="+", default=[1, 2, 3, 7])
    parser.add_argument("--rate", type=float, default=20)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--kill", action="store_true")
    options = parser.parse_args()
    for members in options.members:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "chests.js").write_text(RULES)
            module = str(folder / "chests.wasm")
            build = [options.program, "game", "build", folder / "chests.js", "--out", module]
            subprocess.run(build, check=True, capture_output=True)
            peers = [Peer([options.program], "127.0.0.1", folder / str(it)) for it in range(members)]
            try:
                print(f"{members} members: {measure(options, module, peers)}", flush=True)
            finally:
                for peer in filter(lambda it: hasattr(it, "process"), peers):
                    peer.process.kill()
                    peer.process.wait()


if __name__ == "__main__":
    main()
