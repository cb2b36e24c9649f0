"""What a game supplies, and the shell that runs it as the native game layer orders."""

from __future__ import annotations

import copy
import inspect
import json
import logging
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, ClassVar, TypeVar

from ._arguments import read_move, signatures
from ._bypass import watch_if_bypassed
from ._cached import kept_fields, noting_reads
from ._changes import Change, borrow
from ._containers import LISTS
from ._interpreter import rules_lock, with_spare_stack, within_about, within_exactly
from ._names import name_of
from ._record import Record
from ._sets import SETS, in_order
from ._state import (
    MAX_STATE_DEPTH,
    MAX_VALUE_DEPTH,
    Encoder,
    decode,
    decode_record,
    encode,
    encoder,
    transact,
    undo,
)

_F = TypeVar("_F", bound=Callable[..., None])
_Limit = Callable[[int, Callable[[], object]], None]


def _for_json(value: Any) -> Any:
    if type(value) in LISTS or type(value) in SETS:
        return in_order(value) if type(value) is set else [*value]
    if isinstance(value, Record):
        return kept_fields(value)
    raise TypeError(f"JSON has no {type(value).__name__}")


to_json = json.JSONEncoder(
    separators=(",", ":"), allow_nan=False, check_circular=False, default=_for_json
).encode


class Illegal(Exception):
    """Raise it to refuse a move. Its reason is stored, so it must be the same at every peer."""


def _require_ending(name: str, rule: Any) -> None:
    """A decorator may run a generator to its end, but can hardly do so with a coroutine."""
    if inspect.isgeneratorfunction(rule) or any(
        inspect.iscoroutinefunction(it) or inspect.isasyncgenfunction(it)
        for it in (rule, inspect.unwrap(rule))
    ):
        raise TypeError(
            f"`{name}` must run to its end at once, so it cannot be async or a generator;"
            " use `ctx.after` to go on later"
        )


def move(method: _F) -> _F:
    """Lets any player call a method. A call that does not fit its annotations is refused."""
    _require_ending(getattr(method, "__name__", "a move"), method)
    vars(method)["is_move"] = True
    return method


class Game(Record):
    """A game's whole state, which `__init__` sets, and its rules. Each rule takes a `Context`.

    A rule may use nothing else: no clock, dice or global variable. One that raises an error leaves
    the state as it was.
    """

    version: ClassVar[int] = 1
    previous: ClassVar[type[Game] | None] = None
    """The class of the version before, which plays until the owner activates this one."""
    recursion_limit: ClassVar[int] = 1000
    """How many calls a rule may nest, whatever the program's own limit is."""

    def start(self, ctx: Context) -> None:
        """Runs once, at the world's beginning."""

    def joined(self, ctx: Context) -> None:
        """Runs when a player joins a world with presence."""

    def left(self, ctx: Context) -> None:
        """Runs when a player leaves a world with presence."""

    def migrate(self, ctx: Context, old: Any) -> None:
        """Fills a new state from that of the version before. By default it takes every field."""
        vars(self).update(vars(old))


@dataclass(frozen=True)
class Reveal:
    """The result of a showdown that the rules opened."""

    values: dict[str, Any]
    """What each account committed to. Check it as you would a move."""
    withheld: list[str]
    """Those who committed and did not reveal. Make that no better than losing."""
    seed: str | None
    """Random hex digits, unless nobody revealed."""


class Context:
    """All that a rule may use besides the state. What it asks for happens only if it succeeds."""

    def __init__(self, account: str, player: str, now: int, position: int, revealed: Any) -> None:
        self.account = account
        """Whose move, join or leave this is. It is empty in other rules."""
        self.player = player
        """The key of that player's peer."""
        self.now = now
        """The world's time in milliseconds."""
        self.position = position
        self.revealed = Reveal(**revealed) if revealed else None
        """The result of a showdown, in the rule that ends it."""
        self._timers: list[tuple[dict[str, Any], list[Any]]] = []
        self._told: list[Any] = []

    def after(self, ms: int, rule: Callable[..., None], *arguments: Any) -> None:
        """Runs `rule`, a method of the game, after `ms` of world time."""
        self._set_timer({"after_ms": _whole_ms(ms)}, rule, arguments)

    def showdown(
        self,
        name: str,
        commit_ms: int,
        reveal_ms: int,
        rule: Callable[..., None],
        *arguments: Any,
        players: Iterable[str] = (),
    ) -> None:
        """Takes sealed bids or dice through `Session.commit`, and then runs `rule`.

        Anyone may take part, unless `players` has the keys of those who may.
        """
        keys = list(players)
        if not all(re.fullmatch("[0-9a-f]{64}", key) for key in keys):
            raise ValueError("a showdown's players are given by `ctx.player`")
        terms = {"name": name.encode().decode(), "reveal_ms": _whole_ms(reveal_ms), "players": keys}
        self._set_timer({"after_ms": _whole_ms(commit_ms), "showdown": terms}, rule, arguments)

    def tell(self, news: Any) -> None:
        """Tells the player's screen what has happened, as news of the type "told"."""
        Encoder(repr).value(news, MAX_VALUE_DEPTH)  # it must be what a state could hold
        self._told.append(json.loads(to_json(news)))

    def _set_timer(self, wish: dict[str, Any], rule: Any, arguments: tuple[Any, ...]) -> None:
        game = getattr(rule, "__self__", None)
        if not isinstance(game, Game) or getattr(game, rule.__name__, None) != rule:
            raise TypeError("a timer runs a method of the game, such as `self.close`")
        _require_ending(rule.__name__, rule)
        self._timers.append((wish, [rule.__name__, *encode(list(arguments), type(game))]))


def _whole_ms(ms: float) -> int:
    if not 0 <= ms < 2**53:
        raise ValueError(f"{ms} is no delay")
    return int(ms)


def _words(describe: Callable[[object], str], error: Exception) -> str:
    """An error may hold a player's value that has no text, such as a huge number."""
    try:
        return describe(error).encode(errors="replace").decode()
    except (ValueError, RecursionError):
        return type(error).__name__


def _lacked_stack(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, RecursionError):
        error = error.__context__
    return error is not None


def _new_state(game: Any) -> Any:
    signatures(game)
    with noting_reads():
        return decode_record(game, encoder(game).fields(game(), MAX_STATE_DEPTH), game)


def _migrated(state: Game, game: type[Game], ctx: Context, limit: _Limit) -> Any:
    """The old state's records keep their names, and so get the new version's classes."""
    names: dict[type, str] = {}
    survey = Encoder(lambda it: names.setdefault(it, name_of(it, type(state))))
    with_spare_stack(lambda: survey.fields(state, None))
    new, old = borrow(game()), with_spare_stack(lambda: copy.deepcopy(state))
    limit(game.recursion_limit, lambda: new.migrate(ctx, old))
    saver = Encoder(lambda it: names.get(it) or name_of(it, game))
    return with_spare_stack(lambda: decode_record(game, saver.fields(new, MAX_STATE_DEPTH), game))


class Shell:
    """Holds the final state and the predicted one. `crates/game/src/shell` has the orders."""

    def __init__(self, newest: type[Game]) -> None:
        self.classes = {newest.version: newest}
        while older := (game := self.classes[min(self.classes)]).previous:
            if older.version != game.version - 1:
                raise TypeError(f"the version of {game.__name__} must be {older.version + 1}")
            self.classes[older.version] = older
        for game in self.classes.values():
            watch_if_bypassed(game)
            for name in ("start", "joined", "left", "migrate"):
                _require_ending(name, getattr(game, name))
        # A later version's mistakes must not wait for its activation.
        states = with_spare_stack(lambda: [*map(_new_state, self.classes.values())])
        self.versions = [min(self.classes), newest.version]
        self.states: list[Any] = [states[-1], None]
        self.interruption: BaseException | None = None
        self._guesses: list[Change] = []
        self._before_guesses: Any = None

    def __call__(self, order: str) -> str:
        try:
            with rules_lock:
                return self._obey(order)
        except BaseException as error:
            self.interruption = error
            raise

    def _obey(self, text: str) -> str:
        if text.startswith(('["run"', '["guess"')):
            return self._run(text, within_about)
        return with_spare_stack(lambda: self._keep(json.loads(text)))

    def _keep(self, order: list[Any]) -> str:
        match order:
            case ["save"]:
                return to_json(encoder(type(self.states[0])).fields(self.states[0], None))
            case ["load", index, version, saved]:
                game = self.classes[version]
                state = _new_state(game) if saved is None else decode_record(game, saved, game)
                self.states[index], self._guesses, self._before_guesses = state, [], None
            case ["undo"]:
                undo(self._guesses)
                if self._before_guesses is not None:
                    self.states[1], self._before_guesses = self._before_guesses, None
        return ""

    def _run(self, text: str, limit: _Limit) -> str:
        verb, index, rule, call, facts = json.loads(text)
        state, ctx = self.states[index], Context(*facts)
        game = type(state)
        if rule == "move" and (call := read_move(game, call)) is None:
            return '"malformed"'

        def run() -> None:
            if rule == "migrate":
                self.states[index] = _migrated(state, self.classes[game.version + 1], ctx, limit)
            else:
                limit(game.recursion_limit, play)

        def play() -> None:
            name, *arguments = decode(call, game) if rule == "timer" else call or [rule]
            getattr(state, name)(ctx, *arguments)

        try:
            changes = transact(run, game)
        except MemoryError:  # other machines may have had room, so this is no refusal
            raise
        except Exception as error:  # noqa: BLE001
            failure = error
        else:
            if verb == "guess":
                self._guesses += changes
                if self._before_guesses is None:
                    self._before_guesses = state
            if index == 0 and (ctx._timers or ctx._told):
                return to_json({"asked": {"timers": ctx._timers, "told": ctx._told}})
            return ""
        if limit is within_about and _lacked_stack(failure):
            return self._run(text, within_exactly)
        if isinstance(failure, Illegal):
            return to_json({"illegal": with_spare_stack(lambda: _words(str, failure))})
        if index == 0:
            log = logging.getLogger(__package__)
            with_spare_stack(
                lambda: log.warning("a rule failed: %s", call or rule, exc_info=failure)
            )
        return to_json({"failed": _words(ascii, failure)})
