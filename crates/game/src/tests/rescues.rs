//! The moves that a rescue plays again.

use serde_json::json;

use super::sim::Town;
use super::*;
use crate::envelope::{Body, Turn, wrap};
use crate::library::STEPS_RUN;
use crate::terms::{Base, Terms};
use crate::{Opening, Outcome, try_again};

/// Building takes so many turns of a loop, of a few hundred steps each.
fn builder(turns: u32, more: &str) -> Bytes {
    class(&format!(
        r#"static moves = {{ build: [], pay: [], spin: [] }}; built = 0; paid = 0; {more}
        build() {{ for (let i = 0; i < {turns}; i++); this.built++; }}
        pay() {{ this.paid++; }}
        spin() {{ for (;;); }}"#
    ))
}

static LIGHT: LazyLock<Bytes> = LazyLock::new(|| builder(1, ""));
static HEAVY: LazyLock<Bytes> = LazyLock::new(|| builder(1_500_000, ""));
const BUILD: &str = r#"["build"]"#;

fn rescue_from(base: Base, town: &mut Town, module: &Bytes, topic: Option<Topic>) -> Terms {
    town.modules.insert(ModuleId::of(module), module.clone());
    let terms = Terms { serial: u64::MAX, module: ModuleId::of(module).0, base: Some(base) };
    let payload = terms.sign(&town.world, &OWNER);
    town.push(PeerId([9; 32]), Post { topic, payload });
    terms
}

/// Has the games go back to a position, and play on from there by a module.
fn rescue(town: &mut Town, position: u64, module: &Bytes) {
    let last = position.checked_sub(1).map(|it| &town.log[it as usize]);
    let time_ms = last.map_or(0, |it| crate::millis(it.time));
    let base = Base { position: Position(position), time_ms, native: None, replays: true };
    rescue_from(base, town, module, None);
    town.converge();
}

/// A plain move by the key with this number.
fn publish(town: &mut Town, key: u8, payload: impl Into<Bytes>) -> Position {
    town.push(PeerId([key; 32]), Post { topic: None, payload: payload.into() });
    Position(town.log.len() as u64)
}

/// A game with one move behind it.
fn begun(module: &Bytes) -> (Town, usize) {
    let mut town = Town::new(module);
    let ann = town.join(1);
    town.play(ann, r#"["pay"]"#);
    town.converge();
    (town, ann)
}

#[test]
fn every_settled_move_has_its_turn_under_heavier_rules() {
    for (first, base) in [(of_abi_1(&LIGHT), 0), (of_abi_1(&LIGHT), 1), (LIGHT.clone(), 1)] {
        let (mut town, ann) = begun(&first);
        (0..6).for_each(|_| _ = town.play(ann, BUILD));
        (0..50).for_each(|_| _ = town.play(ann, r#"["pay"]"#));
        town.converge();
        rescue(&mut town, base, &HEAVY);
        assert_eq!(town.read(ann, &[]), json!({"built": 6, "paid": 51}));

        // From its event on the allowances count again, also in a game that has replayed it all.
        let bob = town.join(2);
        (0..9).for_each(|it| _ = publish(&mut town, 10 + it, BUILD));
        town.converge();
        assert!(town.read(bob, &["built"]).as_u64() < Some(15));
    }
}

#[test]
fn so_has_every_plain_move() {
    let (mut town, ann) = begun(&LIGHT);
    (0..8).for_each(|_| _ = publish(&mut town, 2, BUILD));
    town.converge();
    rescue(&mut town, 1, &HEAVY);
    assert_eq!(town.read(ann, &["built"]), 8);
}

#[test]
fn a_plain_move_that_was_put_off_and_tried_again_has_one_turn() {
    for (base, module) in [(0, &*LIGHT), (1, &LIGHT), (1, &builder(1_500_001, "")), (1, &HEAVY)] {
        let (mut town, ann) = begun(&HEAVY);
        (3..6).for_each(|it| _ = publish(&mut town, it, r#"["spin"]"#));
        let again = try_again(BUILD.as_bytes(), publish(&mut town, 2, BUILD));
        (0..2).for_each(|_| _ = publish(&mut town, 2, again.clone()));
        town.converge();
        assert_eq!(town.read(ann, &["built"]), 0);
        town.run_until(|it| it.time.as_secs() > 15);
        publish(&mut town, 2, again.clone());
        town.converge();
        assert_eq!(town.read(ann, &["built"]), 1);
        rescue(&mut town, base, module);
        assert_eq!(town.read(ann, &["built"]), 1);
    }
}

#[test]
fn a_try_that_comes_after_the_rescue_has_no_second_turn_and_stands_for_no_other_players_move() {
    let (mut town, ann) = begun(&HEAVY);
    (3..6).for_each(|it| _ = publish(&mut town, it, r#"["spin"]"#));
    let again = try_again(BUILD.as_bytes(), publish(&mut town, 2, BUILD));
    town.converge();
    rescue(&mut town, 1, &LIGHT);
    town.run_until(|it| it.time.as_secs() > 15);
    for (key, built) in [(2, 1), (3, 2)] {
        publish(&mut town, key, again.clone());
        town.converge();
        assert_eq!(town.read(ann, &["built"]), built);
    }
}

#[test]
fn the_longest_move_has_room_for_the_mark() {
    let json = vec![b'7'; crate::envelope::MAX_MOVE_BYTES];
    assert_eq!(try_again(&json, Position(u64::MAX >> 1)).len(), MAX_PAYLOAD_BYTES);
}

/// The other device's numbers are lower or higher than that of the move which is put off.
#[test]
fn a_move_that_was_put_off_and_overtaken_has_one_turn_and_so_have_the_other_devices() {
    for (other, again) in [(100, 500), (900, 500 + crate::turns::LAP)] {
        let (mut town, ann) = begun(&HEAVY);
        let send = |town: &mut Town, number, follows, json: &'static str| {
            publish(
                town,
                2,
                wrap(Turn { number, follows, unsettled: number }, &Body::Move(json.into())),
            )
        };
        (3..6).for_each(|it| _ = publish(&mut town, it, r#"["spin"]"#));
        send(&mut town, 500, 0, BUILD);
        town.run_until(|it| it.time.as_secs() > 15);
        for (number, follows) in [(other, 0), (other + 1, other), (other + 1, other)] {
            send(&mut town, number, follows, r#"["pay"]"#);
        }
        send(&mut town, again, 0, BUILD);
        town.converge();
        let state = json!({"built": 1, "paid": 3});
        assert_eq!(town.read(ann, &[]), state);
        rescue(&mut town, 1, &LIGHT);
        // A copy that was still on its way.
        send(&mut town, 500 + 9 * crate::turns::LAP, 0, BUILD);
        town.converge();
        assert_eq!(town.read(ann, &[]), state);
    }
}

#[test]
fn a_rescue_by_the_same_module_changes_no_outcome() {
    let (mut town, ann) = begun(&HEAVY);
    (3..6).for_each(|it| _ = publish(&mut town, it, r#"["spin"]"#));
    publish(&mut town, 2, BUILD);
    town.converge();
    rescue(&mut town, 1, &HEAVY);
    assert_eq!(town.read(ann, &["built"]), 0);
}

/// Among 1,024 topics, the spare steps of one pay for 750 whole rules.
#[test]
fn a_cheaters_endless_moves_take_bounded_steps_and_every_move_still_has_a_turn() {
    let topics =
        format!("static topics = {};", json!(Vec::from_iter((0..1024).map(|it| it.to_string()))));
    let mut town = Town::new(&builder(1, &topics));
    let ann = town.join(1);
    town.converge();
    let topic: Option<Topic> = "0".parse().ok();
    for number in 1..=2000 {
        let turn = Turn { number, follows: number - 1, unsettled: number };
        let payload = wrap(turn, &Body::Move(r#"["spin"]"#.into()));
        town.push(PeerId([2; 32]), Post { topic: topic.clone(), payload });
    }
    town.converge();
    let (base, before) =
        (Base { position: Position(0), time_ms: 0, native: None, replays: true }, STEPS_RUN.get());
    town.peers[ann].news.clear();
    rescue_from(base, &mut town, &builder(2, &topics), topic);
    town.converge();
    let turns = town.peers[ann]
        .news
        .iter()
        .filter(|it| matches!(it.news, News::Move { outcome: Outcome::Illegal(_), .. }));
    assert_eq!(turns.count(), 2000);
    assert!(STEPS_RUN.get() - before < 4_000_000_000, "{}", STEPS_RUN.get() - before);
}

/// A client of one topic has only its own part of the stored game, and sees only its own topic's event.
#[test]
fn a_game_that_lacks_the_stored_snapshot_goes_on_from_that_of_the_activations_first_event() {
    let mut town = Town::new(&LIGHT);
    let [stored, first] = [(); 2].map(|()| publish(&mut town, 2, "of another topic"));
    let base = Base { position: stored, time_ms: 0, native: Some([7; 32]), replays: false };
    let terms = rescue_from(base, &mut town, &LIGHT, None);
    let mut game = Game::decode(&Device::begin(&LIGHT)).unwrap();
    game.note_rescue(terms.serial, first);
    game.clock.position = first;
    town.sealed.push((town.log[1].place, game.encode()));

    let ann = town.join(1);
    town.peers[ann].own.snapshots.insert(stored, (town.log[0].place, "one topic's part".into()));
    town.restart(ann, &Opening::default(), 1);
    town.play(ann, BUILD);
    town.converge();
    assert_eq!(town.read(ann, &["built"]), 1);
}

/// There its tries cannot be told apart, so it keeps its ordinary allowance (journal 8503).
#[test]
#[should_panic(expected = "plain moves that were taken are now refused")]
fn known_issue_a_rescue_from_rules_of_abi_1_to_heavier_ones_refuses_plain_moves() {
    let (mut town, ann) = begun(&of_abi_1(&LIGHT));
    (0..8).for_each(|_| _ = publish(&mut town, 2, BUILD));
    town.converge();
    assert_eq!(town.read(ann, &["built"]), 8);
    rescue(&mut town, 1, &HEAVY);
    assert_eq!(town.read(ann, &["built"]), 8, "plain moves that were taken are now refused");
}

/// Rules of ABI 1 read no try's name (journal 8504).
#[test]
#[should_panic(expected = "one move has had several turns")]
fn known_issue_a_rescue_to_lighter_rules_of_abi_1_gives_each_try_of_a_plain_move_a_turn() {
    let (mut town, ann) = begun(&of_abi_1(&HEAVY));
    (3..6).for_each(|it| _ = publish(&mut town, it, r#"["spin"]"#));
    let again = try_again(BUILD.as_bytes(), publish(&mut town, 2, BUILD));
    town.run_until(|it| it.time.as_secs() > 15);
    publish(&mut town, 2, again);
    town.converge();
    assert_eq!(town.read(ann, &["built"]), 1);
    rescue(&mut town, 1, &of_abi_1(&LIGHT));
    assert_eq!(town.read(ann, &["built"]), 1, "one move has had several turns");
}
