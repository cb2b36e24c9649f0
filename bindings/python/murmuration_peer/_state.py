"""A game's state: containers that note how to undo each change, and their JSON.

Undoing a rule thus costs what the rule changed, however large the state is. Whatever a rule stored
is copied when the rule ends, so no two parts of the state are one object, as after a snapshot.
"""

from __future__ import annotations

import itertools
import math
import threading
from collections import UserList
from collections.abc import Callable, Iterable, Iterator, MutableMapping, MutableSet
from typing import Any, SupportsIndex

_MAX_DEPTH = 64
_MAX_INT_BITS = 2000  # every Python turns this many into text
_ABSENT: Any = object()

# A container, a key or slice of it, what was there, and the values that a list was given.
Change = tuple[Any, Any, Any, list[Any] | None]


class _Running(threading.local):
    changes: list[Change] | None = None


_running = _Running()
_ranks = itertools.count()
_records: dict[str, list[type[Record]]] = {}


def _note(*change: Any) -> None:
    changes = _running.changes
    if changes is None:
        raise RuntimeError("only a rule may change the state; make a move instead")
    changes.append(change)


class Record:
    """The base of any class whose objects are kept in a game's state. It may be a dataclass."""

    __slots__ = ("__dict__", "_is_stored")
    __hash__ = None  # type: ignore[assignment]
    _is_stored: bool

    def __init_subclass__(cls) -> None:
        for name, value in vars(cls).items():
            if isinstance(value, dict | list | set) and not (name.isupper() or "__" in name):
                raise TypeError(f"set `{name}` in __init__, or name it in capitals if it is fixed")
        _records.setdefault(cls.__name__, []).append(cls)

    def __new__(cls, *_: Any, **__: Any) -> Any:
        record = super().__new__(cls)
        object.__setattr__(record, "_is_stored", False)
        return record

    def _set(self, name: str, value: Any = _ABSENT) -> None:
        if self._is_stored:
            _note(vars(self), name, vars(self).get(name, _ABSENT), None)
        if value is _ABSENT:
            object.__delattr__(self, name)
        else:
            object.__setattr__(self, name, value)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self)


# Set here, so that type checkers still report a misspelt attribute.
for _name in ("__setattr__", "__delattr__"):
    setattr(Record, _name, Record._set)


class _Dict(dict[Any, Any]):
    # Each key's rank in the order, kept from the first deletion on, so that one can be undone.
    __slots__ = ("_order",)
    _order: dict[Any, tuple[int, Any]]

    def __setitem__(self, key: Any, value: Any) -> None:
        old = self.get(key, _ABSENT)
        _note(self, key, old, None)
        if old is _ABSENT and hasattr(self, "_order"):
            _note(self._order, key, _ABSENT, None)
            self._order[key] = next(_ranks), key
        dict.__setitem__(self, key, value)

    def __delitem__(self, key: Any) -> None:
        if not hasattr(self, "_order"):
            self._order = {it: (next(_ranks), it) for it in self}
        _, key = place = self._order[key]
        _note(self, key, self[key], None)
        _note(self._order, key, place, None)
        del self._order[key]
        dict.__delitem__(self, key)

    def pop(self, key: Any, *default: Any) -> Any:
        if key not in self:
            return dict.pop(self, key, *default)
        value = self[key]
        del self[key]
        return value

    def popitem(self) -> tuple[Any, Any]:
        key = next(reversed(self), _ABSENT)
        return key, self.pop(key)

    def __ior__(self, other: Any) -> Any:  # type: ignore[misc]
        self.update(other)
        return self

    def __reduce_ex__(self, _: SupportsIndex) -> Any:
        return dict, (dict(self),)

    clear = MutableMapping.clear
    update = MutableMapping.update
    setdefault = MutableMapping.setdefault


class _List(UserList[Any]):
    """It is no `list`, since `heapq` would change one without a note."""

    def __init__(self, items: list[Any]) -> None:
        self.data = items

    def _tail(self, index: Any, given: list[Any]) -> list[Any]:
        """The items, once it is noted that those from `index` on are about to change."""
        start = 0 if isinstance(index, slice) else slice(index, None).indices(len(self.data))[0]
        _note(self.data, slice(start, None), self.data[start:], given)
        return self.data

    def __getitem__(self, index: Any) -> Any:
        return self.data[index]

    def __iter__(self) -> Iterator[Any]:
        return iter(self.data)

    def __add__(self, other: Iterable[Any]) -> Any:
        return [*self.data, *other]

    def copy(self) -> Any:
        return self.data.copy()

    def __setitem__(self, index: Any, value: Any) -> None:
        if isinstance(index, slice):
            self._tail(0, value := list(value))
        else:
            _note(self.data, range(len(self))[index], self[index], [value])
        self.data[index] = value

    def __delitem__(self, index: Any) -> None:
        del self._tail(index, [])[index]

    def insert(self, i: Any, item: Any) -> None:
        self._tail(i, [item]).insert(i, item)

    def extend(self, other: Iterable[Any]) -> None:
        given = list(other)
        self._tail(len(self.data), given).extend(given)

    def append(self, item: Any) -> None:
        self.insert(len(self.data), item)

    def pop(self, i: Any = -1) -> Any:
        return self._tail(i, []).pop(i)

    def remove(self, item: Any) -> None:
        del self[self.index(item)]

    def clear(self) -> None:
        del self[:]

    def reverse(self) -> None:
        self._tail(0, []).reverse()

    def sort(self, /, *_: Any, **how: Any) -> None:
        self._tail(0, []).sort(**how)

    def __iadd__(self, other: Iterable[Any]) -> Any:
        self.extend(other)
        return self

    def __imul__(self, times: SupportsIndex) -> Any:
        self[:] = self.data * times
        return self

    def __reduce_ex__(self, _: SupportsIndex) -> Any:
        return list, (self.data,)

    __copy__ = copy


def _sort_key(item: Any) -> tuple[str, Any]:
    kind = "number" if isinstance(item, int | float) else type(item).__name__
    return kind, tuple(map(_sort_key, item)) if kind == "tuple" else item


class _Set(MutableSet[Any]):
    """It iterates in sorted order, since a built-in set's order differs between programs."""

    def __init__(self, items: Iterable[Any] = ()) -> None:
        self._items = {it: it for it in items}

    def __contains__(self, item: object) -> bool:
        return item in self._items

    def __iter__(self) -> Iterator[Any]:
        return iter(sorted(self._items, key=_sort_key))

    def __len__(self) -> int:
        return len(self._items)

    def __repr__(self) -> str:
        return f"set({list(self)})"

    def __reduce_ex__(self, _: SupportsIndex) -> Any:
        return set, (list(self),)

    def add(self, value: Any) -> None:
        if value not in self._items:
            _note(self._items, value, _ABSENT, None)
            self._items[value] = value

    def discard(self, value: Any) -> None:
        if (own := self._items.get(value, _ABSENT)) is not _ABSENT:
            _note(self._items, own, own, None)
            del self._items[own]

    def clear(self) -> None:
        for item in self:
            self.discard(item)

    update = MutableSet.__ior__
    union = MutableSet.__or__
    intersection = MutableSet.__and__
    difference = MutableSet.__sub__


def make_record(cls: type[Record], fields: dict[str, Any]) -> Any:
    record = Record.__new__(cls)
    vars(record).update(fields)
    object.__setattr__(record, "_is_stored", True)
    return record


def adopt(value: Any, depth: int = 0) -> Any:
    """A copy that the state can hold. It raises an error for whatever a snapshot would change."""
    kind = type(value)
    if kind is str or kind is bool or kind is bytes or value is None:
        return value
    if kind is int or kind is float:
        if value.bit_length() > _MAX_INT_BITS if kind is int else not math.isfinite(value):
            raise ValueError("a number is too large to keep in the state")
        return value
    if (depth := depth + 1) > _MAX_DEPTH:
        raise ValueError("a value contains itself, or nests too deeply to keep in the state")
    if kind is dict or kind is _Dict:
        return _Dict({adopt(key, depth): adopt(it, depth) for key, it in value.items()})
    if kind in _SEQUENCES:
        return _SEQUENCES[kind]([adopt(it, depth) for it in value])
    if isinstance(value, Record):
        return make_record(kind, {name: adopt(it, depth) for name, it in vars(value).items()})
    raise TypeError(
        f"the state cannot hold a {kind.__name__}; use None, bool, int, float, str, bytes, "
        "tuple, list, set, dict or a subclass of Record"
    )


_SEQUENCES: dict[type, Any] = {list: _List, _List: _List, set: _Set, _Set: _Set, tuple: tuple}
_PLAIN = {str, int, float, bool, type(None)}


def transact(rule: Callable[[], object]) -> list[Change]:
    """Runs a rule, and returns its changes. If it raises anything, it has changed nothing."""
    changes: list[Change] = []
    _running.changes = changes
    try:
        rule()
        _adopt_stored(changes)
    except BaseException:
        undo(changes)
        raise
    finally:
        _running.changes = None
    return changes


def _adopt_stored(changes: list[Change]) -> None:
    lists: dict[int, list[Change]] = {}
    for change in changes:
        container, key, old, given = change
        if given is not None:
            lists.setdefault(id(container), []).append(change)
        elif (value := container.get(key, old)) is not old:
            dict.__setitem__(container, adopt(key), adopt(value))
    for its_changes in lists.values():
        items = its_changes[0][0]
        ids = {id(it) for *_, given in its_changes for it in given or ()}
        tail = min((it[1].start for it in its_changes if type(it[1]) is slice), default=len(items))
        replaced = {it[1] for it in its_changes if type(it[1]) is int and it[1] < tail}
        for index in (*replaced, *range(tail, len(items))) if ids else ():
            if id(items[index]) in ids:
                list.__setitem__(items, index, adopt(items[index]))


def undo(changes: list[Change]) -> None:
    reordered: dict[int, _Dict] = {}
    for container, key, old, given in reversed(changes):
        if given is not None:
            list.__setitem__(container, key, old)
        elif old is _ABSENT:
            dict.pop(container, key, None)
        else:
            if key not in container and type(container) is _Dict:
                reordered[id(container)] = container
            dict.__setitem__(container, key, old)
    for it in reordered.values():
        items = {key: it[key] for key in sorted(it, key=it._order.__getitem__)}
        dict.clear(it)
        dict.update(it, items)
    changes.clear()


def encode(value: Any) -> Any:
    """An adopted value as JSON's types. What JSON lacks is an object whose only key is "$"."""
    kind = type(value)
    if kind is _Dict:
        if "$" not in value and set(map(type, value)) <= {str}:
            return {key: it if type(it) in _PLAIN else encode(it) for key, it in value.items()}
        return {"$": ["dict", _encode_all(value), _encode_all(value.values())]}
    if kind is _List:
        return _encode_all(value)
    if kind is tuple or kind is _Set:
        return {"$": ["tuple" if kind is tuple else "set", _encode_all(value)]}
    if kind is bytes:
        return {"$": ["bytes", value.hex()]}
    return value if kind in _PLAIN else {"$": ["record", kind.__name__, encode_fields(value)]}


def _encode_all(values: Iterable[Any]) -> list[Any]:
    return [it if type(it) in _PLAIN else encode(it) for it in values]


def encode_fields(record: Record) -> dict[str, Any]:
    fields = sorted(vars(record).items())
    return {name: it if type(it) in _PLAIN else encode(it) for name, it in fields}


def decode(value: Any, module: str) -> Any:
    """The inverse of `encode`. Of two classes with one name, that of the game's `module` counts."""
    if type(value) is list:
        return _List([it if type(it) in _PLAIN else decode(it, module) for it in value])
    if "$" not in value:
        return _Dict(
            {k: it if type(it) in _PLAIN else decode(it, module) for k, it in value.items()}
        )
    match value["$"]:
        case ["dict", keys, values]:
            return _Dict(zip(decode(keys, module), decode(values, module), strict=True))
        case ["bytes", digits]:
            return bytes.fromhex(digits)
        case ["record", name, fields]:
            cls = max(reversed(_records[name]), key=lambda it: it.__module__ == module)
            return make_record(cls, decode(fields, module))
        case [kind, items]:
            return (tuple if kind == "tuple" else _Set)(decode(items, module))
    raise ValueError("this is not a state that a game in Python saved")
