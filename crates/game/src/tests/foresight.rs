//! Sessions that are opened after a cursor, in a world whose past has rescues.

use super::sim::Town;
use super::*;
use crate::terms::{Base, Terms};
use crate::{Cursor, GameError, Opening, Outcome};

/// They refuse a payment over the limit.
static RULES: LazyLock<[Bytes; 3]> = LazyLock::new(|| {
    [100, 2, 4].map(|limit| {
        class(&format!(
            r#"static moves = {{ pay: ["integer"] }}; paid = 0;
            pay(ctx, n) {{ if (n > {limit}) throw new Illegal("too much"); this.paid += n; }}"#
        ))
    })
});

fn after(cursor: Cursor) -> Opening {
    Opening { after: Some(cursor), ..Opening::default() }
}

/// A minute passes before each payment, so that the peers take a snapshot at each.
fn pay(town: &mut Town, coins: impl IntoIterator<Item = u8>) {
    for it in coins {
        town.time += Duration::from_secs(60);
        town.push(PeerId([9; 32]), Bytes::from(format!(r#"["pay",{it}]"#)).into());
        town.converge();
        town.round();
    }
}

fn rescue(town: &mut Town, position: u64, module: &Bytes) {
    let time_ms = position.checked_sub(1).map_or(0, |it| crate::millis(town.log[it as usize].time));
    let base = Some(Base { position: Position(position), time_ms, native: None, replays: true });
    let terms = Terms { serial: town.log.len() as u64, module: ModuleId::of(module).0, base };
    town.modules.insert(terms.module(), module.clone());
    let payload = terms.sign_in(Some(town.history), &town.world, &OWNER);
    // In a game with topics, the first is any player's copy, and counts for nothing.
    town.push(PeerId([9; 32]), payload.clone().into());
    for topic in &load(module).unwrap().manifest().topics {
        town.push(PeerId([9; 32]), Post { topic: topic.parse().ok(), payload: payload.clone() });
    }
    town.converge();
    town.round();
}

/// Whether each move that a peer has been told of was taken.
fn told(town: &Town, peer: usize) -> Vec<bool> {
    let is_taken = |it: &crate::Notice| match &it.news {
        News::Move { outcome, .. } => Some(*outcome == Outcome::Taken),
        _ => None,
    };
    town.peers[peer].news.iter().filter_map(is_taken).collect()
}

/// Ann plays on, while an exporter is away from its first payment on. Returns the exporter and its cursor.
fn with_an_exporter_away() -> (Town, super::sim::Peer, Cursor) {
    let mut town = Town::new(&RULES[0]);
    town.join(1);
    town.join_with(2, &after(Cursor::default()));
    pay(&mut town, [0]);
    let exporter = town.peers.pop().unwrap();
    let cursor = exporter.screen.view.cursor();
    pay(&mut town, 1..=5);
    (town, exporter, cursor)
}

#[test]
fn an_exporter_that_was_away_is_told_only_what_the_rescues_have_left_and_can_start_over() {
    let (mut town, exporter, cursor) = with_an_exporter_away();
    rescue(&mut town, 1, &RULES[1]);
    pay(&mut town, [3, 4, 5]);
    rescue(&mut town, 8, &RULES[2]);
    pay(&mut town, [1]);
    let truth = [true, true, true, false, false, false, false, true, false, true];
    town.peers.push(exporter);
    // The first of these has only a snapshot from before the rescues, the next also later ones, and the last none.
    town.restart(1, &after(cursor), 0);
    town.restart(0, &after(Cursor::default()), 0);
    town.join_with(3, &after(Cursor::default()));
    town.converge();
    assert_eq!([told(&town, 0), told(&town, 1), told(&town, 2)], [&truth, &truth[1..], &truth]);
}

#[test]
fn an_exporter_whose_cursor_a_rescue_has_replaced_is_told_that_and_no_more_news() {
    let mut town = Town::new(&RULES[0]);
    (1..=2).for_each(|it| _ = town.join(it));
    pay(&mut town, 1..=3);
    let exporter = town.peers.pop().unwrap();
    let cursor = exporter.screen.view.cursor();
    pay(&mut town, 4..=5);
    rescue(&mut town, 0, &RULES[1]);
    town.peers.push(exporter);
    town.restart(1, &after(cursor), 0);
    town.run_until(|it| it.peers[1].error.is_some());
    assert!(matches!(town.peers[1].error, Some(GameError::NewsLost(_))));
    assert_eq!(told(&town, 1), [false; 0]);
}

#[test]
fn an_exporter_whose_peer_holds_is_told_what_that_has_and_reads_ahead_again_when_it_goes_on() {
    let (mut town, _, _) = with_an_exporter_away();
    rescue(&mut town, 3, &RULES[1]);
    let exporter = town.join_with(3, &after(Cursor::default()));
    town.peers[exporter].own.holds_at = Some(Position(2));
    town.run_until(|it| told(it, exporter).len() == 2);
    town.peers[exporter].own.holds_at = None;
    town.converge();
    assert_eq!(told(&town, exporter), [true, true, true, false, false, false]);
}

#[test]
fn with_no_rescue_an_exporter_reads_each_event_once_unless_it_has_missed_very_many() {
    let (mut town, _, _) = with_an_exporter_away();
    town.peers[0].own.events_read = 0;
    town.restart(0, &after(Cursor::default()), 0);
    town.join_with(3, &after(Cursor::default()));
    town.converge();
    for peer in 0..2 {
        assert_eq!((town.peers[peer].own.events_read, told(&town, peer).len()), (6, 6));
    }
    let long = Bytes::from(format!(r#"["pay",1]{}"#, " ".repeat(1 << 20)));
    (0..17).for_each(|_| town.push(PeerId([9; 32]), long.clone().into()));
    town.peers.clear();
    town.join_with(4, &after(Cursor::default()));
    town.converge();
    assert_eq!((town.peers[0].own.events_read, told(&town, 0).len()), (46, 23));
}

#[test]
fn a_returning_player_hears_only_the_outcome_that_a_rescue_has_left() {
    // It left before its move's turn, or with the outcome in its outbox and perhaps in its snapshot.
    for rounds in [0, 1, 2] {
        let mut town = Town::new(&RULES[0]);
        (1..=2).for_each(|it| _ = town.join(it));
        pay(&mut town, [0]);
        town.time += Duration::from_secs(60);
        town.play(1, r#"["pay",5]"#);
        town.work(1, usize::MAX);
        town.peers[1].is_busy = true;
        (0..rounds).for_each(|_| town.round());
        let player = town.peers.pop().unwrap();
        town.converge();
        pay(&mut town, [1]);
        rescue(&mut town, 1, &RULES[1]);
        town.peers.push(player);
        town.restart(1, &Opening::default(), 0);
        town.converge();
        let outcomes = Vec::from_iter(town.peers[1].outcomes.iter().map(|it| &it.1));
        assert_eq!(outcomes, [&Outcome::Illegal("too much".into())], "{rounds}");
    }
}

#[test]
fn an_exporter_waits_for_a_slow_module_that_a_later_rescue_has_replaced() {
    let (mut town, exporter, cursor) = with_an_exporter_away();
    assert_eq!(town.activate(0, &RULES[2], false), Outcome::Taken);
    pay(&mut town, [5]);
    rescue(&mut town, 8, &RULES[1]);
    town.seal(0);
    town.peers.push(exporter);
    town.restart(1, &after(cursor), 0);
    town.peers[1].own.modules.insert(ModuleId::of(&RULES[2]), None);
    (0..300).for_each(|_| town.round());
    town.peers[1].own.modules.clear();
    town.converge();
    assert_eq!(told(&town, 1), [true, true, true, true, true, false]);
}

#[test]
fn a_session_that_names_no_topic_is_told_only_the_first_topics_news_of_a_rescue() {
    let [first, second] = [1, 2].map(|version| {
        class(&format!(
            r#"static version = {version}; static topics = ["north", "east"]; static moves = {{ pay: [] }};
            pay() {{}} migrate(ctx) {{ ctx.tell(ctx.topic); }}"#
        ))
    });
    let mut town = Town::new(&first);
    (1..=2).for_each(|it| _ = town.join(it));
    town.time += Duration::from_secs(60);
    town.play(0, r#"["pay"]"#);
    town.converge();
    town.round();
    let exporter = town.peers.pop().unwrap();
    let cursor = exporter.screen.view.cursor();
    rescue(&mut town, 1, &second);
    town.peers.push(exporter);
    town.restart(1, &after(cursor), 0);
    town.converge();
    let told = town.peers[1].news.iter().filter(|it| matches!(it.news, News::Told(_)));
    assert_eq!(Vec::from_iter(told.map(|it| &it.news)), [&News::Told(r#""north""#.into())]);
}
