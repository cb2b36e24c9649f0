"""A game's state as the screen sees it. Nothing here can be changed, and tables are read lazily."""

from __future__ import annotations

from collections.abc import Callable, ItemsView, Iterator, Mapping, ValuesView
from typing import Any, NoReturn

_PAGE_ROWS = 1000
_Read = Callable[[str, dict[str, Any]], Any]


def _refuse(*_: object, **__: object) -> NoReturn:
    raise TypeError("only a rule may change the state; make a move instead")


def _name(key: object) -> object:
    """JSON names every member by a string, so `7` stands for `"7"`."""
    return str(key) if type(key) is int else key


class _List(list[Any]):
    __setitem__ = __delitem__ = __iadd__ = __imul__ = _refuse
    append = clear = extend = insert = pop = remove = reverse = sort = _refuse

    def __reduce__(self) -> tuple[Any, ...]:
        return list, ([*self],)


class _Object(dict[Any, Any]):
    """Its members are attributes too, unless a `dict` has a method of that name."""

    __setitem__ = __delitem__ = __setattr__ = __ior__ = _refuse
    clear = pop = popitem = setdefault = update = _refuse

    def __getitem__(self, key: object) -> Any:
        return super().__getitem__(_name(key))

    def __contains__(self, key: object) -> bool:
        return super().__contains__(_name(key))

    def get(self, key: object, default: Any = None) -> Any:
        return super().get(_name(key), default)

    def __getattr__(self, name: str) -> Any:
        if name not in self:
            raise AttributeError(f"this value has no member `{name}`")
        return self[name]

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, ([*self.items()],)


def frozen(value: Any) -> Any:
    """JSON that cannot be changed. A copy of it can."""
    if type(value) is dict:
        return _Object((name, frozen(it)) for name, it in value.items())
    return _List(map(frozen, value)) if type(value) is list else value


class Table(Mapping[Any, Any]):
    """A table of the state. A lookup reads one row, and a loop reads a thousand at a time.

    Its keys are strings, and an integer stands for its digits. Numbered rows come first, in order.
    """

    def __init__(self, read: _Read, field: str) -> None:
        self._read, self._field = read, field

    def __getitem__(self, key: str | int) -> Any:
        row = _name(key)
        found = self._read("get", {"path": [self._field, row]}) if isinstance(row, str) else {}
        if "value" not in found:
            raise KeyError(key)
        return frozen(found["value"])

    def __len__(self) -> int:
        return int(self._read("count", {"field": self._field}))

    def __iter__(self) -> Iterator[str]:
        return (row for row, _ in self.rows())

    def rows(self, after: str | int | None = None) -> Iterator[tuple[str, Any]]:
        """Each key and value, from the start or else after a key."""
        while True:
            wanted = {"field": self._field, "after": _name(after), "limit": _PAGE_ROWS}
            page = self._read("rows", wanted)
            yield from ((row, frozen(value)) for row, value in page)
            if len(page) < _PAGE_ROWS:
                return
            after = page[-1][0]

    def items(self) -> ItemsView[str, Any]:
        return _Items(self)

    def values(self) -> ValuesView[Any]:
        return _Values(self)

    def __repr__(self) -> str:
        return f"<table {self._field} of {len(self)} rows>"

    __setitem__ = __delitem__ = _refuse


class _Items(ItemsView[str, Any]):
    _mapping: Table

    def __iter__(self) -> Iterator[tuple[str, Any]]:
        return self._mapping.rows()


class _Values(ValuesView[Any]):
    _mapping: Table

    def __iter__(self) -> Iterator[Any]:
        return (value for _, value in self._mapping.rows())


class Fields:
    """A game's state. Each field is an attribute, and an item too: `state.land`, `state["land"]`.

    It has no methods, so a field may have any name. Until the first `loaded` news, every field is
    an empty object, so that a screen can draw from its first frame.
    """

    __slots__ = ("__look_up", "__names")
    __look_up: Callable[[str], Any]
    __names: Callable[[], Mapping[str, Any]]

    def __init__(
        self, names: Callable[[], Mapping[str, Any]], look_up: Callable[[str], Any]
    ) -> None:
        object.__setattr__(self, "_Fields__names", names)
        object.__setattr__(self, "_Fields__look_up", look_up)

    def __getitem__(self, name: str) -> Any:
        return self.__look_up(name)

    def __getattr__(self, name: str) -> Any:
        if name.startswith(("__", "_Fields__")):
            raise AttributeError(name)
        try:
            return self[name]
        except KeyError:
            raise AttributeError(f"the state has no field `{name}`, only {[*self]}") from None

    def __iter__(self) -> Iterator[str]:
        return iter(self.__names())

    def __dir__(self) -> list[str]:
        return [*self]

    def __repr__(self) -> str:
        return "Fields(" + ", ".join(f"{name}={self[name]!r}" for name in self) + ")"

    __setattr__ = __delattr__ = __setitem__ = __delitem__ = _refuse


class Reader:
    """Reads the final or the predicted state, and keeps its fields until the state next moves."""

    def __init__(self, ask: Callable[[Any], Any], is_predicted: bool) -> None:
        self._ask, self._is_predicted = ask, is_predicted
        self.is_loaded = False
        self.forget()

    def forget(self) -> None:
        self._kinds: dict[str, str] | None = None
        self._values: dict[str, Any] = {}

    def read(self, verb: str, terms: dict[str, Any]) -> Any:
        return self._ask({verb: {**terms, "predicted": self._is_predicted}})

    def kinds(self) -> dict[str, str]:
        if self._kinds is None:
            self._kinds = self.read("fields", {})
        return self._kinds

    def field(self, name: str) -> Any:
        if not self.is_loaded:
            return _Object()
        if name not in self._values:
            if self.kinds()[name] == "table":
                self._values[name] = Table(self.read, name)
            else:
                self._values[name] = frozen(self.read("get", {"path": [name]})["value"])
        return self._values[name]
