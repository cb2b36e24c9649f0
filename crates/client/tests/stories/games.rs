//! A game's session on a client.

use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Manifest, Position, Snapshot};
use murmuration_client::Start;
use murmuration_game::shell::ClientSession;

use crate::town::{Town, identity, ore};

/// The page plays through a position at which the world then seals a state that the page never had.
fn drift(mut town: Town, page: usize, opening: &str) {
    town.players[page].reads = false;
    let client = &town.players[page].client;
    let mut game = ClientSession::open(client, &identity(50), opening, None, [0; 32]).unwrap();
    let mut update = |town: &mut Town| {
        let client = &mut town.players[page].client;
        let once = |_| game.call(client, town.now, r#""update""#, &mut |_| Ok(String::new()));
        (0..10).map(once).collect::<Result<String, _>>().unwrap()
    };
    town.chatter(6.0, 10);
    assert!(update(&mut town).contains(r#""is_ready":true"#));
    let sections = Sections { topics: [(ore().unwrap(), "other".into())].into(), rest: "".into() };
    let snapshot = Snapshot { position: Position(21), bytes: sections.join() };
    for house in &mut town.houses {
        house.peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
        house.snapshot = Some(snapshot.clone());
    }
    town.chatter(30.0, 10);
    assert!(update(&mut town).contains(r#""cause":"desync""#), "the page is not told");
}

#[test]
fn a_page_that_has_drifted_is_told_even_if_it_takes_its_snapshots_elsewhere() {
    let mut town = Town::of(2);
    let page = town.join(town.config(Start::Snapshot(Position(0))));
    drift(town, page, "[1, 1]");
}

#[test]
fn a_page_of_one_topic_that_has_drifted_is_told() {
    let mut town = Town::of(2);
    let page = town.join_for_ore(Start::Snapshot(Position(0)));
    drift(town, page, r#"[1, 1, "ore", ["ore"]]"#);
}
