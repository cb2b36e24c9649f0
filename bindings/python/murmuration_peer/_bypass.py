"""Notes what `object.__setattr__` writes to a stored record.

Only a descriptor sees such a write, and it makes each read of its field several times slower. So a
game's records get descriptors only if its modules call that method outside a constructor.
"""

from __future__ import annotations

import dis
import gc
import sys
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any

from ._changes import ABSENT, borrowers
from ._names import is_library

_BYPASSES = frozenset({"__setattr__", "__delattr__"})
_HARMLESS_IN = _BYPASSES | {"__new__", "__setstate__"}
_CONSTRUCTORS = frozenset({"__init__", "__post_init__"})
_PADDING = frozenset({"EXTENDED_ARG", "PUSH_NULL"})
_INSTALLED = frozenset({"site-packages", "dist-packages"})

watched: dict[type, set[str]] = {}
"""The classes whose fields get descriptors, with the names that have been dealt with."""


class _Field:
    """It hides nothing that a subclass gets from another base, since only some programs have it."""

    def __init__(self, kind: type, name: str) -> None:
        self.kind, self.name, self.default = kind, name, vars(kind).get(name, ABSENT)

    def _hidden(self, owner: type) -> Any:
        return _default(owner.__mro__[owner.__mro__.index(self.kind) :], self.name)

    def __get__(self, record: Any, owner: Any = None) -> Any:
        if record is not None and (value := record.__dict__.get(self.name, ABSENT)) is not ABSENT:
            return value
        if (value := self._hidden(owner)) is ABSENT:
            raise AttributeError(f"{owner.__name__!r} object has no attribute {self.name!r}")
        return value.__get__(record, owner) if hasattr(type(value), "__get__") else value

    def __set__(self, record: Any, value: Any) -> None:
        if hasattr(type(hidden := self._hidden(type(record))), "__set__"):
            hidden.__set__(record, value)
        else:
            vars(record)[self.name] = value

    def __delete__(self, record: Any) -> None:
        if hasattr(type(hidden := self._hidden(type(record))), "__delete__"):
            hidden.__delete__(record)
        elif vars(record).pop(self.name, ABSENT) is ABSENT:
            raise AttributeError(self.name)


def _default(bases: Iterable[type], name: str) -> Any:
    found = (vars(base).get(name, ABSENT) for base in bases)
    defaults = (it.default if type(it) is _Field else it for it in found)
    return next((it for it in defaults if it is not ABSENT), ABSENT)


def watch_fields(kind: type, names: Iterable[str]) -> None:
    for name in {*names} - watched[kind] if kind in watched else ():
        watched[kind].add(name)
        is_field = type(name) is str and not name.endswith("__")
        if is_field and not hasattr(type(_default(kind.__mro__, name)), "__get__"):
            setattr(kind, name, _Field(kind, name))


def watch_if_bypassed(game: type) -> None:
    modules = _modules(game)
    members = [it for module in modules.values() for it in [*vars(module).items()]]
    kinds = [it for it in [*borrowers] if it.__module__ in modules]
    bases = {id(base): base for it in _classes(modules) for base in it.__mro__}
    members += [it for base in bases.values() for it in [*vars(base).items()]]
    methods = {id(object.__setattr__), id(object.__delattr__)}
    bypasses = _BYPASSES | {name for name, it in members if id(it) in methods}
    codes = [code for _, it in members for part in _entries(it) for code in _codes(part)]
    # A function holds its module's variables, wherever it is kept. This misses those of `gc.freeze`.
    users = gc.get_referrers(*map(vars, modules.values()))
    codes += [code for it in users if type(it) is FunctionType for code in _codes(it)]
    found = [it for it in codes if bypasses & {*it.co_names} and not _is_harmless(it, bypasses)]
    # A field that no record has yet is named by a string in that code.
    names = {it for code in found for it in code.co_consts if type(it) is str and it.isidentifier()}
    for kind in kinds if found else ():
        watched.setdefault(kind, set())
        watch_fields(kind, names)


def _is_harmless(code: CodeType, bypasses: frozenset[str]) -> bool:
    """Whether it bypasses only for its own object, while that is made or on behalf of a setter."""
    if code.co_name not in _CONSTRUCTORS or "super" in code.co_names:
        return code.co_name in _HARMLESS_IN | _CONSTRUCTORS
    steps = [it for it in dis.get_instructions(code) if it.opname not in _PADDING]
    for method, first, then in zip(steps, steps[1:], steps[2:], strict=False):
        if method.opcode in dis.hasname and method.argval in bypasses:
            # Python 3.13 loads two variables in one step.
            name = first.argval[0] if type(first.argval) is tuple and first.argval else first.argval
            if (name,) != code.co_varnames[:1] or then.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                return False
    return True


def _modules(game: type) -> dict[str, Any]:
    """The game's modules and those that they lead to, but none of another installed package that
    has no record."""
    homes = {it.__module__ for it in [*borrowers] if not is_library(it.__module__)}
    names, found = [it.__module__ for it in game.__mro__], {}
    # Under `python -m`, a module's name is `__main__`.
    parents = [getattr(sys.modules.get(it), "__package__", None) or it for it in names]
    packages = {it.partition(".")[0] for it in names + parents if not is_library(it)}
    for name in names:
        is_wanted = name in homes or name.partition(".")[0] in packages
        if name not in found and name in sys.modules and (is_wanted or _is_own(name)):
            found[name] = sys.modules[name]
            for it in [*vars(found[name]).values()]:
                if type(it) is ModuleType:
                    names.append(it.__name__)
                else:
                    is_code = issubclass(type(it), type | FunctionType)
                    names.append(str(getattr(it if is_code else type(it), "__module__", None)))
    return found


def _is_own(name: str) -> bool:
    module = sys.modules[name]
    if type(module) is not ModuleType or is_library(name):
        return False
    # A folder with no `__init__.py` has only a `__path__`.
    path = vars(module).get("__file__") or next(iter(vars(module).get("__path__") or ()), None)
    return type(path) is str and _INSTALLED.isdisjoint(PurePath(path).parts)


def _classes(modules: dict[str, Any]) -> Iterator[type]:
    """Every class that those modules have defined, however deeply."""
    found: list[type] = [object]
    seen: set[int] = set()
    for kind in found:
        children: list[type] = type.__subclasses__(kind)
        found += [it for it in children if id(it) not in seen]
        seen.update(map(id, children))
        # This runs no code of another package's metaclass.
        home = type.__getattribute__(kind, "__dict__").get("__module__")
        if type(home) is str and home in modules:
            yield kind


def _entries(it: Any) -> list[Any]:
    """The functions of a table, or else the value itself."""
    if type(it) is dict:
        it = [*it.values()]
    is_table = type(it) is list or type(it) is tuple
    return [part for part in it if type(part) is FunctionType] if is_table else [it]


def _codes(it: Any) -> Iterator[CodeType]:
    kind, parts = type(it), []
    if kind is CodeType:
        yield it
        parts = [*it.co_consts]
    elif kind is FunctionType and not is_library(it.__module__):
        parts = [it.__code__, vars(it).get("__wrapped__")]
    elif kind is property:
        parts = [it.fget, it.fset, it.fdel]
    elif kind in (classmethod, staticmethod):
        parts = [it.__func__]
    elif issubclass(kind, cached_property):
        parts = [it.func]
    for part in parts:
        yield from _codes(part)
