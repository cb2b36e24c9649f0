//! What a recovery ends, and what it leaves alone, in worlds where timers come before any event.

use serde_json::json;

use super::sim::Town;
use super::*;
use crate::activation::activated_module;
use crate::draws::Message;
use crate::envelope::{Body, Turn, wrap};
use crate::game::Contents;
use crate::terms::{Base, Terms};
use crate::{Outcome, Replay};

/// An auction opens at 1 s and every 10 s after, takes bids for 3 s, and ends 3 s later.
fn auctions(topics: &str) -> Bytes {
    class(&format!(
        r#"static topics = [{topics}]; static moves = {{ pass: [] }}; lots = [];
        start(ctx) {{ ctx.after(1000, "open"); }}
        pass() {{}}
        open(ctx) {{ ctx.showdown({{ name: "lot", commitMs: 3000, revealMs: 3000 }}, "close"); ctx.after(10000, "open"); }}
        close({{ revealed: it }}) {{ this.lots.push([Object.values(it.values), it.withheld.length, it.seed !== null]); }}"#
    ))
}

static AUCTIONS: LazyLock<Bytes> = LazyLock::new(|| auctions(""));

/// A timer draws a number at 1 s, and every 10 s after.
static LOTTERY: LazyLock<Bytes> = LazyLock::new(|| {
    class(
        r#"drawn = []; start(ctx) { ctx.after(1000, "wish"); }
        wish(ctx) { ctx.draw("got"); ctx.after(10000, "wish"); }
        got(ctx) { this.drawn.push(ctx.random()); }"#,
    )
});

fn paying(coins: u32) -> Bytes {
    class(&format!("static moves = {{ pay: [] }}; paid = 0; pay() {{ this.paid += {coins}; }}"))
}

static PAYING: LazyLock<[Bytes; 2]> = LazyLock::new(|| [1, 100].map(paying));

/// A world with two players, who have the keys 1 and 2.
fn town_of(module: &Bytes) -> Town {
    let mut town = Town::new(module);
    (1..=2).for_each(|it| _ = town.join(it));
    town
}

/// Lets time pass, and returns the position there.
fn until(town: &mut Town, ms: u64) -> Position {
    town.run_until(|it| it.time >= Duration::from_millis(ms));
    Position(town.log.len() as u64)
}

fn recover(town: &mut Town, stands: Position, ms: u64) {
    town.recover_at(stands, Duration::from_millis(ms));
    town.round();
}

fn bid(town: &mut Town, peer: usize, value: u8) {
    town.peers[peer].screen.commit("lot", value.to_string().as_bytes(), town.time).unwrap();
}

/// A field's value, which a newcomer and a replay must have too.
fn agreed(town: &mut Town, field: &str) -> Value {
    let newcomer = town.join(7);
    town.converge();
    let modules = town.modules.clone();
    let mut replay =
        Replay::new(load, &town.world, None, Box::new(move |id| modules.get(&id).cloned()));
    replay.follow(town.recoveries.clone()).unwrap();
    let end =
        Item { delivery: Delivery::Time(town.time), time: town.time, place: Bookmark::default() };
    town.log.iter().chain([&end]).for_each(|it| _ = replay.apply(it).unwrap());
    assert_eq!(replay.view().current_hash(), town.peers[newcomer].screen.view.current_hash());
    town.read(0, &[field])
}

#[test]
fn an_auction_that_is_open_at_a_recovery_has_no_result_although_no_event_follows() {
    let mut town = town_of(&AUCTIONS);
    until(&mut town, 2000);
    [(0, 10), (1, 90)].into_iter().for_each(|it| bid(&mut town, it.0, it.1));
    until(&mut town, 8000);
    assert_eq!(town.read(0, &["lots"]), json!([[[10, 90], 0, true]]));
    // Nobody is there to publish the second key again.
    town.peers.clear();
    let time = town.log[2].time;
    town.recover_at(Position(3), time);
    town.time = Duration::from_secs(8);
    town.join(3);
    assert_eq!(agreed(&mut town, "lots"), json!([[[], 0, false]]));
    assert_eq!(town.log.len(), 3);
}

#[test]
fn an_auction_that_has_ended_before_a_recovery_keeps_its_result_and_a_later_one_takes_its_first_bid()
 {
    let mut town = town_of(&AUCTIONS);
    until(&mut town, 2000);
    bid(&mut town, 0, 10);
    let stands = until(&mut town, 7000);
    recover(&mut town, stands, 7000);
    until(&mut town, 12_000);
    bid(&mut town, 1, 20);
    until(&mut town, 18_000);
    assert_eq!(agreed(&mut town, "lots"), json!([[[10], 0, true], [[20], 0, true]]));
}

#[test]
fn an_auction_that_opens_again_takes_a_new_bid_and_none_of_the_old_events() {
    let mut town = town_of(&AUCTIONS);
    until(&mut town, 2000);
    [(0, 90), (1, 80)].into_iter().for_each(|it| bid(&mut town, it.0, it.1));
    until(&mut town, 8000);
    let old = town.log.clone();
    recover(&mut town, Position(0), 500);
    until(&mut town, 2000);
    publish_again(&mut town, &old);
    bid(&mut town, 0, 20);
    until(&mut town, 8000);
    assert_eq!(agreed(&mut town, "lots"), json!([[[20], 0, true]]));
}

/// Its place stands and its time goes on, so the stream has no reason to say that anything was given up.
#[test]
fn a_game_whose_timers_have_fired_past_a_recovery_goes_back() {
    let mut town = town_of(&AUCTIONS);
    until(&mut town, 2000);
    bid(&mut town, 0, 10);
    let stands = until(&mut town, 8000);
    town.recover_at(stands, Duration::from_secs(6));
    town.time = Duration::from_secs(9);
    assert_eq!(agreed(&mut town, "lots"), json!([[[], 0, false]]));
}

#[test]
fn a_game_of_one_topic_enters_a_history_where_the_whole_game_does() {
    let module = auctions(r#""north", "south""#);
    let (mut town, south) = (Town::new(&module), "south".parse::<Topic>().ok());
    town.join(1);
    until(&mut town, 2000);
    recover(&mut town, Position(0), 2000);
    until(&mut town, 70_000);
    town.play(0, r#"["pass"]"#);
    town.run_until(|it| !it.peers[0].own.snapshots.is_empty());
    let whole = Contents::of(&town.peers[0].own.snapshots.values().last().unwrap().1).unwrap();
    let (library, notes) = (&mut Library::new(load), &mut Vec::new());
    let (world, recoveries) = (&town.world, &town.recoveries[..]);
    let stage = &mut Stage { world, recoveries, topic: None, library, notes };
    let id = stage.library.add(&module);
    let mut game = Game::begin(stage, id, None, south.as_ref()).unwrap().unwrap();
    while game.fire(stage, crate::millis(town.log[0].time)).unwrap() {}
    assert_eq!(game.replicas[0].head.history, Some(HistoryId(1)));
    assert_eq!(game.replicas[0].hash(), whole.states[1].2);
}

/// The second draw before a recovery and after it, which is at this time or else just as that draw has opened.
fn draws_around(module: &Bytes, ms: Option<u64>) -> [Value; 2] {
    let mut town = town_of(module);
    let stands = until(&mut town, 10_000);
    until(&mut town, 20_000);
    let (before, opened) = (town.read(0, &["drawn"]), town.log[stands.0 as usize].time);
    recover(&mut town, stands, ms.unwrap_or(crate::millis(opened)));
    until(&mut town, 20_000);
    let after = agreed(&mut town, "drawn");
    assert!(before[0] == after[0] && after[1].is_number() && after[2].is_null(), "{after}");
    [before[1].clone(), after[1].clone()]
}

#[test]
fn a_draw_that_a_recovery_gives_up_has_other_numbers_from_abi_2_on() {
    for ms in [Some(10_000), None] {
        let [before, after] = draws_around(&LOTTERY, ms);
        assert_ne!(before, after);
    }
    let [before, after] = draws_around(&of_abi_1(&LOTTERY), Some(10_000));
    assert_eq!(before, after, "a stored history must replay as it ran");
}

fn publish_again(town: &mut Town, items: &[Item]) {
    for item in items {
        let Delivery::Event(it) = &item.delivery else { continue };
        town.push(it.id.broadcaster, Post { topic: it.topic.clone(), payload: it.payload.clone() });
    }
}

/// What two payments are worth, one before a given-up activation and one after it has been published again.
fn paid_around(first: &Bytes, activate: impl Fn(&mut Town)) -> Value {
    let mut town = town_of(first);
    town.play(0, r#"["pay"]"#);
    let stands = until(&mut town, 1000);
    activate(&mut town);
    town.converge();
    let old = town.log[stands.0 as usize..].to_vec();
    recover(&mut town, stands, 1000);
    publish_again(&mut town, &old);
    town.play(0, r#"["pay"]"#);
    town.converge();
    agreed(&mut town, "paid")
}

#[test]
fn a_patch_or_a_rescue_that_was_given_up_does_nothing_when_it_is_published_again() {
    for first in [PAYING[0].clone(), of_abi_1(&PAYING[0])] {
        let patch =
            |town: &mut Town| assert_eq!(town.activate(0, &PAYING[1], false), Outcome::Taken);
        assert_eq!(paid_around(&first, patch), 2);
    }
    let rescue = |town: &mut Town| {
        let base = Some(Base { position: Position(0), time_ms: 0, native: None, replays: true });
        let terms = Terms { serial: 1, module: ModuleId::of(&PAYING[1]).0, base };
        town.modules.insert(terms.module(), PAYING[1].clone());
        town.push(PeerId([9; 32]), terms.sign_in(Some(town.history), &town.world, &OWNER).into());
        town.run_until(|it| it.read(0, &["paid"]) == 100);
    };
    assert_eq!(paid_around(&PAYING[0], rescue), 2);
}

#[test]
fn an_activations_history_can_be_neither_changed_nor_left_out_and_a_stored_one_needs_none() {
    let (world, terms) = (World::new(OWNER.id()), Terms { serial: 1, module: [1; 32], base: None });
    let counts = |payload: &Bytes, history| {
        Terms::in_event(&world, (payload, Some(HistoryId(history))), 0) == Some(terms)
    };
    let named = terms.sign_in(Some(HistoryId(5)), &world, &OWNER);
    let cut = named.slice(..named.len() - 1);
    assert!(counts(&named, 5) && activated_module(&world, &named) == Some(terms.module()));
    assert!(
        !counts(&named, 6) && !counts(&cut, 6) && !counts(&[&cut, &[6][..]].concat().into(), 6)
    );
    assert!(counts(&terms.sign(&world, &OWNER), 6));
}

#[test]
fn a_patch_that_is_on_its_way_at_a_recovery_is_signed_again() {
    let mut town = town_of(&PAYING[0]);
    until(&mut town, 1000);
    town.order(0, &PAYING[1], (false, true));
    town.run_until(|it| !it.wire.is_empty());
    let (wire, time) = (town.wire.clone(), town.time);
    town.recover_at(Position(0), time);
    town.wire = wire;
    town.run_until(|it| !it.peers[0].outcomes.is_empty());
    assert_eq!(town.peers[0].outcomes[0].1, Outcome::Taken);
    town.play(1, r#"["pay"]"#);
    town.converge();
    assert_eq!(agreed(&mut town, "paid"), 100);
}

#[test]
#[should_panic(expected = "it was taken again")]
fn known_issue_a_given_up_activation_of_a_module_of_abi_1_counts_again() {
    let patch = |town: &mut Town| _ = town.activate(0, &of_abi_1(&PAYING[1]), false);
    assert_eq!(paid_around(&of_abi_1(&PAYING[0]), patch), 2, "it was taken again");
}

#[test]
fn a_naming_counts_after_a_recovery_only_if_it_was_signed_before() {
    for (history, period, dealer) in
        [(0, 99, 2), (0, 100, 1), (0, 150, 1), (1, 100, 1), (2, 100, 2)]
    {
        let mut town = Town::new(&LOTTERY);
        town.world.voters = vec![PeerId([1; 32])];
        (1..=2).for_each(|it| _ = town.join(it));
        let stands = until(&mut town, 10_000);
        // The second overrules the first.
        (0..2).for_each(|_| recover(&mut town, stands, 10_000));
        let ((named, naming), history) = (Default::default(), HistoryId(history));
        let present =
            Voters { named, revision: 0, is_handing_over: false, history, time: period, naming };
        let naming = Naming::sign(&town.world, &OWNER, &present, &[PeerId([2; 32])]);
        town.push(PeerId([2; 32]), Message::Voters(naming).encode().into());
        until(&mut town, 20_000);
        let panel = town.peers[0].screen.view.replica.as_ref().unwrap().record.panel().unwrap();
        assert_eq!(panel.named(&town.world), [PeerId([dealer; 32])], "{history:?} {period}");
    }
}

/// Whether a ban of this date takes an account, in the history of a recovery that was signed at 3 ms.
fn ban_counts(module: &Bytes, issued: Date) -> bool {
    let mut ann = Device::new(1, Some("ann"), Outbox::default(), &Device::begin(module));
    let id = ann.player.id;
    ann.send(Duration::ZERO).into_iter().for_each(|it| ann.apply(id, 0, it));
    let ban = Revocation::sign(&ann.player.world, &OWNER, id, issued);
    ann.history = 3 * 2048 + 7;
    ann.apply(PeerId([2; 32]), 0, wrap(Turn::ANY, &Body::Ban(ban.into())));
    ann.record().has_void_account(id)
}

#[test]
fn a_ban_counts_only_if_it_is_no_older_than_the_last_recovery() {
    assert_eq!([2, 3].map(|it| ban_counts(&PAYING[0], Date(it))), [false, true]);
}

#[test]
#[should_panic(expected = "the ban has counted again")]
fn known_issue_a_given_up_ban_takes_a_players_account_under_rules_of_abi_1() {
    assert!(!ban_counts(&of_abi_1(&PAYING[0]), Date(2)), "the ban has counted again");
}
