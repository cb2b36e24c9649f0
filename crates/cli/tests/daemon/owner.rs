//! Certificates, revocation and the owner's recovery.

use std::fs;

use crate::harness::{Peer, World, eventually, payload};

/// Certifies the peer in `name`, and gives its key.
pub fn certify(world: &World, name: &str) -> String {
    let id = world.succeeds(&format!("id --data {name}")).trim().to_owned();
    let certificate = world.succeeds(&format!("world certify --world world --player {id}"));
    fs::write(world.path(name).join("certificate"), certificate).unwrap();
    id
}

pub fn wait_for(peer: &Peer, key: &str, value: impl Into<serde_json::Value>) {
    let value = value.into();
    eventually(&format!("{key} is {value}"), || (peer.status()[key] == value).then_some(()));
}

pub fn accepted(peer: &Peer, payload: &[u8]) {
    let call =
        || peer.call("POST /v1/events", &[("idempotency-key", &hex::encode(payload))], payload);
    eventually("it is accepted", || (call().status == 200).then_some(()));
}

pub fn story(peer: &Peer, length: usize) -> Vec<Vec<u8>> {
    peer.events(0).take(length).map(|event| payload(&event)).collect()
}

pub fn assert_stops(mut peer: Peer, why: &str) {
    assert!(!peer.process.wait().success());
    let log = fs::read_to_string(&peer.log).unwrap();
    assert!(log.lines().last().unwrap().contains(why), "{log}");
}

#[test]
fn a_certified_world_turns_away_the_uncertified_and_throws_out_the_revoked() {
    let world = World::with("--round-ms 20 --certified");
    let [_, _, cheat] = ["a", "b", "c"].map(|name| certify(&world, name));
    let a = world.found("a");
    let (b, c) = (world.join("b", &a), world.join("c", &a));
    accepted(&c, b"before");

    let join = |name| {
        format!(
            "run --world world --data {name} --listen 127.0.0.1:0 --api 127.0.0.1:0 --join {}",
            a.contact
        )
    };
    world.fails(&join("d"), "only players with a certificate");
    fs::copy(world.path("b/certificate"), world.path("d/certificate")).unwrap();
    world.fails(&join("d"), "another player's");

    world.succeeds(&format!("world revoke --world world --player {cheat} --data b"));
    assert_stops(c, "revoked");
    wait_for(&a, "members", 2);
    world.fails(&join("c"), "revoked");

    // With its log gone it does not know, and it is the others who must refuse its handshake.
    let round = a.status()["round"].as_u64().unwrap();
    eventually("links are barred", || (a.status()["round"].as_u64()? > round + 128).then_some(()));
    fs::remove_dir_all(world.path("c/log")).unwrap();
    let c = world.start("c", &format!("--join {}", a.contact));
    assert_stops(c, "revoked");
    assert!(world.succeeds("log verify --data c --json").contains("\"events\":0"), "it read some");

    certify(&world, "c");
    let c = world.join("c", &b);
    accepted(&c, b"after");
    assert_eq!(story(&a, 2), [&b"before"[..], b"after"]);
}

#[test]
fn the_owner_recovers_a_world_that_lost_most_of_its_voters() {
    let world = World::new();
    let a = world.found("a");
    let [b, c, d, e] = ["b", "c", "d", "e"].map(|name| world.join(name, &a));
    accepted(&e, b"kept");
    let recover = "world recover --world world --data a";
    world.fails(recover, "only a world that is holding");

    // Two are killed, and the other three deliver one more event before they are too.
    [&a, &b].into_iter().for_each(|peer| wait_for(peer, "position", 1));
    let addresses = [&a, &b, &c].map(|peer| format!("--listen {}", peer.listen()));
    drop((a, b));
    accepted(&c, b"lost");
    drop((c, d, e));
    let (a, b) = (world.start("a", &addresses[0]), world.start("b", &addresses[1]));
    [&a, &b].into_iter().for_each(|peer| wait_for(peer, "state", "holding"));

    world.succeeds("world new --friends --out other");
    world.fails(&format!("{recover} --owner-key other.owner-key"), "another world's key");
    let warning = world.run(recover, b"no\n").unwrap_err();
    for words in [
        "2 of the council's 5 seats",
        "without 3",
        "any event after position 1",
        "nothing was changed",
    ] {
        assert!(warning.contains(words), "{warning}");
    }
    assert_eq!(a.status()["state"], "holding");

    assert!(world.run(recover, b"recover\n").unwrap().contains("Recovered after position 1."));
    accepted(&b, b"instead");
    let newcomer = world.join("f", &a);
    for peer in [&a, &b, &newcomer] {
        assert_eq!(story(peer, 2), [&b"kept"[..], b"instead"]);
    }
    wait_for(&world.start("c", &addresses[2]), "state", "diverged");
    wait_for(&a, "members", 3);
}

#[test]
fn a_command_can_be_carried_to_a_peer_and_must_be_the_owners() {
    let world = World::with("--round-ms 20 --certified");
    certify(&world, "a");
    let (a, player) = (world.found("a"), "07".repeat(32));
    world.succeeds("world new --out other --certified");
    let post = |file: &str| {
        let command =
            world.succeeds(&format!("world revoke --world {file} --player {player} --print"));
        a.call("POST /v1/commands", &[], command.as_bytes())
    };
    post("other").is_error(400, "bad_request", "not signed by this world's owner");
    assert_eq!(post("world").status, 204);
    a.call("POST /v1/commands", &[], b"please").is_error(
        400,
        "bad_request",
        "murmuration-command-1",
    );
}

#[test]
fn a_client_whose_events_were_given_up_is_told_before_and_after_the_repair() {
    let world = World::new();
    let a = world.found("a");
    let b = world.join("b", &a);
    accepted(&b, b"kept");
    wait_for(&a, "position", 1);
    let go_on_alone = |peer: &Peer, name: &str| {
        wait_for(peer, "state", "holding");
        world.succeeds(&format!("world recover --world world --data {name} --yes"));
        accepted(peer, name.as_bytes());
    };
    drop(a);
    go_on_alone(&b, "b");
    let history = b.events(1).next().unwrap()["history"].clone();
    let body = format!(r#"{{"position": 2, "history": {history}, "generation": 0}}"#);
    b.call("PUT /v1/cursors/game", &[], body.as_bytes()).ok();
    drop(b);
    let a = world.start("a", "");
    go_on_alone(&a, "a");

    let places = ["after=2".into(), format!("after=2&history={history}"), "cursor=game".into()];
    let assert_refuses = |peer: &Peer, advice| {
        for place in &places {
            let answer = peer.get(&format!("/v1/events?{place}"));
            answer.is_error(409, "given_up", advice);
            assert_eq!(answer.json()["stands"], 1);
        }
    };
    let b = world.start("b", &format!("--join {}", a.contact));
    wait_for(&b, "stands_through", 1);
    assert_refuses(&b, "murmuration repair");
    let items = Vec::from_iter(b.items("after=0"));
    assert_eq!(payload(&items[0]), b"kept");
    assert_eq!(items.last().unwrap()["reason"], "given_up");
    b.get("/v1/events?after=1").is_error(409, "given_up", "murmuration repair");
    world.fails("tail --data b --after 0", "gave up the events after position 1");
    drop(b);

    assert!(world.succeeds("repair --data b").contains("Dropped 1 events after position 1"));
    assert!(world.succeeds("repair --data b").contains("Nothing was changed"));
    let b = world.start("b", "").live();
    assert_refuses(&b, "go back to a state");
    b.call("PUT /v1/cursors/game", &[], br#"{"position": 2, "generation": 0}"#)
        .is_error(409, "given_up", "");
    b.call("PUT /v1/cursors/game", &[], br#"{"position": 1, "generation": 0}"#).ok();
    let event = b.items("cursor=game").find(|item| item["type"] == "event").unwrap();
    assert_eq!(payload(&event), b"a");
    assert_ne!(event["history"], history);

    // A snapshot of the state that was given up comes late, after its position was served anew.
    for query in [String::new(), format!("?history={history}")] {
        b.call(&format!("PUT /v1/snapshots/2{query}"), &[], b"b").is_error(409, "given_up", "");
    }
    let query = format!("history={}&checksum={}", event["history"], event["checksum"]);
    b.call(&format!("PUT /v1/snapshots/2?{query}"), &[], b"a").ok();

    // A place in other events is refused, although no recovery tells of them.
    let other = event["checksum"].as_u64().unwrap() ^ 2;
    let query = format!("after=2&history={}&checksum={other}", event["history"]);
    assert_eq!(b.items(&query).next().unwrap()["reason"], "given_up");
}

#[test]
fn a_client_from_a_history_that_the_world_does_not_hear_of_gets_an_error_of_its_own() {
    let world = World::new();
    let peer = world.found("a");
    let errors = Vec::from_iter(peer.items("after=1&history=7").map(|it| it["error"].clone()));
    assert_eq!(errors, ["unknown_history"]);
    peer.get("/v1/events?after=1&history=7").is_error(409, "unknown_history", "history 7");
}

/// Two of three seal empty rounds that the owner then gives up, and one of those two is started again.
pub fn return_past_a_recovery(world: &World, meanwhile: impl Fn(&Peer)) -> [Peer; 2] {
    let a = world.found("a");
    let [b, c] = world.join_all(["b", "c"], &a);
    accepted(&b, b"kept");
    wait_for(&a, "position", 1);
    let round = || b.status()["round"].as_u64().unwrap();
    drop(a);
    let last = round();
    eventually("they go on", || (round() > last + 64).then_some(()));
    meanwhile(&b);
    drop((b, c));
    let a = world.start("a", "");
    wait_for(&a, "state", "holding");
    world.succeeds("world recover --world world --data a --yes");
    accepted(&a, b"later");
    let b = world.start("b", &format!("--join {}", a.contact));
    [a, b]
}

#[test]
fn a_daemon_that_sealed_only_empty_rounds_past_a_recovery_joins_again_by_itself() {
    let world = World::new();
    let [a, b] = return_past_a_recovery(&world, |_| {});
    wait_for(&a, "members", 2);
    accepted(&b, b"back");
    assert_eq!(story(&b, 3), [&b"kept"[..], b"later", b"back"]);
    assert!(fs::read_to_string(&b.log).unwrap().contains("only empty rounds"));
}

#[test]
fn one_whose_game_was_told_the_time_of_those_rounds_waits_for_its_player() {
    let world = World::new();
    let [_a, b] = return_past_a_recovery(&world, |b| {
        b.items("after=1&clock=true").find(|it| it["type"] == "time").unwrap();
    });
    wait_for(&b, "stands_through", 1);
    std::thread::sleep(std::time::Duration::from_secs(2));
    b.get("/v1/events?after=1").is_error(409, "given_up", "murmuration repair");
}

#[test]
fn so_does_one_that_sealed_a_ban_in_those_rounds_and_it_names_the_ban() {
    let world = World::new();
    let cheat = world.succeeds("id --data cheat");
    let [_a, b] = return_past_a_recovery(&world, |_| {
        world.orders(&format!("world ban --world world --data b --player {cheat}"));
    });
    let log = eventually("it has judged those rounds", || {
        Some(fs::read_to_string(&b.log).unwrap()).filter(|it| it.contains("recovery has given up"))
    });
    assert!(log.contains(&format!("the ban of {}", cheat.trim())), "{log}");
    assert_eq!(b.status()["state"], "diverged");
}

#[test]
fn a_peer_that_is_started_after_its_ban_stops_and_says_why() {
    let world = World::new();
    let a = world.found("a");
    world.succeeds(&format!("world contacts --world world --add {}", a.contact));
    let [_b, _c, away, killed] = world.join_all(["b", "c", "away", "killed"], &a);
    drop(away);
    for name in ["away", "killed"] {
        let key = world.succeeds(&format!("id --data {name}"));
        world.orders(&format!("world ban --world world --data killed --player {key}"));
    }
    drop(killed);
    let banned = a.status()["round"].as_u64().unwrap();
    eventually("they are cut off", || (a.status()["round"].as_u64()? > banned + 130).then_some(()));
    let run = "run --world world --api 127.0.0.1:0 --listen 127.0.0.1:0 --data";
    world.fails(&format!("{run} away"), "revoked");
    // The other has its ban in its log, and needs nobody's word.
    let (key, _) = a.contact.split_once('@').unwrap();
    world.succeeds(&format!("world contacts --world world --remove {key}"));
    world.fails(&format!("{run} killed"), "revoked");
}

/// A host that is paused just after its only guest was banned, and that guest.
fn pause_after_a_ban(world: &World) -> (Peer, Peer) {
    let host = world.found("host");
    let guest = world.join("guest", &host).seated();
    let key = world.succeeds("id --data guest");
    world.orders(&format!("world ban --world world --data guest --player {key}"));
    host.process.signal("STOP");
    (host, guest)
}

#[test]
fn a_banned_voter_stays_for_as_long_as_its_seat_is_needed() {
    let world = World::with("--round-ms 100");
    let (host, mut guest) = pause_after_a_ban(&world);
    // A player that quits gives up after 20 s at most.
    std::thread::sleep(std::time::Duration::from_secs(22));
    assert!(guest.process.0.try_wait().unwrap().is_none(), "it has gone with its seat");
    let status = guest.status();
    assert!(status["reason"].as_str().unwrap().contains("need its seat"), "{status}");
    host.process.signal("CONT");
    assert_stops(guest, "revoked");
    accepted(&host, b"alone");
}

#[test]
fn it_stops_when_it_is_told_to_and_says_that_it_is_needed_back() {
    let world = World::with("--round-ms 100");
    let (host, guest) = pause_after_a_ban(&world);
    let flags = format!("--join {}", host.contact);
    guest.process.signal("TERM");
    assert_stops(guest, "may need it back");
    let guest = world.start("guest", &flags);
    host.process.signal("CONT");
    assert_stops(guest, "revoked");
    accepted(&host, b"alone");
}

#[test]
fn two_banned_voters_that_hear_each_other_stop_once_the_world_turns_them_away() {
    let world = World::with("--round-ms 100");
    let a = world.found("a");
    let [_b, _c, d, e] = world.join_all(["b", "c", "d", "e"], &a);
    for key in ["d", "e"].map(|name| world.succeeds(&format!("id --data {name}"))) {
        world.orders(&format!("world ban --world world --data e --player {key}"));
    }
    [&d, &e].iter().for_each(|it| it.process.signal("STOP"));
    let banned = a.status()["round"].as_u64().unwrap();
    eventually("they are cut off", || (a.status()["round"].as_u64()? > banned + 130).then_some(()));
    [&d, &e].iter().for_each(|it| it.process.signal("CONT"));
    let woken = std::time::Instant::now();
    [d, e].into_iter().for_each(|it| assert_stops(it, "revoked"));
    assert!(woken.elapsed().as_secs() < 35, "they ran on for {:?}", woken.elapsed());
}

#[test]
fn doctor_finds_what_would_keep_a_peer_from_starting() {
    let world = World::with("--round-ms 20 --certified");
    certify(&world, "a");
    drop(world.found("a"));
    for name in ["certificate", "world-id", "vote-key", "api-token", "api-read-token"] {
        let path = world.path("a").join(name);
        let sound = fs::read(&path).unwrap();
        if name == "certificate" { fs::remove_file(&path) } else { fs::write(&path, "") }.unwrap();
        world.fails("doctor --data a --world world", "problem  start");
        fs::write(&path, sound).unwrap();
    }
    world.succeeds("doctor --data a --world world");
}

#[test]
fn another_players_certificate_in_the_folder_is_refused_even_where_none_is_needed() {
    let world = World::new();
    _ = ["a", "b"].map(|name| certify(&world, name));
    fs::copy(world.path("b/certificate"), world.path("a/certificate")).unwrap();
    let run = "run --world world --data a --found --api 127.0.0.1:0 --listen 127.0.0.1:0";
    world.fails(run, "another");
}
