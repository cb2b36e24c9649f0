"""The trials. Each makes a world, loads it and hurts it. The checks judge only the record."""

import asyncio
import json
import stat
from asyncio import sleep

from clients import Message, name_of, next_state
from world import Misfire

TRIALS = {}


def trial(cores, seconds):
    """`seconds` is about how long it takes, so that the longest can start first."""

    def register(run):
        TRIALS[run.__name__] = (run, cores, seconds)
        return run

    return register


def without(peers, *gone):
    return [peer for peer in peers if peer not in gone]


async def busy_world(w, count, *flags, rate=40, snapshot_every=250, lasting=0, seats=None, **settings):
    await w.create(*flags, **settings)
    peers = await w.found(count, lasting, seats)
    w.clients.read_everywhere(snapshot_every)
    w.clients.load(rate)
    await sleep(5)
    return peers


async def start_all(w, peers, *flags):
    await asyncio.gather(*(w.start(peer, *flags) for peer in peers))


async def publish_keys(w, peer, count, size=40):
    """Has so many keyed events accepted, and returns them."""
    rest = messages = [w.clients.message(peer, size) for _ in range(count)]
    for _ in range(200):
        some = rest[: max(1, min(200, 100_000 // size))]
        statuses = await w.clients.post_batch(peer, some)
        rest = [it for it, status in zip(some, statuses) if status != 200] + rest[len(some) :]
        if not rest:
            peer.receipts += messages
            return messages
        await sleep(0.1)
    raise Misfire(f"{peer.name} would not take {count} events")


async def bulk(w, peer, kib_per_s):
    while await peer.up.wait():
        w.clients.launch(peer, w.clients.post(peer, w.clients.message(peer, 16384, keyed=False)))
        await sleep(16 / kib_per_s)


# Faults under load.


async def keep_calls_open(w, peer):
    """For a second, so that a fault meets keyed calls at every stage of their way."""
    for number in range(50):
        message = w.clients.message(peer, 100)
        w.clients.launch(peer, w.clients.publish(peer, message, w.clients.dice("open", message.tag)))
        await sleep(0.02)


async def kill_at_receipt(w, peers, outage=()):
    """All die the moment that the first has accepted a call. The peers of an `outage` lose their quorum by that."""
    w.spawn(keep_calls_open(w, peers[0]))
    await sleep(0.5)
    await w.clients.probe(peers[0], w.now() + 30)
    w.strike("outage", outage)
    await w.kill(*peers)


async def kill_unawares(w, peers):
    """Kills peers whose last calls were delivered without their hearing of it."""
    for peer in peers:
        w.spawn(keep_calls_open(w, peer))
    await sleep(0.4)
    await w.cut(peers, deaf=True)
    await sleep(0.7)
    await w.kill(*peers)
    await w.heal()


async def hold(w, peers, seconds):
    """The last fault has left these peers with no quorum. They must accept nothing, and say so."""
    w.strand(peers)
    await sleep(seconds)
    w.expect("P28", "what peers with no quorum say", list({it.status.get("state") for it in peers}), ["holding"])
    w.release()


async def steady_world(w, count, *flags, **settings):
    """A busy world in which whoever loses its quorum is struck. So every sound peer must go on serving."""
    w.write("steady")
    return await busy_world(w, count, *flags, **settings)


async def hurt(w, peer, dice, chain):
    """One fault of any kind that a single peer can have, from its start to its end."""
    kind = dice.choice("kill kill pause pause cut cut deaf restore empty keyless leave rollback".split())
    away = dice.choice([0.3, 1, 2, 4, 7, 12, 16]) * dice.uniform(0.8, 1.2)
    if kind == "pause":
        await w.pause([peer], away)
    elif kind in ("cut", "deaf"):
        await w.cut([peer], deaf=kind == "deaf", chain=chain)
        await sleep(away)
        await w.heal(chain)
    else:
        copy = await w.backup(peer) if kind in ("restore", "rollback") else None
        await sleep(dice.uniform(1, 4) if copy else 0)
        await (w.leave if kind == "leave" else w.kill)(peer)
        if copy:
            (w.restore if kind == "restore" else w.roll_back)(peer, copy)
        elif kind in ("empty", "keyless"):
            w.empty(peer, ("identity", "vote-key") if kind == "empty" else ("identity",))
        if w.clients.dice("reboot", peer.name, peer.run).random() < 0.5:
            w.reboot(peer)
        await sleep(away)
        await w.start(peer, join=w.guides(peer) if kind in ("empty", "keyless") else ())
    await w.owe("P30", f"a fault ({kind}, {away:.1f} s)", [peer])


async def harry(w, peers, seconds, at_once):
    """Keeps so many peers in trouble. Each gets its seat back before another takes its place."""
    end, victims = w.now() + seconds, set()

    async def one_after_another(lane):
        dice = w.clients.dice("harry", lane)
        while w.now() < end:
            victims.add(peer := dice.choice(without(peers, *victims)))
            await hurt(w, peer, dice, f"cut{lane}")
            # It may yet be evicted for its absence, and then has to come in again.
            await sleep(4)
            await w.until(lambda: peer.is_seated, 20)
            victims.remove(peer)

    outcomes = await asyncio.gather(*map(one_after_another, range(at_once)), return_exceptions=True)
    for error in filter(None, outcomes):
        raise error


@trial(cores=2, seconds=210)
async def storm(w):
    """Seven peers, two of them always in trouble: kills, pauses, cuts, leaves, and old or empty disks."""
    peers = await busy_world(w, 7, "--presence", rate=60)
    await harry(w, peers, 150, at_once=2)
    await w.settle("P30", "the storm")


@trial(cores=1, seconds=190)
async def lossy(w):
    """The same among five, one at a time, while 5% of all packets are lost."""
    peers = await busy_world(w, 5, rate=30)
    await w.lose(5)
    await harry(w, peers, 130, at_once=1)
    await w.settle("P30", "the storm")


async def mayhem(w, peers, seconds):
    """Any fault at any moment, to any number, but no disk forgets. Then all is put right."""
    dice, end, jobs, busy = w.dice, w.now() + seconds, [], set()

    async def fault(peer, kind, wait):
        busy.add(peer)
        if not peer.is_running:
            await w.start(peer, join=without(peers, peer))
        elif kind == "pause":
            await w.pause([peer], wait)
        elif kind == "leave":
            await w.leave(peer)
        else:
            if kind == "abort":  # A player who will not wait for the leave to end.
                w.strike("down", [peer], "leave")
                peer.may_exit = True
                peer.process.terminate()
                await sleep(wait / 3)
            await w.kill(peer)
            if w.clients.dice("reboot", peer.name, peer.run).random() < 0.5:
                w.reboot(peer)
        busy.remove(peer)

    w.strike("mayhem", peers)
    while w.now() < end:
        kind = dice.choice("kill pause leave abort cut heal heal start start start start".split())
        free = [it for it in without(peers, *busy) if kind != "start" or not it.is_running]
        if kind == "cut":
            await w.cut(dice.sample(peers, dice.randint(1, len(peers) - 1)), deaf=dice.random() < 0.3)
        elif kind == "heal":
            await w.heal()
        elif free:
            jobs.append(w.spawn(fault(dice.choice(free), kind, dice.uniform(0.1, 12))))
        await sleep(dice.uniform(0.05, 2.5))
    await asyncio.gather(*jobs)
    await w.heal()
    for peer in without(peers, *w.running):
        await w.start(peer, join=without(peers, peer))
    w.mend("mayhem", peers)
    await w.settle("P29", "all were running again, with their disks")


@trial(cores=1, seconds=200)
async def friends(w):
    """Two to five friends suffer kills, pauses, cuts and leaves at random, quorum or not."""
    count, round_ms = w.dice.choice([2, 3, 3, 4, 5]), w.dice.choice([100, 100, 25])
    peers = await busy_world(w, count, "--presence", rate=20, round_ms=round_ms)
    for _ in range(3):
        await mayhem(w, peers, 35)


@trial(cores=2, seconds=150)
async def draws(w):
    """Twelve peers draw a council of eight anew every few seconds, while one of them is always in trouble."""
    peers = await busy_world(w, 12, "--seats", 8, "--liars-percent", 0, "--epoch-rounds", 64, seats=8)
    await harry(w, peers, 90, at_once=1)
    await w.settle("P30", "the storm", seats=8)


async def black_out(w, *flags, reboots):
    peers = await busy_world(w, 5, "--presence", *flags)

    async def stop_all():
        await w.kill(*peers)
        if reboots:
            w.reboot(*peers)

    for _ in range(3):
        await stop_all()
        await start_all(w, peers)
        await sleep(w.dice.uniform(0.1, 5))
    await w.settle("P29", "three blackouts")

    await stop_all()
    first = w.dice.sample(peers, 3)
    w.strand(first)  # After restarts, five seats need four.
    await start_all(w, first)
    await sleep(8)
    w.release()
    await w.start(w.dice.choice(without(peers, *first)))
    await w.owe("P29", "four of five came back", w.running, go_on=True)
    await start_all(w, without(peers, *w.running))
    await w.settle("P30", "the fifth came back")

    rolled, emptied = w.dice.sample(peers, 2)
    copy = await w.backup(rolled)
    await sleep(6)
    await stop_all()
    w.roll_back(rolled, copy)
    w.empty(emptied)
    await start_all(w, without(peers, emptied))
    await w.start(emptied, join=without(peers, emptied, rolled))
    await w.settle("P29", "a blackout with one disk rolled back and one emptied")


@trial(cores=1, seconds=150)
async def blackouts(w):
    """Everyone is killed at once, again and again, and also while they start. Some disks forget."""
    await black_out(w, reboots=False)


@trial(cores=1, seconds=200)
async def power_cuts(w):
    """The same, but every machine reboots, so that no watermark is left to show a rollback."""
    await black_out(w, reboots=True)


@trial(cores=1, seconds=150)
async def one_rollback(w):
    """The same, in a world whose owner has chosen to bear just one rollback."""
    await black_out(w, "--rollbacks", 1, reboots=True)


@trial(cores=1, seconds=150)
async def cuts(w):
    """A minority is cut off, then the world is cut in three, then all are paused, and then the line flaps."""
    peers = await busy_world(w, 5)
    few = w.dice.sample(peers, 2)
    await w.cut(few)
    w.strand(few)
    await w.owe("P27", "two of five were cut off", without(peers, *few), 30)
    await sleep(w.dice.uniform(8, 16))
    w.release()
    await w.heal()
    await w.settle("P30", "the cut healed")

    order = w.dice.sample(peers, 5)
    await w.cut(order[:2], order[2:4], order[4:])
    w.strand(peers)
    await sleep(w.dice.uniform(12, 20))
    w.write("stalled", time_ms=max(peer.status["time_ms"] for peer in peers), history=0)
    w.release()
    await w.heal()
    await w.settle("P29", "a cut in three healed")

    await w.pause(peers, w.dice.uniform(5, 14))
    await w.settle("P29", "a pause of everyone")

    for _ in range(12):
        order = w.dice.sample(peers, 5)
        await w.cut(order[:2], order[2:3], order[3:], deaf=w.dice.random() < 0.3)
        await sleep(w.dice.uniform(0.2, 3))
        await w.heal()
        await sleep(w.dice.uniform(0.1, 1))
    await w.settle("P29", "the line stopped flapping")


@trial(cores=1, seconds=130)
async def quitting(w):
    """Friends quit one by one, and all together. One of two crashes."""
    peers = await busy_world(w, 4, "--presence", rate=25)
    *first, last = w.dice.sample(peers, 4)
    for peer in first:
        await w.leave(peer)
        await w.owe("P33", "a friend left", w.running, 30)
    await w.leave(last)
    await w.start(last)
    await w.owe("P33", "the last one out came back", [last])
    await w.start(first[0], join=[last])
    await w.settle("P30", "a friend came back")

    await w.kill(last)
    w.strand(first[:1])
    await sleep(12)
    w.release()
    await w.start(last)
    await w.settle("P29", "one of two was restarted")

    await asyncio.gather(*(w.start(peer, join=[last]) for peer in first[1:]))
    await w.settle("P30", "the rest came back")
    await w.leave(*peers)
    await start_all(w, w.dice.sample(peers, 3))
    await w.owe("P29", "three of four who quit together came back", w.running)
    await start_all(w, without(peers, *w.running))
    await w.settle("P30", "the fourth came back")


@trial(cores=3, seconds=130)
async def crowd(w):
    """Of twenty peers 35% vanish at once. They return with disks of every kind, beside two newcomers."""
    peers = await busy_world(w, 20, rate=60, lasting=3, snapshot_every=500)
    gone = w.dice.sample(peers[3:], 7)
    copy = await w.backup(gone[0])
    await sleep(3)
    await w.kill(*gone)
    await w.owe("P27", "35% vanished", w.running, 30)
    await w.settle("P27", "35% vanished")
    w.restore(gone[0], copy)
    w.empty(gone[1])
    w.empty(gone[2], keep=("identity",))
    newcomers = [await w.add(), await w.add("--follow-only")]
    await start_all(w, gone + newcomers)
    w.clients.load(10, newcomers)
    await w.settle("P30", "the vanished came back")
    await w.leave(*w.dice.sample(peers[3:], 5))
    await w.settle("P33", "five left at once")


@trial(cores=1, seconds=120)
async def host(w):
    """`host` and `join` with tickets, where only the host votes. Guests crash, and so does the host."""
    w.write("world", round_ms=100, retention_mib=None, presence=False)
    host = await w.add()
    await w.start(host, "--voters", "host", command=["host"])
    await w.owe("P29", "the host's start", [host])
    ticket = (await w.cli("status", "--data", host.dir, "--ticket"))[1]
    guests = [await w.add() for _ in range(3)]
    await asyncio.gather(*(w.start(guest, command=["join", ticket]) for guest in guests))
    await w.settle("P30", "joining", seats=1)
    w.clients.read_everywhere(200)
    w.clients.load(30)
    for away in (1, 14):
        await sleep(4)
        await w.kill(*guests)
        await w.owe("P27", "all guests crashed", [host], 30)
        w.empty(w.dice.choice(guests), keep=("identity",))
        await sleep(away)
        await asyncio.gather(*(w.start(guest, command=["join", ticket]) for guest in guests))
        await w.settle("P30", "the guests came back", seats=1)
        await sleep(w.dice.uniform(1, 4))
        await w.kill(host)
        w.strand(guests)
        await sleep(away)
        w.release()
        await w.start(host, command=["host"])
        await w.settle("P29", "the host came back", seats=1)


# Overload.


@trial(cores=3, seconds=90)
async def flood(w):
    """Three of five publish far more than the world can carry, and then the peers keep freezing too."""
    peers = await busy_world(w, 5, rate=20, snapshot_every=None)
    floods = [w.spawn(bulk(w, peer, 1500)) for peer in peers[:3]]
    await sleep(25)
    for _ in range(50):
        await w.pause(w.dice.sample(peers, 2), w.dice.uniform(0.1, 0.3))
        await sleep(0.1)
    for task in floods:
        task.cancel()
    await w.settle("P27", "the flood ended")
    await sleep(10)


@trial(cores=2, seconds=90)
async def narrow(w):
    """One of five has an uplink of 1 Mbit/s. Two others fill the world, and then it publishes heavily itself."""
    peers = await busy_world(w, 5, rate=20, snapshot_every=None)
    await w.narrow(peers[4], kbit_per_s=1000)
    await sleep(8)
    floods = [w.spawn(bulk(w, peer, 700)) for peer in peers[:2]]
    await sleep(20)
    floods.append(w.spawn(bulk(w, peers[4], 200)))
    await sleep(20)
    for task in floods:
        task.cancel()
    await w.settle("P27", "the flood ended")


async def stampedes(w, peers):
    async def clump(peer):
        rest = [w.clients.message(peer, 1000) for _ in range(1000)]
        for _ in range(3):
            statuses = await w.clients.post_batch(peer, rest)
            if not (rest := [it for it, status in zip(rest, statuses) if status != 200]):
                break

    for _ in range(3):
        await asyncio.gather(*map(clump, peers), sleep(8))


@trial(cores=2, seconds=70)
async def stampede(w):
    """Every few seconds all eight peers get a thousand keyed events at once, and send again what is refused."""
    await stampedes(w, await busy_world(w, 8, rate=20, snapshot_every=None))
    await w.settle("P27", "the stampede ended")


@trial(cores=2, seconds=90)
async def starved(w):
    """The same, while the peers share one core with eight busy programs. The clients have a core to themselves."""
    w.confine_peers()
    peers = await busy_world(w, 8, rate=20, snapshot_every=None)
    async with w.busy_programs(8):
        await stampedes(w, peers)
    await w.settle("P27", "the stampede ended")


@trial(cores=2, seconds=60)
async def rush(w):
    """Retries of delivered keys arrive amid a rush of large batches, in mixed batches, and as the peer stops."""
    await w.create()
    peer, *others = await w.found(3)
    old, clients = await publish_keys(w, peer, 500), w.clients
    for _ in range(3):
        # A short freeze lets the calls pile up, as a busy machine does.
        freeze = w.spawn(w.pause([peer], 0.7))
        await sleep(0.05)
        batch = lambda: [clients.message(peer, 12, keyed=False) for _ in range(1000)]
        batches = [batch() for _ in range(10)] + [old[100:]] + [batch() for _ in range(3)]
        await asyncio.gather(freeze, *(clients.post_batch(peer, it) for it in batches))
        await sleep(3)

    await w.kill(*others)
    w.strand([peer])
    await w.require("it holds", lambda: peer.status["state"] == "holding")
    await clients.post_batch(peer, [clients.message(peer), *old[20:23]])
    w.release()
    await start_all(w, others)
    await w.settle("P29", "two of three came back")

    async def pester(message):
        while peer.is_running:
            await clients.post(peer, message)
            await sleep(0.001)

    await asyncio.gather(w.leave(peer), *map(pester, old[30:34]))


# Retention.


async def outlast_retention(w, peers, away):
    """Publishes until no running peer retains the next event of those that are away."""
    had = max(peer.status["position"] for peer in peers) + 500
    await w.kill(*away)
    rest = without(peers, *away)
    heavy = [w.spawn(bulk(w, peer, 250)) for peer in rest[:3]]
    await w.require("retention is overrun", lambda: all(it.status["retained_after"] > had for it in rest))
    for task in heavy:
        task.cancel()


@trial(cores=2, seconds=100)
async def retention(w):
    """Three members are away for longer than anyone's log, with an intact, an old and an empty disk.

    There are lasting contacts. One reader sleeps through it all.
    """
    peers = await busy_world(w, 7, lasting=3, retention_mib=4, snapshot_every=200, rate=25)
    w.spawn(w.clients.doze(peers[0], 45))
    copy = await w.backup(peers[5])
    await sleep(4)
    await outlast_retention(w, peers, peers[4:])
    w.restore(peers[5], copy)
    w.empty(peers[6])
    await start_all(w, peers[4:])
    await w.settle("P30", "an absence past retention")
    await sleep(15)


@trial(cores=2, seconds=160)
async def no_contacts(w):
    """A member is away for longer than anyone's log, in a world as `world new` makes it: with no lasting contacts."""
    peers = await busy_world(w, 4, retention_mib=4, snapshot_every=200, rate=25)
    await outlast_retention(w, peers, peers[3:])
    await w.start(peers[3], join=peers[:3])
    await w.settle("P30", "an absence past retention")


async def quiet_world(w):
    """Four peers whose logs are just over their retention, with no snapshot. Returns the next checkpoint's round.

    A checkpoint comes every 4,096 rounds, so rounds are short. Nobody publishes after this.
    """
    await w.create(round_ms=10, retention_mib=1)
    peers = await w.found(4)
    await publish_keys(w, peers[0], 40, 16384)
    checkpoint = lambda: peers[0].status["checkpoint"]
    before = checkpoint()
    await w.require("a checkpoint follows the events", lambda: checkpoint() != before)
    return peers, peers[0].status["round"] + 4096


@trial(cores=1, seconds=200)
async def quiet_blink(w):
    """A member is down for 3 s as a stretch with no events ends."""
    peers, due = await quiet_world(w)
    await w.require("the stretch nears its end", lambda: peers[0].status["round"] > due - 200)
    await w.kill(peers[3])
    await sleep(3)
    await w.start(peers[3])
    await w.settle("P30", "3 s away in a quiet world")


@trial(cores=1, seconds=210)
async def quiet_eviction(w):
    """A member is evicted during a stretch with no events, and returns after its end. It has missed no event."""
    peers, due = await quiet_world(w)
    await sleep(5)
    await w.kill(peers[3])
    await w.require("the stretch is over", lambda: peers[0].status["round"] > due + 500)
    await w.start(peers[3])
    await w.settle("P30", "45 s away in a quiet world")


# Keys.


@trial(cores=1, seconds=640)
async def key_life(w, rate=0):
    """A key is retried for just under ten minutes of the world's time, while a friend comes and goes."""
    await w.create()
    peer, _, friend = await w.found(3)
    [first], began = await publish_keys(w, peer, 1), peer.status["time_ms"]
    await publish_keys(w, peer, 1100)  # A peer keeps its last 1,024 keys however old they are.
    if rate:
        w.clients.load(rate, w.peers[:2])

    async def retry():
        while peer.status["time_ms"] - began < 590_000 and len(w.clients.positions[first.tag]) == 1:
            await w.clients.post(peer, first)
            await sleep(3)

    retries = w.spawn(retry())
    while not retries.done():
        await w.leave(friend)
        await w.start(friend, join=[peer])
        await w.settle("P30", "a friend came back")


@trial(cores=1, seconds=60)
async def impatient(w):
    """A game hangs up on calls that a frozen peer does not answer, and then asks what became of them."""
    await w.create()
    peer, *_ = await w.found(3)
    clients = w.clients

    async def call_and_ask(messages):
        if len(messages) == 1:
            await clients.post(peer, messages[0], patience=0.3)
        else:
            await clients.post_batch(peer, messages, patience=0.3)
        await sleep(0.1)
        await clients.look_up(peer, messages[0])

    for count, size in [(1, 40), (1, 16384), (20, 40), (20, 4000)] * 3:
        # A game keeps its connections open.
        await asyncio.gather(*(clients.status(peer) for _ in range(w.dice.choice([1, 4, 12]))))
        freeze = w.spawn(w.pause([peer], 0.7))
        await sleep(0.05)
        calls = [[clients.message(peer, size) for _ in range(count)] for _ in range(4)]
        await asyncio.gather(freeze, *map(call_and_ask, calls))
        await sleep(1.5)


@trial(cores=1, seconds=70)
async def fresh_folder(w):
    """A player sets up a new folder, puts its old keys into it, and asks what became of its calls."""
    peers = await busy_world(w, 4, rate=15)
    peer = peers[3]
    await publish_keys(w, peer, 30)
    await w.kill(peer)
    await w.reinstall(peer)
    await w.start(peer, join=peers[:3])
    for message in peer.receipts[-10:]:
        await w.clients.look_up(peer, message)
        await w.clients.post(peer, message)
    await w.settle("P30", "its keys were put into a fresh folder")


# Founding.


async def refound(w, before, lose_log, may_refuse=False):
    """A founder loses its log and starts with `--found` still set, as deploy/peer.toml says that it may."""
    await w.create()
    await before()
    await w.start(founder := await w.add(), "--found", may_refuse=may_refuse)
    if not founder.is_running:
        return
    _, *others = await w.found(3)
    await publish_keys(w, others[0], 20)
    await w.kill(founder)
    await lose_log(founder)
    await w.start(founder, "--found", may_refuse=True)
    for _ in range(5):
        await w.clients.probe(founder, w.now() + 1)
    await w.kill(founder)
    await w.owe("P27", "one of three crashed", others, 30)


@trial(cores=1, seconds=40)
async def read_only_world(w):
    """The founder's world file is read-only, as under deploy/murmuration.service, and it loses its log."""

    async def protect():
        await w.command("mount", "--bind", w.file, w.file)
        await w.command("mount", "-o", "remount,ro,bind", w.file)

    async def lose_log(peer):
        w.empty_log(peer)

    # A peer that will not found at all with such a file keeps the promise too.
    await refound(w, protect, lose_log, may_refuse=True)


@trial(cores=1, seconds=40)
async def fresh_founder(w):
    """The founder's keys are put into a fresh folder. Its world file says that the world has been founded."""
    await refound(w, lambda: sleep(0), w.reinstall)


# The owner.


async def bring_back(w, owner, dismissed):
    """The dismissed may have sealed a round that the survivors never saw, and then need a repair."""
    for peer in dismissed:
        await w.start(peer, join=[owner])
    await w.until(lambda: all(it.status.get("state") in ("live", "diverged") for it in dismissed), 60)
    for peer in [it for it in dismissed if it.status.get("state") == "diverged"]:
        await w.kill(peer)
        await w.repair(peer)
        await w.start(peer, join=[owner])
    await w.settle("P32", "the dismissed came back")


@trial(cores=1, seconds=110)
async def recovery(w):
    """Three of five die for good. The owner recovers the rest, one of which is slow, and later one alone."""
    peers = await busy_world(w, 5, "--presence", rate=60)
    owner, other, *dead = w.dice.sample(peers, 5)
    w.clients.load(30, [owner])
    await sleep(2)
    await w.kill(*dead)
    w.strand([owner, other])
    await sleep(3)
    await w.recover(owner, [other], delay=2.6)
    await w.settle("P32", "a recovery")
    await sleep(w.dice.uniform(5, 8))

    await w.kill(other)
    w.strand([owner])
    await w.recover(owner)
    await w.kill(owner)
    await w.start(owner)
    await w.settle("P32", "a recovery and a crash")
    await bring_back(w, owner, [other, *dead])


async def overrule(w, peers, lead_s):
    """The owner recovers one peer that is cut off, while the rest go on. Returns the last position that stands."""
    owner, *rest = peers
    await w.cut([owner])
    w.strand([owner])
    await w.owe("P27", "one was cut off", rest, 30)
    await sleep(lead_s)
    w.strike("overruled", rest)
    stands = await w.recover(owner)
    await w.owe("P32", "a recovery", [owner])
    return stands


async def mend_overruled(w, owner, peers):
    await w.kill(*peers)
    for peer in peers:
        await w.repair(peer)
        w.mend("overruled", [peer])
        await w.start(peer, join=[owner])


@trial(cores=1, seconds=100)
async def overruled(w):
    """The owner recovers the small side of a cut. Games go on asking at the overruled peers, which are then repaired."""
    owner, *rest = peers = await busy_world(w, 4, snapshot_every=100)
    await overrule(w, peers, 10)
    late = await publish_keys(w, rest[0], 5)
    await sleep(5)
    await w.heal()
    await w.owe_state("P32", "the cut healed", rest, "diverged")
    for message in late:
        await w.clients.look_up(rest[0], message)
        await w.clients.post(rest[0], message)
    await sleep(4)
    await mend_overruled(w, owner, rest)
    await w.settle("P32", "the repairs")
    await sleep(10)


@trial(cores=1, seconds=150)
async def lone_seat(w):
    """The recovered peer, now the only seat, is restarted as the cut heals. The overruled are further on."""
    owner, *rest = peers = await busy_world(w, 3, rate=15)
    await overrule(w, peers, 15)
    await w.kill(owner)
    await w.heal()
    await w.start(owner, join=rest)
    await w.owe("P32", "a restart beside overruled peers", [owner], go_on=True)
    await mend_overruled(w, owner, rest)
    await w.settle("P32", "the repairs")


@trial(cores=1, seconds=110)
async def second_thoughts(w):
    """A world is cut in half. The owner recovers one half, and then the other, whose history stands."""
    peers = await busy_world(w, 4, "--presence", snapshot_every=100)
    first, second = peers[:2], peers[2:]
    await w.cut(first, second)
    w.strand(peers)
    await w.recover(first[0], first[1:])
    w.strand(second)
    await w.owe("P32", "a recovery", first)
    await sleep(w.dice.uniform(5, 12))
    await w.recover(second[0], second[1:])
    await w.owe("P32", "a second recovery", second)
    await sleep(w.dice.uniform(1, 12))
    w.strike("overruled", first)
    await w.heal()
    await w.owe_state("P32", "the cut healed", first, "diverged")
    await sleep(3)
    await mend_overruled(w, second[0], first)
    await w.settle("P32", "the repairs")
    await sleep(8)


@trial(cores=1, seconds=130)
async def slow_survivor(w):
    """Two of four die, three times over. After each recovery the other survivor is slow to take it in."""
    peers = await busy_world(w, 4, rate=30, snapshot_every=None)
    owner, other, *dead = peers
    w.clients.load(60, [owner])
    for delay in (1.4, 2, 2.4):
        await sleep(2)
        await w.kill(*dead)
        w.strand([owner, other])
        await sleep(8)
        await w.recover(owner, [other], delay)
        await w.settle("P32", "a recovery")
        await bring_back(w, owner, dead)


@trial(cores=1, seconds=80)
async def late_snapshot(w):
    """A game's snapshot of a given-up state is still on its way when its peer is repaired."""
    await w.create()
    owner, peer, other = peers = await w.found(3)
    await publish_keys(w, peer, 10)
    stands = await overrule(w, peers, 0)
    await publish_keys(w, peer, 30)
    game = dict(position=0, history=0, state="")
    async for row in w.clients.read(peer, "game", (0, 0)):
        state = next_state(game["state"], row["position"], name_of(row))
        game = dict(position=row["position"], history=row["history"], state=state)
        if game["position"] == stands + 20:
            break
    await publish_keys(w, owner, 30)
    await w.heal()
    await w.owe_state("P32", "the cut healed", [peer, other], "diverged")
    await mend_overruled(w, owner, [peer, other])
    await w.settle("P32", "the repairs")
    await w.clients.put_snapshot(peer, game)
    await w.clients.get_snapshot(peer)


# The API.


@trial(cores=1, seconds=90)
async def replay(w):
    """The council changes many times. Then a peer replays all that while its status is asked for without a break."""
    peers = await busy_world(w, 5, rate=30, snapshot_every=None)
    peer = peers[0]
    copy = await w.backup(peer)
    for leaver in peers[3:]:
        await w.leave(leaver)
        await w.settle("P33", "a friend left")
    for lose in (lambda: w.restore(peer, copy), lambda: w.empty(peer)):
        await w.kill(peer)
        lose()
        w.clients.poll_s = 0.002
        await w.start(peer, join=peers[1:3])
        await sleep(3)
        w.clients.poll_s = 0.25
        await w.settle("P30", "a replay")


@trial(cores=1, seconds=20)
async def walls(w):
    """Questions with one right answer: bounds, tokens, origins and the modes of secrets."""
    await w.create()
    [peer], clients = await w.found(1), w.clients
    expect = w.expect

    async def status(method, path, body=b"", headers=None):
        return (await peer.api.request(method, path, body, headers)).status

    expect("P19", "an empty payload", await clients.post(peer, Message("", 0, False, 0)), 200)
    expect("P19", "16 KiB", await clients.post(peer, clients.message(peer, 16384)), 200)
    expect("P19", "a byte more", await clients.post(peer, clients.message(peer, 16385)), 413)
    [used] = await publish_keys(w, peer, 1)
    reuse = await status("POST", "/v1/events", b"other", {"Idempotency-Key": used.tag})
    expect("P19", "a key with another payload", reuse, 409)
    too_many = [clients.message(peer) for _ in range(1001)]
    expect("P19", "a batch of 1,001", (await clients.post_batch(peer, too_many))[0], 413)
    twin = clients.message(peer)
    await asyncio.gather(*(clients.post(peer, twin) for _ in range(5)))
    ahead = json.dumps({"position": 10**6, "generation": 0}).encode()
    expect("P22", "a cursor past the peer", await status("PUT", "/v1/cursors/a", ahead), 409)

    gets = "/v1/status /v1/history /v1/events?after=0 /v1/keys/a /v1/socket /v1/cursors /v1/cursors/a"
    gets += " /v1/snapshot /v1/players /v1/ticket /metrics /openapi.yaml /"
    posts = "/v1/events /v1/batch /v1/showdowns /v1/roots /v1/roll-call /v1/recovery /v1/commands"
    routes = [("GET", it) for it in gets.split()] + [("POST", it) for it in posts.split()]
    routes += [("PUT", "/v1/cursors/a"), ("DELETE", "/v1/cursors/a"), ("PUT", "/v1/snapshots/1")]
    walls = [({"Authorization": None}, 401), ({"Authorization": "Bearer 0"}, 401)]
    walls += [({"Origin": "http://evil.example"}, 403), ({"Host": "evil.example"}, 403)]
    for method, path in routes:
        for headers, want in walls:
            expect("P36", f"{method} {path} with {headers}", await status(method, path, b"", headers), want)
    expect("P36", "/healthz", await status("GET", "/healthz", b"", {"Authorization": None}), 200)
    secrets = [peer.dir / name for name in ("identity", "vote-key", "api-token")]
    for path in [w.file, w.file.with_name("world.owner-key"), *secrets]:
        expect("P36", f"the mode of {path.name}", oct(stat.S_IMODE(path.stat().st_mode)), "0o600")
    token = peer.api.token
    await w.kill(peer)
    await w.start(peer)
    expect("P36", "the token is the same after a kill", peer.api.token == token, True)
