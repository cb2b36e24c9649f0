"""One check for each promise of PROMISES.md. Each yields a sentence for every breach in a record."""

from itertools import groupby, pairwise
from math import inf, log10
from typing import Any

from clients import name_of
from facts import Facts, group, has_position, is_refusal, is_unknown
from world import PUBLISH_TIMEOUT_S, is_settled

KEY_LIFE_MS = 600_000
SNAPSHOTS_KEPT = 4
UPLOAD_RATIO = 3.3  # The limit of scenarios/skyreach.toml, in multiples of the payload stream.
ACCEPTED_SHARE = 0.99  # That of scenarios/stale-views.toml.
LINE_SHARE = 0.5  # That of scenarios/skyreach.toml, and of docs/operations.md.
MISS_CHANCE = 1e-9
WAVE_ROUNDS = 13  # docs/math.md assumes that nine peers in ten have an accepted event by then.
SLACK_S = 2  # On top of a promised time, for the way to the daemon and back.

CHECKS = {}
# A trial can stop early only by breaking one of these.
LIVENESS = {"P27", "P29", "P30", "P32", "P33", "P39", "P40", "P41", "P42", "P45", "P68", "P70"}


def promise(number, title):
    def register(check):
        CHECKS[f"P{number}"] = (title, check)
        return check

    return register


def judge(rows):
    """The breaches of each promise that has any."""
    facts = Facts(rows)
    found = {name: list(check(facts)) for name, (_, check) in CHECKS.items()}
    return {name: breaches for name, breaches in found.items() if breaches}


def at(row):
    return f"{row['peer']} at {row.get('t0', row['t']):.2f} s"


def answer(call):
    return f"{call['status']} {call.get('error') or ''}".strip()


def read_by(f, item):
    reading = f.readings[item["reading"]]
    return f"{reading['reader']} at {reading['peer']}, {item['t']:.2f} s"


def event_lists(f):
    return ([it for it in items if it["type"] == "event"] for items in f.items.values())


def steps(f):
    """Each item that has a place or is a gap, with the position and history that its reader had before it."""
    for number, items in f.items.items():
        place = f.readings[number]["after"], f.readings[number]["history"]
        for item in items:
            if has_position(item) or item["type"] == "gap":
                yield place, item
                if "history" in item:
                    place = item.get("position", item.get("through")), item["history"]


def doubles(f):
    """Pairs of events in one history that have the same tag."""
    for events in f.events.values():
        for first, second in pairwise(sorted(events, key=lambda it: it["position"])):
            if first["position"] != second["position"]:
                if any(f.is_in(it, first) and f.is_in(it, second) for it in f.histories):
                    yield first, second


def is_keyed(f, event):
    return any(call["keyed"] for call in f.calls.get(event["tag"], [])[:1])


def belies(f, denial):
    """An event that shows a denial to be false: no later call can have been the one that made it."""
    calls = f.calls.get(denial["tag"], [])
    # A call that overlapped the denial may have reached the peer after it.
    later = (it for it in calls if it is not denial and it["t"] > denial["t0"] and not is_refusal(it))
    next_call = min((it["t0"] for it in later), default=inf)
    return [event for event in f.events.get(denial["tag"], []) if event["t"] < next_call]


def unpaid(f, name):
    """What the world came to owe under this promise, and did not give in time."""
    for debt in (it for it in f["owed"] if it["promise"] == name):
        in_time = lambda row: debt["t"] <= row["t0"] <= debt["t"] + debt["seconds"]
        for peer in debt["peers"]:
            statuses = list(filter(in_time, f.statuses.get(peer, [])))
            if "state" in debt:
                what, is_paid = f"say `{debt['state']}`", any(it["state"] == debt["state"] for it in statuses)
            elif "seats" in debt:
                what = f"be live among {debt['members']} members and {debt['seats']} seats"
                is_paid = any(is_settled(it, debt["seats"], debt["members"]) for it in statuses)
            else:
                what, is_new = "accept an event", lambda it: f.calls[it["tag"]][0]["t0"] >= debt["t"]
                is_paid = any(it["peer"] == peer and in_time(it) and is_new(it) for it in f.receipts)
            if not is_paid:
                last = statuses[-1] if statuses else None
                said = f"{last['state']}/{last['cause']} at round {last['round']}" if last else "nothing"
                yield (
                    f"{peer} did not {what} within {debt['seconds']} s of {debt['after']}"
                    f" ({debt['t']:.2f} s); it said {said}"
                )


def direct(f, name):
    """The answers to questions that have only one right answer."""
    for it in f["asked"]:
        if it["promise"] == name and it["got"] != it["want"]:
            yield f"{it['what']}: {it['got']}, and not {it['want']}"


# Order and delivery.


@promise(1, "one order")
def same_order(f):
    ranks = {(it["history"], it.get("id")): it["position"] for it in f.table.values()}
    for events in event_lists(f):
        ranked = [(ranks[key], it) for it in events if (key := (it["history"], it["id"])) in ranks]
        for (first, a), (second, b) in pairwise(ranked):
            if second < first:
                yield f"{read_by(f, b)}: {a['tag']} came before {b['tag']}, and elsewhere after it"


@promise(2, "at most once")
def at_most_once(f):
    for events in event_lists(f):
        for repeats in group(events, "id").values():
            if len(repeats) > 1:
                yield f"{read_by(f, repeats[1])}: {repeats[1]['tag']} came twice with one ID"
    for first, second in doubles(f):
        if not is_keyed(f, first):
            yield f"{first['tag']} was published once, and is at {first['position']} and {second['position']}"


@promise(3, "only if broadcast")
def only_if_broadcast(f):
    # A peer makes a showdown's events itself, and P44 judges those.
    is_own = lambda it: it["tag"].startswith("showdown ") and any(
        f.ids[call["peer"], call["run"]] == it["broadcaster"] and call["t0"] < it["t"] for call in f["showdown"]
    )
    moves = {(it["id"], it["tag"]) for it in f["move_tried"]}
    # So it does a draw's, once it has started and a chest has been opened. P71 judges the numbers.
    first_chest = min((it["t0"] for prize in f["prize"] for it in f.calls.get(prize["tag"], [])), default=inf)
    dealt_from = {it["id"]: max(it["t"], first_chest) for it in reversed(f["start"])}
    for event in (it for it in f["item"] if it["type"] == "event" and not is_own(it)):
        if event["tag"].startswith("draw ") and event["t"] > dealt_from.get(event["broadcaster"], inf):
            continue
        if "move" in event:
            if (event["broadcaster"], event["move"]) not in moves:
                yield f"{read_by(f, event)}: its broadcaster's game had not made the move {event['move']!r}"
            continue
        is_source = lambda call: (
            call["t0"] < event["t"]
            and call["crc"] == event["crc"]
            and f.ids[call["peer"], call["run"]] == event["broadcaster"]
        )
        if not any(map(is_source, f.calls.get(event["tag"], []))):
            yield f"{read_by(f, event)}: nobody had sent {event['tag']!r} like that to its broadcaster"


@promise(4, "delivered within 40 rounds")
def within_40_rounds(f):
    receipts = sorted((it for it in f.receipts if is_kept(f, it)), key=lambda it: it["t"])
    for peer, spans in f.sound.items():
        for start, end in spans:
            due, owed = (it for it in receipts if it["t"] >= start), None
            coming = next(due, None)
            for status in (it for it in f.statuses[peer] if start <= it["t0"] and it["t"] <= end):
                while coming and coming["t"] + f.rounds(40) < status["t0"]:
                    owed = max(owed or coming, coming, key=lambda it: it["position"])
                    coming = next(due, None)
                if owed and status["position"] < owed["position"]:
                    yield (
                        f"{at(status)} was {status['state']}/{status['cause']} at position {status['position']},"
                        f" {status['t0'] - owed['t']:.1f} s after {owed['peer']} accepted {owed['position']}"
                    )
    # A stream could lag behind the status, so steady trials also time a reader that is always there.
    for reading in (it for it in f["reading"] if it["reader"] == "witness" and f["steady"]):
        peer, read = reading["peer"], {it.get("position"): it["t"] for it in f.items.get(reading["reading"], [])}
        for receipt in (it for it in receipts if read.get(it["position"], 0) > it["t"] + f.rounds(40)):
            wait = {"peer": peer, "t0": receipt["t"], "t": read[receipt["position"]]}
            if f.is_sound(peer, wait["t0"], wait["t"]) and f.duration(wait) > f.rounds(40):
                yield f"{at(wait)} took {f.duration(wait):.1f} s to give its reader position {receipt['position']}"
                break


@promise(5, "never backwards")
def never_backwards(f):
    order = lambda it: (it["timestamp"], it["broadcaster"], int(it["id"].split("-")[2]))
    for events in event_lists(f):
        for a, b in pairwise(events):
            if order(b) <= order(a):
                yield f"{read_by(f, b)}: {b['id']} came after {a['id']}"


@promise(6, "no quiet skip")
def no_quiet_skip(f):
    for (position, _), item in steps(f):
        if has_position(item) and item["position"] != position + 1:
            yield f"{read_by(f, item)}: position {item['position']} followed {position}"
        elif item.get("reason") == "lost" and not position == item["after"] < item["through"]:
            yield f"{read_by(f, item)}: a gap from {item['after']} to {item['through']} followed {position}"
    for reading in (it for it in f["reading"] if it["reader"] == "strict"):
        for gap, item in pairwise(it for it in f.items[reading["reading"]] if "history" in it):
            if gap.get("reason") == "lost" and has_position(item):
                yield f"{read_by(f, item)}: it allowed no gaps, and read on after one"
    yield from direct(f, "P6")


@promise(7, "a restart resumes")
def resumes(f):
    shown = f["status"] + f.receipts
    for item in filter(has_position, f["item"]):
        shown.append({**f.readings[item["reading"]], "t": item["t"], "position": item["position"]})
    for peer, rows in group(shown, "peer").items():
        highest = {run: max(it["position"] for it in rows) for run, rows in group(rows, "run").items()}
        starts = {it["run"]: it["t"] for it in f["start"] if it["peer"] == peer}
        for run, statuses in group(f.statuses.get(peer, []), "run").items():
            for earlier in (it for it in highest if it < run):
                is_intact = not f.disk_faults(peer, starts[earlier], starts[run])
                if is_intact and (first := statuses[0])["position"] < highest[earlier]:
                    yield f"{at(first)} began at {first['position']}, having shown {highest[earlier]}"
            for a, b in pairwise(statuses):
                if a["t"] <= b["t0"] and b["position"] < a["position"]:
                    yield f"{at(b)} went back from position {a['position']} to {b['position']}"


@promise(8, "one world")
def one_world(f):
    essence = lambda it: (name_of(it), it.get("crc"), it["time_ms"], it.get("timestamp"))
    for item in filter(has_position, f["item"]):
        first = f.table[item["history"], item["position"]]
        if essence(item) != essence(first):
            yield (
                f"position {item['position']} is {first.get('tag')} for {read_by(f, first)},"
                f" and {item.get('tag')} for {read_by(f, item)}"
            )
        elif f.history_at(item["history"], item["position"]) != item["history"] or (
            item["history"] not in f.histories
        ):
            yield f"{read_by(f, item)}: position {item['position']} is of no history {item['history']}"
    for status in (it for it in f["status"] if it["state"] == "diverged"):
        if status["cause"] != "given_up" or status["history"] >= f.latest:
            yield f"{at(status)} was diverged/{status['cause']}, and no recovery had overruled it"


def is_kept(f, receipt):
    event = f.at(f.latest, receipt["position"])
    return bool(event) and (event.get("id"), event.get("tag")) == (receipt["id"], receipt["tag"])


def is_given_up(f, receipt):
    """Whether its peer may have been in a history whose event at that position does not stand."""
    position = receipt["position"]
    for history in f.histories_of(receipt):
        if f.history_at(history, position) != f.history_at(f.latest, position):
            event = f.at(history, position)
            if not event or (event.get("id"), event.get("tag")) == (receipt["id"], receipt["tag"]):
                return True
    return False


@promise(9, "accepted is never lost")
def accepted_is_kept(f):
    # A peer that stayed well to the end says how long the history is. Else the last few may be unread.
    end = max((it["position"] for it in f["last"]), default=None)
    for receipt in f.receipts:
        if not is_kept(f, receipt) and not is_given_up(f, receipt):
            event = f.at(f.latest, receipt["position"])
            if event or (end is not None and receipt["position"] > end):
                there = f"holds {event.get('tag')} there" if event else f"ends at {end}"
                yield f"{at(receipt)} accepted {receipt['tag']} at {receipt['position']}; the history {there}"


@promise(10, "a late event is only reported")
def late_is_reported(f):
    for (position, _), item in steps(f):
        if item.get("reason") == "late" and (item["after"] != position or item["count"] < 1):
            yield f"{read_by(f, item)}: a report of {item['count']} after {item['after']} came after {position}"
    told = {f.readings[it["reading"]]["peer"] for it in f["item"] if it.get("reason") == "late"}
    for last in (it for it in f["last"] if it["peer"] not in told):
        if count := next(it for it in reversed(f.statuses[last["peer"]]) if it["t"] <= last["t"])["late_events"]:
            yield f"{last['peer']} counts {count} late events, and reported none"


# Publishing.


@promise(11, "refused is never delivered")
def refused_is_never_delivered(f):
    for call in filter(is_refusal, f["call"]):
        # An event that an earlier call got into a given-up history does not belie the refusal of a later one.
        is_sole = all(map(is_refusal, f.calls[call["tag"]]))
        for event in [it for it in belies(f, call) if is_sole or f.stands(it)][:1]:
            yield f"{at(call)} answered {answer(call)} for {call['tag']}, which is at position {event['position']}"


@promise(12, "a retry makes no second event")
def retries_are_delivered_once(f):
    for first, second in doubles(f):
        if is_keyed(f, first) and (age := second["time_ms"] - first["time_ms"]) < KEY_LIFE_MS:
            yield (
                f"{first['tag']} is at {first['position']} and again at {second['position']},"
                f" {age / 1000:.1f} s later by the world's time"
            )


@promise(13, "a retry gets its answer")
def retries_settle(f):
    for closing in f["closing"]:
        for tag, asks in group(f["call"] + f["lookup"], "tag").items():
            last = max(asks, key=lambda it: it["t"])
            is_open = last.get("fate") in ("pending", "unknown") or is_unknown(last)
            if is_open and last["peer"] in closing["peers"] and last["t"] > closing["t"] + 75:
                yield f"{at(last)} still could not say what became of {tag}"
        for peer in closing["peers"]:
            has_cause = f.disk_faults(peer) and f.world["retention_mib"]
            if f.statuses[peer][-1]["cause"] == "keys_unknown" and not has_cause:
                yield f"{peer} said `keys_unknown`, though it had its log or others retained the rounds"
    for lookup in (it for it in f["lookup"] if it.get("fate") == "unknown"):
        has_forgotten = f.world["retention_mib"] and f.disk_faults(lookup["peer"], 0, lookup["t"])
        # Only a key that came after the position which the look-up names can stand in its way.
        oldest_ms = (f.at(f.latest, lookup["after"] + 1) or {}).get("time_ms", 0)
        may_have_expired = (f.status_before(lookup) or {}).get("time_ms", 0) - oldest_ms > KEY_LIFE_MS - 1000 * SLACK_S
        if not has_forgotten and not may_have_expired and not any(it["t0"] < lookup["t"] for it in f.recoveries.values()):
            yield f"{at(lookup)} said `unknown` of {lookup['tag']}, though it had its log or others retained the rounds"
    yield from direct(f, "P13")


@promise(14, "look-ups are true")
def lookups_are_true(f):
    furthest = max(f.last_position(0), *(it["position"] for it in f["status"])) if f["last"] else inf
    for lookup in f["lookup"]:
        if lookup.get("fate") == "delivered":
            is_beyond = not f.recoveries and lookup["position"] > furthest
            if is_beyond or f.at(f.latest, lookup["position"]) and not (is_kept(f, lookup) or is_given_up(f, lookup)):
                yield f"{at(lookup)} said that {lookup['tag']} is at {lookup['position']}, and it is not"
        elif lookup.get("fate") == "never":
            is_there = lambda event: all(f.is_in(it, event) for it in f.histories_of(lookup))
            for event in list(filter(is_there, belies(f, lookup)))[:1]:
                yield f"{at(lookup)} said `never` of {lookup['tag']}, which is at position {event['position']}"


@promise(15, "no receipt for a given-up event")
def no_void_receipts(f):
    for row in f.receipts + [it for it in f["lookup"] if it.get("fate") == "delivered"]:
        stands = (f.status_before(row) or {}).get("stands_through")
        if stands is not None and row["position"] > stands:
            said = "200" if row["k"] == "call" else "`delivered`"
            yield (
                f"{at(row)} answered {said} with position {row['position']} for {row['tag']},"
                f" having said that nothing after {stands} stands"
            )


@promise(16, "calls are answered in time")
def calls_end_in_time(f):
    for row in f["call"] + f["lookup"] + f["status"] + f["no_status"] + f["get_snapshot"]:
        is_sound = row["k"] == "call" and f.is_sound(row["peer"], row["t0"], row["t0"] + f.rounds(40))
        limit = f.rounds(40) + 0.25 if is_sound else PUBLISH_TIMEOUT_S + SLACK_S
        if row["t"] - row["t0"] > limit and (took := f.duration(row)) > limit:
            whose = "was sound, and took" if is_sound else "took"
            yield f"{at(row)} {whose} {took:.1f} s over a {row['k']}; it answered {row.get('status', 200)}"


@promise(17, "a live peer answers 200 or 429, and 504 comes only when promised")
def live_peers_answer(f):
    for call in (it for it in f["call"] if it["status"] in (503, 504)):
        took, before, after = call["t"] - call["t0"], f.status_before(call), f.status_after(call)
        if any(it and it["cause"] == "keys_unknown" for it in (before, after)):
            continue
        if f.is_calm(call):
            yield f"{at(call)} answered {answer(call)} in a calm world, after {took:.1f} s"
        elif call["status"] == 504 and took < PUBLISH_TIMEOUT_S - 0.5 and before and after:
            # Sooner, a peer may not know if it has restarted, has stopped, or has skipped rounds.
            has_been_live = f.first_live.get((call["peer"], call["run"]), inf) < call["t0"]
            has_ended = after["state"] in ("diverged", "stopped")
            has_skipped = f.world["retention_mib"] and after["retained_after"] > 0
            if has_been_live and not has_ended and not has_skipped:
                yield f"{at(call)} had been live, and answered 504 for {call['tag']} after {took:.1f} s"


@promise(18, "batches and sockets keep their order")
def batches_keep_order(f):
    for calls in group((it for it in f["call"] if it.get("batch")), "batch").values():
        first = next((index for index, it in enumerate(calls) if is_refusal(it)), len(calls))
        is_whole = len({(it["status"], it["error"]) for it in calls}) == 1 and calls[0]["status"] == 413
        for call in [it for it in calls[first + 1 :] if it["status"] != 424 and not (it["keyed"] and is_unknown(it))][:1]:
            # A retry that was delivered long ago may be told so.
            is_old = any(event["t"] < call["t0"] for event in f.events.get(call["tag"], []))
            if not is_whole and not is_old:
                yield f"{at(call)} answered {answer(call)} for {call['tag']}, after a refusal in its batch"
    for calls in group((it for it in f["call"] if it.get("group")), "group").values():
        # An accepted event that the owner gave up is not sent again, so only those that stand are compared.
        tags = sorted({it["tag"] for it in calls}, key=lambda tag: int(tag.split("-")[1]))
        firsts = (next(filter(f.stands, f.events.get(tag, [])), None) for tag in tags)
        for a, b in pairwise(filter(None, firsts)):
            if b["position"] < a["position"] and a["history"] == b["history"]:
                yield f"{at(calls[0])} put {b['tag']} at {b['position']}, before {a['tag']} at {a['position']}"


@promise(19, "bounds")
def bounds(f):
    return direct(f, "P19")


# Streams, cursors, snapshots and status.


@promise(20, "readers get everything")
def readers_get_everything(f):
    reached = {}
    for _, item in steps(f):
        reading = f.readings[item["reading"]]
        if "history" in item:
            reached[reading["peer"], reading["reader"]] = item.get("position", item.get("through"))
        if item.get("reason") == "lost" and not f.world["retention_mib"]:
            # A peer that starts with no history may begin at a checkpoint.
            first = f.statuses[reading["peer"]]
            was_there = any(it["state"] == "live" and it["retained_after"] == 0 for it in first)
            if was_there and not f.disk_faults(reading["peer"]):
                yield f"{read_by(f, item)}: a `lost` gap through {item['through']}, though all is retained"
    for last in f["last"]:
        for reader in ("witness", "second"):
            if (got := reached.get((last["peer"], reader), 0)) < last["position"]:
                yield f"the {reader} reader at {last['peer']} stopped at {got} of {last['position']}"
    for reading in (it for it in f["reading"] if it.get("error") == "checksum_needed"):
        yield f"{at(reading)} refused the {reading['reader']} reader at {reading['after']}, for want of a checksum"
    yield from direct(f, "P20")


@promise(21, "a reader of a given-up event is told")
def given_up_is_told(f):
    for (position, history), item in steps(f):
        if "history" in item and position and f.history_at(item["history"], position) != history:
            yield (
                f"{read_by(f, item)}: it went on from position {position} of history {history}"
                f" into history {item['history']}"
            )
        elif item.get("reason") == "given_up":
            made = [it["position"] for it in f.recoveries.values() if it["t0"] < item["t"]]
            # A peer that never heard of the reader's history cannot know where that branched off.
            is_foreign = history and f.history_at(f.latest, position) != history
            if item["stands"] not in made + [0] * bool(is_foreign) or item["stands"] > position:
                yield f"{read_by(f, item)}: told at {position} that {item['stands']} stands; recoveries were at {made}"
    for number, items in f.items.items():
        reading = f.readings[number]
        stands = (f.status_before(reading) or {}).get("stands_through")
        if stands is not None and any(has_position(it) and it["position"] > stands for it in items):
            yield f"{at(reading)} served events after {stands}, having said that they were given up"
    yield from direct(f, "P21")


@promise(22, "cursors are durable")
def cursors_are_durable(f):
    for peer, asks in group(f["cursor"], "peer").items():
        confirmed, since, offered = 0, 0, {0}
        for ask in asks:
            # A cursor may go back with its disk, when it is deleted, or from a place that was given up.
            is_recovered = any(it["t0"] <= ask["t"] for it in f.recoveries.values())
            if ask["method"] == "DELETE" or f.disk_faults(peer, since, ask["t"]) or is_recovered:
                confirmed = 0
            offered.add((ask["sent"] or [0])[0])
            if ask["status"] in (200, 404):
                least = max(confirmed, (ask["sent"] or [0])[0])
                if ask["position"] < least or ask["position"] not in offered:
                    yield f"{at(ask)} had its cursor at {ask['position']}, after {least} was committed"
                confirmed, since = ask["position"], ask["t0"]
    yield from direct(f, "P22")


@promise(23, "snapshots are true")
def snapshots_are_true(f):
    for got in (it for it in f["get_snapshot"] if it["snapshot"]):
        position, state = got["position"], got["snapshot"]["state"]
        truths = {f.states.get((history, position)) for history in f.histories_of(got)}
        if position < got["at_least"] or position != got["snapshot"]["position"]:
            yield f"{at(got)} gave position {position} for at least {got['at_least']}"
        elif None not in truths and state not in truths:
            whose = "a given-up history" if state in f.states.values() else "no history"
            yield f"{at(got)} gave a snapshot at {position} that is the state of {whose}"
    for item in (it for it in f["item"] if it["type"] == "desync"):
        yield f"{read_by(f, item)}: a desync at {item['position']}, though every game follows one rule"


@promise(24, "snapshots are durable")
def snapshots_are_durable(f):
    puts = group((it for it in f["put_snapshot"] if it["status"] == 200), "peer")
    for got in (it for it in f["get_snapshot"] if it["status"] in (200, 404, 409)):
        is_due = lambda put: (
            put["t"] < got["t0"]
            and put["position"] >= got["at_least"]
            and f.stands(put)
            and not f.disk_faults(got["peer"], put["t0"], got["t"])
        )
        newest = max((put["position"] for put in puts[got["peer"]] if is_due(put)), default=0)
        # 409 says that all which it keeps are of given-up events. That takes so many later ones.
        is_later = lambda put: put["t0"] < got["t"] and put["position"] > newest and not f.stands(put)
        later = {put["position"] for put in puts[got["peer"]] if is_later(put)}
        if got["position"] < newest and not (got["status"] == 409 and len(later) >= SNAPSHOTS_KEPT):
            yield f"{at(got)} gave {got['position'] or 'no snapshot'}, having stored one at {newest}"


@promise(25, "world time")
def world_time(f):
    for items in f.items.values():
        for a, b in pairwise(it for it in items if "time_ms" in it):
            if b["time_ms"] < a["time_ms"]:
                yield f"{read_by(f, b)}: time fell from {a['time_ms']} to {b['time_ms']}"
    # Where a stall began is known if every peer said so: at a recovery, or when nobody was stopped.
    stalls = [(it["t0"], it["time_ms"], it["history"], "the recovery") for it in f.recoveries.values()]
    stalls += [(it["t"], it["time_ms"], it["history"], "the stall") for it in f["stalled"]]
    round_ms = f.world["round_ms"]
    for began, time_ms, history, what in stalls:
        soon = [it for it in f["status"] if began < it["t"] < began + 15 and it["history"] == history]
        gain = lambda it: (it["time_ms"] - time_ms - (it["t"] - began) * 1000) / round_ms
        # Two rounds are for the error of the peers' clocks.
        if soon and gain(worst := max(soon, key=gain)) > 32 + 2:
            yield f"{at(worst)}: {what} added {gain(worst):.0f} rounds to the world's time"
    for start, end in f.calm:
        for statuses in f.statuses.values():
            within = [it for it in statuses if start <= it["t0"] and it["t"] <= end]
            if len(within) > 1:
                a, b = within[0], within[-1]
                real, world = b["t"] - a["t0"], (b["time_ms"] - a["time_ms"]) / 1000
                if abs(world - real) > f.rounds(40) + 0.02 * real + (a["t"] - a["t0"]) + (b["t"] - b["t0"]):
                    yield f"{at(b)}: {world:.1f} s of the world's time took {real:.1f} s in a calm world"


def rollbacks_set(f: Facts) -> list[tuple[int, float, float]]:
    """Each value of `--rollbacks`, when it was asked for, and the last round whose council may have it."""

    def in_force_by(order: dict[str, Any]) -> float:
        later = (it["round"] for it in f["status"] if it["peer"] == order["peer"] and it["t0"] > order["t"] and it["state"] == "live")
        return next(later, inf) + 3 * 32  # Councils are fixed two terms ahead.

    orders = f["rollbacks"]
    values = [(1, 0.0), *((it["rollbacks"], it["t0"]) for it in orders)]
    return [(*value, last) for value, last in zip(values, [*map(in_force_by, orders), inf], strict=True)]


@promise(26, "statuses are true")
def statuses_are_true(f):
    statuses = [it for it in f["status"] if it["council"]["seats"]]
    shape = lambda it: (it["council"]["seats"], it["council"]["liars"])
    # Rounds come in terms of 32, each with one council.
    for (_, term), rows in group(statuses, lambda it: (it["history"], it["round"] // 32)).items():
        usual = max(group(rows, shape).values(), key=lambda rows: len({it["round"] for it in rows}))[0]
        for status in (it for it in rows if shape(it) != shape(usual)):
            yield (
                f"{at(status)} ({status['state']}) named {shape(status)[0]} seats after round {status['round']};"
                f" {at(usual)} named {shape(usual)[0]} after round {usual['round']}, in the same term"
            )
    settings = rollbacks_set(f)
    for status in statuses:
        council, (n, liars) = status["council"], shape(status)
        quorum = (n + liars) // 2 + 1
        borne = [it for it, asked, last in settings if asked <= status["t"] and status["round"] <= last]
        grown = [min(n, max(quorum, n + liars + 1 + rollbacks - quorum)) for rollbacks in borne]
        if council["quorum"] != quorum or council["grown_quorum"] not in grown:
            yield f"{at(status)} named quorums that do not fit: {council}"
        if liars < n // 10 and "--liars-percent" not in f.world.get("flags", []):
            yield f"{at(status)} named a council of {n} that bears only {liars} liars"
    for rows in group((it for it in statuses if it["state"] == "live"), lambda it: (it["history"], it["round"] // 32)).values():
        # Near the end of a term a status may already be of the next.
        early = [it for it in rows if it["round"] % 32 < 24]
        if len(sitting := {it["peer"] for it in early if it["council"]["seated"]}) > max((shape(it)[0] for it in early), default=0):
            yield f"{len(sitting)} peers said that they sit in the smaller council after round {early[0]['round']}"
    yield from direct(f, "P26")


# Faults cost only time.


@promise(27, "a quorum goes on")
def goes_on(f):
    yield from unpaid(f, "P27")
    if not f["steady"]:
        return
    calls = [it for it in f["call"] if f.is_sound(it["peer"], it["t0"], it["t0"] + PUBLISH_TIMEOUT_S)]
    for call in (it for it in calls if it["status"] == 503 or is_unknown(it)):
        has_forgotten = call["keyed"] and f.world["retention_mib"] and f.disk_faults(call["peer"], 0, call["t"])
        if not has_forgotten:
            yield f"{at(call)} was sound, and answered {answer(call)}"
    for peer, spans in f.sound.items():
        for start, end in spans:
            within = (it for it in f.statuses[peer] if start <= it["t0"] and it["t"] <= end)
            for position, (first, *rest) in groupby(within, lambda it: it["position"]):
                if rest and any(first["t"] < it["t0"] < rest[-1]["t0"] - PUBLISH_TIMEOUT_S for it in calls):
                    yield f"{at(first)} stayed at position {position} for {rest[-1]['t0'] - first['t']:.1f} s under load"


@promise(28, "no quorum, no acceptance")
def holds(f):
    for outage in f["stranded"] + f["silenced"]:
        end = next((it["t"] for it in f["released"] if it["t"] > outage["t"]), f.end)
        for receipt in f.receipts:
            is_new = f.calls[receipt["tag"]][0]["t0"] > outage["t"]
            if receipt["peer"] in outage["peers"] and is_new and receipt["t"] < end:
                yield f"{at(receipt)} accepted {receipt['tag']} with no quorum"
        for status in f["status"] if outage["k"] == "stranded" else []:
            is_due = outage["t"] + f.rounds(30) + SLACK_S < status["t0"] and status["t"] < end
            if status["peer"] in outage["peers"] and is_due and status["state"] == "live":
                yield f"{at(status)} said `live`, {status['t0'] - outage['t']:.1f} s after it lost its quorum"
    yield from direct(f, "P28")


@promise(29, "the world resumes")
def resumes_by_itself(f):
    return unpaid(f, "P29")


@promise(30, "a peer that was away catches up")
def catches_up(f):
    return unpaid(f, "P30")


@promise(31, "a world is founded once")
def founded_once(f):
    for start in (it for it in f["start"] if it["found"]):
        known = max((it["position"] for it in f.receipts if it["t"] < start["t"]), default=0)
        for status in f.statuses.get(start["peer"], []):
            is_alone = status["run"] == start["run"] and (status["state"], status["members"]) == ("live", 1)
            if is_alone and status["history"] == 0 and status["position"] < known:
                yield f"{at(status)} was live and alone at position {status['position']}, in a world that had reached {known}"
                break
    yield from direct(f, "P31")


@promise(32, "the owner's recovery")
def recovery_keeps(f):
    for recovery in f["recovery"]:
        if recovery["status"] != 204:
            yield f"{at(recovery)} answered {recovery['status']} to a recovery"
            continue
        for peer in recovery["survivors"]:
            said = [it for it in f.statuses[peer] if it["t"] < recovery["called"]][-1]
            if said["history"] == recovery["parent"] and said["position"] > recovery["position"]:
                yield f"the recovery kept {recovery['position']}, though {peer} had {said['position']}"
    for repair in (it for it in f["disk"] if it["what"] == "repair" and it["code"]):
        yield f"{at(repair)} could not be repaired: {repair['said']}"
    yield from unpaid(f, "P32")


@promise(33, "a polite leave")
def leaves(f):
    for leave in f["leave"]:
        if leave["code"] != 0 or f.duration(leave) > 20 + SLACK_S:
            yield f"{at(leave)} was told to leave; after {leave['t'] - leave['t0']:.1f} s its exit code was {leave['code']}"
    yield from unpaid(f, "P33")
    yield from direct(f, "P33")


@promise(34, "no crash")
def no_crash(f):
    for it in f["exit"]:
        # Where a trial lets a peer refuse to start, that is exit code 1.
        if not it["asked"] or it["code"] not in (0, 1, -9):
            yield f"{at(it)} exited with code {it['code']}"
    for rows in f.rows.values():
        for row in rows:
            if row.get("status", 0) >= 500 and row["status"] not in (503, 504):
                yield f"{at(row)} answered {row['status']} to a {row['k']}"
    for it in f["verify"]:
        if it["code"]:
            yield f"the log of {it['peer']} is damaged: {it['said']}"


@promise(35, "the log is bounded")
def log_is_bounded(f):
    if (mib := f.world["retention_mib"]) and f["put_snapshot"]:
        for last in f["last"]:
            if (kept := f.statuses[last["peer"]][-1]["retained_bytes"]) > 2 * mib << 20:
                yield f"{last['peer']} ended with {kept / 2**20:.1f} MiB, and a retention of {mib}"


@promise(36, "the API's walls")
def walls(f):
    return direct(f, "P36")


@promise(37, "presence")
def presence(f):
    # Clients are on no roster, so they neither join nor leave.
    clients = {f.ids[it["peer"], 1] for it in f["visitor"]}
    here, position = set(), 1
    while f.world["presence"] and (item := f.at(f.latest, position)):
        if item["type"] == "event" and item["broadcaster"] not in here | clients:
            yield f"position {position} is an event of {item['broadcaster'][:8]}, who is not there"
        elif item["type"] == "presence":
            if item["joined"] == (item["peer"] in here):
                yield f"position {position}: {item['peer'][:8]} {'joins' if item['joined'] else 'leaves'} twice"
            (here.add if item["joined"] else here.discard)(item["peer"])
        position += 1


# These trials' records must also pass every check above.


def lags(f, span):
    """For each accepted event, how many rounds after its receipt each peer's reader had it, in rising order."""
    seen = {}
    for item in filter(has_position, f["item"]):
        if (reading := f.readings[item["reading"]])["reader"] == "witness":
            seen.setdefault((reading["peer"], item["position"]), item["t"])
    for receipt in (it for it in f.receipts if span["t0"] <= it["t0"] <= span["t"]):
        times = (seen.get((peer, receipt["position"]), inf) for peer in span["peers"])
        yield receipt, sorted((time - receipt["t"]) / f.rounds(1) for time in times)


@promise(38, "the chance of a miss")
def misses_are_rare(f):
    """No run can show such a chance, but each of these would speak against it."""
    for span in f["timed"]:
        every = []
        for receipt, its in lags(f, span):
            every += its
            if its[-1] > 40:
                yield f"{receipt['tag']} missed {sum(it > 40 for it in its)} peers, by up to {its[-1] - 40:.1f} rounds"
            if (wave := its[len(its) * 9 // 10]) > WAVE_ROUNDS:
                yield f"{receipt['tag']} took {wave:.1f} rounds to reach nine peers in ten"
        if len(every) < 30_000:
            yield f"only {len(every)} deliveries were owed, which is too few to judge"
            continue
        # The math has an exponential tail, so each further power of ten should take no longer than these two.
        every.sort(reverse=True)
        tenth, thousandth = every[len(every) // 10], every[len(every) // 1000]
        powers = log10(len(span["peers"]) / MISS_CHANCE) - 3
        if (needed := thousandth + powers * (thousandth - tenth) / 2) > 40:
            yield (
                f"one delivery in ten took {tenth:.1f} rounds, and one in a thousand {thousandth:.1f};"
                f" at that rate the promised chance takes {needed:.0f}"
            )


@promise(39, "the reference load, in a small world")
def reference_load(f):
    for it in f["measured"]:
        calls = [call for call in f["call"] if it["t0"] <= call["t0"] <= it["t"]]
        # A call is excused only if its own peer was struck before it was answered.
        owed = [call for call in calls if f.is_sound(call["peer"], call["t0"], call["t"])]
        if (taken := sum(call["status"] == 200 for call in owed)) < ACCEPTED_SHARE * len(owed):
            yield f"only {taken} of {len(owed)} calls were accepted"
        stream = it["payload_bytes"] * sum(call["status"] == 200 for call in calls)
        if it["sent_bytes"] / it["peers"] > UPLOAD_RATIO * stream:
            yield f"the mean peer sent {it['sent_bytes'] // it['peers']} bytes for {stream} of payload"
    for it in f["line"]:
        if (share := it["sent_bytes"] / 125 / (it["t"] - it["t0"]) / it["kbit_per_s"]) > LINE_SHARE:
            yield f"{it['peer']} gave {share:.0%} of its {it['kbit_per_s']} kbit/s"
    yield from direct(f, "P39")
    yield from unpaid(f, "P39")


@promise(40, "a wrong clock")
def wrong_clock(f):
    return unpaid(f, "P40")


@promise(41, "liars and strangers")
def liars_and_strangers(f):
    yield from direct(f, "P41")
    yield from unpaid(f, "P41")


@promise(42, "a failing disk")
def failing_disk(f):
    yield from direct(f, "P42")
    yield from unpaid(f, "P42")


def packages_tell_the_truth(f):
    """What a package told its game, against what the daemons' readers saw."""
    for items in group(f["game_item"], "peer").values():
        for before, item in pairwise([dict(position=0), *items]):
            if item["position"] != before["position"] + 1:
                yield f"{at(item)} gave position {item['position']} after {before['position']}"
            # The last of a given-up history may have had no other reader.
            if (true := f.at(item["history"], item["position"])) or f.stands(item):
                true = true or {}
                kind = {True: "joined", False: "left"}.get(true.get("joined"), true.get("type"))
                want = {**true, "type": kind, "player": true.get("broadcaster", true.get("peer")), "crc": true.get("crc", 0)}
                if wrong := [it for it in "type history checksum time_ms player crc".split() if item[it] != want.get(it)]:
                    yield f"{at(item)} gave position {item['position']} with another {', '.join(wrong)} than the daemons"
    for tag, calls in group(f["game_call"], "tag").items():
        for call in calls:
            if call["fate"] == "delivered" and (f.at(f.latest, call["position"]) or {}).get("tag") != tag:
                yield f"{at(call)} said that {tag} is at {call['position']}, and it is not"
            elif (call["verb"], call["fate"]) in (("publish", "refused"), ("look_up", "never")):
                # As in `belies`.
                later = (it for it in calls if it["t"] > call["t0"] and it["verb"] == "publish" and it["fate"] != "refused")
                next_call = min((it["t0"] for it in later), default=inf)
                for event in [it for it in f.events.get(tag, []) if it["t"] < next_call][:1]:
                    yield f"{at(call)} said `{call['fate']}` of {tag}, which is at position {event['position']}"


@promise(44, "the packages keep the promises, and a showdown has one result")
def one_result(f):
    yield from packages_tell_the_truth(f)
    for name, answers in group(f["showdown"], "name").items():
        results = [it for it in answers if it["status"] == 200]
        for other in [it for it in results if it["result"] != results[0]["result"]][:1]:
            yield f"{name} ended as {results[0]['result']} for {at(results[0])}, and as {other['result']} for {at(other)}"
        offered = {(f.ids[it["peer"], it["run"]], it["value"]) for it in answers}
        for result in results[:1]:
            for player, value in set(result["result"]["values"].items()) - offered:
                yield f"{at(result)} says that {player[:8]} gave {value} in {name}, and it did not"
    yield from direct(f, "P44")


@promise(45, "certificates keep players out")
def certificates(f):
    yield from direct(f, "P45")
    yield from unpaid(f, "P45")


# Promises that were listed later.


@promise(46, "wake-ups")
def wake_ups(f):
    return direct(f, "P46")


@promise(47, "a desync is told")
def desyncs(f):
    return direct(f, "P47")


@promise(48, "a wrong start is refused")
def wrong_starts(f):
    return direct(f, "P48")


@promise(49, "bounds on cursors and sockets")
def more_bounds(f):
    return direct(f, "P49")


@promise(50, "a copy is noticed, and nothing else is taken for one")
def copies_are_noticed(f):
    for peer, statuses in f.statuses.items():
        causes = f.disk_faults(peer) + [it for it in f["moved"] if it["peer"] == peer]
        for status in (it for it in statuses if it["is_copy"]):
            # A rollback may come to light until the peer has been live and started again.
            earlier = (it for it in statuses if it["run"] < status["run"] and it["state"] == "live" and not it["is_copy"])
            healed = max((it["t"] for it in earlier), default=0)
            if not any(it["t"] < status["t"] and (it.get("what") != "rollback" or it["t"] > healed) for it in causes):
                yield f"{at(status)} said `is_copy`, and its folder was never copied"
                break
    yield from direct(f, "P50")


for number, title in {
    51: "damage is found, and stops the peer",
    52: "a leave erases the vote key",
    53: "the busiest are refused first",
    54: "a wrong recovery is refused",
    72: "the voters that the owner names come to sit",
}.items():
    promise(number, title)(lambda f, name=f"P{number}": direct(f, name))
