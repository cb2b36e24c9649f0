"""No reader passes a lost gap, or resumes after a time that its world has not kept."""

import json
import subprocess
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import pytest
from conftest import PROGRAM, Daemon

from murmuration_peer import Client, Event, GivenUp, Lost, LostGap, Peer, Refused, Time, Unknown
from murmuration_peer._outbox import Outbox, Silent


def check_gap(peer: Peer | Client) -> None:
    seen = []
    with pytest.raises(Lost) as lost:
        for item in peer.events():
            seen.append(item)
            assert isinstance(item, LostGap)
    [gap] = seen
    assert isinstance(gap, LostGap) and lost.value.through == gap.through
    with pytest.raises(Lost):
        next(peer.events(gap.place))
    for start in (0, gap.place):
        events = (it for it in peer.events(start, allow_gaps=True) if isinstance(it, Event))
        assert next(events).position > gap.through


def check_wake_up(peer: Peer | Client) -> None:
    before = peer.publish("before").result(120)
    stream = peer.events(before.place)
    stream.wake_at(due := peer.status().time_ms + 100)
    woken = next(stream)
    assert isinstance(woken, Time) and woken.place == f"{before.place}~{due}"
    after = peer.publish("after").result(120)
    event = next(peer.events(woken.place))
    assert isinstance(event, Event) and event.place == after.place
    with pytest.raises(GivenUp):
        next(peer.events(f"{before.place}~{event.time_ms + 1}"))


def test_a_reader_goes_no_further_than_what_it_lacks(tmp_path: Path) -> None:
    world = tmp_path / "world.toml"
    settings = ["--round-ms", "20", "--publisher-bytes-per-s", "1000000"]
    subprocess.run([PROGRAM, "world", "new", "--friends", *settings, "--out", world], check=True)
    daemon = Daemon(world, "data", "--found", "--retention-mib", "1")
    try:
        for _ in range(40):
            for call in [daemon.client.publish(bytes(16000)) for _ in range(8)]:
                with suppress(Refused):
                    call.result(120)
        daemon.kill()
        daemon.restart()
        check_wake_up(daemon.client)
        check_gap(daemon.client)
    finally:
        daemon.kill()
    with Peer(world, tmp_path / "data", listen="127.0.0.1:0") as peer:
        peer.wait_until_live(120)
        check_wake_up(peer)
        check_gap(peer)


def test_a_clients_retry_says_so_once_its_peer_may_have_forgotten_the_key(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    sent, start = [], time.time()

    def post(body: bytes, _: float) -> NoReturn:
        sent.append(json.loads(body)["events"][0]["after"])
        raise Silent("it took the connection")

    outbox = Outbox(post, str, 0)
    for minutes, after in [(0, None), (1, None), (11, None), (12, 7)]:
        monkeypatch.setattr(time, "time", partial(float, start + minutes * 60))
        assert isinstance(outbox.add(b"pay", "trade 7", None, after)[1].exception(120), Unknown)
    assert sent == [None, None, 0, 7]
