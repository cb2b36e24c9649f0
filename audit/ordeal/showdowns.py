"""A trial of showdowns: dice and sealed bids, whose result must be the same at every peer."""

import base64
import itertools
import json
from asyncio import sleep

from api import BROKEN, UNSENT
from trials import busy_world, harry, start_all, trial
from world import Misfire


async def take_part(w, peer, terms):
    """Calls until it has the result, as a game must across restarts. Returns the result."""
    value = base64.b64encode(f"{terms['name']} {peer.name}".encode()).decode()
    body = json.dumps({**terms, "value": value}).encode()
    while await peer.up.wait():
        began, run = w.now(), peer.run
        reply = await peer.api.request("POST", "/v1/showdowns", body)
        if reply.status != UNSENT:
            row = dict(t0=began, peer=peer.name, run=run, name=terms["name"], value=value)
            w.write("showdown", **row, status=reply.status, result=reply.json)
        if reply.status not in (UNSENT, BROKEN, 503):
            return reply.json
        await sleep(0.3)


@trial(cores=1, seconds=120)
async def showdowns(w):
    """Five peers open a showdown every second, while one is always in trouble and then all lose power."""
    peers = await busy_world(w, 5, rate=20)
    opened, calls = [], []

    async def open_them():
        for number in itertools.count():
            await sleep(1)
            if live := [it.status for it in peers if it.status.get("state") == "live"]:
                now = max(live, key=lambda it: it["position"])
                commit = now["time_ms"] + w.clients.dice("showdown", number).choice([500, 1000, 3000])
                terms = dict(name=f"s{number}", after=now["position"], commit_by_ms=commit, reveal_by_ms=commit + 2000)
                opened.append(terms)
                calls.extend(w.spawn(take_part(w, peer, terms)) for peer in peers)

    opener = w.spawn(open_them())
    await harry(w, peers, 50, at_once=1)
    await w.settle("P30", "the storm")
    await w.kill(*peers)
    w.reboot(*peers)
    await start_all(w, peers)
    await w.settle("P29", "a power cut")
    opener.cancel()

    await w.start(newcomer := await w.add(), join=peers[:3])
    calls.extend(w.spawn(take_part(w, newcomer, terms)) for terms in opened)
    await w.until(lambda: all(it.done() for it in calls), 60)
    results = [it.result() for it in calls if it.done() and "values" in it.result()]
    w.write("asked", promise="P44", what="calls with no result", got=len(calls) - len(results), want=0)
    if not any(it["values"] for it in results):
        raise Misfire("nobody revealed anything")
