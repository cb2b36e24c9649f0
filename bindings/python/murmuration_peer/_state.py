"""A game's state: its JSON, and the rules that change it.

Whatever a rule has stored is saved and loaded when the rule ends. So the state holds only what a
snapshot would give, and no two of its parts are one object. Undoing a rule costs what the rule
changed, however large the state is.
"""

from __future__ import annotations

import math
import re
from collections.abc import Callable, Hashable, Iterable
from typing import Any

from . import _names
from ._cached import kept_fields
from ._changes import ABSENT, PLAIN, Change, borrow, give_back, running
from ._containers import LISTS, StoredDict, StoredList, make_dict
from ._interpreter import with_spare_stack
from ._record import Record, changed_hash, give_fields, records_in, require_field_name
from ._sets import SETS, StoredSet, in_order

MAX_VALUE_DEPTH = 64
MAX_STATE_DEPTH = 200  # a record takes three levels of JSON, and some Pythons parse only 800
_MAX_INT_BITS = 2000  # every Python turns this many into text
_SPLIT_CHARACTER = re.compile("[\ud800-\udbff][\udc00-\udfff]")  # JSON would join the halves


class Encoder:
    """Turns values into JSON's types. What JSON lacks is an object whose only key is "$".

    It raises an error for whatever would not load as it is. With `room` of None it checks no
    limits, so that a state can always be saved.
    """

    def __init__(self, name_of: Callable[[type], str]) -> None:
        self._name_of = name_of

    def value(self, value: Any, room: int | None) -> Any:
        kind = type(value)
        if kind in PLAIN:
            return value if room is None else _checked(value)
        if kind is bytes:
            return {"$": ["bytes", value.hex()]}
        if room is not None and (room := room - 1) < 0:
            raise ValueError("a value contains itself, or nests too deeply to keep in the state")
        if kind in LISTS:
            return self._all(value, room)
        if kind is dict or isinstance(value, StoredDict):
            if "$" in value or not set(map(type, value)) <= {str}:
                return {"$": ["dict", self._keys(value, room), self._all(value.values(), room)]}
            if room is None:
                return {
                    k: it if type(it) in PLAIN else self.value(it, None) for k, it in value.items()
                }
            return {_checked(k): self.value(it, room) for k, it in value.items()}
        if kind is tuple:
            return {"$": ["tuple", self._all(value, room)]}
        if kind in SETS:
            return {"$": ["set", self._keys(in_order(value) if kind is set else [*value], room)]}
        if isinstance(value, Record):
            return {"$": ["record", self._name_of(kind), self.fields(value, room)]}
        raise TypeError(
            f"the state cannot hold a {kind.__name__}; use None, bool, int, float, str, bytes, "
            "tuple, list, set, dict or a subclass of Record"
        )

    def fields(self, record: Record, room: int | None) -> dict[str, Any]:
        fields = kept_fields(record)
        for name in () if room is None else fields:
            require_field_name(_checked(name))
        names = sorted(fields)
        return dict(zip(names, self._all(map(fields.get, names), room), strict=True))

    def _all(self, values: Iterable[Any], room: int | None) -> list[Any]:
        return [it if room is None and type(it) in PLAIN else self.value(it, room) for it in values]

    def _keys(self, keys: Iterable[Any], room: int | None) -> list[Any]:
        for record in () if room is None else records_in(tuple(keys)):
            if isinstance(record, Hashable) and type(record).__eq__ is object.__eq__:
                name = type(record).__name__
                raise TypeError(
                    f"a {name} is unequal to its copy, so it cannot be a key or in a set"
                )
        return self._all(keys, room)


def _checked(value: Any) -> Any:
    kind = type(value)
    if kind is str:
        if not value.isascii() and _SPLIT_CHARACTER.search(value):
            raise ValueError("the state cannot hold a string with both halves of a surrogate pair")
    elif (kind is int and value.bit_length() > _MAX_INT_BITS) or (
        kind is float and not math.isfinite(value)
    ):
        raise ValueError("a number is too large to keep in the state")
    return value


def encoder(game: Any) -> Encoder:
    return Encoder(lambda kind: _names.name_of(kind, game))


def encode(value: Any, game: Any = None, room: int = MAX_VALUE_DEPTH) -> Any:
    """A value of at most `room` levels as JSON's types, for the class `game`."""
    return encoder(game).value(value, room)


def decode(value: Any, game: Any, depth: int = 0) -> Any:
    """The inverse of `encode`, for a container that is `depth` levels below the root."""
    if type(value) in PLAIN:
        return value
    depth += 1
    if type(value) is list:
        return StoredList.of(_decode_all(value, game, depth), depth)
    if "$" not in value:
        return make_dict(zip(value, _decode_all(value.values(), game, depth), strict=True), depth)
    match value["$"]:
        case ["dict", keys, values]:
            keys, values = _decode_keys(keys, game, depth), _decode_all(values, game, depth)
            return make_dict(zip(keys, values, strict=True), depth)
        case ["bytes", digits]:
            return bytes.fromhex(digits)
        case ["record", name, fields]:
            return decode_record(_names.find(name, game), fields, game, depth)
        case ["tuple", items]:
            return tuple(_decode_all(items, game, depth))
        case ["set", items]:
            return StoredSet.of({it: it for it in _decode_keys(items, game, depth)}, depth)
    raise ValueError("this is not a state that a game in Python saved")


def decode_record(kind: type, fields: dict[str, Any], game: Any, depth: int = 0) -> Any:
    items = zip(fields, _decode_all(fields.values(), game, depth), strict=True)
    return give_fields(object.__new__(kind), items, depth)


def _decode_all(values: Iterable[Any], game: Any, depth: int) -> list[Any]:
    return [it if type(it) in PLAIN else decode(it, game, depth) for it in values]


def _decode_keys(saved: list[Any], game: Any, depth: int) -> list[Any]:
    keys = _decode_all(saved, game, depth)
    for key in keys:
        if type(key) not in PLAIN:
            _claim_records(key)
    return keys


def _claim_records(key: Any) -> None:
    for record in records_in(key):
        fields: Any = vars(record)
        fields.key = key


def _room(depth: int) -> int:
    return min(MAX_VALUE_DEPTH, MAX_STATE_DEPTH - depth)


def adopt(value: Any, game: Any = None, depth: int = 0) -> Any:
    """The copy of a value that a snapshot would give."""
    if type(value) in PLAIN:
        return _checked(value)
    return decode(encode(value, game, _room(depth)), game, depth)


def transact(rule: Callable[[], object], game: Any = None) -> list[Change]:
    """Runs a rule, and returns its changes. If it raises anything, it has changed nothing."""

    def adopt_key(key: Any, depth: int) -> Any:
        if type(key) in PLAIN:
            return _checked(key)
        (own,) = adopt({key: None}, game, depth - 1)
        for copy, record in (pairs := _paired_records(own, key)):
            # The rule may go on to change its record.
            object.__setattr__(copy, "__dict__", vars(borrow(record)))
        if pairs:
            shared_keys.append((own, hash(own), depth))
        return own

    changes: list[Change] = []
    shared_keys: list[tuple[Any, int, int]] = []
    copies: list[tuple[Any, Any]] = []
    running.changes, running.loans, running.adopt_key = changes, {}, adopt_key
    running.removed_keys, running.cached = set(), set()
    try:
        rule()
        running.changes = None
        for key, hashed, depth in shared_keys:
            if id(key) in running.removed_keys:
                continue
            if hash(key) != hashed:
                raise changed_hash(type(next(records_in(key))))
            copies.append((key, *adopt({key: None}, game, depth - 1)))
        _adopt_stored(changes, game)
        for key, copy in copies:
            for record, its_copy in _paired_records(key, copy):
                object.__setattr__(record, "__dict__", vars(its_copy))
            _claim_records(key)
    except BaseException:
        undo(changes)
        raise
    finally:
        running.changes = running.cached = None
        give_back()
    return changes


def _paired_records(key: Any, twin: Any) -> list[tuple[Record, Record]]:
    """The outermost records of a key, each with that of an equal key."""
    if type(key) is tuple:
        return [pair for parts in zip(key, twin, strict=True) for pair in _paired_records(*parts)]
    return [(key, twin)] if isinstance(key, Record) else []


def _adopt_stored(changes: list[Change], game: Any) -> None:
    def copy(value: Any, depth: Any) -> Any:
        if type(value) in PLAIN:
            return _checked(value)
        return with_spare_stack(lambda: adopt(value, game, depth))

    lists: dict[int, list[Change]] = {}
    for change in changes:
        container, key, old, given, depth = change
        if given is not None:
            lists.setdefault(id(container), []).append(change)
        elif depth is not None and (value := container.get(key, old)) is not old:
            dict.__setitem__(container, key, copy(value, depth))
    for its_changes in lists.values():
        items, *_, depth = its_changes[0]
        ids = {id(it) for change in its_changes for it in change[3] or ()}
        tail = min((it[1].start for it in its_changes if type(it[1]) is slice), default=len(items))
        replaced = {it[1] for it in its_changes if type(it[1]) is int and it[1] < tail}
        for index in (*replaced, *range(tail, len(items))) if ids else ():
            if id(items[index]) in ids:
                items[index] = copy(items[index], depth)


def undo(changes: list[Change]) -> None:
    reordered: dict[int, StoredDict] = {}
    for container, key, old, given, _ in reversed(changes):
        if given is not None:
            container[key] = old
        elif old is ABSENT:
            dict.pop(container, key, None)
            getattr(container, "_order", {}).pop(key, None)
        else:
            if key not in container and isinstance(container, StoredDict):
                reordered[id(container)] = container
            dict.__setitem__(container, key, old)
    for it in reordered.values():
        it.reorder()
    changes.clear()
