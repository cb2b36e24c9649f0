"""Turns a move's JSON into the arguments that its rule declares."""

from __future__ import annotations

import inspect
import json
import types
import typing
from collections import abc
from collections.abc import Callable
from functools import cache
from typing import Any

from ._sets import SortedSet

_Reader = Callable[[Any], Any]
_LISTS = (list, abc.Sequence, abc.MutableSequence, abc.Collection, abc.Iterable)
_SETS = (set, abc.Set, abc.MutableSet)
_DICTS = (dict, abc.Mapping, abc.MutableMapping)


def _require(fits: bool, value: Any) -> Any:
    if not fits:
        raise ValueError("the value has another type")
    return value


def _exactly(*kinds: type) -> _Reader:
    return lambda value: _require(type(value) in kinds, value)


_list, _dict = _exactly(list), _exactly(dict)


def _reader(hint: Any) -> _Reader:
    """What turns JSON into a value of a type. It raises `TypeError` here if no JSON is of it."""
    origin, parts = typing.get_origin(hint) or hint, typing.get_args(hint)
    if hint in (Any, object):
        return lambda value: value
    if hint in (str, int, bool, type(None), None):
        return _exactly(hint or type(None))
    if hint is float:
        return _exactly(float, int)
    if isinstance(hint, typing.NewType):
        return _reader(hint.__supertype__)
    if origin is typing.Literal:
        return lambda value: _require(
            (type(value), value) in [(type(it), it) for it in parts], value
        )
    if origin in (typing.Union, types.UnionType):
        return _either(parts)
    if origin is tuple and parts and parts[-1] is not ...:
        each = [*map(_reader, parts)]
        return lambda value: tuple(read(it) for read, it in zip(each, _list(value), strict=True))
    if origin in (tuple, *_LISTS, *_SETS):
        kind: Any = tuple if origin is tuple else SortedSet if origin in _SETS else list
        item = _reader(parts[0] if parts else Any)
        return lambda value: kind(map(item, _list(value)))
    if origin in _DICTS:
        key, item = map(_reader, parts or (Any, Any))
        return lambda value: {_key(key, name): item(it) for name, it in _dict(value).items()}
    raise TypeError(f"JSON has no {getattr(hint, '__name__', hint)}")


def _either(hints: tuple[Any, ...]) -> _Reader:
    """A union may have types that only other rules pass. One that changes nothing goes first."""
    readers = [it for hint in hints for it in _attempt(_reader, hint)] or [_reader(hints[0])]

    def read(value: Any) -> Any:
        fits = [it for reader in readers for it in _attempt(reader, value)]
        return value if value in fits else _require(bool(fits), fits)[0]

    return read


def _attempt(read: _Reader, value: Any) -> list[Any]:
    try:
        return [read(value)]
    except (TypeError, ValueError):
        return []


def _key(read: _Reader, name: str) -> Any:
    """JSON writes every key as a string. A number has only one spelling, so keys stay distinct."""
    if _attempt(read, name):
        return name
    key = json.loads(_require(name[:1] not in '[{"NI \t\r\n' and name != "-Infinity", name))
    return read(_require(json.dumps(key) == name and len(name) < 300, key))


@cache
def signatures(game: Any) -> dict[str, tuple[int, list[_Reader]]]:
    """For each move, how many arguments it needs, and the readers of those that it takes."""
    found = {}
    for name, rule in inspect.getmembers(game, lambda it: hasattr(it, "is_move")):
        parameters = list(inspect.signature(rule).parameters.values())[2:]
        hints = typing.get_type_hints(rule)
        needed = sum(it.default is it.empty for it in parameters)
        readers = []
        for it in parameters:
            try:
                readers.append(_reader(hints.get(it.name, Any)))
            except TypeError as error:
                if it.default is not it.empty:
                    break
                raise TypeError(f"no player can send `{it.name}` to `{name}`: {error}") from None
        found[name] = needed, readers
    return found


def read_move(game: Any, call: Any) -> list[Any] | None:
    """A move's name and arguments, unless the call fits none of the game's moves."""
    name = call[0] if type(call) is list and call else None
    if type(name) is not str or name not in signatures(game):
        return None
    needed, readers = signatures(game)[name]
    try:
        given = _require(needed < len(call) <= len(readers) + 1, call[1:])
        return [name, *(read(it) for read, it in zip(readers, given, strict=False))]
    except (TypeError, ValueError):
        return None
