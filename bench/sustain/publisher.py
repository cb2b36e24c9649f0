"""The Python publisher of `run.py`. It repeats whatever is refused, or unknown."""

import json
import sys
import time
from collections import deque

from murmuration_peer import Client, Peer, Publication, Refused, Unknown

kind, contact, rate, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])


def start() -> Peer | Client:
    if kind == "client":
        return Client.from_data_dir("data")
    return Peer("world", "data", join=[contact], listen="127.0.0.1:0")


def wait_until_live() -> None:
    while peer.status().state != "live":
        time.sleep(0.1)


def publish(number: int, key: str | None = None) -> None:
    calls.append((number, peer.publish(f"{number:0100}", key=key)))


def settle() -> None:
    for _ in range(len(calls)):
        if calls[0][1].state == "pending":
            break
        number, call = calls.popleft()
        try:
            call.result()
        except Refused:
            counts["refused"] += 1
            publish(number)
        except Unknown as unknown:
            counts["unknown"] += 1
            publish(number, unknown.key)


peer = start()
calls: deque[tuple[int, Publication]] = deque()
counts = {"sent": 0, "refused": 0, "unknown": 0}
wait_until_live()
time.sleep(10)
print("started", flush=True)
began = time.monotonic()
while counts["sent"] < rate * seconds:
    time.sleep(0.01)
    settle()
    while counts["sent"] < rate * min(time.monotonic() - began, seconds):
        publish(counts["sent"])
        counts["sent"] += 1
steady = {"open_at_crash": len(calls), "refused_before": counts["refused"]}
print("crash", flush=True)
if isinstance(peer, Peer):
    peer.stop()
    peer = start()
    wait_until_live()
while calls:
    time.sleep(0.1)
    settle()
print(json.dumps({**counts, **steady}), flush=True)
