"""Every event, at every peer, in one order.

`Peer` runs a peer inside this program. `Client` talks to one started with `murmuration run`.
"""

from ._client import Client
from ._peer import Peer, Stream, create_world, repair
from ._publication import Publication
from ._types import (
    Event,
    Fate,
    GivenUp,
    Item,
    LateGap,
    LostGap,
    MurmurationError,
    Receipt,
    Refused,
    Roll,
    Snapshot,
    Status,
    StillPending,
    Stopped,
    Unknown,
)

__all__ = [
    "Client",
    "Event",
    "Fate",
    "GivenUp",
    "Item",
    "LateGap",
    "LostGap",
    "MurmurationError",
    "Peer",
    "Publication",
    "Receipt",
    "Refused",
    "Roll",
    "Snapshot",
    "Status",
    "StillPending",
    "Stopped",
    "Stream",
    "Unknown",
    "create_world",
    "repair",
]
