"""The distances and uplinks of scenarios/skyreach.toml, between real daemons."""

import asyncio
import itertools
from pathlib import Path

from world import Misfire

REGIONS = [0.25, 0.15, 0.35, 0.18, 0.07]
ROUND_TRIPS_MS = [
    [20, 70, 90, 170, 130],
    [70, 20, 150, 120, 180],
    [90, 150, 20, 240, 200],
    [170, 120, 240, 40, 280],
    [130, 180, 200, 280, 30],
]
UPLINKS_KBIT = {50_000: 0.6, 15_000: 0.3, 5_000: 0.08, 1_000: 0.02}


def deal(dice, shares, count):
    """So many of the keys in a random order, as near to their shares as can be, and each at least once."""
    dealt = list(shares)
    while len(dealt) < count:
        dealt.append(max(shares, key=lambda it: shares[it] * count - dealt.count(it)))
    return dice.sample(dealt, count)


async def lay_lines(w, count):
    """Sends all packets between the first so many peers through `lines.c`. Returns each one's uplink, by name."""
    dice, program, table = w.clients.dice("lines"), w.folder / "lines", w.folder / "lines.txt"
    regions, uplinks = deal(dice, dict(enumerate(REGIONS)), count), deal(dice, UPLINKS_KBIT, count)
    access_ms = [dice.uniform(2, 10) for _ in range(count)]
    delay = lambda a, b: round(1000 * (ROUND_TRIPS_MS[regions[a]][regions[b]] / 2 + access_ms[a] + access_ms[b]))
    rows = [[uplinks[a], *(delay(a, b) for b in range(count))] for a in range(count)]
    table.write_text(" ".join(map(str, itertools.chain([count], *rows))))
    await w.command("cc", "-O2", "-o", program, Path(__file__).with_name("lines.c"), "-lm")

    await w.command("ip", "tuntap", "add", "lines", "mode", "tun")
    for name in ("accept_local", "route_localnet"):
        Path(f"/proc/sys/net/ipv4/conf/lines/{name}").write_text("1")
    for device in ("all", "lines"):
        Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
    script = """link set lines up txqueuelen 30000
        route add default dev lines table 9
        rule add pref 2 lookup local
        rule add pref 1 iif lo to 127.0.1.0/24 ipproto udp lookup 9
        rule del pref 0
    """
    await w.command("ip", "-batch", "-", stdin=script.encode())
    with open(table) as file:
        process = await asyncio.create_subprocess_exec(program, stdin=file)

    async def watch():
        raise Misfire(f"the lines stopped with code {await process.wait()}")

    w.spawn(watch())
    return {f"p{number}": kbit for number, kbit in enumerate(uplinks, 1)}


async def check_distances(w, peers):
    """A trial would show nothing if the packets had found a way round the lines."""
    trips = [link["round_trip_ms"] or 0 for peer in peers for link in peer.status.get("links", [])]
    w.write("note", text=f"round trips are {min(filter(None, trips)):.0f} to {max(trips):.0f} ms")
    if max(trips) < 240:
        raise Misfire("no peer is far from another")


async def kill_links(w, peers):
    """Cuts a tenth of all pairs apart. Like loss, that excuses nothing."""
    pairs = list(itertools.combinations(peers, 2))
    dead = [f"{a.host} . {b.host}, {b.host} . {a.host}" for a, b in w.dice.sample(pairs, len(pairs) // 10)]
    await w.firewall("stale", ["ip saddr . ip daddr { " + ", ".join(dead) + " }"])
