"""The trials. Each is one world under load, and one family of faults."""

import shutil
import signal
import subprocess
from asyncio import sleep

import client
from councils import draws, quitting, thirds
from folders import amnesia, copies, empty_log, oblivion
from hubs import hub_disks, hubs
from owner import overruled, owner
from pressure import narrow, overload, rush, stampede, starved
from tear import tear


async def crashes(world):
    """kill -9 of one, of a majority and of all, each at the instant of an acceptance."""
    await world.form(5)
    one = world.some(1)
    await world.kill(one, "kill one", at_acceptance=True)
    await world.restart(one, "a quick restart with --found", "--found")

    most = world.some(3)
    await world.kill(most, "kill a majority", at_acceptance=True)
    await world.holds(world.others(most), 12)
    await world.restart(most, "a majority's restart")

    for _ in range(3):
        await sleep(3)
        everyone = world.some(5)
        await world.kill(everyone, "kill all", at_acceptance=True)
        # The one that heard the answer comes back last, so the rest must find it on their own disks.
        for peer in everyone[2:]:
            await peer.start()
        await world.powerless(everyone, 6)  # three that have restarted are no grown quorum
        await everyone[1].start()
        await world.recover(everyone[1:], "a bare grown quorum's restart")
        await world.restart(everyone[:1], "the last one's restart")


async def cuts(world):
    """Cuts: even, uneven, one-way each way, and with a bridge. Then loss."""
    await world.form(6)
    half = world.some(3)
    rest = world.others(half)
    world.strike(world.peers, "even cut")
    world.cut((half, rest), (rest, half))
    await world.powerless(world.peers, 12)
    world.cut()
    await world.recover(world.peers, "an even cut")

    for why, seconds in (("uneven cut", 20), ("mute", 8), ("deaf", 8)):
        await sleep(4)
        few = world.some(2)
        out, back = (few, world.others(few)), (world.others(few), few)
        world.strike(few, why)
        world.cut(*{"mute": [out], "deaf": [back]}.get(why, [out, back]))
        await world.powerless(few, seconds)
        world.cut()
        await world.recover(few, why)

    await sleep(4)
    a, b, c, d, *_ = world.some(6)
    world.strike(world.peers, "two sides that share a bridge")
    world.cut(([a, b], [c, d]), ([c, d], [a, b]))
    await sleep(8)
    world.cut(loss_percent=2)
    await world.recover(world.peers, "a bridged cut")
    await sleep(6)


async def pause(world, peers, seconds):
    struck = world.peers if world.outnumbers(peers) else peers
    world.strike(struck, f"pause {len(peers)} for {seconds:.0f} s")
    for peer in peers:
        peer.signal(signal.SIGSTOP)
    await sleep(seconds)
    for peer in peers:
        peer.signal(signal.SIGCONT)
    await world.recover(struck, "a pause")


async def churn(world):
    """Pauses, newcomers and leavers, until none of the first members is left."""
    first = await world.form(5)
    for count, seconds in ((1, 2), (1, 20), (3, 6)):
        await pause(world, world.some(count), seconds)
        await sleep(4)
    await world.leave(first[1:2])
    await world.restart(first[1:2], "leaving and coming back")
    await world.arrive(3)
    await sleep(4)
    await world.leave(first)
    for peer in first:
        peer.retire()
    await sleep(4)
    await world.leave(world.peers)
    await world.restart(world.peers, "everyone's leaving")


def last_segment(peer):
    return max((peer.data / "log").iterdir())


async def disks(world):
    """Restarts with a torn, rolled-back, emptied, full and rotten disk."""
    await world.form(5)
    torn, old, empty, full, rotten = world.some(5)
    backup = world.folder / "backup"
    old.signal(signal.SIGSTOP)
    shutil.copytree(old.data, backup)
    old.signal(signal.SIGCONT)

    await world.kill([torn], "torn tail", at_acceptance=True)
    with open(last_segment(torn), "ab") as segment:
        segment.write(world.dice.randbytes(world.dice.randint(1, 3_000)))
    await world.restart([torn], "a torn tail")

    await world.kill([old], "rolled-back disk", at_acceptance=True)
    shutil.rmtree(old.data)
    backup.rename(old.data)
    old.disk, old.copied = old.disk + 1, True
    await world.restart([old], "a rollback")

    await world.kill([empty], "emptied log", at_acceptance=True)
    empty_log(empty)
    await world.restart([empty], "losing the log", *world.contact())

    await fill_disk(world, full, backup)

    await world.kill([rotten], "a flipped bit")
    data = bytearray(last_segment(rotten).read_bytes())
    data[len(data) * 3 // 4] ^= 1
    last_segment(rotten).write_bytes(data)
    code, _ = await world.command("log", "verify", "--data", rotten.data)
    world.expect("damage", "log verify finds a flipped bit", code != 0, True)
    await rotten.start()
    await client.skim(rotten)
    world.expect("damage", "a flipped bit stops the peer", bool(await rotten.exits(15)), True)
    await world.kill([rotten], "moved away")
    rotten.retire()
    await world.arrive(1)


async def fill_disk(world, peer, spare):
    await world.kill([peer], "a small disk")
    peer.data.rename(spare)
    peer.data.mkdir()
    peer.copied = True
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "small", peer.data], check=True)
    shutil.copytree(spare, peer.data, dirs_exist_ok=True)
    await world.restart([peer], "moving to a small disk")
    await sleep(2)
    world.strike([peer], "full disk")
    ballast = peer.data / "ballast"
    subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=4k"], capture_output=True)
    world.expect("damage", "a full disk stops the peer", bool(await peer.exits(20)), True)
    await world.kill([peer], "full disk")
    ballast.unlink()
    await world.restart([peer], "a full disk")


async def blackouts(world):
    """Everyone loses power, ten times over: each log keeps only what it says that it had synced."""
    world.large = 0.2
    await world.form(5)
    for _ in range(10):
        everyone = world.some(5)
        await world.kill(everyone, "blackout", at_acceptance=True)
        for peer in everyone:
            world.note("torn", peer=peer.index, bytes=tear(last_segment(peer), world.dice))
        for peer in everyone[1:]:
            await peer.start()
        await world.recover(everyone[1:], "a blackout")
        await world.restart(everyone[:1], "a blackout")
        await sleep(world.dice.uniform(0, 2))


async def retention(world):
    """Large payloads outrun a small log. Games cross the gaps by snapshots, and one forges them."""
    world.flags = ["--retention-mib", "4"]
    world.large, world.rate, world.snapshot_every = 0.5, 8, 200
    liar, host, killed, deaf_then_killed, deaf, *_ = await world.form(8)
    liar.liar = True
    away = [killed, deaf_then_killed, deaf]
    await world.list_contacts([liar, *world.others([liar, *away])[:2]])
    await world.kill([killed], "away past retention", at_acceptance=True)
    # What a deaf peer publishes is delivered without its knowing, so its retries must not repeat it.
    for peer in away[1:]:
        world.spawn(client.keep_calls_open(peer))
    await sleep(0.3)
    world.strike(away, "deaf past retention")
    world.cut((world.others(away), away))
    await sleep(1)
    await world.kill([deaf_then_killed], "away past retention")

    def outrun():
        stayed = world.others(away)
        return all(peer.status.get("retained_after", 0) > deaf.position + 2_000 for peer in stayed)

    nap = world.spawn(world.until(outrun, 120))
    slow = world.spawn(client.reread(host, host.position, nap=nap))
    world.expect("retention", "old history is dropped", await nap, True)
    await slow
    world.cut()
    for peer in away[:2]:
        await peer.start()
    await world.recover(away, "an absence past retention")
    newcomer, *_ = await world.arrive(1)
    await world.kill([newcomer], "kill one that began at a snapshot", at_acceptance=True)
    await world.restart([newcomer], "a restart after a snapshot")
    for peer in world.peers:
        kept = peer.status["retained_bytes"]
        world.expect("retention", f"{kept} bytes are at most twice 4 MiB", kept <= 8 << 20, True)


async def storm(world, count=11):
    """Faults drawn from the seed, which overlap and do not wait for recovery."""
    world.rate = 5
    await world.form(count)
    world.strike(world.peers, "storm")
    for _ in range(36):
        fault = world.dice.choice(["kill", "pause", "cut", "one-way", "loss", "mend", "mend"])
        few = world.some(world.dice.randint(1, 5))
        out, back = (few, world.others(few)), (world.others(few), few)
        world.note("fault", name=fault, peers=[peer.index for peer in few])
        if fault == "kill":
            await world.kill(few, "storm")
            for peer in few:
                await peer.start()
        elif fault == "pause":
            for peer in few:
                peer.signal(signal.SIGSTOP)
        elif fault == "mend":
            world.mend()
        else:
            blocked = {"cut": [out, back], "one-way": [out], "loss": []}[fault]
            world.cut(*blocked, loss_percent=0 if blocked else 25)
        await sleep(world.dice.uniform(0.2, 5))
    world.mend()
    await world.recover(world.peers, "the storm")


async def drawn_storm(world):
    """The same while a council of eight is drawn anew every 64 rounds."""
    world.seats, world.settings = 8, ["--epoch-rounds", "64"]
    await storm(world, count=14)


async def crowd(world):
    """More members than a peer watches, on long rounds so that one machine can bear them."""
    world.rate, world.poll_s, world.large = 0.3, 1, 0.02
    await world.form(56, round_ms=250)
    half = world.some(28)
    world.strike(world.peers, "even cut")
    world.cut((half, world.others(half)), (world.others(half), half))
    await world.powerless(world.peers, 15)
    world.cut()
    await world.recover(world.peers, "an even cut")
    await sleep(5)
    few = world.some(11)
    await world.kill(few, "kill a fifth", at_acceptance=True)
    await sleep(15)
    await world.restart(few, "a fifth's restart")
    await world.kill(world.some(56), "kill all", at_acceptance=True)
    await world.restart(world.peers, "everyone's restart")
    await sleep(8)


TRIALS = {
    trial.__name__: trial
    for trial in (
        *(crowd, blackouts, draws, drawn_storm, storm, amnesia, thirds, quitting, copies, churn),
        *(cuts, retention, crashes, starved, overruled, disks, owner, overload, narrow, stampede, rush),
        *(oblivion, hubs, hub_disks),
    )
}
LARGE = ("hubs", "hub_disks")
"""These take several cores each, so they run one at a time, after the others."""
