"""Trials of folders that forget: restored, rolled back, emptied and moved."""

import shutil
import signal
from asyncio import sleep
from pathlib import Path

import keys


def back_up(peer):
    backup = peer.world.folder / f"backup{peer.index}"
    shutil.rmtree(backup, ignore_errors=True)
    peer.signal(signal.SIGSTOP)
    shutil.copytree(peer.data, backup)
    # The peer makes its stamp anew every few seconds, and a file system's snapshot brings back the old file.
    backup.with_suffix(".stamp").unlink(missing_ok=True)
    backup.with_suffix(".stamp").hardlink_to(peer.data / "stamp")
    files = [link.resolve() for link in Path(f"/proc/{peer.process.pid}/fd").glob("*")]
    peer.watermarks = [file for file in files if file.parent == Path("/dev/shm")]
    peer.signal(signal.SIGCONT)
    return backup


def restore(peer, backup):
    """Puts a copy in the folder's place, which the peer can notice."""
    shutil.rmtree(peer.data)
    backup.rename(peer.data)
    peer.disk, peer.copied = peer.disk + 1, True


def roll_back(peer, backup):
    """Goes back as a file system does to a snapshot, which only a counter or another peer can show."""
    for file in list(peer.data.rglob("*")):
        if file.is_file() and not (backup / file.relative_to(peer.data)).exists():
            file.unlink()
    for watermark in peer.watermarks:  # the machine reboots
        watermark.unlink(missing_ok=True)
    (peer.data / "stamp").unlink()
    backup.with_suffix(".stamp").rename(peer.data / "stamp")
    shutil.copytree(backup, peer.data, dirs_exist_ok=True)
    peer.disk += 1
    peer.world.note("rollback", peer=peer.index)


def empty_log(peer):
    shutil.rmtree(peer.data / "log")
    peer.disk, peer.copied = peer.disk + 1, True


def says_copy(peer, why):
    peer.world.expect("copies", f"peer {peer.index} says is_copy after {why}", peer.said_copy, True)


async def copies(world):
    """Three friends. One goes back in time while the only other witness is cut off. Then all move."""
    world.rate = 8
    witness, forgetful, absent = world.dice.sample(await world.form(3), 3)
    code, _ = await world.command(
        *("run", "--world", world.file, "--data", world.folder / "second", "--found"),
        *("--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"),
    )
    world.expect("copies", "a second founding is refused", code != 0, True)

    for forget, seconds in ((roll_back, 2), (restore, 2), (roll_back, 12)):
        backup = back_up(forgetful)
        world.strike([absent], "away")
        world.sever([absent])
        await sleep(seconds)
        world.strike(world.peers, "a witness cut off")
        await world.kill([forgetful], forget.__name__, at_acceptance=True)
        world.sever([witness])
        forget(forgetful, backup)
        await forgetful.start()
        await world.powerless(world.peers, 10)
        # Only a restore shows at the start. A rollback can later, by a forgotten vote in a certificate.
        what = f"peer {forgetful.index} starts as a copy after {forget.__name__}"
        world.expect("copies", what, forgetful.began_as_copy, forget is restore)
        world.cut()
        await world.recover(world.peers, "the witness's return")
        await world.settle()

    await world.kill(world.peers, "everyone moves", at_acceptance=True)
    for peer in world.peers:
        restore(peer, back_up(peer))
        peer.disk -= 1  # a move loses nothing
        await peer.start()
    await world.powerless(world.peers, 8)
    await world.kill(world.peers, "a restart must not launder a copy")
    for peer in world.peers:
        await peer.start()
    await world.holds(world.peers, 8)
    for peer in world.peers:
        says_copy(peer, "a move and a restart")
    await world.kill(world.peers, "a move")
    await world.restart(world.peers, "--trust-folder", "--trust-folder")


async def strike_unawares(world, peers, why):
    """Kills peers whose last calls were delivered without their hearing of it."""
    for peer in peers:
        world.spawn(keys.keep_calls_open(peer))
    await sleep(0.4)
    world.strike(peers, why)
    world.cut((world.others(peers), peers))
    await sleep(0.7)
    await world.kill(peers, why)
    world.cut()


async def amnesia(world):
    """Keyed calls are open while logs are lost, in a world too old to be replayed from its start."""
    world.large, world.rate = 0.3, 8
    await world.form(7)
    await world.until(lambda: world.peers[0].status.get("retained_bytes", 0) > 8 << 20, 60)
    world.large = 0.02

    # While a quorum stays up, any number of disks may forget.
    emptied, restored, counted = three = world.some(3)
    counted.flags = ["--counter-file", world.folder / "counter"]
    await world.kill([counted], "to give it a counter")
    await world.restart([counted], "getting a counter")
    backups = [back_up(restored), back_up(counted)]
    await sleep(6)
    await strike_unawares(world, three, "three disks forget")
    empty_log(emptied)
    restore(restored, backups[0])
    roll_back(counted, backups[1])
    counted.copied = True
    contact = world.contact()
    for peer in three:
        await peer.start(*contact)
    await world.recover(three, "forgetting")
    says_copy(restored, "a restore")
    says_copy(counted, "a rollback with a counter")
    await world.settle()

    keyless, rolled = world.dice.sample(world.others([counted]), 2)
    backup = back_up(rolled)
    await sleep(4)
    await strike_unawares(world, [keyless, rolled], "a lost vote key, and a rollback")
    (keyless.data / "vote-key").unlink()
    roll_back(rolled, backup)
    await world.restart([keyless, rolled], "a lost vote key, and a rollback")
    await sleep(10)
    await world.settle()

    # After an outage the bound is one unnoticed rollback, and three seats of seven that forgot.
    for _ in range(2):
        rolled, emptied, restored = world.dice.sample(world.others([counted]), 3)
        backups = [back_up(rolled), back_up(restored)]
        await sleep(4)
        world.spawn(keys.keep_calls_open(emptied))
        contact = "--join", counted.status["contact"]
        await world.kill([rolled, *world.others([rolled])], "a blackout", at_acceptance=True)
        roll_back(rolled, backups[0])
        restore(restored, backups[1])
        empty_log(emptied)
        for peer in world.peers:
            await peer.start(*(contact if peer is emptied else ()))
        await world.recover(world.peers, "a blackout with three disks that forgot")
        await world.settle()


async def oblivion(world):
    """Keyed calls are open while logs are lost, and by the time of the retries nobody has those rounds."""
    world.flags = ["--retention-mib", "4"]
    world.large, world.rate, world.snapshot_every = 0.6, 10, 200
    await world.form(6)
    emptied, restored = away = world.some(2)
    await world.list_contacts(world.others(away)[:3])
    backup = back_up(restored)
    await sleep(5)
    await strike_unawares(world, away, "two disks forget")
    stayed, top = world.others(away), world.top

    def outrun():
        return all(peer.status.get("retained_after", 0) > top + 200 for peer in stayed)

    world.expect("retention", "old history is dropped", await world.until(outrun, 120), True)
    empty_log(emptied)
    restore(restored, backup)
    for peer in away:
        world.note("oblivion", peer=peer.index)
        await peer.start(*world.contact())
    await world.recover(away, "forgetting what nobody retains")
    await sleep(11)
    for peer in away:
        await keys.look_up_some(peer)
    await world.kill(away, "their retries would go on for ten minutes")
    for peer in away:
        peer.retire()
