"""Wake-ups, the list of players, and showdowns."""

import base64
import bisect
from collections import deque
from collections.abc import MutableSequence, Sequence
from dataclasses import asdict, dataclass
from typing import Any

from ._types import Event, Item, LostGap, Presence, Time

SHOWDOWN_PREFIX = b"\xffshowdown"
"""A showdown's own events start with this. A game skips them."""


class Timeline:
    """A stream's items that have come, and the wake-ups to place among them."""

    def __init__(self, after: str | int, history: int | None, checksum: int | None) -> None:
        self._place = str(after)
        """That of the last item which the game was given."""
        if self._place.isdigit():
            self._place += "" if history is None else f"@{history}"
            self._place += f":{checksum}" if checksum else ""
        self._ready: deque[Item] = deque()
        self._wake_ups: list[int] = []
        self._time_ms = 0

    def wake_at(self, time_ms: int) -> None:
        """Asks for one `Time` at a world time, even if nobody publishes.

        At every peer it comes after all that is earlier, and before all that is not. It takes no
        position, so save the game only straight after an item that has one.
        """
        if time_ms not in self._wake_ups:
            bisect.insort(self._wake_ups, time_ms)

    def _peek(self) -> tuple[Item, MutableSequence[Any]] | None:
        """The next item for the game, and its queue. The peer's own `Time` items only move the clock.

        Take it with `del queue[0]`, and call nothing before the game has it. A signal's handler can
        run after any call, and the item would be lost if that raised an error, as Ctrl-C does.
        """
        while True:
            item = self._ready[0] if self._ready else None
            if isinstance(item, Event | Presence | Time):
                self._time_ms = max(self._time_ms, item.time_ms)
            if self._wake_ups and self._wake_ups[0] <= self._time_ms:
                # The time that a reader has been told follows its place's tilde.
                start, _, told = self._place.partition("~")
                self._place = f"{start}~{max(int(told or 0), int(self._wake_ups[0]))}"
                return Time(self._wake_ups[0], self._place), self._wake_ups
            if isinstance(item, Event | Presence | LostGap):
                self._place = item.place
            if not isinstance(item, Time):
                return None if item is None else (item, self._ready)
            del self._ready[0]


@dataclass(frozen=True)
class Players:
    """Who is in the world as of `position`, which may be ahead of the game's stream."""

    position: int
    ids: list[str]


@dataclass(frozen=True)
class Showdown:
    """The terms of one commit and reveal. Every copy of the game must derive the same."""

    name: str
    after: int
    """The position that opened it."""
    commit_by_ms: int
    reveal_by_ms: int
    players: Sequence[str] = ()
    """Who may take part. With none, any member may."""


def showdown_call(showdown: Showdown, value: bytes | str | None) -> dict[str, Any]:
    data = value.encode() if isinstance(value, str) else value
    return {**asdict(showdown), "value": None if data is None else base64.b64encode(data).decode()}


@dataclass(frozen=True)
class Revealed:
    """The result of a showdown, which is the same at every peer."""

    values: dict[str, bytes]
    """By player, what each committed to and revealed in time."""
    withheld: list[str]
    """Those who committed and did not reveal. Make that no better than losing."""
    seed: bytes | None
    """32 random bytes, unless nobody revealed."""

    def roll(self, sides: int) -> int | None:
        """A die's face, from 1 to `sides`."""
        return None if self.seed is None else int.from_bytes(self.seed, "big") % sides + 1


def parse_revealed(it: dict[str, Any]) -> Revealed:
    values = {player: base64.b64decode(value) for player, value in it["values"].items()}
    return Revealed(values, it["withheld"], it["seed"] and base64.b64decode(it["seed"]))
