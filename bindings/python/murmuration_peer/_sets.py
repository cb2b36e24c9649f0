"""The sets of a game's state, and their order."""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Callable, ItemsView, Iterable, Iterator, KeysView, MutableSet
from typing import Any, SupportsIndex

from ._cached import kept_fields
from ._changes import ABSENT, Loan, borrow, borrowers, open_changes, running
from ._containers import SetView, StoredList, restorer
from ._in_place import assigned_view
from ._record import Record, records_in


def _content(item: Any) -> tuple[Any, ...]:
    """A key by which any two values can be ordered."""
    if isinstance(item, int | float):
        return "number", item
    if isinstance(item, str | bytes):
        return type(item).__name__, item
    if isinstance(item, Record):
        kind = type(item)
        return (
            kind.__name__,
            _content(sorted(kept_fields(item).items())),
            kind.__module__,
            kind.__qualname__,
        )
    if isinstance(item, set | StoredSet):
        return "set", sorted(map(_content, item))
    if isinstance(item, tuple | list | StoredList | dict):
        return "tuple", [*map(_content, item.items() if isinstance(item, dict) else item)]
    return (type(item).__name__,)


def _own_order(item: Any) -> tuple[str, Any]:
    kind = "number" if isinstance(item, int | float) else type(item).__name__
    return kind, tuple(map(_own_order, item)) if kind == "tuple" else item


def in_order(members: Iterable[Any]) -> list[Any]:
    """A set's members, sorted. Records go by their own `<`, and where that is silent by content."""
    items = sorted(members, key=_content)
    if next(records_in(tuple(items)), None) is not None:
        with contextlib.suppress(Exception):
            return sorted(items, key=_own_order)
    return items


class SortedSet(set[Any]):
    """A built-in set for a rule: a move's argument, or one made from a stored set or from keys."""

    def __iter__(self) -> Iterator[Any]:
        return iter(in_order(set.__iter__(self)))

    def __repr__(self) -> str:
        return f"set({list(self)})"

    def pop(self) -> Any:
        self.remove(first := next(iter(self), "pop from an empty set"))
        return first


def _sorted_result(method: Callable[..., Any]) -> Callable[..., Any]:
    def sorted_result(*sets: Any) -> Any:
        result = method(*(set(it) if isinstance(it, KeysView | ItemsView) else it for it in sets))
        return SortedSet(result) if type(result) is set else result

    return sorted_result


for _name in ("copy", "union", "intersection", "difference", "symmetric_difference"):
    setattr(SortedSet, _name, _sorted_result(getattr(set, _name)))
for _name in ("or", "and", "sub", "xor", "ror", "rand", "rsub", "rxor"):
    setattr(SortedSet, f"__{_name}__", _sorted_result(getattr(set, f"__{_name}__")))


class StoredSet(MutableSet[Any]):
    """It iterates in sorted order, since a built-in set's order differs between programs."""

    _items: Any
    _depth: int

    def __new__(cls, *items: Any) -> Any:
        # A game calls the class to make a loose set.
        return (set if running.changes is None else SortedSet)(*items)

    @classmethod
    def of(cls, items: Any, depth: int = 0) -> Any:
        """`items` has each member as both key and value."""
        view = object.__new__(cls)
        view._items, view._depth = items, depth
        return view

    def __contains__(self, item: object) -> bool:
        return item in self._items

    def __iter__(self) -> Iterator[Any]:
        return iter(in_order(self._items))

    def __len__(self) -> int:
        return len(self._items)

    def __repr__(self) -> str:
        return f"set({list(self)})"

    def __reduce_ex__(self, _: SupportsIndex) -> Any:
        return set if running.changes is None else SortedSet, (list(self),)

    @classmethod
    def _from_iterable(cls, it: Iterable[Any]) -> Any:
        # With a subclass of `set`, a built-in set on an operator's left would decide the result.
        return _BorrowedSet.of(set(it))

    def add(self, value: Any) -> None:
        if value not in self._items:
            changes, own = open_changes(), running.adopt_key(value, self._depth)
            changes.append((self._items, own, ABSENT, None, None))
            self._items[own] = own

    def discard(self, value: Any) -> None:
        if (own := self._items.get(value, ABSENT)) is not ABSENT:
            open_changes().append((self._items, own, own, None, None))
            del self._items[own]
            running.removed_keys.add(id(own))

    def clear(self) -> None:
        self.difference_update(self._items)

    def copy(self) -> Any:
        return self._from_iterable(self._items)

    def union(self, *others: Iterable[Any]) -> Any:
        return self._from_iterable(set(self._items).union(*others))

    def intersection(self, *others: Any) -> Any:
        return (
            self._from_iterable(self & others[0]).intersection(*others[1:])
            if others
            else self.copy()
        )

    def difference(self, *others: Iterable[Any]) -> Any:
        return self._from_iterable(set(self._items).difference(*others))

    def symmetric_difference(self, other: Iterable[Any]) -> Any:
        return self._from_iterable(set(self._items).symmetric_difference(other))

    def issubset(self, other: Iterable[Any]) -> bool:
        return set(other).issuperset(self._items)

    def issuperset(self, other: Iterable[Any]) -> bool:
        return all(it in self for it in other)

    def update(self, *others: Iterable[Any]) -> None:
        for item in [*itertools.chain(*others)]:
            self.add(item)

    def difference_update(self, *others: Iterable[Any]) -> None:
        for item in [*itertools.chain(*others)]:
            self.discard(item)

    def intersection_update(self, *others: Iterable[Any]) -> None:
        self.difference_update(self.difference(self.intersection(*others)))

    def symmetric_difference_update(self, other: Iterable[Any]) -> None:
        for item in SortedSet(other):
            (self.discard if item in self else self.add)(item)

    # The other set may be this one's original, so it is read to its end first.
    def __isub__(self, other: Iterable[Any]) -> Any:
        self.difference_update(other)
        return self

    def __ixor__(self, other: Iterable[Any]) -> Any:  # type: ignore[misc]
        self.symmetric_difference_update(other)
        return self


def _reflected(name: str) -> Callable[[StoredSet, Any], Any]:
    def reflected(stored: StoredSet, other: Any) -> Any:
        if (view := assigned_view(other, (set, SortedSet))) is None:
            return getattr(MutableSet, f"__r{name}__")(stored, other)
        return getattr(view, f"__i{name}__")(stored)  # the rule's variable gets the sorted view

    return reflected


for _name in ("or", "and", "sub", "xor"):
    setattr(StoredSet, f"__r{_name}__", _reflected(_name))


class _BorrowedSet(StoredSet):
    __class__ = SortedSet  # type: ignore[assignment]  # for `isinstance`

    def add(self, value: Any) -> None:
        self._items.add(value)

    def discard(self, value: Any) -> None:
        self._items.discard(value)

    def __iter__(self) -> Iterator[Any]:
        return map(borrow, super().__iter__())


def _borrow_set(items: set[Any]) -> Loan:
    return _BorrowedSet.of(items), restorer(items)


SetView.sorted_set = SortedSet
borrowers.update({set: _borrow_set, SortedSet: _borrow_set})
SETS = frozenset({set, SortedSet, StoredSet, _BorrowedSet})
