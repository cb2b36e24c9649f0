"""Ctrl-C, wherever in the package it comes, takes no item from a stream."""

import faulthandler
import random
import signal
import time
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
from conftest import Daemon

from murmuration_peer import Event, Peer
from murmuration_peer._peer import _Read
from murmuration_peer._signals import signals_held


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


def test_a_reader_takes_no_lock_that_the_peers_answers_need(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupted(read: Any, _: object) -> None:
        read._condition.acquire()  # as when Ctrl-C comes at the start of its `with` block
        raise KeyboardInterrupt

    peer = Peer.host(tmp_path / "ann", {"round_ms": 20}, listen="127.0.0.1:0")
    peer.wait_until_live(120)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(_Read, "add_done_callback", interrupted)
        peer.events(1)
    assert [peer.publish("x").result(30).position for _ in range(3)] == [1, 2, 3]
    peer.stop()


@pytest.mark.parametrize("only_in", ["", "_game.py"])  # the second is where items wait
def test_an_interrupted_clients_stream_loses_nothing(peers: list[Daemon], only_in: str) -> None:
    read_under_interrupts(peers[0].client, only_in=only_in)


def test_holding_signals_leaves_the_handler_of_native_code(tmp_path: Path) -> None:
    come: list[int] = []
    before = signal.signal(signal.SIGUSR1, lambda number, _: come.append(number))
    with (tmp_path / "report").open("w") as report:
        faulthandler.register(signal.SIGUSR1, file=report)
        with signals_held():
            signal.raise_signal(signal.SIGUSR1)
        signal.raise_signal(signal.SIGUSR1)
        faulthandler.unregister(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, before)
    assert not come and (tmp_path / "report").read_text().count("Current thread") == 2
