"""A game on a peer."""

from __future__ import annotations

import asyncio
import json
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable, Generator, Iterator
from concurrent import futures
from contextlib import contextmanager
from dataclasses import asdict, is_dataclass
from functools import partial
from os import PathLike, fspath
from typing import TYPE_CHECKING, Any

from ._news import News, NewsQueue, Outcome, parse_news
from ._options import Path
from ._peer import Peer, _Calls, _error, _plain
from ._signals import signals_held
from ._types import Refused, StillPending, Stopped, Unknown
from ._views import Fields, Reader

if TYPE_CHECKING:
    from typing_extensions import Self


def _for_json(value: Any) -> Any:
    if isinstance(value, PathLike):
        return fspath(value)
    if is_dataclass(value) and not isinstance(value, type):
        return asdict(value)
    raise TypeError(f"JSON has no {type(value).__name__}")


_to_json = json.JSONEncoder(separators=(",", ":"), allow_nan=False, default=_for_json).encode


def ask(calls: _Calls, verb: str, request: Any = None) -> Any:
    """Makes one call of the native game layer."""
    answer = json.loads(calls.bridge.game(verb, _to_json(request)))
    if "error" in answer:
        raise _error(answer, None)
    return answer["ok"]


def _read(calls: _Calls, session: int, request: Any) -> Any:
    if session != calls.sessions:
        raise Stopped("this session is closed, and its peer has had another since", "shut_down")
    return ask(calls, "call", request)


@contextmanager
def _still_open() -> Iterator[None]:
    """What ends a session is a refusal, which would say that its open moves have no effect."""
    try:
        yield
    except Refused as why:
        words = "the session ended before this had its outcome"
        fate = "a move in the outbox will still have its turn"
        raise Unknown("unknown", f"{words}, and {fate}: {why}") from why


class Move:
    """One of the player's moves. Wait for its `result()`, await it, or look at its `outcome`."""

    def __init__(self, session: Session, number: int) -> None:
        self._session = session
        self.id = number
        self.outcome: Outcome | None = None

    def result(self, timeout: float | None = None) -> Outcome:
        """Updates the session until the outcome has come, or raises `StillPending`.

        It raises `Unknown` if the session ends first, since the move stays in the outbox.
        """
        with _still_open():
            self._session.wait_until(lambda: self.outcome is not None, timeout)
        assert self.outcome is not None
        with self._session.lock:
            self._session._news.note_taken(self.id)
        return self.outcome

    def __await__(self) -> Generator[Any, None, Outcome]:
        with _still_open():
            yield from self._session.until(lambda: self.outcome is not None).__await__()
        return self.result()


class Moves:
    """The game's moves, as methods that take no `ctx` and return a `Move` at once."""

    def __init__(self, session: Session) -> None:
        self.__session = session

    def __getattr__(self, name: str) -> Callable[..., Move]:
        return lambda *arguments: self.__session.play(name, *arguments)


class Session:
    """One player's copy of the world's game. It goes on from its last snapshot, and sends its outbox.

    The state changes only within `update()`, a loop over the news, or a wait. Threads may share a
    session, and hold its `lock` while they read the state. The end of a `with` block closes it, and
    has its peer leave the world.

    It plays in one `topic`, if the game has any. With the `cursor` of an earlier session's news as
    `after`, it gives exactly the news that followed.
    """

    def __init__(self, peer: Peer, *, topic: str | None = None, after: str | None = None) -> None:
        self.peer = peer
        self.moves = Moves(self)
        self.lock = threading.RLock()
        self.position = 0
        self.time_ms = 0
        """The world's time, as far as the state has got."""
        self.is_ready = False
        """Whether the state has caught up with the world, and moves are being sent."""
        self.version = 0
        """The version of the rules in force, once the state has loaded."""
        self._news = NewsQueue(after)
        self._open_turns = 0
        self._held: str | None = None
        self._open: dict[int, Move] = {}
        self._is_closed = False
        account, unsettled = self._ask("open", {"topic": topic, "after": after})
        self._ask("call", "keep_outcomes")
        peer._calls.sessions += 1
        self._read = partial(_read, peer._calls, peer._calls.sessions)
        self._readers = [Reader(self._read, it) for it in (False, True)]
        self.account: str = account
        """This player's `ctx.account`."""
        self.unsettled: int = unsettled
        """How many moves are in the outbox."""

    @property
    def state(self) -> Fields:
        """The final state, which is read-only."""
        return self._fields(self._readers[0])

    @property
    def predicted(self) -> Fields:
        """The state with the moves that are on their way, to draw."""
        return self._fields(self._readers[1])

    def read(self, *path: str | int, predicted: bool = False) -> Any:
        """A plain copy of the value at a path, or of the whole state. It is None if there is none."""
        return self._readers[predicted].read("get", {"path": path}).get("value")

    def hash(self) -> str:
        """The hash of the final state, which is the same at every peer at this `position`."""
        return str(self._read("hash"))

    def show_tentative(self, is_wanted: bool = True) -> None:
        """Predicts other players' moves too, from when they arrive."""
        self._ask("call", {"show_tentative": is_wanted})
        self._readers[1].forget()

    def play(self, name: str, *arguments: Any) -> Move:
        """Puts a move in the outbox. It has exactly one turn, after the player's earlier moves."""
        try:
            return self._post({"play": [name, *arguments]})
        except Refused as error:
            if str(error).startswith("no move"):
                raise TypeError(str(error)) from None
            raise

    def flush(self) -> None:
        """Waits until every move so far is synced, so that not even a power cut loses it."""
        self._ask("call", "flush")

    def commit(self, name: str, value: Any = None) -> None:
        """Commits this player to a secret value in the open showdown of that name."""
        self._ask("call", {"commit": [name, value]})

    def activate(
        self,
        owner_key: Path,
        module: Path,
        *,
        rescue: bool = False,
        accept: list[str] | None = None,
    ) -> Move:
        """Has the whole world play by another module of rules, given the owner's key file.

        With `rescue`, a game that is stuck gives up all events since it stuck.
        `accept` names the harms that a refusal has listed, such as a dropped field.
        """
        patch = {"owner_key": owner_key, "module": module, "rescue": rescue, "accept": accept or []}
        return self._post({"activate": patch})

    def update(self) -> list[News]:
        """Brings the state up to date, and returns the news. Call it once a frame."""
        with self.lock:
            self._advance()
            return self._news.pop_all()

    def wait_until(self, condition: Callable[[], object], timeout: float | None = None) -> None:
        """Updates until the condition holds, or raises `StillPending` after `timeout` seconds."""
        start = time.monotonic()
        for change in self._changes_until(condition):
            left = None if timeout is None else start + timeout - time.monotonic()
            if left is not None and left <= 0:
                raise StillPending("pending", str(self.peer.status()))
            futures.wait([change], left)

    async def until(self, condition: Callable[[], object]) -> None:
        """As `wait_until`, without blocking the event loop."""
        for change in self._changes_until(condition):
            await asyncio.wrap_future(change)

    def __iter__(self) -> Iterator[News]:
        """The news, until the session is closed or the game stops its peer."""
        while True:
            try:
                self.wait_until(lambda: self._news)
            except Stopped:
                if self._is_closed or self.peer._ending:
                    return
                raise
            with self._handling() as news:
                yield news

    async def __aiter__(self) -> AsyncIterator[News]:
        while True:
            try:
                await self.until(lambda: self._news)
            except Stopped:
                if self._is_closed or self.peer._ending:
                    return
                raise
            with self._handling() as news:
                yield news

    def close(self) -> None:
        """Ends the session, and leaves its peer running. Unsettled moves stay in the outbox."""
        with self.lock:
            if not self._is_closed:
                if sys.exc_info()[1]:
                    self._news.doubt_taken()  # the game may not have dealt with those
                self._acknowledge()
                self._is_closed = True
                self._ask("close")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
        self.peer.__exit__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
        await self.peer.__aexit__()

    def _acknowledge(self) -> None:
        """The game has come back, so the outbox may forget the outcomes that it has had."""
        self._news.note_last_batch()
        if self._news.taken and not self._is_closed:
            self._ask("call", {"heard": self._news.taken})
            self._news.taken.clear()

    def _hold(self) -> None:
        """A snapshot must not pass news that waits here, unless the game may never read it."""
        is_waiting = self._open_turns or (self._news.keeps_all and self._news)
        held = self._news.handled if is_waiting else None
        if held != self._held:
            self._ask("call", {"hold": held})
            self._held = held

    @contextmanager
    def _handling(self) -> Iterator[News]:
        """One piece of news, for one turn of the game's loop."""
        with self.lock:
            self._open_turns += 1
            self._acknowledge()
            news = self._news.pop()
        try:
            yield news
        finally:
            with self.lock:
                self._open_turns -= 1
                self._news.note_handled(news)

    def _ask(self, verb: str, request: Any = None) -> Any:
        with self.lock:
            if self._is_closed and verb != "close":
                raise Stopped("this session is closed", "shut_down")
            return ask(self.peer._calls, verb, request)

    def _fields(self, reader: Reader) -> Fields:
        def field(name: str) -> Any:
            with self.lock:
                return reader.field(name)

        return Fields(reader.kinds, field)

    def _post(self, request: dict[str, Any]) -> Move:
        with self.lock:
            made = Move(self, self._ask("call", request))
            self._open[made.id] = made
            self.unsettled += 1
            self._readers[1].forget()
        return made

    def _changes_until(self, condition: Callable[[], object]) -> Iterator[futures.Future[None]]:
        """Updates, and gives something to wait for, until the condition holds."""
        while True:
            with self.lock:
                if condition():
                    return
                seen = self._advance()
                if condition():
                    return
            yield self.peer._call("game_changed", _plain, seen=seen)

    @signals_held()
    def _advance(self) -> int:
        self._acknowledge()
        self._hold()
        update = self._ask("call", "update")
        self.position, self.time_ms = update["position"], update["time_ms"]
        self.is_ready, self.unsettled = update["is_ready"], update["unsettled"]
        self.version = update["version"]
        has_loaded = any(it["type"] == "loaded" for it in update["news"])
        for reader in self._readers:
            reader.is_loaded |= has_loaded
            reader.forget()
        for news in map(parse_news, update["news"]):
            if news.id in self._open:
                self._open.pop(news.id).outcome = news.outcome
            self._news.add(news)
        return int(update["seen"])
