"""Trials of daemons that run a world's rules: moves over HTTP, reads of the state, patches and exporters of the news."""

import base64
import json
import random
from asyncio import gather, sleep, timeout
from contextlib import suppress
from typing import Any

from api import BROKEN, UNSENT
from clients import UNKNOWN, Message
from packages import GAMES, build
from sessions import PLAY_S, Player
from trials import busy_world, harry, mend_overruled, outlast_retention, overrule, start_all, trial, without
from visitors import Row
from world import RECOVERY_S, Misfire, World

MOST_OPEN = 30


class Table:
    """Everyone who plays the game of `tally.js` through the daemons, or watches it."""

    def __init__(self, w: World) -> None:
        self.w, self.version = w, 1
        self.told: dict[str, int] = {}
        """The last count that each exporter has had."""
        self.had_gaps: set[str] = set()

    async def build(self) -> str:
        source, module = (self.w.folder / f"tally{self.version}.{it}" for it in ("js", "wasm"))
        source.write_text((GAMES / "tally.js").read_text().replace("version = 1", f"version = {self.version}"))
        await self.w.cli("game", "build", source, "--out", module)
        return str(module)

    async def open(self, count: int, **settings: Any) -> list[Any]:
        w = self.w
        peers: list[Any] = await busy_world(
            w, count, "--game", await self.build(), rate=5, snapshot_every=0, **settings
        )
        for rank, peer in enumerate(peers, 1):
            w.clients.keep(self.play(peer, 12 / rank))
            self.watch(peer)
        w.spawn(self.export("roamer", peers))
        return peers

    def watch(self, peer: Any) -> None:
        self.w.spawn(self.poll(peer))
        self.w.spawn(self.export(peer.name, [peer]))

    async def play(self, peer: Any, rate: float) -> None:
        clients = self.w.clients
        made: list[Message] = []
        dice = clients.dice("moves", peer.name)
        while await peer.up.wait():
            await sleep(dice.expovariate(rate))
            if sum(it is peer for it in clients.publishers.values()) > MOST_OPEN:
                continue
            # Some are repeated long afterwards, as by a game that crashed before it had saved the outcome.
            if made and dice.random() < 0.15:
                move = dice.choice(made[-200:])
            else:
                move = clients.message(peer, keyed=dice.random() < 0.8)
                move.payload = f'["add","{move.tag}"]'.encode()
                made += [move] * move.keyed
            clients.launch(peer, self.see_through(peer, move, random.Random(dice.random())))

    async def see_through(self, peer: Any, move: Message, dice: random.Random) -> None:
        headers = {"Idempotency-Key": move.tag} if move.keyed else {}
        while await peer.up.wait():
            began, run, status, answer = self.w.now(), peer.run, BROKEN, {}
            try:
                reply = await peer.api.request("POST", "/v1/moves", move.payload, headers)
                status, answer = reply.status, reply.json
            finally:
                self.w.clients.note_call(peer, run, began, move, status, answer, is_move=True, ok=answer.get("ok"))
            if status == 200 and dice.random() < 0.2:
                await self.read(peer)
            if status != UNSENT and not (move.keyed and status in UNKNOWN):
                return
            await sleep(dice.uniform(0.05, 0.8))

    async def read(self, peer: Any) -> Row:
        began, run = self.w.now(), peer.run
        reply = await peer.api.request("GET", "/v1/state")
        if reply.status != 200:
            return {}
        row: Row = self.w.write("state", t0=began, peer=peer.name, run=run, **reply.json)
        return row

    async def poll(self, peer: Any) -> None:
        while await peer.up.wait():
            await self.read(peer)
            await sleep(0.15)

    async def export(self, reader: str, peers: list[Any]) -> None:
        """Follows the news from the beginning. With several peers, it moves on every few seconds."""
        w, cursor = self.w, "0"
        dice = w.clients.dice("export", reader)
        while True:
            peer = dice.choice(peers)
            stream = peer.up.is_set() and (await peer.api.open(f"/v1/news?allow_gaps=true&after={cursor}"))[1]
            if stream:
                with suppress(TimeoutError):
                    async with timeout(dice.uniform(0.2, 3) if len(peers) > 1 else None):
                        async for news in stream.items():
                            cursor = self.note(reader, peer.name, news) or cursor
                stream.close()
            await sleep(0.1)

    def note(self, reader: str, peer: str, news: Row) -> str | None:
        """Records a piece of news that every peer has alike, or a gap. Returns its cursor."""
        if "outcome" in news:
            news["ok"] = news["outcome"]["ok"]
        if "cursor" in news or news["type"] == "gap":
            fields = {name: news.get(name) for name in ("type", "cursor", "value", "position", "ok")}
            self.w.write("news", reader=reader, peer=peer, **fields)
        if news["type"] == "gap":
            self.had_gaps.add(reader)
        elif news["type"] == "told":
            self.told[reader] = news["value"][0]
        return news.get("cursor")

    async def patch(self, peers: list[Any]) -> Any:
        """Activates the next version at one daemon after another, until one confirms it. Returns that daemon."""
        w = self.w
        self.version += 1
        module = base64.b64encode((w.folder / await self.build()).read_bytes()).decode()
        key = w.file.with_name("world.owner-key").read_text()
        # The migration may delete a row.
        body = json.dumps({"module": module, "owner_key": key, "accept": ["rows"]}).encode()
        end = w.now() + RECOVERY_S
        while w.now() < end:
            if (peer := w.dice.choice(peers)).up.is_set():
                w.write("move_tried", peer=peer.name, id=peer.id, tag="", version=self.version)
                answer = (await peer.api.request("POST", "/v1/activations", body, patience=20)).json
                if answer.get("ok"):
                    w.write("patched", peer=peer.name, version=self.version, position=answer["position"])
                    return peer
            await sleep(1)
        raise Misfire(f"no daemon confirmed version {self.version}")

    async def keep_patching(self, peers: list[Any], seconds: float) -> None:
        end = self.w.now() + seconds
        while self.w.now() < end:
            await sleep(self.w.dice.uniform(3, 15))
            await self.patch(peers)

    async def owe(self, after: str) -> None:
        """Each running daemon's game must now get past the furthest peer, and each of their exporters past that state."""
        w = self.w
        position, end = max(it.status.get("position", 0) for it in w.running), w.now() + RECOVERY_S

        async def owe_at(peer: Any) -> None:
            while (state := await self.read(peer)).get("position", -1) < position and w.now() < end:
                await sleep(0.5)
            is_level = state.get("position", -1) >= position
            w.write("asked", promise="P65", what=f"{peer.name}'s game goes on after {after}", got=is_level, want=True)
            count = state.get("value", {}).get("count", 0)
            is_told = await w.until(lambda: self.told.get(peer.name, 0) >= count, 30)
            w.write("asked", promise="P67", what=f"{peer.name} gives the news after {after}", got=is_told, want=True)

        await gather(*map(owe_at, w.running))


class Exporter(Player):
    """A program with a peer inside it. The record is its database, so its cursor outlives every fault."""

    program, cursor = "exporter.py", "0"
    table: Table

    def last_argument(self) -> str:
        return self.cursor

    def note(self, w: World, kind: str, fields: Row) -> None:
        if kind == "news":
            self.cursor = self.table.note(self.name, self.name, fields) or self.cursor


async def patches(w: World) -> None:
    """The owner patches the rules again and again, while daemons and exporters suffer faults. Then all are killed at once."""
    (_, env), table = await build(w), Table(w)
    peers = await table.open(5)
    exporter = Exporter(w, 50)
    exporter.table = table
    await gather(harry(w, peers, PLAY_S, at_once=1), table.keep_patching(peers, PLAY_S), exporter.suffer(w, env))
    is_told = table.told.get(exporter.name, 0) > table.told["roamer"] / 2
    w.write("asked", promise="P67", what="the session has exported most of the news", got=is_told, want=True)
    await w.settle("P30", "the storm")
    await table.owe("the storm")
    for _ in range(3):
        await table.patch(peers)
        await w.kill(*peers)
        await start_all(w, peers)
        await sleep(w.dice.uniform(0.1, 5))
    await w.settle("P29", "three blackouts")
    await table.owe("three blackouts")


async def missed_patches(w: World) -> None:
    """Members with an intact, an old and an empty disk miss two patches, and more than anyone's log. A newcomer joins."""
    table = Table(w)
    peers = await table.open(7, lasting=3, retention_mib=4)
    copy = await w.backup(peers[5])
    await sleep(4)
    await gather(outlast_retention(w, peers, peers[4:]), table.patch(peers[:4]))
    await table.patch(peers[:4])
    w.restore(peers[5], copy)
    w.empty(peers[6])
    await start_all(w, peers[4:])
    await w.start(newcomer := await w.add(), join=peers[:3])
    table.watch(newcomer)
    await w.settle("P30", "an absence past retention")
    await table.owe("an absence past retention")


async def lost_patcher(w: World) -> None:
    """The daemon that has just confirmed a patch dies for good, and later one that has lost its disk comes back."""
    table = Table(w)
    peers = await table.open(5)
    for has_returned in (True, False):
        await w.kill(patcher := await table.patch(peers))
        await w.owe("P27", "a crash", without(peers, patcher))
        await table.owe("the crash of the daemon that was patched")
        if has_returned:
            w.empty(patcher)
            await w.start(patcher, join=w.guides(patcher))
        await w.settle("P30", "the loss of the daemon that was patched")
        await table.owe("the loss of the daemon that was patched")


async def overruled_game(w: World) -> None:
    """The owner recovers the small side of a cut. The other side plays on and is patched, and is then repaired."""
    table = Table(w)
    peers = (await table.open(4))[::-1]  # The owner's is the least busy, so its history is the shorter.
    owner, *rest = peers
    await table.patch(peers)
    await sleep(5)
    await overrule(w, peers, 10)
    await table.patch(rest)
    await w.heal()
    await w.owe_state("P32", "the cut healed", rest, "diverged")
    await sleep(4)
    w.clients.stop_load()
    await mend_overruled(w, owner, rest)
    await w.settle("P32", "the repairs")
    is_told = await w.until(lambda: table.had_gaps >= {it.name for it in rest}, 30)
    w.write("asked", promise="P67", what="exporters of given-up news are told in a quiet world", got=is_told, want=True)
    for peer in peers:
        w.clients.keep(table.play(peer, 10))
    await table.patch(peers)
    await sleep(20)
    await table.owe("the repairs")


trial(cores=1, seconds=110)(overruled_game)
trial(cores=2, seconds=200)(patches)
trial(cores=2, seconds=130)(missed_patches)
trial(cores=1, seconds=90)(lost_patcher)
