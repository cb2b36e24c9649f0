"""Real peers in a private network namespace, the faults that strike them, and the record."""

import asyncio
import json
import random
import re
import signal
import subprocess
import time

import client
import keys
import wire

RECOVERY_S = 90
"""The documents say "by itself" and give no time. This is the audit's reading of "in the end"."""

LEAVE_S = 20
"""A leaver gives up after 200 rounds, or 20 s if that is longer."""


def quorum(seats, liars):
    return (seats + liars) // 2 + 1


def grown_quorum(seats, liars, rollbacks=1):
    least = quorum(seats, liars)
    return min(max(seats + liars + rollbacks + 1 - least, least), seats)


def term(status):
    """Which term of 32 rounds the next round is in."""
    return status["round"] // 32


class GaveUp(Exception):
    """The world did not do what the rest of a trial depends on."""


class Peer:
    def __init__(self, world, index):
        self.world, self.index = world, index
        self.ip = f"127.0.1.{index + 1}"
        self.data = world.folder / f"peer{index}"
        self.process = None
        self.status = {}
        self.position = 0  # how far its game has read
        self.place = "0"  # the same, as the peer gave it
        self.disk = 0  # counts the times that its disk lost something
        self.is_paused = False
        self.runs = 0
        self.copied = False  # whether the audit has ever given it cause to say `is_copy`
        self.said_copy = False  # in this run
        self.began_as_copy = None  # by this run's first status
        self.flags = []
        self.keys = {}  # idempotency key -> (its payload's digest, a position before its first use)
        self.liar = False
        self.acceptance = None  # what to do the moment that its next 200 arrives
        self.tasks = []

    def running(self):
        return self.process is not None and self.process.returncode is None

    def council(self, field):
        return self.status.get("council", {}).get(field)

    def address(self):
        return self.ip, 7701

    def token(self):
        file = self.data / "api-token"
        return {"Authorization": f"Bearer {file.read_text().strip() if file.exists() else ''}"}

    async def ask(self, method, path, body=b"", headers=None, patience_s=15):
        headers = self.token() | (headers or {})
        return await wire.request(self.address(), method, path, headers, body, patience_s)

    async def start(self, *flags):
        world = self.world
        world.may_have_branched |= "--trust-folder" in flags
        if world.certified and not (self.data / "certificate").exists():
            key = (await world.command("id", "--data", self.data))[1].strip()
            certify = ("world", "certify", "--world", world.file, "--player", key, "--days", "1")
            output = (await world.command(*certify))[1]
            (self.data / "certificate").write_text(re.search(r"murmuration-cert\S+", output)[0])
        with open(world.folder / f"peer{self.index}.log", "ab") as log:
            self.process = await asyncio.create_subprocess_exec(
                *("nice", "-n", "10"),  # the audit times the peers, so it must not wait behind them
                *(world.binary, "run", "--world", world.file, "--data", self.data),
                *("--listen", f"{self.ip}:7700", "--api", f"{self.ip}:7701"),
                *world.flags,
                *self.flags,
                *flags,
                stdout=log,
                stderr=log,
            )
        self.status, self.said_copy, self.runs = {}, False, self.runs + 1
        self.began_as_copy = None
        world.note("start", peer=self.index, disk=self.disk, copied=self.copied)
        world.spawn(self.watch(self.process))
        if not self.tasks:
            games = (client.play, client.load, keys.load)
            self.tasks = [world.spawn(game(self)) for game in games]

    async def watch(self, process):
        while process.returncode is None:
            answer = await self.ask("GET", "/v1/status")
            if answer.status == 200 and process.returncode is None:
                self.status = answer.json()
                self.said_copy |= self.status["is_copy"]
                if self.began_as_copy is None:
                    self.began_as_copy = self.said_copy
                fields = ("state", "position", "round", "members", "is_copy")
                shown = {key: self.status[key] for key in fields}
                fields = ("seats", "liars", "quorum", "grown_quorum", "seated")
                shown |= {key: self.council(key) for key in fields}
                shown["uplink"] = self.status["uplink_bytes_per_s"]
                self.world.note("status", peer=self.index, disk=self.disk, **shown)
            await asyncio.sleep(self.world.poll_s if self.status else 0.02)
        self.world.note("exit", peer=self.index, code=process.returncode)
        if self.process is process:
            self.status = {}

    def signal(self, number):
        self.world.note("signal", peer=self.index, name=signal.Signals(number).name)
        self.is_paused = number == signal.SIGSTOP
        if self.running():
            self.process.send_signal(number)

    async def exits(self, within_s):
        try:
            return await asyncio.wait_for(self.process.wait(), within_s)
        except asyncio.TimeoutError:
            return None

    def retire(self):
        for task in self.tasks:
            task.cancel()
        self.world.peers.remove(self)


class World:
    def __init__(self, binary, folder, seed):
        self.binary, self.folder, self.seed = binary, folder, seed
        self.file = folder / "world"
        self.dice = random.Random(seed)
        self.record = open(folder / "record.jsonl", "w")
        self.epoch = time.monotonic()
        self.peers, self.made, self.events, self.top = [], 0, 0, 0
        self.tasks, self.calls = set(), set()
        self.loaded = True
        self.flags, self.settings = [], []  # for `run`, and for `world new`
        self.certified = False
        self.may_have_branched = False  # there has been a recovery or a trusted start
        self.seats = None  # of a council that is drawn by lot, in a world that bears no liars
        self.rate = 12  # calls a second at each peer
        self.large = 0.05  # the share of payloads that are several packets long
        self.snapshot_every = None
        self.poll_s = 0.25
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def note(self, kind, **facts):
        entry = {"t": round(time.monotonic() - self.epoch, 4), "kind": kind} | facts
        self.record.write(json.dumps(entry) + "\n")

    def expect(self, promise, what, got, *allowed):
        self.note("expect", promise=promise, what=what, got=got, allowed=allowed)

    def spawn(self, work):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.note("error", what=repr(task.exception()))

        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    async def command(self, *words):
        process = await asyncio.create_subprocess_exec(
            self.binary, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()

    async def until(self, condition, within_s):
        deadline = time.monotonic() + within_s
        while not condition() and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        return bool(condition())

    async def note_own_stalls(self):
        """They excuse nothing, but tell a reader when the machine was too busy to time a peer."""
        while True:
            began = time.monotonic()
            await asyncio.sleep(0.1)
            if (late := time.monotonic() - began - 0.1) > 0.5:
                self.note("stall", seconds=round(late, 2))

    async def form(self, count, round_ms=100):
        settings = ["--round-ms", str(round_ms)] + ["--certified"] * self.certified
        settings += ["--seats", str(self.seats), "--liars-percent", "0"] if self.seats else []
        code, said = await self.command("world", "new", "--friends", "--out", self.file, *settings, *self.settings)
        self.note("world", round_ms=round_ms, seats=self.seats)
        if code:
            raise GaveUp(said)
        self.spawn(self.note_own_stalls())
        founder = self.newcomer()
        await founder.start("--found")
        await self.recover([founder], "founding")
        await self.arrive(count - 1)
        await self.until(lambda: founder.status.get("members") == count, RECOVERY_S)
        self.expect("recovers", "members", founder.status.get("members"), count)
        await self.settle()
        return list(self.peers)

    async def settle(self, peers=None):
        """Waits until these peers, or all, are the only members, and the council is of them."""
        peers = peers or self.peers
        voters = sum("--follow-only" not in peer.flags for peer in peers)
        wanted = [[len(peers), min(voters, self.seats or voters)]] * len(peers)

        def seen():
            return [[peer.status.get("members"), peer.council("seats")] for peer in peers]

        await self.until(lambda: seen() == wanted, RECOVERY_S)
        self.expect("council", "members and seats at each peer", seen(), wanted)

    async def list_contacts(self, peers):
        """Makes these peers the lasting contacts, without which no member skips lost history."""
        contacts = [peer.status["contact"] for peer in peers]
        code, said = await self.command("world", "contacts", "--world", self.file, "--add", *contacts)
        if code:
            raise GaveUp(said)
        roots = json.dumps({"lasting_contacts": contacts}).encode()
        for peer in self.peers:
            answer = await peer.ask("POST", "/v1/roots", roots, {"Content-Type": "application/json"})
            self.expect("recovers", f"peer {peer.index} takes new roots", answer.status, 204)

    def newcomer(self):
        self.peers.append(Peer(self, self.made))
        self.made += 1
        return self.peers[-1]

    def contact(self):
        live = [peer for peer in self.peers if peer.running() and peer.status.get("state") == "live"]
        live = [peer for peer in live if not peer.is_paused]  # its last status stands while it sleeps
        if not live:
            raise GaveUp("no peer is live")
        return "--join", self.dice.choice(live).status["contact"]

    async def arrive(self, count, *flags):
        peers = [self.newcomer() for _ in range(count)]
        for peer in peers:
            peer.flags = list(flags)
            await peer.start(*self.contact())
        await self.recover(peers, "joining")
        return peers

    def strike(self, peers, why):
        """From now until they recover, these peers are excused from the promises about time."""
        self.note("strike", peers=[peer.index for peer in peers], why=why)

    async def recover(self, peers, why):
        """A peer has recovered when it says `live` and its game has all that existed before."""
        top = self.top

        async def one(peer):
            peer.status = {}
            well = await self.until(
                lambda: peer.status.get("state") == "live" and peer.position >= top, RECOVERY_S
            )
            state = "live" if well else f"{peer.status.get('reason', 'down')} at {peer.position}"
            self.expect("recovers", f"peer {peer.index} after {why}", state, "live")
            if well:
                self.note("well", peer=peer.index)
            return well

        if not all(await asyncio.gather(*map(one, peers))):
            raise GaveUp(f"no recovery after {why}")

    async def kill(self, peers, why, at_acceptance=False):
        """With `at_acceptance`, all die the moment that the first one's next 200 is read."""

        def now():
            self.strike(self.peers if self.outnumbers(peers) else peers, why)
            for peer in peers:
                peer.signal(signal.SIGKILL)

        if at_acceptance:
            self.spawn(client.keep_calls_open(peers[0]))
            await asyncio.sleep(0.5)
            peers[0].acceptance = now
            if not await self.until(lambda: peers[0].acceptance is None, RECOVERY_S):
                raise GaveUp(f"peer {peers[0].index} accepts nothing")
        else:
            now()
        await asyncio.gather(*(peer.process.wait() for peer in peers))

    def outnumbers(self, gone):
        """Whether the rest are too few, by the quorums of docs/guarantees.md."""
        n = len(self.peers)
        if self.seats:  # at worst, all that are gone are drawn
            return self.seats - len(gone) < quorum(self.seats, 0)
        return n - len(gone) < quorum(n, n // 10)

    async def restart(self, peers, why, *flags):
        for peer in peers:
            await peer.start(*flags)
        await self.recover(self.peers if self.outnumbers(peers) else peers, why)

    async def leave(self, peers):
        """Returns how many seconds the slowest took."""
        self.strike(peers, "SIGTERM")
        began = time.monotonic()
        for peer in peers:
            peer.signal(signal.SIGTERM)
        # The extra second is for the process to be reaped.
        codes = await asyncio.gather(*(peer.exits(LEAVE_S + 1) for peer in peers))
        took = time.monotonic() - began
        for peer, code in zip(peers, codes):
            self.expect("leaves", f"exit code of peer {peer.index} after {took:.1f} s", code, 0)
            peer.signal(signal.SIGKILL)
            await peer.process.wait()
        return took

    def sever(self, peers):
        self.cut((peers, self.others(peers)), (self.others(peers), peers))

    def cut(self, *blocked, loss_percent=0):
        """Drops what each (senders, receivers) pair sends. With no arguments, heals."""

        def group(peers):
            return "{" + ",".join(peer.ip for peer in peers) + "}"

        rules = [f"ip saddr {group(a)} ip daddr {group(b)}" for a, b in blocked]
        rules += [f"numgen random mod 100 < {loss_percent}"] if loss_percent else []
        body = "".join(f"meta l4proto udp {rule} drop\n" for rule in rules)
        chain = f"chain cuts {{ type filter hook input priority 0\n{body}}}"
        script = f"table ip audit\ndelete table ip audit\ntable ip audit {{\n{chain}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)

    def mend(self):
        self.cut()
        for peer in self.peers:
            peer.signal(signal.SIGCONT)

    def others(self, peers):
        return [peer for peer in self.peers if peer not in peers]

    def some(self, count):
        return self.dice.sample(self.peers, count)

    async def powerless(self, peers, seconds):
        """Waits, while these peers have no quorum and so must accept nothing new."""
        self.note("powerless", peers=[peer.index for peer in peers], seconds=seconds)
        await asyncio.sleep(seconds)

    async def holds(self, peers, seconds):
        """The same, and by the end they must say so."""
        await self.powerless(peers, seconds)
        for peer in peers:
            self.expect("holds", f"the state of peer {peer.index}", peer.status.get("state"), "holding")

    async def finish(self):
        """Lets open calls end, then reads every peer's whole history a second time."""
        await asyncio.sleep(5)
        self.loaded = False
        self.note("quiet")
        await self.until(lambda: not self.calls, 30)
        await asyncio.sleep(2)
        await self.until(lambda: all(peer.position >= self.top for peer in self.peers), 30)
        for peer in self.peers:
            late = peer.status.get("totals", {}).get("late_events", 0)
            self.note("end", peer=peer.index, late=late)
        await asyncio.gather(*(keys.review(peer) for peer in self.peers[:12]))
        await asyncio.gather(*(client.reread(peer) for peer in self.peers[:12]))
        await self.kill(self.peers, "the end")
        for peer in self.peers:
            code, output = await self.command("log", "verify", "--data", peer.data)
            self.expect("damage", f"log verify at {peer.index}: {output[-200:]}", code, 0)
