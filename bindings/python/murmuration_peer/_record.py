"""Records, whose fields note how to undo each change."""

from __future__ import annotations

import inspect
import types
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import cache, cached_property
from typing import Any, ClassVar

from ._bypass import watch_fields
from ._cached import CachedProperty, kept_fields
from ._changes import ABSENT, PLAIN, Loan, borrow, borrowers, open_changes, running
from ._containers import StoredDict, make_dict
from ._names import register


def _is_special(name: str) -> bool:
    return name[:2] == "__" == name[-2:]


class Record:
    """The base of any class whose objects are kept in a game's state. It may be a dataclass."""

    # With a slot, Python refuses any other base that keeps data outside `__dict__`, such as `list`.
    __slots__ = ("__computed__", "__dict__")
    __caches__: ClassVar[frozenset[str]] = frozenset()
    __hash__ = None  # type: ignore[assignment]

    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        if running.changes is not None and "<locals>" in cls.__qualname__:
            raise TypeError(f"define {cls.__name__} outside the rule, so that a snapshot finds it")
        for name, value in _attributes(cls).items():
            may_change = isinstance(value, dict | list | set | deque | bytearray | Record)
            if may_change and type(value).__hash__ is None and not name.isupper():
                raise TypeError(f"set `{name}` in __init__, or name it in capitals if it is fixed")
            if isinstance(value, types.MemberDescriptorType):
                delattr(cls, name)  # a slot's field then goes to `__dict__`, as all others do
            if type(value) is cached_property:
                setattr(cls, name, cached := CachedProperty(value.func))
                cached.__set_name__(cls, name)
        attributes = (pair for base in cls.__mro__ for pair in vars(base).items())
        cls.__caches__ = frozenset(k for k, it in attributes if isinstance(it, cached_property))
        for name in ("__setattr__", "__delattr__"):
            if name in vars(cls):
                setattr(cls, name, _noted(vars(cls)[name]))
        register(cls)
        borrowers[cls] = _borrow_record

    def __repr__(self) -> str:
        # The default has an address, which would differ in a refusal's reason.
        fields = (f"{name}={it!r}" for name, it in kept_fields(self).items())
        return f"{type(self).__name__}({', '.join(fields)})"

    def __getstate__(self) -> dict[str, Any]:
        return kept_fields(self)


def _attributes(cls: type) -> dict[str, Any]:
    pairs = (pair for base in reversed(cls.__mro__) for pair in vars(base).items())
    return {name: value for name, value in pairs if not _is_special(name)}


@cache
def _properties(cls: Any) -> frozenset[str]:
    return frozenset(k for k, it in _attributes(cls).items() if inspect.isdatadescriptor(it))


def _set_field(record: Any, name: str, value: Any = ABSENT) -> None:
    fields = record.__dict__
    if _is_special(name) and name != "__dict__":
        raise AttributeError(f"a record cannot have a field named {name}")
    if type(fields) is not Fields or name in _properties(record.__class__):
        if value is ABSENT:
            object.__delattr__(record, name)
        else:
            object.__setattr__(record, name, value)
    elif name == "__dict__":
        fields.become(dict(value))
    elif value is not ABSENT:
        fields[name] = value
    elif fields.pop(name, ABSENT) is ABSENT:
        raise AttributeError(name)


# Set here, so that type checkers still report a misspelt attribute.
for _name in ("__setattr__", "__delattr__"):
    setattr(Record, _name, _set_field)


def _noted(method: Callable[..., None]) -> Callable[..., None]:
    """A class's own `__setattr__`, which may write past the notes with `object.__setattr__`."""

    def noted(record: Record, *arguments: Any) -> None:
        fields = vars(record)
        before = dict(fields)
        try:
            method(record, *arguments)
        finally:
            if type(fields) is Fields:
                after = dict(fields)
                fields.refill(before)
                fields.become(after)

    return noted


class Fields(StoredDict):
    """A stored record's `__dict__`. It is sorted, as in a snapshot."""

    __slots__ = ("key", "kind")
    kind: type[Record]
    key: Any
    """The key or the member of a set that the record is part of, if there is one."""

    def __setitem__(self, name: Any, value: Any) -> None:
        if running.changes is None and name in self.kind.__caches__:
            return  # the screen may read one, but what it has read is no part of the state
        if name not in self:
            require_field_name(name)
            watch_fields(self.kind, [name])
        self._write(name, value)

    def __delitem__(self, name: Any) -> None:
        self._write(name, ABSENT)

    def _write(self, name: str, value: Any) -> None:
        old = self.get(name, ABSENT)
        open_changes().append((self, name, old, None, self.depth))
        key = None if id(self.key) in running.removed_keys else self.key
        hashed = hash(key)
        if value is ABSENT:
            dict.__delitem__(self, name)
        else:
            dict.__setitem__(self, name, borrow(value))
        if old is ABSENT:
            self.reorder()
        if hash(key) != hashed:
            raise changed_hash(self.kind)

    def become(self, fields: dict[str, Any]) -> None:
        for name in self.keys() - fields.keys():
            del self[name]
        self.update({k: it for k, it in fields.items() if self.get(k, ABSENT) is not it})

    def reorder(self) -> None:
        self.refill({name: self[name] for name in sorted(self)})


def changed_hash(kind: type) -> TypeError:
    return TypeError(f"a {kind.__name__} that is a key, or in a set, must keep its hash")


def require_field_name(name: Any) -> None:
    if type(name) is not str or _is_special(name):
        raise TypeError(f"a record cannot have a field named {name!r}")


def give_fields(record: Record, items: Iterable[tuple[str, Any]], depth: int | None) -> Any:
    """Makes a record a stored one, with fields that are given in sorted order."""
    fields = make_dict(items, depth, Fields)
    fields.kind, fields.key = type(record), None
    watch_fields(type(record), fields)
    object.__setattr__(record, "__dict__", fields)
    return record


def records_in(key: Any) -> Iterator[Record]:
    """The records that a key, or a member of a set, is made of."""
    if isinstance(key, Record):
        yield key
        key = tuple(vars(key).values())
    for part in key if type(key) is tuple else ():
        if type(part) not in PLAIN:
            yield from records_in(part)


def _borrow_record(record: Record) -> Loan:
    own = vars(record)
    if type(own) is not Fields:
        names = sorted(kept_fields(record))
        watch_fields(type(record), names)
        # It counts as stored first, since it may contain itself.
        fields: Any = vars(give_fields(record, (), None))
        fields.refill({name: borrow(own[name]) for name in names})
    return record, lambda: object.__setattr__(record, "__dict__", own)
