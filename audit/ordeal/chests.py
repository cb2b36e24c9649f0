"""A trial of a game's random numbers while their dealers fail, with its own check and plants."""

from asyncio import gather, sleep
from collections.abc import Iterator
from typing import Any

from api import BROKEN
from checks import at, direct, promise
from facts import Facts, group
from packages import GAMES
from plants import plant, wrong_answer
from power import reboots_lose_writes
from seats import arrive
from trials import busy_world, harry, kill_at_receipt, start_all, trial
from visitors import Row
from world import RECOVERY_S, World


class Vault:
    """Everyone who opens chests through the daemons, and looks at the prizes."""

    def __init__(self, w: World) -> None:
        self.w = w
        self.opened: set[str] = set()
        self.seen: dict[str, dict[str, list[float]]] = {}

    def attend(self, peers: list[Any]) -> None:
        for peer in peers:
            self.w.clients.keep(self.play(peer))
            self.w.spawn(self.watch(peer))

    async def play(self, peer: Any) -> None:
        clients = self.w.clients
        dice = clients.dice("chests", peer.name)
        while await peer.up.wait():
            move = clients.message(peer, keyed=False)
            move.payload = f'["add","{move.tag}"]'.encode()
            began, run, status, answer = self.w.now(), peer.run, BROKEN, {}
            try:
                reply = await peer.api.request("POST", "/v1/moves", move.payload)
                status, answer = reply.status, reply.json
            finally:
                clients.note_call(peer, run, began, move, status, answer)
            self.opened |= {move.tag} if answer.get("ok") else set()
            await sleep(dice.expovariate(1.5))

    async def watch(self, peer: Any) -> None:
        """Records each prize that is new to this peer's last state, or differs from it."""
        while await peer.up.wait():
            if (reply := await peer.api.request("GET", "/v1/state")).status == 200:
                prizes, last = reply.json["value"]["prizes"], self.seen.get(peer.name, {})
                for tag in (it for it in prizes if prizes[it] != last.get(it)):
                    self.w.write("prize", peer=peer.name, tag=tag, numbers=prizes[tag])
                self.seen[peer.name] = prizes
            await sleep(0.3)

    async def owe(self, after: str) -> None:
        w = self.w
        await w.settle("P30", after)
        due = set(self.opened)
        lacking = lambda: [it.name for it in w.running if due - self.seen.get(it.name, {}).keys()]
        await w.until(lambda: not lacking(), RECOVERY_S)
        w.expect("P71", f"who lacks prizes of {len(due)} chests after {after}", lacking(), [])


async def chests(w: World) -> None:
    """Players open chests while dealers suffer faults, lose power all at once, die for good and are all replaced."""
    await reboots_lose_writes(w)
    await w.cli("game", "build", GAMES / "chests.js", "--out", module := w.folder / "chests.wasm")
    peers, vault = await busy_world(w, 6, "--game", str(module), rate=10, snapshot_every=0), Vault(w)
    vault.attend(peers)
    await harry(w, peers, 50, at_once=1)
    await vault.owe("the storm")
    await kill_at_receipt(w, peers)
    w.reboot(*peers)
    await start_all(w, peers)
    await vault.owe("a power cut")
    await kill_at_receipt(w, w.dice.sample(peers, 2))
    await vault.owe("two of six died")
    old = w.running
    vault.attend(await arrive(w, 3))
    await vault.owe("three came")
    await gather(*map(w.leave, old))
    await sleep(5)
    await vault.owe("all the first members had gone")


def one_prize(f: Facts) -> Iterator[str]:
    for tag, rows in group(f["prize"], "tag").items():
        for row in [it for it in rows if len(it["numbers"]) != 1 or it["numbers"] != rows[0]["numbers"]][:1]:
            yield f"{at(row)} had the numbers {row['numbers']} for {tag}, and {at(rows[0])} had {rows[0]['numbers']}"
    for number, rows in group(f["prize"], lambda it: it["numbers"][0]).items():
        if len(tags := {it["tag"] for it in rows}) > 1:
            yield f"the chests {sorted(tags)} all got {number}"
    yield from direct(f, "P71")


def a_prize_differs(f: Facts, rows: list[Row]) -> None:
    rows.append(f["prize"][0] | {"numbers": [2.0]})


def a_draw_is_used_twice(f: Facts, rows: list[Row]) -> None:
    rows.append(f["prize"][0] | {"tag": "another"})


def a_draw_comes_unasked(f: Facts, rows: list[Row]) -> None:
    rows.append(next(it for it in f["item"] if it.get("tag", "").startswith("draw ")) | {"t": 0.5})


plant("P3")(a_draw_comes_unasked)
trial(cores=2, seconds=200)(chests)
promise(71, "a draw has one result, and comes whatever becomes of its dealers")(one_prize)
for spoil in (a_prize_differs, a_draw_is_used_twice):
    plant("P71")(spoil)
wrong_answer("P71")
