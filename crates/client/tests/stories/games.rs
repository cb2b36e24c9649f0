//! A game's session on a client.

use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Manifest, Position, Post, Snapshot};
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

#[test]
fn a_page_of_one_topic_plays_on_while_it_compares_a_long_stretch() {
    let mut town = Town::of(1);
    town.join_for_ore(Start::Snapshot(Position(0)));
    town.players[0].reads = false;
    let (client, opening) = (&town.players[0].client, r#"[1, 1, "ore", ["ore"]]"#);
    let mut game = ClientSession::open(client, &identity(50), opening, None, [0; 32]).unwrap();
    // A slow page makes one update a second. This returns its time, until it is told of the desync.
    let mut update = |town: &mut Town| {
        for _ in 0..100 {
            let post = Post { topic: ore(), payload: "a bid".into() };
            town.houses[0].peer.publish(town.now, post, None, false).unwrap();
        }
        town.run(1.0);
        let client = &mut town.players[0].client;
        let news = game.call(client, town.now, r#""update""#, &mut |_| Ok(String::new())).unwrap();
        let time = news.split(r#""time_ms":"#).nth(1).unwrap().split([',', '}']).next().unwrap();
        (!news.contains(r#""cause":"desync""#)).then(|| time.parse::<u64>().unwrap())
    };
    let mut time = (0..20).map(|_| update(&mut town).unwrap()).max().unwrap();
    let sections = Sections { topics: [(ore().unwrap(), "other".into())].into(), rest: "".into() };
    let snapshot = Snapshot { position: Position(1800), bytes: sections.join() };
    town.houses[0].peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
    town.houses[0].snapshot = Some(snapshot);
    for _ in 0..40 {
        let Some(later) = update(&mut town) else { return };
        assert!(later > std::mem::replace(&mut time, later), "the game stands still");
    }
    panic!("the page is not told");
}
