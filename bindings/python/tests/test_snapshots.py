"""Snapshots that the voters' own games cannot settle."""

from pathlib import Path

from conftest import Daemon, wait_until

from murmuration_peer import Desync, Event, LostGap, Peer, Settings

HERE = "127.0.0.1:0"


def test_a_newcomer_gets_a_snapshot_although_the_only_voter_runs_no_game(tmp_path: Path) -> None:
    # Rounds are a quarter of the default, and carry as much.
    settings: Settings = {
        "voters": ["host"],
        "round_ms": 25,
        "publisher_bytes_per_s": 2 << 20,
        "capacity_bytes_per_s": 5 << 20,
    }
    server = Peer.host(
        tmp_path / "server", settings, listen=HERE, retention_bytes=1 << 20, no_game=True
    )
    players = [
        Peer.join(server.ticket(), tmp_path / name, listen=HERE, retention_bytes=1 << 20)
        for name in ("ann", "bob", "cat")
    ]
    for player in players:
        player.wait_until_live(120)
    streams = [(it for it in player.events() if isinstance(it, Event)) for player in players]
    for _ in range(400):
        for call in [player.publish(bytes(8000)) for player in players]:
            call.result(120)
        for player, stream in zip(players, streams, strict=True):
            for event in [next(stream) for _ in players]:
                if event.position % 100 == 0:
                    player.put_snapshot(event.position, b"state", event.history, event.checksum)

    newcomer = Peer.join(server.ticket(), tmp_path / "newcomer", listen=HERE)
    newcomer.wait_until_live(120)
    gap = next(newcomer.events())
    assert isinstance(gap, LostGap)
    wait_until(lambda: (got := newcomer.snapshot(gap.through)) and got.data == b"state")
    for peer in (newcomer, *players, server):
        peer.stop()


def test_games_that_all_differ_are_all_told(peers: list[Daemon]) -> None:
    peers[0].client.publish("move").result(120)
    for daemon, state in zip(peers, (b"a", b"b", b"c"), strict=True):
        next(item for item in daemon.client.events() if isinstance(item, Event))
        daemon.client.put_snapshot(1, state)
    for daemon in peers:
        assert next(it for it in daemon.client.events(1) if isinstance(it, Desync)).position == 1
        assert daemon.client.snapshot(1) is None
