"""Tickets, codes and changes of state."""

import asyncio
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import wait_until

from murmuration_peer import Peer, Refused, Stopped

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


def test_a_fresh_ticket_lets_in_a_running_peer_whose_own_was_stale(tmp_path: Path) -> None:
    ann = Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE, advertise="127.0.0.9:9")
    with Peer.join(ann.ticket(), tmp_path / "bob", listen=HERE) as bob:
        ann.stop()
        with Peer.host(tmp_path / "ann", listen=HERE) as ann:
            assert bob.status().cause == "no_answer"
            bob.use_ticket(ann.ticket())
            bob.wait_until_live(120)


def test_a_host_can_be_the_only_voter(tmp_path: Path) -> None:
    with Peer.host(tmp_path, {"voters": ["host"]}, listen=HERE) as ann:
        assert f'voters = ["{ann.id}"]' in (tmp_path / "world.toml").read_text()


def test_a_host_serves_its_snapshot_no_faster_than_its_upload_limit(tmp_path: Path) -> None:
    with Peer.host(tmp_path / "ann", {"round_ms": 25}, listen=HERE, upload_limit=100_000) as ann:
        ann.wait_until_live(120)
        ann.put_snapshot(ann.publish("move").result(120).position, bytes(500_000))
        with Peer.join(ann.ticket(), tmp_path / "bob", listen=HERE) as bob:
            bob.wait_until_live(120)
            began = time.monotonic()
            wait_until(lambda: bob.snapshot(1))
            assert time.monotonic() - began > 4
