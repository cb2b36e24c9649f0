"""Real peers to test against. MURMURATION names the program, if it is not on the PATH."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from murmuration_peer import Client, Peer

PROGRAM = os.environ.get("MURMURATION", "murmuration")


def state_at(peer: Peer | Client, at_least: int) -> tuple[int, bytes] | None:
    snapshot = peer.snapshot(at_least)
    return (snapshot.position, snapshot.data) if snapshot else None


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "waited for two minutes"
        time.sleep(0.01)


class Daemon:
    def __init__(self, world: Path, name: str, *how: str) -> None:
        self.data = world.parent / name
        self.command = [PROGRAM, "run", "--world", str(world), "--data", str(self.data), *how]
        self.start("127.0.0.1:0")
        self.client = Client.from_data_dir(self.data, timeout=120)
        wait_until(lambda: self.client.status().reason == "publishing and delivering")
        self.contact = self.client.status().contact

    def start(self, listen: str) -> None:
        """Each start has a new API port, which the client must find."""
        self.process = subprocess.Popen([*self.command, "--listen", listen, "--api", "127.0.0.1:0"])
        file = self.data / "addresses.json"
        wait_until(
            lambda: file.exists() and json.loads(file.read_text())["pid"] == self.process.pid
        )

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart(self) -> None:
        self.start(self.contact.split("@")[1])


@pytest.fixture
def peers(tmp_path: Path) -> Iterator[list[Daemon]]:
    world = tmp_path / "world.toml"
    subprocess.run(
        [PROGRAM, "world", "new", "--friends", "--round-ms", "25", "--out", world], check=True
    )
    peers = [Daemon(world, "data", "--found")]
    try:
        for name in ("second", "third"):
            peers.append(Daemon(world, name, "--join", peers[0].contact))
        yield peers
    finally:
        for peer in peers:
            peer.kill()
