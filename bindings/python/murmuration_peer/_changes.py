"""What the running rule has changed, and what it has stored.

What a rule stores is copied only when the rule ends. Until then it is *borrowed*: the state holds a
view of the rule's own object, which acts as the copy will. That object is then put back as it was,
since it may be one of the program's constants.
"""

from __future__ import annotations

import threading
from collections.abc import Callable
from typing import Any

ABSENT: Any = object()
PLAIN = frozenset({str, int, float, bool, type(None)})

# A container, a key or slice of it, what was there, the values that a list was given, and how far
# below the root the container is, if what it was given has yet to be copied.
Change = tuple[Any, Any, Any, list[Any] | None, int | None]
# An object's view, and what puts the object back as it is now.
Loan = tuple[Any, Callable[[], object]]


class _Running(threading.local):
    changes: list[Change] | None = None
    loans: dict[int, Loan]
    adopt_key: Callable[[Any, int], Any]
    """Copies a key at once, since a dictionary cannot swap one for an equal one later."""
    removed_keys: set[int]
    """The keys and the members of sets that the rule has removed, whose hashes may change now."""
    cached: set[Any] | None = None
    """The cached values that the rule has read from records which are not stored."""
    sources: dict[tuple[int, str], tuple[Any, str]] | None = None
    """The cached properties that have been read for the one that is being computed."""


running = _Running()
borrowers: dict[type, Callable[[Any], Loan]] = {}


def open_changes() -> list[Change]:
    changes = running.changes
    if changes is None:
        raise RuntimeError("only a rule may change the state; make a move instead")
    return changes


def borrow(value: Any) -> Any:
    """A value that the running rule has stored, as the rule reads it."""
    kind = type(value)
    if kind in PLAIN or running.changes is None:
        return value
    if kind in borrowers:
        if id(value) not in running.loans:
            running.loans[id(value)] = borrowers[kind](value)
            for part in value.values() if kind is dict else value if kind is list else ():
                if type(part) not in PLAIN:
                    borrow(part)
        return running.loans[id(value)][0]
    if kind is tuple and not PLAIN.issuperset(map(type, value)):
        parts = tuple(map(borrow, value))
        if any(part is not it for part, it in zip(parts, value, strict=True)):
            return parts
    return value


def give_back() -> None:
    for _, restore in reversed(running.loans.values()):
        restore()
    running.loans.clear()
