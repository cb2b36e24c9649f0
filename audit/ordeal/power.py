"""Trials of power cuts that take away whatever was not synced: bytes, new names, renames and removals."""

import os
import shutil
from asyncio import gather, sleep
from collections import Counter

from machines import HERE, preload
from trials import bring_back, bulk, busy_world, mayhem, start_all, trial, without
from world import Misfire

SECTOR = 512


class Disk:
    """A peer's folder, with the notes that synced.c keeps of it."""

    def __init__(self, w, peer, shim):
        self.dir, self.notes = peer.dir, w.folder / f"synced-{peer.name}"
        self.dice = w.clients.dice("disk", peer.name)
        self.lost = Counter()
        peer.env = dict(LD_PRELOAD=shim, SYNCED_UNDER=str(self.dir), SYNCED_NOTES=str(self.notes))
        self.take_as_durable()

    def take_as_durable(self):
        shutil.rmtree(self.notes, ignore_errors=True)
        self.notes.mkdir()
        for path in [self.dir, *self.dir.rglob("*")]:
            note = self.notes / str(path.stat().st_ino)
            if path.is_dir():
                names = "".join(f"{it.stat().st_ino} {it.name}\n" for it in path.iterdir())
                note.with_suffix(".names").write_text(names)
            else:
                shutil.copyfile(path, note.with_suffix(".data"))
                os.link(path, note.with_suffix(".pin"))

    def stall(self):
        (self.notes / "stalled").touch()

    def resume(self):
        (self.notes / "stalled").unlink(missing_ok=True)

    def note_of(self, path, kind):
        note = self.notes / f"{path.stat().st_ino}.{kind}"
        return note.read_bytes() if note.exists() else b""

    def lose_power(self):
        self.lose_names(self.dir)
        for file in (it for it in self.dir.rglob("*") if it.is_file()):
            self.lose_bytes(file)
        self.take_as_durable()

    def lose_names(self, folder):
        """A folder mostly goes back to its last sync. Sometimes the system has written it out unasked."""
        if self.dice.random() < 0.7:
            lines = (line.split(" ", 1) for line in self.note_of(folder, "names").decode().splitlines())
            durable = {name: int(inode) for inode, name in lines}
            for entry in [it for it in folder.iterdir() if durable.get(it.name) != it.stat().st_ino]:
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
                self.lost["names"] += 1
            for name, inode in durable.items():
                if (pin := self.notes / f"{inode}.pin").exists() and not (folder / name).exists():
                    os.link(pin, folder / name)
        for entry in (it for it in folder.iterdir() if it.is_dir()):
            self.lose_names(entry)

    def lose_bytes(self, file):
        """Of an end that was not synced there stays nothing, a part, its length alone, or some of its sectors."""
        durable, written = self.note_of(file, "data"), file.read_bytes()
        if durable == written:
            return
        end = bytearray(written[len(durable) :] if written.startswith(durable) else b"")
        how = self.dice.choice(["nothing", "nothing", "part", "length", "sectors"])
        if how in ("nothing", "part"):
            del end[self.dice.randint(0, len(end)) if how == "part" else 0 :]
        for start in range(-(len(durable) % SECTOR), len(end), SECTOR):
            if how == "length" or (how == "sectors" and self.dice.random() < 0.5):
                sector = slice(max(start, 0), start + SECTOR)
                end[sector] = bytes(len(end[sector]))
        file.write_bytes(durable + end)
        self.lost["ends of the log" if file.parent.name == "log" else "other writes"] += 1


async def reboots_lose_writes(w):
    shim = await preload(w, HERE / "synced.c")
    w.make_disk = lambda peer: Disk(w, peer, shim)


async def cut_power_often(w, count, times, kib_per_s=0, **settings):
    await reboots_lose_writes(w)
    await w.create("--presence", **settings)
    peers, dice = await w.found(count), w.dice
    w.clients.read_everywhere(50)
    w.clients.load(60)
    if kib_per_s:
        w.clients.keep(bulk(w, peers[0], kib_per_s))

    async def stop(victims, loses_power):
        # What a peer confirms while its disk stands still is then sure to be lost.
        w.strike("outage", peers)
        if dice.random() < 0.6:
            for peer in victims:
                peer.disk.stall()
            await sleep(dice.uniform(0.05, 1.5))
        await w.kill(*victims)
        for peer in victims:
            peer.disk.resume()
        if loses_power:
            w.reboot(*victims)

    for _ in range(times):
        await sleep(dice.uniform(0.5, 4))
        victims = dice.sample(peers, dice.choice([count, count, count // 2 + 1]))
        # A peer that was only killed reads what it never synced, and loses that if the power goes as it starts.
        await stop(victims, loses_power=dice.random() < 0.6)
        for _ in range(dice.randint(1, 2)):
            starts = [w.spawn(w.start(peer)) for peer in victims]
            await w.require("they start", lambda: not without(victims, *w.running))
            await sleep(dice.choice([0.01, 0.1, 1, 3]) * dice.random())
            await stop(victims, loses_power=True)
            await gather(*starts)
        await start_all(w, victims)
        w.mend("outage", peers)
        await w.settle("P42", "a power cut")

    lost = sum((peer.disk.lost for peer in peers), Counter())
    w.write("note", text=f"the cuts took {dict(lost)}")
    if not lost["ends of the log"]:
        raise Misfire("no cut took anything from a log")


@trial(cores=1, seconds=130)
async def lost_writes(w):
    """Most or all of two to five peers lose power again and again, also as they start, and all that is unsynced."""
    await cut_power_often(w, w.dice.choice([2, 3, 3, 5]), times=8)


@trial(cores=1, seconds=130)
async def lost_writes_alone(w):
    """The same at a lone host, whose log is short, so that it keeps making and removing segments."""
    await cut_power_often(w, 1, times=14, kib_per_s=250, retention_mib=4)


@trial(cores=1, seconds=150)
async def lost_leaves(w):
    """Friends suffer kills, pauses, cuts and leaves at random, and half of the kills lose all that is unsynced."""
    await reboots_lose_writes(w)
    peers = await busy_world(w, w.dice.choice([2, 3, 4, 5]), "--presence", rate=30, snapshot_every=100)
    for _ in range(2):
        await mayhem(w, peers, 40)


@trial(cores=1, seconds=120)
async def lost_recovery(w):
    """The survivors lose power just after the owner's recovery was confirmed, three times over."""
    await reboots_lose_writes(w)
    peers = await busy_world(w, 4, "--presence", snapshot_every=100)
    for wait in (0, 0.2, 2):
        owner, other, *dead = w.dice.sample(peers, 4)
        await w.kill(*dead)
        w.strand([owner, other])
        await w.recover(owner, [other])
        await sleep(wait * w.dice.random())
        await w.kill(owner, other)
        w.reboot(owner, other)
        await start_all(w, [owner, other])
        await w.settle("P32", "a recovery and a power cut")
        await bring_back(w, owner, dead)
