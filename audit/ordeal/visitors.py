"""Trials of clients, which are no members, and their checks. `games/visitor.rs` is one, and speaks these lines:

in:  NUMBER KEY TOPIC TEXT, where the key `-` is none
out: its key; NUMBER delivered POSITION; NUMBER unknown; NUMBER refused; given_up STANDS;
     event, presence or gap, with PLACE POSITION TIME, and then ID HEX, PLAYER or AFTER
"""

import asyncio
import zlib
from asyncio import gather, sleep
from collections.abc import Iterator
from itertools import pairwise
from subprocess import PIPE
from typing import Any

from api import BROKEN
from checks import at, direct, promise
from facts import Facts, group
from plants import first, insert, plant
from trials import busy_world, harry, mend_overruled, overrule, start_all, trial
from world import RECOVERY_S, Misfire, Peer, World

Row = dict[str, Any]
MOST_OPEN = 30


class Visitor(Peer):
    """A client's process. Its game keeps each place, so that it can go back after a recovery."""

    def __init__(self, w: World, number: int, link: str, way: str, takes: str) -> None:
        super().__init__(w, number)
        self.w, self.name, self.topic = w, f"v{number}", "ore" if takes == "-" else takes
        self.words = [str(w.binary.parent / "examples/visitor"), link, str(number), way, takes]
        self.places: list[tuple[int, str]] = []
        self.open: dict[int, asyncio.Future[list[str]]] = {}
        self.process: Any = None
        w.write("visitor", peer=self.name, takes=takes, topic=self.topic)

    async def start(self) -> None:
        w, place = self.w, [it for _, it in self.places[-1:]]
        self.run, self.may_exit = self.run + 1, False
        with open(w.logs / f"{self.name}.log", "a") as log:  # noqa: ASYNC230, since the child needs a real file
            print(f"--- run {self.run}, at {w.now()} s", file=log, flush=True)
            process = await asyncio.create_subprocess_exec(*self.words, *place, stdin=PIPE, stdout=PIPE, stderr=log)
        self.process = process
        key = (await self.process.stdout.readline()).decode().strip()
        w.write("start", peer=self.name, run=self.run, id=key, found=False)
        self.listening = w.spawn(self.listen())
        self.up.set()

    async def listen(self) -> None:
        stands = None
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            kind, *words = line.decode().split()
            if kind.isdigit():
                self.open.pop(int(kind)).set_result(words)
            elif kind == "given_up":
                stands = int(words[0])
                self.places = [it for it in self.places if it[0] <= stands]
                self.w.write("visitor_item", peer=self.name, type=kind, position=stands)
            else:
                self.places.append((int(words[1]), words[0]))
                crc = zlib.crc32(bytes.fromhex("".join(words[4:])))
                row = {"position": int(words[1]), "time_ms": int(words[2]), "name": words[3], "crc": crc}
                self.w.write("visitor_item", peer=self.name, type=kind, **row)
        self.up.clear()
        while self.open:
            self.open.popitem()[1].set_result(["unknown"])
        if not self.may_exit:
            expect(self.w, f"{self.name} stopped only for a recovery", stands is not None)
            if stands is not None:
                await self.start()

    async def kill(self) -> None:
        await self.up.wait()
        self.may_exit = True
        self.up.clear()
        self.process.kill()
        await self.listening

    async def publish(self, size: int, is_keyed: bool) -> bool:
        """One event, which is retried for as long as it has a key and is unknown. Returns whether it was accepted."""
        w, fate = self.w, None
        message = w.clients.message(self, size, is_keyed)
        while fate is None or (is_keyed and fate == "unknown"):
            await self.up.wait()
            number, began, run = next(w.clients.numbers), w.now(), self.run
            answer = self.open[number] = asyncio.Future()
            call = f"{number} {message.tag if is_keyed else '-'} {self.topic} "
            self.process.stdin.write(call.encode() + message.payload + b"\n")
            w.clients.note_call(self, run, began, message, BROKEN, {})  # For P2, P3 and P12.
            fate, *more = await answer
            row = {"t0": began, "peer": self.name, "run": run, "number": number, "tag": message.tag}
            w.write("visitor_call", **row, fate=fate, position=int(more[0]) if more else None)
        return fate == "delivered"

    async def play(self) -> None:
        dice = self.w.clients.dice("visitor", self.name)
        while await self.up.wait():
            if len(self.open) < MOST_OPEN:
                self.w.spawn(self.publish(dice.choice([40] * 20 + [1500, 16384]), dice.random() < 0.4))
            await sleep(dice.expovariate(5))

    async def suffer(self, end: float) -> None:
        dice = self.w.clients.dice("suffering", self.name)
        while self.w.now() < end:
            await sleep(dice.uniform(3, 15))
            away = dice.choice([0.2, 1, 4, 12])
            if dice.random() < 0.5:
                await self.w.pause([self], away)
            else:
                await self.kill()
                await sleep(away)
                await self.start()

    async def owe(self, after: str) -> None:
        """It must now have an event accepted, and so have read all before that."""

        async def probe() -> None:
            while not await self.publish(40, False):
                await sleep(0.2)

        done, _ = await asyncio.wait([self.w.spawn(probe())], timeout=RECOVERY_S)
        expect(self.w, f"{self.name} had an event accepted within {RECOVERY_S} s of {after}", bool(done))


def expect(w: World, what: str, holds: bool) -> None:
    w.write("asked", promise="P60", what=what, got=holds, want=True)


async def visited_world(
    w: World, count: int, *flags: str, snapshot_every: int = 250
) -> tuple[list[Peer], list[Visitor]]:
    """Every member is a gateway. Two clients take the whole stream, and three a topic."""
    if not (w.binary.parent / "examples/visitor").exists():
        raise Misfire("the example `visitor` is missing; README.md says how to build it")
    for _ in range(count):
        await w.add("--gateway")
    peers = await busy_world(w, count, "--presence", *flags, rate=10, snapshot_every=snapshot_every)
    link = (await w.cli("status", "--data", peers[0].dir, "--link"))[1]
    kinds = [("udp", "-"), ("tcp", "-"), ("udp", "ore"), ("tcp", "ore"), ("udp", "wool")]
    everyone = [Visitor(w, 50 + number, link, *kind) for number, kind in enumerate(kinds)]
    for visitor in everyone:
        await visitor.start()
        w.clients.loads.append(w.spawn(visitor.play()))
    await gather(*(it.owe("its start") for it in everyone))
    return peers, everyone


async def visitors(w: World) -> None:
    """Five clients are killed and paused, while their gateways suffer faults in turn, and then a blackout."""
    peers, everyone = await visited_world(w, 5)
    await gather(harry(w, peers, 70, at_once=1), *(it.suffer(w.now() + 70) for it in everyone))
    await w.settle("P30", "the storm")
    await gather(*(it.owe("the storm") for it in everyone))
    await w.kill(*peers)
    await sleep(w.dice.choice([1, 12]))
    await start_all(w, peers)
    await gather(*(it.owe("a blackout") for it in everyone))


async def visitors_overruled(w: World) -> None:
    """The owner gives up events that clients have read, twice. Two clients sleep through both recoveries."""
    peers, everyone = await visited_world(w, 3)
    sleepers, awake = everyone[1:3], [everyone[0], *everyone[3:]]
    for turn in range(2):
        overruling = w.spawn(overrule(w, peers, 10))
        await sleep(9)
        await gather(*(it.kill() for it in sleepers if turn == 0))
        await overruling
        await w.heal()
        await w.owe_state("P32", "the cut healed", peers[1:], "diverged")
        await mend_overruled(w, peers[0], peers[1:])
        await w.settle("P32", "the repairs")
        await gather(*(it.owe("a recovery") for it in awake))
        await sleep(10)
    await gather(*(it.start() for it in sleepers))
    await gather(*(it.owe("two recoveries") for it in everyone))


def steps(items: list[Row]) -> Iterator[tuple[Row | None, Row]]:
    """Each item of a client, with the last before it that it has not been told to undo."""
    kept: list[Row] = []
    for item in items:
        if item["type"] == "given_up":
            kept = [it for it in kept if it["position"] <= item["position"]]
        else:
            yield kept[-1] if kept else None, item
            kept.append(item)


def same_stream(f: Facts) -> Iterator[str]:
    topics = {it["peer"]: it["topic"] for it in f["visitor"]}

    def is_in(history: int, item: Row) -> bool:
        true = f.at(history, item["position"]) or {}
        theirs = true.get("id", true.get("peer")), true.get("crc", 0), true.get("time_ms")
        return item["type"] == "gap" or theirs == (item["name"], item["crc"], item["time_ms"])

    def skips(history: int, takes: str, between: range) -> bool:
        tags = ((f.at(history, position) or {}).get("tag", "") for position in between)
        return any(takes in ("-", topics.get(tag.partition("-")[0])) for tag in tags)

    ends = {history: f.last_position(history) for history in f.histories}
    for peer, items in group(f["visitor_item"], "peer").items():
        takes = first(f["visitor"], peer=peer)["takes"]
        for before, item in steps(items):
            after, position = before["position"] if before else 0, item["position"]
            own = [it for it in f.histories if is_in(it, item)]
            shared = [it for it in own if not before or is_in(it, before)]
            between = range(after + 1, int(item["name"]) + 1 if item["type"] == "gap" else position)
            # The last of a history may have had no other reader.
            if not own and position <= min(ends.values()):
                yield f"{at(item)} gave another item at position {position} than any member"
            elif own and not shared:
                yield f"{at(item)} gave position {position} on top of {after} of another history, and was not told"
            elif shared and all(skips(it, takes, between) for it in shared):
                yield f"{at(item)} skipped items between positions {after} and {position}"
            elif position <= after:
                yield f"{at(item)} gave position {position} after {after}"


def true_answers(f: Facts) -> Iterator[str]:
    tries = group(f["visitor_call"], "tag")
    for tag, calls in tries.items():
        if all(it["fate"] == "refused" for it in calls) and f.events.get(tag):
            yield f"{at(calls[0])} refused {tag}, which was delivered"
        for call in (it for it in calls if it["fate"] == "delivered"):
            there = [f.at(history, call["position"]) for history in f.histories]
            if all(it and it.get("tag") != tag for it in there):
                yield f"{at(call)} said that {tag} is at {call['position']}, and it is not"
    at_once = sorted((it for it, *_ in tries.values() if it["fate"] == "delivered"), key=lambda it: it["number"])
    for calls in group(at_once, lambda it: (it["peer"], it["run"])).values():
        for earlier, later in pairwise(calls):
            if later["position"] <= earlier["position"]:
                yield f"{at(later)} had {later['tag']} delivered before {earlier['tag']}"


def served(f: Facts) -> Iterator[str]:
    yield from direct(f, "P60")


def tenth_of_a_topic(f: Facts) -> Row:
    peer = first(f["visitor"], takes="ore")["peer"]
    items: list[Row] = [it for it in f["visitor_item"] if it["peer"] == peer]
    return items[10]


def a_client_skips(f: Facts, rows: list[Row]) -> None:
    rows.remove(tenth_of_a_topic(f))


def a_client_repeats(f: Facts, rows: list[Row]) -> None:
    insert(rows, tenth_of_a_topic(f), dict(tenth_of_a_topic(f)))


def a_client_alters(f: Facts, rows: list[Row]) -> None:
    tenth_of_a_topic(f)["crc"] += 1


def a_client_is_told_to_undo_too_little(f: Facts, rows: list[Row]) -> None:
    first(f["visitor_item"], type="given_up")["position"] += 50


def a_client_refuses_falsely(f: Facts, rows: list[Row]) -> None:
    first(f["visitor_call"], fate="delivered")["fate"] = "refused"


def a_client_names_a_false_place(f: Facts, rows: list[Row]) -> None:
    first(f["visitor_call"], fate="delivered")["position"] += 1


def a_client_is_not_served(f: Facts, rows: list[Row]) -> None:
    first(f["asked"], promise="P60", got=True)["got"] = False


trial(cores=2, seconds=140)(visitors)
trial(cores=1, seconds=130)(visitors_overruled)
promise(58, "a client has the members' stream")(same_stream)
promise(59, "a client's answers are true, and in order")(true_answers)
promise(60, "a client is served again")(served)
for spoil in (a_client_skips, a_client_repeats, a_client_alters, a_client_is_told_to_undo_too_little):
    plant("P58")(spoil)
for spoil in (a_client_refuses_falsely, a_client_names_a_false_place):
    plant("P59")(spoil)
plant("P60")(a_client_is_not_served)
