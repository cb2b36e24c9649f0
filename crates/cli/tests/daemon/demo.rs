//! `murmuration demo`, driven through the requests behind its page.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::browser::Browser;
use crate::harness::{Process, World, eventually};

struct Demo {
    process: Process,
    url: String,
    /// The demo makes its temporary folder in here.
    folder: World,
}

impl Demo {
    fn start(peers: usize) -> Self {
        let folder = World::new();
        std::fs::create_dir(folder.path("tmp")).unwrap();
        let mut command = folder.command(&format!("demo --peers {peers} --moves-per-s 25"));
        command.env("TMPDIR", folder.path("tmp")).stdout(Stdio::piped());
        let mut process = Process(command.spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next();
        Self { process, url: line.unwrap().unwrap().trim().to_owned(), folder }
    }

    fn state(&self) -> Value {
        let mut answer = ureq::get(format!("{}state", self.url)).call().unwrap();
        serde_json::from_reader(answer.body_mut().as_reader()).unwrap()
    }

    fn peers(&self) -> Vec<Value> {
        self.state()["peers"].as_array().unwrap().clone()
    }

    fn press(&self, button: &str) {
        ureq::post(format!("{}peers{button}", self.url)).send_empty().unwrap();
    }

    /// Waits until a peer holds, and gives its position.
    fn holds(&self, peer: usize) -> Value {
        eventually(&format!("peer {peer} holds"), || {
            let report = self.peers()[peer]["report"].take();
            (report["state"] == "holding").then(|| report["position"].clone())
        })
    }

    /// Waits until each of these peers has played three days and 150 events beyond the newest now.
    #[track_caller]
    fn play_on(&self, peers: impl IntoIterator<Item = usize>) {
        let day = |peer: &Value| peer["report"]["day"].as_u64().unwrap_or(0);
        let position = |peer: &Value| peer["report"]["position"].as_u64().unwrap_or(0);
        let goal = self.peers().iter().map(day).max().unwrap() + 3;
        let last = self.peers().iter().map(position).max().unwrap() + 150;
        for peer in peers {
            eventually(&format!("peer {peer} plays on"), || {
                let peer = &self.peers()[peer];
                (day(peer) >= goal && position(peer) >= last).then_some(())
            });
        }
        let referee = &self.state()["referee"];
        assert!(referee["compared"].as_u64() > Some(0) && referee["differed"] == 0, "{referee}");
    }
}

fn is_running(peer: &Value) -> bool {
    let ps = std::process::Command::new("ps")
        .args(["-o", "stat=", "-p", &peer["pid"].to_string()])
        .output();
    ps.unwrap().stdout.trim_ascii().first().is_some_and(|&state| state != b'Z')
}

#[test]
fn hashes_agree_and_ctrl_c_leaves_nothing_behind() {
    let mut demo = Demo::start(3);
    demo.play_on(0..3);
    let (root, _secret) = demo.url.trim_end_matches('/').rsplit_once('/').unwrap();
    let guess = ureq::post(format!("{root}/peers/0/kill")).send_empty();
    assert!(matches!(guess, Err(ureq::Error::StatusCode(404))));

    let peers = demo.peers();
    assert!(peers.iter().all(is_running));
    demo.process.signal("INT");
    assert!(demo.process.wait().success());
    assert!(!peers.iter().any(is_running));
    assert_eq!(std::fs::read_dir(demo.folder.path("tmp")).unwrap().count(), 0);
}

#[test]
fn peers_that_are_cut_off_paused_killed_or_added_reach_the_same_hashes() {
    let demo = Demo::start(5);
    demo.play_on(0..5);
    demo.press("/0/cut");
    let held_at = demo.holds(0);
    demo.press("/1/pause");
    demo.play_on(2..5);
    assert_eq!(demo.holds(0), held_at, "something went round the proxy");
    demo.press("/0/reconnect");
    demo.press("/1/resume");
    demo.press("");
    demo.play_on(0..6);

    // The first peer is the visitor's, and publishes nothing. This one is cut off with calls in flight.
    demo.press("/2/cut");
    let held_at = demo.holds(2);
    demo.play_on([0, 1, 3, 4, 5]);
    assert_eq!(demo.holds(2), held_at, "something went round the proxy");
    demo.press("/2/reconnect");
    demo.play_on(0..6);

    (0..4).for_each(|peer| demo.press(&format!("/{peer}/kill")));
    demo.holds(4);
    for peer in 0..4 {
        eventually("it is dead", || demo.peers()[peer]["pid"].is_null().then_some(()));
        demo.press(&format!("/{peer}/restart"));
    }
    demo.play_on(0..6);
}

#[test]
#[ignore = "needs chromedriver"]
fn the_page_shows_one_world_and_its_buttons_work() {
    let (demo, browser) = (Demo::start(3), Browser::start());
    browser.imitate(1280, "dark");
    browser.open(&demo.url);
    browser.sees("#verdict", "One world, 3 of 3 peers live");
    browser.sees("#moves", "buys");
    browser.eval("document.querySelector('#peers .orders button').click()");
    browser.sees("#peers .state", "dead");
    browser.eval("document.querySelector('#add').click()");
    browser.sees("#verdict", "One world, 3 of 4 peers live");
    let current = "[...document.querySelectorAll('code:not(.old)')].map(e => e.textContent)";
    eventually("the living show one hash", || {
        let hashes = browser.eval(current);
        matches!(&hashes.as_array()?[..], [a, b, c] if a == b && b == c).then_some(())
    });
    demo.process.signal("INT");
    browser.sees("#verdict", "The demo has stopped");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_visitor_bids_from_the_page_and_sees_the_council_change() {
    let (demo, browser) = (Demo::start(10), Browser::start());
    browser.imitate(1280, "dark");
    browser.open(&demo.url);
    browser.sees("#purse", "coins");
    // Nobody has been harmed, so this change is a new draw.
    browser.sees("#handovers", " in; ");

    let bid =
        "(it => (it?.click(), it?.textContent))(document.querySelector('.lot button:enabled'))";
    let offer = eventually("an auction is open", || Some(browser.eval(bid).as_str()?.to_owned()));
    browser.sees("#bid", &format!("{} coins for island", offer.strip_prefix("Bid ").unwrap()));
    browser.sees("#final.reached", "event");
    browser.sees("#tentative.reached", "ms");
    browser.screenshot("demo");

    // Another peer's stream has that bid, from the visitor, at the position that the page shows.
    let shown = browser.eval("document.querySelector('#final span').textContent");
    let position: u64 = shown.as_str().unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    let peers = demo.peers();
    let (data, after) = (peers[1]["data"].as_str().unwrap(), position - 1);
    let tail = demo.folder.command(&format!("tail --data {data} --after {after} -n 1")).output();
    let event = String::from_utf8(tail.unwrap().stdout).unwrap();
    let coins = offer.replace("Bid ", r#""coins":"#);
    let you = format!("{:02x}", peers[0]["report"]["id"][0].as_u64().unwrap());
    assert!(
        event.contains(r#""do":"bid""#) && event.contains(&coins) && event.contains(&you),
        "{event}"
    );
}

/// The world is stopped for a moment, so that no machine is too slow to see the bid between its stages.
#[test]
#[ignore = "needs chromedriver"]
fn a_bid_is_shown_as_tentative_until_the_council_has_sealed_it() {
    let (demo, browser) = (Demo::start(2), Browser::start());
    browser.imitate(1280, "dark");
    browser.open(&demo.url);
    let pause_and_bid = "(async it => it && (await fetch('peers/1/pause', { method: 'POST' }), \
        it.click(), true))(document.querySelector('.lot button:enabled'))";
    eventually("an auction is open", || (browser.eval(pause_and_bid) == true).then_some(()));
    browser.sees("#tentative.reached", "ms");
    browser.sees(".lot.tentative", "you?");
    assert_eq!(browser.eval("document.querySelector('#final').className"), "");
    browser.screenshot("demo-tentative");
    demo.press("/1/resume");
    browser.sees("#final.reached", "event");
}

#[test]
fn the_peers_end_even_if_the_demo_is_killed() {
    let demo = Demo::start(2);
    let peers = demo.peers();
    demo.process.signal("KILL");
    eventually("the peers end", || (!peers.iter().any(is_running)).then_some(()));
}
