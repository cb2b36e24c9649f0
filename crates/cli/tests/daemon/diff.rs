//! `murmuration game diff`.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{World, eventually};

#[test]
fn it_compares_running_peers_their_snapshots_and_the_two_states_of_a_desync() {
    let world = World::with_market("--friends");
    let a = world.start("a", "--found").playing();
    let b = world.start("b", &format!("--join {} --follow-only", a.contact)).playing();
    let owner =
        a.play(json!(["claim", 7]))["id"].as_str().unwrap().split('-').nth(1).unwrap().to_owned();
    b.reaches(&a);
    assert!(world.succeeds("game diff a b").contains("The states are the same"));
    world.fails("game diff a", "no two states of a desync");

    a.publish_all(&vec![br#"["count"]"#.to_vec(); 600]);
    let name = format!("snapshots/{:020}", 500);
    for folder in ["a", "b"] {
        eventually("it has a snapshot", || world.path(folder).join(&name).exists().then_some(()));
    }
    assert!(world.succeeds("game diff a b").contains(&format!("b/{name}, at position 500")));
    let own = murmuration::stored_snapshot(&world.path("a").join(&name)).unwrap();
    let at = own.windows(9).position(|it| it == br#"{"owner":"#).unwrap();
    let mut forged = own.to_vec();
    forged[at + 10] = b'X';
    fs::create_dir(world.path("a/desync")).unwrap();
    fs::write(world.path("a/desync/500.own"), &own).unwrap();
    fs::write(world.path("a/desync/500.sealed"), forged).unwrap();
    for words in ["game diff a", "game diff b a/desync/500.sealed"] {
        world.fails(words, &format!("land/7/owner\n  - \"{owner}\"\n  + \"X"));
        world.fails(words, "differ in 1 place");
    }

    eventually("a move counts", || (a.play(json!(["count"]))["ok"] == true).then_some(()));
    fs::write(world.path("now.json"), a.state("").body).unwrap();
    world.fails("game diff a/desync/500.own now.json", "\nturns\n");
    fs::write(world.path("cut"), &own[..own.len() / 2]).unwrap();
    world.fails("game diff cut now.json", "neither JSON nor a whole snapshot");
    world.fails("game diff missing b", "cannot read missing");
}

#[test]
fn it_takes_json_as_people_save_it_and_rounds_no_number() {
    let world = World::new();
    fs::write(world.path("a"), r#"{"coins":{"2":18446744073709551616,"10":null},"é":[1]}"#)
        .unwrap();
    let saved =
        "\u{feff}{\r\n \"\\u00e9\": [ 1 ],\r\n \"coins\": {\"2\": 18446744073709551617}\r\n}\r\n";
    fs::write(world.path("b"), saved).unwrap();
    let printed = world.run("game diff a b --json", b"").unwrap_err();
    let line = printed.lines().next().unwrap();
    let report: Value = serde_json::from_str(line).unwrap();
    assert_eq!((&report["count"], &report["same"]), (&json!(2), &json!(false)));
    assert_eq!(report["differences"][1], json!({ "path": "coins/10", "first": null }));
    assert!(line.contains(r#""second":18446744073709551617"#));
    world.fails("game diff a b --limit 1", "raise --limit");
    fs::write(world.path("b"), b"\xff\xfe{\0}\0").unwrap();
    world.fails("game diff a b", "UTF-16");
}
