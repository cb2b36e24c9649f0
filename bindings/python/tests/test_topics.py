"""An event keeps its topic by every route."""

from pathlib import Path

import pytest
from conftest import Daemon

from murmuration_peer import Client, Event, Peer, Refused

TOPIC = 'île "7" & co'


def keeps_topics(publisher: Client | Peer) -> None:
    calls = [publisher.publish("move", topic=it) for it in (TOPIC, "", "x" * 65, "a\nb", None)]
    for bad in calls[1:4]:
        with pytest.raises(Refused, match="1 to 64 bytes"):
            bad.result()
    after = calls[0].result().position - 1
    calls[4].result()
    events = (it for it in publisher.events(after) if isinstance(it, Event))
    assert [next(events).topic, next(events).topic] == [TOPIC, None]
    publisher.publish("move", key="trade 7", topic="ore").result()
    with pytest.raises(Refused, match="idempotency key"):
        publisher.publish("move", key="trade 7", topic="grain").result()


def test_a_daemon_keeps_topics(peers: list[Daemon]) -> None:
    keeps_topics(peers[0].client)


def test_an_embedded_peer_keeps_topics(tmp_path: Path) -> None:
    peer = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen="127.0.0.1:0")
    peer.wait_until_live(120)
    keeps_topics(peer)
    peer.stop()
