//! Rules at the limits of the state and of a topic's steps.

use std::sync::Arc;

use super::sim::Town;
use super::*;
use crate::{Outcome, Step, run_script};

#[test]
fn a_full_state_takes_a_rule_that_leaves_it_smaller_and_none_that_leaves_it_larger() {
    let module = class(
        r#"static moves = { expire: [], post: [] }; static tables = ["letters"]; count = 9; letters = { old: "news" };
        expire() { this.count += 1; delete this.letters.old; }
        post() { this.letters.new = "x".repeat(1000); }"#,
    );
    // Stored games of ABI 1 must replay as they ran.
    for (module, count) in [(of_abi_1(&module), 9), (module, 10)] {
        let mut it = Device::new(0, None, Outbox::default(), &Device::begin(&module));
        let state = &mut Arc::make_mut(&mut it.game.replicas[0]).state;
        let (mut bytes, mut row) = (8 << 20, 1000);
        while bytes > 0 {
            let (name, value) = (row.to_string(), format!("\"{}\"", "x".repeat(bytes - 1)));
            match state.put("letters", Some(&name), value.as_bytes()) {
                Ok(()) => row += 1,
                Err(_) => bytes /= 2,
            }
        }
        // The last bytes.
        (2..)
            .map(|it| format!("\"{}\"", "x".repeat(it)))
            .try_for_each(|it| state.put("a", None, it.as_bytes()))
            .unwrap_err();
        it.apply(PeerId([1; 32]), 100, r#"["post"]"#.into());
        let Some(News::Move { outcome, .. }) = it.news.pop() else { panic!("it has had no turn") };
        assert!(outcome.failure().unwrap().contains("the state is full"), "{outcome:?}");
        it.apply(PeerId([1; 32]), 200, r#"["expire"]"#.into());
        assert_eq!(it.read(&["count"]), count);
    }
}

#[test]
fn among_many_topics_a_showdowns_result_does_not_use_up_the_steps_in_which_entries_may_grow() {
    let topics = serde_json::json!(Vec::from_iter((0..1024).map(|it| it.to_string())));
    let module = class(&format!(
        r#"static topics = {topics}; static moves = {{ open: [] }}; result = null;
        open(ctx) {{ ctx.showdown({{ name: "turn", commitMs: 1000, revealMs: 1000 }}, "close"); }}
        close(ctx) {{ this.result = {{ orders: Object.keys(ctx.revealed.values).length }}; }}"#
    ));
    let orders = Bytes::from(serde_json::json!(vec!["march"; 117]).to_string());
    let commits = (1..=10).map(|it| Step::Commit(PeerId([it; 32]), "turn".into(), orders.clone()));
    let open = Step::Play(PeerId([1; 32]), r#"["open"]"#.into());
    let steps = [open].into_iter().chain(commits).chain([Step::Wait(Duration::from_secs(5))]);
    let played = run_script(load, &module, None, &Vec::from_iter(steps)).unwrap();
    assert_eq!(played.outcomes, [Outcome::Taken]);
    assert_eq!(read(played.view.state(), &["result", "orders"]), 10, "{:?}", played.news);
}

/// Only a later move of the same session lets the world forget a refusal (journal 8703).
#[test]
#[should_panic(expected = "one key takes")]
fn known_issue_a_sessions_refused_moves_stay_in_every_snapshot_after_it_has_heard_of_them() {
    let bytes_after = |json: &str| {
        let mut town = Town::new(&class(
            r#"static moves = { pay: [], beg: [] }; pay() {} beg() { throw new Illegal("no"); }"#,
        ));
        let ann = town.join(1);
        let bytes =
            |it: &Town| it.peers[ann].screen.view.replica.as_ref().unwrap().record.0.bytes();
        town.converge();
        let before = bytes(&town);
        for session in 1..=3 {
            (0..1000).for_each(|_| _ = town.play(ann, json));
            town.run_until(|it| it.peers[ann].outcomes.len() == 1000 * session);
            town.restart(ann, &crate::Opening::default(), session as u64);
        }
        town.play(ann, r#"["pay"]"#);
        town.converge();
        bytes(&town) - before
    };
    assert!(bytes_after(r#"["pay"]"#) <= 2000);
    let bytes = bytes_after(r#"["beg"]"#);
    assert!(bytes <= 2000, "one key takes {bytes} bytes");
}

/// A snapshot can be due only at an event (journal 8703).
#[test]
#[should_panic(expected = "a newcomer has to replay every tick")]
fn known_issue_a_game_with_a_heavy_tick_takes_no_snapshot_while_nobody_moves() {
    let mut town = Town::new(&class(
        r#"static moves = { wave: [] };
        start(ctx) { for (let i = 0; i < 33_000; i++) Math.sqrt(i); ctx.after(2000, "start"); }
        wave() {}"#,
    ));
    let ann = town.join(1);
    town.run_until(|it| it.time.as_secs() >= 300);
    let while_quiet = town.peers[ann].own.snapshots.len();
    town.play(ann, r#"["wave"]"#);
    town.run_until(|it| !it.peers[ann].own.snapshots.is_empty());
    assert!(while_quiet > 0, "a newcomer has to replay every tick");
}
