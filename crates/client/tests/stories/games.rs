//! A game's session on a client.

use std::sync::LazyLock;

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Manifest, Position, Post, Snapshot};
use murmuration_client::Start;
use murmuration_game::shell::ClientSession;
use murmuration_game::{Module, ModuleId, Replay};

use crate::town::{Town, identity, ore, owner};

/// With no topics, and with one. A timer counts the seconds, and a move changes the count.
static MODULES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
    ["", r#""ore""#].map(|topics| {
        let file = tempfile::Builder::new().suffix(".js").tempfile().unwrap();
        let rules = format!(
            r#"import {{ Game }} from "murmuration-peer";
            export default class extends Game {{
              static topics = [{topics}]; static moves = {{ bid: [] }}; count = 0;
              start(ctx) {{ this.count++; ctx.after(1000, "start"); }}
              bid() {{ this.count = this.count * 3 % 1009; }}
            }}"#
        );
        std::fs::write(&file, rules).unwrap();
        murmuration_script::build(file.path()).unwrap().into()
    })
});

/// A slow page, which makes one update a second, and a second client that only reads.
struct Page {
    town: Town,
    game: ClientSession,
    time_ms: u64,
}

impl Page {
    fn open(has_topic: bool) -> Self {
        let (mut town, module) = (Town::of(0), &MODULES[usize::from(has_topic)]);
        town.world.set_module(ModuleId::of(module).0);
        town.add_member();
        town.houses[0].module = Some(module.clone());
        town.run(15.0);
        let start = Start::Snapshot(Position(0));
        _ = if has_topic { town.join_for_ore(start) } else { town.join(town.config(start)) };
        town.players[0].reads = false;
        town.join_from_the_beginning();
        let (client, opening) =
            (&town.players[0].client, if has_topic { r#"{"topic": "ore"}"# } else { "{}" });
        let game = ClientSession::open(client, &identity(50), opening, None, [0; 32], Module::load)
            .unwrap();
        let mut page = Self { town, game, time_ms: 0 };
        assert!((0..20).map(|_| page.second()).last().unwrap().contains(r#""is_ready":true"#));
        page
    }

    /// Lets a second with a hundred moves pass.
    fn second(&mut self) -> String {
        let town = &mut self.town;
        for _ in 0..100 {
            let post = Post { topic: ore(), payload: r#"["bid"]"#.into() };
            town.houses[0].peer.publish(town.now, post, None, false).unwrap();
        }
        self.quiet(1.0)
    }

    fn quiet(&mut self, seconds: f64) -> String {
        let town = &mut self.town;
        town.run(seconds);
        let news = self.game.call(&mut town.players[0].client, town.now, r#""update""#).unwrap();
        let time = news.split(r#""time_ms":"#).nth(1).unwrap().split([',', '}']).next().unwrap();
        self.time_ms = time.parse().unwrap();
        news
    }

    /// The snapshot that a member has there.
    fn snapshot(&self, position: u64) -> Bytes {
        let module = self.town.houses[0].module.clone();
        let mut replay =
            Replay::new(Module::load, &self.town.world, None, Box::new(move |_| module.clone()));
        let items = self.town.players[1].items.iter().map(|it| &it.1);
        for item in items.take_while(|it| it.place.position.0 <= position) {
            replay.apply(item).unwrap();
            if item.place.position.0 == position {
                break;
            }
        }
        replay.snapshot().unwrap()
    }

    /// Seals a snapshot that the page has played past. Returns whether it is told of a desync. Until then it must play on.
    fn seal(&mut self, position: u64, bytes: Bytes) -> bool {
        let snapshot = Snapshot { position: Position(position), bytes };
        self.town.houses[0].peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
        self.town.houses[0].snapshot = Some(snapshot);
        (0..40).any(|_| {
            let (before, is_told) = (self.time_ms, self.second().contains(r#""cause":"desync""#));
            assert!(is_told || self.time_ms > before, "the game stands still");
            is_told
        })
    }

    /// Publishes the owner's activation of a module, which is a rescue if it has a base.
    fn activate(&mut self, module: &Bytes, base: Option<u64>) {
        let town = &mut self.town;
        let base = base.map(|base| {
            let mut items = town.players[1].items.iter().map(|it| &it.1);
            let time = items.find(|it| it.place.position.0 == base).unwrap().time;
            (base, time.as_millis() as u64, None::<u8>, true)
        });
        let terms = (1_u64, ModuleId::of(module).0, base);
        let statement = ("murmuration activate module", town.world.id(), terms);
        let signature = owner().sign(&postcard::to_stdvec(&statement).unwrap());
        let envelope = (*b"\xfe\x01\0\0\0\x01", u32::MAX - 1, signature, terms, signature);
        let post = Post { topic: ore(), payload: postcard::to_stdvec(&envelope).unwrap().into() };
        town.houses[0].peer.publish(town.now, post, None, false).unwrap();
    }

    /// It computes its state again, still differs, and keeps what it had.
    fn assert_is_stuck(&mut self) {
        let read = |it: &mut Self| {
            it.game.call(&mut it.town.players[0].client, it.town.now, r#""hash""#).unwrap()
        };
        let (before, news) = (read(self), String::from_iter((0..60).map(|_| self.second())));
        assert!(
            news.contains("still differs") && !news.contains(r#""type":"move""#),
            "{news:.2000}"
        );
        assert_eq!(read(self), before);
    }
}

#[test]
fn a_page_that_agrees_plays_on_and_one_that_differs_is_told_and_keeps_its_state() {
    for (has_topic, position) in [(false, 1500), (true, 1777)] {
        let mut page = Page::open(has_topic);
        assert!(!page.seal(position, page.snapshot(position)));
        let mut forged = page.snapshot(position + 3500).to_vec();
        *forged.last_mut().unwrap() ^= 1;
        assert!(page.seal(position + 3500, forged.into()));
        page.assert_is_stuck();
    }
}

#[test]
fn a_page_that_a_rescue_has_cured_is_told_of_the_next_desync() {
    let mut page = Page::open(false);
    assert!(page.seal(2000, "other".into()));
    page.activate(&MODULES[0], Some(2000));
    assert!((0..200).any(|_| page.second().contains(r#""is_ready":true"#)));
    let position = page.town.houses[0].peer.status(page.town.now).position;
    assert!(page.seal(position.0, "yet another".into()));
}

/// The same rules in another file.
fn patch() -> Bytes {
    [&MODULES[0][..], b"\0\x02\x01x"].concat().into()
}

#[test]
fn a_patch_whose_module_is_slow_to_come_is_no_recovery() {
    let mut page = Page::open(false);
    let wait = |page: &mut Page| String::from_iter((0..50).map(|_| page.quiet(0.1)));
    wait(&mut page);
    page.activate(&patch(), None);
    assert!(wait(&mut page).contains(r#""cause":"rules""#));
    page.town.houses[0].module = Some(patch());
    let news = String::from_iter((0..4).map(|_| wait(&mut page)));
    assert!(news.contains(r#""type":"patched""#) && !news.contains("recovery"), "{news:.2000}");
}

#[test]
fn a_page_that_waits_for_a_patchs_module_on_its_way_to_the_present_is_not_ready() {
    let mut page = Page::open(false);
    page.activate(&patch(), None);
    page.town.run(2.0);
    let client = &mut page.town.players[0].client;
    client.restart(page.town.now, Start::Snapshot(Position(0)));
    page.game =
        ClientSession::open(client, &identity(50), "{}", None, [0; 32], Module::load).unwrap();
    let news = String::from_iter((0..200).map(|_| page.quiet(0.1)));
    assert!(
        news.contains(r#""cause":"rules""#) && !news.contains(r#""type":"ready""#),
        "{news:.2000}"
    );
}

#[test]
fn a_page_is_told_of_a_sealed_snapshot_that_no_game_would_take_there() {
    for has_topic in [false, true] {
        let sections =
            Sections { topics: [(ore().unwrap(), "other".into())].into(), rest: "".into() };
        let mut page = Page::open(has_topic);
        assert!(page.seal(1821, sections.join()));
        page.assert_is_stuck();
    }
}

#[test]
fn a_page_that_is_far_behind_jumps_to_the_newest_snapshot_and_then_agrees_with_the_world() {
    let mut page = Page::open(false);
    let town = &mut page.town;
    town.players[0].is_asleep = true;
    while town.houses[0].peer.status(town.now).position < Position(56_000) {
        for _ in 0..500 {
            let post = Post { topic: None, payload: r#"["bid"]"#.into() };
            _ = town.houses[0].peer.publish(town.now, post, None, false);
        }
        town.run(0.5);
    }
    town.run(2.0);
    let snapshot = Snapshot { position: Position(55_000), bytes: page.snapshot(55_000) };
    page.town.houses[0].peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
    page.town.houses[0].snapshot = Some(snapshot);
    page.town.run(5.0);
    page.town.players[0].is_asleep = false;
    let news = String::from_iter((0..20).map(|_| page.second()));
    assert!(news.contains(r#""cause":"gap""#), "it replays everything");
    // It gains 28 moves a second, so a replay would take half an hour.
    assert!((0..100).any(|_| page.second().contains(r#""is_ready":true"#)));
    assert!(!page.seal(57_500, page.snapshot(57_500)));
}

/// After a slow module the game reads again from its snapshot's place, which has no checksum.
#[test]
fn a_page_of_a_topic_on_a_slow_line_enters_although_the_host_was_moved() {
    let visit = |is_moved: bool| {
        let mut page = Page::open(true);
        if is_moved {
            page.town.restore(page.town.houses[0].log.clone());
            page.town.houses[0].module = Some(MODULES[1].clone());
        }
        (0..15).for_each(|_| _ = page.second());
        assert!(!page.seal(3000, page.snapshot(3000)));
        let mut town = page.town;
        town.close_tabs();
        town.time_per_kb = Some(std::time::Duration::from_millis(4));
        let it = town.join_for_ore(Start::Snapshot(Position(0)));
        town.players[it].reads = false;
        let (client, opening) = (&town.players[it].client, r#"{"topic": "ore"}"#);
        let mut game =
            ClientSession::open(client, &identity(51), opening, None, [0; 32], Module::load)
                .unwrap();
        (0..600).any(|_| {
            town.run(0.1);
            if let Some(ended) = town.players[it].ended.take() {
                game.on_output(
                    &mut town.players[it].client,
                    town.now,
                    &murmuration_client::Output::Ended(ended),
                );
            }
            let news = game.call(&mut town.players[it].client, town.now, r#""update""#);
            news.is_ok_and(|it| it.contains(r#""is_ready":true"#))
        })
    };
    assert!(visit(false));
    assert!(visit(true), "the page cannot enter");
}

#[test]
fn a_page_of_one_topic_or_of_all_learns_when_a_recovery_was() {
    for has_topic in [false, true] {
        let mut page = Page::open(has_topic);
        page.town.add_member();
        (0..20).for_each(|_| _ = page.second());
        let before_ms = page.time_ms;
        page.town.houses[0].peer.time_recoveries();
        page.town.recover();
        (0..20).for_each(|_| _ = page.second());
        let recoveries = page.town.players[0].client.recoveries();
        assert_eq!(page.town.players[1].client.recoveries(), recoveries);
        let [only] = recoveries[..] else { panic!("{recoveries:?}") };
        let time_ms = only.time_ms.unwrap();
        assert!((before_ms..page.time_ms).contains(&time_ms));
        for (_, item) in &page.town.players[1].items {
            let (is_kept, ms) =
                (item.place.position <= only.position, item.time.as_millis() as u64);
            let is_event = matches!(item.delivery, murmuration_client::Delivery::Event(_));
            assert!(!is_event || if is_kept { ms <= time_ms } else { ms >= time_ms });
        }
    }
}

#[test]
fn a_page_that_exports_from_the_beginning_foresees_a_rescue() {
    for has_topic in [false, true] {
        let mut page = Page::open(has_topic);
        page.activate(&MODULES[usize::from(has_topic)], Some(150));
        (0..3).for_each(|_| _ = page.second());
        let (town, start) = (&mut page.town, Start::Snapshot(Position(0)));
        _ = if has_topic { town.join_for_ore(start) } else { town.join(town.config(start)) };
        town.players[2].reads = false;
        let opening =
            if has_topic { r#"{"topic": "ore", "after": "0"}"# } else { r#"{"after": "0"}"# };
        let client = &town.players[2].client;
        let mut game =
            ClientSession::open(client, &identity(52), opening, None, [0; 32], Module::load)
                .unwrap();
        let mut news = String::new();
        for _ in 0..60 {
            town.run(0.5);
            news += &game.call(&mut town.players[2].client, town.now, r#""update""#).unwrap();
        }
        assert!(news.contains(r#""is_ready":true"#) && !news.contains("desync"));
        let (before, after) = news.split_once(r#""type":"patched""#).unwrap();
        let moves = |it: &str| it.matches(r#""type":"move""#).count();
        let is_event = |it: &&murmuration_client::Item| {
            matches!(it.delivery, murmuration_client::Delivery::Event(_))
        };
        let events = town.players[1].items.iter().map(|it| &it.1).filter(is_event).count();
        assert_eq!((moves(before), moves(after)), (150, events - 151));
    }
}
