"""Tickets, codes and changes of state."""

import asyncio
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import wait_until

from murmuration_peer import MurmurationError, Peer, Refused, Stopped

HERE = "127.0.0.1:0"


def test_each_way_not_to_start_has_its_own_code(tmp_path: Path) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as other, Peer.host(tmp_path / "a", listen=HERE):
        other.bind(("127.0.0.1", 0))
        busy = f"127.0.0.1:{other.getsockname()[1]}"
        starts = {
            "not_found": lambda: Peer(tmp_path / "missing.toml", tmp_path / "b"),
            "directory_in_use": lambda: Peer.host(tmp_path / "a", listen=HERE),
            "address_in_use": lambda: Peer.host(tmp_path / "c", listen=busy),
            "bad_request": lambda: Peer.join("murm1", tmp_path / "d"),
        }
        for code, start in starts.items():
            with pytest.raises(Refused) as refused:
                start()  # type: ignore[no-untyped-call]
            assert (refused.value.code, refused.value.retry_after) == (code, None)
            assert "--" not in str(refused.value)


def test_a_game_hears_of_each_change_of_state(tmp_path: Path) -> None:
    ann = Peer.host(tmp_path / "ann", {"round_ms": 25}, rules="chess 2", listen=HERE)
    bob = Peer.join(ann.ticket(), tmp_path / "bob", rules="chess 2", listen=HERE)
    assert (bob.status().rules, bob.status().reach) == ("chess 2", "this_machine")
    next(it for it in bob.states() if it.cause == "publishing")
    states = ann.states()
    bob.stop()
    wait_until(lambda: (it := states.poll()) and (it.state, it.cause) == ("holding", "outnumbered"))
    with pytest.raises(Refused) as refused:
        ann.publish("move").result(120)
    assert (refused.value.code, refused.value.retry_after) == ("holding", 1)

    async def rest() -> list[str]:
        ann.stop()
        return [it.state async for it in states]

    assert asyncio.run(rest()) == ["stopped"]
    with pytest.raises(Stopped) as stopped:
        ann.wait_until_live(120)
    assert stopped.value.cause == "shut_down"


def test_two_programs_play_the_example(tmp_path: Path) -> None:
    example = [sys.executable, "-Werror", str(Path(__file__).parent.parent / "examples/counter.py")]
    ann = subprocess.Popen([*example, "ann"], cwd=tmp_path, text=True, stdout=subprocess.PIPE)
    try:
        assert ann.stdout
        bob = [*example, "bob", ann.stdout.readline()]
        assert subprocess.check_output(bob, cwd=tmp_path, text=True, timeout=120) == "total 10\n"
        assert (ann.communicate(timeout=120)[0], ann.returncode) == ("total 10\n", 0)
    finally:
        ann.kill()


def test_two_friends_trade_as_the_tutorial_says(tmp_path: Path) -> None:
    page = (Path(__file__).parents[3] / "docs/tutorial.md").read_text()
    source = page.split("```python\n")[1].split("```")[0]
    (tmp_path / "market.js").write_text(rules := page.split("```js\n")[1].split("```")[0])
    assert len((rules + source).splitlines()) < 60
    source = re.sub(r"(folder|True})\)", rf'\1, listen="{HERE}")', source)
    games: list[subprocess.Popen[str]] = []

    def start(*arguments: str) -> "subprocess.Popen[str]":
        command = ["timeout", "120", sys.executable, "-uc", source, *arguments]
        pipe = subprocess.PIPE
        games.append(subprocess.Popen(command, cwd=tmp_path, text=True, stdin=pipe, stdout=pipe))
        return games[-1]

    def shown(game: "subprocess.Popen[str]", words: str, typed: str | None = None) -> str:
        assert game.stdin and game.stdout
        if typed:
            print(typed, file=game.stdin, flush=True)
        return next(line for line in game.stdout if words in line)

    try:
        ann = start("ann")
        ticket = shown(ann, "ticket").split()[-1]
        bob = start("bob", ticket)
        shown(ann, "Type")
        shown(bob, "Type")
        shown(ann, "offers ore for 3", typed=f"sell {10**20}\nsell 3")
        shown(bob, "offers ore for 3")
        trade = shown(bob, "has 6 ore", typed="buy")
        assert shown(ann, "buys") == trade
        for game in (bob, ann):
            game.communicate()
            assert game.returncode == 0
        ann = start("ann")
        assert "You have 23 coins" in shown(ann, "Type")

        # Bob's terminal closes, and Ann plays on. Then she crashes, and he is told why he waits.
        bob = start("bob", ticket)
        shown(bob, "Type")
        bob.send_signal(signal.SIGHUP)
        bob.communicate()
        assert bob.returncode == 0
        shown(ann, "offers ore for 4", typed="sell 4")
        bob = start("bob", ticket)
        shown(bob, "Type")
        ann.terminate()
        shown(bob, "Waiting:")
    finally:
        for game in games:
            game.terminate()


def test_a_host_can_be_the_only_voter(tmp_path: Path) -> None:
    with Peer.host(tmp_path, {"voters": ["host"]}, listen=HERE) as ann:
        assert f'voters = ["{ann.id}"]' in (tmp_path / "world.toml").read_text()


def test_a_host_is_refused_a_setting_that_its_world_lacks(tmp_path: Path) -> None:
    Peer.host(tmp_path, {"presence": True}, listen=HERE).stop()
    with pytest.raises(MurmurationError, match="`certified` is false, not true"):
        Peer.host(tmp_path, {"certified": True}, listen=HERE)
    Peer.host(tmp_path, listen=HERE).stop()


def test_a_host_suspends_and_its_guest_plays_on(tmp_path: Path) -> None:
    ann = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE)
    with ann, Peer.join(ann.ticket(), tmp_path / "bob", listen=HERE) as bob:
        wait_until(lambda: bob.status().cause == "publishing")
        ann.suspend()
        assert ann.status().cause == "resting"
        wait_until(lambda: bob.status().members == 1)
        ann.resume()
        wait_until(lambda: ann.status().cause == "publishing")
