#!/usr/bin/env python3
"""Times the replay of a peer that was away, and the calls at a peer that serves it.

    bench/sustain/catch_up.py [--events 1000000] [--rate 20000]

Four daemons run on loopback, in a world whose byte limits are raised so that the log fills quickly. One is
killed, the others publish events of 100 bytes, and it is started again. It needs MURMURATION set to the program.
"""

import argparse
import base64
import http.client
import json
import os
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from run import PROGRAM, Daemon

BATCH = 200


def status(daemon: Daemon) -> Any:
    return json.load(daemon.get("/v1/status"))


def publish(daemon: Daemon, count: int) -> float:
    """Publishes a batch, and returns how many milliseconds that took."""
    events = [{"payload": base64.b64encode(os.urandom(100)).decode()} for _ in range(count)]
    began = time.monotonic()
    with closing(http.client.HTTPConnection(daemon.addresses["api"])) as link:
        link.request("POST", "/v1/batch", json.dumps({"events": events}), {"Authorization": f"Bearer {daemon.token}"})
        link.getresponse().read()
    return (time.monotonic() - began) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--events", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=20_000, help="events a second while the peer is away")
    args = parser.parse_args()
    with ExitStack() as cleanup, ThreadPoolExecutor(32) as pool:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        limits = ["--publisher-bytes-per-s=2000000", "--capacity-bytes-per-s=8000000"]
        subprocess.check_output([PROGRAM, "world", "new", "--friends", "--out", folder / "world", *limits])
        peers = [Daemon(folder, "0", "--found", "--no-port-mapping")]
        cleanup.callback(lambda: [it.kill() for it in peers])  # type: ignore[func-returns-value]
        peers += [Daemon(folder, name, "--join", peers[0].addresses["contact"], "--no-port-mapping") for name in "123"]
        while any(status(it)["cause"] != "publishing" for it in peers):
            time.sleep(0.1)
        server, absent = peers[0], peers[3]
        absent.kill()
        while status(server)["position"] < args.events:
            batches = [pool.submit(publish, peers[it % 3], BATCH) for it in range(max(args.rate // BATCH // 10, 1))]
            time.sleep(0.09)
            batches[0].result()
        calm = [publish(server, 1) for _ in range(30)][10:]
        goal, began = status(server)["position"], time.monotonic()
        absent.start()
        calls = []
        while status(absent)["position"] < goal:
            calls.append(pool.submit(publish, server, 1))
            time.sleep(0.05)
        seconds = time.monotonic() - began
        serving = [it.result() for it in calls]
        report = {"events": goal, "seconds": round(seconds, 2), "events_per_s": round(goal / seconds)}
        for name, times in ("calm", calm), ("serving", serving):
            report |= {f"{name}_median_ms": round(statistics.median(times)), f"{name}_max_ms": round(max(times))}
        print(json.dumps(report))


if __name__ == "__main__":
    main()
