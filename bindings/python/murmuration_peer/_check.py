"""The check for determinism, for a game's own tests."""

from __future__ import annotations

import hashlib
import json
import os
import pkgutil
import subprocess
import sys
from dataclasses import dataclass
from typing import Any, Generic

from ._news import Outcome
from ._peer import _Calls
from ._rules import Shell, to_json
from ._session import G, ask
from ._types import Refused


def player(name: str) -> str:
    """A made-up player's key and account."""
    return hashlib.sha256(name.encode()).hexdigest()


class Script:
    """What happens in a made-up world. Each method adds a step, and returns the script."""

    def __init__(self) -> None:
        self._steps: list[Any] = []

    def play(self, key: str, name: str, *arguments: Any) -> Script:
        return self._then({"play": [key, [name, *arguments]]})

    def join(self, key: str) -> Script:
        return self._then({"join": key})

    def leave(self, key: str) -> Script:
        return self._then({"leave": key})

    def commit(self, key: str, showdown: str, value: Any = None) -> Script:
        return self._then({"commit": [key, showdown, value]})

    def wait(self, ms: int) -> Script:
        return self._then({"wait": ms})

    def activate(self) -> Script:
        """The owner activates the next version."""
        return self._then("activate")

    def _then(self, step: Any) -> Script:
        self._steps.append(step)
        return self


@dataclass(frozen=True)
class Checked(Generic[G]):
    """How a script has ended."""

    state: G
    outcomes: list[Outcome]
    """What became of each move."""
    digest: str
    """A hash of every state on the way. Pin it, to notice when a version's rules change."""


def check_determinism(game: type[G], script: Script) -> Checked[G]:
    """Plays a script in the ways in which peers differ, and raises `Refused` if the states do.

    If the game's class can be imported, it also plays in a program with another hash seed.
    """
    checked = _play(game, script._steps)
    name = f"{game.__module__}:{game.__qualname__}"
    if name.startswith("__main__:") or "<locals>" in name:
        return checked
    # It must import what this program did, and `-c` would look in the current folder first.
    program = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import _replay; _replay()"
    command = [sys.executable, "-c", program, *sys.path]
    env = {**os.environ, "PYTHONHASHSEED": "random"}
    task = to_json([name, script._steps])
    if not subprocess.check_output(command, input=task, env=env, text=True).endswith(
        checked.digest
    ):
        fault = "another program differs; use no `hash()`, and loop over no set that is not stored"
        raise Refused("desync", f"the rules are not deterministic: {fault}", None)
    return checked


def _play(game: type[G], steps: list[Any]) -> Checked[G]:
    shell = Shell(game)
    answer = ask(_Calls(), shell, "check", [shell.versions, steps])
    return Checked(shell.states[0], [Outcome(**it) for it in answer["outcomes"]], answer["digest"])


def _replay() -> None:
    name, steps = json.load(sys.stdin)
    print(_play(pkgutil.resolve_name(name), steps).digest, end="")
