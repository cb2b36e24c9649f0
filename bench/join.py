#!/usr/bin/env python3
"""Times joining a world at several ages, from starting `murmuration join` to the outcome of a first move.

    bench/join.py target/release/murmuration [--events 1000000 10000000] [--repeats 3]

The world has 20 MB of state, a host and a second server. Each player has a line of 50 Mbit/s, with no added delay.
A newcomer has the ticket that the host first printed. A returning player has missed the history since the last age,
or else 100,000 events, in which a hundredth of the plots have changed at random. History is empty events, which are
cheap to make, and ends in real moves. Each player's state is compared with the host's.

It needs Linux, `unshare`, `nsenter`, `ip` and `tc`, and about 500 MB of memory for each ten million events.
"""

import argparse
import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PLOTS = 200_000
# The deeds do not compress, and an entry with its key takes about 100 bytes of a snapshot.
RULES = """
import { Game } from "murmuration-peer";
export default class Land extends Game {
  static moves = { buy: ["integer"] };
  static tables = ["plots"];
  plots = {};
  start() {
    let noise = 1;
    const word = () => (noise = (noise * 48271) % 2147483647).toString(36).padStart(6, "0");
    for (let plot = 0; plot < PLOTS; plot++) {
      this.plots[plot] = { deed: word() + word() + word() + word() + "-".repeat(52), price: 0 };
    }
  }
  buy(ctx, plot) {
    this.plots[plot].price += 7;
  }
}
""".replace("PLOTS", str(PLOTS))
SERVERS, PLAYERS = "10.0.0.1", "10.0.0.2"


def until(condition: Callable[[], Any], seconds: float = 600) -> Any:
    limit = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > limit:
            raise TimeoutError(f"waited {seconds} s in vain")
        time.sleep(0.02)
    return found


class Peer:
    count = 0

    def __init__(self, command: list[str], address: str, folder: Path) -> None:
        Peer.count += 1
        self.command, self.address, self.folder, self.port = command, address, folder, 7000 + Peer.count

    def start(self, *words: str) -> "Peer":
        address = f"{self.address}:{self.port}"
        flags = ["--data", str(self.folder), "--listen", address, "--api", address, "--no-port-mapping"]
        flags += ["--search-lan", "false", "--gateway=false"]
        with open(f"{self.folder}.log", "a") as log:
            self.process = subprocess.Popen([*self.command, *words, *flags], stdout=log, stderr=log)
        return self

    def ask(self, path: str, body: str | None = None) -> dict[str, Any]:
        """The answer, which is empty if the call has failed."""
        connection = http.client.HTTPConnection(self.address, self.port, timeout=60)
        try:
            token = (self.folder / "api-token").read_text().strip()
            connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
            reply = connection.getresponse()
            return dict(json.load(reply)) if reply.status == 200 else {}
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def buy(self, plot: int) -> None:
        until(lambda: self.ask("/v1/moves", json.dumps(["buy", plot])).get("ok"))

    def position(self) -> int:
        return int(self.ask("/v1/status")["position"])

    def leave(self) -> None:
        self.process.terminate()
        self.process.wait()


def age(host: Peer, events: int, moves: list[int]) -> None:
    """Takes the world to so many events, with a move on each of these plots at the end."""
    batch = json.dumps({"events": [{"payload": ""}] * 1000})

    def fill(_: int) -> None:
        while host.position() < events - len(moves):
            host.ask("/v1/batch", batch)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(fill, range(16)))
    with ThreadPoolExecutor(200) as pool:
        list(pool.map(host.buy, moves))
    until(lambda: (it := host.ask("/v1/status"))["sealed_snapshot"] == [None, *it["snapshots"]][-1])


def time_first_move(player: Peer, host: Peer, *words: str) -> str:
    position, began = host.position(), time.monotonic()
    player.start("join", *words)
    until(lambda: (player.ask("/v1/status").get("game") or {}).get("position", 0) >= position)
    current = time.monotonic() - began
    player.buy(0)
    seconds, status = time.monotonic() - began, player.ask("/v1/status")

    def both() -> list[dict[str, Any]] | None:
        states = [it.ask("/v1/state?path=plots/0") for it in (player, host)]
        return states if states[0]["position"] == states[1]["position"] else None

    own, hosts = until(both)
    assert own["hash"] == hosts["hash"], "the states differ"
    player.leave()
    replayed = status["position"] - max([0, *(it["position"] for it in status["snapshots"])])
    megabytes = status["totals"]["received_bytes"] / 1e6
    return f"{seconds:.1f} s (state after {current:.1f} s, {megabytes:.1f} MB, {replayed} events after its snapshot)"


def lay_line() -> list[str]:
    """Makes the players' network, and returns the words that run a program there."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    subprocess.run(f"ip link add name near type veth peer name far netns {holder.pid}".split(), check=True)
    for prefix, end, address in [([], "near", SERVERS), (inside, "far", PLAYERS)]:
        script = f"ip link set lo up && ip addr add {address}/24 dev {end} && ip link set {end} up"
        script += f" && tc qdisc add dev {end} root tbf rate 50mbit burst 32k latency 100ms"
        subprocess.run([*prefix, "sh", "-c", script], check=True)
    return inside


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda it: str(Path(it).resolve()))
    parser.add_argument("--events", type=int, nargs="+", default=[1_000_000, 10_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--keep", type=Path, help="a folder for the players' data, and for all logs")
    options = parser.parse_args()
    if os.getpid() != 1:
        box = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp(box[0], [*box, sys.executable, *sys.argv])
    # The servers write a snapshot for every 32,000 events, so they keep their data in memory.
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    memory, on_line, program = Path("/dev/shm"), lay_line(), options.program
    (memory / "land.js").write_text(RULES)
    build = [program, "game", "build", memory / "land.js", "--out", memory / "land.wasm"]
    subprocess.run(build, check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory() as temporary:
        disk = options.keep or Path(temporary)
        host = Peer([program], SERVERS, memory / "host").start("host", "--game", str(memory / "land.wasm"))
        until(lambda: host.ask("/v1/status").get("state") == "live")
        ticket = host.ask("/v1/ticket")["ticket"]
        Peer([program], SERVERS, memory / "server").start("join", ticket)
        returner = Peer([*on_line, program], PLAYERS, disk / "returner")
        try:
            age(host, 100_000, [0])
            time_first_move(returner, host, ticket)
            for events in options.events:
                for repeat in range(options.repeats):
                    age(host, max(events, host.position() + 100_000), random.sample(range(PLOTS), PLOTS // 100))
                    newcomer = Peer([*on_line, program], PLAYERS, disk / f"newcomer-{events}-{repeat}")
                    print(f"{host.position():>11,} events: returning", time_first_move(returner, host), flush=True)
                    print(f"{'':>19} newcomer ", time_first_move(newcomer, host, ticket), flush=True)
                    shutil.rmtree(newcomer.folder)
            status = host.ask("/v1/status")
            print(
                f"The snapshot has {status['sealed_snapshot']['bytes']:,} bytes, and the log {status['retained_bytes']:,}."
            )
        finally:
            for log in memory.glob("*.log"):
                shutil.copy(log, disk)


if __name__ == "__main__":
    main()
