"""Every event, at every peer, in one order.

`Peer` runs a peer inside this program. `Client` talks to one started with `murmuration run`.
"""

from ._client import Client, ClientStream
from ._game import SHOWDOWN_PREFIX, Players, Revealed, Showdown
from ._options import Options, Settings
from ._peer import Peer, States, Stream, create_world, repair
from ._publication import Publication
from ._types import (
    Cause,
    Cursor,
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
    Reach,
    Receipt,
    Refused,
    Roll,
    Snapshot,
    State,
    StateChange,
    Status,
    StillPending,
    Stopped,
    Time,
    Unknown,
)

__all__ = [
    "SHOWDOWN_PREFIX",
    "Cause",
    "Client",
    "ClientStream",
    "Cursor",
    "Desync",
    "Event",
    "Fate",
    "GivenUp",
    "Item",
    "LateGap",
    "Lost",
    "LostGap",
    "MurmurationError",
    "Options",
    "Peer",
    "Players",
    "Presence",
    "Publication",
    "Reach",
    "Receipt",
    "Refused",
    "Revealed",
    "Roll",
    "Settings",
    "Showdown",
    "Snapshot",
    "State",
    "StateChange",
    "States",
    "Status",
    "StillPending",
    "Stopped",
    "Stream",
    "Time",
    "Unknown",
    "create_world",
    "repair",
]
