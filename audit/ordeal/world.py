"""A world of real daemons, and the faults that can be done to it.

It runs inside a network namespace of its own. Peer N listens on 127.0.1.N, so a cut is a firewall
rule. Every fault goes into the record with the peers that it touches.
"""

import asyncio
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
from asyncio import sleep
from contextlib import asynccontextmanager
from pathlib import Path

import clients
from api import Api

PUBLISH_TIMEOUT_S = 10
RECOVERY_S = 90  # No time is promised for a recovery. This is far more than any needs.


class Stuck(Exception):
    """Something that was owed did not happen, so the trial cannot go on. The checks say what."""


class Misfire(Exception):
    """The trial did not bring about the state that it is meant to test."""


class Peer:
    def __init__(self, world, number):
        self.name, self.host = f"p{number}", f"127.0.1.{number}"
        self.port, self.dir = 17700 + number, world.folder / self.name
        self.flags = []  # For every start.
        self.env = {}  # The same.
        self.disk = None  # If a reboot is to lose what it has not synced.
        self.id = self.process = self.api = None
        self.run = 0
        self.up = asyncio.Event()
        self.may_exit = False
        self.faults = set()  # Those in force.
        self.status, self.status_asked = {}, 0
        self.watermarks = set()  # Its files in the machine's memory.
        self.receipts = []  # Keyed messages that it accepted, to be asked about again.

    @property
    def contact(self):
        return f"{self.id}@{self.host}:7700"

    @property
    def is_running(self):
        return self.process is not None and self.process.returncode is None

    @property
    def is_seated(self):
        """In a world where everyone sits, a member without a seat says `awaiting_seat` instead."""
        return not self.faults and self.status.get("cause") == "publishing"


def files_in_memory(pid):
    try:
        files = {link.resolve() for link in Path(f"/proc/{pid}/fd").iterdir()}
    except OSError:
        return set()
    return {file for file in files if file.parent == Path("/dev/shm")}


def names(peers):
    return [peer.name for peer in peers]


class World:
    def __init__(self, binary, folder, logs, recorder, seed):
        self.binary, self.folder, self.logs, self.recorder = binary, folder, logs, recorder
        self.write, self.now = recorder.write, recorder.now
        self.seed, self.dice = seed, random.Random(seed)
        self.file = folder / "world"
        self.peers, self.tasks, self.failures = [], set(), []
        self.retention_mib = None
        self.make_disk = lambda peer: None
        self.watermarks = set()
        self.last_fault = 0
        self.cores = os.sched_getaffinity(0)  # The peers'.
        self.clients = clients.Clients(self)
        self.spawn(self.watch_own_timer())

    # Plumbing.

    def spawn(self, job):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.failures.append(task.exception())

        task = asyncio.create_task(job)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    async def watch_own_timer(self):
        """Records when this program itself was held up, so that the peers are not blamed for it."""
        while True:
            due = self.now() + 0.05
            await sleep(0.05)
            if self.now() > due + 0.05:
                self.write("late", t0=due)

    async def command(self, *words, stdin=None, check=True):
        pipe = subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *map(str, words), stdin=pipe, stdout=pipe, stderr=pipe
        )
        out, err = await process.communicate(stdin)
        if check and process.returncode:
            raise Misfire(f"{' '.join(map(str, words))}: {err.decode()}")
        return process.returncode, (out + err if process.returncode else out).decode().strip()

    async def launch(self, *words, **options):
        pin = lambda: os.sched_setaffinity(0, self.cores)
        return await asyncio.create_subprocess_exec(
            *map(str, words), stdin=subprocess.DEVNULL, preexec_fn=pin, **options
        )

    async def cli(self, *words, check=True):
        return await self.command(self.binary, *words, check=check)

    async def until(self, condition, seconds):
        limit = self.now() + seconds
        while not condition() and self.now() < limit:
            await sleep(0.02)
        return bool(condition())

    async def require(self, what, condition, seconds=RECOVERY_S):
        if not await self.until(condition, seconds):
            raise Misfire(f"waited {seconds} s in vain until {what}")

    def expect(self, promise, what, got, want=True):
        """Records the answer to a question that has only one right answer."""
        self.write("asked", promise=promise, what=what, got=got, want=want)

    # Setting up.

    async def create(self, *flags, round_ms=100, retention_mib=None):
        self.retention_mib = retention_mib
        await self.cli("world", "new", "--friends", "--out", self.file, "--round-ms", round_ms, *flags)
        self.write(
            "world", round_ms=round_ms, retention_mib=retention_mib, presence="--presence" in flags, flags=flags
        )

    async def add(self, *flags):
        peer = Peer(self, len(self.peers) + 1)
        peer.flags = list(flags)
        self.peers.append(peer)
        peer.id = (await self.cli("id", "--data", peer.dir))[1]
        peer.disk = self.make_disk(peer)
        self.clients.attach(peer)
        return peer

    async def found(self, count, lasting=0, seats=None):
        """Starts a world, and waits for it to be calm. The first peers may be its lasting contacts."""
        while len(self.peers) < count:
            await self.add()
        founder, *others = self.peers
        if not founder.is_running:
            await self.start(founder, "--found")
        await self.owe("P29", "the founder's start", [founder])
        await asyncio.gather(*(self.start(peer, join=[founder]) for peer in others))
        await self.settle("P30", "joining", seats)
        if lasting:
            contacts = [peer.contact for peer in self.peers[:lasting]]
            await self.cli("world", "contacts", "--world", self.file, "--add", *contacts)
            for peer in self.peers:
                await self.cli("roots", "--data", peer.dir, "--lasting-contacts-of", self.file)
        return list(self.peers)

    async def start(self, peer, *flags, join=(), may_refuse=False, command=None):
        words = [*(command or ["run", "--world", self.file]), "--data", peer.dir, *peer.flags, *flags]
        words += ["--listen", f"{peer.host}:7700", "--api", f"127.0.0.1:{peer.port}"]
        words += ["--no-port-mapping", "--search-lan", "false"]
        words += ["--retention-mib", self.retention_mib] if self.retention_mib else []
        words += ["--join", *(other.contact for other in join)] if join else []
        peer.run, peer.status, peer.may_exit = peer.run + 1, {}, may_refuse
        with open(self.logs / f"{peer.name}.log", "a") as log:
            print(f"--- run {peer.run}, at {self.now()} s", file=log, flush=True)
            env = os.environ | peer.env
            peer.process = await self.launch(self.binary, *words, stdout=log, stderr=log, env=env)
        self.spawn(self.mourn(peer, peer.process, peer.run))
        if not await self.until(lambda: self.has_bound(peer) or not peer.is_running, RECOVERY_S):
            raise Misfire(f"{peer.name} neither started nor stopped")
        if peer.is_running:
            peer.id = self.has_bound(peer)["contact"].split("@")[0]
            self.write("start", peer=peer.name, run=peer.run, id=peer.id, found="--found" in flags)
            peer.watermarks |= files_in_memory(peer.process.pid)
            self.watermarks |= peer.watermarks
            self.mend("down", [peer])
            peer.api = Api(peer.port, (peer.dir / "api-token").read_text().strip())
            peer.up.set()

    def has_bound(self, peer):
        try:
            addresses = json.loads((peer.dir / "addresses.json").read_text())
        except (OSError, ValueError):
            return None
        return addresses if addresses["pid"] == peer.process.pid else None

    async def mourn(self, peer, process, run):
        code = await process.wait()
        if peer.run == run:
            peer.up.clear()
            peer.status = {}
        self.write("exit", peer=peer.name, run=run, code=code, asked=peer.may_exit)

    @property
    def running(self):
        return [peer for peer in self.peers if peer.is_running]

    def guides(self, peer):
        """Up to three contacts for a peer that needs some. They are in good health, unless the world holds."""
        others = [other for other in self.running if other is not peer]
        return ([other for other in others if other.is_seated] or others)[:3]

    # Faults.

    def strike(self, fault, peers, what=None):
        self.last_fault = self.write("fault", what=what or fault, peers=names(peers))["t"]
        for peer in peers:
            peer.faults.add(fault)

    def mend(self, fault, peers):
        for peer in peers:
            peer.faults.discard(fault)
        self.write("mended", peers=names(peer for peer in peers if not peer.faults))

    async def kill(self, *peers):
        self.strike("down", peers, "kill")
        for peer in filter(lambda peer: peer.is_running, peers):
            peer.may_exit = True
            peer.faults.discard("pause")
            peer.process.kill()
        await asyncio.gather(*(peer.process.wait() for peer in peers))
        await sleep(0.01)

    def reboot(self, *peers):
        """Takes from stopped peers what outlives a process but not a power cut: the watermark of its votes."""
        self.write("note", text=f"the machines of {' '.join(names(peers))} reboot")
        for peer in peers:
            if not peer.watermarks:
                raise Misfire(f"the watermark of {peer.name} was not found")
            for file in peer.watermarks:
                file.unlink(missing_ok=True)
            if peer.disk:
                peer.disk.lose_power()

    async def leave(self, *peers):
        async def leave(peer):
            began, peer.may_exit = self.now(), True
            peer.process.terminate()
            await self.until(lambda: not peer.is_running, 30)
            self.write("leave", peer=peer.name, t0=began, code=peer.process.returncode)
            await (self.kill(peer) if peer.is_running else sleep(0.01))

        self.strike("down", peers, "leave")
        await asyncio.gather(*map(leave, peers))

    async def pause(self, peers, seconds):
        self.strike("pause", peers)
        began, runs = self.now(), [peer.process for peer in peers]
        for process in runs:
            process.send_signal(signal.SIGSTOP)
        await sleep(seconds)
        for process in filter(lambda process: process.returncode is None, runs):
            process.send_signal(signal.SIGCONT)
        self.write("paused", t0=began, peers=names(peers))
        self.mend("pause", peers)

    async def firewall(self, chain, rules):
        script = f"add table ip ordeal\nadd chain ip ordeal {chain} "
        script += f"{{ type filter hook input priority 0; }}\nflush chain ip ordeal {chain}\n"
        script += "".join(f"add rule ip ordeal {chain} ip protocol udp {it} drop\n" for it in rules)
        await self.command("nft", "-f", "-", stdin=script.encode())

    async def cut(self, *sides, deaf=False, chain="cut"):
        """Cuts each side off from all other peers, or only stops it hearing them."""
        self.strike(chain, [peer for side in sides for peer in side], "deaf" if deaf else "cut")
        rules = []
        for side in sides:
            hosts = "{ " + ", ".join(peer.host for peer in side) + " }"
            rules.append(f"ip daddr {hosts} ip saddr != {hosts}")
            rules += [] if deaf else [f"ip saddr {hosts} ip daddr != {hosts}"]
        await self.firewall(chain, rules)

    async def block(self, *ways, chain="cut"):
        """Drops what the first peers of each pair send to the second. The trial says whom that strikes."""
        hosts = lambda peers: "{ " + ", ".join(peer.host for peer in peers) + " }"
        await self.firewall(chain, [f"ip saddr {hosts(a)} ip daddr {hosts(b)}" for a, b in ways])

    async def heal(self, chain="cut"):
        await self.firewall(chain, [])
        self.mend(chain, [peer for peer in self.peers if chain in peer.faults])

    async def lose(self, percent):
        """Drops a share of all packets. That is a working network, so it excuses nothing."""
        await self.firewall("loss", [f"numgen random mod 100 < {percent}"] if percent else [])
        self.write("note", text=f"{percent}% of packets are lost")

    async def narrow(self, peer, kbit_per_s):
        """Drops what a peer sends beyond a rate. That too is a working network."""
        limit = f"limit rate over {kbit_per_s // 8} kbytes/second burst 16 kbytes"
        await self.firewall("narrow", [f"ip saddr {peer.host} {limit}"])
        self.write("note", text=f"{peer.name} has an uplink of {kbit_per_s} kbit/s")

    def confine_peers(self):
        """Puts all peers that start from now on onto one core, and this program onto the others."""
        first, *others = sorted(self.cores)
        self.cores = {first}
        os.sched_setaffinity(0, others or [first])

    @asynccontextmanager
    async def busy_programs(self, count):
        """Takes processor time from the peers. They still run and say `live`, so it excuses nothing."""
        spin = "import time\nend = time.time() + 120\nwhile time.time() < end: pass"
        programs = [await self.launch(sys.executable, "-c", spin) for _ in range(count)]
        self.write("note", text=f"{count} busy programs share the peers' cores")
        try:
            yield
        finally:
            for program in filter(lambda it: it.returncode is None, programs):
                program.kill()

    def strand(self, peers):
        """Says that the last fault has left these peers with no quorum."""
        self.write("stranded", since=self.last_fault, peers=names(peers))
        for peer in peers:
            peer.faults.add("stranded")

    def release(self):
        """Says that what follows may give the stranded a quorum again."""
        self.write("released")
        self.mend("stranded", [peer for peer in self.peers if "stranded" in peer.faults])

    # Disks. A peer must be stopped for all but a backup.

    async def backup(self, peer):
        copy = self.folder / f"{peer.name}-{self.now()}"
        pause = self.spawn(self.pause([peer], 0.2)) if peer.is_running else sleep(0)
        await sleep(0.05)
        shutil.copytree(peer.dir, copy)
        # The peer makes its stamp anew every few seconds, and a file system's snapshot brings back the old file.
        os.link(peer.dir / "stamp", f"{copy}-stamp")
        await pause
        return copy

    def restore(self, peer, copy):
        self.write("disk", what="restore", peer=peer.name)
        shutil.rmtree(peer.dir)
        shutil.copytree(copy, peer.dir)
        self.sync(peer)

    def sync(self, peer):
        """What this program or a command has done to a folder is not watched, and outlasts a reboot."""
        if peer.disk:
            peer.disk.take_as_durable()

    def roll_back(self, peer, copy):
        """As a file system's snapshot does. Nothing in the folder shows it, and after a `reboot` nothing at all."""
        self.write("disk", what="rollback", peer=peer.name)
        for entry in peer.dir.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        os.link(f"{copy}-stamp", peer.dir / "stamp")
        shutil.copytree(copy, peer.dir, dirs_exist_ok=True, copy_function=shutil.copy)
        self.sync(peer)

    def move(self, peer):
        """To another machine. Nothing is lost, so it excuses no more than a restart."""
        self.write("moved", peer=peer.name)
        shutil.copytree(peer.dir, copy := self.folder / "moving")
        shutil.rmtree(peer.dir)
        copy.rename(peer.dir)

    def empty_log(self, peer):
        self.empty(peer, keep=[it.name for it in peer.dir.iterdir() if it.name != "log"])

    def empty(self, peer, keep=("identity", "vote-key")):
        self.write("disk", what="empty", peer=peer.name, keep=list(keep))
        for entry in peer.dir.iterdir():
            if entry.name not in keep:
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        self.sync(peer)

    async def reinstall(self, peer):
        """A fresh folder, made by `murmuration id`, into which the player puts its old keys."""
        keys = {name: (peer.dir / name).read_bytes() for name in ("identity", "vote-key")}
        self.empty(peer, keep=())
        await self.cli("id", "--data", peer.dir)
        for name, key in keys.items():
            (peer.dir / name).write_bytes(key)
            os.chmod(peer.dir / name, 0o600)

    # The owner.

    async def recover(self, peer, survivors=(), delay=None):
        """The owner's recovery at `peer`. The `survivors` are the others that it can reach.

        With a `delay` they freeze for so long just as it is made, and `peer` has no quorum meanwhile.
        """
        await self.require("it holds", lambda: peer.status.get("state") == "holding")
        key = self.file.with_name(self.file.name + ".owner-key").read_text()
        for _ in range(5):
            called = self.now()
            roll = (await peer.api.request("POST", "/v1/roll-call")).json
            before = await self.clients.status(peer)
            self.strike("recovery", [peer, *survivors])
            self.release()
            began, job = self.now(), delay and self.spawn(self.pause(survivors, delay))
            body = json.dumps({"roll": roll, "owner_key": key}).encode()
            reply = await peer.api.request("POST", "/v1/recovery", body)
            if reply.json.get("error") != "not_holding":
                break
        after = await self.clients.status(peer)
        self.write(
            "recovery", t0=began, called=called, peer=peer.name, status=reply.status,
            survivors=names([peer, *survivors]), parent=roll.get("history"),
            position=roll.get("position"), history=after["history"], time_ms=before["time_ms"],
        )  # fmt: skip
        await (job or sleep(0))
        self.mend("recovery", [peer, *survivors])
        if reply.status != 204:
            raise Stuck
        return roll["position"]

    async def recover_by_command(self, peer, survivors=()):
        """The same through `murmuration world recover`."""
        await self.require("it holds", lambda: peer.status.get("state") == "holding")
        called, before = self.now(), peer.status
        self.strike("recovery", [peer, *survivors])
        self.release()
        _, said = await self.cli("world", "recover", "--yes", "--world", self.file, "--data", peer.dir)
        position = int(re.search(r"Recovered after position (\d+)", said)[1])
        self.write(
            "recovery", t0=called, called=called, peer=peer.name, status=204,
            survivors=names([peer, *survivors]), parent=before["history"], position=position,
            history=(await self.clients.status(peer))["history"], time_ms=before["time_ms"],
        )  # fmt: skip
        self.mend("recovery", [peer, *survivors])

    async def repair(self, peer):
        code, said = await self.cli("repair", "--data", peer.dir, "--json", check=False)
        self.sync(peer)
        self.write("disk", what="repair", peer=peer.name, code=code, said=said)

    # What the world owes.

    async def owe(self, promise, after, peers, seconds=RECOVERY_S, go_on=False):
        """Each of these peers must now accept a light call within so many seconds."""
        self.write("owed", promise=promise, after=after, peers=names(peers), seconds=seconds)
        probes = (self.clients.probe(peer, self.now() + seconds) for peer in peers)
        is_kept = all(await asyncio.gather(*probes))
        if not is_kept and not go_on:
            raise Stuck
        if not is_kept:
            await sleep(PUBLISH_TIMEOUT_S)  # Or a call that is still open could pay, thanks to what comes next.
        return is_kept

    async def owe_state(self, promise, after, peers, state):
        row = dict(promise=promise, after=after, peers=names(peers), seconds=RECOVERY_S)
        began = self.write("owed", state=state, **row)["t"]
        says = lambda peer: peer.status_asked > began and peer.status.get("state") == state
        if not await self.until(lambda: all(map(says, peers)), RECOVERY_S):
            raise Stuck

    async def settle(self, promise, after, seats=None):
        """All running peers must accept calls, and the council must become theirs. The world is then calm."""
        peers = self.running
        await self.owe(promise, after, peers)
        voters = [peer for peer in peers if "--follow-only" not in peer.flags]
        seats = seats or len(voters)
        row = dict(promise=promise, after=after, peers=names(peers), seconds=RECOVERY_S)
        began = self.write("owed", seats=seats, members=len(peers), **row)["t"]
        fits = lambda peer: peer.status_asked > began and is_settled(peer.status, seats, len(peers))
        if not await self.until(lambda: all(map(fits, peers)), RECOVERY_S):
            raise Stuck
        self.write("calm")

    async def finish(self):
        """Lets the clients settle their calls and read to the end, stops the peers, and checks their logs."""
        await self.clients.finish()
        self.write("end")
        await self.kill(*self.running)
        for file in self.watermarks:
            file.unlink(missing_ok=True)
        for task in list(self.tasks):
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        for peer in filter(lambda peer: (peer.dir / "log").exists(), self.peers):
            code, said = await self.cli("log", "verify", "--data", peer.dir, "--json", check=False)
            self.write("verify", peer=peer.name, code=code, said=said)
        if self.failures:
            raise self.failures[0]


def is_settled(status, seats, members):
    is_live = status.get("state") == "live"
    return is_live and (status["council"]["seats"], status["members"]) == (seats, members)
