//! A world's past as lines, through timers, patches and rescues.

use fastrand::Rng;
use serde_json::json;

use super::faults::LEDGERS;
use super::sim::Town;
use super::*;
use crate::{Chronicle, GameError, Opening, Outcome, Point, Replay, Wait};

/// A replay at the last of the snapshots that it can go on from, or else at the beginning.
fn origin(town: &Town, snapshots: &[(Bookmark, Bytes)], at_most: Position) -> (Replay, usize) {
    let modules = town.modules.clone();
    let mut replay =
        Replay::new(load, &town.world, None, Box::new(move |id| modules.get(&id).cloned()));
    let snapshot = snapshots.iter().rfind(|it| it.0.position <= at_most);
    snapshot.iter().for_each(|it| replay.restore(&it.1).unwrap());
    let start = snapshot.map_or(Position(0), |it| it.0.position);
    town.log[start.0 as usize..].iter().for_each(|it| replay.foresee(it));
    match replay.first_rescue().filter(|it| *it < start) {
        Some(base) => origin(town, snapshots, base),
        None => (replay, start.0 as usize),
    }
}

/// The lines between two points, and the state at the end.
fn lines(
    town: &Town,
    snapshots: &[(Bookmark, Bytes)],
    after: &str,
    through: Option<&str>,
) -> Result<(Vec<Value>, Value), GameError> {
    let (after, through, mut out) =
        (after.parse::<Point>()?, through.map(str::parse).transpose()?, Vec::new());
    let (replay, start) = origin(town, snapshots, after.position());
    let mut chronicle = Chronicle::open(replay, after, through, &mut out)?;
    let end =
        Item { delivery: Delivery::Time(town.time), time: town.time, place: Bookmark::default() };
    town.log[start..].iter().chain([&end]).try_for_each(|it| chronicle.take(it, &mut out))?;
    chronicle.check_cursor()?;
    let lines =
        out.split_inclusive(|it| *it == b'\n').map(|it| serde_json::from_slice(it).unwrap());
    Ok((
        lines.collect(),
        serde_json::from_str(&chronicle.state_at(&[]).unwrap().to_string()).unwrap(),
    ))
}

fn cursor(line: &Value) -> &str {
    line["cursor"].as_str().unwrap()
}

fn state_after(lines: &[Value]) -> Value {
    let mut state = json!({});
    for line in lines.iter().filter(|it| it["type"] == "changed") {
        let path = Vec::from_iter(
            line["entries"][0].as_array().unwrap().iter().map(|it| it.as_str().unwrap()),
        );
        *path.iter().fold(&mut state, |it, name| &mut it[name]) = line["value"].clone();
    }
    state
}

#[test]
fn a_replay_gives_what_the_players_got_and_goes_on_exactly_from_any_line_and_snapshot() {
    for seed in 0..8 {
        let (mut rng, modules) = (Rng::with_seed(seed), &LEDGERS[seed as usize % 2]);
        let mut town = Town::new(&modules[0]);
        let [ann, bob] = [1, 2].map(|key| town.join_with(key, &Opening::default()));
        let (mut made, mut snapshots) = (0, BTreeMap::new());
        let mut play = |town: &mut Town, rng: &mut Rng| {
            for _ in 0..rng.usize(10..30) {
                (0..rng.usize(..4)).for_each(|_| {
                    made += 1;
                    town.play(bob, &format!(r#"["put",{made}]"#));
                });
                town.round();
            }
            town.run_until(|it| it.peers[bob].screen.unsettled() == 0);
            snapshots.extend(town.peers[bob].own.snapshots.clone());
        };
        // Only Bob has the first module or the second, so Ann's game sticks there.
        let is_lost_at_once = seed % 4 < 2;
        if is_lost_at_once {
            town.peers[ann].own.modules.insert(ModuleId::of(&modules[0]), None);
        } else {
            play(&mut town, &mut rng);
            town.peers[ann].own.modules.insert(ModuleId::of(&modules[1]), None);
        }
        assert_eq!(town.activate(bob, &modules[1], false), Outcome::Taken);
        play(&mut town, &mut rng);
        let replaced = lines(&town, &[], "0", None).unwrap().0.pop().unwrap();
        town.run_until(|it| it.peers[ann].waits_for(Wait::Rules).is_some());
        assert_eq!(town.activate(ann, &modules[2], true), Outcome::Taken);
        play(&mut town, &mut rng);
        (0..10).for_each(|_| town.round());

        let snapshots = Vec::from_iter(snapshots.into_values());
        let (all, state) = lines(&town, &[], "0", None).unwrap();
        assert_eq!(state["hash"], hex::encode(town.peers[bob].screen.view.hash()), "seed {seed}");
        assert_eq!([&state["value"], &state_after(&all)], [&town.read(bob, &[]); 2]);
        let refusal = lines(&town, &snapshots, cursor(&replaced), None);
        assert!(matches!(refusal, Err(GameError::NewsLost(_))), "seed {seed}");
        for _ in 0..12 {
            let first = rng.usize(..all.len());
            let last = rng.usize(first..all.len());
            let part = lines(&town, &snapshots, cursor(&all[first]), Some(cursor(&all[last])));
            assert_eq!(part.unwrap().0, all[first + 1..=last], "seed {seed}");

            let item = rng.choice(&town.log).unwrap();
            let next = town.log.get(item.place.position.0 as usize).map_or(town.time, |it| it.time);
            let time_ms = rng.u64(crate::millis(item.time)..=crate::millis(next)) * rng.u64(..2);
            let place = Bookmark { time_ms, ..item.place }.to_string();
            let (before, state) = lines(&town, &[], "0", Some(&place)).unwrap();
            assert_eq!(state_after(&before), state["value"]);
            for after in [&place, cursor(&state)] {
                let rest = lines(&town, &snapshots, after, None).unwrap().0;
                assert_eq!([&before[..], &rest].concat(), all, "seed {seed}, after {after}");
            }
        }
    }
}

#[test]
fn the_rows_of_a_table_that_becomes_a_plain_field_are_deleted_before_that_is_set() {
    let mut town = Town::new(&class(r#"static tables = ["land"]; land = { 7: "north" };"#));
    let ann = town.join(1);
    town.run_until(|it| it.peers[ann].screen.is_ready);
    assert_eq!(town.activate(ann, &class("land = {};"), false), Outcome::Taken);
    let (all, state) = lines(&town, &[], "0", None).unwrap();
    assert_eq!([&state_after(&all), &state["value"]], [&json!({"land": {"7": "north"}}); 2]);
}

#[test]
fn a_replay_goes_on_from_the_base_of_a_rescue_without_the_module_that_was_lost() {
    let [lost, _, mended] = &LEDGERS[0];
    let mut town = Town::new(lost);
    town.modules.clear();
    let ann = town.join(1);
    town.run_until(|it| it.peers[ann].waits_for(Wait::Rules).is_some());
    assert_eq!(town.activate(ann, mended, true), Outcome::Taken);
    town.play(ann, r#"["put",1]"#);
    town.run_until(|it| it.peers[ann].screen.unsettled() == 0);
    let (all, _) = lines(&town, &[(Bookmark::default(), Device::begin(lost))], "0", None).unwrap();
    assert!(all.iter().any(|it| it["type"] == "move" && it["outcome"]["ok"] == true));
}
