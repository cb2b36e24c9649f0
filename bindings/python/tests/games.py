"""Games that are given as source, and copies of them that need no peer."""

import importlib
import json
import logging
import random
import sys
from typing import Any

from murmuration_peer._rules import Shell

IMPORTS = """import copy, dataclasses, json, typing
from dataclasses import dataclass, field
from functools import cached_property
from murmuration_peer import Game, Illegal, Record, move
"""


def deeper(frames: int, work: Any, *arguments: Any) -> Any:
    return deeper(frames - 1, work, *arguments) if frames else work(*arguments)


def is_taken(answer: str) -> bool:
    return answer == "" or answer.startswith('{"asked"')


class Copy:
    def __init__(self, game: Any) -> None:
        self.shell = Shell(game)

    @property
    def state(self) -> Any:
        return self.shell.states[0]

    def run(self, rule: str, call: Any = None, verb: str = "run", index: int = 0) -> str:
        return self.shell(json.dumps([verb, index, rule, call, ["ann", "ann", 0, 0, None]]))

    def play(self, *arguments: Any) -> str:
        return self.run("move", ["act", *arguments])

    def save(self) -> str:
        return self.shell('["save"]')

    def load(self, saved: str, version: int = 1, index: int = 0) -> "Copy":
        self.shell(f'["load",{index},{version},{saved}]')
        return self


RECORDS = [
    "@dataclass({options})\nclass {name}(Record):\n  wood: int\n  gold: object = None",
    "@dataclass({options})\nclass {name}(Record, typing.Generic[typing.AnyStr]):\n  wood: int\n  gold: object",
    "class {name}(Record):\n  {slots}\n  def __init__(self, wood, gold): self.wood, self.gold = wood, gold",
]
OPTIONS = ["", "slots=True", "order=True", "unsafe_hash=True", "frozen=True, slots=True"]
MEMBERS = [
    "@cached_property\n  def worth(self): return [self.wood]",
    "worth = property(lambda self: self.wood, lambda self, it: setattr(self, 'wood', it))",
    "worth = 0",
]
PLACES = """self.d[a]; self.d[a][b]; self.d.setdefault(a, {})[b]; self.l[-1]; self.kept; self.item.gold
self.item.worth; self.kept.wood; vars(self.item)[str(a)]; self.d[Hex(a, b)]; self.kept[a]
next(iter(self.s)).wood; self.d[Item(a, b)]"""
VALUES = """a; b; -0.0; float("nan"); chr(0xD83D) + chr(0xDE00); b"1"; {}; [{a: [b]}]; set(NAMES); START
({*NAMES}, [a]); Item(a, set(NAMES)); Hex(b, a); Yard.Item(a, b); {Hex(it, a) for it in NAMES}; self.kept
self.l.pop(); self.d[b]; self.s | {a}; copy.copy(self.item); copy.deepcopy(self.d); [self.kept] * 2
list(copy.copy(self.s)); list(copy.deepcopy(self.s) - {a}); list(self.s.union(NAMES)); self.item.worth
list(vars(self.item)); repr(self.d); repr(self.kept); repr(self.l); repr(START); self.nest(roll); object()"""
OTHERS = """self.s.update(NAMES); self.s.add(Hex(a, b)); self.s.add((a, Item(b, a))); self.s.add(Item(a, b))
self.s.pop(); self.s = set(NAMES); self.s.symmetric_difference_update([a, b]); del self.d[a]; self.d = {}
self.item = Item(a, b); self.item = Yard.Item(b, a); setattr(self.item, str(a), b); delattr(self.item, str(a))
self.l.append({"in": [set(NAMES)]}); self.l[1:] = [[a], START]; self.l.sort(key=repr)
self.l += [self.d]; self.kept["bag"].append(a); self.kept = START
self.d.setdefault(a, []).append(set(NAMES)); ctx.tell([self.l, self.s]); ctx.after(1, self.act, self.kept)
if roll % 2: raise Illegal(self.item)"""
KEYS = ["b", "a", "wood", "$", "__class__", "__dict__", "_is_stored", 1, True, 1.0, None, 10**300]


def generate(seed: int) -> tuple[str, list[Any]]:
    """The source of a game named `Second`, and the rules to run on it."""
    dice = random.Random(seed)

    def pick(choices: str) -> str:
        return dice.choice(choices.replace("\n", "; ").split("; "))

    def record(name: str, options: list[str]) -> str:
        slots = dice.choice(
            [
                "pass",
                "__slots__ = ('wood', 'gold')",
                "def __setattr__(self, name, it): object.__setattr__(self, name, it)",
            ]
        )
        form = dice.choice(RECORDS if options is OPTIONS else RECORDS[:2])
        head = form.format(name=name, options=dice.choice(options), slots=slots)
        return f"{head}\n  {dice.choice(MEMBERS)}\n"

    def rules() -> str:
        lines = []
        for number in range(16):
            lines.append(f"  def rule{number}(self, ctx, a, b, roll):")
            for _ in range(dice.choice([1, 1, 2, 3])):
                lines.append(
                    "    " + dice.choice([f"{pick(PLACES)} = {pick(VALUES)}", pick(OTHERS)])
                )
            lines.append("    ctx.tell(repr(vars(self))[:2000])")
        return "\n".join(lines)

    inner = record("Item", OPTIONS).replace("\n", "\n  ")
    migration = dice.choice(["pass", "self.added.update(old.s); self.l = [*old.s, *self.added]"])
    source = f"""{IMPORTS}
NAMES, START = "ann bob cy di ed".split(), {{"bag": []}}
{record("Item", OPTIONS)}
{record("Hex", ["frozen=True", "frozen=True, order=True"])}
class Yard:
  {inner}
class First(Game):
  def __init__(self): self.s, self.l, self.d, self.kept, self.item = set(), [], {{}}, START, Item(1, 2)
  def nest(self, calls): return calls and sum(self.nest(it) for it in [calls - 1])
  @move
  def act(self, ctx, rule: int, a, b, roll: int): getattr(self, f"rule{{rule}}")(ctx, a, b, roll)
{rules()}
class Second(First):
  version, previous = 2, First
  def __init__(self): self.added = set(NAMES)
  def migrate(self, ctx, old): super().migrate(ctx, old); {migration}
{rules()}
"""
    rolls = [0, 1, 2, 4, *range(496, 500), 5000]
    calls = [
        ["act", dice.randrange(16), *dice.choices(KEYS, k=2), dice.choice(rolls)] for _ in range(60)
    ]
    steps: list[Any] = [("move", it) for it in calls]
    return source, [*steps[:30], ("migrate", None), *steps[30:]]


def play_with_restarts(seed: int) -> list[list[str]]:
    """Each step's answer, snapshot and state, in a copy that starts anew before it."""
    module = importlib.import_module(f"game{seed}")
    game, story = Copy(module.Second), []
    for step in generate(seed)[1]:
        answer = game.run(*step)
        saved = game.save()
        assert module.START == {"bag": []}
        game = Copy(module.Second).load(saved, game.state.version)
        story.append([answer, saved, repr(vars(game.state))])
    return story


if __name__ == "__main__":
    logging.disable()
    sys.setrecursionlimit(3000)
    print(json.dumps([deeper(2500, play_with_restarts, it) for it in range(int(sys.argv[1]))]))
