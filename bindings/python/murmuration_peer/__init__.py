"""Every event, at every peer, in one order.

A `Session` plays a `Game` on a peer.
`Peer` runs a peer inside this program. `Client` talks to one started with `murmuration run`.
"""

from ._check import Checked, Script, check_determinism, player
from ._client import Client, ClientStream
from ._game import SHOWDOWN_PREFIX, Players, Revealed, Showdown
from ._news import News, Outcome
from ._options import CurrentSettings, Options, Settings, SettingsChange
from ._peer import Peer, States, Stream, certify, create_world, peer_id, repair
from ._publication import Publication
from ._record import Record
from ._rules import Context, Game, Illegal, Reveal, move
from ._session import Move, Session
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
    "Checked",
    "Client",
    "ClientStream",
    "Context",
    "CurrentSettings",
    "Cursor",
    "Desync",
    "Event",
    "Fate",
    "Game",
    "GivenUp",
    "Illegal",
    "Item",
    "LateGap",
    "Lost",
    "LostGap",
    "Move",
    "MurmurationError",
    "News",
    "Options",
    "Outcome",
    "Peer",
    "Players",
    "Presence",
    "Publication",
    "Reach",
    "Receipt",
    "Record",
    "Refused",
    "Reveal",
    "Revealed",
    "Roll",
    "Script",
    "Session",
    "Settings",
    "SettingsChange",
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
    "certify",
    "check_determinism",
    "create_world",
    "move",
    "peer_id",
    "player",
    "repair",
]
