//! What cheaters with many keys can and cannot do with steps.

use fastrand::Rng;
use murmuration_module::Limits;

use super::sim::Town;
use super::*;
use crate::Outcome;
use crate::envelope::{Body, Turn, wrap};

/// Each rule counts itself. A turn of `spin`'s loop takes a few hundred steps.
static BUSY: LazyLock<Bytes> = LazyLock::new(|| {
    class(
        r#"static moves = { work: ["integer"], later: ["integer", "integer"], fork: [], sow: ["integer"] };
        done = 0;
        order = true;
        rung = 0;
        spin(turns) { for (let i = 0; i !== turns; i++); }
        work(ctx, turns) { this.spin(turns); this.done++; }
        later(ctx, ms, turns) { ctx.after(ms, "ring", turns); }
        ring(ctx, turns) { this.spin(turns); this.rung++; }
        sow(ctx, count) { for (let i = 0; i < count; i++) ctx.after(1000, "reap", i); }
        reap(ctx, i) { this.spin(2000); this.order &&= i === this.rung++ % 500; }
        fork(ctx) { this.spin(3000); ctx.after(1, "fork"); ctx.after(1, "fork"); }"#,
    )
});

/// What the three pools gain in a second, and hold.
const STEPS_PER_S: u64 = 700_000_000;
const BURST: u64 = 4_510_000_000;

fn cheater(number: u32) -> PeerId {
    PeerId(blake3::hash(&number.to_le_bytes()).into())
}

fn turn(number: u64, json: &str) -> Bytes {
    wrap(Turn { number, follows: 0, unsettled: number }, &Body::Move(json.to_owned().into()))
}

#[test]
fn cheaters_with_any_number_of_keys_take_bounded_steps_and_hold_up_no_cheap_move_or_timer() {
    for (seed, keys) in [1, 100, 1 << 16].into_iter().enumerate() {
        let mut rng = Rng::with_seed(seed as u64);
        let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
        let (honest, rounds, before) = (PeerId([1; 32]), 30, crate::library::STEPS_RUN.get());
        for round in 1..=rounds {
            for _ in 0..50 {
                let cheater = cheater(rng.u32(..keys));
                let bomb = rng
                    .choice([r#"["work",-1]"#, r#"["later",1,-1]"#, r#"["fork"]"#, "[[["])
                    .unwrap();
                it.apply(
                    cheater,
                    100 * round,
                    if rng.bool() { turn(rng.u64(1..), bomb) } else { bomb.into() },
                );
            }
            it.apply(honest, 100 * round, turn(2 * round, r#"["work",10]"#));
            it.apply(honest, 100 * round, turn(2 * round + 1, r#"["later",50,10]"#));
        }
        it.wait_until(100 * rounds + 50);
        let steps = crate::library::STEPS_RUN.get() - before;
        assert!(
            (BURST / 3..=BURST + STEPS_PER_S * (rounds + 1) / 10).contains(&steps),
            "{keys} keys took {steps}"
        );
        assert!(it.deferred.iter().any(|it| it.0 != honest) || keys == 1);
        assert_eq!([it.read(&["done"]), it.read(&["rung"])], [rounds, rounds], "with {keys} keys");
    }
}

#[test]
fn a_cheater_cannot_spend_another_accounts_credit() {
    let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
    let (honest, heavy) = (PeerId([1; 32]), r#"["work",100000]"#);
    it.apply(honest, 0, turn(1, r#"["work",0]"#));
    (0..200).for_each(|key| it.apply(cheater(key), 60_000, r#"["work",-1]"#.into()));
    it.apply(PeerId([2; 32]), 60_000, turn(1, heavy));
    it.apply(honest, 60_000, turn(2, heavy));
    assert_eq!((it.read(&["done"]), it.deferred), (2.into(), vec![(PeerId([2; 32]), 1)]));
}

#[test]
fn a_player_who_outruns_the_world_is_slowed_and_gets_the_outcomes_of_an_idle_one() {
    let mut town = Town::new(&BUSY);
    let ann = town.join(1);
    let (moves, before) = (150, crate::library::STEPS_RUN.get());
    (0..moves).for_each(|it| {
        _ = town.play(ann, if it % 50 == 49 { r#"["work",-1]"# } else { r#"["work",100000]"# })
    });
    town.run_until(|town| town.peers[ann].outcomes.len() == moves);
    for (index, (_, outcome)) in town.peers[ann].outcomes.iter().enumerate() {
        let has_failed = matches!(outcome, Outcome::Illegal(it) if it.contains("the rules failed") && it.contains("steps"));
        assert!(
            if index % 50 == 49 { has_failed } else { *outcome == Outcome::Taken },
            "{index}: {outcome:?}"
        );
    }
    assert_eq!(town.read(ann, &["done"]), 147);
    assert!(
        town.log.len() > moves && crate::library::STEPS_RUN.get() - before > 3 * Limits::RULE.steps
    );
}

#[test]
fn timers_that_fall_due_together_keep_their_order_and_waste_no_steps() {
    let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
    (0..8).for_each(|_| it.apply(PeerId([1; 32]), 0, r#"["sow",500]"#.into()));
    let before = crate::library::STEPS_RUN.get();
    it.wait_until(1000);
    let (first, steps) =
        (it.read(&["rung"]).as_u64().unwrap(), crate::library::STEPS_RUN.get() - before);
    assert!(first < 2000, "the pools were never short");
    it.wait_until(1000 + 4000 * (steps / first) / 450_000);
    assert_eq!([it.read(&["rung"]), it.read(&["order"])], [Value::from(4000), true.into()]);
    assert_eq!(it.record().next_timer(), None);
}

#[test]
fn timers_that_a_cheater_has_left_behind_hold_up_no_later_move_or_timer() {
    let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
    (0..3000).for_each(|key| {
        it.apply(cheater(key), u64::from(key), format!(r#"["later",{},-1]"#, 4000 - key).into())
    });
    for round in 50..60 {
        it.apply(PeerId([1; 32]), 100 * round, turn(2 * round, r#"["work",1000]"#));
        it.apply(PeerId([1; 32]), 100 * round, turn(2 * round + 1, r#"["later",50,1000]"#));
    }
    it.wait_until(6000);
    assert_eq!([it.read(&["done"]), it.read(&["rung"])], [10, 10]);
}

#[test]
#[should_panic(expected = "the heavy move is held back")]
fn known_issue_cheaters_with_many_keys_hold_back_a_heavy_move() {
    let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
    (0..300).for_each(|key| it.apply(cheater(key), 0, r#"["work",0]"#.into()));
    it.apply(PeerId([1; 32]), 0, turn(1, r#"["work",0]"#));
    (0..300).for_each(|key| it.apply(cheater(key), 60_000, r#"["work",-1]"#.into()));
    it.apply(PeerId([1; 32]), 60_000, turn(2, r#"["work",10000]"#));
    assert!(it.deferred.is_empty(), "the heavy move is held back");
}

#[test]
fn others_moves_that_are_not_final_take_bounded_steps() {
    let game = Game::decode(&Device::begin(&BUSY)).unwrap();
    let view = crate::View { replica: Some(game.replicas[0].clone()), ..crate::View::default() };
    let (mut guess, before) =
        (crate::prediction::Prediction::on(view), crate::library::STEPS_RUN.get());
    let json = |serial| if serial == 2 { r#"["work",10]"# } else { r#"["work",-1]"# };
    let shown = (1..=8192).map(|serial| (serial, cheater(0), json(serial).into()));
    guess.add_others(&mut load(&BUSY).unwrap().instance(), shown.collect());
    assert_eq!(read(&guess.state, &["done"]), 1);
    assert!(crate::library::STEPS_RUN.get() - before <= 52_000_000);
}

#[test]
fn one_key_that_floods_the_world_with_endless_moves_leaves_room_for_heavy_ones() {
    let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
    for round in 1..=40 {
        (0..50).for_each(|_| it.apply(cheater(0), 100 * round, r#"["work",-1]"#.into()));
        it.apply(cheater(round as u32), 100 * round, r#"["work",10000]"#.into());
    }
    assert!(it.read(&["done"]).as_u64() >= Some(30), "only {} were taken", it.read(&["done"]));
}

#[test]
fn one_key_that_floods_a_busy_world_holds_back_no_timer_that_needs_a_whole_offer() {
    let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&BUSY));
    it.apply(PeerId([1; 32]), 0, r#"["later",150,500000]"#.into());
    for round in 1..=150 {
        (0..3).for_each(|_| it.apply(cheater(0), 100 * round, r#"["work",-1]"#.into()));
        // These take as many steps as 2,000 usual moves a second.
        it.apply(cheater(round as u32), 100 * round, r#"["work",25000]"#.into());
    }
    assert_eq!(it.read(&["rung"]), 1);
}

#[test]
fn a_move_that_is_too_heavy_for_a_frame_is_predicted_by_the_engine() {
    let mut town = Town::new(&BUSY);
    let ann = town.join(1);
    town.converge();
    town.play(ann, r#"["work",100000]"#);
    let before = crate::library::STEPS_RUN.get();
    assert_eq!(read(town.peers[ann].screen.predicted(1_000_000), &["done"]), 0);
    assert!(crate::library::STEPS_RUN.get() - before <= crate::prediction::FRAME_STEPS);
    town.work(ann, usize::MAX);
    assert_eq!(read(town.peers[ann].screen.predicted(1_000_000), &["done"]), 1);
    assert_eq!(town.read(ann, &["done"]), 0);
}

#[test]
fn an_engine_that_is_behind_spends_little_on_predictions() {
    let mut town = Town::new(&BUSY);
    let ann = town.join(1);
    town.converge();
    town.peers[ann].screen.predicted(0);
    (0..2000).for_each(|_| _ = town.play(ann, r#"["work",10]"#));
    town.work(ann, usize::MAX);
    town.tick();
    let before = crate::library::STEPS_RUN.get();
    town.work(ann, 10);
    assert!(crate::library::STEPS_RUN.get() - before < crate::prediction::FRAME_STEPS * 11 / 10);
    town.converge();
    assert_eq!(read(town.peers[ann].screen.predicted(0), &["done"]), 2000);
}

#[test]
fn a_bid_whose_deposit_is_put_off_is_sent_again_and_counts_once() {
    let mut town = Town::new(&class(
        r#"static moves = { survey: [] };
        paid = 0; bids = null;
        start(ctx) { ctx.showdown({ name: "lot", commitMs: 30000, revealMs: 4000, deposit: true }, "close"); }
        survey() { for (let cell = 0; cell < 700000; cell++) Math.sqrt(cell); }
        committed() { this.paid++; }
        close(ctx) { this.bids = Object.values(ctx.revealed.values); }"#,
    ));
    let ann = town.join(1);
    town.run_until(|it| it.peers[ann].screen.is_ready);
    (0..6).for_each(|_| _ = town.play(ann, r#"["survey"]"#));
    town.run_until(|it| !it.peers[ann].outcomes.is_empty());
    town.peers[ann].screen.commit("lot", b"50", town.time).unwrap();
    town.run_until(|it| {
        !it.read(ann, &["bids"]).is_null() && it.peers[ann].screen.unsettled() == 0
    });
    let is_put_off =
        |it: &crate::Notice| matches!(&it.news, News::Move { outcome, .. } if outcome.is_put_off());
    assert!(town.peers[ann].news.iter().any(is_put_off));
    assert_eq!(town.read(ann, &[]), serde_json::json!({"paid": 1, "bids": [50]}));
}

/// A world whose tick keeps the common allowance in use until a truce. Its burst has been spent.
fn besieged() -> (Town, usize) {
    let mut town = Town::new(&class(
        r#"static moves = { survey: [], siege: [], truce: [], plan: ["boolean"] };
        isBusy = false; lateMs = null; isTaken = false;
        work(cells) { for (let cell = 0; cell < cells; cell++) Math.sqrt(cell); }
        start(ctx) { ctx.after(100, "start"); if (this.isBusy) this.work(42_500); }
        survey() { this.work(650_000); this.isBusy = true; }
        truce() { this.isBusy = false; }
        siege() { this.work(780_000); this.isTaken = true; }
        plan(ctx, harvests) { if (harvests) ctx.after(1000, "harvest"); ctx.after(2000, "bell", ctx.now + 2000); }
        harvest() { this.work(150_000); }
        bell(ctx, due) { this.lateMs = ctx.now - due; }"#,
    ));
    let ann = town.join(1);
    (0..2).for_each(|_| town.push(cheater(0), Bytes::from(r#"["survey"]"#).into()));
    town.converge();
    assert_eq!(town.read(ann, &["isBusy"]), true);
    (town, ann)
}

/// A sponsor's later timers follow its first into the backlog (journal 8703).
#[test]
#[should_panic(expected = "the empty timer waits behind the heavy one")]
fn known_issue_a_heavy_timer_holds_up_its_players_light_ones_while_the_world_is_busy() {
    let is_on_time = |harvests: bool| {
        let (mut town, ann) = besieged();
        town.play(ann, &format!(r#"["plan",{harvests}]"#));
        (0..50).for_each(|_| town.round());
        town.read(ann, &["lateMs"]).as_u64().is_some_and(|it| it < 1000)
    };
    assert!(is_on_time(false));
    assert!(is_on_time(true), "the empty timer waits behind the heavy one");
}

/// Its pauses double up to 64 s, and go on although the world has steps again (journal 8703).
#[test]
#[should_panic(expected = "the move still pauses")]
fn known_issue_a_delayed_move_waits_for_over_8_s_after_the_world_has_become_idle() {
    let (mut town, ann) = besieged();
    town.play(ann, r#"["siege"]"#);
    (0..190).for_each(|_| town.round());
    assert_eq!(town.read(ann, &["isTaken"]), false, "it was never short of steps");
    town.push(cheater(0), Bytes::from(r#"["truce"]"#).into());
    let idle_from = town.time;
    town.run_until(|it| it.read(ann, &["isTaken"]) == true);
    let waited = town.time - idle_from;
    assert!(waited < Duration::from_secs(10), "the move still pauses for {waited:?}");
}
