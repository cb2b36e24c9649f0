"""A record's cached properties.

What a constant has cached depends on what its program has read since it started. So a rule that
stores or copies a record takes only the cached values that it has read itself, and those that
were changed after they were computed.
"""

from __future__ import annotations

import itertools
import operator
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from ._changes import ABSENT, PLAIN, borrowers, running

_MAX_PARTS = 1000  # each tile's value may lead to a whole map


@dataclass(eq=False)
class _Computed:
    value: Any
    contents: list[tuple[Any, list[Any]]]
    """The value's containers, each with what it held when the value was computed."""
    sources: list[tuple[Any, str]]
    """The other cached properties that were read to compute it, each after its record."""


@contextmanager
def noting_reads() -> Iterator[set[_Computed]]:
    outer, running.cached = running.cached, set()
    try:
        yield running.cached
    finally:
        running.cached = outer


def _computed(record: Any) -> dict[str, _Computed]:
    """What a record that is not stored has computed, and still holds."""
    fields = vars(record)
    if type(fields) is not dict or not record.__caches__:
        return {}
    try:
        computed = object.__getattribute__(record, "__computed__")
    except AttributeError:
        return {}
    return {name: it for name, it in computed.items() if fields.get(name, ABSENT) is it.value}


def _parts(it: Any) -> list[Any]:
    parts: Any = ()
    if isinstance(it, dict):
        parts = itertools.chain.from_iterable(it.items())
    elif isinstance(it, list | tuple | set):
        parts = sorted(it, key=id) if isinstance(it, set) else it
    elif type(it) in borrowers:
        parts = (field for name, field in vars(it).items() if name not in it.__caches__)
    return [*parts]


def _contents(value: Any) -> list[tuple[Any, list[Any]]]:
    found, contents = [value], []
    for it in found:
        size = len(it) if it is not value and isinstance(it, dict | list | tuple | set) else 0
        if type(it) not in PLAIN and len(found) + size < _MAX_PARTS:
            contents.append((it, _parts(it)))
            found += contents[-1][1]
    return contents


def _has_changed(it: Any, before: list[Any]) -> bool:
    if id(it) in getattr(running, "loans", ()):
        return False  # whatever the rule does to it is put back
    now = _parts(it)
    return len(now) != len(before) or not all(map(operator.is_, now, before))


def kept_fields(record: Any) -> dict[str, Any]:
    """A record's fields, as the running rule stores or copies them."""
    fields: dict[str, Any] = vars(record)
    read = running.cached
    for name, it in _computed(record).items():
        if read is None or it in read:
            continue
        if not any(_has_changed(*each) for each in it.contents):
            fields = {other: value for other, value in fields.items() if other != name}
    return fields


def _note_read(record: Any, name: str, read: set[_Computed]) -> None:
    """Reads a value's sources too, as computing it would. The rule may have stored their records."""
    left = [(record, name)]
    for owner, field in left:
        if field not in vars(owner) and (owner is not record or field != name):
            getattr(owner, field)
        elif (it := _computed(owner).get(field)) and it not in read:
            read.add(it)
            left += it.sources


class CachedProperty(cached_property[Any]):
    """It takes the place of a record's `cached_property`. With `__set__`, it sees every read."""

    attrname: str

    def __get__(self, record: Any, owner: Any = None) -> Any:
        if record is None:
            return self
        name = self.attrname
        if running.sources is not None:
            running.sources[id(record), name] = record, name
        if (value := vars(record).get(name, ABSENT)) is ABSENT:
            value = self._compute(record)
        if running.cached is not None:
            _note_read(record, name, running.cached)
        return value

    def _compute(self, record: Any) -> Any:
        if type(fields := vars(record)) is dict:
            outer, running.sources = running.sources, {}
            try:
                with noting_reads():
                    value = self.func(record)
                it = _Computed(value, _contents(value), [*running.sources.values()])
            finally:
                running.sources = outer
            object.__setattr__(record, "__computed__", {**_computed(record), self.attrname: it})
        else:
            value = self.func(record)
        fields[self.attrname] = value
        return value

    def __set__(self, record: Any, value: Any) -> None:
        if (computed := _computed(record)).pop(self.attrname, None):
            object.__setattr__(record, "__computed__", computed)
        vars(record)[self.attrname] = value

    def __delete__(self, record: Any) -> None:
        if vars(record).pop(self.attrname, ABSENT) is ABSENT:
            raise AttributeError(self.attrname)
