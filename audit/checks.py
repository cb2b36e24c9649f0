"""Judges a record. Each check yields one sentence for each breach of its promise."""

from bisect import bisect_left
from collections import defaultdict
from functools import partial

from client import UNKNOWN, digest, next_state, snapshot_of
from wire import BROKEN, UNSENT
from world import grown_quorum, quorum, term

PUBLISH_TIMEOUT_S = 10
FOREVER = float("inf")


class Record:
    """A trial's entries, indexed."""

    def __init__(self, entries):
        self.entries = without_forfeits(entries)
        self.of = defaultdict(list)
        self.streams = defaultdict(list)
        for entry in self.entries:
            self.of[entry["kind"]].append(entry)
            if entry["kind"] in ("event", "gap"):
                self.streams[entry["reader"]].append(entry)
        self.whole_streams = defaultdict(list)  # with what was later forfeited
        for entry in entries:
            if entry["kind"] in ("event", "gap"):
                self.whole_streams[entry["reader"]].append(entry)
        self.opens = {entry["reader"]: entry for entry in self.of["open"]}
        answers = {entry["call"]: entry for entry in self.of["answer"]}
        self.calls = []
        self.attempts = defaultdict(list)
        for call in self.of["call"]:
            answer = answers.get(call["call"], {"status": 0, "t": FOREVER})
            self.calls.append(answer | call | {"answered": answer["t"]})
            self.attempts[call["payload"]].append(self.calls[-1])
        self.accepted = [call for call in self.calls if call["status"] == 200]
        self.history = {event["position"]: event for event in reversed(self.of["event"])}
        self.played = defaultdict(dict)  # peer -> position -> when its game got the event
        for event in self.of["event"]:
            if self.opens[event["reader"]]["role"] == "game":
                self.played[event["peer"]].setdefault(event["position"], event["t"])
        self.healthy = healthy_spans(self.entries)
        self.deadline_s = 40 * self.of["world"][0]["round_ms"] / 1000

    def is_healthy(self, peer, start, end):
        return any(since <= start and end <= until for since, until in self.healthy[peer])

    def cannot_know(self, entry):
        """Whether the audit had taken this peer's log, after everyone else had dropped that history."""
        return any(e["peer"] == entry["peer"] and e["t"] < entry["t"] for e in self.of["oblivion"])

    def owed(self):
        """An event's span runs from its first call to the deadline after its first receipt."""
        for calls in self.attempts.values():
            accepted = [call for call in calls if call["status"] == 200]
            for call in sorted(accepted, key=lambda call: call["answered"])[:1]:
                for peer in list(self.healthy):
                    if self.is_healthy(peer, calls[0]["t"], call["answered"] + self.deadline_s):
                        yield call, peer


def without_forfeits(entries):
    """An owner's recovery may lose what only the missing had, and nothing else."""
    for forfeit in [entry for entry in entries if entry["kind"] == "forfeit"]:
        gone = forfeit["peers"]
        calls = {e["call"] for e in entries if e["kind"] == "call" and e["peer"] in gone}
        entries = [
            entry
            for entry in entries
            if entry.get("position", 0) <= forfeit["after"]
            or not (entry.get("peer") in gone or entry.get("call") in calls)
        ]
    return entries


def healthy_spans(entries):
    """From each recovery until the audit next strikes that peer, whatever the peer says itself."""
    spans, since = defaultdict(list), {}
    for entry in entries:
        if entry["kind"] == "well":
            since.setdefault(entry["peer"], entry["t"])
        elif entry["kind"] == "strike":
            for peer in since.keys() & entry["peers"]:
                spans[peer].append((since.pop(peer), entry["t"]))
    for peer, start in since.items():
        spans[peer].append((start, entries[-1]["t"]))
    return spans


def is_refusal(status):
    return status != 200 and status not in UNKNOWN


def same_order(record):
    """Compares every stream with every other by ID, trusting neither positions nor timestamps."""
    orders = defaultdict(list)
    for event in record.of["event"]:
        is_game = record.opens[event["reader"]]["role"] == "game"
        orders[event["peer"], "game" if is_game else event["reader"]].append(event["id"])
    distinct = {tuple(order): name for name, order in orders.items()}
    for first, name in distinct.items():
        rank = {id: index for index, id in enumerate(first)}
        for second, other in distinct.items():
            ranks = [rank[id] for id in second if id in rank]
            if ranks != sorted(ranks):
                yield f"streams {name} and {other} order a pair differently"


def one_world(record):
    for event in record.of["event"]:
        first = record.history[event["position"]]
        if any(event[key] != first[key] for key in ("id", "timestamp", "broadcaster", "payload")):
            yield f"{event} but {first}"
    for status in record.of["status"]:
        if status["state"] == "diverged":
            yield f"{status}"


def at_most_once(record):
    """Payloads are unique, so this also catches one event that comes under two IDs."""
    seen = {}
    for position, event in sorted(record.history.items()):
        for name in (event["id"], event["payload"]):
            if seen.setdefault(name, position) != position:
                calls = record.attempts[event["payload"]]
                tries = [(c["peer"], c["t"], c["status"]) for c in calls if c["status"] != UNSENT]
                yield f"positions {seen[name]} and {position} are one event; its calls: {tries}"


def only_if_broadcast(record):
    for event in record.history.values():
        calls = record.attempts.get(event["payload"], [])
        if not any(c["t"] <= event["t"] and c["author"] in ("", event["broadcaster"]) for c in calls):
            yield f"nobody sent {event}"


def never_backwards(record):
    """Every stream rises by timestamp, with ties broken by broadcaster."""
    for items in record.streams.values():
        keys = [(e["timestamp"], e["broadcaster"]) for e in items if e["kind"] == "event"]
        for before, key in zip(keys, keys[1:]):
            if key < before:
                yield f"peer {items[0]['peer']} delivered {key} after {before}"


def no_quiet_skip(record):
    """Every connection starts where it was asked to, and has no hole that a gap does not name."""
    for reader, items in record.whole_streams.items():
        at = record.opens[reader]["after"]
        for item in items:
            if item.get("after", item.get("position", 0) - 1) != at or item.get("through", at) < at:
                yield f"after position {at} came {item}"
            at = item.get("position") or item.get("through") or at


def late_is_reported(record):
    told = {gap["peer"] for gap in record.of["gap"] if gap["reason"] == "late" and gap["count"]}
    for end in record.of["end"]:
        if end["late"] and end["peer"] not in told:
            yield f"peer {end['peer']} counts {end['late']} late events and reported none"


def accepted_is_kept(record):
    """A receipt names the event's true place, and every peer that is left gets that far."""
    for call in record.accepted:
        event = record.history.get(call["position"], {})
        if (event.get("id"), event.get("payload")) != (call["id"], call["payload"]):
            yield f"{call} was accepted, but its position holds {event}"
    last = max((call["position"] for call in record.accepted), default=0)
    for end in record.of["end"]:
        if last not in record.played[end["peer"]]:
            yield f"peer {end['peer']} never delivered position {last}"


def refused_is_never_delivered(record):
    for event in record.history.values():
        calls = record.attempts.get(event["payload"])
        if calls and all(is_refusal(call["status"]) for call in calls):
            yield f"{calls[0]} was refused, and delivered at {event['position']}"


def denials_are_true(record):
    """After `never`, or a refusal of a keyed call, the key has no event until it is sent again."""
    delivered = {event["payload"]: event for event in record.history.values()}
    denials = [entry for entry in record.of["lookup"] if entry["fate"] == "never"]
    denials += [c | {"asked": c["t"]} for c in record.calls if c["key"] and is_refusal(c["status"])]
    for denial in denials:
        event = delivered.get(denial["payload"])
        if event is None or denial.get("status") == UNSENT:
            continue
        # A call that the client gave up on may still lie unread in a paused peer's socket.
        may_be_later = [
            call
            for call in record.attempts[denial["payload"]]
            if call["call"] != denial.get("call") and call["status"] != UNSENT
            if call["answered"] > denial["asked"]
            or (call["status"] == BROKEN and call["run"] == denial["run"])
        ]
        if not any(call["t"] < event["t"] for call in may_be_later):
            yield f"{denial}, yet it was delivered at {event['position']}, at {event['t']}"


def lookups_are_true(record):
    """`delivered` names the true place. `unknown` is only for a peer that cannot know."""
    for lookup in record.of["lookup"]:
        event = record.history.get(lookup.get("position"), {})
        is_true = (event.get("id"), event.get("payload")) == (lookup.get("id"), lookup["payload"])
        is_evasive = lookup["fate"] == "unknown" and not record.cannot_know(lookup)
        if is_evasive or (lookup["fate"] == "delivered" and not is_true):
            yield f"{lookup}, but that position holds {event}"


def retries_settle(record):
    """Repeating a keyed call ends in one receipt, at a peer that lasts, whatever became of its log."""
    lasting = {end["peer"] for end in record.of["end"]}
    answered = {entry["payload"] for entry in record.of["settled"]}
    for calls in record.attempts.values():
        receipts = {(call["id"], call["position"]) for call in calls if call["status"] == 200}
        first = calls[0]
        if len(receipts) > 1:
            yield f"{first} has the receipts {receipts}"
        is_open = first["key"] and first["status"] in UNKNOWN and not receipts
        if is_open and first["peer"] in lasting and first["payload"] not in answered:
            yield f"{first} was never settled; last {calls[-1]}"


def quorums_add_up(record):
    most = record.of["world"][0]["seats"]
    for status in record.of["status"]:
        seats, liars = status["seats"], status["liars"]
        is_right = (status["quorum"], status["grown_quorum"]) == (
            quorum(seats, liars),
            grown_quorum(seats, liars),
        )
        if seats and not (is_right and (seats <= most if most else liars >= seats // 10)):
            yield f"{status}"


def one_council(record):
    """In each term all peers name a council of one size, and no more of them than that say they sit.

    A status names the council after the last round sealed, but shows the last round delivered, which
    is a sync behind. So it counts only if its peer went on to deliver more rounds of that term. Any other
    status must name the council of its term or of the next.
    """
    live = [s for s in record.of["status"] if s["state"] == "live" and not record.of["forfeit"]]
    latest = {(status["peer"], term(status)): status["round"] for status in live}
    terms = defaultdict(list)
    for status in live:
        if status["round"] + 8 <= latest[status["peer"], term(status)]:
            terms[term(status)].append(status)
    size = lambda status: (status["seats"], status["liars"])
    for status in [] if record.of["forfeit"] else record.of["status"]:
        near = [terms.get(term(status) + ahead) for ahead in (0, 1)]
        if status["seats"] and all(near) and all(size(status) != size(it[0]) for it in near):
            yield f"peer {status['peer']} named neither this term's council nor the next's in round {status['round']}"
    for number, statuses in terms.items():
        sizes = {size(status) for status in statuses}
        sitting = {status["peer"] for status in statuses if status["seated"]}
        if len(sizes) > 1 or len(sitting) > statuses[0]["seats"]:
            yield f"term {number} has the seats and liars {sizes}, and {sitting} sit"


def no_crash_is_a_copy(record):
    """A peer that was rolled back may find that out, until it starts again after having been live."""
    copied, rolled_back, healed = {}, set(), set()
    for entry in record.entries:
        peer = entry.get("peer")
        if entry["kind"] == "rollback":
            rolled_back.add(peer)
            healed.discard(peer)
        elif entry["kind"] == "start":
            rolled_back -= healed & {peer}
            copied[peer] = entry["copied"] or peer in rolled_back
        elif entry["kind"] == "status":
            if entry["is_copy"] and not copied[peer]:
                yield f"its folder was never copied, yet {entry}"
            if entry["is_copy"]:
                healed.discard(peer)
            elif entry["state"] == "live":
                healed.add(peer)


def resumes(record):
    """From its first word, a restarted peer has all that it had delivered on that disk."""
    delivered, floor = defaultdict(int), {}
    for entry in record.entries:
        disk = entry.get("peer"), entry.get("disk")
        if entry["kind"] == "start":
            floor[disk] = delivered[disk]
        elif entry["kind"] == "event":
            delivered[disk] = max(delivered[disk], entry["position"])
        elif entry["kind"] == "status" and entry["position"] < floor[disk]:
            yield f"it had delivered {floor[disk]}, and after a restart says {entry}"


def within_40_rounds(record):
    for call, peer in record.owed():
        took = record.played[peer].get(call["position"], FOREVER) - call["answered"]
        if took > record.deadline_s:
            yield f"peer {peer} took {took:.1f} s over {call['position']}, from {call['answered']}"


def goes_on(record):
    """While a quorum can talk, a healthy peer accepts or says "busy", and keeps delivering."""
    for call in record.calls:
        is_excused = call["status"] == 504 and call["key"] and record.cannot_know(call)
        if call["status"] not in (200, 409, 413, 424, 429) and not is_excused:
            if record.is_healthy(call["peer"], call["t"], call["t"] + PUBLISH_TIMEOUT_S):
                yield f"a healthy peer answered {call}"
    quiet = min((entry["t"] for entry in record.of["quiet"]), default=FOREVER)

    def is_called_between(start, end):
        """Whether a call came early in a silence, or long before its end."""
        latest = max(start + PUBLISH_TIMEOUT_S, end - PUBLISH_TIMEOUT_S)
        calls = (call for call in record.calls if start < call["t"] < latest)
        return any(record.is_healthy(call["peer"], call["t"], call["t"]) for call in calls)

    for peer, spans in record.healthy.items():
        times = sorted(record.played[peer].values())
        for start, end in spans:
            end = min(end, quiet)
            marks = [start, *times[bisect_left(times, start) : bisect_left(times, end)], end]
            for before, after in zip(marks, marks[1:]):
                if after - before > PUBLISH_TIMEOUT_S and is_called_between(before, after):
                    yield f"peer {peer} delivered nothing from {before} to {after}"


def needs_a_quorum(record):
    for span in record.of["powerless"]:
        for call in record.accepted:
            inside = span["t"] < call["t"] and call["answered"] < span["t"] + span["seconds"]
            is_new = record.attempts[call["payload"]][0] is call
            if inside and is_new and call["peer"] in span["peers"]:
                yield f"{call} was accepted without a quorum"


def batches_keep_order(record):
    for batch in record.of["batch"]:
        statuses = [status for status, _ in batch["results"]]
        positions = [position for status, position in batch["results"] if status == 200]
        refused = next((i for i, s in enumerate(statuses) if is_refusal(s)), len(statuses))
        if positions != sorted(positions) or any(s != 424 for s in statuses[refused + 1 :]):
            yield f"{batch}"[:400]


def sockets_keep_order(record):
    """Whichever of a socket's events are delivered come in the order sent, whatever their answers."""
    positions = {event["payload"]: position for position, event in record.history.items()}
    last = defaultdict(int)
    for sent in record.of["sent"]:
        position = positions.get(sent["payload"], last[sent["socket"]])
        if position < last[sent["socket"]]:
            yield f"{sent} is at {position}, before an earlier one at {last[sent['socket']]}"
        last[sent["socket"]] = position


def snapshots_are_true(record):
    for snapshot in record.of["snapshot"]:
        state = ""
        for position in range(1, snapshot["position"] + 1):
            state = next_state(state, record.history.get(position, {}).get("payload", ""))
        is_true = digest(snapshot_of(state)) == snapshot["bytes"]
        if not is_true or snapshot["position"] < snapshot["at_least"]:
            yield f"{snapshot} is false, or too old"


def expectation(promise, record):
    for entry in record.of["expect"]:
        if entry["promise"] == promise and entry["got"] not in entry["allowed"]:
            yield f"at {entry['t']}, {entry['what']}: {entry['got']}, not {entry['allowed']}"


def trial_ran(record):
    for error in record.of["error"]:
        yield f"at {error['t']}: {error['what']}"
    if not record.of["end"] or not record.accepted:
        yield "the trial did not reach its end with accepted events"


EXPECTATIONS = (
    *("recovers", "holds", "leaves", "damage", "retention"),
    *("complete", "revokes", "walls", "bounds", "cursors", "admits"),
    *("council", "copies", "keys", "owner", "hubs"),
)
CHECKS = {
    check.__name__: check
    for check in (
        *(same_order, one_world, at_most_once, only_if_broadcast, never_backwards, no_quiet_skip),
        *(late_is_reported, accepted_is_kept, refused_is_never_delivered, retries_settle, resumes),
        *(within_40_rounds, goes_on, needs_a_quorum, batches_keep_order, snapshots_are_true),
        *(denials_are_true, lookups_are_true, quorums_add_up, one_council, no_crash_is_a_copy),
        *(sockets_keep_order, trial_ran),
    )
} | {promise: partial(expectation, promise) for promise in EXPECTATIONS}
