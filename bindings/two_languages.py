"""Plays Dikes with a host in Python and a guest in Node.js. `scripts/check bindings` runs this."""

import subprocess
import sys
import tempfile
from pathlib import Path

PYTHON = [sys.executable, Path(__file__).resolve().parent / "python/examples/dikes.py"]
NODE = ["node", Path(__file__).resolve().parent / "node/dist/examples/dikes.js"]


def start(*command):
    pipe = subprocess.PIPE
    return subprocess.Popen(["timeout", "120", *command], text=True, stdin=pipe, stdout=pipe)


def shown(game, words, typed=None):
    if typed:
        print(typed, file=game.stdin, flush=True)
    return next(line for line in game.stdout if words in line)


with tempfile.TemporaryDirectory() as folder, start(*PYTHON, f"{folder}/ann") as ann:
    with start(*NODE, f"{folder}/bob", shown(ann, "murm1", typed="invite")) as bob:
        shown(bob, "(live")
        assert shown(bob, "raised dike 3", typed="build 3") == shown(ann, "raised dike 3")
        # The line has the state's bytes, after a roll of the die in which both took part.
        assert shown(ann, "2 kept watch") == shown(bob, "2 kept watch")
        for game in (bob, ann):
            game.communicate()
            assert game.returncode == 0
