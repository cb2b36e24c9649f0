"""Shows that each check can fail, by planting one lie in a real record.

A plant edits the entries of the record that it is given. It raises LookupError if that record has
nothing of the kind to edit.
"""

from functools import partial

from checks import CHECKS, EXPECTATIONS, Record, is_refusal


def neighbours(record):
    """Two events, of different timestamps, that one stream delivered one after the other."""
    items = sorted(record.streams.values(), key=len)[-1]
    pairs = zip(items, items[1:])
    return [(a, b) for a, b in pairs if a.get("timestamp", 1e99) < b.get("timestamp", 0)][-1]


def swap(field, record):
    a, b = neighbours(record)
    a[field], b[field] = b[field], a[field]


def answer_to(record, call):
    return [answer for answer in record.of["answer"] if answer["call"] == call["call"]][0]


def lone(record, test):
    return [calls[0] for calls in record.attempts.values() if len(calls) == 1 and test(calls[0])]


def refuse_a_delivered_event(record):
    answer_to(record, lone(record, lambda call: call["status"] == 200)[0])["status"] = 503


def give_a_retry_another_receipt(record):
    twice = [c for c in record.attempts.values() if len(c) > 1 and c[0]["status"] == 200]
    answer_to(record, [c[-1] for c in twice if c[-1]["status"] == 200][0])["position"] += 1


def forget_on_restart(record):
    start = [s for s in record.of["start"] if record.played[s["peer"]] and s["disk"] == 0][-1]
    later = [s for s in record.of["status"] if s["peer"] == start["peer"] and s["t"] > start["t"]]
    later[0]["position"] = 0


def delay_a_delivery(record):
    call, peer = list(record.owed())[0]
    for event in record.of["event"]:
        if (event["peer"], event["position"]) == (peer, call["position"]):
            event["t"] = call["answered"] + record.deadline_s + 0.01


def time_out_a_healthy_call(record):
    calls = [c for c in record.accepted if record.is_healthy(c["peer"], c["t"], c["t"] + 10)]
    answer_to(record, calls[0])["status"] = 504


def accept_without_a_quorum(record):
    span = record.of["powerless"][0]
    inside = lone(record, lambda c: span["t"] < c["t"] < c["answered"] < span["t"] + span["seconds"])
    call = [c for c in inside if c["peer"] in span["peers"] and is_refusal(c["status"])][0]
    answer_to(record, call).update(status=200, id="", position=1)


def hide_late_events(record):
    record.of["end"][0]["late"] = 1
    for gap in record.of["gap"]:
        gap["count"] = 0


def deny_a_delivered_key(record):
    found = [entry for entry in record.of["lookup"] if entry["fate"] == "delivered"]
    [entry for entry in found if len(record.attempts[entry["payload"]]) == 1][-1]["fate"] = "never"


def misplace_a_key(record):
    [entry for entry in record.of["lookup"] if entry["fate"] == "delivered"][0]["position"] += 1


def shrink_a_quorum(record):
    [status for status in record.of["status"] if status["seats"]][-1]["quorum"] -= 1


def add_a_seat(record):
    seated = [status for status in record.of["status"] if status["seats"]]
    seated[len(seated) // 2]["seats"] += 1


def send_in_another_order(record):
    socket = record.of["sent"][0]["socket"]
    sent = [entry for entry in record.of["sent"] if entry["socket"] == socket]
    a, b = [entry for entry in sent if record.attempts[entry["payload"]][0]["status"] == 200][:2]
    a["payload"], b["payload"] = b["payload"], a["payload"]


def disappoint(promise, record):
    [entry for entry in record.of["expect"] if entry["promise"] == promise][0]["got"] = "planted"


PLANTS = {
    "same_order": partial(swap, "id"),
    "one_world": partial(swap, "payload"),
    "never_backwards": partial(swap, "timestamp"),
    "at_most_once": lambda r: r.history[2].update(payload=r.history[1]["payload"]),
    "only_if_broadcast": lambda r: r.history[1].update(payload="invented"),
    "no_quiet_skip": lambda r: neighbours(r)[0].update(kind="skipped"),
    "late_is_reported": hide_late_events,
    "accepted_is_kept": lambda r: r.history[r.accepted[0]["position"]].update(id="another"),
    "refused_is_never_delivered": refuse_a_delivered_event,
    "retries_settle": give_a_retry_another_receipt,
    "resumes": forget_on_restart,
    "within_40_rounds": delay_a_delivery,
    "goes_on": time_out_a_healthy_call,
    "needs_a_quorum": accept_without_a_quorum,
    "batches_keep_order": lambda r: r.of["batch"][0].update(results=[[200, 2], [200, 1]]),
    "sockets_keep_order": send_in_another_order,
    "snapshots_are_true": lambda r: r.of["snapshot"][0].update(bytes="forged"),
    "denials_are_true": deny_a_delivered_key,
    "lookups_are_true": misplace_a_key,
    "quorums_add_up": shrink_a_quorum,
    "one_council": add_a_seat,
    "no_crash_is_a_copy": lambda r: r.of["status"][0].update(is_copy=True),
    "trial_ran": lambda r: r.of["quiet"][0].update(kind="error", what="planted"),
} | {promise: partial(disappoint, promise) for promise in EXPECTATIONS}


def is_caught(name, records):
    """Whether the check objects more to some record with its lie than without."""
    for record in records:
        planted = Record([dict(entry) for entry in record.entries])
        try:
            PLANTS[name](planted)
        except LookupError:
            continue
        lying, honest = (list(CHECKS[name](Record(it.entries))) for it in (planted, record))
        if len(lying) > len(honest):
            return True
    return False
