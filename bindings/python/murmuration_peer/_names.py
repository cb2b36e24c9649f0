"""The names that records' classes have in a snapshot.

A bare name means the class of that name which is nearest to the game's own code, so it does not
depend on what else a program has imported. Any other class of that name is `module:Outer.Name`.
"""

from __future__ import annotations

import contextlib
import dis
import re
import sys
from collections.abc import Iterator
from functools import cache
from types import CodeType, FunctionType, ModuleType
from typing import Any

_classes: dict[str, tuple[type, ...]] = {}


def register(kind: type) -> None:
    _classes[kind.__name__] = (*_classes.get(kind.__name__, ()), kind)


def name_of(kind: type, game: Any) -> str:
    if find(kind.__name__, game) is kind:
        return kind.__name__
    if find(name := _full_name(kind, game), game) is kind:
        return name
    raise TypeError(f"two records' classes are named {kind.__qualname__}; rename one")


def find(name: str, game: Any) -> type:
    kinds = _classes.get(name)
    if kinds is None:
        bare = re.split("[:.]", name)[-1]
        if not any(_full_name(it, game) == name for it in _classes.get(bare, ())):
            _import_as_rules_do(game)
        if bare not in _classes:
            raise ValueError(f"the state has a record of the class {bare}, which the game lacks")
        # A timer's record outlives a patch that drops its module.
        kinds = tuple(it for it in _classes[bare] if _full_name(it, game) == name) or _classes[bare]
    return kinds[0] if len(kinds) == 1 else _nearest(kinds, game)


def _full_name(kind: type, game: Any) -> str:
    # The game's own module is `__main__` in some programs.
    return f"{'' if kind.__module__ == game.__module__ else kind.__module__}:{kind.__qualname__}"


@cache
def _nearest(kinds: tuple[type, ...], game: Any) -> type:
    levels = ([it for it in level if any(it is kind for kind in kinds)] for level in _levels(game))
    found: list[type] = next(filter(None, levels), [*kinds])
    modules = [
        *(it.__module__ for it in found if it.__module__ != game.__module__),
        game.__module__,
    ]
    return max(found, key=lambda it: (modules.index(it.__module__), kinds.index(it)))


def _levels(game: Any) -> Iterator[list[Any]]:
    """What a game's code names, nearest first. Its bases follow, and then its earlier versions."""
    roots: list[Any] = []
    while game:
        roots, game = [*roots, *game.__mro__], game.previous
    seen = {id(it) for root in roots for it in (root, sys.modules.get(root.__module__))}
    for root in roots:
        level = [root]
        for steps in range(sys.maxsize):
            if steps == 1:
                level.append(sys.modules.get(root.__module__))
            if not level:
                break
            named = {id(it): it for each in level for it in _named_by(each) if id(it) not in seen}
            seen.update(named)
            yield (level := [*named.values()])


def is_library(module: Any) -> bool:
    """Whether the module of that name is part of Python or of this package."""
    package = str(module).partition(".")[0]
    return package in sys.stdlib_module_names or package == __package__


def _named_by(it: Any) -> Iterator[Any]:
    kind = type(it)
    if issubclass(kind, ModuleType) and not is_library(vars(it).get("__name__")):
        yield from [*vars(it).values()]
    elif issubclass(kind, type) and not is_library(vars(it).get("__module__", "builtins")):
        yield from [*vars(it).values(), *it.__bases__, sys.modules.get(it.__module__)]
    elif kind is FunctionType and not is_library(it.__module__):
        for cell in it.__closure__ or ():
            with contextlib.suppress(ValueError):  # the variable has no value yet
                yield cell.cell_contents
        yield sys.modules.get(it.__module__)
    elif kind in (classmethod, staticmethod):
        yield it.__func__


@cache
def _import_as_rules_do(game: Any) -> None:
    """Runs the imports inside the game's functions, which a restarted program has not reached."""
    homes = {it.__module__ for kinds in [*_classes.values()] for it in kinds}
    for it in [it for level in _levels(game) for it in level]:
        if type(it) is FunctionType and it.__module__ in homes:
            for module, names, level in _imports(it.__code__):
                with contextlib.suppress(ImportError):
                    __import__(module, it.__globals__, None, names, level)


def _imports(code: CodeType) -> Iterator[tuple[str, Any, int]]:
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    for level, names, step in zip(steps, steps[1:], steps[2:], strict=False):
        if step.opname == "IMPORT_NAME":
            yield step.argval, names.argval, level.argval
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _imports(inner)
