//! What a daemon says of its game is true, whatever has happened to its process and its disk. The host is the witness.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::time::Duration;

use fastrand::Rng;
use serde_json::{Value, json};

use crate::harness::{Answer, Peer, World, eventually};
use crate::rules::MARKET;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Stop,
    Kill,
    /// A kill, and another as soon as it has started again.
    KillTwice,
    Restore,
    LoseLog,
}

/// A host, and a guest that suffers each fault once, in an order that the seed gives.
struct Ordeal {
    host: Peer,
    guest: Option<Peer>,
    rng: Rng,
    faults: Vec<Fault>,
    has_lost_a_disk: bool,
    world: World,
}

impl Ordeal {
    fn new(seed: u64) -> Self {
        use Fault::*;
        let (world, mut rng) = (World::new(), Rng::with_seed(seed));
        world.build("market", MARKET);
        let host = world.friend("host", "host --game market.wasm --round-ms 20 --voters host");
        let (host, guest) = (host.playing(), world.guest("guest", "host").playing());
        let mut faults = vec![Stop, Kill, KillTwice, Restore, LoseLog];
        rng.shuffle(&mut faults);
        let mut it = Self { host, guest: Some(guest), rng, faults, has_lost_a_disk: false, world };
        it.guest = None;
        it.copy("guest", "backup");
        it.guest = Some(it.world.friend("guest", "join").playing());
        it
    }

    fn guest(&self) -> &Peer {
        self.guest.as_ref().unwrap()
    }

    fn copy(&self, from: &str, to: &str) {
        let paths = [from, to].map(|it| self.world.path(it));
        _ = fs::remove_dir_all(&paths[1]);
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    }

    /// Brings the next fault about while the guest does this `work`, and starts it again. Nothing waits for it to be ready.
    fn strike<T: Send>(&mut self, work: impl FnOnce(&Peer) -> T + Send) -> Option<T> {
        let (fault, mut guest) = (self.faults.pop()?, self.guest.take().unwrap());
        println!("{fault:?}");
        let result = std::thread::scope(|scope| {
            let working = scope.spawn(|| work(&guest));
            std::thread::sleep(Duration::from_millis(self.rng.u64(..60)));
            guest.process.signal(if fault == Fault::Stop { "TERM" } else { "KILL" });
            working.join().unwrap()
        });
        guest.process.wait();
        match fault {
            Fault::KillTwice => drop(self.world.friend("guest", "join")),
            Fault::Restore => self.copy("backup", "guest"),
            Fault::LoseLog => fs::remove_dir_all(self.world.path("guest/log")).unwrap(),
            Fault::Stop | Fault::Kill => {}
        }
        self.has_lost_a_disk |= matches!(fault, Fault::Restore | Fault::LoseLog);
        self.guest = Some(self.world.friend("guest", "join"));
        Some(result)
    }
}

fn each_seed(test: impl Fn(Ordeal) + Sync) {
    let count = std::env::var("SEEDS").map_or(2, |it| it.parse().unwrap());
    for seed in 0..count {
        println!("seed {seed}");
        test(Ordeal::new(seed));
    }
}

/// The news after a cursor, up to the last that a peer has now.
fn news_after(peer: &Peer, cursor: &Value, last: &Value) -> Vec<Value> {
    let mut is_over = cursor == last;
    let mut lines = peer.news(&format!("after={}", cursor.as_str().unwrap()));
    let next = || {
        let line = (!is_over).then(|| lines.next().unwrap())?;
        is_over = line["cursor"] == *last || line["type"] == "gap";
        Some(line)
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn a_move_has_one_turn_and_its_true_outcome_or_is_unknown_after_a_lost_disk() {
    each_seed(|mut it| {
        let first = it.host.state("").ok()["cursor"].take();
        let claim = |peer: &Peer, plot: usize| {
            let (key, body) = (format!("plot {plot}"), json!(["claim", plot / 2]).to_string());
            peer.try_call("POST /v1/moves?after=0", &[("idempotency-key", &key)], body.as_bytes())
        };
        let mut answers = Vec::<(usize, Answer)>::new();
        for plot in 0.. {
            let Some(answer) = it.strike(|guest| claim(guest, plot)) else { break };
            answers.extend(answer.map(|answer| (plot, answer)));
            for plot in 0..=plot {
                let answer = eventually("it has an answer", || {
                    let answer = claim(it.guest(), plot)?;
                    let is_lost = it.has_lost_a_disk && answer.json()["cause"] == "lost";
                    (answer.status == 200 || is_lost).then_some(answer)
                });
                answers.push((plot, answer));
            }
        }
        let last = it.host.play(json!(["count"]))["position"].take();
        let news = news_after(&it.host, &first, &it.host.state("").ok()["cursor"]);
        let turns = news.iter().filter(|it| it["type"] == "move" && it["position"] != last);
        let turns = BTreeMap::from_iter(turns.map(|it| (it["position"].as_u64(), it)));
        assert_eq!(turns.len(), 5, "{turns:?}");
        for (plot, answer) in answers.iter().filter(|it| it.1.status == 200) {
            let (answer, (position, turn)) = (answer.json(), turns.iter().nth(*plot).unwrap());
            assert_eq!(answer["position"].as_u64(), *position, "{answer}");
            assert_eq!([&answer["ok"], &turn["outcome"]["ok"]], [&json!(plot % 2 == 0); 2]);
        }
    });
}

#[test]
fn no_state_is_older_than_one_that_the_daemon_has_given() {
    each_seed(|mut it| {
        it.host.play(json!(["tick"]));
        let reach = |state: Value| [&state["position"], &state["value"]].map(Value::as_u64);
        let mut furthest = reach(it.guest().state("path=turns").ok());
        loop {
            it.guest().play(json!(["count"]));
            let watch = |guest: &Peer| {
                let states =
                    std::iter::from_fn(|| guest.try_call("GET /v1/state?path=turns", &[], b""));
                Vec::from_iter(states.take_while(|it| it.status == 200).map(|it| reach(it.json())))
            };
            let Some(mut states) = it.strike(watch) else { break };
            states.push(reach(it.guest().state("path=turns").ok()));
            for state in states {
                assert!(
                    state[0] >= furthest[0] && state[1] >= furthest[1],
                    "{state:?} after {furthest:?}"
                );
                furthest = state;
            }
        }
    });
}

#[test]
fn a_reader_that_breaks_off_anywhere_and_resumes_at_either_peer_ends_with_the_true_state() {
    each_seed(|mut it| {
        let first = it.guest().state("").ok();
        let (mut cursor, mut land) = (first["cursor"].clone(), first["value"]["land"].clone());
        let mut plots = 0..;
        while it.strike(|_| ()).is_some() {
            plots.by_ref().take(3).for_each(|plot| _ = it.host.play(json!(["claim", plot])));
            let truth = it.host.state("path=land").ok();
            while cursor != truth["cursor"] {
                let (is_at_host, most) = (it.rng.u8(..3) == 0, it.rng.usize(1..5));
                let peer = if is_at_host { &it.host } else { it.guest() };
                peer.reaches(&it.host);
                let mut true_news = news_after(&it.host, &cursor, &truth["cursor"]).into_iter();
                for line in news_after(peer, &cursor, &truth["cursor"]).into_iter().take(most + 1) {
                    match line["type"].as_str().unwrap() {
                        "gap" => (cursor, land) = (truth["cursor"].clone(), truth["value"].clone()),
                        "loaded" => land = peer.state("path=land").ok()["value"].take(),
                        "changed" => {
                            for row in line["entries"]
                                .as_array()
                                .unwrap()
                                .iter()
                                .filter_map(|it| it[1].as_str())
                            {
                                land[row] =
                                    peer.state(&format!("path=land/{row}")).ok()["value"].take();
                            }
                        }
                        _ => {
                            assert_eq!(
                                true_news.find(|it| it["cursor"].is_string()),
                                Some(line.clone())
                            );
                            cursor = line["cursor"].clone();
                        }
                    }
                }
            }
            assert_eq!(land, truth["value"]);
        }
    });
}
