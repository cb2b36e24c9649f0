"""A game that does what its input says and prints what it is told. ../packages.py has the words."""

import sys
import threading

import murmuration_peer as m

world, data, listen, contacts, *place = sys.argv[1:]
if world == "-":
    peer = m.Client.from_data_dir(data)
else:
    peer = m.Peer(world, data, listen=listen, join=contacts.split(), no_port_mapping=True)
printing = threading.Lock()


def say(*words):
    with printing:
        print(*words, flush=True)


def read():
    try:
        for it in peer.events(*map(int, place), allow_gaps=True):
            if isinstance(it, m.Event):
                say("event", it.position, it.history, it.checksum, it.time_ms, it.broadcaster, it.payload.hex())
            elif isinstance(it, m.Presence):
                say("joined" if it.joined else "left", it.position, it.history, it.checksum, it.time_ms, it.peer)
    except m.GivenUp as end:
        say("given_up", end.stands)


def call(verb, ref, key, payload=""):
    try:
        if verb == "publish":
            receipt = peer.publish(bytes.fromhex(payload), key=None if key == "-" else key).result()
            say(ref, "delivered", receipt.position)
        else:
            fate = peer.look_up(key)
            say(ref, fate.fate, fate.position or "")
    except m.Refused:
        say(ref, "refused")
    except m.Unknown as doubt:
        say(ref, "unknown", doubt.key or "")


threading.Thread(target=read, daemon=True).start()
while (words := sys.stdin.readline().split()) not in ([], ["leave"]):
    threading.Thread(target=call, args=words, daemon=True).start()
peer.leave()
printing.acquire()
