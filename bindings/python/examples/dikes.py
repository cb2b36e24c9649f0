"""Dikes, in which friends hold eight dikes against the sea: dikes.py DIR [TICKET]

`build N` raises a dike, and `watch N` secretly guards it from the next tide on. At each tide a
storm lowers one dike, unless somebody guards it. The Node.js package's `dikes.ts` is the same game.
"""

import json
import re
import sys
import threading
import time
from concurrent.futures import Future
from typing import Any

from murmuration_peer import (
    Desync,
    Event,
    Likely,
    Lost,
    LostGap,
    MurmurationError,
    Peer,
    Presence,
    Refused,
    Revealed,
    Showdown,
    Time,
)

TIDE_MS = 8000
SNAPSHOT_EVERY = 5  # the same in every copy; a busy game takes one in thousands
NEW = b'{"dikes":[2,2,2,2,2,2,2,2],"opened_at":0,"players":0,"position":0,"tide":0}'
BUILD = re.compile(rb"build ([0-7])")
watched = "0"  # this player's secret, and so no part of the world


def say(text: object) -> None:
    print(f"{text}\n", end="", flush=True)  # in one piece, since several threads speak


def encode(world: dict[str, Any]) -> str:
    """The same text as `JSON.stringify` makes of it."""
    return json.dumps(world, sort_keys=True, separators=(",", ":"))


def play(peer: Peer, world: dict[str, Any]) -> int | None:
    """Applies the stream. If it cannot go on, it returns the position of the snapshot it needs."""
    stream = peer.events(world["position"])

    def await_tide() -> Future[Revealed]:
        start = world["tide"] * TIDE_MS
        stream.wake_at(start + TIDE_MS)
        terms = Showdown("storm", world["opened_at"], start + TIDE_MS // 2, start + TIDE_MS)
        return peer.commit_reveal(terms, watched)

    storm = await_tide()
    for item in stream:
        if isinstance(item, LostGap):
            return item.through
        if isinstance(item, Desync):
            say("This copy differs from the world's, and loads that.")
            return item.position
        if isinstance(item, Time):
            result = storm.result()
            face = result.roll(8)
            if face and str(face - 1).encode() not in result.values.values():
                world["dikes"][face - 1] = max(0, world["dikes"][face - 1] - 1)
            world["tide"], world["opened_at"] = world["tide"] + 1, world["position"]
            say(f"{len(result.values)} kept watch: {encode(world)}")
            storm = await_tide()
        elif isinstance(item, Presence | Event):
            if isinstance(item, Presence):
                world["players"] += 1 if item.joined else -1
            elif move := BUILD.fullmatch(item.payload):
                world["dikes"][int(move[1])] += 1
                say(f"{item.broadcaster[:4]} has raised dike {int(move[1])}")
            world["position"] = item.position
            if item.position % SNAPSHOT_EVERY == 0:
                try:
                    peer.put_snapshot(item.position, encode(world).encode())
                except Refused:
                    pass  # if the reason is a desync, the stream says so too
    return None


def follow(peer: Peer) -> None:
    needed: int | None = 0
    while needed is not None:
        try:
            snapshot = peer.snapshot(needed)
            if snapshot or needed == 0:
                needed = play(peer, json.loads(snapshot.data if snapshot else NEW))
            else:
                time.sleep(1)  # never play on past a gap
        except Lost as lost:
            needed = lost.through
        except Refused as end:  # such as `too_old`; the message says what to do
            return say(end)


def show_guesses(peer: Peer) -> None:
    for guess in peer.tentative():
        if isinstance(guess, Likely) and BUILD.fullmatch(guess.payload):
            say(f"{guess.broadcaster[:4]} seems to be building")


def show_states(peer: Peer) -> None:
    for change in peer.states():
        say(f"({change.state}: {change.reason})")


HERE = "127.0.0.1:0"  # leave `listen` out to play with other machines
if len(sys.argv) > 2:
    peer = Peer.join(sys.argv[2], sys.argv[1], rules="dikes 1", listen=HERE)
else:
    peer = Peer.host(sys.argv[1], {"presence": True}, rules="dikes 1", listen=HERE)
with peer:
    say("Type `build N`, `watch N`, `invite`, or a fresh ticket. Ctrl-D quits.")
    for task in (follow, show_guesses, show_states):
        threading.Thread(target=task, args=[peer], daemon=True).start()
    for line in map(str.strip, sys.stdin):
        try:
            if line == "invite":
                say(peer.ticket())
            elif line.startswith("murm"):
                peer.use_ticket(line)
            elif line.startswith("watch "):
                watched = line.removeprefix("watch ")
            else:
                peer.publish(line).result(timeout=5)
        except MurmurationError as error:
            say(f"Not now: {error}")
