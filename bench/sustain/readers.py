#!/usr/bin/env python3
"""Measures what live readers cost a daemon, and how they delay its calls.

    bench/sustain/readers.py [--readers 500] [--rate 2000] [--calls 10] [--seconds 30]

Two daemons form a world on loopback. One publishes `rate` events of 100 bytes a second. The other
is measured: it serves the readers, and takes `calls` single events a second. It needs Linux, and
MURMURATION set to the program.
"""

import argparse
import base64
import http.client
import json
import resource
import selectors
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from run import PROGRAM, Daemon, usage


def poster(daemon: Daemon, path: str, body: bytes) -> Callable[[], float]:
    """A function that posts on its thread's connection, and returns how long that took."""
    local = threading.local()

    def post() -> float:
        if not hasattr(local, "link"):
            local.link = http.client.HTTPConnection(daemon.addresses["api"])
        began = time.monotonic()
        local.link.request("POST", path, body, {"Authorization": f"Bearer {daemon.token}"})
        with local.link.getresponse() as answer:
            answer.read()
            return time.monotonic() - began if answer.status == 200 else float("inf")

    return post


def repeat(post: Callable[[], float], per_s: int, seconds: int) -> list[float]:
    with ThreadPoolExecutor(1000) as pool:
        began, calls = time.monotonic(), []
        for number in range(per_s * seconds):
            time.sleep(max(began + number / per_s - time.monotonic(), 0))
            calls.append(pool.submit(post))
        return sorted(call.result() for call in calls)


def read(daemon: Daemon, readers: int, seconds: int) -> list[int]:
    """Follows so many streams, and returns how many bytes each has had."""
    host, port = daemon.addresses["api"].split(":")
    request = f"GET /v1/events?after=0&allow_gaps=true&access_token={daemon.token} HTTP/1.1\r\nHost: {host}\r\n\r\n"
    links, counts, buffer = selectors.DefaultSelector(), [0] * readers, bytearray(1 << 20)
    for number in range(readers):
        link = socket.create_connection((host, int(port)))
        link.sendall(request.encode())
        links.register(link, selectors.EVENT_READ, (number, link))
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for key, _ in links.select(0.1):
            counts[key.data[0]] += key.data[1].recv_into(buffer)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    for name, default in {"readers": 500, "rate": 2000, "calls": 10, "seconds": 30}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as cleanup, ThreadPoolExecutor() as pool:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        subprocess.check_output([PROGRAM, "world", "new", "--friends", "--out", folder / "world"])
        source = Daemon(folder, "source", "--found")
        cleanup.callback(source.kill)
        daemon = Daemon(folder, "measured", "--join", source.addresses["contact"])
        cleanup.callback(daemon.kill)
        while not json.load(daemon.get("/v1/status"))["council"]["seated"]:
            time.sleep(0.1)
        events = [{"payload": base64.b64encode(bytes(100)).decode()}] * (args.rate // 20)
        batch = poster(source, "/v1/batch", json.dumps({"events": events}).encode())
        before = usage(daemon.process.pid)[1]
        load = pool.submit(repeat, batch, 20, args.seconds)
        reading = pool.submit(read, daemon, args.readers, args.seconds + 2)
        times = repeat(poster(daemon, "/v1/events", bytes(100)), args.calls, args.seconds)
        mib, after = usage(daemon.process.pid)
        load.result()
        report = {
            **vars(args),
            "events": json.load(daemon.get("/v1/status"))["position"],
            "call_ms": [round(it * 1000, 0) for it in (times[len(times) // 2], times[-1])],
            "reader_mb": [round(end(reading.result()) / 1e6, 1) for end in (min, max)],
            "percent_of_a_core": round(100 * (after - before) / args.seconds, 2),
            "mib": mib,
        }
        print(json.dumps(report))


if __name__ == "__main__":
    main()
