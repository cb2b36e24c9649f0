"""World time, presence, rules, showdowns, desyncs and the tentative stream."""

import asyncio
import itertools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Daemon, wait_until

from murmuration_peer import (
    Client,
    Confirmed,
    Desync,
    Event,
    LateGap,
    Likely,
    Peer,
    Players,
    Presence,
    Refused,
    Showdown,
    Snapshot,
    Tentative,
    Time,
    Unknown,
    Withdrawn,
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


def test_a_showdown_and_its_wake_ups_outlast_a_daemons_crash(peers: list[Daemon]) -> None:
    folder, daemon = peers[0].data.parent, peers[1]
    peer = Peer(folder / "world.toml", folder / "game", join=daemon.contact, listen=HERE)
    peer.wait_until_live(120)
    now = peer.status().time_ms
    terms = Showdown("lot", 0, commit_by_ms=now + 4000, reveal_by_ms=now + 20_000)
    results = [peer.commit_reveal(terms, "70"), daemon.client.commit_reveal(terms, b"")]
    wait_until(lambda: peer.status().position == 2)
    daemon.kill()
    daemon.restart()

    readers: list[Peer | Client] = [peer, daemon.client]
    for reader in readers:
        stream = reader.events()
        for time_ms in (terms.reveal_by_ms, terms.commit_by_ms, terms.commit_by_ms):
            stream.wake_at(time_ms)
        items = itertools.islice((it for it in stream if not isinstance(it, LateGap)), 6)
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
    wait_until(lambda: wrong.snapshot(1) == Snapshot(1, b"true"))


def test_a_guess_is_confirmed_or_else_withdrawn_when_its_peer_stops(tmp_path: Path) -> None:
    ann = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE, search_lan=False)
    ann.wait_until_live(120)
    guesses, polled, awaited = ann.tentative(), ann.tentative(), ann.tentative()
    receipt = ann.publish("bid 70").result(120)
    likely, confirmed = itertools.islice(guesses, 2)
    assert isinstance(likely, Likely) and (likely.id, likely.payload) == (receipt.id, b"bid 70")
    assert confirmed == Confirmed(receipt.id, 1)

    bob = Peer.join(ann.ticket(), tmp_path / "bob", listen=HERE, search_lan=False)
    wait_until(lambda: bob.status().cause == "publishing")
    bob.stop()
    second = ann.publish("bid 80")
    unsealed = next(iter(guesses))
    ann.stop()
    assert list(guesses) == [Withdrawn(unsealed.id)]
    with pytest.raises(Unknown):
        second.result(120)

    async def read() -> list[Tentative]:
        return [item async for item in awaited]

    story, seen = [likely, confirmed, unsealed, Withdrawn(unsealed.id)], list[Tentative]()
    assert asyncio.run(read()) == story
    while len(seen) < len(story):
        seen += polled.poll()
    assert seen == story


def test_a_client_sees_a_guess_and_its_outcome(peers: list[Daemon]) -> None:
    with ThreadPoolExecutor(1) as pool:
        story = pool.submit(lambda: list(itertools.islice(peers[0].client.tentative(), 2)))
        while not story.done():
            peers[1].client.publish("bid").result(120)
    likely, outcome = story.result()
    assert isinstance(likely, Likely) and likely.payload == b"bid"
    assert likely.broadcaster == peers[1].contact[:64]
    assert isinstance(outcome, Likely) or outcome.id == likely.id


def test_the_guides_auction_runs(tmp_path: Path) -> None:
    guide = (Path(__file__).parents[3] / "docs/games.md").read_text()
    example = [sys.executable, "-Werror", "-c", guide.split("```python")[1].split("```")[0]]
    output = subprocess.check_output(example, cwd=tmp_path, text=True, timeout=120)
    assert output.startswith("[70] were bid, and the die shows ")
