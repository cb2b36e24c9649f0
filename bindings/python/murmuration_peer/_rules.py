"""What a game supplies, and the shell that runs it as the native game layer orders."""

from __future__ import annotations

import copy
import inspect
import json
import logging
import re
import types
import typing
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cache
from typing import Any, ClassVar, TypeVar

from ._state import (
    Change,
    Record,
    adopt,
    decode,
    encode,
    encode_fields,
    make_record,
    transact,
    undo,
)

_F = TypeVar("_F", bound=Callable[..., None])
to_json = json.JSONEncoder(separators=(",", ":"), allow_nan=False, check_circular=False).encode


class Illegal(Exception):
    """Raise it to refuse a move. Its reason is stored, so it must be the same at every peer."""


def move(method: _F) -> _F:
    """Lets any player call a method. A call that does not fit its annotations is refused."""
    if inspect.iscoroutinefunction(method) or inspect.isgeneratorfunction(method):
        raise TypeError("a rule runs to its end at once; use `ctx.after` to go on later")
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
        self._told.append(json.loads(to_json(adopt(news))))

    def _set_timer(self, wish: dict[str, Any], rule: Any, arguments: tuple[Any, ...]) -> None:
        game = getattr(rule, "__self__", None)
        if not isinstance(game, Game) or getattr(game, rule.__name__, None) != rule:
            raise TypeError("a timer runs a method of the game, such as `self.close`")
        self._timers.append((wish, [rule.__name__, *encode(adopt(list(arguments)))]))


def _whole_ms(ms: float) -> int:
    if not 0 <= ms < 2**53:
        raise ValueError(f"{ms} is no delay")
    return int(ms)


def _fits(value: Any, hint: Any) -> bool:
    """Whether a value from JSON is of an annotated type."""
    origin, parts = typing.get_origin(hint), typing.get_args(hint)
    if origin is None:
        return hint in (type(value), Any, object) or (hint is float and type(value) is int)
    if origin is typing.Literal:
        return any(type(it) is type(value) and it == value for it in parts)
    if origin in (typing.Union, types.UnionType):
        return any(_fits(value, it) for it in parts)
    items = value.values() if type(value) is dict else value
    return type(value) is origin and all(_fits(it, parts[-1]) for it in items)


def _read_signatures(game: type[Game]) -> dict[str, tuple[int, list[Any]]]:
    """For each move, how many arguments it needs, and the types of those that it takes."""
    found = {}
    for name, rule in inspect.getmembers(game, lambda it: hasattr(it, "is_move")):
        parameters = list(inspect.signature(rule).parameters.values())[2:]
        hints = typing.get_type_hints(rule)
        needed = sum(it.default is it.empty for it in parameters)
        found[name] = needed, [hints.get(it.name, Any) for it in parameters]
    return found


_signatures: Callable[[Any], dict[str, tuple[int, list[Any]]]] = cache(_read_signatures)


def is_move(game: type[Game], call: Any) -> bool:
    name = call[0] if type(call) is list and call else None
    if type(name) is not str or name not in _signatures(game):
        return False
    needed, hints = _signatures(game)[name]
    fit = (type(it) is hint or _fits(it, hint) for it, hint in zip(call[1:], hints, strict=False))
    return needed < len(call) <= len(hints) + 1 and all(fit)


class Shell:
    """Holds the final state and the predicted one. `crates/game/src/shell` has the orders."""

    def __init__(self, newest: type[Game]) -> None:
        self.classes = {newest.version: newest}
        while older := (game := self.classes[min(self.classes)]).previous:
            if older.version != game.version - 1:
                raise TypeError(f"the version of {game.__name__} must be {older.version + 1}")
            self.classes[older.version] = older
        for game in self.classes.values():
            _signatures(game)
        self.versions = [min(self.classes), newest.version]
        self.states: list[Any] = [adopt(self.classes[min(self.classes)]()), None]
        self.interruption: BaseException | None = None
        self._guesses: list[Change] = []
        self._before_guesses: Any = None

    def __call__(self, order: str) -> str:
        try:
            return self._obey(json.loads(order))
        except BaseException as error:
            self.interruption = error
            raise

    def _obey(self, order: list[Any]) -> str:
        match order:
            case ["run" | "guess" as verb, index, rule, call, context]:
                return self._run(verb == "guess", index, rule, call, Context(*context))
            case ["save"]:
                return to_json(encode_fields(self.states[0]))
            case ["load", index, version, saved]:
                game = self.classes[version]
                fields = vars(adopt(game())) if saved is None else decode(saved, game.__module__)
                self.states[index] = make_record(game, fields)
                self._guesses, self._before_guesses = [], None
            case ["undo"]:
                undo(self._guesses)
                if self._before_guesses is not None:
                    self.states[1], self._before_guesses = self._before_guesses, None
        return ""

    def _run(self, is_guess: bool, index: int, rule: str, call: Any, ctx: Context) -> str:
        game = self.states[index]
        if rule == "move" and not is_move(type(game), call):
            return '"malformed"'

        def run() -> None:
            if rule == "migrate":
                new = self.classes[type(game).version + 1]()
                new.migrate(ctx, copy.deepcopy(game))
                self.states[index] = adopt(new)
            else:
                name, *arguments = (
                    decode(call, game.__module__) if rule == "timer" else call or [rule]
                )
                getattr(game, name)(ctx, *arguments)

        try:
            changes = transact(run)
        except Illegal as refusal:
            return to_json({"illegal": str(refusal).encode(errors="replace").decode()})
        except MemoryError:  # other machines may have had room, so this is no refusal
            raise
        except Exception as error:
            if index == 0:
                logging.getLogger(__package__).warning(
                    "a rule failed: %s", call or rule, exc_info=True
                )
            return to_json({"failed": ascii(error)})
        if is_guess:
            self._guesses += changes
            if self._before_guesses is None:
                self._before_guesses = game
        if index == 0 and (ctx._timers or ctx._told):
            return to_json({"asked": {"timers": ctx._timers, "told": ctx._told}})
        return ""
