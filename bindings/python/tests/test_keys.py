"""A key or a name means the same by every route, and a call is denied only by who can know."""

import itertools
import re
from pathlib import Path

import pytest
from conftest import Daemon, wait_until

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


def test_a_backlog_keeps_its_order_and_is_delivered_once_across_a_restart(
    peers: list[Daemon],
) -> None:
    client, calls = peers[1].client, []
    for turn in range(3):
        calls += [client.publish(f"{turn}.{number}") for number in range(2500)]
        calls[-2000].result()
        if turn == 1:
            peers[1].kill()
            peers[1].restart()
    assert [call.result().position for call in calls] == list(range(1, 7501))
    assert client.publish("0.7", key=calls[7].key).result().position == 8
    assert client.publish("last").result().position == 7501


def test_a_bad_event_fails_alone(peers: list[Daemon]) -> None:
    events = [(b"a", None), (bytes(20_000), None), (b"b", ""), (bytes(5 << 20), None), (b"c", "k")]
    calls = [peers[0].client.publish(payload, key=key) for payload, key in events]
    for call, code in zip(calls[1:4], ["too_large", "bad_request", "too_large"], strict=True):
        with pytest.raises(Refused) as refusal:
            call.result()
        assert refusal.value.code == code
    assert [calls[0].result().position, calls[4].result().position] == [1, 2]


def test_the_keys_that_are_made_up_are_numbered(peers: list[Daemon], tmp_path: Path) -> None:
    peer = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE)
    peer.wait_until_live(120)
    for publisher in (peer, peers[0].client):
        first, second = publisher.publish("a"), publisher.publish("b")
        assert re.fullmatch(r"seq\.[0-9a-f]{32}\.0", first.key)
        assert second.key == first.key[:-1] + "1"
        assert [first.result().position, second.result().position] == [1, 2]
    peer.stop()


def test_a_program_whose_numbers_go_back_gets_no_old_receipt(
    peers: list[Daemon], tmp_path: Path
) -> None:
    peer, client = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE), peers[0].client
    peer.wait_until_live(120)
    for publisher, keys in ((peer, peer._keys), (client, client._outbox._keys)):
        assert [publisher.publish("pay").result().position for _ in range(2)] == [1, 2]
        keys._runs = {it: (run, itertools.count()) for it, (run, _) in keys._runs.items()}
        with pytest.raises(Refused):
            publisher.publish("pay").result()
        wait_until(lambda: not keys._runs)  # noqa: B023
        assert publisher.publish("pay").result().position == 3
    peer.stop()
