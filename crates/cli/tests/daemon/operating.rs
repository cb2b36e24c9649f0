//! Tests that need a browser, curl or Prometheus's tools. `scripts/check operating` runs them.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::browser::Browser;
use crate::harness::{World, eventually, payloads};

#[test]
#[ignore = "needs chromedriver"]
fn the_status_page_asks_for_the_token_and_follows_its_peer() {
    let world = World::new();
    let a = world.found("a");
    a.publish(b"before the others").ok();
    let _others = world.join_all(["b", "c", "d"], &a);
    let browser = Browser::start();
    browser.imitate(1200, "light");
    browser.open(&format!("http://{}/", a.api));
    browser.sees("#login", "needs its token");
    browser.enter("#token", "wrong");
    browser.sees("#refused", "not this peer's token");
    browser.screenshot("page-login");
    browser.enter("#token", &a.token);
    browser.sees("#state", "Live");
    browser.sees("#members", "4");
    browser.sees("#links-note", "3 alive of 3");
    browser.sees("#contact", &a.contact);
    browser.sees("#council-note", "quorum 3; this peer sits");
    browser.sees("#checkpoint", "murmuration-checkpoint-1:");

    a.publish_all(&payloads(1233, 100));
    browser.sees("#position", "1,234");
    for plot in ["delivered", "latency", "bandwidth", "round-trip"] {
        browser.sees(&format!("#{plot} .curve"), "");
    }
    browser.screenshot("page-live");
    let outside =
        "performance.getEntriesByType('resource').filter(r => !r.name.startsWith(origin + '/v1/'))";
    assert_eq!(browser.eval(outside), json!([]));

    browser.imitate(380, "dark");
    a.process.signal("KILL");
    browser.sees("#state", "Unreachable");
    let spills =
        "[...document.querySelectorAll('main *')].some(e => e.getBoundingClientRect().right > 380)";
    assert_eq!(browser.eval(spills), false);
    browser.screenshot("page-unreachable");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_browser_streams_from_its_own_origin_and_a_rebound_page_gets_nothing() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish(b"hello").ok();
    let browser = Browser::start();
    browser.open(world.succeeds("status --data a --page").trim());
    browser.sees("#state", "Live");
    assert_eq!(browser.eval("location.hash"), "");

    let query = format!("after=0&access_token={}", peer.token);
    let first = |source: String, kind| {
        let listen = format!("s.addEventListener('{kind}', m => done(JSON.parse(m.data).payload))");
        browser.eval(&format!(
            "new Promise(done => {{ const s = {source}; {listen}; s.onerror = () => done(null) }})"
        ))
    };
    let events =
        |base: &str| first(format!("new EventSource('{base}/v1/events?{query}')"), "event");
    let socket =
        || first(format!("new WebSocket('ws://{}/v1/socket?{query}')", peer.api), "message");
    assert_eq!([events(""), socket()], ["aGVsbG8=", "aGVsbG8="]);

    browser.open(&format!("http://{}/", peer.api.replace("127.0.0.1", "evil.example")));
    browser.sees("body", "forbidden");
    assert_eq!(
        json!([events(""), events(&format!("http://{}", peer.api)), socket()]),
        json!([null, null, null])
    );
    let call =
        format!("{{ method: 'POST', headers: {{ Authorization: 'Bearer {}' }} }}", peer.token);
    assert_eq!(
        browser.eval(&format!("fetch('/v1/events', {call}).then(answer => answer.status)")),
        403
    );
    assert_eq!(peer.publish(b"next").ok()["position"], 2);
}

#[test]
#[ignore = "needs promtool"]
fn metrics_pass_promtool_and_hold_every_series_that_the_alerts_use() {
    let world = World::new();
    let mut command =
        world.command("run --world world --data a --found --listen 127.0.0.1:0 --api 127.0.0.1:0");
    command.args(["--config", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/peer.toml")]);
    let peer = world.start_with("a", command);
    eventually("an event is accepted", || (peer.publish(b"x").status == 200).then_some(()));
    peer.call("PUT /v1/cursors/ledger", &[], br#"{"position": 1, "generation": 0}"#).ok();
    let metrics = String::from_utf8(peer.get("/metrics").body).unwrap();
    fs::write(world.path("metrics"), &metrics).unwrap();
    let mut promtool = Command::new("promtool");
    promtool.args(["check", "metrics"]).stdin(File::open(world.path("metrics")).unwrap());
    assert!(promtool.status().unwrap().success());

    for rest in include_str!("../../../../deploy/alerts.yml").split("murmuration_").skip(1) {
        let series = rest.split([' ', '[', ')']).next().unwrap();
        assert!(metrics.contains(&format!("\nmurmuration_{series} ")), "{series}");
    }
}

#[test]
#[ignore = "needs curl"]
fn the_guides_first_session_works_as_printed() {
    let guide = include_str!("../../../../docs/operations.md");
    let session = guide.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let world = World::new();
    let programs = Path::new(env!("CARGO_BIN_EXE_murmuration")).parent().unwrap().display();
    let script = format!("PATH='{programs}':$PATH; trap 'kill $(jobs -p); wait' EXIT\n{session}");
    let output =
        Command::new("bash").args(["-ec", &script]).current_dir(world.path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(
        printed.contains("  sell 3 iron\n") && printed.contains("  claim hill 7\n"),
        "{printed}"
    );
}
