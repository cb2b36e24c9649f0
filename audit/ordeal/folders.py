"""Trials of folders that forget or are damaged: restored, rolled back, emptied, moved, torn, full and rotten."""

import shutil
from asyncio import sleep
from pathlib import Path
from typing import Any

from seats import arrive
from trials import (
    bulk,
    hold,
    keep_calls_open,
    kill_at_receipt,
    kill_unawares,
    outlast_retention,
    start_all,
    steady_world,
    trial,
    without,
)
from world import World


async def starts_as_copy(w: World, peer: Any, after: str, want: bool, **how: Any) -> None:
    await w.start(peer, **how)
    w.expect("P50", f"{peer.name} starts as a copy after {after}", (await w.clients.status(peer))["is_copy"], want)


def roll_back(w: World, peer: Any, copy: Path) -> None:
    """With a reboot, so that only a counter file or another peer can show it."""
    w.roll_back(peer, copy)
    w.reboot(peer)


async def copies(w: World) -> None:
    """One of three friends goes back in time while the only other witness is cut off. Then all move."""
    w.clients.gives_checksums = True
    peers = await steady_world(w, 3, rate=25)
    witness, forgetful, absent = w.dice.sample(peers, 3)
    words = "--world", w.file, "--data", w.folder / "second", "--listen", "127.0.1.9:0", "--api", "127.0.0.1:0"
    code, _ = await w.command("timeout", "-s", "KILL", 10, w.binary, "run", "--found", *words, check=False)
    w.expect("P31", "the exit code of a second founding", code, 1)

    for is_restored, seconds in ((False, 2), (True, 2), (False, 12)):
        w.strike("outage", peers)
        copy = await w.backup(forgetful)
        await w.cut([absent])
        await sleep(seconds)
        await kill_at_receipt(w, [forgetful])
        await w.cut([witness])
        w.restore(forgetful, copy) if is_restored else roll_back(w, forgetful, copy)
        # Only a restore shows at the start. A rollback can later, by a forgotten vote in a certificate.
        await starts_as_copy(w, forgetful, "a restore" if is_restored else "a rollback", is_restored)
        w.strand(peers)
        await sleep(10)
        w.release()
        await w.heal()
        w.mend("outage", peers)
        await w.settle("P29", "the witness's return")

    await kill_at_receipt(w, peers)
    for peer in peers:
        w.move(peer)
    for after in ("a move", "a move and a restart"):
        for peer in peers:
            await starts_as_copy(w, peer, after, True)
        await hold(w, peers, 8)
        await w.kill(*peers)
    await start_all(w, peers, "--trust-folder")
    await w.settle("P29", "a move")


async def amnesia(w: World) -> None:
    """Keyed calls are open while logs and a vote key are lost, in a world too old to be replayed from its start."""
    (counted := await w.add()).flags = ["--counter-file", w.folder / "counter"]
    peers = await steady_world(w, 7)
    heavy = [w.spawn(bulk(w, peer, 150)) for peer in peers[:3]]
    await w.require("the world is old", lambda: counted.status["retained_bytes"] > 8 << 20)
    for task in heavy:
        task.cancel()

    # While a quorum stays up, any number of disks may forget.
    emptied, restored = w.dice.sample(peers[1:], 2)
    backups = [await w.backup(it) for it in (restored, counted)]
    await sleep(6)
    await kill_unawares(w, [emptied, restored, counted])
    w.empty_log(emptied)
    w.restore(restored, backups[0])
    roll_back(w, counted, backups[1])
    await w.start(emptied, join=w.guides(emptied))
    await starts_as_copy(w, restored, "a restore", True)
    await starts_as_copy(w, counted, "a rollback with a counter file", True)
    await w.settle("P30", "three disks forgot")

    keyless, rolled = w.dice.sample(peers[1:], 2)
    copy = await w.backup(rolled)
    await sleep(4)
    await kill_unawares(w, [keyless, rolled])
    w.empty(keyless, keep=[it.name for it in keyless.dir.iterdir() if it.name != "vote-key"])
    roll_back(w, rolled, copy)
    await start_all(w, [keyless, rolled])
    await sleep(10)
    await w.settle("P30", "a lost vote key, and a rollback")

    for _ in range(2):
        await forgetful_blackout(w, *w.dice.sample(peers[1:], 3))


async def forgetful_blackout(w: World, rolled: Any, emptied: Any, restored: Any) -> None:
    backups = [await w.backup(it) for it in (rolled, restored)]
    await sleep(4)
    w.spawn(keep_calls_open(w, emptied))
    await kill_at_receipt(w, [rolled, *without(w.peers, rolled)])
    roll_back(w, rolled, backups[0])
    w.restore(restored, backups[1])
    w.empty_log(emptied)
    await start_all(w, without(w.peers, emptied))
    await w.start(emptied, join=without(w.peers, rolled, emptied, restored)[:1])
    await w.settle("P29", "a blackout with three disks that forgot")


async def oblivion(w: World) -> None:
    """Keyed calls are open while logs are lost or peers go deaf. By the time of the retries nobody has those rounds."""
    peers = await steady_world(w, 9, lasting=3, retention_mib=4, snapshot_every=200, rate=25)
    emptied, restored, killed, deaf = away = peers[5:]
    copy = await w.backup(restored)
    await sleep(5)
    await kill_unawares(w, away[:3])
    w.spawn(keep_calls_open(w, deaf))
    await sleep(0.3)
    await w.cut([deaf], deaf=True)
    await outlast_retention(w, peers[:5], [])
    w.empty_log(emptied)
    w.restore(restored, copy)
    await w.heal()
    for peer in (emptied, restored, killed):
        await w.start(peer, join=w.guides(peer))
    await w.settle("P30", "forgetting what nobody retains")
    await kill_at_receipt(w, new := await arrive(w, 1))
    await start_all(w, new)
    await w.settle("P30", "a restart after a snapshot")


def last_segment(peer: Any) -> Path:
    return Path(max((peer.dir / "log").glob("*.seg")))


async def bad_disks(w: World) -> None:
    """One log gets a torn tail, one disk fills up, and one log has a bit flipped."""
    torn, full, rotten = w.dice.sample(await steady_world(w, 5), 3)
    await kill_at_receipt(w, [torn])
    with last_segment(torn).open("ab") as segment:
        segment.write(w.dice.randbytes(w.dice.randint(1, 3000)))
    await w.start(torn)
    await w.settle("P30", "a torn tail")

    await w.kill(full)
    copy = await w.backup(full)
    w.write("moved", peer=full.name)
    await w.command("mount", "-t", "tmpfs", "-o", "size=64m", "small", full.dir)
    shutil.copytree(copy, full.dir, dirs_exist_ok=True)
    await w.start(full)
    await w.settle("P30", "a move to a small disk")
    w.strike("down", [full], "full disk")
    full.may_exit = True
    await w.command("dd", "if=/dev/zero", f"of={full.dir}/ballast", "bs=4k", check=False)
    await w.until(lambda: not full.is_running, 20)
    w.expect("P42", "the exit code of a peer with a full disk", full.process.returncode, 1)
    await w.kill(full)
    (full.dir / "ballast").unlink()
    await w.start(full)
    await w.settle("P42", "a full disk")

    await w.kill(rotten)
    data = bytearray(last_segment(rotten).read_bytes())
    data[len(data.rstrip(b"\0")) * 3 // 4] ^= 1
    last_segment(rotten).write_bytes(data)
    w.write("disk", what="rot", peer=rotten.name)
    code, _ = await w.cli("log", "verify", "--data", rotten.dir, check=False)
    w.expect("P51", "`log verify` finds a flipped bit", code != 0)
    await w.start(rotten, may_refuse=True)
    await w.until(lambda: not rotten.is_running, 25)
    w.expect("P51", "the exit code of a peer with a flipped bit", rotten.process.returncode, 1)
    await w.kill(rotten)
    w.empty_log(rotten)
    await w.start(rotten, join=w.guides(rotten))
    await w.settle("P30", "its damaged log was moved away")


trial(cores=1, seconds=150)(copies)
trial(cores=2, seconds=170)(amnesia)
trial(cores=2, seconds=130)(oblivion)
trial(cores=1, seconds=80)(bad_disks)
