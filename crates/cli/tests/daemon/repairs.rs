//! Folders that the owner's recovery has left behind, and those that cannot come back.

use std::fs;

use crate::harness::{Peer, World, eventually};
use crate::owner::{accepted, return_past_a_recovery, wait_for};

/// A world with the stopped folder `b`, which needs a repair.
fn with_an_overruled_folder() -> World {
    let world = World::with("--round-ms 20");
    let [_a, b] = return_past_a_recovery(&world, |b| accepted(b, b"given up"));
    wait_for(&b, "state", "diverged");
    world
}

#[test]
fn a_log_whose_repair_was_interrupted_is_not_called_damaged() {
    let world = with_an_overruled_folder();
    fs::write(world.path("b/repair"), "the plan").unwrap();
    let last = fs::read_dir(world.path("b/log")).unwrap().map(|it| it.unwrap().path()).max();
    let last = fs::File::options().write(true).open(last.unwrap()).unwrap();
    last.set_len(last.metadata().unwrap().len() / 2).unwrap();
    world.succeeds("log verify --data b");
    fs::remove_file(world.path("b/repair")).unwrap();
    world.fails("log verify --data b", "more had been synced");
}

/// Only root can give the folder to another user.
#[cfg(target_os = "linux")]
#[test]
fn a_repair_leaves_every_file_to_the_folders_owner() {
    use std::os::unix::fs::{MetadataExt, chown};

    let world = with_an_overruled_folder();
    let files = || {
        let all = ["b", "b/log"].into_iter().flat_map(|it| fs::read_dir(world.path(it)).unwrap());
        all.map(|it| it.unwrap().path()).chain([world.path("b")])
    };
    files().for_each(|path| _ = chown(path, Some(4321), Some(4321)));
    let owner = world.path("b").metadata().unwrap().uid();
    let said = world.succeeds("repair --data b");
    assert!(said.contains("Dropped 1"), "{said}");
    assert!(files().all(|path| path.metadata().unwrap().uid() == owner));
}

#[test]
fn a_ban_that_a_recovery_gave_up_does_not_keep_its_player_from_starting() {
    let world = World::with("--round-ms 20");
    let [a, _b] = return_past_a_recovery(&world, |b| {
        let mut player =
            world.start("player", &format!("--follow-only --join {}", b.contact)).live();
        let key = world.succeeds("id --data player");
        world.orders(&format!("world ban --world world --data b --player {key}"));
        player.process.wait();
    });
    let run =
        "run --world world --data player --api 127.0.0.1:0 --listen 127.0.0.1:0 --follow-only";
    let mut command = world.command(&format!("{run} --join {}", a.contact));
    let mut player =
        crate::harness::Process(command.stderr(std::process::Stdio::null()).spawn().unwrap());
    eventually("it hears of the recovery", || {
        assert!(player.0.try_wait().unwrap().is_none(), "the ban still bars it");
        let status = world.run("status --data player", b"");
        status.unwrap_or_else(|it| it).contains("diverged").then_some(())
    });
}

#[test]
fn a_guest_can_recover_a_world_that_names_its_voters() {
    let keys = World::new();
    let host = keys.succeeds("id --data host");
    let world = World::with(&format!("--round-ms 20 --voters {host}"));
    fs::rename(keys.path("host"), world.path("host")).unwrap();
    let host = world.found("host");
    let guest = world.start("guest", &format!("--join {}", host.contact)).live();
    drop(host);
    wait_for(&guest, "state", "holding");
    world.succeeds("world recover --world world --data guest --yes");
    let guest = guest.live();
    accepted(&guest, b"recovered");
    drop(guest);
    let guest = world.start("guest", "").live();
    accepted(&guest, b"restarted");
}

#[test]
fn a_lone_host_whose_only_checkpoint_is_damaged_mends_it_and_loses_nothing() {
    let world = World::new();
    accepted(&world.found("a"), b"intact");
    let first = world.path("a/log/0000000001.seg");
    // The header, the checkpoint's frame, and its body.
    for byte in [14, 44, 100] {
        let mut bytes = fs::read(&first).unwrap();
        bytes[byte] ^= 1;
        fs::write(&first, bytes).unwrap();
        world.fails("log verify --data a", "start the peer, which mends it");
        let host = world.start("a", "").live();
        assert_eq!(crate::harness::payload(&host.events(0).next().unwrap()), b"intact");
        accepted(&host, b"on we go");
    }
}

/// The survivor is only a socket, so that it cannot call first.
#[test]
fn a_roll_call_dials_a_survivor_that_has_long_been_silent() {
    let world = World::new();
    let a = world.found("a");
    let voter = world.join("voter", &a);
    let through = format!("--join {}", a.contact);
    drop((a, voter));
    // A member would be called all the time, so the survivor is only a contact.
    let b = world.start("b", &through);
    let (address, through) = (b.listen().to_owned(), format!("--join {}", b.contact));
    drop(b);
    let survivor = std::net::UdpSocket::bind(address).unwrap();
    survivor.set_read_timeout(Some(std::time::Duration::from_secs(2))).unwrap();
    let a = world.start("a", &through);
    let is_knocked_at = || survivor.recv(&mut [0; 2048]).is_ok();
    eventually("it dials", || is_knocked_at().then_some(()));
    // Each later pause would be longer still.
    eventually("its knocks grow rare", || (!is_knocked_at()).then_some(()));
    a.call("POST /v1/roll-call", &[], b"").ok();
    assert!((0..3).all(|_| is_knocked_at()));
}

/// A former member's folder may not know of this peer, and its owner may start it only to recover the world.
#[test]
fn a_peer_that_holds_keeps_calling_a_crashed_voter_that_it_has_never_reached() {
    let world = World::with("--round-ms 20");
    let a = world.found("a");
    let crashed = world.join("crashed", &a);
    let address = crashed.listen().to_owned();
    eventually("both sit", || (a.status()["council"]["seats"] == 2).then_some(()));
    drop((a, crashed));
    assert_keeps_calling(&world, &address);
}

#[test]
fn a_peer_that_holds_keeps_calling_a_former_member_that_it_has_never_reached() {
    let world = World::with("--round-ms 20");
    let a = world.found("a");
    let [b, former] = ["b", "former"].map(|name| world.join(name, &a));
    let address = leave(former, &a);
    drop((a, b));
    assert_keeps_calling(&world, &address);
}

#[test]
fn a_peer_that_holds_keeps_calling_a_crashed_follower_that_it_has_never_reached() {
    let world = World::with("--round-ms 20");
    let a = world.found("a");
    let b = world.join("b", &a);
    eventually("both sit", || (a.status()["council"]["seats"] == 2).then_some(()));
    let crashed = world.start("crashed", &format!("--follow-only --join {}", a.contact));
    eventually("it has joined", || (a.status()["members"] == 3).then_some(()));
    let address = crashed.listen().to_owned();
    drop((a, b, crashed));
    assert_keeps_calling(&world, &address);
}

#[test]
fn a_live_peer_keeps_calling_a_former_member_that_it_has_never_reached() {
    let world = World::with("--round-ms 20");
    let a = world.found("a");
    let address = leave(world.join("former", &a), &a);
    drop(a);
    assert_keeps_calling(&world, &address);
}

/// Returns the leaver's address, once it is off the roster.
fn leave(mut former: Peer, stays: &Peer) -> String {
    let address = former.listen().to_owned();
    former.process.signal("TERM");
    former.process.wait();
    let round = || stays.status()["round"].as_u64().unwrap();
    let forgotten = round() + 100;
    eventually("it is off the roster", || (round() > forgotten).then_some(()));
    address
}

fn assert_keeps_calling(world: &World, address: &str) {
    let former = std::net::UdpSocket::bind(address).unwrap();
    let _a = world.start("a", "");
    former.set_read_timeout(Some(std::time::Duration::from_secs(6))).unwrap();
    let is_knocked_at = || former.recv(&mut [0; 2048]).is_ok();
    eventually("it dials", || is_knocked_at().then_some(()));
    assert!((0..10).all(|_| is_knocked_at()), "its knocks grow rare");
}

#[test]
fn a_change_of_the_voters_that_a_recovery_gives_up_is_named() {
    let world = World::with("--round-ms 20");
    let [_a, b] = return_past_a_recovery(&world, |_| {
        let [b, c] = ["b", "c"].map(|it| world.succeeds(&format!("id --data {it}")));
        world.orders(&format!("world set --world world --data b --voters {b} --voters {c}"));
    });
    let is_named = eventually("it has judged what it has to give up", || {
        let log = fs::read_to_string(&b.log).unwrap();
        let is_named = log.contains("the owner must repeat it");
        (is_named || log.contains("only empty rounds")).then_some(is_named)
    });
    assert!(is_named, "it calls the rounds empty");
}
