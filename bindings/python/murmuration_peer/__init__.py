"""Every event, at every peer, in one order.

`Peer` runs a peer inside this program. `Client` talks to one started with `murmuration run`.
"""

from ._client import Client, ClientStream
from ._game import SHOWDOWN_PREFIX, Players, Revealed, Showdown
from ._peer import Peer, Stream, create_world, repair
from ._publication import Publication
from ._types import (
    Desync,
    Event,
    Fate,
    GivenUp,
    Item,
    LateGap,
    Lost,
    LostGap,
    MurmurationError,
    Presence,
    Receipt,
    Refused,
    Roll,
    Snapshot,
    Status,
    StillPending,
    Stopped,
    Time,
    Unknown,
)

__all__ = [
    "SHOWDOWN_PREFIX",
    "Client",
    "ClientStream",
    "Desync",
    "Event",
    "Fate",
    "GivenUp",
    "Item",
    "LateGap",
    "Lost",
    "LostGap",
    "MurmurationError",
    "Peer",
    "Players",
    "Presence",
    "Publication",
    "Receipt",
    "Refused",
    "Revealed",
    "Roll",
    "Showdown",
    "Snapshot",
    "Status",
    "StillPending",
    "Stopped",
    "Stream",
    "Time",
    "Unknown",
    "create_world",
    "repair",
]
