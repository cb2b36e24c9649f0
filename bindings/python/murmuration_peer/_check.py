"""Building rules, and playing them with no network, for a game's own tests."""

from __future__ import annotations

import hashlib
import pathlib
from dataclasses import dataclass
from typing import Any

from . import _native
from ._news import News, Outcome, parse_news
from ._options import Path
from ._peer import _Calls
from ._session import ask
from ._types import Refused
from ._views import Fields, frozen


def build_game(rules: Path, out: Path | None = None) -> pathlib.Path:
    """Builds a `.js` or `.ts` file of rules, as `murmuration game build` does, and checks them.

    It returns the path of the module: `out`, or else the same file with the suffix `.wasm`.
    """
    module = pathlib.Path(out or pathlib.Path(rules).with_suffix(".wasm"))
    if mistake := _native.build_game(pathlib.Path(rules), module):
        raise Refused(*mistake, None)
    return module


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

    def activate(self, module: Path) -> Script:
        """The owner patches the world with another module."""
        return self._then({"activate": module})

    def _then(self, step: Any) -> Script:
        self._steps.append(step)
        return self


@dataclass(frozen=True)
class Checked:
    """How a script has ended."""

    state: Fields
    outcomes: list[Outcome]
    """What became of each move."""
    news: list[News]
    digest: str
    """A hash of every state on the way. Pin it, to notice when the rules change."""


def check_determinism(module: Path, script: Script, *, topic: str | None = None) -> Checked:
    """Plays a script on a module of rules, just as every peer would."""
    request = {"module": module, "topic": topic, "steps": script._steps}
    answer = ask(_Calls(), "script", request)
    state, news = frozen(answer["state"]), [*map(parse_news, answer["news"])]
    outcomes = [Outcome(**it) for it in answer["outcomes"]]
    return Checked(Fields(lambda: state, state.__getitem__), outcomes, news, answer["digest"])
