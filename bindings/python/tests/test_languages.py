"""Python, C#, C and HTTP play in one world. The C library must be beside the program."""

import json
import os
import shutil
import subprocess
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from conftest import PROGRAM, wait_until

from murmuration_peer import Peer, Session

CLONE, PLAYERS = Path(__file__).parents[3], Path(__file__).parent / "players"


def request(data: Path, path: str, body: Any = None) -> Any:
    address = json.loads((data / "addresses.json").read_text())["api"]
    headers = {"Authorization": "Bearer " + (data / "api-token").read_text().strip()}
    sent = None if body is None else json.dumps(body).encode()
    call = urllib.request.Request(f"http://{address}{path}", sent, headers)
    with urllib.request.urlopen(call, timeout=120) as answer:
        return json.load(answer)


def test_four_languages_play_through_a_patch_and_get_one_hash(
    tmp_path: Path, bank: Path, bank2: Path
) -> None:
    built = Path(shutil.which(PROGRAM) or PROGRAM).parent
    c: list[Any] = ["cc", PLAYERS / "player.c", "-I", CLONE / "crates/ffi/include", "-L", built]
    subprocess.run([*c, "-lmurmuration_ffi", "-o", "player"], cwd=tmp_path, check=True)
    sources = [PLAYERS / "Player.cs", *CLONE.glob("bindings/csharp/Runtime/**/*.cs")]
    mcs = ["mcs", "-unsafe", "-nowarn:1691", "-out:Player.exe"]
    subprocess.run([*mcs, *sources], cwd=tmp_path, check=True)
    how: dict[str, Any] = {"cwd": tmp_path, "stdout": subprocess.PIPE, "text": True}
    env = {**os.environ, "LD_LIBRARY_PATH": str(built)}
    here, data = "127.0.0.1:0", tmp_path / "http"
    peer = Peer.host(tmp_path / "python", {"game": bank, "voters": ["host"]}, listen=here)
    with Session(peer) as game, ExitStack() as programs:

        def start(*command: str) -> "subprocess.Popen[str]":
            program = subprocess.Popen([*command, peer.ticket()], env=env, **how)
            programs.enter_context(program)
            programs.callback(program.kill)
            return program

        assert game.moves.pay(4000).result(120)
        players = [start("./player"), start("mono", "Player.exe")]
        start(PROGRAM, "join", "--data", str(data), "--listen", here, "--api", here)
        wait_until((data / "addresses.json").exists)
        wait_until(lambda: request(data, "/v1/status")["state"] == "live")
        assert request(data, "/v1/moves", ["pay", 100])["ok"] is True
        assert request(data, "/v1/moves", ["misbehave", "illegal"])["reason"] == "no"
        game.wait_until(lambda: len(game.state.purses) == 4, 120)
        assert game.activate(tmp_path / "python/world.toml.owner-key", bank2).result(120)
        assert game.state.total == 4123
        for program in players:
            printed = program.communicate(timeout=120)[0].splitlines()
            assert [*map(json.loads, printed)] == [game.hash(), {"value": 4123}]
        wait_until(lambda: request(data, "/v1/state")["position"] == game.position)
        expected = {"position": game.position, "hash": game.hash(), "value": game.read()}
        assert request(data, "/v1/state").items() >= expected.items()
