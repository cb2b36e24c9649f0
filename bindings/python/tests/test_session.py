"""The game layer: its state, its check, and sessions on real peers."""

import asyncio
import copy
import functools
import heapq
import json
import random
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from murmuration_peer import (
    Context,
    Game,
    Illegal,
    Options,
    Peer,
    Record,
    Refused,
    Script,
    Session,
    check_determinism,
    move,
    player,
)
from murmuration_peer._state import adopt, decode, encode, transact, undo

HERE: Options = {"listen": "127.0.0.1:0"}
ANN = player("ann")


@dataclass
class Purse(Record):
    paid: list[int]


class Bank(Game):
    def __init__(self) -> None:
        self.purses: dict[str, Purse] = {}
        self.other: Any = None

    @move
    def pay(self, ctx: Context, coins: int) -> None:
        self.purses.setdefault(ctx.account, Purse([])).paid.append(coins)

    @move
    def misbehave(self, ctx: Context, how: str) -> None:
        self.pay(ctx, 666)
        ctx.after(5, self.ring, (1, b"2"))
        if how == "illegal":
            raise Illegal("no")
        self.other = eval(how, globals(), {"self": self, "heapq": heapq, "time": time})

    def ring(self, ctx: Context, token: Any) -> None:
        self.other = ctx.now, token


class Bank2(Bank):
    version, previous = 2, Bank

    def migrate(self, ctx: Context, old: Bank) -> None:
        super().migrate(ctx, old)
        self.other = "patched"


EDITS = """d[k]=n;d[k]=[n];d.pop(k);d.popitem();d.setdefault(k,{})[n]=n;d.update({k:{n}});d|={k:n}
d.clear();del d[k];d[k].append({});d[k].add(n);d[k][0][n]=k;l.append([n]);l.pop();l.pop(n);l.reverse()
l.insert(n,{k:n});l[n]=[k];l[n:n+2]=[{}];del l[n];del l[::2];l+=[n,[]];l.remove(n);l.sort(key=repr)
l[n].append(n);l[n][k]=n;l.clear();s.add(k);s.remove(k);s|={n};s-={n};s&={2,"1"};s.clear()"""


def test_the_state_acts_as_plain_data_does_and_any_rule_can_be_undone() -> None:
    dice = random.Random(1)
    plain: dict[str, Any] = {"d": {}, "l": [], "s": set()}
    state = adopt(plain)
    for _ in range(3000):
        names = {
            "k": dice.choice([1, True, "1", "$", (1, None), b"", 2.5]),
            "n": dice.randint(-3, 3),
        }
        edits = ";".join(dice.choices(re.split("[;\n]", EDITS), k=dice.randint(1, 4)))
        before = json.dumps(encode(state))
        try:
            changes = transact(lambda: exec(edits, {**state, **names}))  # noqa: B023, S102
            if dice.random() < 0.3:
                undo(changes)
        except (LookupError, AttributeError, TypeError, ValueError):
            changes = []
        if changes:
            exec(edits, {**plain, **names})  # noqa: S102
        else:
            assert json.dumps(encode(state)) == before, edits
        saved = json.dumps(encode(state))
        assert saved == json.dumps(encode(adopt(plain))), edits
        assert copy.deepcopy(decode(json.loads(saved), "")) == plain


def test_a_move_that_is_illegal_malformed_or_throws_changes_nothing() -> None:
    faults = ["illegal", "1/0", "object()", "float('nan')", "self", "9**9999"]
    faults.append("heapq.heappush([*self.purses.values()][0].paid, 1)")
    calls: list[Any] = [["misbehave", it] for it in faults]
    calls += [["pay"], ["pay", "1"], ["pay", True], ["pay", 1, 2], ["ring", 1], ["__init__"], [{}]]
    script = Script().play(ANN, "pay", 1)
    for call in calls:
        script.play(ANN, *call)
    checked = check_determinism(Bank, script.wait(100))
    assert [it.ok for it in checked.outcomes] == [True] + [False] * len(calls)
    assert vars(checked.state) == {"purses": {ANN: Purse([1])}, "other": None}
    with pytest.raises(RuntimeError, match="only a rule"):
        checked.state.purses[ANN].paid.append(2)


async def coroutine(self: Game, ctx: Context) -> None:
    pass


def generator(self: Game, ctx: Context) -> Any:
    yield


async def async_generator(self: Game, ctx: Context) -> Any:
    yield


@functools.wraps(coroutine)
def wrapped(self: Game, ctx: Context) -> Any:
    return coroutine(self, ctx)


@pytest.mark.parametrize("rule", [coroutine, generator, async_generator, wrapped])
def test_a_rule_that_would_not_run_to_its_end_is_refused(rule: Any) -> None:
    name = rule.__name__
    with pytest.raises(TypeError, match=f"`{name}` must run to its end"):
        move(rule)
    for hook in ("start", "joined", "left", "migrate"):
        with pytest.raises(TypeError, match=f"`{hook}` must run to its end"):
            check_determinism(type("Lazy", (Game,), {hook: rule}), Script())
    timed = {name: rule, "start": lambda self, ctx: ctx.after(1, getattr(self, name))}
    with pytest.raises(Refused, match=f"`{name}` must run to its end"):
        check_determinism(type("Lazy", (Game,), timed), Script())


def test_timers_and_patches_run_in_a_script() -> None:
    script = Script().wait(10).play(ANN, "misbehave", "0").activate()
    assert check_determinism(Bank2, script.wait(5)).state.other == (15, (1, b"2"))


@pytest.mark.parametrize("fault", ["random.random()", "int(time.time())", "[*set('abcdefghijkl')]"])
def test_the_check_finds_a_planted_fault(fault: str) -> None:
    with pytest.raises(Refused, match="not deterministic"):
        check_determinism(Bank, Script().play(ANN, "misbehave", fault))


def host(folder: Path) -> Peer:
    return Peer.host(folder, {"round_ms": 20, "voters": ["host"]}, **HERE)


def test_each_move_happens_once_although_its_program_is_killed(tmp_path: Path) -> None:
    program = """if True:
        import os, sys, test_session as t
        ticket, folder, run = sys.argv[1], sys.argv[2], int(sys.argv[3])
        game = t.Session(t.Peer.join(ticket, folder, **t.HERE), t.Bank)
        game.wait_until(lambda: run == 0 or game.is_ready)
        for coins in range(run * 200, run * 200 + 200):
            game.moves.pay(coins)
            t.time.sleep(run % 2 / 1000)
            game.update()
        os.kill(os.getpid(), 9)"""
    with Session(host(tmp_path / "ann"), Bank) as ann:
        for run in range(4):
            command = [
                sys.executable,
                "-c",
                program,
                ann.peer.ticket(),
                f"{tmp_path}/bob",
                str(run),
            ]
            assert subprocess.call(command, cwd=Path(__file__).parent, timeout=120) == -9
            ann.update()
        with Session(Peer.join(ann.peer.ticket(), tmp_path / "bob", **HERE), Bank) as bob:
            assert bob.moves.pay(800).result(120)
            ann.wait_until(lambda: ann.position >= bob.position, 120)
            assert ann.state.purses == bob.state.purses == {bob.account: Purse([*range(801)])}


def test_an_outcome_waits_until_the_game_has_had_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("murmuration_peer._news._KEPT", 3)
    heard: list[int] = []
    with host(tmp_path / "ann") as peer:
        game = Session(peer, Bank)
        for coins in range(20):
            game.moves.pay(coins)
        game.wait_until(lambda: game.unsettled == 0, 120)
        for news in game:
            heard += news.value[1:] if news.type == "settled" else []
            if len(heard) == 5:
                break
        for _ in range(2):
            game.close()
            game = Session(peer, Bank)
            assert game.moves.pay(-1).result(120)
            heard += [it.value[1] for it in game.update() if it.type == "settled"]
    assert heard == [*range(20), -1, -1]


def test_moves_are_predicted_and_a_patch_stops_an_old_game(tmp_path: Path) -> None:
    async def play() -> None:
        ann = Session(host(tmp_path / "ann"), Bank2)
        bob = Session(Peer.join(ann.peer.ticket(), tmp_path / "bob", **HERE), Bank)
        async with ann, bob:
            await ann.until(lambda: ann.is_ready)
            # A game that first looks after the patch may start from its snapshot, and so has no state.
            await bob.until(lambda: bob.is_ready)
            for coins in range(50):
                ann.moves.pay(coins)
                refused = ann.moves.misbehave("illegal")
                assert ann.predicted.purses[ann.account].paid == [*range(coins + 1)]
                assert coins not in ann.state.purses.get(ann.account, Purse([])).paid
                await asyncio.sleep(0.005)
                ann.update()
            assert (await refused).reason == "no"
            with pytest.raises(TypeError):
                ann.moves.pay("much")
            assert await ann.activate(tmp_path / "ann/world.toml.owner-key")
            assert (type(ann.state), ann.state.other) == (Bank2, "patched")
            assert vars(ann.predicted) == vars(ann.state)
            with pytest.raises(Refused, match="update the game"):
                async for _ in bob:
                    pass
            assert bob.state.purses == ann.state.purses

    asyncio.run(asyncio.wait_for(play(), 120))


def test_another_players_move_shows_before_it_is_final(tmp_path: Path) -> None:
    ann = Session(Peer.host(tmp_path / "ann", {"voters": ["host"]}, **HERE), Bank)
    bob = Session(Peer.join(ann.peer.ticket(), tmp_path / "bob", **HERE), Bank)
    ann.show_tentative()
    deadline = time.monotonic() + 120
    shown: list[Any] = []
    while ann.predicted.purses == ann.state.purses:
        assert time.monotonic() < deadline
        bob.update()
        bob.moves.pay(1)
        time.sleep(0.01)
        shown += [it for it in ann.update() if it.type == "tentative"]
    assert (shown[-1].account, shown[-1].value) == (bob.account, ["pay", 1])
    assert next(it for it in ann if it.event == shown[-1].event).type in ("move", "withdrawn")
    ann.peer.stop()
    bob.peer.stop()


def test_two_programs_play_the_market_which_is_little_but_its_rules(tmp_path: Path) -> None:
    source = (Path(__file__).parent.parent / "examples/market.py").read_text()
    glue = re.sub(r'(?s)^""".*?"""|class Market.*?\n\n\n', "", source)
    assert len([line for line in glue.splitlines() if line]) <= 20
    source = re.sub(r"(argv\[1]|True})\)", r"\1, **" + repr(HERE) + ")", source)
    command = ["timeout", "120", sys.executable, "-uc", source]
    pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

    def shown(game: Any, typed: str, words: str) -> str:
        print(typed, file=game.stdin, flush=True)
        return str(next(line for line in game.stdout if words in line))

    with subprocess.Popen([*command, "ann"], cwd=tmp_path, **pipes) as ann:
        ticket = shown(ann, "", "join with").split()[-1]
        with subprocess.Popen([*command, "bob", ticket], cwd=tmp_path, **pipes) as bob:
            shown(ann, "claim 7", "ok=True")
            shown(bob, "claim 7", "taken")
            shown(ann, "auction 7", "for sale")
            shown(bob, "", "for sale")
            shown(bob, "bid 7 50", "buys plot 7 for 50")
            shown(ann, "", "buys plot 7 for 50")
