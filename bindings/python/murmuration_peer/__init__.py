"""Every event, at every peer, in one order.

A `Session` plays the world's game on a peer, and `build_game` builds a game's rules.
`Peer` runs a peer inside this program. `Client` talks to one started with `murmuration run`.
"""

from typing import TYPE_CHECKING

from ._check import Checked, Script, build_game, check_determinism, player
from ._client import Client, ClientStream
from ._game import SHOWDOWN_PREFIX, Players, Revealed, Showdown
from ._news import News, Outcome
from ._options import CurrentSettings, Options, Settings, SettingsChange
from ._peer import Peer, States, Stream, certify, create_world, peer_id, repair
from ._publication import Publication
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
from ._views import Fields, Table

__all__ = [
    "SHOWDOWN_PREFIX",
    "Cause",
    "Checked",
    "Client",
    "ClientStream",
    "CurrentSettings",
    "Cursor",
    "Desync",
    "Event",
    "Fate",
    "Fields",
    "GivenUp",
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
    "Refused",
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
    "Table",
    "Time",
    "Unknown",
    "build_game",
    "certify",
    "check_determinism",
    "create_world",
    "peer_id",
    "player",
    "repair",
]

if not TYPE_CHECKING:

    def __getattr__(name: str) -> None:
        if name not in ("Context", "Game", "Illegal", "Record", "Reveal", "move"):
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        raise ImportError(
            f"`{name}` is gone, since a game's rules are now written in JavaScript or Rust; "
            'see "Rewriting Python and C# rules" in CHANGELOG.md'
        )
