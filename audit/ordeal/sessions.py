"""A trial of the game layer, with its own checks and plants: moves, outcomes and states under faults."""

import asyncio
import json
import os
import sys
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from subprocess import PIPE
from typing import Any

from checks import promise
from facts import Facts, group
from packages import GAMES, build
from plants import plant
from trials import harry, trial
from visitors import Row
from world import RECOVERY_S, Misfire, Peer, World

PLAY_S = 90


class Player(Peer):
    """A game with a peer inside it."""

    process: Any
    is_done = False
    program = "session.py"

    def last_argument(self) -> str:
        return f"{self.name} {self.run}"

    def note(self, w: World, kind: str, fields: Row) -> None:
        w.write(kind, peer=self.name, **fields)

    async def start(self, w: World, env: dict[str, str]) -> None:
        self.run, self.may_exit = self.run + 1, False
        contacts = " ".join(it.contact for it in w.peers)
        words = [GAMES / self.program, w.file, self.dir, f"{self.host}:7700", contacts, self.last_argument()]
        with (w.logs / f"{self.name}.log").open("a") as log:
            self.process = await asyncio.create_subprocess_exec(
                sys.executable, *map(str, words), stdin=PIPE, stdout=PIPE, stderr=log, env=os.environ | env
            )
        w.spawn(w.mourn(self, self.process, self.run))
        self.listening = w.spawn(self.listen(w))
        w.mend("down", [self])

    async def listen(self, w: World) -> None:
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            kind, fields = json.loads(line)
            self.note(w, kind, fields)
            self.is_done |= kind == "game_done"

    async def suffer(self, w: World, env: dict[str, str]) -> None:
        """Plays through one fault after another, and then until every move is settled."""
        dice, end = w.clients.dice("session", self.name), w.now() + PLAY_S
        await self.start(w, env)
        await asyncio.sleep(5)
        while w.now() < end:
            kind, away = dice.choice(["kill", "kill", "pause", "cut", "restore"]), dice.choice([0.3, 1, 3, 8])
            if kind == "pause":
                await w.pause([self], away)
            elif kind == "cut":
                await w.cut([self], chain=self.name)
                await asyncio.sleep(away)
                await w.heal(self.name)
                w.mend(self.name, [self])
            else:
                await self.crash(w, env, away, has_backup=kind == "restore")
            await asyncio.sleep(dice.choice([0.5, 2, 6]))
        await self.retire(w, end)

    async def retire(self, w: World, end: float) -> None:
        """Makes no more moves, and stops once all are settled. Its faults were over at `end`."""
        self.may_exit = True
        self.process.stdin.write(b"\n")
        await w.until(lambda: self.is_done, RECOVERY_S)
        # It vanishes for good, so the seats that were restored or restarted must first be past their fences.
        await w.until(lambda: w.now() > end + 30, 30)
        resumed = max(it.status.get("round", 0) for it in w.peers)
        await w.until(lambda: any(it.status.get("round", 0) > resumed + 100 for it in w.peers), RECOVERY_S)
        self.process.stdin.close()
        await w.until(lambda: self.listening.done() and not self.is_running, RECOVERY_S)
        await w.kill(self)

    async def crash(self, w: World, env: dict[str, str], away: float, has_backup: bool) -> None:
        """With a backup, it runs for a while and then goes back to that."""
        await asyncio.gather(w.kill(self), self.listening)
        if has_backup:
            copy = await w.backup(self)
            await self.start(w, env)
            await asyncio.sleep(away + 2)
            await asyncio.gather(w.kill(self), self.listening)
            w.restore(self, copy)
            w.write("run_undone", peer=self.name, name=f"{self.name} {self.run}")
        await asyncio.sleep(away)
        await self.start(w, env)


async def game_flags(w: World) -> list[str]:
    """Builds the rules, and returns what has a new world play by them."""
    module = str(w.folder / "chain.wasm")
    await w.cli("game", "build", GAMES / "chain.js", "--out", module)
    return ["--game", module]


async def sessions(w: World) -> None:
    """Three games on sessions are killed, paused, cut off and restored, while one of five daemons is in trouble."""
    _, env = await build(w)
    await w.create(*await game_flags(w))
    daemons = await w.found(5)
    players = [Player(w, 50 + number).suffer(w, env) for number in range(3)]
    await asyncio.gather(harry(w, daemons, PLAY_S, at_once=1), *players)
    await require_a_sealed_snapshot(daemons[0])


async def require_a_sealed_snapshot(daemon: Any) -> None:
    if not (await daemon.api.request("GET", "/v1/status")).json["sealed_snapshot"]:
        raise Misfire("no snapshot was sealed")


def run_of(tag: str) -> str:
    return tag.rpartition(" ")[0]


def one_turn(f: Facts) -> Iterator[str]:
    turns, outcomes = group(f["move_turn"], "tag"), group(f["move_outcome"], "tag")
    undone = {it["name"] for it in f["run_undone"]}
    counts = Counter(run_of(it["tag"]) for it in f["move_made"])
    for tag, rows in turns.items():
        # A kill can fall between a move and the report of it.
        if int(tag.rpartition(" ")[2]) > counts[run_of(tag)] + 1:
            yield f"nobody made move {tag}"
        if len(seen := {(it["position"], it["ok"]) for it in rows}) > 1:
            yield f"move {tag} had the turns {sorted(seen)}"
    for tag in (it["tag"] for it in f["move_made"] if run_of(it["tag"]) not in undone):
        if tag not in turns or all(it["ok"] is None for it in outcomes.get(tag, [])):
            yield f"move {tag} had no turn, or no outcome"
    for row in (it for it in f["move_outcome"] if it["ok"] is not None):
        if row["ok"] not in [it["ok"] for it in turns.get(row["tag"], [])]:
            yield f"move {row['tag']} had the false outcome {row['ok']}"
    for made in group(f["move_made"], "peer").values():
        for first, second in pairwise(turns[it["tag"]][0] for it in made if it["tag"] in turns):
            if first["position"] > second["position"] and run_of(first["tag"]) not in undone:
                yield f"move {second['tag']} overtook {first['tag']}"


def one_state(f: Facts) -> Iterator[str]:
    for position, rows in group(f["game_state"], "position").items():
        if len({it["digest"] for it in rows}) > 1:
            yield f"the games' states differ at position {position}"
    yield from (f"{it['peer']} was told: {it['text']}" for it in f["game_desync"])


def a_move_has_two_turns(f: Facts, rows: list[Row]) -> None:
    rows.append(f["move_turn"][0] | {"position": 10**9})


def a_move_is_lost(f: Facts, rows: list[Row]) -> None:
    rows.append(f["move_made"][0] | {"tag": "p50 0 1"})


def an_outcome_is_false(f: Facts, _: list[Row]) -> None:
    next(it for it in f["move_outcome"] if it["ok"] is False)["ok"] = True


def a_move_is_made_up(f: Facts, _: list[Row]) -> None:
    next(it for it in f["item"] if "move" in it)["move"] = "p50 0 1"


def a_game_drifts(f: Facts, rows: list[Row]) -> None:
    rows.append(f["game_state"][0] | {"digest": -1})


trial(cores=2, seconds=170)(sessions)
promise(63, "a move has one turn, and a true outcome")(one_turn)
promise(64, "every copy of a game has one state")(one_state)
for spoil in (a_move_has_two_turns, a_move_is_lost, an_outcome_is_false):
    plant("P63")(spoil)
plant("P3")(a_move_is_made_up)
plant("P64")(a_game_drifts)
