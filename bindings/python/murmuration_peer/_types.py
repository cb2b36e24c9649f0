"""What the peer answers."""

import base64
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

_T = TypeVar("_T")


@dataclass(frozen=True)
class Event:
    """An event in the order. Save its opaque `place` with your state, and resume after that."""

    position: int
    id: str
    timestamp: int
    broadcaster: str
    payload: bytes
    history: int = 0
    time_ms: int = 0
    checksum: int = 0
    place: str = ""
    topic: str | None = None


@dataclass(frozen=True)
class Presence:
    """The player `peer` joined or left. Only a world made with `presence=True` has these."""

    position: int
    peer: str
    joined: bool
    history: int = 0
    time_ms: int = 0
    checksum: int = 0
    place: str = ""


@dataclass(frozen=True)
class Time:
    """The world's time has reached one that was given to `wake_at`. It takes no position."""

    time_ms: int
    place: str = field(default="", compare=False)
    """A stream that resumes after this raises `GivenUp` if an earlier event follows."""


@dataclass(frozen=True)
class Desync:
    """This game's snapshot at `position` differs from others'. Load a snapshot before going on."""

    position: int


@dataclass(frozen=True)
class LateGap:
    """`count` events came after their place had passed. No peer has them: the world is intact."""

    after: int
    count: int


@dataclass(frozen=True)
class LostGap:
    """This stream lacks positions `after + 1` to `through`.

    Load a snapshot, since the next read raises `Lost`.
    """

    after: int
    through: int
    history: int = 0
    checksum: int = 0
    place: str = ""


Item = Event | Presence | Time | Desync | LateGap | LostGap

# The class of each `type` and `reason` in the stream's JSON.
_ITEMS: dict[tuple[str, str | None], type[Item]] = {
    ("event", None): Event,
    ("presence", None): Presence,
    ("time", None): Time,
    ("desync", None): Desync,
    ("gap", "late"): LateGap,
    ("gap", "lost"): LostGap,
}


def parse_item(it: dict[str, Any]) -> Item | None:
    """An item from its JSON, unless its kind is unknown here. It may raise `Refused`."""
    if it.get("error") == "lost":
        raise Lost(it["message"], it["through"])
    if it["type"] == "refusal":
        raise Refused(it["error"], it["message"])
    if it.get("reason") == "given_up":
        raise GivenUp(it["message"], it["stands"])
    kind = _ITEMS.get((it["type"], it.get("reason")))
    if kind is Time:
        return Time(it["time_ms"])
    if "payload" in it:
        it["payload"] = base64.b64decode(it["payload"])
        it.setdefault("topic", None)
    return parse(kind, it) if kind else None


def parse(kind: type[_T], it: dict[str, Any]) -> _T:
    """A dataclass from a JSON object, which may have more fields."""
    return kind(*[it[name] for name in kind.__annotations__])


@dataclass(frozen=True)
class Receipt:
    """The proof that an event was accepted."""

    id: str
    position: int
    place: str = ""


@dataclass(frozen=True)
class Fate:
    """What became of a key. Only one that is `delivered` has the rest.

    `never` holds until the key is published again. `unknown` is for history that the peer lacks.
    """

    fate: Literal["delivered", "pending", "never", "unknown"]
    id: str | None = None
    position: int | None = None
    place: str | None = None


def parse_fate(it: dict[str, Any]) -> Fate:
    return Fate(it["fate"], it.get("id"), it.get("position"), it.get("place"))


@dataclass(frozen=True)
class Snapshot:
    """The game's state just after the event at `position`. Resume after its `place`."""

    position: int
    data: bytes
    checksum: int = 0
    place: str = ""


class Cursor(tuple[Any, ...]):
    """How far a named consumer has got. Pass its `place` to `events`.

    It is also a tuple of the position, the history and, if one was committed, the checksum.
    """

    place = "0"


State = Literal["joining", "catching_up", "live", "holding", "diverged", "stopped"]
Cause = Literal[
    "no_answer",
    "fetching_roster",
    "choosing_start",
    "awaiting_place",
    "rejoining",
    "replaying",
    "sitting_out",
    "publishing",
    "awaiting_seat",
    "suspended",
    "keys_unknown",
    "throttled",
    "outnumbered",
    "stalled",
    "resuming",
    "folder_is_copy",
    "folder_is_behind",
    "disk_stalled",
    "recoveries_unknown",
    "given_checkpoint_gone",
    "checkpoint_not_served",
    "no_root",
    "lasting_contacts_disagree",
    "lasting_contacts_silent",
    "contacts_disagree",
    "contacts_silent",
    "lone_contact",
    "too_old",
    "resting",
    "delayed",
    "conflicting_proofs",
    "given_up",
    "stopped",
]
Reach = Literal[
    "public",
    "port_opened",
    "this_machine",
    "not_asked",
    "no_upnp",
    "router_refused",
    "double_nat",
    "name_not_found",
    "name_only",
    "router_offline",
    "small_mtu",
]


@dataclass(frozen=True)
class StateChange:
    """The peer's new state. It is no part of the order, so keep it out of the game's rules."""

    state: State
    cause: Cause
    reason: str


@dataclass(frozen=True)
class Status:
    """What the peer is doing, and why."""

    state: State
    cause: Cause
    reason: str
    reach: Reach
    """From where others can dial it. `reach_reason` says the same for people."""
    reach_reason: str
    contact: str
    is_copy: bool
    members: int
    position: int
    place: str
    """The place of that position. Read after it to get only what is new."""
    checkpoint: str | None
    time_ms: int
    """The world's time, as far as it has delivered. Keep it out of the game's rules."""
    rules: str

    def __str__(self) -> str:
        return f"the peer is {self.state} ({self.reason})"


@dataclass(frozen=True)
class Roll:
    """Who answered a roll call. A recovery from it keeps every event up to `position`."""

    summary: str
    """Who is needed and what could be lost, to show to the owner."""
    position: int
    missing: list[str]
    """The contacts of the members that did not answer."""
    report: dict[str, Any]
    """All of it, as the API's `Roll`."""


def parse_roll(it: dict[str, Any]) -> Roll:
    return parse(Roll, {**it, "report": it})


class MurmurationError(Exception):
    """A call failed. `code` says why, such as `directory_in_use`; `docs/errors.md` lists them."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Refused(MurmurationError):
    """The call had no effect, and never will.

    If waiting can help, the same call has a fair chance after `retry_after` seconds.
    """

    def __init__(self, code: str, message: str, retry_after: float | None = None) -> None:
        super().__init__(code, message)
        self.retry_after = retry_after


class Stopped(Refused):
    """The embedded peer is no longer running. `cause` is the code of what stopped it."""

    def __init__(self, message: str, cause: str) -> None:
        super().__init__("stopped", message)
        self.cause = cause


class GivenUp(Refused):
    """The owner's recovery gave up the events after position `stands`, so the stream has ended.

    Stop the peer and `repair` it, then go on from a state that is no later than `stands`.
    """

    def __init__(self, message: str, stands: int) -> None:
        super().__init__("given_up", message)
        self.stands = stands


class Lost(Refused):
    """A stream or a showdown lacks events. Load a snapshot from `through` on."""

    def __init__(self, message: str, through: int) -> None:
        super().__init__("lost", message)
        self.through = through


class StillPending(MurmurationError, TimeoutError):
    """The wait is over, and what it waited for is still on its way."""


class Unknown(MurmurationError):
    """The call may yet take effect. To settle a `publish`, repeat it with `key`."""

    def __init__(self, code: str, message: str, key: str | None = None) -> None:
        super().__init__(code, message)
        self.key = key
