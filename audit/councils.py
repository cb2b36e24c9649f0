"""Trials of the council: mass losses, draws and handovers, and leaving."""

import signal
from asyncio import sleep

from world import RECOVERY_S, GaveUp, term

POLITE_S = 9.2 + 1
"""80 rounds and 12 of listening, and a second for the process to be reaped."""


async def thirds(world):
    """35% die at once, and 35% of the rest after the evictions. Then a loss that is too large."""
    world.rate, world.poll_s = 4, 0.5
    await world.form(20)
    dead = []
    for count in (7, 5):
        lost = world.dice.sample(world.others(dead), count)
        await world.kill(lost, f"kill {count}", at_acceptance=True)
        dead += lost
        await world.settle(world.others(dead))
        for peer in world.others(dead):
            world.expect("council", f"liars borne, says peer {peer.index}", peer.council("liars"), 2)
        await sleep(3)

    lost = world.dice.sample(world.others(dead), 4)
    world.strike(world.peers, "half of the last eight")
    await world.kill(lost, "half of the last eight", at_acceptance=True)
    left = world.others(dead + lost)
    # The evicted have no seats, so their return must not end the hold.
    for peer in dead[:7]:
        await peer.start()
    world.spawn(world.powerless(dead[:7], 10))
    await world.holds(left, 10)
    positions = {peer.status.get("position") for peer in left}
    world.expect("holds", f"survivors stop at one position: {positions}", len(positions), 1)
    shortfall = left[0].status.get("shortfall") or {}
    world.expect("holds", "absent seats", len(shortfall.get("absent", [])), 4)
    needed = lost[: shortfall.get("needed") or 4]
    world.expect("holds", "seats needed for a grown quorum of six", len(needed), 2)
    for peer in needed:
        await peer.start()
    await world.recover(left + needed + dead[:7], "the return of the seats that it asked for")
    rest = [peer for peer in world.peers if not peer.running()]
    for peer in rest:
        await peer.start()
    await world.recover(rest, "eviction")
    await world.settle()


def seated(world):
    return [peer for peer in world.peers if peer.council("seated")]


async def handover(world):
    """Waits for a new council to sit, and returns its seats."""
    old = set(seated(world))
    if not await world.until(lambda: set(seated(world)) - old, RECOVERY_S):
        raise GaveUp("no handover")
    await sleep(1)

    def is_one_term():
        """Peers are asked at different moments, and their answers add up only well within a term."""
        statuses = [peer.status for peer in world.peers if peer.status]
        return len(set(map(term, statuses))) == 1 and all(s["round"] % 32 < 24 for s in statuses)

    await world.until(is_one_term, RECOVERY_S)
    world.expect("council", "peers that say they sit", len(seated(world)), world.seats)
    return seated(world)


async def draws(world):
    """Eight of sixteen sit. Seats die, pause and are cut off, and the absent follow the handovers."""
    world.seats, world.settings, world.rate = 8, ["--epoch-rounds", "128"], 4
    await world.form(16)
    followers = await world.arrive(2, "--follow-only")
    watching = world.spawn(world.until(lambda: set(followers) & set(seated(world)), 600))

    dead = world.dice.sample(await handover(world), 3)
    await world.kill(dead, "three seats of eight", at_acceptance=True)
    await world.settle(world.others(dead))
    await handover(world)
    await world.restart(dead, "missing handovers")
    await world.settle()

    # Fourteen peers with four seats are no quorum, and nor are the other four seats.
    half = world.dice.sample(await handover(world), 4)
    world.strike(world.peers, "the council cut in half")
    world.sever(half)
    await world.powerless(world.peers, 10)
    world.cut()
    await world.recover(world.peers, "a cut through the council")

    # Five seats are one, though thirteen peers are on the other side.
    five = world.dice.sample(await handover(world), 5)
    world.strike(world.peers, "five seats cut off")
    world.sever(five)
    await world.powerless(world.others(five), 5)
    world.cut()
    await world.recover(world.peers, "a cut around a quorum")
    await world.settle()

    paused = world.dice.sample(await handover(world), 2)
    world.strike(paused, "two seats paused over a handover")
    for peer in paused:
        peer.signal(signal.SIGSTOP)
    await world.arrive(1, "--trust", world.others(paused)[0].status["checkpoint"])
    await sleep(6)
    for peer in paused:
        peer.signal(signal.SIGCONT)
    await world.recover(paused, "a pause")
    await world.settle()

    council = await handover(world)
    await world.kill(council, "the whole council", at_acceptance=True)
    await world.powerless(world.others(council), 10)
    await world.restart(council, "the whole council's restart")
    world.expect("council", "a follower sat", watching.done(), False)
    watching.cancel()


async def quitting(world):
    """Members quit singly, together, beside a dead one and in turn, and reopen the world each time."""
    world.rate = 8
    first, *_ = await world.form(5)
    took = await world.leave([first])
    world.expect("leaves", f"{took:.1f} s is within 92 rounds", took < POLITE_S, True)
    world.expect("leaves", "a leaver's vote key is kept", (first.data / "vote-key").exists(), False)
    await world.restart([first], "leaving")
    await world.settle()

    everyone = world.some(5)
    await world.leave(everyone)
    for peer in everyone[1:]:
        await peer.start()
    await world.recover(everyone[1:], "four of five reopen")
    everyone[0].retire()
    await world.settle()

    dead, *leavers, last = world.some(4)
    await world.kill([dead], "a crash just before two quit", at_acceptance=True)
    await world.leave(leavers)
    await world.settle([last])
    for peer in [dead, *leavers]:
        await peer.start()
    await world.recover([dead, *leavers], "eviction or leaving")
    await world.settle()

    order = world.some(4)
    for peer in order:
        await world.leave([peer])
    await order[-1].start()
    await world.recover(order[-1:], "the last one out reopens alone")
    for peer in order[:-1]:
        await peer.start()
    await world.recover(order[:-1], "leaving in turn")
