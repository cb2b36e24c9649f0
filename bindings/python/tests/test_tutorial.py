"""The tutorial's two programs, played as it says."""

import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

PAGE = (Path(__file__).parents[3] / "docs/tutorial.md").read_text()
MARKET, WITH_DICE = [block.split("```")[0] for block in PAGE.split("```python\n")[1:]]

Game = subprocess.Popen[str]
Start = Callable[..., Game]


@pytest.fixture
def start(tmp_path: Path) -> Iterator[Start]:
    games: list[Game] = []

    def start(source: str, *arguments: str) -> Game:
        source = re.sub('rules="[^"]*"', r'\g<0>, listen="127.0.0.1:0"', source)
        command = ["timeout", "120", sys.executable, "-uc", source, *arguments]
        pipe = subprocess.PIPE
        games.append(subprocess.Popen(command, cwd=tmp_path, text=True, stdin=pipe, stdout=pipe))
        return games[-1]

    yield start
    for game in games:
        game.terminate()


def shown(game: Game, words: str, typed: str | None = None) -> str:
    assert game.stdin and game.stdout
    if typed:
        print(typed, file=game.stdin, flush=True)
    return next(line for line in game.stdout if words in line)


def quit_game(game: Game) -> None:
    game.communicate()
    assert game.returncode == 0


def test_two_friends_trade_as_the_tutorial_says(start: Start) -> None:
    assert len(MARKET.splitlines()) < 50
    ann = start(MARKET, "ann")
    bob = start(MARKET, "bob", shown(ann, "ticket").split()[-1])
    shown(ann, "Type")
    shown(bob, "Type")
    shown(ann, "offers ore for 3", typed="sell 3")
    shown(bob, "offers ore for 3")
    trade = shown(bob, "has 6 ore", typed="buy")
    assert shown(ann, "buys") == trade
    quit_game(bob)
    quit_game(ann)
    assert shown(start(MARKET, "ann"), "buys") == trade


def test_friends_roll_one_die_and_a_wrong_copy_is_told(start: Start) -> None:
    wrong = WITH_DICE.replace("= int(price)", "= int(price) + 1")
    ann = start(WITH_DICE, "ann")
    ticket = shown(ann, "ticket").split()[-1]
    bob, cat = start(WITH_DICE, "bob", ticket), start(wrong, "cat", ticket)
    for game in (ann, bob, cat):
        shown(game, "Type")
    shown(ann, "offers ore for 3", typed="sell 3")
    shown(cat, "offers ore for 4")
    shown(cat, "differs from the world's")
    trade = shown(bob, "buys", typed="buy")
    assert shown(ann, "buys") == shown(cat, "buys") == trade
    assert shown(ann, "finds ore") == shown(bob, "finds ore") == shown(cat, "finds ore")
    quit_game(cat)
    shown(ann, "has left")
