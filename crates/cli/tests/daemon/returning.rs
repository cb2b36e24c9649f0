//! A player that joins an aged world, and comes back to it, while it is killed at random.

use std::time::Duration;

use serde_json::json;

use crate::harness::{Peer, World, eventually, payloads};

/// Has the host publish enough for a leap to be worth it, and waits until the player is off the roster.
fn age(host: &Peer) {
    let number = |name: &str| host.status()[name].as_u64().unwrap();
    for _ in 0..3 {
        host.publish_all(&payloads(5000, 240));
    }
    let (position, round) = (number("position"), number("round"));
    eventually("its last checkpoint is old enough", || {
        let sealed = host.status()["sealed_snapshot"]["position"].as_u64()?;
        (sealed + 1000 > position && number("round") > round + 70).then_some(())
    });
    eventually("it is alone", || (number("members") == 1).then_some(()));
}

#[test]
fn a_player_that_is_killed_while_it_leaps_and_returns_has_each_turn_once_and_every_event() {
    let (world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    world.build("market", crate::rules::MARKET);
    let start = |name: &str, words: &str| {
        let flags = "--api 127.0.0.1:0 --listen 127.0.0.1:0 --no-port-mapping --search-lan false";
        let mut command = world.command(&format!("{words} --data {name} {flags}"));
        command.stdout(std::process::Stdio::null());
        world.start_with(name, command)
    };
    let host = start("host", "host --game market.wasm --round-ms 25 --voters host").playing();
    let join = format!("join {}", world.succeeds("status --data host --ticket"));
    let has_leapt = || world.path("player/log/past").exists();
    // On a busy machine a replay can overtake the answers that a leap needs.
    for visit in (0..5).take_while(|&it| it < 2 || !has_leapt()) {
        age(&host);
        let key = format!("visit {visit}");
        for _ in 0..3 {
            let player = start("player", &join);
            std::thread::scope(|scope| {
                let headers = [("idempotency-key", key.as_str())];
                let (player, life) = (&player, Duration::from_millis(rng.u64(..1500)));
                scope.spawn(move || {
                    while player.try_call("POST /v1/moves", &headers, br#"["count"]"#).is_some() {
                        std::thread::sleep(Duration::from_millis(20));
                    }
                });
                std::thread::sleep(life);
                player.process.signal("KILL");
            });
        }
        let mut player = start("player", &join);
        assert_eq!(player.play_as(&key, json!(["count"]))["ok"], true);
        player.reaches(&host);
        assert_eq!(host.state("path=turns").ok()["value"], visit + 1);
        let count = host.status()["position"].as_u64().unwrap() as usize;
        assert!(player.events(0).take(count).eq(host.events(0).take(count)), "visit {visit}");
        player.process.signal("TERM");
        player.process.wait();
    }
    assert!(has_leapt(), "it has never leapt");
}
