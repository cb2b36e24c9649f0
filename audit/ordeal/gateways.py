"""A trial of gateways that fail their clients while their members stay sound, and of what a gateway may send."""

import asyncio
import re
from asyncio import StreamReader, StreamWriter, gather, sleep
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise

from checks import direct, promise
from facts import Facts, group
from plants import first, plant
from trials import busy_world, trial
from visitors import Row, Visitor
from world import Misfire, World

PORT = 7800
KBIT_PER_S = 2000
FAULT_S = 4
# The promised 2 s count from the first round that a client misses. Its topic has 15 events a second.
LONGEST_SILENCE_S = 2 + 0.5
WINDOW_S = 2


class Front:
    """Stands before a gateway's TCP port. What a WebSocket's server sends is not masked, so it can be changed."""

    def __init__(self, w: World, number: int) -> None:
        self.w, self.host, self.behind = w, f"127.0.2.{number}", f"127.0.1.{number}"
        self.fault: str | None = None
        self.bytes = self.spoilt = 0

    async def serve(self, reader: StreamReader, writer: StreamWriter) -> None:
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(self.behind, PORT)
            await gather(self.pump(reader, far_writer, False), self.pump(far_reader, writer, True))
        writer.close()

    async def pump(self, reader: StreamReader, writer: StreamWriter, is_down: bool) -> None:
        with suppress(OSError):
            while (data := await reader.read(1 << 16)) and self.fault != "dies":
                while is_down and self.fault == "stalls":
                    await sleep(0.05)
                if is_down and self.fault == "lies":
                    data, count = re.subn(rb"v5(\d-\d)", rb"v6\1", data)
                    self.spoilt += count
                self.bytes += len(data) * is_down
                writer.write(data)
        writer.close()


async def gateways(w: World) -> None:
    """The busiest gateway dies, stalls or alters events, by turns. Then newcomers ask for all history at once."""
    fronts = [Front(w, number) for number in range(1, 5)]
    servers = [await asyncio.start_server(it.serve, it.host, PORT) for it in fronts]
    for it in fronts:
        flags = ["--gateway-listen", f"{it.behind}:{PORT}", "--gateway-advertise", f"{it.host}:{PORT}"]
        await w.add(*flags, "--upload-kbit-s", KBIT_PER_S)
    peers = await busy_world(w, len(fronts), rate=5)
    link = (await w.cli("status", "--data", peers[0].dir, "--link"))[1]
    players = [Visitor(w, 50 + number, link, "tcp", takes) for number, takes in enumerate(["-", "ore", "ore"])]
    for player in players:
        await player.start()
        w.clients.loads.append(w.spawn(player.play()))
    await gather(*(it.owe("its start") for it in players))

    for fault in ["dies", "stalls"] * 3 + ["lies"] * 2:
        before = {it: it.bytes for it in fronts}
        await sleep(7)
        front = max(fronts, key=lambda it: it.bytes - before[it])
        began, front.fault = w.now(), fault
        await sleep(FAULT_S)
        front.fault = None
        w.write("betrayal", t0=began, what=f"the gateway at {front.host} {fault}")
    if not any(it.spoilt for it in fronts):
        raise Misfire("no event was altered")

    newcomers = [Visitor(w, 70 + number, link, "tcp", "-") for number in range(4)]
    await gather(*(it.start() for it in newcomers))
    served, most = gather(*(it.owe("its start") for it in newcomers)), 0.0
    while not served.done():
        began, before = w.now(), {it: it.bytes for it in fronts}
        await sleep(WINDOW_S)
        most = max(most, *((it.bytes - before[it]) / 125 / (w.now() - began) for it in fronts))
    if most < KBIT_PER_S / 3:
        raise Misfire(f"no gateway was asked for more than {most:.0f} kbit/s")
    what = f"the busiest gateway's {most:.0f} kbit/s were within its limit"
    w.write("asked", promise="P62", what=what, got=most <= KBIT_PER_S, want=True)
    for server in servers:
        server.close()


def moves_in_time(f: Facts) -> Iterator[str]:
    for fault in f["betrayal"]:
        for peer, items in group(f["visitor_item"], "peer").items():
            times = [fault["t0"], *(it["t"] for it in items if fault["t0"] < it["t"] < fault["t"]), fault["t"]]
            silence = max(later - earlier for earlier, later in pairwise(times))
            if items[0]["t"] < fault["t0"] and silence > LONGEST_SILENCE_S:
                yield f"{peer} read nothing for {silence:.1f} s when {fault['what']}, at {fault['t0']} s"


def keeps_its_limit(f: Facts) -> Iterator[str]:
    yield from direct(f, "P62")


def a_client_stays_with_a_bad_gateway(f: Facts, rows: list[Row]) -> None:
    fault = f["betrayal"][0]
    for item in f["visitor_item"]:
        if fault["t0"] < item["t"] < fault["t"]:
            item["t"] = fault["t"]


def a_gateway_sends_too_much(f: Facts, rows: list[Row]) -> None:
    first(f["asked"], promise="P62", got=True)["got"] = False


trial(cores=2, seconds=150)(gateways)
promise(61, "a client leaves a bad gateway within 2 s")(moves_in_time)
promise(62, "a gateway keeps to its member's limit")(keeps_its_limit)
plant("P61")(a_client_stays_with_a_bad_gateway)
plant("P62")(a_gateway_sends_too_much)
