"""Two headless Godots race for plots through two daemons, of which one is killed and restarted.

MURMURATION names the program, and SEED chooses the plots and the kills.
"""

import json
import os
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = os.environ.get("MURMURATION", "murmuration")
FLAGS = ["--api", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--no-port-mapping"]
PLOTS = 8
NUMBERS = """extends SceneTree
func _initialize():
\tvar game = load("res://murmuration.gd").new()
\tgame.data_dir = %s
\troot.add_child(game)
\tyield(game, "loaded")
\tyield(game.play([1.0 / 3, {"a": [-1.0 / 10000000, pow(2, 70), 0.25]}, 7.0, "x"]), "completed")
\tprint("done 1")
"""


def run(*words):
    return subprocess.run([PROGRAM, *words], check=True, capture_output=True, text=True).stdout


def wait_until(what, condition):
    deadline = time.monotonic() + 120
    while not condition():
        logs = "".join(it.read_text() for it in Path().glob("*.log"))
        assert time.monotonic() < deadline, f"gave up waiting until {what}\n{logs}"
        assert "SCRIPT ERROR" not in logs, logs
        time.sleep(0.02)


def said(name, *kinds):
    lines = Path(f"{name}-godot.log").read_text().split("\n")[:-1]
    pairs = (it.split(" ", 1) for it in lines if it.split(" ")[0] in kinds)
    return [(kind, json.loads(text)) for kind, text in pairs]


def drawn(name):
    state = None
    for kind, value in said(name, "state", "changed"):
        if kind == "state":
            state = value
        elif value[1] is None:
            state[value[0]] = value[2]
        else:
            state[value[0]][value[1]] = value[2]
    return state


def play(stack, rng):
    def start(log, *words):
        home = {**os.environ, "HOME": os.getcwd()}
        with open(f"{log}.log", "a") as out:
            child = stack.enter_context(subprocess.Popen(words, stdout=out, stderr=out, env=home))
        stack.callback(child.kill)
        return child

    def daemon(name, *words):
        return start(name, PROGRAM, *words, "--data", name, *FLAGS, "--search-lan", "false")

    run("game", "build", HERE / "../../bindings/node/examples/market-rules.ts", "--out", "m.wasm")
    daemon("ann", "host", "--game", "m.wasm", "--presence", "--voters", "host", "--round-ms", "25")
    run("status", "--data", "ann", "--wait")
    ticket = run("status", "--data", "ann", "--ticket").strip()
    guest = daemon("bob", "join", ticket)
    run("status", "--data", "bob", "--wait")

    # Each has plots of its own too, so that a move which had two turns would be refused as taken.
    plots = {"ann": [*range(PLOTS // 2), *range(10, 14)], "bob": [*range(PLOTS // 2), *range(20, 24)]}
    for name, wanted in plots.items():
        rng.shuffle(wanted)
        words = [f"--data={Path(name).resolve()}", *(f"--claim={it}" for it in wanted)]
        start(f"{name}-godot", "godot3-server", "--path", HERE, "--script", "market.gd", *words)
    for count in sorted(rng.sample(range(1, PLOTS - 1), 2)):
        wait_until("Bob plays", lambda count=count: len(said("bob", "outcome")) >= count)
        time.sleep(rng.random() / 10)
        guest.kill()
        guest.wait()
        guest = daemon("bob", "join", ticket)

    wait_until("all is played", lambda: all(len(said(it, "outcome")) == PLOTS for it in plots))
    state = json.loads(run("game", "replay", "--data", "ann", "--state"))["value"]
    assert len(state["land"]) == 12, state
    for name in plots:
        account = run("id", "--data", name).strip()
        outcomes = [it for _, it in said(name, "outcome")]
        for plot, outcome in outcomes:
            assert outcome["ok"] == (state["land"][str(plot)] == account), (name, plot, outcome)
            assert outcome["ok"] or "taken" in outcome["reason"], outcome
        assert state["coins"][account] == 100 - 10 * sum(it["ok"] for _, it in outcomes)
        wait_until(f"{name} shows the state", lambda name=name: drawn(name) == state)
        told = [it for _, it in said(name, "told")]
        assert said(name, "changed") and len(told) == len(set(told)) > 0, told

    Path("numbers.gd").write_text(NUMBERS % json.dumps(str(Path("ann").resolve())))
    start("sums-godot", "godot3-server", "--path", HERE, "--script", Path("numbers.gd").resolve())
    wait_until("numbers are sent", lambda: said("sums", "done"))
    lines = map(json.loads, run("game", "replay", "--data", "ann").splitlines())
    sent = [it["value"] for it in lines if it["type"] == "move"][-1]
    assert sent == [1 / 3, {"a": [-1 / 10**7, 2.0**70, 0.25]}, 7, "x"], sent


with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
    os.chdir(folder)
    play(stack, random.Random(int(os.environ.get("SEED", "1"))))
