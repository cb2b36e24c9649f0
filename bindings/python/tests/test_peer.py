"""The embedded peer, in real worlds."""

import asyncio
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from conftest import Daemon, state_at, wait_until

from murmuration_peer import (
    Event,
    GivenUp,
    Item,
    Peer,
    Refused,
    Session,
    StillPending,
    Stopped,
    Unknown,
    create_world,
    repair,
)

HERE = "127.0.0.1:0"


def enter(folder: Path, name: str, contact: str | None = None) -> Peer:
    if not (world := folder / "world.toml").exists():
        create_world(world, round_ms=25)
    peer = Peer(world, folder / name, found=not contact, join=contact or (), listen=HERE)
    peer.wait_until_live(120)
    wait_until(lambda: peer.status().cause not in ("awaiting_seat", "delayed"))
    return peer


def events(items: list[Item]) -> list[Event]:
    return [item for item in items if isinstance(item, Event)]


def test_it_shares_one_order_with_daemons_and_keeps_its_own(peers: list[Daemon]) -> None:
    peer = enter(peers[0].data.parent, "game", peers[0].contact)
    theirs = [daemon.client.publish(b"theirs") for daemon in peers]
    ours = {b"\xff\0%d" % n: peer.publish(b"\xff\0%d" % n) for n in range(200)}
    receipts = [publication.result(120) for publication in [*ours.values(), *theirs]]

    stream, seen = peer.events(), list[Item]()

    def frame() -> bool:
        seen.extend(stream.poll())
        return len(events(seen)) >= 203

    wait_until(frame)
    assert [it.payload for it in events(seen) if it.broadcaster == peer.id] == list(ours)
    assert {(it.position, it.id) for it in events(seen)} == {(r.position, r.id) for r in receipts}
    elsewhere = (item for item in peers[2].client.events() if isinstance(item, Event))
    assert [next(elsewhere) for _ in range(203)] == events(seen)

    for daemon in peers[:2]:
        next(item for item in daemon.client.events(202) if isinstance(item, Event))
        daemon.client.put_snapshot(200, b"\0state")
    wait_until(lambda: state_at(peer, 200) == (200, b"\0state"))
    peer.stop()


def test_a_publish_stays_pending_until_the_world_can_seal_it(peers: list[Daemon]) -> None:
    peer = enter(peers[0].data.parent, "game", peers[0].contact)
    for daemon in peers:
        daemon.process.send_signal(signal.SIGSTOP)
    publication = peer.publish("bid")
    wait_until(lambda: peer.status().state == "holding")
    with pytest.raises(StillPending, match="pending for .* the peer is holding"):
        publication.result(timeout=0.1)
    assert repr(publication) == "<Publication pending>"
    with pytest.raises(Refused) as refused:
        peer.publish("too late").result()
    assert refused.value.code == "holding"

    for daemon in peers:
        daemon.process.send_signal(signal.SIGCONT)
    assert (publication.result(120).position, publication.state) == (1, "accepted")
    peer.stop()


def test_a_follower_enters_by_a_checkpoint_and_is_not_needed_to_seal(tmp_path: Path) -> None:
    create_world(world := tmp_path / "world.toml", round_ms=25, epoch_rounds=64)
    assert "epoch_rounds = 64" in world.read_text()
    host = enter(tmp_path, "host")
    wait_until(lambda: host.status().checkpoint)
    door = host.status()
    guest = Peer(
        world,
        tmp_path / "g",
        join=door.contact,
        trust=door.checkpoint,
        follow_only=True,
        listen=HERE,
    )
    guest.wait_until_live(120)
    assert guest.publish("hello").result(120).position == 1
    guest.stop()
    assert host.publish("alone").result(120).position == 2


def test_a_restart_resumes_after_its_snapshot(tmp_path: Path) -> None:
    peer = enter(tmp_path, "game")
    first = peer.publish("first")
    peer.publish("second").result(120)
    peer.put_snapshot(1, b"state")
    stream = peer.events()
    assert isinstance(next(stream), Event)
    peer.stop()
    assert [event.payload for event in events(list(stream))] == [b"second"]
    with pytest.raises(Stopped):
        peer.publish("never").result()

    with enter(tmp_path, "game") as peer:
        assert (snapshot := peer.snapshot())
        assert (snapshot.position, snapshot.data) == (1, b"state")
        assert snapshot.place == first.result().place == peer.look_up(first.key).place
        assert events([next(peer.events(after=1))])[0].payload == b"second"
        assert (peer.look_up(first.key).position, peer.look_up("unused").fate) == (1, "never")
        assert peer.publish("first", key=first.key).result(120) == first.result()


def test_a_trusted_folder_resumes_at_a_snapshot_with_its_checksum(tmp_path: Path) -> None:
    peer = enter(tmp_path, "game")
    peer.publish("first")
    peer.publish("second").result(120)
    peer.put_snapshot(1, b"state")
    peer.stop()
    with Peer(tmp_path / "world.toml", tmp_path / "game", trust_folder=True, listen=HERE) as peer:
        snapshot = peer.snapshot()
        assert snapshot
        with pytest.raises(Refused, match="needs a checksum"):
            next(peer.events(snapshot.position))
        by_parts = peer.events(snapshot.position, checksum=snapshot.checksum)
        for stream in (peer.events(snapshot.place), by_parts):
            assert events([next(stream)])[0].place == peer.status().place


def test_asyncio_loses_nothing_to_a_wait_that_times_out(tmp_path: Path) -> None:
    peer = enter(tmp_path, "game")

    async def play() -> list[Item]:
        stream = peer.events()
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(stream), 0.05)
        assert (await peer.publish("move")).position == 1
        first = await anext(stream)
        peer.stop()
        return [first] + [item async for item in stream]

    assert [event.payload for event in events(asyncio.run(play()))] == [b"move"]


def test_mistakes_are_explained(tmp_path: Path) -> None:
    peer = enter(tmp_path, "game")
    with pytest.raises(Refused, match="another peer is using"):
        enter(tmp_path, "game")
    with pytest.raises(Refused, match="`join`"):
        enter(tmp_path, "other", "nobody")
    with pytest.raises(Refused, match="`trust`"):
        Peer(tmp_path / "world.toml", tmp_path / "other", trust="anyone")
    with pytest.raises(Refused, match="no setting `round`"):
        create_world(tmp_path / "other.toml", round=10)  # type: ignore[call-arg]
    ignored = peer.publish(bytes(20_000))
    peer.publish("answered after it").result(120)
    with pytest.warns(RuntimeWarning, match="unnoticed: a payload holds at most"):
        del ignored

    create_world(tmp_path / "other.toml")
    lost = Peer(tmp_path / "other.toml", tmp_path / "lost", join=peer.status().contact, listen=HERE)
    with pytest.raises(Stopped, match="another world"):
        next(lost.events())


def test_a_dropped_peer_frees_its_directory(tmp_path: Path) -> None:
    enter(tmp_path, "game").events()

    def starts() -> bool:
        try:
            return bool(enter(tmp_path, "game"))
        except Refused:
            return False

    wait_until(starts)


def test_the_readme_example_runs(tmp_path: Path) -> None:
    readme = (Path(__file__).parent.parent / "README.md").read_text()
    example = [sys.executable, "-Werror", "-c", readme.split("```python")[1].split("```")[0]]
    output = subprocess.check_output(example, cwd=tmp_path, text=True, timeout=120)
    assert output in (f"Ann sees that {it} won\nBob sees that {it} won\n" for it in ("Ann", "Bob"))


def test_the_owner_goes_on_without_bob(tmp_path: Path) -> None:
    ann, key = enter(tmp_path, "ann"), tmp_path / "world.toml.owner-key"
    bob = enter(tmp_path, "bob", ann.status().contact)
    with pytest.raises(Refused, match="not holding"):
        ann.recover(ann.call_roll(), key)
    bob.stop()
    wait_until(lambda: bob.id[:8] in ann.status().reason)
    roll = ann.call_roll()
    assert roll.missing == [bob.status().contact] and "could be lost" in roll.summary
    ann.recover(roll, key)
    ann.wait_until_live(120)
    assert ann.publish("alone").result(120).position == 1
    ann.stop()


def overruled(tmp_path: Path, **settings: Any) -> tuple[Peer, Peer, Event]:
    """Ann's peer, Bob's, and the event of his that her recovery gave up."""
    create_world(tmp_path / "world.toml", round_ms=25, **settings)
    ann = enter(tmp_path, "ann")
    bob = enter(tmp_path, "bob", ann.status().contact)
    ann.stop()
    # Each goes on without the other, and the later recovery stands.
    for name, alone in (("bob", bob), ("ann", None)):
        peer = alone or Peer(tmp_path / "world.toml", tmp_path / name, listen=HERE)
        wait_until(lambda: peer.status().state == "holding")  # noqa: B023 (it is called at once)
        peer.recover(peer.call_roll(), tmp_path / "world.toml.owner-key")
        peer.wait_until_live(120)
        peer.publish(name).result(120)
        if alone:
            read = next(item for item in peer.events() if isinstance(item, Event))
            peer.stop()
    bob = Peer(tmp_path / "world.toml", tmp_path / "bob", join=peer.status().contact, listen=HERE)
    return peer, bob, read


def test_a_peers_states_go_on_when_its_session_repairs_it(tmp_path: Path, bank: Path) -> None:
    ann, bob, _ = overruled(tmp_path, game=bank)
    wait_until(lambda: bob.status().state == "diverged")
    states, seen = bob.states(), list[str]()
    reader = threading.Thread(target=lambda: seen.extend(it.state for it in states))
    reader.start()
    game = Session(bob)
    game.wait_until(lambda: game.is_ready, 120)
    wait_until(lambda: "live" in seen or not reader.is_alive())
    bob.stop()
    ann.stop()
    reader.join(120)
    assert "live" in seen and seen.index("stopped") == len(seen) - 1


@pytest.mark.parametrize("how", ["stop", "__exit__", "the session's __exit__"])
@pytest.mark.parametrize("updates", [0, 1])
def test_a_peer_that_is_stopped_during_its_repair_stays_stopped(
    tmp_path: Path, bank: Path, how: str, updates: int
) -> None:
    ann, bob, _ = overruled(tmp_path, game=bank)
    wait_until(lambda: bob.status().state == "diverged")
    game = Session(bob)
    wait_until(lambda: any(it.cause == "recovery" for it in game.update()))
    for _update in range(updates):  # it begins the next run, which the session has yet to pass on
        wait_until(lambda: bob.status().state == "stopped")
        game.update()
        time.sleep(0.5)
    getattr(game if "session" in how else bob, how.split()[-1])()
    repair(tmp_path / "bob")  # the folder is free
    states = bob.states()
    reader = threading.Thread(target=lambda: [*states], daemon=True)
    reader.start()
    reader.join(20)
    has_ended = not reader.is_alive()
    with pytest.raises(Stopped):
        game.wait_until(lambda: game.is_ready, 120)
    assert bob.status().state == "stopped" and has_ended
    ann.stop()


def test_a_session_that_closes_during_its_repair_leaves_its_peer_running(
    tmp_path: Path, bank: Path
) -> None:
    ann, bob, _ = overruled(tmp_path, game=bank)
    wait_until(lambda: bob.status().state == "diverged")
    game = Session(bob)
    wait_until(lambda: any(it.cause == "recovery" for it in game.update()))
    game.close()
    bob.wait_until_live(120)
    bob.stop()
    ann.stop()


def test_a_game_whose_events_were_given_up_is_told_and_repairs_its_folder(tmp_path: Path) -> None:
    peer, bob, read = overruled(tmp_path)
    with pytest.raises(GivenUp, match="repair") as told:
        list(bob.events(read.position, read.history))
    bob.stop()
    assert told.value.stands == repair(tmp_path / "bob") == 0
    bob = enter(tmp_path, "bob", peer.status().contact)
    with pytest.raises(GivenUp):
        next(bob.events(read.position))
    assert next(item for item in bob.events() if isinstance(item, Event)).payload == b"ann"
    bob.stop()
    peer.stop()


def test_a_restarted_peer_that_cannot_publish_refuses_a_new_event(tmp_path: Path) -> None:
    ann = enter(tmp_path, "ann")
    enter(tmp_path, "bob", ann.status().contact).stop()
    ann.stop()
    assert ann.status().state == "stopped"
    with Peer(tmp_path / "world.toml", tmp_path / "ann", listen=HERE) as ann:
        with pytest.raises(Refused):
            ann.publish("new").result(120)
        with pytest.raises(Unknown):
            ann.publish("perhaps a retry", key="old").result(120)


def test_one_poll_gives_more_than_one_read_of_the_peer_holds(tmp_path: Path) -> None:
    create_world(tmp_path / "world.toml", round_ms=25, publisher_bytes_per_s=2**20)
    peer = enter(tmp_path, "ann")
    for _ in range(20):
        peer.publish(bytes(16_000)).result(120)

    def after_a_slow_frame() -> int:
        stream = peer.events()
        time.sleep(0.5)
        return len(events(list(stream.poll())))

    wait_until(lambda: after_a_slow_frame() == 20)
    peer.stop()


def test_every_call_to_a_peer_that_has_left_says_so(tmp_path: Path) -> None:
    peer, key = enter(tmp_path, "ann"), tmp_path / "world.toml.owner-key"
    place, roll = peer.publish("move").result(120).place, peer.call_roll()
    peer.leave()
    calls: list[Callable[[], object]] = [
        peer.suspend,
        peer.call_roll,
        lambda: peer.snapshot(1),
        lambda: peer.put_snapshot(place, b"state"),
        lambda: peer.recover(roll, key),
        lambda: peer.ban(peer.id, key),
        lambda: peer.change_settings(key, publisher_bytes_per_s=2**20),
    ]
    for call in calls:
        with pytest.raises(Stopped) as stopped:
            call()
        assert stopped.value.cause == "left"


def test_a_forked_worker_keeps_neither_the_folder_nor_the_ports(tmp_path: Path, bank: Path) -> None:
    program = """if True:
        import multiprocessing, sys
        from murmuration_peer import Peer, Session
        def start(): return Session(Peer.host("ann", {"game": sys.argv[1]}, listen="127.0.0.1:0"))
        with start() as game:
            pool, first = multiprocessing.get_context("fork").Pool(1), game.peer.status().contact
            pool.map(abs, [1])
        with start() as game, pool:
            assert game.peer.status().contact == first"""
    subprocess.run([sys.executable, "-c", program, bank], cwd=tmp_path, timeout=120, check=True)


def test_a_peer_keeps_its_folder_when_the_program_changes_its_own(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    with enter(Path(), "ann") as peer:
        monkeypatch.chdir(tmp_path / "ann/log")
        peer.put_snapshot(peer.publish("move").result(120).place, b"state")
        assert state_at(peer, 1) == (1, b"state")
    assert list(tmp_path.glob("ann/snapshots/0*"))
