"""World time, presence, rules, showdowns and desyncs."""

import itertools
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import Daemon, state_at, wait_until

from murmuration_peer import (
    Client,
    Desync,
    Event,
    GivenUp,
    LateGap,
    Peer,
    Players,
    Presence,
    Refused,
    Showdown,
    Time,
    create_world,
)

HERE = "127.0.0.1:0"


def test_a_world_names_its_rules_and_says_who_is_here(tmp_path: Path) -> None:
    create_world(world := tmp_path / "world.toml", round_ms=25, rules="chess 2", presence=True)
    with pytest.raises(Refused) as refused:
        Peer(world, tmp_path / "ann", found=True, rules="chess 1")
    assert refused.value.code == "other_rules"
    ann = Peer(world, tmp_path / "ann", found=True, rules="chess 2", listen=HERE)
    with Peer(world, tmp_path / "bob", join=ann.status().contact, listen=HERE) as bob:
        bob.wait_until_live(120)
        assert bob.players() == Players(2, sorted([ann.id, bob.id]))
        assert bob.status().rules == "chess 2"
    told = ((it.peer, it.joined) for it in ann.events() if isinstance(it, Presence))
    assert list(itertools.islice(told, 3)) == [(ann.id, True), (bob.id, True), (bob.id, False)]


@pytest.mark.parametrize("has_seen_its_own", [False, True])
def test_a_showdown_and_its_wake_ups_outlast_a_daemons_crash(
    peers: list[Daemon], has_seen_its_own: bool
) -> None:
    folder, daemon = peers[0].data.parent, peers[1]
    peer = Peer(folder / "world.toml", folder / "game", join=daemon.contact, listen=HERE)
    peer.wait_until_live(120)
    now = peer.status().time_ms
    terms = Showdown("lot", 0, commit_by_ms=now + 4000, reveal_by_ms=now + 20_000)
    results = [peer.commit_reveal(terms, "70"), daemon.client.commit_reveal(terms, b"")]
    wait_until(lambda: peer.status().position == 2)
    if has_seen_its_own:
        wait_until(lambda: daemon.client.status().position >= 2)
    daemon.kill()
    daemon.restart()
    first = next(it for it in peer.events() if isinstance(it, Event) and it.broadcaster != peer.id)

    def counts(item: object) -> bool:
        # A daemon that died before it saw its commitment makes another, with a new nonce,
        # which may come too late.
        may_repeat = not has_seen_its_own
        if may_repeat and isinstance(item, Event) and item.broadcaster == first.broadcaster:
            return item.payload == first.payload or len(item.payload) != len(first.payload)
        return not isinstance(item, LateGap)

    readers: list[Peer | Client] = [peer, daemon.client]
    for reader in readers:
        stream = reader.events()
        for time_ms in (terms.reveal_by_ms, terms.commit_by_ms, terms.commit_by_ms):
            stream.wake_at(time_ms)
        items = itertools.islice(filter(counts, stream), 6)
        story = [it.time_ms if isinstance(it, Time) else type(it) for it in items]
        assert story == [Event, Event, terms.commit_by_ms, Event, Event, terms.reveal_by_ms]
    ours, theirs = (result.result(120) for result in results)
    assert ours == theirs and ours.values == {peer.id: b"70", daemon.contact[:64]: b""}
    assert ours.seed and ours.roll(256) == ours.seed[-1] + 1
    assert daemon.client.players() == peer.players()
    peer.stop()


def test_a_game_whose_state_differs_is_told_in_its_stream(peers: list[Daemon]) -> None:
    wrong = peers[0].client
    wrong.publish("move").result(120)
    for daemon, state in zip(peers, (b"wrong", b"true", b"true"), strict=True):
        next(item for item in daemon.client.events() if isinstance(item, Event))
        daemon.client.put_snapshot(1, state)
    assert next(item for item in wrong.events(1) if isinstance(item, Desync)).position == 1
    wait_until(lambda: state_at(wrong, 1) == (1, b"true"))


def test_the_guides_auction_runs(tmp_path: Path) -> None:
    guide = (Path(__file__).parents[3] / "docs/events.md").read_text()
    example = [sys.executable, "-Werror", "-c", guide.split("```python")[1].split("```")[0]]
    output = subprocess.check_output(example, cwd=tmp_path, text=True, timeout=120)
    assert output.startswith("[70] were bid, and the die shows ")


def test_a_showdowns_callback_may_call_its_peer(tmp_path: Path) -> None:
    peer = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE)
    peer.wait_until_live(120)
    now, seen = peer.status().time_ms, []
    auction = peer.commit_reveal(Showdown("lot", 0, now + 1000, now + 2000), "70")
    auction.add_done_callback(lambda _: seen.append(peer.players()))
    wait_until(lambda: seen)
    peer.stop()


def test_a_place_or_a_state_of_other_events_is_refused(peers: list[Daemon]) -> None:
    folder, client = peers[0].data.parent, peers[0].client
    peer = Peer(folder / "world.toml", folder / "game", join=peers[0].contact, listen=HERE)
    for _ in range(2):
        client.publish("move").result()
    reader: Peer | Client
    for reader in (peer, client):
        first = next(it for it in reader.events() if isinstance(it, Event))
        by_parts = reader.events(first.position, first.history, first.checksum)
        for resumed in (reader.events(first.place), by_parts):
            assert next(it for it in resumed if isinstance(it, Event)).position == 2
        with pytest.raises(Refused, match="just as it came"):
            next(reader.events(first.place + "&after=0"))
        with pytest.raises(GivenUp):
            next(reader.events(first.position, first.history, first.checksum ^ 2))
        with pytest.raises(GivenUp):
            reader.put_snapshot(first.position, b"state", first.history, first.checksum ^ 2)
        reader.put_snapshot(first.place, b"state")
    peer.stop()
