"""A running state is what its snapshot would load, whatever the rules do and the players send."""

import contextlib
import importlib
import json
import logging
import os
import random
import runpy
import signal
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from games import IMPORTS, Copy, deeper, generate, is_taken
from plain import PlainGame, described, generate_plain

from murmuration_peer import Peer, Session


@pytest.fixture
def module(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    """Writes a module and imports it."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setattr(logging.getLogger("murmuration_peer"), "disabled", True)

    def write(name: str, source: str) -> Any:
        (tmp_path / f"{name}.py").write_text(IMPORTS + textwrap.dedent(source))
        importlib.invalidate_caches()
        sys.modules.pop(name, None)
        return importlib.import_module(name)

    return write


@pytest.fixture
def playing(module: Any) -> Any:
    """Makes a game with one move."""

    def make(body: str, before: str = "", parameters: str = "a=None") -> Copy:
        head = "class Playing(Game):\n  def __init__(self): self.d = {}\n  @move\n"
        rule = f"  def act(self, ctx, {parameters}):\n{textwrap.indent(textwrap.dedent(body), ' ' * 4)}"
        return Copy(module("playing", f"{textwrap.dedent(before)}\n{head}{rule}").Playing)

    return make


def told(answer: str) -> Any:
    return json.loads(answer)["asked"]["told"][0]


def in_another_program(folder: Path, *arguments: str) -> str:
    paths = os.pathsep.join([str(folder), str(Path(__file__).parent)])
    env = {**os.environ, "PYTHONHASHSEED": "random", "PYTHONPATH": paths}
    return subprocess.check_output([sys.executable, *arguments], env=env, cwd=folder, text=True)


def test_running_predicted_and_restarted_copies_of_generated_games_agree(
    module: Any, tmp_path: Path
) -> None:
    games = [Copy(module(f"game{seed}", generate(seed)[0]).Second) for seed in range(60)]
    stories = json.loads(in_another_program(tmp_path, "-m", "games", str(len(games))))
    taken = 0
    for seed, (game, story) in enumerate(zip(games, stories, strict=True)):
        game.load("null", index=1)
        steps = generate(seed)[1]
        for turn, step in enumerate(steps):
            before = game.save()
            for guess in (steps[turn // 2], step):
                game.run(guess[0], guess[1], "guess", 1)
            game.shell('["undo"]')
            if is_taken(answer := game.run(*step)):
                taken += is_taken(game.run(step[0], step[1], "run", 1))
            else:
                assert (step[0], game.save()) == ("move", before), (seed, turn, answer)
            with contextlib.suppress(AttributeError):
                _ = game.state.item.worth  # the screen looks
            assert [answer, game.save(), repr(vars(game.state))] == story[turn], (seed, turn)
            assert repr(vars(game.shell.states[1])) == story[turn][2], (seed, turn)
    assert taken > 1000


def test_generated_rules_do_the_same_to_plain_objects_and_to_every_copy(module: Any) -> None:
    taken = 0
    for seed in range(int(os.environ.get("SEEDS", "40"))):
        dice, source = random.Random(seed), generate_plain(seed)
        plain, game = PlainGame(source), Copy(module(f"plain{seed}", source).Generated)
        restarted = Copy(module(f"restarted{seed}", source).Generated)
        game.load("null", index=1)
        for _ in range(30):
            guess, move = ([dice.randrange(it) for it in (16, 4, 4)] for _ in range(2))
            where = f"{seed} {move} {source.split('def rule')[move[0] + 1]}"
            for it in (guess, move):
                game.run("move", ["act", *it], "guess", 1)
            game.shell('["undo"]')
            game.run("move", ["act", *move], "run", 1)
            answer = restarted.load(game.save()).play(*move)
            assert (game.play(*move), game.save()) == (answer, restarted.save()), where
            news = json.loads(answer).get("asked", {}).get("told") if answer else []
            assert news == plain.play(*move), where + answer
            assert [*map(described, game.shell.states)] == [described(plain.state)] * 2, where
            taken += is_taken(answer)
    assert taken > 600


def test_an_operator_on_a_stored_dictionarys_keys_changes_the_callers_set(playing: Any) -> None:
    game = playing(
        "self.d[a] = 0\nmine = same = set()\nsame |= self.d.keys() - {0}\nctx.tell(mine)"
    )
    assert told(game.play(1)) == [1]


def test_a_record_may_change_its_hash_only_while_it_is_in_no_set(playing: Any) -> None:
    body = """
        units = self.d.setdefault(0, set())
        if not units: return units.add(Unit(0))
        unit = units.pop() if a else next(iter(units))
        unit.x += 1
        units.add(unit)"""
    game = playing(body, "@dataclass(unsafe_hash=True)\nclass Unit(Record): x: int")
    game.play()
    for _ in range(2):
        assert "must keep its hash" in game.play(False)
        assert game.play(True) == ""
    assert [it.x for it in game.state.d[0]] == [2]


def test_a_rules_own_list_or_set_changes_in_place_and_a_constant_is_put_back(playing: Any) -> None:
    body = """
        if a: self.l, self.s = [1], {1}
        row, seen = ROW, SEEN
        row + self.l, seen | self.s
        row += self.l
        seen ^= self.s
        self.d = [row, seen]
        ctx.tell([ROW, SEEN])"""
    game = playing(body, "ROW, SEEN = [0], {0}")
    assert [told(game.play(it)) for it in (True, False)] == [[[0, 1], [0, 1]]] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("use", ["assert self.d[0] is bid", "heapq.heappush(self.d[0], 1)"])
def test_known_issue_a_container_that_is_read_back_is_a_plain_one(playing: Any, use: str) -> None:
    assert is_taken(playing(f"self.d[0] = bid = []\n{use}", "import heapq").play())


def test_a_container_that_is_read_back_is_an_instance_of_its_class(playing: Any) -> None:
    body = """
        self.d[0], self.d[1], self.box = [], {1}, Box([[2]])
        ctx.tell([isinstance(self.d[0], list), isinstance(self.d[1], set), dataclasses.asdict(self.box)])"""
    game = playing(body, "@dataclass\nclass Box(Record): it: list")
    assert told(game.play()) == [True, True, {"it": [[2]]}]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_a_frozenset_minus_a_union_of_keys_is_sorted(playing: Any) -> None:
    game = playing("ctx.tell(list(frozenset(a) - (self.d.keys() | self.d.keys())))")
    assert told(game.play([1, 8])) == [1, 8]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_a_plain_dictionarys_keys_and_a_stored_set_are_sorted(playing: Any) -> None:
    game = playing("self.s = set(a)\nctx.tell(list(dict.fromkeys(a).keys() & self.s))")
    assert told(game.play([1, 8])) == [1, 8]


def test_a_copy_by_the_class_of_a_set_that_was_just_stored_is_sorted(playing: Any) -> None:
    game = playing("self.s = set(a)\nctx.tell(list(self.s.__class__(self.s)))")
    assert told(game.play([1, 8])) == [1, 8]


@pytest.mark.parametrize("kind", ["type(self.it)", "self.it.__class__"])
@pytest.mark.parametrize(("value", "change"), [("{8}", "add"), ("[8]", "append")])
@pytest.mark.parametrize("is_new", [False, True])
def test_a_copy_by_the_class_of_a_stored_container_is_a_copy(
    playing: Any, kind: str, value: str, change: str, is_new: bool
) -> None:
    copying = f"own = {kind}(self.it)\nown.{change}(9)\nctx.tell([own, self.it, {kind}()])"
    game = playing(f"if a: self.it = {value}\n{copying}")
    assert told(game.play(True)) == told(game.play(is_new)) == [[8, 9], [8], []]


def test_a_key_that_is_assigned_again_and_then_changed_is_undone(playing: Any) -> None:
    unit = "@dataclass\nclass Unit(Record):\n  hp: int\n  def __hash__(self): return 1"
    body = "unit = Unit(9)\nself.d[unit] = 0\nself.d[unit] += 1\nunit.hp -= a\nself.d[unit] += 1"
    game = playing(body, unit).load("null", index=1)
    for harm in (0, 3, 3):
        assert game.run("move", ["act", harm], "guess", 1) == ""
        assert [(k.hp, it) for k, it in game.shell.states[1].d.items()] == [(9 - harm, 2)]
        game.shell('["undo"]')
        assert game.shell.states[1].d == {}


@pytest.mark.parametrize("rules", [(0, 1), (1, 0)])
def test_a_total_of_stored_constants_caches_alike_in_each_program(playing: Any, rules: Any) -> None:
    shop = """
class Item(Record):
  @cached_property
  def price(self): return 10
class Kit(Record):
  @cached_property
  def price(self): return SWORD.price
SWORD, KIT = Item(), Kit()"""
    for screen in ("", "; KIT.price"):
        game = playing("a and KIT.price\nself.d[a] = SWORD\nKIT.price", shop + screen)
        assert [game.play(it) for it in rules] == ["", ""]
        assert [vars(it) for it in game.state.d.values()] == [{"price": 10}] * 2


def test_a_value_that_the_same_rule_has_stored_acts_as_a_stored_one(playing: Any) -> None:
    body = """
        mine = self.d["x"] = {}
        mine["one"] = set(a)
        self.d["x"].setdefault("two", []).append(Box({*a}))
        queue = mine["queue"] = []
        self.d["x"]["queue"].append(1)
        queue.append(2)
        self.flat, self.d["y"] = {"b": 1}, {}
        assert json.dumps(self.flat) == '{"b": 1}' and isinstance(self.flat, dict)
        assert {**self.flat} == self.flat == {"b": 1} != self.d["y"] == {}
        ctx.tell([[*self.d["x"]["one"]], [*self.d["x"]["two"][0].it], self.d["x"]["queue"], queue])"""
    game, names = playing(body, "@dataclass\nclass Box(Record): it: set"), list("abcdefghijkl")
    assert told(game.play(names)) == [names, names, [1, 2], [1, 2]]
    assert game.state.d["x"]["queue"] == [1, 2]


@pytest.mark.parametrize(
    "result",
    [
        "(self.s | self.s) - self.d.keys() - [1] - {}.keys()",
        "frozenset(a) - self.s.intersection([1])",
        "self.all.keys() - self.d.keys()",
        "copy.copy(self.s) - {}.keys()",
    ],
)
def test_whatever_operators_make_of_stored_sets_and_keys_is_sorted(
    playing: Any, result: str
) -> None:
    game = playing(
        f"if b: ctx.tell(list({result}))\nself.s, self.all = set(a), dict.fromkeys(a)",
        parameters="a, b",
    )
    game.play(names := list("abcdefghijkl"), False)
    assert told(game.play(names, True)) == names


def test_a_copy_of_a_record_keeps_what_a_rule_has_cached(playing: Any) -> None:
    hero = "class Hero(Record):\n  @cached_property\n  def bag(self): return []"
    rule = "hero = Hero()\nhero.bag.append('sword')\nself.d[0] = copy.deepcopy(hero)"
    game = playing(rule, hero)
    assert game.play() == "" and "sword" in game.save()


SHOP = """
    class Item(Record):
      cost = cached_property(lambda self: 5)
      price = cached_property(lambda self: [2 * self.cost])
      bag = cached_property(lambda self: [])
      twin = cached_property(lambda self: SHIELD)
    SWORD, SHIELD = Item(), Item()
    SWORD.bag.append('gem')
    SHIELD.marks = []"""


@pytest.mark.parametrize(
    ("rule", "stored"),
    [
        ("self.d = SWORD", ["bag"]),
        ("self.e = SHIELD; self.d = SWORD", ["bag"]),
        ("self.d = copy.deepcopy(SWORD)", ["bag"]),
        ("SWORD.price; self.d = SWORD", ["bag", "cost", "price"]),
        ("self.d = SWORD; self.d.price.append(1)", ["bag", "cost", "price"]),
    ],
)
def test_a_constant_is_stored_alike_whatever_its_program_has_read(
    playing: Any, rule: str, stored: list[str]
) -> None:
    saved = set()
    for earlier_moves, screen in [([], ""), ([True, False], ""), ([], "; SWORD.price, SWORD.twin")]:
        game = playing(f"if a: return SWORD.price\n{rule}", SHOP + screen)
        assert {game.play(it) for it in [*earlier_moves, False]} == {""}
        assert ([*vars(game.state.d)], game.state.d.bag) == (stored, ["gem"])
        saved.add(game.save())
    assert len(saved) == 1


def test_a_constant_brings_nothing_that_the_screen_has_cached(playing: Any) -> None:
    shop = "class Item(Record):\n  @cached_property\n  def price(self): return 10\nSWORD = Item()\nSWORD.price"
    game = playing("self.d[0], self.d[1] = [copy.copy(SWORD)], SWORD", shop)
    assert game.play() == "" and "price" not in game.save()


def test_sessions_on_two_threads_can_store_one_constant(playing: Any) -> None:
    first = playing(
        "self.d[a] = START\nself.d[a]['gold'] -= 10", "START = {'gold': 100, 'bag': [0] * 300}"
    )
    games = [first, Copy(type(first.state))]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda game: [game.play(it) for it in range(2000)], games))
    assert {it["gold"] for game in games for it in game.state.d.values()} == {90}


def test_a_process_that_is_forked_during_another_threads_rule_can_play(tmp_path: Path) -> None:
    program = """if True:
        import os, signal, threading, time, games
        from murmuration_peer import Game
        class Slow(Game):
            def start(self, ctx): has_begun.set(), time.sleep(0.3)
        has_begun = threading.Event()
        threading.Thread(target=games.Copy(Slow).run, args=["start"]).start()
        has_begun.wait()
        if os.fork() == 0:
            signal.alarm(60), games.Copy(Slow), os._exit(0)
        print(os.wait()[1])"""
    assert in_another_program(tmp_path, "-c", program) == "0\n"


def test_a_rule_can_change_what_it_has_stored_through_its_own_variable(playing: Any) -> None:
    before = "START = {'bag': []}\n@dataclass(unsafe_hash=True)\nclass Unit(Record): hp: int = field(compare=False)"
    body = """
        hero = self.d[0] = START
        hero["bag"].append(1)
        self.d.setdefault(1, set()).add(unit := Unit(1)), self.d.setdefault(2, set()).add(unit)
        unit.hp = 9
        if a: self.d[1].clear(), self.d[2].clear()"""
    game = playing(body, before)
    assert [game.play(True), game.play(False)] == ["", ""]
    (one,), (other,) = game.state.d[1], game.state.d[2]
    assert (game.state.d[0], one.hp, other.hp) == ({"bag": [1]}, 9, 9) and vars(one) is not vars(
        other
    )


def test_a_stored_set_has_every_method_of_a_set(playing: Any) -> None:
    game = playing("self.d = {1, 2}")
    game.play()
    assert [it for it in dir(set) if it[0] != "_" and not hasattr(game.state.d, it)] == []


@pytest.mark.parametrize("options", ["frozen=True", "frozen=True, slots=True", "unsafe_hash=True"])
def test_any_dataclass_keeps_its_fields_in_a_set(playing: Any, options: str) -> None:
    hexes = f"@dataclass({options})\nclass Hex(Record):\n  q: int\n  r: object"
    game = playing("self.d.setdefault(0, set()).add(Hex(*a))", hexes)
    assert [game.play(it) for it in ([2, 0], [1, None], [1, "x"])] == [""] * 3
    assert [(it.q, it.r) for it in game.load(game.save()).state.d[0]] == [
        (1, None),
        (1, "x"),
        (2, 0),
    ]


def test_what_the_screen_reads_of_a_cached_property_is_not_stored(playing: Any) -> None:
    plot = "class Plot(Record):\n  @cached_property\n  def price(self): return [10]"
    game = playing("self.d[0] = Plot()", plot)
    game.play()
    saved = game.save()
    assert (game.state.d[0].price, game.save()) == ([10], saved)


DEED = "@dataclass\nclass Deed(Record):\n  def rent(self): return {}\n"
MARKET = """class Market(Game):
  def __init__(self): self.deeds = []
  @move
  def act(self, ctx): self.deeds += [{}]
"""


def rents(game: Copy) -> list[list[int]]:
    running = [it.rent() for it in game.state.deeds]
    return [running, [it.rent() for it in game.load(game.save(), game.state.version).state.deeds]]


def test_records_of_one_name_keep_their_classes(module: Any) -> None:
    module("land", DEED.format(1)), module("ships", DEED.format(2))
    game = Copy(
        module("both", "import land, ships\n" + MARKET.format("land.Deed(), ships.Deed()")).Market
    )
    game.play()
    saved = game.save()
    module("screen", DEED.format(3))
    assert (rents(game), game.save()) == ([[1, 2]] * 2, saved)


def test_a_patch_gives_old_records_the_new_versions_classes(module: Any) -> None:
    module("deeds1", DEED.format(1)), module("deeds2", DEED.format(2))
    module("rules1", "import deeds1\n" + MARKET.format("deeds1.Deed()"))
    second = "import deeds2, rules1\n" + MARKET.format("deeds2.Deed()")
    game = Copy(module("rules2", second + "  version, previous = 2, rules1.Market").Market)
    game.play()
    assert (rents(game), game.save()) == ([[1]] * 2, '{"deeds":[{"$":["record","Deed",{}]}]}')
    game.run("migrate")
    assert rents(game) == [[2]] * 2


def test_a_record_that_a_rule_imports_loads_after_a_restart(
    module: Any, playing: Any, tmp_path: Path
) -> None:
    module("lazy", "class Lazy(Record): pass")
    game = playing("from lazy import Lazy\nself.d[0] = Lazy()")
    game.play()
    program = (
        "import games, playing, sys; print(games.Copy(playing.Playing).load(sys.argv[1]).state)"
    )
    assert in_another_program(tmp_path, "-c", program, game.save()) == "Playing(d={0: Lazy()})\n"
    assert "outside the rule" in playing("class Inner(Record): pass").play()


@pytest.mark.parametrize(
    ("hint", "good", "value", "bad"),
    [
        ("dict[int, int]", {"7": 30}, "{7: 30}", [{"07": 1}, {"x": 1}, {"7.0": 1}, {"-0": 1}]),
        ("dict[float, int]", {"0.5": 1}, "{0.5: 1}", [{"NaN": 1}, {"1e999": 1}, {"[" * 5000: 1}]),
        ("tuple[int, str]", [1, "a"], "(1, 'a')", [[1], ["a", 1], [1, "a", 2], "ab"]),
        ("list[tuple[int, ...]] | None", [[1, 2]], "[(1, 2)]", [[[True]], [1]]),
        ("set[str]", [*"dcba"], "set(['a', 'b', 'c', 'd'])", [[1], [[]]]),
        ("typing.Sequence[int]", [1], "[1]", [{"1": 1}]),
    ],
)
def test_a_move_gets_the_types_that_it_declares(
    playing: Any, hint: str, good: Any, value: str, bad: list[Any]
) -> None:
    game = playing("ctx.tell(repr(a))", parameters=f"a: {hint}")
    assert told(game.play(good)) == value
    assert {game.play(it) for it in bad} == {'"malformed"'}


def test_what_cannot_work_is_refused_where_the_game_is_defined(playing: Any, module: Any) -> None:
    with pytest.raises(TypeError, match="`a` to `act`: JSON has no bytes"):
        playing("pass", parameters="a: list[bytes]")
    with pytest.raises(TypeError, match="set `bank` in __init__"):
        playing("pass", "class Bank(Record): pass\nclass Town(Record): bank = Bank()")
    with pytest.raises(TypeError, match="set `log` in __init__"):
        playing("pass", "class Logging: log = []\nclass Town(Logging, Record): pass")
    second = "class Two(Game):\n  version, previous = 2, Game\n  def __init__(self): self.x = 1j"
    with pytest.raises(TypeError, match="cannot hold a complex"):
        Copy(module("two", second).Two)


def test_a_state_that_grows_deeper_with_each_move_is_refused_before_it_cannot_be_saved(
    playing: Any, module: Any
) -> None:
    body = "end = self\nwhile isinstance(end.d, Link): end = end.d\nend.d = Link(None)"
    playing(body, "@dataclass\nclass Link(Record): d: object")
    second = "from playing import *\nclass Two(Playing): version, previous = 2, Playing"
    game = Copy(module("two", second).Two)
    answers = [game.play() for _ in range(400)]
    assert answers.count("") == 200 and "nests too deeply" in answers[-1]
    assert deeper(800, lambda: game.load(game.save()).run("migrate")) == ""


@pytest.mark.parametrize(
    "step",
    ["fill(left - 1)", "any(fill(it) for it in [left - 1])", "[fill(left - 1) for _ in 'x']"],
)
def test_a_rule_nests_as_deeply_in_one_program_as_in_another(playing: Any, step: str) -> None:
    game, found = playing("fill(a)", f"def fill(left): return left and {step}"), set()
    for limit, used in [(1000, 0), (1000, 3), (1000, 800), (200, 0), (50_000, 10)]:
        sys.setrecursionlimit(limit)
        calls = 0
        for power in reversed(range(12)):
            calls += 2**power * (deeper(used, game.play, calls + 2**power) == "")
        sys.setrecursionlimit(1000)
        found.add(calls)
    assert found == {499 if "any" in step else 998}


def test_an_error_that_has_no_text_is_a_refusal_too(playing: Any) -> None:
    for body in ("self.d[10**a]", "raise Illegal(10**a)"):
        assert not is_taken(playing(body).play(5000))


def test_what_a_signals_handler_raises_reaches_the_program_and_not_the_rule(
    playing: Any, tmp_path: Path
) -> None:
    def on_signal(*_: object) -> None:
        raise TimeoutError

    rules = playing("signal.raise_signal(signal.SIGTERM)\nself.d[0] = 1", "import signal")
    peer = Peer.host(tmp_path / "ann", {"round_ms": 20}, listen="127.0.0.1:0")
    before = signal.signal(signal.SIGTERM, on_signal)
    try:
        with Session(peer, type(rules.state)) as game:
            made = game.moves.act()
            with pytest.raises(TimeoutError):
                made.result(120)
            assert made.result(120).ok and game.state.d == {0: 1}
    finally:
        assert signal.signal(signal.SIGTERM, before) is on_signal


def test_a_snapshot_has_the_bytes_that_release_427adc4f_wrote_and_those_load(playing: Any) -> None:
    pinned = (Path(__file__).parent / "snapshot-427adc4f.json").read_text().strip()
    body = """
        stock = self.d.setdefault(a, {"wood": [-0.0, 2**70], "gold": (b"\\0", None), "$": "\\ud800é"})
        stock["axe"] = {(2, "b"), 1.5, True, "x", b"", None, (1,)}
        self.land = {Hex(1, 2): Hex(0, 0), 7: {Hex(1, 2), Hex(2, 1), Hex(0, 3)}}
        self.d.pop("bob" if a == "ann" else "", None)"""
    game = playing(
        body, "@dataclass(frozen=True, order=True)\nclass Hex(Record):\n  r: int\n  q: int"
    )
    assert [game.play(it) for it in ("bob", "cat", "ann")] == [""] * 3
    assert game.save() == pinned
    assert game.load(pinned).save() == pinned


@pytest.mark.xfail(strict=True, raises=MemoryError)
def test_known_issue_a_move_that_asks_for_too_much_memory_ends_no_session(playing: Any) -> None:
    assert not is_taken(playing("self.d[0] = [0] * a").play(2**60))


def test_a_change_by_object_setattr_is_undone(playing: Any) -> None:
    game = playing("object.__setattr__(self, 'd', 7)\nraise Illegal")
    game.play()
    assert game.state.d == {}


def test_object_setattr_is_undone_under_another_name(playing: Any) -> None:
    game = playing("put(self, 'd', 7)\nraise Illegal", "put = object.__setattr__")
    game.play()
    assert game.state.d == {}


@pytest.mark.parametrize("speed", ["3", "property(lambda self: 3)"])
def test_a_watched_field_hides_nothing_of_a_subclasss_mixin(playing: Any, speed: str) -> None:
    kinds = f"""
        def put(it): object.__setattr__(it, "x", 1)
        class Unit(Record): pass
        class Flying: speed = {speed}
        class Dragon(Unit, Flying): pass"""
    game = playing("self.d[0] = Unit()\nself.d[0].speed = 1\nctx.tell(Dragon().speed)", kinds)
    assert told(game.play()) == 3


def test_a_frozen_record_that_changes_itself_is_stored_and_undone(module: Any) -> None:
    source = """
        @dataclass(frozen=True)
        class Unit(Record):
          hp: int = 5
          def hit(self, name):
            object.__setattr__(self, name, self.hp - 1)
            object.__setattr__(self, "scars", [*getattr(self, "scars", []), Unit.hp])
        class Fight(Game):
          def __init__(self): self.unit = Unit()
          @move
          def act(self, ctx, is_legal):
            self.unit.hit("hp")
            assert is_legal"""
    game = Copy(module("fight", source).Fight)
    assert [is_taken(game.play(it)) for it in (False, True, False)] == [False, True, False]
    assert vars(game.state.unit) == {"hp": 4, "scars": [5]}
    with pytest.raises(RuntimeError, match="only a rule"):
        game.state.unit.hit("hp")


def test_object_setattr_in_a_module_with_no_record_is_undone(module: Any) -> None:
    module("tools", "def put(record): object.__setattr__(record, 'x', 7)")
    rules = "class Using(Game):\n  def start(self, ctx): tools.put(self); raise Illegal"
    game = Copy(module("using", f"import tools\n{rules}").Using)
    game.run("start")
    assert game.save() == "{}"


@pytest.mark.parametrize(
    ("before", "rule"),
    [
        ("from tools import Tool", "Tool().put(self)"),
        ("from tools import TOOL", "TOOL.put(self)"),
        ("from tools import EFFECTS", "EFFECTS['put'](self)"),
        ("from tools import Tool", "Tool.Inner.put(self)"),
    ],
)
def test_object_setattr_in_a_class_that_is_no_record_is_undone(
    module: Any, playing: Any, before: str, rule: str
) -> None:
    tools = """
        class Tool:
          def put(self, it): object.__setattr__(it, "x", 7)
          class Inner:
            def put(it): object.__setattr__(it, "y", 7)
        TOOL, EFFECTS = Tool(), {"put": lambda it: object.__setattr__(it, "z", 7)}"""
    module("tools", tools)
    game = playing(f"{rule}\nraise Illegal", before)
    assert (game.play(), game.save()) == ('{"illegal":""}', '{"d":{}}')


PUT = "object.__setattr__(it, 'x', 7)"


@pytest.mark.parametrize(
    ("before", "rule"),
    [
        (f"CARDS = dict(bolt=dict(effect=lambda it: {PUT}))", "CARDS['bolt']['effect'](self)"),
        (f"put = (lambda inner: lambda it: inner(it))(lambda it: {PUT})", "put(self)"),
        (f"import functools; put = functools.partial(lambda it: {PUT})", "put(self)"),
        (f"class Blow:\n  def __init__(self, it): {PUT}", "Blow(self)"),
    ],
)
def test_object_setattr_is_undone_wherever_its_function_is_kept(
    module: Any, tmp_path: Path, before: str, rule: str
) -> None:
    # The search goes by a module's name, and would find an earlier test's classes under that.
    rules = f"class Using(Game):\n  def start(self, ctx): {rule}; raise Illegal"
    game = Copy(module(tmp_path.name, f"{before}\n{rules}").Using)
    assert (game.run("start"), game.save()) == ('{"illegal":""}', "{}")


@pytest.mark.parametrize(
    ("folder", "tools"), [("site-packages", "installed.tools"), ("source", "no_init.tools")]
)
def test_object_setattr_is_undone_wherever_the_game_is_installed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, folder: str, tools: str
) -> None:
    home = tools.partition(".")[0] if folder == "site-packages" else "uninstalled"
    files = {
        tools: f"def put(it): {PUT}",
        f"{home}.rules": f"import {tools}\nfrom murmuration_peer import *\n"
        f"class Using(Game):\n  def start(self, ctx): {tools}.put(self); raise Illegal",
    }
    for name, text in files.items():
        path = tmp_path / folder / f"{name.replace('.', '/')}.py"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    monkeypatch.syspath_prepend(tmp_path / folder)
    game = Copy(importlib.import_module(f"{home}.rules").Using)
    game.run("start")
    assert game.save() == "{}"

    # As under `python -m`.
    main = vars(sys.modules["__main__"])
    for name, it in runpy.run_module(f"{home}.rules", run_name="__main__").items():
        monkeypatch.setitem(main, name, it)
    game = Copy(main["Using"])
    game.run("start")
    assert game.save() == "{}"


def test_a_constructor_that_sets_its_own_fields_slows_no_read(module: Any) -> None:
    source = """
        @dataclass(frozen=True)
        class Unit(Record):
          y: int
          def __post_init__(self): object.__setattr__(self, "x", 7)
        class Quick(Game):
          def __init__(self): self.unit = Unit(1)"""
    assert "unit" not in vars(type(Copy(module("quick", source).Quick).state))


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("rule", ["object.__setattr__(self, a, 7)", "import late; late.put(self)"])
def test_known_issue_object_setattr_that_no_search_finds_is_undone(
    module: Any, playing: Any, rule: str
) -> None:
    module("late", "def put(record): object.__setattr__(record, 'x', 7)")
    game = playing(f"{rule}\nraise Illegal")
    game.play("x")
    assert game.save() == '{"d":{}}'
