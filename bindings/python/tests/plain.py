"""Generated rules, and what they do to plain objects."""

import json
import random
import re
from types import SimpleNamespace
from typing import Any

from games import IMPORTS

HEAD = """
@dataclass(unsafe_hash=True, order=True)
class Unit(Record):
  x: int
  hp: int = field(default=0, compare=False)
def merge(into, more): into |= more
def strike(out_of, less): out_of -= less
START, SOLDIER = {"n": 1, "bag": [2]}, Unit(9, 9)
class Generated(Game):
  def __init__(self):
    self.d, self.l, self.s, self.units, self.at, self.unit = {0: 0}, [0], {1}, set(), {}, Unit(0)
    self.kept = {"n": 0, "bag": []}
  @move
  def act(self, ctx, rule: int, a: int, b: int): getattr(self, f"rule{rule}")(ctx, a, b)
"""
PARTS = {
    "VALUE": "a; b; mine; [a, [b]]; (a, [b]); START; self.kept; dict(self.kept); copy.deepcopy(it)",
    "DICT": "mine; it; self.kept",
    "LIST": "row; self.l; self.l; self.kept['bag']; it['bag']",
    "KEYS": "self.d.keys() - {a}; self.d.keys() & seen; {b} | self.d.keys(); self.d.keys() ^ self.s",
    "SET": "seen; self.s; {a, b}",
}
STATEMENTS = """self.kept = mine; self.kept = it = START; it = self.kept; self.l = row; self.s = seen
self.d = {a: VALUE}; self.d[a] = VALUE; self.d.setdefault(b, VALUE); self.d.pop(a, None); self.d.popitem()
self.d |= {b: a}; DICT['n'] += b; DICT.update(z=a); self.l.append(VALUE); self.l[0] = VALUE; LIST.insert(a, b)
LIST.pop(); LIST.reverse(); LIST[a:b] = [b]; LIST += [a]; del LIST[:a]; self.l.remove(mine); self.l = self.l[1:] + row
merge(seen, SET); strike(seen, SET); seen ^= SET; seen &= SET; row += self.l
merge(seen, KEYS); strike(seen, KEYS); self.s = KEYS; merge(self.s, SET); strike(self.s, SET); self.s &= SET
self.s ^= SET; SET.add(a); SET.discard(b); self.s = SET - SET; self.s.update(SET, [b])
self.unit = SOLDIER; self.unit.hp += 1; self.unit = Unit(a); unit.hp = b; self.units.add(unit := Unit(a))
self.units = {unit := Unit(b)}; self.at[a, (unit := Unit(b))] = a; self.at.pop((a, Unit(b)), None)
new = Unit(a) & self.units.add(new) & self.units.remove(new) & new.x += 1 & self.units.add(new)
new = min(self.units) & self.units.remove(new) & new.x = b & self.units.add(new)
new = Unit(b) & self.at[a, new] = [1] & del self.at[a, new] & new.x += 1 & self.at[a, new] = [2]
new = copy.deepcopy(min(self.at)) & self.at[new] = [a] & new[1].x = 77
ctx.tell([sorted(seen), SET == SET, SET <= SET, a in SET, isinstance(KEYS, set)])
ctx.tell([mine, it, row, LIST == LIST, DICT == DICT, mine in self.l, [*self.d.values()], [*reversed(self.d)]])
if b == 0: raise Illegal"""


def generate_plain(seed: int) -> str:
    """The source of a game named `Generated`, whose rules depend on no set's order."""
    dice = random.Random(seed)

    def pick(choices: str) -> str:
        return dice.choice(choices.replace("\n", "; ").split("; "))

    def statement() -> str:
        form = pick(STATEMENTS)
        form = form.replace(" & ", "; ") if form.startswith("new") else form
        return re.sub("|".join(PARTS), lambda part: f"({pick(PARTS[part[0]])})", form)

    lines = [HEAD]
    for number in range(16):
        lines.append(f"  def rule{number}(self, ctx, a, b):")
        lines.append("    mine = it = {'n': a, 'bag': [b]}; row, seen, unit = [a], {b}, Unit(a)")
        lines += [f"    {statement()}" for _ in range(dice.choice([2, 4, 8]))]
    return "\n".join(lines)


def described(value: Any) -> Any:
    """A state or a part of one, in a form that is the same for stored and for plain objects."""
    if isinstance(value, int | str):
        return value
    if isinstance(value, dict):
        return "dict", [*map(described, value.items())]
    if hasattr(value, "isdisjoint"):
        return "set", sorted(map(described, value))
    if hasattr(value, "index"):
        return isinstance(value, tuple), [*map(described, value)]
    return type(value).__name__, described(sorted(vars(value).items()))


class PlainGame:
    """Plays with no part of the package, and each move in a new program."""

    def __init__(self, source: str) -> None:
        imports = IMPORTS[: IMPORTS.index("from murmuration_peer")]
        stand_ins = "Game = Record = object; Illegal = ValueError; move = lambda it: it"
        self._code = compile(imports + stand_ins + source, "plain", "exec")
        self.state = self._start()["Generated"]()

    def _start(self) -> dict[str, Any]:
        names: dict[str, Any] = {}
        exec(self._code, names)  # noqa: S102
        return names

    def play(self, *arguments: int) -> list[Any] | None:
        """What the move tells, or None if it raises an error."""
        state, told = _copied(self.state, self._start()), []
        ctx = SimpleNamespace(tell=lambda it: told.append(json.loads(json.dumps(it))))
        try:
            state.act(ctx, *arguments)
        except (ValueError, LookupError):
            return None
        self.state = state
        return told


def _copied(value: Any, classes: dict[str, Any]) -> Any:
    """A copy of which no two parts are one object."""
    if isinstance(value, int | str):
        return value
    if isinstance(value, dict | list | tuple | set):
        parts = value.items() if isinstance(value, dict) else value
        return type(value)(_copied(it, classes) for it in parts)
    record = object.__new__(classes[type(value).__name__])
    vars(record).update(_copied(vars(value), classes))
    return record
