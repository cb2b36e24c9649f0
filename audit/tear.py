"""What a power cut may do to a killed peer's log, by the format in docs/wire.md."""

import struct

HEADER = 40
FRAME = struct.Struct("<4I")
SECTOR = 512


def durable(segment):
    """How much of a segment its own frames say was synced."""
    at = synced = HEADER
    while at + FRAME.size <= len(segment) and any(frame := FRAME.unpack_from(segment, at)):
        length, _, claimed, _ = frame
        at, synced = at + FRAME.size + length, max(synced, claimed)
    return synced


def tear(file, dice):
    """Drops, zeroes or scrambles what was not synced, sector by sector. Returns how much that was."""
    segment = bytearray(file.read_bytes())
    at = safe = min(durable(segment), len(segment))
    unsynced = len(segment) - safe
    del segment[dice.choice([safe, len(segment), dice.randint(safe, len(segment))]) :]
    while at < len(segment):
        end = min(at - at % SECTOR + SECTOR, len(segment))
        segment[at:end] = dice.choice([segment[at:end], bytes(end - at), dice.randbytes(end - at)])
        at = end
    file.write_bytes(segment)
    return unsynced
