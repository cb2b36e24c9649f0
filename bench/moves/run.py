#!/usr/bin/env python3
"""Times a move from its call to its outcome, among real members with default settings and a delay between them.

    bench/moves/run.py [--languages http] [--members 4 8] [--lone] [--round-trip-ms 40] [--seconds 60]

A language is http, rust, node, python, csharp, c or page. Each has one player, which is a member, or for a page a client
of the host. The host and any other members are daemons that play over HTTP. Every player makes a move, waits for its
outcome, and pauses for 60 ms on average. With --lone only the host votes.

It needs Linux, `unshare` and `ip`, and runs in a network namespace of its own. First run
`cargo build --release -p murmuration-cli -p murmuration-ffi -p murmuration-game --bins --lib --examples`,
and build or install the package of each other language that you name.
"""

import argparse
import fcntl
import http.client
import json
import multiprocessing
import os
import random
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# Every peer listens at the first address, and is known by the second.
NEAR, FAR = "10.0.0.1", "10.0.0.2"
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
MEAN_PAUSE_S = 0.06
WARM_UP_S = 3

# Makes a move, and returns its milliseconds.
Player = Callable[[], float]


def reflect(tun: int, delay_s: float) -> None:
    """Returns each packet after a delay. Swapping its addresses leaves its checksums right."""
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        wait = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([tun], [], [], wait)[0] and (packet := os.read(tun, 65536))[0] >> 4 == 4:
            queue.append((time.monotonic() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(tun, queue.popleft()[1])


def lay_network(delay_s: float) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN_NO_PI))
    for words in ("link set lo up", f"address add {NEAR}/24 dev far", "link set far up txqueuelen 10000"):
        subprocess.run(["ip", *words.split()], check=True)
    multiprocessing.get_context("fork").Process(target=reflect, args=(tun, delay_s), daemon=True).start()


def until(condition: Callable[[], object]) -> None:
    limit = time.monotonic() + 90
    while time.monotonic() < limit:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError("the world did not form")


class World:
    def __init__(self, built: Path, folder: Path, endings: ExitStack) -> None:
        self.built, self.folder, self.endings, self.port = built, folder, endings, 7000
        self.program = str(built / "murmuration")

    def spawn(self, words: list[str]) -> subprocess.Popen[str]:
        pipe, env = subprocess.PIPE, {"MURMURATION_LOG": "error", **os.environ, "LD_LIBRARY_PATH": str(self.built)}
        process = subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True, bufsize=1, env=env)
        self.endings.enter_context(process)
        # Node.js ends with its input, and closes its browser first.
        if words[0] != "node":
            self.endings.callback(process.kill)
        return process

    def place(self) -> tuple[str, str, str]:
        """A new peer's folder, and the addresses that it listens at and advertises."""
        self.port += 1
        return str(self.folder / str(self.port)), f"{NEAR}:{self.port}", f"{FAR}:{self.port}"

    def daemon(self, *words: str) -> tuple[Player, Callable[..., Any]]:
        data, listen, advertise = self.place()
        flags = ["--data", data, "--listen", listen, "--advertise", advertise, "--api", f"127.0.0.1:{self.port}"]
        self.spawn([self.program, *words, *flags, "--no-port-mapping", "--search-lan", "false"])
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)

        def ask(path: str, body: bytes | None = None) -> Any:
            token = Path(data, "api-token").read_text().strip()
            try:
                connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
                return json.load(connection.getresponse())
            except OSError:
                connection.close()
                raise

        def move() -> float:
            start = time.monotonic()
            outcome = ask("/v1/moves", b'["buy", 7, false]')
            assert outcome.get("ok"), outcome
            return (time.monotonic() - start) * 1000

        until(lambda: (ask("/v1/status").get("game") or {}).get("state") == "ready")
        return move, ask

    def command(self, language: str) -> list[str]:
        out = str(self.folder / language)
        if language == "c":
            library = ["-I", f"{ROOT}/crates/ffi/include", "-L", str(self.built), "-lmurmuration_ffi"]
            subprocess.run(["cc", "-O2", HERE / "player.c", *library, "-o", out], check=True)
        if language == "csharp":
            sources = [*ROOT.glob("bindings/csharp/Runtime/**/*.cs"), HERE / "Player.cs"]
            subprocess.run(["mcs", "-unsafe", "-optimize", "-nowarn:1691", *sources, f"-out:{out}"], check=True)
        return {
            "c": [out],
            "csharp": ["mono", out],
            "node": ["node", f"{HERE}/player.mjs"],
            "page": ["node", f"{ROOT}/bindings/browser/bench/player.js"],
            "python": [sys.executable, f"{HERE}/player.py"],
            "rust": [f"{self.built}/examples/player"],
        }[language]

    def player(self, language: str, invitation: str) -> Player:
        """A program prints a line once it is ready, and answers each line with the time of one move."""
        if language == "http":
            return self.daemon("join", invitation)[0]
        process = self.spawn([*self.command(language), invitation, *self.place()])
        lines, answers = process.stdin, process.stdout
        assert lines and answers and answers.readline(), f"{language} did not start"

        def move() -> float:
            lines.write("\n")
            return float(answers.readline())

        return move


def play(player: Player, seconds: float) -> list[float]:
    start, times = time.monotonic() + WARM_UP_S, []
    while (now := time.monotonic()) < start + seconds:
        taken = player()
        times += [taken] * (now >= start)
        time.sleep(random.expovariate(1 / MEAN_PAUSE_S))
    return times


def measure(options: argparse.Namespace, world: World, members: int, languages: list[str]) -> dict[str, list[float]]:
    module = str(world.folder / "land.wasm")
    subprocess.run(
        [world.program, "game", "build", ROOT / "bench/land.js", "--out", module], check=True, capture_output=True
    )
    flags = [
        "--gateway-listen",
        f"{NEAR}:7000",
        "--gateway-advertise",
        f"{FAR}:7000",
        *["--voters", "host"] * options.lone,
    ]
    host, ask = world.daemon("host", "--game", module, *flags)

    def invitation(language: str) -> str:
        words = ["status", "--data", str(world.folder / "7001"), "--link" if language == "page" else "--ticket"]
        return subprocess.check_output([world.program, *words], text=True).strip()

    guests = [it for it in languages if it != "page"]
    names = [*["http"] * (members - 1 - len(guests)), *languages]
    players = [host, *(world.player(it, invitation(it)) for it in names)]
    until(lambda: ask("/v1/status")["council"]["seats"] == (1 if options.lone else members))
    times: dict[str, list[float]] = {}
    with ThreadPoolExecutor(len(players)) as pool:
        for name, own in zip(["host", *names], pool.map(lambda it: play(it, options.seconds), players), strict=True):
            times.setdefault(name, []).extend(own)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--languages", nargs="+", default=["http"])
    parser.add_argument("--built", type=Path, default=ROOT / "target/release", help="the folder of the programs")
    parser.add_argument("--members", type=int, nargs="+", default=[4, 8])
    parser.add_argument("--lone", action="store_true")
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--inside"])
    lay_network(options.round_trip_ms / 2000)
    for members in options.members:
        # A client slows its world's tempo, so a page has a world to itself.
        guests = [it for it in options.languages if it != "page"]
        groups = [guests[at : at + members - 1] for at in range(0, len(guests), members - 1)]
        for languages in groups + [["page"]] * ("page" in options.languages):
            with tempfile.TemporaryDirectory() as folder, ExitStack() as endings:
                world = World(options.built.resolve(), Path(folder), endings)
                for name, times in measure(options, world, members, languages).items():
                    p50, p99, most = (sorted(times)[round(it * (len(times) - 1))] for it in (0.5, 0.99, 1))
                    print(
                        f"{members} members, {name}: p50 {p50:.0f}, p99 {p99:.0f}, most {most:.0f} ms of {len(times)}",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
