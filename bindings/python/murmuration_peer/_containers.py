"""The dictionaries and lists of a game's state, which note how to undo each change."""

from __future__ import annotations

import itertools
from collections import UserDict, UserList
from collections.abc import (
    Callable,
    ItemsView,
    Iterable,
    Iterator,
    KeysView,
    MutableMapping,
    ValuesView,
)
from typing import Any, SupportsIndex

from ._changes import ABSENT, PLAIN, borrow, borrowers, open_changes, running
from ._in_place import assigned_view

_ranks = itertools.count()


class SetView:
    """A dictionary's keys or items. In a rule, its operators give a set that is sorted."""

    _mapping: Any
    sorted_set: type[set[Any]]

    @classmethod
    def _from_iterable(cls, it: Iterable[Any]) -> Any:
        return set(it) if running.changes is None else cls.sorted_set(it)

    def __xor__(self: Any, other: Iterable[Any]) -> Any:
        return self._from_iterable({*self} ^ {*other})

    __rxor__ = __xor__


class _Keys(SetView, KeysView[Any]):
    def __reversed__(self) -> Iterator[Any]:
        yield from reversed(self._mapping)


class _Items(SetView, ItemsView[Any, Any]):
    def __reversed__(self) -> Iterator[Any]:
        return ((key, self._mapping[key]) for key in reversed(self._mapping))


class _StoredItems(_Items):
    def __iter__(self) -> Iterator[Any]:
        return iter(dict.items(self._mapping))


def _may_change(key: Any) -> bool:
    return any(map(_may_change, key)) if type(key) is tuple else type(key) in borrowers


class StoredDict(dict[Any, Any]):
    __slots__ = ("_order", "depth")
    depth: int | None
    # Each key's rank in the order, kept from the first deletion on, so that one can be undone.
    _order: dict[Any, tuple[int, Any]]

    def __setitem__(self, key: Any, value: Any) -> None:
        changes, old = open_changes(), self.get(key, ABSENT)
        if old is ABSENT:
            key = running.adopt_key(key, self.depth or 0)
            if hasattr(self, "_order"):
                self._order[key] = next(_ranks), key
        elif type(key) not in PLAIN and _may_change(key):
            _, key = self._place(key)  # the note must find its item even if either record changes
        changes.append((self, key, old, None, self.depth))
        dict.__setitem__(self, key, borrow(value))

    def _place(self, key: Any) -> tuple[int, Any]:
        """A key's rank, and the dictionary's own object for it."""
        if not hasattr(self, "_order"):
            self._order = {it: (next(_ranks), it) for it in self}
        return self._order[key]

    def __delitem__(self, key: Any) -> None:
        _, key = place = self._place(key)
        open_changes().extend(
            [(self, key, self[key], None, None), (self._order, key, place, None, None)]
        )
        del self._order[key]
        dict.__delitem__(self, key)
        running.removed_keys.add(id(key))

    def pop(self, key: Any, *default: Any) -> Any:
        if key not in self:
            return dict.pop(self, key, *default)
        value = self[key]
        del self[key]
        return value

    def keys(self) -> Any:
        return _Keys(self)

    def items(self) -> Any:
        return _StoredItems(self)

    def popitem(self) -> tuple[Any, Any]:
        key = next(reversed(self), ABSENT)
        return key, self.pop(key)

    def setdefault(self, key: Any, default: Any = None) -> Any:
        if key not in self:
            self[key] = default
        return self[key]

    def __ior__(self, other: Any) -> Any:  # type: ignore[misc]
        self.update(other)
        return self

    def __reduce_ex__(self, _: SupportsIndex) -> Any:
        return dict, (dict(self),)

    def refill(self, items: dict[Any, Any]) -> None:
        """Replaces the items, without a note."""
        dict.clear(self)
        dict.update(self, items)

    def reorder(self) -> None:
        self.refill({key: self[key] for key in sorted(self, key=self._order.__getitem__)})

    def __new__(cls, *items: Any) -> Any:
        # `dataclasses.asdict` and `fromkeys` call the class to make a loose dictionary.
        return dict(*items)

    clear = MutableMapping.clear
    update = MutableMapping.update


def make_dict(items: Any, depth: int | None, kind: type[StoredDict] = StoredDict) -> Any:
    made = dict.__new__(kind)
    dict.update(made, items)
    made.depth = depth
    return made


class StoredList(UserList[Any]):
    """It is no `list`, since `heapq` would change one without a note."""

    _depth: int

    def __new__(cls, *items: Any) -> Any:
        return list(*items)  # as `StoredDict` does

    @classmethod
    def of(cls, items: list[Any], depth: int = 0) -> Any:
        view = object.__new__(cls)
        view.data, view._depth = items, depth
        return view

    def _note(self, where: int | slice, given: list[Any]) -> None:
        open_changes().append((self.data, where, self.data[where], given, self._depth))

    def _tail(self, index: Any, given: list[Any]) -> list[Any]:
        """The items, once it is noted that those from `index` on are about to change.

        Each of the `given` values is replaced by what the list is to hold for it.
        """
        start = 0 if isinstance(index, slice) else slice(index, None).indices(len(self.data))[0]
        self._note(slice(start, None), given)
        given[:] = map(borrow, given)
        return self.data

    def __getitem__(self, index: Any) -> Any:
        return self.data[index]

    def __iter__(self) -> Iterator[Any]:
        return iter(self.data)

    def __repr__(self) -> str:
        return repr([*self])

    def __add__(self, other: Iterable[Any]) -> Any:
        return [*self, *other]

    def __radd__(self, other: Any) -> Any:
        if assigned_view(other, (list,)) is None:
            return [*other, *self]
        other.extend([*self])
        return other

    def __mul__(self, times: SupportsIndex) -> Any:
        return [*self] * times

    def copy(self) -> Any:
        return [*self]

    def __setitem__(self, index: Any, value: Any) -> None:
        if isinstance(index, slice):
            self._tail(0, value := list(value))
        else:
            self._note(range(len(self))[index], given := [value])
            given[0] = value = borrow(value)
        self.data[index] = value

    def __delitem__(self, index: Any) -> None:
        del self._tail(index, [])[index]

    def insert(self, i: Any, item: Any) -> None:
        self._tail(i, given := [item]).insert(i, given[0])

    def extend(self, other: Iterable[Any]) -> None:
        given = list(other)
        self._tail(len(self.data), given).extend(given)

    def append(self, item: Any) -> None:
        self.insert(len(self.data), item)

    def pop(self, i: Any = -1) -> Any:
        return borrow(self._tail(i, []).pop(i))

    def remove(self, item: Any) -> None:
        del self[self.index(item)]

    def clear(self) -> None:
        del self[:]

    def reverse(self) -> None:
        self._tail(0, []).reverse()

    def sort(self, /, *_: Any, **how: Any) -> None:
        self._tail(0, [])[:] = sorted(self, **how)

    def __iadd__(self, other: Iterable[Any]) -> Any:
        self.extend(other)
        return self

    def __imul__(self, times: SupportsIndex) -> Any:
        self[:] = self.data * times
        return self

    def __reduce_ex__(self, _: SupportsIndex) -> Any:
        return list, ([*self],)

    __copy__ = copy
    __rmul__ = __mul__


class _BorrowedList(StoredList):
    __class__ = list  # type: ignore[assignment]  # for `isinstance`

    def _note(self, where: int | slice, given: list[Any]) -> None:
        """It is put back as a whole."""

    def __getitem__(self, index: Any) -> Any:
        found = self.data[index]
        return [*map(borrow, found)] if isinstance(index, slice) else borrow(found)

    def __iter__(self) -> Iterator[Any]:
        return map(borrow, self.data)


class _Values(ValuesView[Any]):
    def __reversed__(self) -> Iterator[Any]:
        yield from [*self][::-1]


class _BorrowedDict(UserDict[Any, Any], StoredDict):  # type: ignore[misc]
    def __new__(cls, *items: Any) -> Any:
        return dict(*items)  # as `StoredDict` does

    @classmethod
    def of(cls, items: dict[Any, Any]) -> Any:
        view = dict.__new__(cls)
        view.data = items
        dict.__setitem__(view, None, None)  # `json` asks a `dict` for its items only if it has any
        return view

    def __getitem__(self, key: Any) -> Any:
        return borrow(self.data[key])

    def __iter__(self) -> Iterator[Any]:
        return map(borrow, self.data)

    def __reversed__(self) -> Iterator[Any]:
        return map(borrow, reversed(self.data))

    def __repr__(self) -> str:
        return repr(self.copy())

    def __ne__(self, other: object) -> bool:
        return self.data != other

    def __or__(self, other: Any) -> Any:
        return {**self, **other}

    def __ror__(self, other: Any) -> Any:
        return {**other, **self}

    def copy(self) -> Any:
        return dict(self)

    def values(self) -> Any:
        return _Values(self)

    def items(self) -> Any:
        return _Items(self)

    __copy__ = copy
    __reduce_ex__ = StoredDict.__reduce_ex__
    keys = StoredDict.keys
    popitem = StoredDict.popitem
    setdefault = StoredDict.setdefault


def _parts(items: Any) -> object:
    ids = map(id, [*items, *items.values()] if type(items) is dict else items)
    return {*ids} if isinstance(items, set) else [*ids]


def restorer(items: Any) -> Callable[[], None]:
    """What puts a built-in container back as it is now."""
    before = items.copy()

    def restore() -> None:
        if _parts(items) == _parts(before):
            return  # another thread may be reading it
        items.clear()
        (items.extend if type(items) is list else items.update)(before)

    return restore


borrowers[dict] = lambda items: (_BorrowedDict.of(items), restorer(items))
borrowers[list] = lambda items: (_BorrowedList.of(items), restorer(items))
LISTS = frozenset({list, StoredList, _BorrowedList})
