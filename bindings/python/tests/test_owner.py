"""Certificates, bans and changes of the settings."""

import json
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from conftest import wait_until

from murmuration_peer import Peer, Refused, certify, create_world, peer_id


def test_an_owner_closes_an_open_world_and_bans_a_player(tmp_path: Path) -> None:
    world, key = tmp_path / "world", tmp_path / "world.owner-key"
    create_world(world, round_ms=25)

    def start(name: str, *contacts: str) -> Peer:
        folder = tmp_path / name
        signed = certify(world, key, peer_id(folder), account=name)
        here = "127.0.0.1:0"
        peer = Peer(
            world, folder, found=not contacts, join=contacts, listen=here, certificate=signed
        )
        next(it for it in peer.states() if it.cause == "publishing")
        return peer

    with start("ann") as ann:
        changed = ann.change_settings(key, certified=True, seats=1024)
        assert (changed["revision"], changed["seats"], changed) == (1, 1024, ann.settings())
        with pytest.raises(Refused, match="cannot change `round_ms`"):
            ann.change_settings(key, round_ms=50)  # type: ignore[call-arg]
        with pytest.raises(Refused, match="1 to 400 days"):
            certify(world, key, ann.id, days=0)
        bob = start("bob", ann.status().contact)
        ann.ban(bob.id, key)
        wait_until(lambda: "banned" in bob.status().reason)


def test_a_peer_serves_the_api_and_its_owner_names_the_voters(tmp_path: Path) -> None:
    world, key = tmp_path / "world", tmp_path / "world.owner-key"
    create_world(world, round_ms=25)
    with Peer(world, tmp_path / "ann", found=True, listen="127.0.0.1:0") as peer:
        origin, token = peer.serve_api().split("#token=")
        assert origin.startswith("http://127.0.0.1:")
        with pytest.raises(Refused, match="already"):
            peer.serve_api()
        next(it for it in peer.states() if it.cause == "publishing")
        peer.name_voters([peer.id], key)
        request = Request(origin + "v1/voters", headers={"Authorization": f"Bearer {token}"})
        with build_opener(ProxyHandler({})).open(request) as answer:
            assert json.load(answer)["named"] == [peer.id]
