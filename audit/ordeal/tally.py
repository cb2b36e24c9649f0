"""The checks and plants of `modules.py`. They play the recorded stream on a model of `games/tally.js`, and compare."""

import heapq
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby, pairwise
from typing import Any

from checks import at, direct, promise
from facts import Facts, group
from plants import first, plant
from visitors import Row


@dataclass
class Model:
    """The game, as the stream of events alone decides it."""

    version: int = 1
    states: list[Row] = field(default_factory=lambda: [{"count": 0, "digest": 0, "rows": {}}])
    """The state after each rule that was taken."""
    counts: dict[int, range] = field(default_factory=dict)
    """Those that it goes through at each position, as timers fire."""
    turns: list[tuple[int, str, bool]] = field(default_factory=list)
    patches: dict[int, int] = field(default_factory=dict)
    """The version in force after each activation's position."""
    timers: list[tuple[int, int, str]] = field(default_factory=list)

    def ring(self, tag: str, now: int) -> Row:
        last = self.states[-1]
        digest, rows = last["digest"], dict(last["rows"])
        for letter in f"{tag} {now} {self.version}":
            digest = (digest * 33 + ord(letter)) % 4294967291
        rows[str(digest % 41)] = tag
        if digest % 5 == 0:
            del rows[str(digest % 41)]
        return {"count": last["count"] + 1, "digest": digest, "rows": rows}

    def has(self, state: Row) -> bool:
        count = state["value"]["count"]
        return count in self.counts.get(state["position"], ()) and state["value"] == self.states[count]

    def wait(self, now: float) -> None:
        while self.timers and self.timers[0][0] <= now:
            due, _, tag = heapq.heappop(self.timers)
            self.states.append(self.ring(tag, due))

    def add(self, event: Row) -> None:
        state = self.ring(event["tag"], event["time_ms"])
        is_taken = state["digest"] % 7 != 0 and state["digest"] % 31 != 0
        self.turns.append((event["position"], event["tag"], is_taken))
        if is_taken:
            self.states.append(state)
            heapq.heappush(self.timers, (event["time_ms"] + 1 + state["digest"] % 3000, state["count"], event["tag"]))

    def patch(self, event: Row, version: int) -> None:
        if version > self.version:
            self.version = version
            self.states.append(self.ring("patch", event["time_ms"]))
        self.patches[event["position"]] = self.version


def model_of(f: Facts, history: int) -> Model:
    model, position, since = Model(), 0, 0
    while event := f["state"] and f.at(history, position + 1):
        model.wait(event["time_ms"])
        model.counts[position] = range(since, len(model.states))
        if event.get("is_move"):
            model.add(event)
        elif "move" in event:
            tried = (it for it in f["move_tried"] if it["id"] == event["broadcaster"] and it["t"] < event["t"])
            model.patch(event, max((it["version"] for it in tried), default=0))
        position, since = position + 1, len(model.states) - 1
    model.wait(float("inf"))
    model.counts[position] = range(since, len(model.states))
    return model


def models_of(f: Facts) -> dict[int, Model]:
    return {history: model_of(f, history) for history in f.histories}


def true_states(f: Facts) -> Iterator[str]:
    models = models_of(f)
    for row in f["state"]:
        if not any(models[it].has(row) for it in f.histories_of(row)):
            yield f"{at(row)} gave a state for position {row['position']} that the stream does not lead to"
    for (position, _), rows in group(f["state"], lambda it: (it["position"], it["value"]["digest"])).items():
        if len({it["hash"] for it in rows}) > 1:
            yield f"one state at position {position} has several hashes"
    for row in f["patched"]:
        if all(it.patches.get(row["position"]) != row["version"] for it in models.values()):
            yield f"{at(row)} confirmed version {row['version']} at position {row['position']}, which is no such patch"
    yield from direct(f, "P65")


def true_outcomes(f: Facts) -> Iterator[str]:
    """P2, P9, P11 and P12 judge these calls too, as they do any event's."""
    turns = {turn for it in models_of(f).values() for turn in it.turns}
    answered = [it for it in f.receipts if it.get("is_move")]
    for call in answered:
        # Only a repeated call may come too late for its outcome.
        is_forgotten = call["ok"] is None and f.calls[call["tag"]][0] is not call
        if not is_forgotten and (call["position"], call["tag"], call["ok"]) not in turns:
            yield f"{at(call)} gave {call['tag']} the false outcome {call['ok']}"
    for peer, rows in group(answered + f["state"], "peer").items():
        moments = sorted(
            [(it["t"], 1, index) for index, it in enumerate(rows)]
            + [(it["t0"], 0, index) for index, it in enumerate(rows)]
        )
        shown = None
        for _, has_ended, index in moments:
            row = rows[index]
            if shown and shown["run"] != row["run"] and f.disk_faults(peer, shown["t0"], row["t"]):
                shown = None
            if has_ended and (not shown or row["position"] > shown["position"]):
                shown = row
            elif not has_ended and shown and row["k"] == "state" and row["position"] < shown["position"]:
                yield f"{at(row)} gave the state at position {row['position']}, having shown {shown['position']}"


def is_add(news: Row) -> bool:
    return news["type"] == "move" and isinstance(news["value"], list)


def may_lack(f: Facts, gap: Row) -> bool:
    """Whether its peer has lost a disk or has skipped events, or the owner has given events up."""
    witnessed = (
        f.items[it["reading"]] for it in f["reading"] if (it["peer"], it["reader"]) == (gap["peer"], "witness")
    )
    has_skipped = any(it.get("reason") == "lost" for items in witnessed for it in items)
    had = max(
        (it["position"] or 0 for it in f["news"] if it["reader"] == gap["reader"] and it["t"] < gap["t"]), default=0
    )
    leaps = (it["unfetched"] for it in f.statuses.get(gap["peer"], []) if it["t0"] < gap["t"] + 1)
    has_leapt = any(it and had <= it["through"] for it in leaps)
    return (
        has_skipped
        or has_leapt
        or any(it["t0"] < gap["t"] for it in f.recoveries.values())
        or bool(f.disk_faults(gap["peer"], 0, gap["t"]))
    )


def faults_of(model: Model, stretch: list[Row], is_first: bool) -> Iterator[str]:
    """What keeps some news with no gap in it from being a part of the model's."""
    told = [(it["count"], it["digest"]) for it in model.states[1:]]
    places: dict[str, dict[Any, int]] = {
        "told": {it: index for index, it in enumerate(told)},
        "move": {it: index for index, it in enumerate(model.turns)},
    }
    last = dict.fromkeys(places, -1) if is_first else {}
    for news in (it for it in stretch if it["type"] == "told" or is_add(it)):
        kind, whom = news["type"], f"{at(news)} gave the exporter {news['reader']}"
        said = tuple(news["value"]) if kind == "told" else (news["position"], news["value"][1], news["ok"])
        if (index := places[kind].get(said)) is None:
            yield f"{whom} news that never was: {said}"
            continue
        if index != last.get(kind, index - 1) + 1:
            yield f"{whom} `{kind}` number {index} after number {last[kind]}"
        last[kind] = index


def whole_news(f: Facts) -> Iterator[str]:
    models = models_of(f).values()
    followers = defaultdict(set)
    for reader, rows in group(f["news"], "reader").items():
        for is_gap, stretch in ((key, list(it)) for key, it in groupby(rows, lambda it: it["type"] == "gap")):
            if not is_gap:
                yield from min((list(faults_of(it, stretch, stretch[0] is rows[0])) for it in models), key=len)
                for before, news in pairwise(stretch):
                    followers[before["cursor"]].add(news["cursor"])
            elif not may_lack(f, stretch[0]):
                yield f"{at(stretch[0])} told the exporter {reader} of a gap, though it had all events and its disk"
        for cursor, repeats in group(rows, "cursor").items():
            if cursor and len(repeats) > 1:
                yield f"{at(repeats[1])} gave the exporter {reader} the cursor {cursor} twice"
    for cursor in (it for it, later in followers.items() if len(later) > len(models)):
        yield f"peers differ in the news that follows {cursor}"
    yield from direct(f, "P67")


def late_state(f: Facts) -> Row:
    row: Row = next(it for it in reversed(f["state"]) if it["value"]["rows"])
    return row


def a_row_is_missing(f: Facts, _: list[Row]) -> None:
    row = late_state(f)
    row["value"] = row["value"] | {"rows": dict(list(row["value"]["rows"].items())[1:])}


def a_state_is_of_another_position(f: Facts, _: list[Row]) -> None:
    late_state(f)["position"] //= 2


def a_hash_differs(f: Facts, rows: list[Row]) -> None:
    rows.append(late_state(f) | {"hash": "00"})


def a_patch_is_elsewhere(f: Facts, _: list[Row]) -> None:
    f["patched"][0]["position"] += 1


def a_game_stays_behind(f: Facts, _: list[Row]) -> None:
    first(f["asked"], promise="P65", got=True)["got"] = False


def a_refused_move_is_called_taken(f: Facts, _: list[Row]) -> None:
    first(f.receipts, is_move=True, ok=False)["ok"] = True


def a_state_lacks_an_answered_move(f: Facts, rows: list[Row]) -> None:
    call = first(reversed(f.receipts), is_move=True)
    rows.append(
        first(f["state"], peer=call["peer"]) | {"t0": call["t"] + 0.001, "t": call["t"] + 0.002, "run": call["run"]}
    )


def a_retried_move_has_two_turns(f: Facts, rows: list[Row]) -> None:
    event = next(it for it in f["item"] if it.get("is_move") and f.calls[it["tag"]][0]["keyed"])
    rows.append(event | {"position": 10**9, "id": event["id"] + "0"})


def news_is_skipped(f: Facts, rows: list[Row]) -> None:
    rows.remove(first(f["news"], type="told"))


def news_comes_twice(f: Facts, rows: list[Row]) -> None:
    rows.append(first(f["news"], type="move", ok=True))


def news_is_made_up(f: Facts, _: list[Row]) -> None:
    first(f["news"], type="told")["value"] = [1, -1]


def a_gap_has_no_cause(f: Facts, rows: list[Row]) -> None:
    gap = f["news"][0] | {"type": "gap", "cursor": None}
    rows.append(next(it for it in [gap] if not may_lack(f, it)))


promise(65, "every daemon's game has the state that the stream leads to")(true_states)
promise(66, "a move over HTTP has a true outcome, and the state includes it")(true_outcomes)
promise(67, "an exporter gets all news once")(whole_news)
for number, spoils in {
    "P65": (
        a_row_is_missing,
        a_state_is_of_another_position,
        a_hash_differs,
        a_patch_is_elsewhere,
        a_game_stays_behind,
    ),
    "P66": (a_refused_move_is_called_taken, a_state_lacks_an_answered_move),
    "P12": (a_retried_move_has_two_turns,),
    "P67": (news_is_skipped, news_comes_twice, news_is_made_up, a_gap_has_no_cause),
}.items():
    for spoil in spoils:
        plant(number)(spoil)
