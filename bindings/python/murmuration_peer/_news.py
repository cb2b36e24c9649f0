"""A session's news, until the game has dealt with it."""

from collections import OrderedDict, deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

_KEPT = 65_536


@dataclass(frozen=True, slots=True)
class Outcome:
    """What became of a move. It is true if the rules took the move."""

    ok: bool | None
    """None means that it is no longer known, as after restoring a backup of the folder."""
    reason: str | None = None

    def __bool__(self) -> bool:
        return self.ok is True


_TAKEN = Outcome(True)


@dataclass(slots=True)
class News:
    """One thing that has happened. `docs/game-layer.md` says which fields each type has."""

    type: Literal[
        "move",
        "tentative",
        "withdrawn",
        "settled",
        "joined",
        "left",
        "told",
        "changed",
        "failed",
        "logged",
        "patched",
        "unsaved",
        "loaded",
        "waiting",
        "ready",
    ]
    value: Any = None
    outcome: Outcome | None = None
    account: str | None = None
    position: int | None = None
    cause: str | None = None
    id: int | None = None
    event: str | None = None
    entries: Sequence[Sequence[str]] = ()
    """What has `changed`: each a field, or a table and a row."""
    cursor: str | None = None
    """Names one of the world's news. A session that opens `after` it gives all that follows."""


def parse_news(fields: dict[str, Any]) -> News:
    if outcome := fields.get("outcome"):
        fields["outcome"] = _TAKEN if outcome["ok"] else Outcome(**outcome)
    return News(**fields)


class NewsQueue:
    """It drops the oldest news of a game that reads none, but no outcome that the game lacks.

    A game that has asked for all news `after` a cursor loses none, however long it waits.
    """

    def __init__(self, after: str | None) -> None:
        self.keeps_all = after is not None
        self._recent: deque[News] = deque()
        self._older: OrderedDict[int | None, News] = OrderedDict()
        self._untaken: set[int] = set()
        self._last_batch: tuple[News, ...] = ()
        self.taken: list[int] = []
        """The moves whose outcomes the game has had, since this was last emptied."""
        self.handled = after or ""
        """The cursor of the last news that the game has dealt with, or that was dropped."""

    def __len__(self) -> int:
        return len(self._older) + len(self._recent)

    def add(self, news: News) -> None:
        self._recent.append(news)
        if news.id is not None:
            self._untaken.add(news.id)
        if len(self._recent) > _KEPT and not self.keeps_all:
            oldest = self._recent.popleft()
            self.handled = oldest.cursor or self.handled
            if oldest.id in self._untaken:
                self._older[oldest.id] = oldest

    def pop(self) -> News:
        return self._older.popitem(last=False)[1] if self._older else self._recent.popleft()

    def pop_all(self) -> list[News]:
        batch = [*self._older.values(), *self._recent]
        # One assignment, so that what a signal's handler raises leaves all of it or none.
        self._last_batch, self._older, self._recent = tuple(batch), OrderedDict(), deque()
        return batch

    def note_last_batch(self) -> None:
        for news in self._last_batch:
            self.note_handled(news)
        self._last_batch = ()

    def note_handled(self, news: News) -> None:
        self.handled = news.cursor or self.handled
        self.note_taken(news.id)

    def doubt_taken(self) -> None:
        self._last_batch, self.taken = (), []

    def note_taken(self, move: int | None) -> None:
        if move in self._untaken:
            self._untaken.remove(move)
            self._older.pop(move, None)
            self.taken.append(move)
