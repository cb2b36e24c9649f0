"""How to run a peer, and a new world's settings."""

import os
from collections.abc import Sequence
from typing import TypedDict

Path = str | os.PathLike[str]


class Settings(TypedDict, total=False):
    """A new world's settings. `murmuration world new --help` explains each."""

    game: Path
    rules: str
    presence: bool
    voters: list[str]
    round_ms: int
    certified: bool
    publisher_bytes_per_s: int
    capacity_bytes_per_s: int
    liars_percent: int
    seats: int
    rollbacks: int
    epoch_rounds: int


class SettingsChange(TypedDict, total=False):
    """The settings that can change later. `murmuration world set --help` explains each."""

    certified: bool
    clients_read_only: bool
    publisher_bytes_per_s: int
    capacity_bytes_per_s: int
    liars_percent: int
    seats: int
    rollbacks: int | None
    epoch_rounds: int
    lasting_contacts: list[str] | None


class CurrentSettings(SettingsChange):
    """All of those, as they stand."""

    revision: int
    """How many times the owner has changed them."""


class Options(TypedDict, total=False):
    """How to run a peer."""

    rules: str | None
    """The rules that this game plays by. If the world names others, it fails as `other_rules`."""
    found: bool
    """Whether this is the first peer of a world's file."""
    join: str | Sequence[str]
    """The `status().contact` of some members."""
    trust: str | None
    """A member's `status().checkpoint`, to start from if no proofs lead on from this peer's log."""
    follow_only: bool
    """Publish and deliver, but never sit on the council: for a weak line or machine."""
    no_game: bool
    """Declare that no game runs here. Where the voters do, the other members decide snapshots."""
    trust_folder: bool
    """Take a copied directory for the latest there is: for one start, after a move."""
    counter_file: Path | None
    """A small file on another volume, by which to notice that the directory was rolled back."""
    listen: str | None
    """The UDP address to use, as `IP:PORT`. Any, by default."""
    advertise: str | None
    """The address that others should dial, when a forwarded port makes it differ from `listen`."""
    public_name: str | None
    """A host name that leads to this peer's port, for its tickets and in place of `advertise`."""
    no_port_mapping: bool
    """Never ask the home router to forward a port."""
    search_lan: bool | None
    """Look for the world's peers on the local network. By default hosts and their guests do."""
    gateway: str | None
    """Serve browsers and other clients on this UDP and TCP address, such as `0.0.0.0:0`."""
    gateway_address: str | None
    """What clients should dial, if a forwarded port or a proxy stands in front of `gateway`."""
    certificate: str | None
    """The owner's certificate for this peer's key, if the world asks for one."""
    retention_bytes: int | None
    """How much log to keep. 1 GiB by default."""
    relay_bytes_per_s: int | None
    """How much to carry for players behind NAT. By default 20 Mbit/s at a host, and else none."""
