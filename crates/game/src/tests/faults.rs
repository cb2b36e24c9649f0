//! Seeded worlds under kills, restarts, lost events, gaps, recoveries and patches.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::sim::Town;
use super::*;
use crate::{Cursor, GameError, Notice, Opening, Outcome, Replay, State};

/// Each move is a number that is made once. The rules refuse some, fail on some, and set timers.
fn ledger(version: u32, topics: &str) -> Bytes {
    class(&format!(
        r#"static version = {version}; static topics = [{topics}]; static tables = ["turns"]; static moves = {{ put: ["integer"] }};
        turns = {{}}; rung = 0; order = 0;
        put(ctx, n) {{
          this.turns[n] = (this.turns[n] ?? 0) + 1;
          this.order = (this.order * 31 + n + {version}) % 1000003;
          ctx.tell(n);
          if (n % 3 === 0) ctx.after(n % 700, "ring", n);
          if (n % 7 === 0) throw new Illegal("seven");
          if (n % 11 === 0) null.x;
        }}
        ring(ctx, n) {{ this.rung++; ctx.tell([n]); if (n % 4 === 0) null.x; }}"#
    ))
}

pub(super) static LEDGERS: LazyLock<[[Bytes; 3]; 2]> = LazyLock::new(|| {
    ["", r#""north", "south""#].map(|topics| [1, 2, 3].map(|it| ledger(it, topics)))
});

fn number(json: &[u8]) -> Option<u64> {
    serde_json::from_slice::<(String, u64)>(json).ok().map(|it| it.1)
}

/// All the news of the events that stand, as a replay gives it.
fn true_news(town: &Town, topic: Option<Topic>) -> Vec<Notice> {
    let modules = town.modules.clone();
    let mut replay =
        Replay::new(load, &town.world, topic, Box::new(move |id| modules.get(&id).cloned()));
    replay.follow(town.recoveries.clone()).unwrap();
    let end =
        Item { delivery: Delivery::Time(town.time), time: town.time, place: Bookmark::default() };
    town.log
        .iter()
        .chain([&end])
        .flat_map(|it| replay.apply(it).unwrap())
        .filter(|it| it.cursor.is_some())
        .collect()
}

/// The last peer is an exporter, which resumes after its cursor. Returns whether that saw the whole world.
fn play_at_random(seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let (modules, has_gaps, has_recoveries) =
        (&LEDGERS[seed as usize % 2], seed % 3 == 1, seed % 3 == 2);
    let topic =
        |peer: usize| (seed % 2 == 1).then(|| ["north", "south"][peer % 2].parse().unwrap());
    let opening = |peer, after| Opening { topic: topic(peer), after, is_daemon: false };
    let (mut town, exporter) = (Town::new(&modules[0]), 3);
    (0..4).for_each(|it| {
        _ = town.join_with(1 + it as u8, &opening(it, (it == exporter).then(Cursor::default)))
    });
    let (mut made, mut exported, mut version) = (Vec::new(), Vec::<Notice>::new(), 0);
    let mut heard = vec![BTreeSet::new(); 3];
    for step in 0..400 {
        let peer = rng.usize(..4);
        match rng.u8(..40) {
            0..8 if peer != exporter => {
                for _ in 0..rng.usize(..60) {
                    town.play(peer, &format!(r#"["put",{}]"#, made.len() + 1));
                    made.push(peer);
                }
            }
            8..16 => town.tick(),
            16..18 => town.peers[peer].is_busy = rng.bool(),
            18..20 => town.peers[peer].take_news(rng.usize(..300)),
            20..22 => {
                let news = town.peers[peer].news.drain(..).filter(|it| it.cursor.is_some());
                match heard.get_mut(peer) {
                    Some(heard) => heard.extend(news.map(|it| it.cursor)),
                    None => exported.extend(news),
                }
                let after = (peer == exporter)
                    .then(|| exported.last().and_then(|it| it.cursor).unwrap_or_default());
                town.restart(peer, &opening(peer, after), rng.u64(..));
            }
            22 => {
                rng.shuffle(&mut town.wire);
                town.wire.truncate(rng.usize(..=town.wire.len()));
                town.peers.iter_mut().for_each(|it| it.own.has_lost_events = true);
            }
            23..25 => town.seal(peer),
            25 if has_gaps => {
                town.trimmed = town.sealed.last().map(|it| it.0.position).unwrap_or_default()
            }
            25 if has_recoveries && rng.u8(..3) == 0 => {
                town.recover(Position(town.log.len().saturating_sub(rng.usize(..600)) as u64))
            }
            26 if step > 100 * (version + 1) && version < 2 => {
                version += 1;
                town.order(0, &modules[version], (false, true));
            }
            27 => _ = town.peers[peer].screen.predicted(rng.u64(..2_000_000)),
            _ => town.work(peer, rng.usize(1..600)),
        }
    }
    town.peers.iter_mut().for_each(|it| it.is_busy = false);
    (0..20).for_each(|_| town.round());
    exported.extend(town.peers[exporter].news.drain(..).filter(|it| it.cursor.is_some()));
    let exported_at = town.time;
    let has_ended = match town.peers.pop().unwrap().error {
        Some(GameError::NewsLost(_)) if has_gaps || has_recoveries => true,
        error => error.is_some_and(|it| panic!("seed {seed}: {it}")),
    };
    let truth = true_news(&town, topic(exporter));
    if !has_ended && (!has_recoveries || exported.len() <= truth.len()) {
        assert!(
            exported == truth,
            "seed {seed}: {} of {} were exported by {exported_at:?}",
            exported.len(),
            truth.len()
        );
    }
    town.converge();

    for (peer, it) in town.peers.iter().enumerate() {
        assert!(it.error.is_none(), "seed {seed}: {:?}", it.error);
        let outcomes =
            BTreeMap::from_iter(it.outcomes.iter().filter_map(|it| Some((number(&it.0)?, &it.1))));
        for number in (1..).zip(&made).filter(|it| *it.1 == peer).map(|it| it.0) {
            let is_legal = number % 7 != 0 && number % 11 != 0;
            assert_eq!(
                *outcomes[&number] == Outcome::Taken,
                is_legal,
                "seed {seed}: move {number} has {:?}",
                outcomes[&number]
            );
            let turns = town.read(peer, &["turns", &number.to_string()]).as_u64().unwrap_or(0);
            assert!(
                turns == u64::from(is_legal) || (has_recoveries && turns == 0),
                "seed {seed}: move {number} had {turns} turns"
            );
        }
        // A session with no cursor may repeat news, but loses none.
        heard[peer].extend(it.news.iter().map(|it| it.cursor));
        let is_heard = |it: &Notice| heard[peer].contains(&it.cursor);
        assert!(
            has_gaps || true_news(&town, topic(peer)).iter().all(is_heard),
            "seed {seed}: peer {peer} lost news"
        );
    }
    !has_ended
}

#[test]
fn under_any_faults_peers_agree_moves_have_one_turn_and_an_exporter_gets_each_news_once_or_an_error()
 {
    let seeds = std::env::var("SEEDS").map_or(24, |it| it.parse().unwrap());
    let whole = (0..seeds).filter(|&seed| play_at_random(seed)).count() as u64;
    assert!((seeds / 3..seeds).contains(&whole), "{whole} exporters saw their whole world");
}

#[test]
fn each_news_comes_with_its_own_state_and_changes_name_every_entry_that_differs() {
    let mut town = Town::new(&LEDGERS[0][0]);
    let ann = town.join(1);
    town.converge();
    town.peers[ann].is_busy = true;
    let mut drawn = town.peers[ann].screen.view.state().clone();
    for number in 1..=300 {
        town.play(ann, &format!(r#"["put",{number}]"#));
        (0..number % 5 / 4).for_each(|_| town.round());
    }
    let legal = (1..=300).filter(|it| it % 7 != 0 && it % 11 != 0).count();
    (0..20).for_each(|_| town.round());
    let screen = &mut town.peers[ann].screen;
    loop {
        assert_eq!(screen.predicted(u64::MAX).count("turns"), legal);
        let Some(Notice { news, .. }) = screen.next().unwrap() else { break };
        let state: &State = screen.view.state();
        match news {
            News::Move { json, position, outcome, .. } => {
                let has = |number: u64| state.row("turns", &number.to_string()).is_some();
                let number = number(&json).unwrap();
                assert_eq!(
                    (screen.view.position(), has(number), has(number + 1)),
                    (position, outcome == Outcome::Taken, false)
                );
            }
            News::Changed(entries) => {
                for crate::Entry { field, row } in entries {
                    let value =
                        state.value_at(&Vec::from_iter([&field].into_iter().chain(&row))).unwrap();
                    drawn.put(&field, row.as_deref(), value.as_bytes()).unwrap();
                }
                assert_eq!(drawn, *state);
            }
            _ => {}
        }
    }
    assert_eq!((drawn.count("turns"), screen.unsettled()), (legal, 0));
}

#[test]
fn a_prediction_that_is_short_of_steps_stands_still_until_the_program_comes_back() {
    let mut town = Town::new(&LEDGERS[0][0]);
    let ann = town.join(1);
    town.converge();
    (1..=5).for_each(|it| _ = town.play(ann, &format!(r#"["put",{it}]"#)));
    let screen = &mut town.peers[ann].screen;
    for frame in 1..=5 {
        assert_eq!([(); 3].map(|()| screen.predicted(1).count("turns")), [frame; 3]);
        screen.acknowledge();
    }
}
