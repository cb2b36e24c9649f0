"""The game layer: building rules, scripts, and sessions on real peers."""

import asyncio
import copy
import json
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pytest

from murmuration_peer import (
    News,
    Options,
    Peer,
    Refused,
    Script,
    Session,
    Stopped,
    Unknown,
    build_game,
    check_determinism,
    create_world,
    player,
)

HERE: Options = {"listen": "127.0.0.1:0"}
ANN = player("ann")


def host(folder: Path, game: Path) -> Peer:
    return Peer.host(folder, {"game": game, "round_ms": 20, "voters": ["host"]}, **HERE)


def test_a_move_that_is_illegal_malformed_or_fails_changes_nothing(bank: Path) -> None:
    calls: list[Any] = [["misbehave", it] for it in ("illegal", "missing.name", "for (;;);")]
    calls += [["pay"], ["pay", "1"], ["pay", True], ["pay", 1, 2], ["ring"], ["constructor"], [{}]]
    script = Script().play(ANN, "pay", 1)
    for call in calls:
        script.play(ANN, *call)
    checked = check_determinism(bank, script.wait(100))
    assert [it.ok for it in checked.outcomes] == [True] + [False] * len(calls)
    assert "bank.js:" in str(checked.outcomes[2].reason)
    assert (checked.state.purses, checked.state.other) == ({ANN: {"paid": [1]}}, None)
    assert [it.value for it in checked.news if it.type == "told"] == [1]


def test_timers_showdowns_and_patches_run_in_a_script(bank: Path, bank2: Path) -> None:
    script = Script().wait(10).play(ANN, "misbehave", "0").activate(bank2)
    checked = check_determinism(bank, script.wait(5))
    assert (checked.state.other, checked.state.total) == (15, 666)
    script.play(ANN, "auction", 100).commit(ANN, "lot", 70).wait(200)
    assert check_determinism(bank, script).state.other.bids == [70]
    assert check_determinism(bank, script).digest != checked.digest


@pytest.mark.parametrize(
    ("rules", "words"),
    [
        ("class extends Game {\n  a b }", "rules.js:3"),
        ("class extends Game { static moves = { fly: [] } }", "fly"),
        ("class extends Game { start() {\nnull.name } }", "rules.js:3"),
    ],
)
def test_rules_with_a_mistake_are_not_built(tmp_path: Path, rules: str, words: str) -> None:
    source = tmp_path / "rules.js"
    source.write_text(f'import {{ Game }} from "murmuration-peer";\nexport default {rules}')
    with pytest.raises(Refused, match=words):
        build_game(source)
    assert [*tmp_path.iterdir()] == [source]


def test_a_build_replaces_no_source_and_makes_its_folder(tmp_path: Path) -> None:
    source = tmp_path / "rules.js"
    text = 'import { Game } from "murmuration-peer"; export default class extends Game {}'
    source.write_text(text)
    with pytest.raises(Refused, match="no module"):
        build_game(source, source)
    assert source.read_text() == text and build_game(source, tmp_path / "new/a.wasm").exists()


def test_no_world_is_made_for_a_game_that_cannot_load(tmp_path: Path) -> None:
    (game := tmp_path / "game.wasm").write_bytes(b"\0asm\1\0\0\0")
    for bad in (game, tmp_path / "absent.wasm", Path(__file__)):
        with pytest.raises(Refused):
            host(tmp_path / "ann", bad)
        with pytest.raises(Refused):
            create_world(tmp_path / "world.toml", game=bad)
    assert not [*tmp_path.rglob("world.toml")]


def test_a_program_with_rules_in_python_is_told_how_to_upgrade() -> None:
    with pytest.raises(ImportError, match="Rewriting Python and C# rules"):
        exec("from murmuration_peer import Game")  # noqa: S102
    assert (
        "# Rewriting Python and C# rules"
        in (Path(__file__).parents[3] / "CHANGELOG.md").read_text()
    )


def test_the_views_and_the_changed_entries_follow_any_moves(tmp_path: Path, bank: Path) -> None:
    dice, model, mirror = random.Random(1), dict[str, Any](), dict[str, Any]()
    keys = ["7", "-1", "07", "10", "", "items", "é😀", "__proto__x"]
    values = [None, None, 0, False, "", 1.5, 2**53 - 1, [[1], {"2": []}], {"a": {"7": None}}]
    with Session(host(tmp_path, bank)) as game:
        assert len(game.state.kept) == 0 and 7 not in game.predicted.kept
        game.wait_until(lambda: game.is_ready, 120)
        for _ in range(30):
            for _ in range(dice.randrange(1, 6)):
                key = dice.choice(keys)
                model[key] = dice.choice(values)
                game.moves.keep(key, model[key])
                assert game.predicted.other == model[key]
                model = {key: it for key, it in model.items() if it is not None}
                assert game.predicted.kept == model == game.read("kept", predicted=True)
            game.wait_until(lambda: game.unsettled == 0, 120)
            for field, *row in (entry for news in game.update() for entry in news.entries):
                if field == "kept" and row:
                    mirror[row[0]] = game.state.kept.get(row[0])
            assert {key: it for key, it in mirror.items() if it is not None} == model
            assert game.state.kept == model and len(game.state.kept) == len(model)
            assert (7 in game.state.kept) == ("7" in model)


def test_a_table_is_read_in_order_and_nothing_can_be_changed(tmp_path: Path, bank: Path) -> None:
    with Session(host(tmp_path, bank)) as game:
        game.moves.fill(2001)
        assert game.moves.keep("list", {"7": [1]}).result(120)
        state, kept = game.state, game.state.kept
        assert [*kept] == [*map(str, range(2001)), "list"] and sum([*kept.values()][:4]) == 14
        assert next(kept.rows(after=999)) == ("1000", 10**6) and kept[12] == 144
        assert [*state] == ["kept", "other", "purses"] and state["other"][7] == [1]
        assert game.read("kept", "list", 7, 0) == 1 and game.read("kept", 5000) is None
        with pytest.raises(AttributeError, match="no field `gold`"):
            _ = state.gold
        for edit in ("state.other = 1", "kept[1] = 1", "del kept[1]", "state.other[7].append(1)"):
            with pytest.raises(TypeError, match="only a rule"):
                exec(edit, {"state": state, "kept": kept})  # noqa: S102
        copy.deepcopy(state.other)["7"].append(2)
        assert json.dumps(state.other) == '{"7": [1]}'


def test_a_session_resumes_its_news_after_a_cursor(tmp_path: Path, bank: Path) -> None:
    def told(game: Session, last: int) -> list[News]:
        news: list[News] = []
        for it in game:
            news += [it] if it.type == "told" else []
            if news and news[-1].value == last:
                return news
        raise AssertionError("the news has ended")

    with host(tmp_path, bank) as peer:
        game = Session(peer)
        for coins in range(1200):
            game.moves.pay(coins)
        cursor = told(game, 700)[-1].cursor
        game.wait_until(lambda: game.unsettled == 0, 120)
        game.close()
        game = Session(peer, after=cursor)
        assert [it.value for it in told(game, 1199)] == [*range(701, 1200)]
        game.close()


def test_a_long_wait_drops_no_news_that_follows_a_cursor(
    tmp_path: Path, bank: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("murmuration_peer._news._KEPT", 20)
    with Session(host(tmp_path, bank), after="") as game:
        assert [game.moves.pay(coins) for coins in range(50)][-1].result(120)
        assert [it.value for it in game.update() if it.type == "told"] == [*range(50)]


def test_a_closed_session_never_shows_the_next_ones_state(tmp_path: Path, bank: Path) -> None:
    with host(tmp_path, bank) as peer:
        first = Session(peer)
        assert first.moves.fill(3).result(120)
        kept = first.state.kept
        first.close()
        assert len(kept) == 3
        second = Session(peer)
        for read in (lambda: len(kept), first.hash, first.read):
            with pytest.raises(Stopped):
                read()
        second.close()


def test_a_move_that_is_open_when_its_session_ends_is_unknown(tmp_path: Path, bank: Path) -> None:
    with host(tmp_path, bank) as peer:
        first = Session(peer)
        move = first.moves.pay(1)
        first.close()
        with pytest.raises(Unknown):
            move.result()

        async def wait() -> None:
            await move

        with pytest.raises(Unknown):
            asyncio.run(wait())
        second = Session(peer)
        assert second.moves.pay(2).result(120)
        assert second.read("purses", second.account, "paid") == [1, 2]
        second.close()


def test_outcomes_come_again_only_after_an_exception(tmp_path: Path, bank: Path) -> None:
    def outcomes(game: Session) -> list[Any]:
        game.wait_until(lambda: game.is_ready and game.unsettled == 0, 120)
        return [it.value for it in game.update() if it.type == "settled"]

    def fail(game: Session) -> None:
        try:
            game.moves.pay(1)
            assert outcomes(game) == [["pay", 1]]
            raise ZeroDivisionError
        finally:
            game.close()

    with host(tmp_path, bank) as peer:
        with pytest.raises(ZeroDivisionError):
            fail(Session(peer))
        for expected in ([["pay", 1]], []):
            game = Session(peer)
            assert outcomes(game) == expected
            game.close()


def test_rules_of_version_zero_have_a_state(tmp_path: Path, bank: Path) -> None:
    module = tmp_path / "zero.wasm"
    # Rules in Rust may have that version. For JavaScript, the module's own prelude must allow it.
    built = re.sub(rb"(static version = |\|\| version < )1\b", rb"\g<1>0", bank.read_bytes())
    module.write_bytes(built)
    with Session(host(tmp_path / "ann", module)) as game:
        assert game.moves.pay(5).result(120)
        assert (game.version, game.state.purses[game.account].paid) == (0, [5])


def test_a_forked_process_can_only_read_its_parents_state(tmp_path: Path, bank: Path) -> None:
    program = """if True:
        import os, sys, pytest, test_session as t
        game = t.Session(t.host(t.Path(sys.argv[1]), t.Path(sys.argv[2])))
        assert game.moves.fill(3).result(120)
        game.update(), game.update()
        if os.fork() == 0:
            assert game.state.kept[2] == 4
            for call in (lambda: game.moves.pay(1), game.flush, game.update):
                with pytest.raises(t.Refused, match="forked"):
                    call()
            game.close()
            os._exit(0)
        with game:
            assert os.wait()[1] == 0 and game.moves.pay(2).result(120)"""
    command: list[Any] = [sys.executable, "-c", program, tmp_path, bank]
    subprocess.run(command, cwd=Path(__file__).parent, timeout=240, check=True)


def test_a_forked_process_can_play_on_a_peer_of_its_own(tmp_path: Path, bank: Path) -> None:
    # A session looks for tentative moves after each pause.
    program = """if True:
        import os, sys, time, test_session as t
        folder = t.Path(sys.argv[1])
        def play(name):
            settings = {"game": sys.argv[2], "voters": ["host"]}
            with t.Session(t.Peer.host(folder / name, settings, **t.HERE)) as ann:
                with t.Session(t.Peer.join(ann.peer.ticket(), folder / (name * 2), **t.HERE)) as bob:
                    ann.show_tentative()
                    end = time.monotonic() + 100
                    while not any(it.type == "tentative" for it in ann.update()):
                        assert bob.moves.pay(1).result(120) and time.monotonic() < end
        play("parent")
        if os.fork() == 0:
            play("child")
            os._exit(0)
        assert os.wait()[1] == 0"""
    command: list[Any] = [sys.executable, "-c", program, tmp_path, bank]
    subprocess.run(command, cwd=Path(__file__).parent, timeout=400, check=True)


def test_what_a_signals_handler_raises_loses_no_outcome(tmp_path: Path, bank: Path) -> None:
    def on_signal(_: int, frame: Any) -> None:
        if is_armed:
            is_armed.clear()
            raise TimeoutError

    is_armed: list[bool] = []
    before = signal.signal(signal.SIGALRM, on_signal)
    try:
        with Session(host(tmp_path, bank)) as game:
            moves = [game.moves.pay(coins) for coins in range(300)]
            signal.setitimer(signal.ITIMER_REAL, 0.0003, 0.0003)
            while game.unsettled:
                try:
                    is_armed.append(True)
                    game.update()
                    is_armed.clear()
                except TimeoutError:
                    pass
            assert all(it.outcome for it in moves)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)


def test_each_move_happens_once_although_its_program_is_killed(tmp_path: Path, bank: Path) -> None:
    program = """if True:
        import os, sys, test_session as t
        ticket, folder, run = sys.argv[1], sys.argv[2], int(sys.argv[3])
        game = t.Session(t.Peer.join(ticket, folder, **t.HERE))
        game.wait_until(lambda: run == 0 or game.is_ready)
        for coins in range(run * 200, run * 200 + 200):
            game.moves.pay(coins)
            t.time.sleep(run % 2 / 1000)
            game.update()
        os.kill(os.getpid(), 9)"""
    with Session(host(tmp_path / "ann", bank)) as ann:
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
        with Session(Peer.join(ann.peer.ticket(), tmp_path / "bob", **HERE)) as bob:
            assert bob.moves.pay(800).result(120)
            ann.wait_until(lambda: ann.position >= bob.position, 120)
            assert ann.state.purses == bob.state.purses == {bob.account: {"paid": [*range(801)]}}


def test_an_outcome_waits_until_the_game_has_had_it(
    tmp_path: Path, bank: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("murmuration_peer._news._KEPT", 3)
    heard: list[int] = []
    with host(tmp_path / "ann", bank) as peer:
        game = Session(peer)
        for coins in range(20):
            game.moves.pay(coins)
        game.wait_until(lambda: game.unsettled == 0, 120)
        for news in game:
            heard += news.value[1:] if news.type == "settled" else []
            if len(heard) == 5:
                break
        for _ in range(2):
            game.close()
            game = Session(peer)
            assert game.moves.pay(-1).result(120)
            heard += [it.value[1] for it in game.update() if it.type == "settled"]
    assert heard == [*range(20), -1, -1]


def test_moves_are_predicted_and_a_guest_follows_a_patch(
    tmp_path: Path, bank: Path, bank2: Path
) -> None:
    async def play() -> None:
        ann = Session(host(tmp_path / "ann", bank))
        bob = Session(Peer.join(ann.peer.ticket(), tmp_path / "bob", **HERE))
        async with ann, bob:
            await ann.until(lambda: ann.is_ready)
            for coins in range(50):
                ann.moves.pay(coins)
                refused = ann.moves.misbehave("illegal")
                assert ann.predicted.purses[ann.account].paid == [*range(coins + 1)]
                assert coins not in ann.state.purses.get(ann.account, {"paid": []})["paid"]
                await asyncio.sleep(0.005)
                ann.update()
            assert (await refused).reason == "no"
            with pytest.raises(TypeError):
                ann.moves.pay("much")
            assert await ann.activate(tmp_path / "ann/world.toml.owner-key", bank2)
            assert (ann.version, ann.state.total) == (2, 49 * 25)
            assert ann.read(predicted=True) == ann.read()
            await bob.until(lambda: bob.position == ann.position)
            assert (bob.read(), bob.hash()) == (ann.read(), ann.hash())

    asyncio.run(asyncio.wait_for(play(), 120))


def test_another_players_move_shows_before_it_is_final(tmp_path: Path, bank: Path) -> None:
    ann = Session(Peer.host(tmp_path / "ann", {"game": bank, "voters": ["host"]}, **HERE))
    bob = Session(Peer.join(ann.peer.ticket(), tmp_path / "bob", **HERE))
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


def test_two_programs_play_the_market(tmp_path: Path) -> None:
    example = Path(__file__).parent.parent / "examples/market.py"
    source = example.read_text().replace("__file__", repr(str(example)))
    source = re.sub(r"(argv\[1]|\)})\)", r"\1, **" + repr(HERE) + ")", source)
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
