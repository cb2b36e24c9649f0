#!/usr/bin/env python3
"""Makes worlds with an old daemon, and goes on with a new one on the same folders, and the other way round.
The `mixed` cases run both in one world, and are part of `scripts/check`.

    unshare --map-root-user --net --pid --fork --kill-child sh -c 'ip link set lo up; audit/upgrade.py OLD NEW [CASE...]'
"""

import base64
import hashlib
import http.client
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

OLD, NEW = sys.argv[1:3]
PATIENCE_S = 120


def cli(binary, *words):
    # An earlier release knows no such flag.
    env = os.environ | {"MURMURATION_FRIENDS": "1"}
    done = subprocess.run([binary, *map(str, words)], env=env, capture_output=True, text=True)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout.strip()


def until(what, condition, seconds=PATIENCE_S):
    limit = time.time() + seconds
    while not (found := condition()):
        assert time.time() < limit, f"waited in vain until {what}"
        time.sleep(0.1)
    return found


class Peer:
    def __init__(self, world):
        self.world, number = world, len(world.peers) + 1
        self.dir, self.host = world.folder / f"p{number}", f"127.0.{world.number}.{number}"
        self.port, self.process = 18000 + 20 * world.number + number, None
        self.may_skip = False  # A newcomer starts near the newest snapshot, unless it is given a checkpoint.
        world.peers.append(self)

    def start(self, binary, *flags, join=()):
        words = ["run", "--world", self.world.file, "--data", self.dir, "--listen", f"{self.host}:7700", *flags]
        words += ["--api", f"127.0.0.1:{self.port}", "--no-port-mapping", "--search-lan", "false"]
        words += ["--join", *(f"{it.id}@{it.host}:7700" for it in join)] if join else []
        self.id = cli(binary, "id", "--data", self.dir)
        with open(f"{self.dir}.log", "w") as log:
            self.process = subprocess.Popen([binary, *map(str, words)], stdout=log, stderr=log)
        return self

    def said(self):
        return " | ".join(Path(f"{self.dir}.log").read_text().strip().splitlines()[-3:])

    def open(self, method, path, body=None, headers=()):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=15)
        token = (self.dir / "api-token").read_text().strip()
        connection.request(method, path, body, {"Authorization": f"Bearer {token}", **dict(headers)})
        return connection.getresponse()

    def ask(self, *request):
        try:
            with self.open(*request) as reply:
                body = reply.read()
                return reply.status, json.loads(body) if body.startswith(b"{") else {}
        except (OSError, http.client.HTTPException):
            return 0, {}

    def status(self):
        return self.ask("GET", "/v1/status")[1]

    def outcome(self, seconds):
        """What has become of a start after so long, or as soon as it is live or has ended."""
        limit = time.time() + seconds
        while time.time() < limit and self.process.poll() is None and self.status().get("state") != "live":
            time.sleep(0.1)
        if self.process.poll() is not None:
            return f"exit {self.process.returncode}: {self.said()}"
        return "{state}, {cause}: {reason}".format(**self.status())

    def publish(self, key, size=60):
        payload = f"{key} ".encode().ljust(size, b".")
        status, answer = self.ask("POST", "/v1/events", payload, {"Idempotency-Key": key})
        if status == 200:
            receipt = answer["position"], answer["id"]
            if self.world.receipts.setdefault(key, receipt) != receipt:
                self.world.breaches.append(f"{key} has two receipts")
        self.world.calls[key] = self, size
        return status == 200

    def read(self, query="after=0"):
        end, items = self.status()["position"], []
        with self.open("GET", f"/v1/events?allow_gaps=true&{query}") as reply:
            assert reply.status == 200, reply.read()
            while not items or items[-1]["position"] < end:
                item = json.loads(reply.readline().strip() or '{"type": "none"}')
                if self.may_skip and not items and item.get("reason") == "lost":
                    items = self.world.story[: item["through"]]
                    continue
                item.pop("place", None)  # An old daemon gives only its parts.
                if item["type"] == "presence":
                    item.pop("timestamp", None)  # An old daemon leaves it out.
                assert item["type"] != "gap" or item["reason"] == "late", item
                items += [item] if item["type"] in ("event", "presence") else []
        return items

    def files(self):
        return {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in (self.dir / "log").iterdir()}


class World:
    def __init__(self, name):
        self.name, self.number = name, list(CASES).index(name) + 1
        self.folder = Path(tempfile.mkdtemp("", f"upgrade-{name}-"))
        self.file, self.peers, self.keys = self.folder / "world", [], itertools.count()
        self.receipts, self.calls, self.breaches, self.story = {}, {}, [], []

    def note(self, text):
        print(f"  {self.name}: {text}", flush=True)

    @property
    def running(self):
        return [it for it in self.peers if it.process and it.process.poll() is None]

    def found(self, binary, count, *settings):
        cli(binary, "world", "new", "--out", self.file, *settings)
        founder = Peer(self).start(binary, "--found")
        self.accepts()
        self.first = founder.status()["checkpoint"]
        for _ in range(count - 1):
            Peer(self).start(binary, join=[founder])
        until("all sit", lambda: founder.status()["council"]["seats"] == count)
        self.accepts()
        return founder

    def accepts(self):
        for peer in self.running:
            key = f"k{next(self.keys)}"
            try:
                until(f"{peer.dir.name} accepts", lambda: peer.publish(key))
            except AssertionError as error:
                raise AssertionError(f"{error}: {peer.outcome(0)}") from None

    def load(self, seconds, then=lambda: None, size=8000, callers=36, pause=0):
        """Publishes at all peers, and calls `then` while that goes on. A megabyte makes a checkpoint."""
        ended = threading.Event()

        def publish(peer):
            while not ended.is_set():
                number = next(self.keys)
                ended.wait(pause if peer.publish(f"k{number}", size if number % 2 else 60) else 0.3)

        peers = self.running * (callers // len(self.running))
        threads = [threading.Thread(target=publish, args=[it]) for it in peers]
        [it.start() for it in threads]
        try:
            time.sleep(seconds)
            then()
        finally:
            ended.set()
            [it.join() for it in threads]

    def stop(self, kill=False, peers=None):
        peers = peers or self.running
        [it.process.kill() if kill else it.process.terminate() for it in peers]
        [it.process.wait(40) for it in peers]

    def check(self):
        """Every reading is the story so far and more, and has each receipt's event once, at its place."""
        self.accepts()
        end = max(it.status()["position"] for it in self.running)
        for peer in self.running:
            until("it is level", lambda: peer.status()["position"] >= end)
            items = peer.read()
            assert items[: len(self.story)] == self.story[: len(items)], "the story has changed"
            assert [it["position"] for it in items] == list(range(1, len(items) + 1)), "a hole"
            events = [it for it in items if it["type"] == "event"]
            places = {base64.b64decode(it["payload"]).split()[0].decode(): (it["position"], it["id"]) for it in events}
            assert len(places) == len(events), "an event came twice"
            assert self.receipts.items() <= places.items(), "a receipt is false"
            self.story = max(self.story, items, key=len)
        assert not self.breaches, self.breaches

    def save(self):
        """Stores a snapshot and a cursor at each peer."""
        self.check()
        self.saved = place = {name: self.story[-1][name] for name in ("position", "history", "checksum")}
        for peer in self.running:
            path = "/v1/snapshots/{position}?history={history}&checksum={checksum}".format(**place)
            assert peer.ask("PUT", path, json.dumps(place))[0] in (200, 204)
            assert peer.ask("PUT", "/v1/cursors/game", json.dumps(place | {"generation": 0}))[0] in (200, 204)
        time.sleep(2)

    def go_on(self, binary, peers=None, *flags):
        """Starts the stopped peers, retries old calls, and lets in two newcomers. The second replays all."""
        peers = peers or list(self.peers)
        [it.start(binary, *flags) for it in peers]
        self.check()
        open_calls = self.calls.keys() - self.receipts.keys()
        for key in [*list(open_calls)[:40], *list(self.receipts)[::10]]:
            peer, size = self.calls[key]
            peer in peers and until("a retry is answered", lambda: peer.publish(key, size))
        for peer in peers:
            assert peer.ask("GET", "/v1/snapshot")[1] == self.saved, "the snapshot is gone"
            assert peer.read("cursor=game")[0] == self.story[self.saved["position"]], "the cursor has moved"
        Peer(self).start(binary, join=peers[:1]).may_skip = True
        self.check()
        assert until("it has a snapshot", lambda: self.peers[-1].ask("GET", "/v1/snapshot")[0] == 200)
        self.load(8)
        Peer(self).start(binary, "--follow-only", "--trust", self.first, join=peers[:3])
        self.check()
        self.stop(kill=True)
        [cli(binary, "log", "verify", "--data", it.dir) for it in self.peers]
        self.note(f"{len(self.story)} positions, {len(self.receipts)} receipts, {len(open_calls)} calls left open")

    def history(self, kill, seconds=8):
        self.load(seconds)
        self.save()
        assert self.running[0].status()["checkpoint"] != self.first, "it has passed no checkpoint"
        self.load(3, lambda: self.stop(kill))


def upgrade(count, kill, *settings):
    def case(w):
        w.found(OLD, count, *settings)
        w.history(kill)
        w.go_on(NEW)

    return case


def move(w, binary, host):
    w.stop()
    shutil.copytree(host.dir, w.folder / "copy")
    shutil.rmtree(host.dir)
    (w.folder / "copy").rename(host.dir)
    host.start(binary, "--trust-folder")
    w.accepts()


def trusted(is_read, binary=OLD):
    def case(w):
        host = w.found(OLD, 1)
        w.load(6)
        w.save()
        move(w, binary, host)
        is_read and w.check()
        w.load(3, lambda: w.stop(kill=True))
        w.go_on(NEW)
        [it.start(NEW) for it in w.peers]
        w.accepts()
        late = w.story[-2]["position"]
        w.note(f"a late bare position gets {[it.open('GET', f'/v1/events?after={late}').status for it in w.peers]}")
        if (reply := host.open("GET", f"/v1/events?after={late}&history=0")).status != 200:
            w.note(reply.read().decode())

    return case


def recovered(w):
    owner = w.found(OLD, 3, "--presence")
    w.load(5)
    w.stop(True, w.peers[1:])
    del w.peers[1:]
    [shutil.rmtree(w.folder / name) for name in ("p2", "p3")]
    until("it holds", lambda: owner.status()["state"] == "holding")
    time.sleep(2)
    body = {"roll": owner.ask("POST", "/v1/roll-call")[1], "owner_key": Path(f"{w.file}.owner-key").read_text()}
    assert owner.ask("POST", "/v1/recovery", json.dumps(body))[0] == 204
    w.accepts()
    w.calls = {key: it for key, it in w.calls.items() if it[0] is owner}
    w.receipts = {key: it for key, it in w.receipts.items() if key in w.calls}
    w.history(kill=True, seconds=4)
    w.go_on(NEW)


def two_return(before, after):
    """All three are killed, and two come back."""

    def case(w):
        w.found(before, 3)
        w.load(4, lambda: w.stop(kill=True))
        [it.start(after) for it in w.peers[:2]]
        w.note(w.peers[0].outcome(20))
        w.peers[2].start(after)
        w.check()

    return case


def ledger_of(binary):
    return int(re.search(r"ledger version (\d+)", cli(binary, "--version"))[1])


def update(w, peer, *flags, kill=False, binary=NEW):
    """Starts one peer again while the rest run. If it has left, it stays away until the roster has forgotten it."""
    w.stop(kill, [peer])
    if not kill:
        other, later = w.running[0], w.running[0].status()["round"] + 64
        until("it is forgotten", lambda: other.status()["round"] > later)
    peer.start(binary, *flags)
    w.accepts()


def in_turn(w, *stages):
    """Takes each stage under load, and checks all streams and receipts after it. Only the last may move the ledger on."""
    for stage in stages:
        assert {it.status()["ledger_version"] for it in w.running} == {ledger_of(OLD)}
        w.load(1, stage, size=600, callers=8, pause=0.02)
        w.check()


def moves_on(peers):
    until("the ledger moves on", lambda: {it.status().get("ledger_version") for it in peers} == {ledger_of(NEW)})


def is_too_old(peer):
    said = peer.outcome(0) if peer.process.wait(PATIENCE_S) else "exit 0"
    assert "update" in said.lower() and "damaged" not in said, said


def mixed(w):
    """Three voters and two followers update one at a time. Peers of each release leave and come back, and one stays old."""
    a = w.found(OLD, 3, "--presence")
    b, c = w.peers[1:]
    old = Peer(w).start(OLD, "--follow-only", join=[a])
    w.accepts()

    def first():
        update(w, c)
        Peer(w).start(NEW, "--follow-only", join=[a])
        w.accepts()

    def second():
        update(w, b, kill=True)
        update(w, c)
        update(w, old, "--follow-only", binary=OLD)

    def last():
        w.stop(True, [a])
        a.start(NEW)
        moves_on([it for it in w.peers if it is not old])
        if ledger_of(OLD) < ledger_of(NEW):
            is_too_old(old)
            is_too_old(old.start(OLD, "--follow-only"))
            is_too_old(Peer(w).start(OLD, "--follow-only", join=[a]))
            w.peers.pop()
        update(w, old, "--follow-only", kill=True)
        update(w, c)

    in_turn(w, first, second, last)
    Peer(w).start(NEW, "--follow-only", "--trust", w.first, join=[a, b, c])
    w.check()
    w.note(f"{len(w.story)} positions, {len(w.receipts)} receipts")


def mixed_host(is_host_first):
    """Only the host votes. It updates before its two guests, or after one of them."""

    def case(w):
        host = Peer(w)
        cli(OLD, "world", "new", "--out", w.file, "--voters", cli(OLD, "id", "--data", host.dir))
        host.start(OLD, "--found")
        w.accepts()
        early, late = [Peer(w).start(OLD, join=[host]) for _ in range(2)]
        w.accepts()
        stages = [lambda: update(w, host, kill=True), lambda: update(w, early)]
        in_turn(w, *stages[:: 1 if is_host_first else -1], lambda: (update(w, late, kill=True), moves_on(w.peers)))
        w.load(2, size=600, callers=8, pause=0.02)
        w.check()

    return case


RULES = """import { Game } from "murmuration-peer";
export default class Dice extends Game {
  static moves = { play: [] };
  static topics = ["a", "b", "c", "d", "e"];
  seen = [];
  play(ctx) { ctx.draw("drawn"); ctx.after(300, "rung"); }
  drawn(ctx) { this.seen.push(ctx.roll(6)); }
  rung(ctx) { this.seen.push(ctx.now); }
}
"""


def mixed_game(w):
    """Both releases compute one state. Rules that the new one has built are activated only once the old has gone."""
    source, moves = w.folder / "rules.js", itertools.count(1)
    source.write_text(RULES)
    old, new = [w.folder / f"{it}.wasm" for it in ("old", "new")]
    [cli(binary, "game", "build", source, "--out", out) for binary, out in [(OLD, old), (NEW, new)]]
    a = w.found(OLD, 2, "--game", old)
    activation = ["game", "activate", new, "--data", w.peers[1].dir, "--owner-key", f"{w.file}.owner-key"]
    activation += ["--accept", "fewer-steps"]

    def agree():
        for peer in w.peers:
            made = next(moves)
            key = {"Idempotency-Key": f"move{made}"}
            until("a move is taken", lambda: peer.ask("POST", "/v1/moves", '["play"]', key)[1].get("ok"))

        def states():
            found = [it.ask("GET", "/v1/state?path=seen")[1] for it in w.peers]
            is_over = all(len(it.get("value", ())) == 2 * made for it in found)
            return is_over and len({it["position"] for it in found}) == 1 and found

        first, second = until("all draws and timers are over", states)
        assert (first["hash"], first["value"]) == (second["hash"], second["value"]), (first, second)

    agree()
    update(w, w.peers[1], kill=True)
    agree()
    if ledger_of(OLD) < ledger_of(NEW):
        refused = subprocess.run([NEW, *map(str, activation)], capture_output=True, text=True)
        assert refused.returncode and "needs ledger version" in refused.stderr, refused
    update(w, a, kill=True)
    moves_on(w.peers)
    agree()
    cli(NEW, *activation)
    agree()


def downgrade(founder, count, is_trusted=False, seconds=8, insists=True):
    """The old daemon gets folders that the new one has written to. Afterwards the new one must find all."""

    def case(w):
        host = w.found(founder, count)
        w.load(6)
        w.save()
        w.stop(kill=True)
        [it.start(NEW) for it in w.peers]
        w.accepts()
        is_trusted and move(w, NEW, host)
        w.load(seconds, lambda: w.stop(kill=True))
        before = [it.files() for it in w.peers]
        [it.start(OLD) for it in w.peers]
        outcomes = [it.outcome(15) for it in w.peers]
        w.note(f"the old daemon: {outcomes[0]}")
        if outcomes[0].startswith("holding") and insists:
            w.stop(kill=True)
            [it.start(OLD, "--trust-folder") for it in w.peers]
            w.note("with --trust-folder: " + host.outcome(30))
        if host.status().get("state") == "live":
            w.load(8)
            try:
                w.check()
                w.note("it works")
            except (AssertionError, OSError, http.client.HTTPException) as error:
                w.note(f"it does not work: {error} / {host.said()}")
        w.stop(kill=True)
        for peer, files in zip(w.peers, before):
            w.note(f"log files gone: {files.keys() - peer.files().keys()}; untouched: {files == peer.files()}")
        [it.start(NEW) for it in w.peers]
        w.note("the new daemon again: " + (outcome := host.outcome(15)))
        w.stop(kill=True)
        w.go_on(NEW, None, *["--trust-folder"] * outcome.startswith("holding"))

    return case


CASES = {
    "lone_left": upgrade(1, False),
    "lone_killed": upgrade(1, True),
    "three_left": upgrade(3, False, "--presence"),
    "three_killed": upgrade(3, True),
    "ten_killed": upgrade(10, True),
    "trusted_read": trusted(True),
    "trusted_unread": trusted(False),
    "trusted_anew": trusted(True, NEW),
    "recovered": recovered,
    "mixed": mixed,
    "mixed_host_first": mixed_host(True),
    "mixed_guest_first": mixed_host(False),
    "mixed_game": mixed_game,
    "two_stay_old": two_return(OLD, OLD),
    "two_stay_new": two_return(NEW, NEW),
    "two_upgraded": two_return(OLD, NEW),
    "back_lone": downgrade(OLD, 1),
    "back_three": downgrade(OLD, 3),
    "back_three_briefly": downgrade(OLD, 3, insists=False),
    "back_new_world": downgrade(NEW, 3),
    "back_trusted": downgrade(OLD, 1, True),
    "back_just_trusted": downgrade(OLD, 1, True, 0.5),
}


def run(name):
    world = World(name)
    try:
        CASES[name](world)
        print(f"{name}: kept", flush=True)
        return True
    except Exception:
        print(f"{name}: BROKEN, see {world.folder}\n{traceback.format_exc()}", flush=True)
        return False
    finally:
        world.stop(kill=True)


if __name__ == "__main__":
    with ProcessPoolExecutor(len(CASES)) as pool:
        sys.exit(not all(list(pool.map(run, sys.argv[3:] or CASES))))
