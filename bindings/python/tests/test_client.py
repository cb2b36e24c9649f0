import hmac
import itertools
import json
import select
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from conftest import Daemon, wait_until

from murmuration_peer import (
    Client,
    Event,
    GivenUp,
    LostGap,
    Receipt,
    Refused,
    StillPending,
    Unknown,
)
from murmuration_peer._types import parse_item


def read(client: Client, into: list[Event]) -> list[Event]:
    """Reads up to the event `end`."""
    for item in client.events():
        assert not isinstance(item, LostGap)
        if isinstance(item, Event):
            if item.payload == b"end":
                break
            into.append(item)
    return into


def test_every_event_arrives_once_though_the_peer_is_killed_mid_call(peers: list[Daemon]) -> None:
    victim, witness = peers[1], peers[2]
    seen: list[Event] = []
    receipts: dict[bytes, Receipt] = {}
    enough = threading.Event()

    def write(writer: int) -> None:
        for turn in itertools.takewhile(lambda _: not enough.is_set(), itertools.count()):
            payload = b"\xff\n%d.%d" % (writer, turn)
            receipts[payload] = victim.client.publish(payload).result()

    def read_more() -> None:
        goal = len(seen) + 40
        wait_until(lambda: len(seen) >= goal or reading.done() and reading.result())

    with ThreadPoolExecutor(11) as threads:
        reading = threads.submit(read, victim.client, seen)
        writing = threads.map(write, range(10))
        try:
            for _ in range(3):
                read_more()
                victim.kill()
                victim.restart()
            read_more()
            enough.set()
            list(writing)
        finally:
            enough.set()
            witness.client.publish(b"end").result()
        reading.result()

    assert [event.position for event in seen] == list(range(1, len(receipts) + 1))
    assert {it.payload: Receipt(it.id, it.position, it.place) for it in seen} == receipts
    assert read(witness.client, []) == seen


def test_errors_say_whether_the_event_may_still_be_delivered(peers: list[Daemon]) -> None:
    peer = peers[1]
    hasty = Client.from_data_dir(peer.data, timeout=0.5)
    with pytest.raises(Refused) as refused:
        peer.client.publish(bytes(20_000)).result()
    assert refused.value.code == "too_large"

    peer.process.send_signal(signal.SIGSTOP)
    with pytest.raises(Unknown) as unknown:
        hasty.publish(b"maybe").result()
    peer.process.send_signal(signal.SIGCONT)
    assert peer.client.publish(b"maybe", key=unknown.value.key).result().position == 1
    assert [peer.client.look_up(unknown.value.key or "").position] == [1]
    assert peer.client.look_up("a/b c?").fate == "never"
    peer.client.commit("reader", 1)

    peer.kill()
    with pytest.raises(Refused):
        hasty.publish(b"never").result()
    peer.restart()
    assert (peer.client.cursor("reader"), peer.client.cursor("other")) == ((1, 0), (0, 0))
    assert peer.client.publish(b"next").result().position == 2


def test_a_snapshot_reaches_a_peer_that_has_none(peers: list[Daemon]) -> None:
    receipt = peers[0].client.publish(b"move").result()
    position = receipt.position
    for peer in peers[:2]:
        next(item for item in peer.client.events() if isinstance(item, Event))
        peer.client.put_snapshot(position, b"\x00state")
    wait_until(lambda: peers[2].client.snapshot(position) is not None)
    assert (it := peers[2].client.snapshot(position))
    assert (it.position, it.data, it.place) == (position, b"\x00state", receipt.place)
    assert peers[2].client.snapshot(position + 1) is None


def test_a_cursor_keeps_its_checksum(peers: list[Daemon]) -> None:
    client = peers[0].client
    for move in ("first", "second"):
        client.publish(move).result()
    first = next(item for item in client.events() if isinstance(item, Event))
    client.commit("reader", first.position, first.history, first.checksum)
    resumed = client.events(*client.cursor("reader"))
    assert next(item for item in resumed if isinstance(item, Event)).payload == b"second"
    with pytest.raises(GivenUp):
        client.commit("reader", first.position, first.history, first.checksum ^ 2)
    assert client.cursor("reader") == (first.position, first.history, first.checksum)
    assert client.cursor("reader").place == first.place


def test_a_commit_that_is_not_stored_raises(peers: list[Daemon]) -> None:
    client, operator = peers[0].client, Client.from_data_dir(peers[0].data)
    for move in ("first", "second"):
        client.publish(move).result()
    client.commit("reader", 2)
    with pytest.raises(Refused, match="at 2 already") as behind:
        client.commit("reader", 1)
    operator.delete_cursor("reader")
    with pytest.raises(Refused, match="deleted") as stale:
        client.commit("reader", 2)
    assert behind.value.code == stale.value.code == "cursor_moved"
    assert client.cursor("reader")[0] == 0
    client.commit("reader", 1)
    assert operator.cursor("reader")[0] == 1


def test_the_readme_example_resumes_from_its_cursor(peers: list[Daemon]) -> None:
    readme = (Path(__file__).parent.parent / "README.md").read_text()
    example = [sys.executable, "-c", readme.split("```python")[-1].split("```")[0]]
    for position in (1, 2):
        output = subprocess.check_output(example, cwd=peers[0].data.parent, text=True)
        assert output == f"{position} claim island 7\n"


def test_a_publish_that_the_world_cannot_seal_looks_pending(peers: list[Daemon]) -> None:
    hasty = Client.from_data_dir(peers[0].data, timeout=3)
    for peer in peers[1:]:
        peer.process.send_signal(signal.SIGSTOP)
    publication = hasty.publish("bid")
    assert publication.state == "pending"
    with pytest.raises(StillPending, match="pending for .* the peer is (live|holding)"):
        publication.result(timeout=0.1)
    with pytest.raises(Unknown, match="still pending: the peer is (live|holding)"):
        publication.result()
    for peer in peers[1:]:
        peer.process.send_signal(signal.SIGCONT)
    assert peers[0].client.publish("bid", key=publication.key).result().position == 1


def test_the_owner_goes_on_without_the_dead(peers: list[Daemon]) -> None:
    client = peers[0].client
    for peer in peers[1:]:
        peer.kill()
    wait_until(lambda: client.status().state == "holding")
    roll = client.call_roll()
    assert sorted(roll.missing) == sorted(peer.contact for peer in peers[1:])
    client.recover(roll, peers[0].data.parent / "world.toml.owner-key")
    assert client.publish("alone").result(120).position == 1


def test_a_restarted_peer_that_cannot_publish_refuses_a_new_event(peers: list[Daemon]) -> None:
    for peer in peers:
        peer.kill()
    peers[0].restart()
    hasty = Client.from_data_dir(peers[0].data, timeout=3)
    with pytest.raises(Refused, match="this peer is"):
        hasty.publish("new").result()
    with pytest.raises(Unknown):
        hasty.publish("perhaps a retry", key="old").result()


@pytest.mark.parametrize("relays", [False, True])
def test_the_token_is_not_sent_to_whoever_has_the_peers_old_port(
    peers: list[Daemon], tmp_path: Path, relays: bool
) -> None:
    """The other process answers by itself, or with what the real peer says at another port."""
    token = (peers[0].data / "api-token").read_text()
    host, port = json.loads((peers[0].data / "addresses.json").read_text())["api"].split(":")
    heard = bytearray()

    def pose(listener: socket.socket) -> None:
        with listener.accept()[0] as client, socket.create_connection((host, port)) as real:
            while request := client.recv(4096):
                heard.extend(request)
                real.sendall(request)
                client.sendall(real.recv(4096) if relays else b"HTTP/1.1 200 OK\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        (stale := tmp_path / "stale").mkdir()
        (stale / "api-token").write_text(token)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        (stale / "addresses.json").write_text(json.dumps({"api": address}))
        pool.submit(pose, listener)
        with pytest.raises((Refused, Unknown)):
            Client.from_data_dir(stale, timeout=1).status()
    assert heard and token.encode() not in heard


def test_a_go_between_at_a_given_address_does_not_get_the_token(peers: list[Daemon]) -> None:
    token = (peers[0].data / "api-token").read_text().strip()
    host, port = json.loads((peers[0].data / "addresses.json").read_text())["api"].split(":")
    heard = bytearray()

    def relay(listener: socket.socket) -> None:
        with listener.accept()[0] as client, socket.create_connection((host, port)) as real:
            while True:
                source = select.select([client, real], [], [])[0][0]
                if not (data := source.recv(4096)):
                    return
                heard.extend(data)
                (real if source is client else client).sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        pool.submit(relay, listener)
        Client(f"127.0.0.1:{listener.getsockname()[1]}", token).status()
    assert b"GET /v1/status" in heard and token.encode() not in heard


def test_a_streams_refusal_is_raised_and_not_skipped() -> None:
    with pytest.raises(Refused, match="cannot read the log"):
        parse_item({"type": "refusal", "error": "disk", "message": "cannot read the log"})


def test_a_client_of_a_folder_waits_while_another_peer_has_its_port(peers: list[Daemon]) -> None:
    other, peer = peers[:2]
    peer.kill()
    (peer.data / "addresses.json").write_text((other.data / "addresses.json").read_text())
    with pytest.raises((Refused, Unknown)) as failure:
        Client.from_data_dir(peer.data, timeout=0.5).status()
    assert isinstance(failure.value, Refused | Unknown) and failure.value.code == "unreachable"
    call = peer.client.publish("meanwhile")
    peer.restart()
    assert call.result(120).position == 1


def test_a_stream_goes_on_after_an_interruption(peers: list[Daemon]) -> None:
    client = peers[0].client
    stream, before = client.events(), signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        for position in (1, 2):
            client.publish("move").result(120)
            assert next(it for it in stream if isinstance(it, Event)).position == position
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.2)
                list(stream)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)


def test_a_forked_worker_publishes_although_its_parent_was_sending(peers: list[Daemon]) -> None:
    program = """if True:
        import os, sys
        from murmuration_peer import Client
        client = Client.from_data_dir(sys.argv[1])
        client.publish("parent")
        if os.fork() == 0:
            os._exit(client.publish("worker").result(60).position > 2)
        sys.exit(os.wait()[1] != 0)"""
    subprocess.run(
        [sys.executable, "-c", program, peers[0].data], cwd=peers[0].data, timeout=120, check=True
    )


@contextmanager
def request_of(call: Callable[[Client], object]) -> Iterator[tuple[socket.socket, Future[object]]]:
    """Answers a client's challenge as a peer would, and gives the connection once the request has begun."""
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        outcome = pool.submit(
            call, Client(f"127.0.0.1:{server.getsockname()[1]}", "token", timeout=5)
        )
        with server.accept()[0] as link:
            server.close()
            challenge = link.recv(4096).split(b"Challenge: ")[1].split()[0]
            code = hmac.digest(b"token", b"peer 1 " + challenge, "sha256").hex()
            link.sendall(f"HTTP/1.1 200 OK\r\nMurmuration-Proof: 1 {code}\r\n\r\n".encode())
            link.recv(4096)
            yield link, outcome


def test_an_answer_that_is_cut_in_its_headers_is_no_empty_snapshot() -> None:
    with request_of(lambda client: client.snapshot(0)) as (link, outcome):
        link.sendall(b"HTTP/1.1 200 OK\r\nMurmuration-Position: 1\r\nMurmuration-Place: 1\r\n")
    assert isinstance(outcome.exception(), Unknown)


def test_a_batch_that_is_given_up_is_reset_so_that_none_of_it_is_sent_later() -> None:
    with (
        request_of(lambda client: client.publish("move").result()) as (link, _),
        pytest.raises(ConnectionResetError),
    ):
        while link.recv(4096):
            pass


def test_a_request_that_is_delayed_on_its_way_undoes_no_later_answer(
    peers: list[Daemon], monkeypatch: pytest.MonkeyPatch
) -> None:
    client, slow = peers[0].client, Client.from_data_dir(peers[0].data, timeout=2)
    delayed: list[tuple[Any, ...]] = []

    def delay(connection: Any, method: str, *request: Any) -> None:
        if method == "GET":
            return client._send(connection, method, *request)
        delayed.append((connection.nonce, method, *request))
        raise TimeoutError

    monkeypatch.setattr(slow, "_send", delay)
    while {it[1] for it in delayed} != {"POST", "DELETE"}:
        with suppress(Unknown):
            slow.publish("purchase", key="key").result()
        with suppress(Unknown):
            slow.delete_cursor("reader")
    assert client.look_up("key").fate == "never"
    client.delete_cursor("reader")
    client.commit("reader", client.publish("move").result(120).place)
    for nonce, *request in delayed:
        with closing(client._connect(120)) as connection:
            connection.nonce = nonce
            client._send(connection, *request)
            assert connection.getresponse().status in (200, 204)
    assert (client.look_up("key").fate, client.cursor("reader")[0]) == ("never", 1)
