//! Cheaters who use every topic of a game.

use fastrand::Rng;

use super::sim::Town;
use super::*;
use crate::Outcome;
use crate::library::STEPS_RUN;

/// A rule looks for `#` in its input, and turns a loop 2ⁿ times, where the next letter is the nth. A timer goes by the
/// letter after that. A move that is a list is then set as a timer, and a timer tells its input.
fn burner(abi: u32, topics: usize) -> Bytes {
    let topics = Vec::from_iter((0..topics).map(|it| it.to_string()));
    let manifest = serde_json::json!({"abi": abi, "version": 1, "topics": topics}).to_string();
    let length = manifest.len();
    let text = format!(
        r#"(module
        (import "murmuration" "input" (func $input (param i32 i32) (result i32)))
        (import "murmuration" "say" (func $say (param i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 8192) {manifest:?})
        (func (export "init") (call $say (i32.const 0) (i32.const 8192) (i32.const {length})))
        (func (export "rule") (local $length i32) (local $at i32) (local $is_timer i32) (local $turns i32)
          (local.set $length (call $input (i32.const 0) (i32.const 4096)))
          (local.set $is_timer (i32.eq (i32.load8_u (i32.const 2)) (i32.const 116)))
          (loop $scan
            (local.set $at (i32.add (local.get $at) (i32.const 1)))
            (if (i32.eq (local.get $at) (local.get $length)) (then (return)))
            (br_if $scan (i32.ne (i32.load8_u (local.get $at)) (i32.const 35))))
          (local.set $turns (i32.shl (i32.const 1) (i32.load8_u offset=1 (i32.add (local.get $at) (local.get $is_timer)))))
          (loop $burn (br_if $burn (local.tee $turns (i32.sub (local.get $turns) (i32.const 1)))))
          (if (local.get $is_timer) (then (call $say (i32.const 5) (i32.const 0) (local.get $length)) (return)))
          (if (i32.eq (i32.load8_u (i32.const 8)) (i32.const 91))
            (then (call $say (i32.const 4) (i32.const 8) (i32.sub (local.get $at) (i32.const 3)))))))"#
    );
    wat::parse_str(text).unwrap().into()
}

/// About 80,000 steps.
const USUAL: &str = r##""#nn""##;
const ENDLESS: &str = r##""#~~""##;
const WISH: &str = r##"[{"after_ms":0,"draw":true},"#aa"]"##;

fn post(topic: usize, json: &str) -> Post {
    Post { topic: topic.to_string().parse().ok(), payload: json.to_owned().into() }
}

fn key(number: u32) -> PeerId {
    PeerId(blake3::hash(&number.to_le_bytes()).into())
}

/// A move, a timer or a wish, of any weight.
fn hostile(rng: &mut Rng) -> String {
    let letters =
        String::from_iter([(); 2].map(|()| rng.choice(['a', 'n', 'r', 'v', '~', '~']).unwrap()));
    match rng.u8(..4) {
        0 | 1 => format!(r##""#{letters}""##),
        2 => format!(r##"[{{"after_ms":{}}},"#{letters}"]"##, rng.u32(..2000)),
        _ => format!(r##"[{{"after_ms":0,"draw":true}},"#{letters}"]"##),
    }
}

/// Plays the log, or only one topic's events. It goes through a snapshot after every so many.
fn play(town: &Town, only: Option<usize>, (each, notes): (usize, &mut Vec<Note>)) -> Game {
    let only = only.and_then(|it| post(it, "").topic);
    let is_shown = |it: &&Item| matches!(&it.delivery, Delivery::Event(it) if only.is_none() || it.topic == only);
    with_stage(&town.world, notes, |stage| {
        town.modules.values().for_each(|it| _ = stage.library.add(it));
        let first = ModuleId(town.world.module().unwrap());
        let mut game = Game::begin(stage, first, None, only.as_ref()).unwrap().unwrap();
        for (count, item) in (1..).zip(town.log.iter().filter(is_shown)) {
            while matches!(game.step(stage, item).unwrap(), Progress::Fired) {}
            if count % each == 0 {
                game = Game::decode(&game.encode()).unwrap();
            }
        }
        while game.fire(stage, crate::millis(town.time)).unwrap() {}
        game
    })
}

#[test]
fn cheaters_take_bounded_steps_in_all_topics_together_and_a_client_of_one_agrees_with_a_member() {
    for (seed, topics) in [(1, 3), (2, 20), (3, 1024)] {
        let (mut rng, mut town) = (Rng::with_seed(seed), Town::new(&burner(2, topics)));
        let (honest, busy, rounds) = (PeerId([1; 32]), rng.usize(..topics), 20);
        // The keys come early, and gather credit.
        (0..topics.max(100)).for_each(|it| town.push(key(it as u32), post(it % topics, USUAL)));
        town.time += Duration::from_secs(2000);
        for _ in 0..rounds {
            for _ in 0..200 {
                let cheater = rng.usize(..4 * topics.max(100));
                let topic = if rng.u8(..10) == 0 { busy } else { cheater % topics };
                town.push(key(cheater as u32), post(topic, &hostile(&mut rng)));
            }
            (0..100).for_each(|_| town.push(honest, post(busy, USUAL)));
            town.tick();
        }
        let (before, mut notes) = (STEPS_RUN.get(), Vec::new());
        let member = play(&town, None, (1500, &mut notes));
        let steps = STEPS_RUN.get() - before;
        let most = 9_400_000_000 + 650_000_000 * rounds / 10 + 160_000 * town.log.len() as u64;
        assert!((most / 3..most).contains(&steps), "{topics} topics took {steps} steps");
        let is_honest = |it: &&Note| matches!(it, Note::News(News::Move { event, outcome: Outcome::Taken, .. }, _) if event.broadcaster == honest);
        assert_eq!(notes.iter().filter(is_honest).count() as u64, 100 * rounds);
        let client = play(&town, Some(busy), (77, &mut notes)).replicas.remove(0);
        assert_eq!(client.hash(), member.replica(client.topic.as_ref()).unwrap().hash());
    }
}

#[test]
fn a_rule_has_its_topics_share_of_steps_once_a_patch_has_brought_abi_2() {
    let mut town = Town::new(&burner(1, 100));
    let ann = town.join(1);
    let outcome_of = |town: &mut Town, json| {
        town.play(ann, json);
        town.converge();
        format!("{:?}", town.peers[ann].outcomes.pop().unwrap().1)
    };
    assert_eq!(outcome_of(&mut town, r##""#yy""##), "Taken");
    town.accepted = vec!["fewer-steps".into()];
    assert_eq!(town.activate(ann, &burner(2, 100), false), Outcome::Taken);
    assert_eq!(outcome_of(&mut town, r##""#vv""##), "Taken");
    for json in [r##""#yy""##, ENDLESS] {
        assert!(outcome_of(&mut town, json).contains("ran out of its 40000000 steps"));
    }
}

#[test]
fn topics_take_turns_to_elect_and_to_draw_and_lose_no_wish() {
    let (topics, mut town) = (400, Town::new(&burner(2, 400)));
    town.join(1);
    // For the first election, for draws alone, and for the next election.
    for (wait_s, rounds) in [(0, 550), (0, 110), (300, 550)] {
        town.time += Duration::from_secs(wait_s);
        let before = town.log.len() + topics;
        (0..topics).for_each(|it| town.push(key(0), post(it, WISH)));
        (0..rounds).for_each(|_| town.round());
        let (dealt, start) = (&town.log[before..], town.log[before].time);
        for (count, item) in (1..).zip(dealt) {
            // An election takes two events of a lone dealer. The names' hashes spread the turns only about evenly.
            let most = 128 + 2 * 32 + (40 + 2 * 10) * (item.time - start).as_millis() / 1000;
            assert!(count <= most * 5 / 4, "{count} events came within {:?}", item.time - start);
        }
    }
    let mut notes = Vec::new();
    let member = play(&town, None, (usize::MAX, &mut notes));
    assert_eq!(
        notes.iter().filter(|it| matches!(it, Note::News(News::Told(_), _))).count(),
        3 * topics
    );
    let client = play(&town, Some(7), (1, &mut notes)).replicas.remove(0);
    assert_eq!(client.hash(), member.replica(client.topic.as_ref()).unwrap().hash());
}

/// Commit 82cbe12b computed these hashes.
#[test]
fn games_of_abi_1_play_as_they_always_did() {
    let hashes = [0, 3, 18].map(|topics| {
        let (mut rng, mut town) = (Rng::with_seed(4), Town::new(&burner(1, topics)));
        town.join(1);
        for round in 0..80 {
            town.push(key(0), post(0, WISH));
            if round % 4 == 0 {
                (0..5).for_each(|_| town.push(key(rng.u32(..40)), post(0, &hostile(&mut rng))));
            }
            town.round();
        }
        let game = lock(&town.peers[0].screen.desk.tray).game.clone().unwrap();
        blake3::hash(&game.encode()).to_hex()[..16].to_owned()
    });
    assert_eq!(hashes, ["21e1028d400c1d3f", "2f8f9ce090a869bb", "2aed5181544987ec"]);
}
