#!/usr/bin/env python3
"""Holds a steady rate through each binding, crashes its peer at the end, and checks the stream.

    bench/sustain/run.py [--rate 4000] [--seconds 900] [PUBLISHER ...]

Each publisher has a world of its own, of two peers on loopback with the default settings, and they
all run side by side. One peer is the publisher's, embedded or a daemon. The other is the witness,
whose stream must hold each event exactly once. It prints one line of JSON for each publisher.

It needs Linux, MURMURATION set to the program, the Python package installed, the Node.js package
built in place, and for C# MURMURATION_DLL set to a `Murmuration.dll` with the C library beside it.
"""

import argparse
import base64
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
PROGRAM = os.environ.get("MURMURATION", "murmuration")
PUBLISHERS = ["python-peer", "python-client", "node-peer", "node-client", "csharp-peer"]


class Daemon:
    def __init__(self, folder: Path, name: str, *how: str) -> None:
        self.data = folder / name
        self.command = [PROGRAM, "run", f"--world={folder}/world", f"--data={self.data}", *how]
        self.start()

    def start(self) -> None:
        ports = ["--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"]
        self.process = subprocess.Popen([*self.command, *ports], stderr=subprocess.DEVNULL)
        file = self.data / "addresses.json"
        while not file.exists() or json.loads(file.read_text())["pid"] != self.process.pid:
            assert self.process.poll() is None, "the daemon has failed to start"
            time.sleep(0.05)
        self.addresses = json.loads(file.read_text())
        self.token = (self.data / "api-token").read_text().strip()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get(self, path: str) -> Any:
        token = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"http://{self.addresses['api']}{path}", headers=token)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)


class Witness(threading.Thread):
    """Reads a stream to the end of its peer. Each payload is a number."""

    def __init__(self, daemon: Daemon) -> None:
        super().__init__(daemon=True)
        self.stream = daemon.get("/v1/events?after=0&allow_gaps=true")
        self.numbers: list[int] = []
        self.by_minute: Counter[int] = Counter()
        self.start()

    def run(self) -> None:
        first_ms = None
        for line in self.stream:
            if line.endswith(b"\n") and (item := json.loads(line))["type"] == "event":
                first_ms = first_ms or item["time_ms"]
                self.by_minute[(item["time_ms"] - first_ms) // 60_000] += 1
                self.numbers.append(int(base64.b64decode(item["payload"])))


def command(publisher: str, folder: Path) -> list[str]:
    language, kind = publisher.split("-")
    if language == "python":
        return [sys.executable, str(HERE / "publisher.py"), kind]
    if language == "node":
        return ["node", str(HERE / "publisher.mjs"), kind]
    library = Path(os.environ["MURMURATION_DLL"]).resolve()
    program = folder / "publisher.exe"
    subprocess.run(["mcs", f"-r:{library}", f"-out:{program}", HERE / "Publisher.cs"], check=True)
    paths = [f"{name}={library.parent}" for name in ("MONO_PATH", "LD_LIBRARY_PATH")]
    return ["env", *paths, "mono", str(program)]


def usage(pid: int) -> tuple[int, float]:
    """A process's resident MiB, and its seconds of processor time."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20, seconds


def measure(publisher: str, rate: int, seconds: int) -> dict[str, Any]:
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        subprocess.check_output([PROGRAM, "world", "new", "--friends", "--out", folder / "world"])
        host = Daemon(folder, "witness", "--found")
        cleanup.callback(host.kill)
        witness, contact, daemon = Witness(host), host.addresses["contact"], None
        if publisher.endswith("client"):
            daemon = Daemon(folder, "data", "--join", contact)
            cleanup.callback(daemon.kill)
        words = [*command(publisher, folder), contact, str(rate), str(seconds)]
        game = subprocess.Popen(words, cwd=folder, stdout=subprocess.PIPE, text=True)
        cleanup.callback(game.kill)
        assert game.stdout and game.stdout.readline() == "started\n"
        watched = {"game": game.pid, **({"daemon": daemon.process.pid} if daemon else {})}
        began, samples = time.monotonic(), []
        for part in range(1, 6):
            time.sleep(max(began + seconds * part / 5 - 0.5 - time.monotonic(), 0))
            samples.append({name: usage(pid) for name, pid in watched.items()})
        assert game.stdout.readline() == "crash\n"
        if daemon:
            daemon.kill()
            daemon.start()
        counts = json.loads(game.stdout.readline())
        position = json.load(host.get("/v1/status"))["position"]
        give_up_at = time.monotonic() + 60
        while len(witness.numbers) < max(position, counts["sent"]) and time.monotonic() < give_up_at:
            time.sleep(0.1)
        minutes = [witness.by_minute[it] / 60 for it in range(seconds // 60)]
        return {
            "publisher": publisher,
            "seconds": seconds,
            **counts,
            "each_once": sorted(witness.numbers) == list(range(counts["sent"])),
            "in_order": witness.numbers == list(range(counts["sent"])),
            "slowest_minute_per_s": round(min(minutes, default=0)),
            **{f"{name}_mib": [it[name][0] for it in samples] for name in watched},
            **{f"{name}_cores": round(samples[-1][name][1] / seconds, 2) for name in watched},
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rate", type=int, default=4000, help="events of 100 bytes a second")
    parser.add_argument("--seconds", type=int, default=900)
    parser.add_argument("publishers", nargs="*", default=PUBLISHERS, help=", ".join(PUBLISHERS))
    args = parser.parse_args()
    with ThreadPoolExecutor(len(args.publishers)) as pool:
        reports = []
        for report in pool.map(lambda it: measure(it, args.rate, args.seconds), args.publishers):
            print(json.dumps(report), flush=True)
            reports.append(report)
    sys.exit(not all(report["each_once"] for report in reports))


if __name__ == "__main__":
    main()
