"""Ctrl-C, wherever in the package it comes, takes no item from a stream."""

import random
import signal
import time
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
from conftest import Daemon

from murmuration_peer import Event, Peer


def read_under_interrupts(source: Any, polls: bool = False, only_in: str = "") -> None:
    wanted = sorted(it.result(120).position for it in [source.publish("x") for _ in range(2000)])
    stream, dice, deadline = source.events(), random.Random(1), time.monotonic() + 120
    is_armed, is_reading, positions = False, True, [0]

    def interrupt(_: int, frame: FrameType | None) -> None:
        nonlocal is_armed
        is_armed = False
        file = frame.f_code.co_filename if frame else __file__
        if is_reading and file not in (__file__, random.__file__) and only_in in file:
            raise KeyboardInterrupt

    before = signal.signal(signal.SIGALRM, interrupt)
    try:
        while positions[-1] < wanted[-1] and time.monotonic() < deadline:
            try:
                for item in stream.poll() if polls else [next(stream)]:
                    positions += [item.position] if isinstance(item, Event) else []
                    if not is_armed:
                        is_armed = True
                        signal.setitimer(signal.ITIMER_REAL, dice.uniform(1e-6, 1e-4))
            except KeyboardInterrupt:
                continue
    finally:
        is_reading = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        time.sleep(0.01)
        signal.signal(signal.SIGALRM, before)
    assert positions[1:] == wanted


@pytest.mark.parametrize("polls", [False, True])
def test_an_interrupted_peers_stream_loses_nothing(tmp_path: Path, polls: bool) -> None:
    with Peer.host(tmp_path / "ann", {"round_ms": 20}, listen="127.0.0.1:0") as peer:
        read_under_interrupts(peer, polls)


@pytest.mark.parametrize("only_in", ["", "_game.py"])  # the second is where items wait
def test_an_interrupted_clients_stream_loses_nothing(peers: list[Daemon], only_in: str) -> None:
    read_under_interrupts(peers[0].client, only_in=only_in)
