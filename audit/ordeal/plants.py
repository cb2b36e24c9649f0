"""Proof that the checks can fail: each plant puts one fault into a real record, and its check must see it.

A plant changes the rows in place. It raises `StopIteration` or `IndexError` if the record has nothing to suit it.
"""

import record
from checks import CHECKS, is_kept
from facts import Facts, has_position

PLANTS = {}


def plant(*promises):
    def register(spoil):
        PLANTS[spoil.__name__] = (spoil, promises)
        return spoil

    return register


def try_all(folders):
    """Tries each plant in the smallest record that suits it. Returns those caught, missed and untried."""
    waiting, caught, missed = dict(PLANTS), [], []
    for path in sorted((it / "record.jsonl" for it in folders), key=lambda it: it.stat().st_size):
        if not waiting:
            break
        rows = record.read(path)
        honest, copy = Facts(rows), None
        for name, (spoil, promises) in list(waiting.items()):
            if copy != rows:
                facts = Facts(copy := [dict(row) for row in rows])
            try:
                spoil(facts, copy)
            except (StopIteration, IndexError):
                continue
            spoiled = Facts(copy)
            is_seen = lambda check: set(check(spoiled)) - set(check(honest))
            (caught if all(is_seen(CHECKS[it][1]) for it in promises) else missed).append(name)
            del waiting[name]
    return caught, missed, list(waiting)


def first(rows, **fields):
    return next(it for it in rows if all(it.get(name) == value for name, value in fields.items()))


def second_reading(f):
    """Three events in a row, from a reading that was not the first to see them."""
    reading = first(f["reading"], reader="second")["reading"]
    events = [it for it in f.items[reading] if it["type"] == "event"]
    triples = zip(events, events[1:], events[2:])
    return next((a, b, c) for a, b, c in triples if c["position"] == a["position"] + 2)


def sightings(f, tag):
    return [it for it in f["item"] if it.get("tag") == tag]


def receipt(f, **fields):
    """That of a message which took one call, and stands."""
    return first((it for it in f.receipts if len(f.calls[it["tag"]]) == 1 and is_kept(f, it)), **fields)


def insert(rows, after, row):
    rows.insert(next(index for index, it in enumerate(rows) if it is after) + 1, row)


def append_everywhere(f, rows, event, **changes):
    """Makes the whole world deliver an event like this one at its end."""
    last = f.at(f.latest, f.last_position(f.latest))
    for item in [it for it in f["item"] if has_position(it) and it["position"] == last["position"]]:
        place = dict(position=last["position"] + 1, history=last["history"], time_ms=last["time_ms"])
        fresh = dict(id=f"{2**60}-{event['broadcaster']}-0", timestamp=2**60, t=item["t"])
        insert(rows, item, {**event, **place, **fresh, "reading": item["reading"], **changes})


@plant("P1", "P5", "P8")
def swap(f, rows):
    a, b, _ = second_reading(f)
    for name in ("id", "tag", "crc", "timestamp", "broadcaster"):
        a[name], b[name] = b[name], a[name]


@plant("P2", "P6")
def duplicate(f, rows):
    _, b, _ = second_reading(f)
    insert(rows, b, dict(b))


@plant("P2")
def delivered_twice_everywhere(f, rows):
    append_everywhere(f, rows, f.events[receipt(f, keyed=False)["tag"]][0])


@plant("P12")
def retry_delivered_twice(f, rows):
    append_everywhere(f, rows, f.events[receipt(f, keyed=True)["tag"]][0])


@plant("P6")
def drop(f, rows):
    rows.remove(second_reading(f)[1])


@plant("P3")
def invented_event(f, rows):
    append_everywhere(f, rows, second_reading(f)[0], tag="nobody-1")


@plant("P3")
def altered_payload(f, rows):
    for item in sightings(f, second_reading(f)[0]["tag"]):
        item["crc"] += 1


@plant("P3")
def wrong_broadcaster(f, rows):
    for item in sightings(f, second_reading(f)[0]["tag"]):
        item["broadcaster"] = "0" * 64


@plant("P4")
def slow_delivery(f, rows):
    start, end = next(span for span in f.sound["p2"] if span[1] - span[0] > 15)
    position = next(it["position"] for it in f.receipts if start < it["t"] < end - 6 and is_kept(f, it))
    for status in (it for it in f.statuses["p2"] if start < it["t"] < end):
        status["position"] = min(status["position"], position - 1)


@plant("P7")
def restart_forgets(f, rows):
    is_apt = lambda it: it["run"] == 1 and it["position"] > 10 and not f.disk_faults(it["peer"])
    status = next(it for it in f["status"] if is_apt(it) and f.statuses[it["peer"]][-1]["run"] > 1)
    first(f.statuses[status["peer"]], run=2)["position"] = 1


@plant("P8")
def divergence(f, rows):
    f["status"][-1].update(state="diverged", cause="conflicting_proofs")


@plant("P9")
def accepted_event_replaced(f, rows):
    for item in sightings(f, receipt(f)["tag"]):
        item.update(tag="other-1", id=item["id"] + "1")


@plant("P9")
def accepted_event_never_comes(f, rows):
    last = f.statuses[f["last"][0]["peer"]][-1]
    asked = dict(peer=last["peer"], run=last["run"], t0=last["t"], t=f.end)
    rows.append({**receipt(f), **asked, "tag": "lost-1", "position": f.last_position(f.latest) + 1})


@plant("P10")
def late_report_moves(f, rows):
    a, _, _ = second_reading(f)
    gap = dict(type="gap", reason="late", after=a["position"] + 5, count=1)
    insert(rows, a, dict(k="item", t=a["t"], reading=a["reading"], **gap))


@plant("P11")
def refused_and_delivered(f, rows):
    receipt(f, keyed=False).update(status=429, error="busy")


@plant("P11")
def retry_refused(f, rows):
    rows.append({**receipt(f, keyed=True), "status": 503, "t0": f.end - 0.1, "t": f.end})


@plant("P13")
def retry_never_settles(f, rows):
    call = receipt(f, keyed=True, peer=f["closing"][0]["peers"][0])
    rows.append({**call, "status": 504, "t0": f.end + 80, "t": f.end + 81})


@plant("P14")
def false_never(f, rows):
    next(it for it in f["lookup"] if it.get("fate") == "delivered" and is_kept(f, it))["fate"] = "never"


@plant("P14")
def false_place(f, rows):
    is_apt = lambda it: it.get("fate") == "delivered" and it["position"] > 1 and not f.recoveries
    next(filter(is_apt, f["lookup"]))["position"] -= 1


@plant("P15")
def void_receipt(f, rows):
    status = first(f["status"], cause="given_up")
    asked = dict(peer=status["peer"], run=status["run"], t0=status["t"] + 0.001, t=status["t"] + 0.002)
    rows.append({**receipt(f), **asked, "tag": "void-1", "position": status["stands_through"] + 1})


@plant("P16")
def hanging_call(f, rows):
    receipt(f)["t"] += 30


@plant("P16")
def slow_call_at_a_sound_peer(f, rows):
    next(it for it in f.receipts if f.is_sound(it["peer"], it["t0"], it["t0"] + 9))["t"] += f.rounds(40) + 4


@plant("P17")
def unknown_in_calm(f, rows):
    next(filter(f.is_calm, f.receipts)).update(status=504, error="unknown")


@plant("P18")
def batch_goes_on_after_refusal(f, rows):
    is_apt = lambda a, b: a.get("batch") and a["batch"] == b.get("batch") and is_kept(f, b)
    pairs = zip(f.receipts, f.receipts[1:])
    next(a for a, b in pairs if is_apt(a, b)).update(status=429, error="busy")


@plant("P18")
def batch_out_of_order(f, rows):
    is_apt = lambda a, b: a.get("group") and a["group"] == b.get("group") and is_kept(f, a) and is_kept(f, b)
    a, b = next(pair for pair in zip(f.receipts, f.receipts[1:]) if is_apt(*pair))
    for item in sightings(f, a["tag"]) + sightings(f, b["tag"]):
        item["tag"] = b["tag"] if item["tag"] == a["tag"] else a["tag"]


@plant("P19")
def wrong_bound(f, rows):
    first(f["asked"], promise="P19")["got"] = 418


@plant("P20")
def reader_stops_short(f, rows):
    f["last"][0]["position"] += 5


@plant("P21")
def reader_is_not_told(f, rows):
    is_apt = lambda it: it["history"] and any(map(has_position, f.items[it["reading"]]))
    next(filter(is_apt, f["reading"]))["history"] = 0


@plant("P22")
def cursor_goes_back(f, rows):
    is_apt = lambda it: it["method"] == "PUT" and it["status"] == 200 and it["sent"][0]
    next(filter(is_apt, f["cursor"]))["position"] = 0


@plant("P23")
def false_snapshot(f, rows):
    is_apt = lambda it: it["snapshot"] and all((one, it["position"]) in f.states for one in f.histories_of(it))
    got = next(filter(is_apt, f["get_snapshot"]))
    got["snapshot"] = {**got["snapshot"], "state": "0"}


@plant("P24")
def snapshot_is_lost(f, rows):
    put = next(it for it in f["put_snapshot"] if it["status"] == 200 and f.stands(it))
    asked = dict(t0=put["t"] + 0.001, t=put["t"] + 0.002, at_least=0, snapshot=None, position=0)
    rows.append({**put, "k": "get_snapshot", "status": 404, **asked})


@plant("P24")
def snapshot_is_withheld(f, rows):
    snapshot_is_lost(f, rows)
    rows[-1]["status"] = 409


@plant("P25")
def time_falls(f, rows):
    second_reading(f)[1]["time_ms"] = 0


@plant("P25")
def stall_takes_time(f, rows):
    f["stalled"][0]["time_ms"] -= 4000


@plant("P26")
def wrong_council(f, rows):
    status = f["status"][-1]
    status["council"] = {**status["council"], "seats": status["council"]["seats"] + 1}


@plant("P26")
def wrong_grown_quorum(f, rows):
    status = f["status"][-1]
    status["council"] = {**status["council"], "grown_quorum": status["council"]["grown_quorum"] - 1}


@plant("P28")
def accepted_without_quorum(f, rows):
    outage = f["stranded"][0]
    asked = dict(peer=outage["peers"][0], t0=outage["t"] + 0.1, t=outage["t"] + 0.2)
    rows.append({**receipt(f), **asked, "tag": "minority-1"})


def never_pays(promise):
    def spoil(f, rows):
        is_paid = lambda it: any(map(is_payment(it), f.receipts))
        debt = next(it for it in f["owed"] if it["promise"] == promise and is_plain(it) and is_paid(it))
        for call in filter(is_payment(debt), f.receipts):
            call.update(status=503, error="holding")

    is_plain = lambda debt: "seats" not in debt and "state" not in debt
    is_payment = lambda debt: lambda it: it["peer"] == debt["peers"][0] and 0 <= it["t0"] - debt["t"] <= debt["seconds"]
    spoil.__name__ = f"stuck_against_{promise}"
    plant(promise)(spoil)


for name in ("P27", "P29", "P30", "P32", "P33", "P39", "P40", "P41", "P42", "P45"):
    never_pays(name)


@plant("P31")
def second_founding(f, rows):
    last = f["status"][-1]
    rows.append({**first(f["start"], found=True), "peer": last["peer"], "run": 99, "t": f.end})
    rows.append({**last, "run": 99, "t0": f.end, "state": "live", "members": 1, "position": 0, "history": 0})


@plant("P32")
def recovery_drops_what_survivors_had(f, rows):
    next(it for it in f["recovery"] if it["position"])["position"] = 0


@plant("P33")
def slow_leave(f, rows):
    # Later pauses of its peer would be taken off, so the added time lies past the record's end.
    f["leave"][0]["t"] = f.end + 30


@plant("P34")
def crash(f, rows):
    f["exit"][0].update(code=101, asked=False)


@plant("P35")
def log_grows(f, rows):
    next(it for it in f["put_snapshot"] if f.world["retention_mib"])
    f.statuses[f["last"][0]["peer"]][-1]["retained_bytes"] = 1 << 30


@plant("P36")
def open_door(f, rows):
    first(f["asked"], promise="P36")["got"] = 200


@plant("P37")
def joins_twice(f, rows):
    leave = first(filter(f.stands, f.table.values()), joined=False)
    leave["joined"] = True


@plant("P42")
def goes_on_with_a_failed_disk(f, rows):
    first(f["asked"], promise="P42")["got"] = None


@plant("P41")
def a_stranger_gets_in(f, rows):
    first(f["asked"], promise="P41", want=[])["got"] = ["p50"]


@plant("P44")
def two_results(f, rows):
    answer = first(f["showdown"], status=200)
    rows.append({**answer, "result": {**answer["result"], "seed": "another"}})


@plant("P45")
def a_revoked_player_gets_in(f, rows):
    first(f["asked"], promise="P45", want=False)["got"] = True


def timed_deliveries(f):
    span = f["timed"][0]
    is_timed = lambda it: it["type"] == "event" and span["t0"] + 5 < it["t"] < span["t"]
    return [it for it in f["item"] if is_timed(it) and f.readings[it["reading"]]["reader"] == "witness"]


@plant("P38")
def one_miss(f, rows):
    timed_deliveries(f)[0]["t"] += 6


@plant("P38")
def a_slow_wave(f, rows):
    for item in sightings(f, timed_deliveries(f)[0]["tag"]):
        item["t"] += 2


@plant("P38")
def a_heavy_tail(f, rows):
    for item in timed_deliveries(f)[::300]:
        item["t"] += 1.5


@plant("P39")
def a_line_is_filled(f, rows):
    line = f["line"][0]
    line["sent_bytes"] = 0.9 * 125 * line["kbit_per_s"] * (line["t"] - line["t0"])


@plant("P39")
def bloat(f, rows):
    f["measured"][0]["sent_bytes"] *= 3


@plant("P39")
def load_is_shed(f, rows):
    for call in f.receipts[::50] if f["measured"][0] else []:
        call.update(status=429, error="busy")


@plant("P39")
def a_crowd_drifts(f, rows):
    first(f["asked"], promise="P39")["got"] = 1


@plant("P44")
def a_package_skips(f, rows):
    rows.remove(f["game_item"][10])


@plant("P44")
def a_package_repeats(f, rows):
    insert(rows, f["game_item"][10], dict(f["game_item"][10]))


@plant("P44")
def a_package_alters(f, rows):
    first(f["game_item"], type="event")["crc"] += 1


@plant("P44")
def a_package_names_a_false_place(f, rows):
    first(f["game_call"], fate="delivered")["position"] += 1


@plant("P44")
def a_package_refuses_falsely(f, rows):
    first(reversed(f["game_call"]), verb="publish", fate="delivered")["fate"] = "refused"


@plant("P44")
def a_package_denies_falsely(f, rows):
    first(reversed(f["game_call"]), verb="look_up", fate="delivered")["fate"] = "never"


@plant("P44")
def a_package_plays_on_past_a_recovery(f, rows):
    first(f["asked"], promise="P44", what="what c was told stands")["got"] = None


@plant("P6")
def a_strict_reader_passes_a_gap(f, rows):
    strict = {it["reading"] for it in f["reading"] if it["reader"] == "strict"}
    gap = next(it for it in f["item"] if it["reading"] in strict and it.get("reason") == "lost")
    insert(rows, gap, {**first(f["item"], type="event"), "reading": gap["reading"], "position": gap["through"] + 1})


@plant("P46")
def no_wake_up(f, rows):
    first(f["asked"], promise="P46")["got"] = False


@plant("P47")
def a_game_keeps_its_wrong_state(f, rows):
    first(f["asked"], promise="P47", want="true")["got"] = "astray"


@plant("P48")
def one_folder_runs_twice(f, rows):
    first(f["asked"], promise="P48")["got"] = [-9, False]


@plant("P49")
def cursors_have_no_bound(f, rows):
    first(f["asked"], promise="P49")["got"] = [257, 200]


def wrong_answer(promise):
    def spoil(f, rows):
        first(f["asked"], promise=promise)["got"] = "planted"

    spoil.__name__ = f"wrong_answer_against_{promise}"
    plant(promise)(spoil)


for name in ("P13", "P26", "P28", "P31", "P33", "P50", "P51", "P52", "P53", "P54", "P72"):
    wrong_answer(name)


@plant("P10")
def late_events_go_unreported(f, rows):
    told = {f.readings[it["reading"]]["peer"] for it in f["item"] if it.get("reason") == "late"}
    for status in f.statuses[next(it["peer"] for it in f["last"] if it["peer"] not in told)]:
        status["late_events"] = 3


@plant("P13")
def evasive_look_up(f, rows):
    next(it for it in f["lookup"] if not f.recoveries and not f.disk_faults(it["peer"]))["fate"] = "unknown"


@plant("P26")
def too_many_sit(f, rows):
    is_apt = lambda it: it["state"] == "live" and it["council"]["seated"] and it["round"] % 32 < 24
    status = next(filter(is_apt, reversed(f["status"])))
    rows += [{**status, "peer": f"extra{number}"} for number in range(status["council"]["seats"])]


def sound_receipt(f):
    return next(it for it in f.receipts if f["steady"] and f.is_sound(it["peer"], it["t0"] - 2, it["t0"] + 14))


@plant("P27")
def a_sound_peer_holds(f, rows):
    sound_receipt(f).update(status=503, error="holding", keyed=False)


@plant("P27")
def a_sound_peer_stands_still(f, rows):
    call = sound_receipt(f)
    for status in (it for it in f.statuses[call["peer"]] if -2 < it["t0"] - call["t0"] < 14):
        status["position"] = 1


@plant("P50")
def a_crash_is_a_copy(f, rows):
    next(it for it in f["status"] if not f["moved"] and not f.disk_faults(it["peer"]))["is_copy"] = True


@plant("P13")
def a_young_key_expires(f, rows):
    lookup = next(it for it in reversed(f["lookup"]) if (f.status_before(it) or {}).get("time_ms", 0) > 605_000 and it["after"] > 2000)
    lookup["fate"] = "unknown"


@plant("P14")
def a_look_up_names_no_event(f, rows):
    first(f["lookup"] if f["last"] and not f.recoveries else [], fate="delivered")["position"] = 10**9


@plant("P4")
def a_stream_lags_behind_its_status(f, rows):
    call = sound_receipt(f)
    readings = (it["reading"] for it in f["reading"] if (it["peer"], it["reader"]) == (call["peer"], "witness"))
    items = [item for it in readings for item in f.items.get(it, [])]
    next(it for it in items if it.get("position") == call["position"])["t"] = call["t0"] + 13
