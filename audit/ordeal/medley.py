"""A trial with every kind of player in one world, and an owner who acts meanwhile. The other files' checks judge it."""

from asyncio import gather, sleep

from outsiders import stays_out
from packages import build
from sessions import PLAY_S, Player, game_flags, require_a_sealed_snapshot
from trials import harry, trial
from visitors import visited_world
from world import Misfire, Peer, World


async def order(w: World, *words: object) -> Peer:
    """Gives a command at one daemon after another, since any may be in trouble. Returns the one that confirms it."""
    daemons: list[Peer] = w.peers * 3
    for peer in daemons:
        if peer.is_seated and not peer.faults:
            code, _ = await w.cli("world", *words, "--world", w.file, "--data", peer.dir, check=False)
            if code == 0:
                return peer
        await sleep(1)
    raise Misfire(f"no daemon confirmed {words}")


async def govern(w: World) -> list[Peer]:
    """Bans two guests in turn, and changes the settings after each. Returns those guests."""
    guests = [Peer(w, 70), Peer(w, 71)]
    for rollbacks, guest in enumerate(guests, 1):
        await sleep(w.dice.uniform(3, 15))
        await w.start(guest, "--follow-only", join=w.peers, may_refuse=True)
        await sleep(w.dice.uniform(3, 10))
        await order(w, "ban", "--player", guest.id)
        asked = w.now()
        through = await order(w, "set", "--rollbacks", rollbacks)
        w.write("rollbacks", t0=asked, peer=through.name, rollbacks=rollbacks)
    return guests


async def medley(w: World) -> None:
    """Daemons, clients and games on sessions all suffer faults in one world, while its owner bans and changes settings."""
    _, env = await build(w)
    daemons, clients = await visited_world(w, 5, *await game_flags(w), snapshot_every=0)  # The game takes them.
    players = [Player(w, 60 + number).suffer(w, env) for number in range(2)]
    suffering = [it.suffer(w.now() + PLAY_S) for it in clients]
    banned, *_ = await gather(govern(w), harry(w, daemons, PLAY_S, at_once=1), *players, *suffering)
    await gather(*(it.owe("the storm") for it in clients))
    await w.kill(*banned)
    await w.settle("P30", "the storm")
    for guest in banned:
        w.empty(guest, keep=("identity",))
    await gather(*(w.start(it, "--follow-only", join=daemons, may_refuse=True) for it in banned))
    await stays_out(w, "P45", banned, 12)
    await w.kill(*banned)
    await require_a_sealed_snapshot(daemons[0])


trial(cores=3, seconds=160)(medley)
