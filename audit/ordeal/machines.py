"""Trials of machines that go wrong: their disks fail or go back, their lines die, their addresses change, their clocks err."""

import struct
from asyncio import sleep
from pathlib import Path

from trials import busy_world, publish_keys, start_all, trial, without
from world import Misfire

HERE = Path(__file__).resolve().parent
DAY_S = 86_400


async def preload(w, source):
    library = w.folder / f"{source.stem}.so"
    await w.command("cc", "-shared", "-fPIC", "-O1", "-o", library, source, "-ldl")
    return str(library)


def log_of(w, peer):
    """What its last run has printed."""
    return (w.logs / f"{peer.name}.log").read_text().rpartition("--- run")[2]


@trial(cores=1, seconds=150)
async def failing_disks(w):
    """Logs fill up, tear and fail to sync under load: at one peer, at two, and then at all four at once."""
    shim, armed = await preload(w, HERE.parents[1] / "scripts/disk-faults/fail.c"), w.folder / "armed"
    peers = await busy_world(w, 4, "--presence", rate=30, snapshot_every=100)
    faults = [("write", "full"), ("write", "short"), ("write", "eio"), ("sync", "eio")]
    for count in (1, 2, 4, 4):
        victims = w.dice.sample(peers, count)
        await w.kill(*victims)
        for peer, (call, how) in zip(victims, w.dice.sample(faults, count)):
            peer.env = dict(LD_PRELOAD=shim, FAIL_PATH=f"/{peer.name}/log/", FAIL_ARMED=str(armed))
            # A world that has lost its quorum soon writes nothing, so the faults must come close together.
            peer.env |= dict(FAIL_CALL=call, FAIL_HOW=how, FAIL_AT=str(w.dice.randint(1, 3)))
        await start_all(w, victims)
        await w.settle("P29", "a restart")
        await sleep(w.dice.uniform(2, 4))

        w.strike("down", victims if count == 1 else peers, "failing disk")
        for peer in victims:
            peer.may_exit = True
        armed.touch()
        await w.until(lambda: not any(peer.is_running for peer in victims), 15)
        armed.unlink()
        if not (spoilt := [peer for peer in victims if "SPOILT" in log_of(w, peer)]):
            raise Misfire("no disk failed")
        await w.until(lambda: not any(peer.is_running for peer in spoilt), 15)
        for peer in spoilt:
            what = f"the exit code of {peer.name} after its disk failed"
            w.write("asked", promise="P42", what=what, got=peer.process.returncode, want=1)
        await w.kill(*victims)
        for peer in victims:
            peer.env = {}
        await start_all(w, victims)
        w.mend("down", peers)
        await w.settle("P42", f"{len(spoilt)} disks failed and were mended")


@trial(cores=1, seconds=110)
async def old_majority(w):
    """Three of five go on alone. Two of them go back in time and meet the other two, while the third is cut off."""
    peers = await busy_world(w, 5, rate=30)
    for reboots in (True, False):
        witness, *rest = w.dice.sample(peers, 5)
        forgetful, absent = rest[:2], rest[2:]
        # The absent must have seen no vote that is then forgotten, since that would give the rollback away.
        await w.cut(absent)
        copies = [await w.backup(peer) for peer in forgetful]
        await publish_keys(w, witness, 5)
        await sleep(w.dice.uniform(0.5, 2))
        w.strike("outage", peers)
        await w.kill(*forgetful)
        await w.cut(absent, [witness])
        for peer, copy in zip(forgetful, copies):
            w.roll_back(peer, copy)
        if reboots:
            w.reboot(*forgetful)
        await w.cut([witness])
        await start_all(w, forgetful)
        await sleep(15)
        await w.heal()
        w.mend("outage", peers)
        await w.settle("P29", "the only peer with the latest rounds came back")


@trial(cores=1, seconds=90)
async def cut_leaver(w):
    """One of four quits, and its line goes dead at once, or just as it has seen its leave sealed."""
    peers = await busy_world(w, 4, "--presence", rate=25)
    for is_sealed in (False, True, True):
        leaving = w.spawn(w.leave(peer := w.dice.choice(peers)))
        while is_sealed and (await w.clients.status(peer)).get("members") == 4:
            await sleep(0.01)
        await w.cut([peer])
        await leaving
        await w.owe("P33", "a friend left", w.running, 30)
        await w.heal()
        await w.start(peer, join=w.guides(peer))
        await w.settle("P30", "a friend came back")


@trial(cores=1, seconds=120)
async def new_addresses(w):
    """Peers come back at new addresses: one, then all but one after a power cut, then all with one new contact."""
    peers = await busy_world(w, 5, rate=30)

    async def move(street, movers, stopped):
        await w.kill(*stopped)
        w.reboot(*stopped)
        for peer in movers:
            peer.host = f"127.0.{street}.{peer.name[1:]}"
        await sleep(w.dice.choice([0.5, 4, 14]))

    await move(2, one := w.dice.sample(peers, 1), one)
    await start_all(w, one)
    await w.settle("P30", "one moved")

    await move(3, w.dice.sample(peers, 4), peers)
    await start_all(w, peers)
    await w.settle("P29", "all but one moved")
    await sleep(5)

    await move(4, peers, peers)
    await w.start(first := w.dice.choice(peers))
    for peer in without(peers, first):
        await w.start(peer, join=[first])
    await w.settle("P29", "all moved, and were told where one is")


@trial(cores=1, seconds=110)
async def wrong_clocks(w):
    """Every peer's time of day jumps by hours or years. One's timer runs 30% fast, and another's 20% slow."""
    shim = await preload(w, HERE / "clock.c")
    shifts = [0, 5, -5, 3600, -3600, 400 * DAY_S, -400 * DAY_S, 7300 * DAY_S, -7300 * DAY_S]

    def set_clock(peer, seconds):
        with open(peer.env["CLOCK_SHIFT_FILE"], "r+b") as file:
            file.write(struct.pack("q", seconds))
        w.write("note", text=f"the clock of {peer.name} is off by {seconds} s")

    for percent in w.dice.sample([130, 80, 100, 100, 100], 5):
        peer = await w.add()
        (file := w.folder / f"{peer.name}.clock").touch()
        peer.env = dict(LD_PRELOAD=shim, CLOCK_SHIFT_FILE=str(file), CLOCK_PERCENT=str(percent))
        w.write("note", text=f"the timer of {peer.name} runs at {percent}%")
        set_clock(peer, w.dice.choice(shifts))
    peers = await busy_world(w, 5, rate=30)
    for peer in peers:
        if shim not in Path(f"/proc/{peer.process.pid}/maps").read_text():
            raise Misfire(f"{peer.name} has the right time")

    # A wrong clock excuses nothing, so it is no fault.
    for _ in range(2):
        for _ in range(15):
            set_clock(w.dice.choice(peers), w.dice.choice(shifts))
            await sleep(w.dice.uniform(0.2, 2))
        await w.owe("P40", "clocks jumped", peers, 4)
        await w.kill(*(some := w.dice.sample(peers, w.dice.choice([2, 5]))))
        for peer in some:
            set_clock(peer, w.dice.choice(shifts))
        await start_all(w, some)
        await w.settle("P40", "a restart at another time")
