"""A trial of the packages. The programs in games/ use one each, and all speak these lines:

    in:  publish NUMBER KEY HEX, where the key `-` is none; look_up NUMBER KEY; leave
    out: NUMBER delivered POSITION; NUMBER unknown [KEY]; NUMBER refused, pending or never;
         event, joined or left, with POSITION HISTORY CHECKSUM TIME PLAYER [HEX]; given_up STANDS

Their arguments are WORLD DATA LISTEN CONTACTS AFTER HISTORY CHECKSUM. With `-` for a world they are a daemon's client.
"""

import asyncio
import os
import shutil
import sys
import zlib
from asyncio import gather, sleep
from pathlib import Path
from subprocess import PIPE

from api import BROKEN
from clients import size
from trials import busy_world, overrule, publish_keys, start_all, trial
from world import RECOVERY_S, Misfire, Peer, files_in_memory, is_settled

GAMES = Path(__file__).resolve().parent / "games"
CLONE = GAMES.parents[2]
MOST_OPEN = 20


async def build(w):
    """The command of each game, and the variables that they need."""
    built, out = w.binary.parent, w.folder / "packages"
    python, node, ffi = (built / f"libmurmuration_{name}.so" for name in ("python", "node", "ffi"))
    for file in (python, node, ffi, CLONE / "bindings/node/dist/src"):
        if not file.exists():
            raise Misfire(f"{file} is missing; README.md says how to build the packages")
    shutil.copytree(CLONE / "bindings/python/murmuration_peer", out / "murmuration_peer")
    shutil.copy(python, out / "murmuration_peer/_native.abi3.so")
    flags = "-pthread", "-I", CLONE / "crates/ffi/include", "-L", built, "-lmurmuration_ffi"
    await w.command("cc", GAMES / "game.c", *flags, "-o", out / "game")
    await w.command("mcs", "-unsafe", f"-out:{out}/game.exe", GAMES / "Game.cs", *CLONE.glob("bindings/csharp/Runtime/*.cs"))
    commands = dict(c=[out / "game"], csharp=["mono", out / "game.exe"], node=["node", GAMES / "game.mjs"])
    commands["python"] = [sys.executable, GAMES / "game.py"]
    return commands, dict(LD_LIBRARY_PATH=str(built), PYTHONPATH=str(out), MURMURATION_NATIVE=str(node))


class Game(Peer):
    """A game with a peer inside it, or the client of a `daemon`. Its saved place outlives every fault."""

    def __init__(self, w, number, name, command, env, daemon=None):
        super().__init__(w, number)
        self.w, self.name, self.command, self.env, self.daemon = w, name, command, env, daemon
        self.place, self.stands, self.open, self.calls = (0, 0, 0), None, {}, set()

    async def start(self):
        w, data = self.w, (self.daemon or self).dir
        self.id = self.id or (await w.cli("id", "--data", data))[1]
        self.run, self.may_exit = self.run + 1, False
        contacts = " ".join(it.contact for it in w.peers)
        words = [*self.command, "-" if self.daemon else w.file, data, f"{self.host}:7700", contacts, *self.place]
        with open(w.logs / f"{self.name}.log", "a") as log:
            print(f"--- run {self.run}, at {w.now()} s", file=log, flush=True)
            options = dict(stdin=PIPE, stdout=PIPE, stderr=log, env=os.environ | self.env)
            self.process = await asyncio.create_subprocess_exec(*map(str, words), **options)
        w.write("start", peer=self.name, run=self.run, id=self.id, found=False)
        w.spawn(w.mourn(self, self.process, self.run))
        self.listening = w.spawn(self.listen())
        w.mend("down", [self])
        self.up.set()

    async def listen(self):
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            kind, *words = line.decode().split()
            if kind.isdigit():
                self.open.pop(int(kind)).set_result(words)
            elif kind == "given_up":
                self.stands = int(words[0])
            else:
                position, history, checksum, time_ms = map(int, words[:4])
                self.place, crc = (position, history, checksum), zlib.crc32(bytes.fromhex("".join(words[5:])))
                row = dict(position=position, history=history, checksum=checksum, time_ms=time_ms, player=words[4])
                self.w.write("game_item", peer=self.name, type=kind, crc=crc, **row)
        self.up.clear()
        while self.open:
            self.open.popitem()[1].set_result(["unknown"])

    async def ask(self, verb, message, key):
        """One call. Returns its outcome, and the key of one that is unknown if the game names it."""
        await self.up.wait()
        w, number = self.w, next(self.w.clients.numbers)
        began, self.open[number] = w.now(), (answer := asyncio.Future())
        payload = message.payload.hex() if verb == "publish" else ""
        self.process.stdin.write(f"{verb} {number} {key} {payload}".strip().encode() + b"\n")
        if payload:  # For P2, P3 and P12, which ask only what may have been sent. P44 judges the answer.
            w.clients.note_call(self, self.run, began, message, BROKEN, {})
        fate, more, *_ = *await answer, None
        position = int(more) if fate == "delivered" else None
        w.write("game_call", t0=began, peer=self.name, verb=verb, tag=message.tag, fate=fate, position=position)
        return fate, more

    def message(self, dice, keyed):
        message = self.w.clients.message(self, 0, keyed)
        message.payload += dice.randbytes(max(1, size(dice) - len(message.payload)))
        return message

    async def see_through(self, dice):
        """As `Clients.publish`. A call with no key of its own is repeated with the one that the package made up."""
        message, gives_up = self.message(dice, dice.random() < 0.7), dice.random() < 0.5
        key = message.tag if message.keyed else "-"
        while key:
            fate, named = await self.ask("publish", message, key)
            if fate == "delivered":
                return message.keyed and self.receipts.append(message)
            await sleep(dice.uniform(0.05, 0.8))
            if fate == "unknown" and key == "-":
                key = named
            elif fate == "unknown" and dice.random() < 0.5:
                while (fate := (await self.ask("look_up", message, key))[0]) == "pending":
                    await sleep(0.4)
                if fate == "delivered" or (fate == "never" and gives_up):
                    return
            elif fate == "refused" and gives_up:
                return

    def launch(self, job):
        self.calls.add(task := self.w.spawn(job))
        task.add_done_callback(self.calls.discard)

    async def rush(self):
        """Makes calls for as long as one takes, so that a fault meets some at every stage."""
        for number in range(30):
            self.launch(self.see_through(self.w.clients.dice(self.name, len(self.receipts), number)))
            await sleep(0.01)

    async def play(self):
        dice = self.w.clients.dice("game", self.name)
        while await self.up.wait():
            await sleep(dice.expovariate(8))
            if len(self.calls) >= MOST_OPEN:
                continue
            if self.receipts and dice.random() < 0.3:
                old = dice.choice(self.receipts[-dice.choice([3, 100]) :])
                job = self.ask(dice.choice(["publish", "look_up"]), old, old.tag)
            else:
                job = self.see_through(self.w.clients.dice(self.name, dice.random()))
            self.launch(job)

    async def owe(self, after):
        """It must now accept an event."""
        dice = self.w.clients.dice("probe")

        async def probe():
            while (await self.ask("publish", self.message(dice, False), "-"))[0] != "delivered":
                await sleep(0.2)

        is_paid = bool((await asyncio.wait([self.w.spawn(probe())], timeout=RECOVERY_S))[0])
        expect(self.w, f"{self.name} accepted an event within {RECOVERY_S} s of {after}", is_paid, True)
        if self.is_running and not self.daemon:
            self.watermarks |= files_in_memory(self.process.pid)
            self.w.watermarks |= self.watermarks

    async def leave(self):
        w, began, self.may_exit = self.w, self.w.now(), True
        w.strike("down", [self], "leave")
        self.up.clear()
        self.process.stdin.write(b"leave\n")
        await w.until(lambda: not self.is_running, 30)
        w.write("leave", peer=self.name, t0=began, code=self.process.returncode)
        await w.kill(self)


def expect(w, what, got, want):
    w.write("asked", promise="P44", what=what, got=got, want=want)


async def hurt(w, game, kind, away):
    """A fault of the game's peer. A client goes on running."""
    peer = game.daemon or game
    copy = await w.backup(peer) if kind in ("restore", "rollback") else None
    await sleep(1.5 if copy else 0)
    await game.rush()
    if kind == "pause":
        await w.pause([peer], away)
    elif kind == "cut":
        await w.cut([peer], chain=peer.name)
        await sleep(away)
        await w.heal(peer.name)
        w.mend(peer.name, [peer])
    else:
        await (w.kill(peer) if kind != "leave" else w.leave(peer) if game.daemon else game.leave())
        if copy:
            (w.restore if kind == "restore" else w.roll_back)(peer, copy)
            w.reboot(peer)
        await gather(sleep(away), *([] if game.daemon else [game.listening]))
        await (w.start(peer) if game.daemon else game.start())
    await game.owe(f"a fault ({kind}, {away:.1f} s)")


@trial(cores=2, seconds=240)
async def packages(w):
    """Games in C, C#, Node.js and Python, and two clients, each suffer six faults, a blackout and a recovery."""
    commands, env = await build(w)
    daemons = await busy_world(w, 3, "--presence", rate=10, snapshot_every=None)
    hosts = [Game(w, 50 + number, name, it, env) for number, (name, it) in enumerate(commands.items())]
    games = list(hosts)
    for name, daemon in zip(("node", "python"), daemons[1:]):
        games.append(Game(w, 60, f"{name}_client", commands[name], env, daemon))
    has_seats = lambda: all(is_settled(it.status, 7, 7) for it in daemons)

    await gather(*(game.start() for game in games))
    players = [w.spawn(game.play()) for game in games]
    await gather(*(game.owe("its start") for game in games))
    for kind in w.dice.sample("kill pause cut leave restore rollback".split(), 6):
        await w.until(has_seats, 20)
        order = w.dice.sample(games, 6)
        for pair in zip(order[:3], order[3:]):
            await gather(*(hurt(w, game, kind, w.dice.choice([0.3, 1, 3, 6, 12])) for game in pair))

    await gather(*(game.rush() for game in games))
    await w.kill(*daemons, *games)
    w.reboot(*daemons, *hosts)
    await gather(*(game.listening for game in games))
    await gather(start_all(w, daemons), *(game.start() for game in games))
    await gather(*(game.owe("a power cut") for game in games))
    await sleep(5)

    for task in players:
        task.cancel()
    w.clients.stop_load()
    await w.until(lambda: not any(game.calls for game in games), 75)
    await publish_keys(w, daemons[0], 1)
    end = (await w.clients.status(daemons[0]))["position"]
    await w.until(lambda: all(game.place[0] >= end for game in games), 4)
    for game in games:
        expect(w, f"the calls that {game.name} left open", len(game.calls), 0)
        expect(w, f"the position of {game.name} after 40 rounds", min(game.place[0], end), end)

    await w.require("all have seats", has_seats)
    stands = await overrule(w, daemons, 1)
    await w.heal()
    await w.until(lambda: all(game.stands is not None for game in games), RECOVERY_S)
    for game in games:
        expect(w, f"what {game.name} was told stands", game.stands, stands)
    await w.kill(*games)
