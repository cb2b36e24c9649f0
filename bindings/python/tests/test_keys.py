"""A key or a name means the same by every route, and a call is denied only by who can know."""

from pathlib import Path

import pytest
from conftest import Daemon

from murmuration_peer import Client, Peer, Refused, Unknown

HERE = "127.0.0.1:0"


@pytest.mark.parametrize("key", ["Zoë buys ore", "trade 7 ", " trade 8"])
def test_a_lookup_finds_a_key_that_was_delivered(peers: list[Daemon], key: str) -> None:
    try:
        receipt = peers[0].client.publish("move", key=key).result()
    except Refused:
        return  # to turn such a key down would do too
    fate = peers[0].client.look_up(key)
    assert (fate.fate, fate.position) == ("delivered", receipt.position)


def test_a_retry_at_a_peer_that_has_stopped_is_not_refused(tmp_path: Path) -> None:
    peer = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE)
    peer.wait_until_live(120)
    peer.publish("move", key="trade 7").result()
    peer.stop()
    with pytest.raises(Unknown):
        peer.publish("move", key="trade 7").result()


def test_an_empty_key_is_a_key(tmp_path: Path) -> None:
    peer = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE)
    peer.wait_until_live(120)
    assert peer.publish("move", key="").result() == peer.publish("move", key="").result()
    peer.stop()


def test_a_lookup_does_not_deny_a_call_that_waits_in_the_client(peers: list[Daemon]) -> None:
    client = peers[0].client
    calls = [client.publish("move", key=f"trade {number}") for number in range(10)]
    assert client.look_up("trade 9").fate != "never"
    calls[-1].result()


def test_a_retry_at_a_daemon_that_is_down_is_not_refused(peers: list[Daemon]) -> None:
    peers[1].client.publish("move", key="trade 7").result()  # say that a crash ate this answer
    peers[1].kill()
    with pytest.raises((Unknown, Refused)) as outcome:
        Client.from_data_dir(peers[1].data, timeout=1).publish("move", key="trade 7").result()
    assert outcome.type is Unknown, "it was refused, and it was delivered"


def test_two_cursors_with_different_names_are_not_one(peers: list[Daemon]) -> None:
    client = peers[0].client
    receipt = client.publish("move").result()
    try:
        client.commit("player#1", receipt.position)
    except Refused:
        return  # as the peer does for any other name that it does not allow
    assert client.cursor("player#2")[0] == 0, "the second consumer would skip the first's events"
