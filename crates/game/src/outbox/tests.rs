use std::sync::LazyLock;
use std::time::Duration;

use fastrand::Rng;
use murmuration_chain::types::{PeerId, Position};
use serde_json::json;

use super::*;
use crate::tests::{Device, class};
use crate::turns::RUNS_KEPT;

/// It refuses every multiple of seven.
static LIST: LazyLock<Bytes> = LazyLock::new(|| {
    class(
        r#"static moves = { p: ["integer"] };
        list = "";
        p(ctx, n) { if (n % 7 === 0) throw new Illegal("seven"); this.list += n; }"#,
    )
});

fn value(json: &[u8]) -> u32 {
    serde_json::from_slice::<(String, u32)>(json).unwrap().1
}

/// One session. All have the same key.
struct Tab {
    game: Device,
    outcomes: Vec<(u32, Outcome)>,
    turns: Vec<u32>,
    /// The outcomes that it has been given and has not come back from. With none, it never does.
    handed_out: Option<Vec<MoveId>>,
}

impl Tab {
    fn open(stored: Option<&[u8]>, seed: u64, snapshot: Option<&Bytes>) -> Self {
        thread_local!(static BEGINNING: Bytes = Device::begin(&LIST));
        let (outbox, beginning) =
            (Outbox::read(stored, seed).unwrap().0, BEGINNING.with(Bytes::clone));
        let game = Device::new(1, None, outbox, snapshot.unwrap_or(&beginning));
        Self { game, outcomes: Vec::new(), turns: Vec::new(), handed_out: Some(Vec::new()) }
    }

    fn play(&mut self, value: u32) {
        self.game.player.play(format!(r#"["p",{value}]"#).into()).unwrap();
    }

    fn read(&mut self, log: &[Bytes]) {
        self.handed_out
            .iter_mut()
            .flat_map(|it| it.drain(..))
            .for_each(|it| self.game.outbox().hear(it));
        self.game.settle();
        while let Some(payload) = log.get(self.game.position().0 as usize).cloned() {
            self.game.apply(PeerId([1; 32]), 0, payload);
            self.game.settle();
        }
        for news in self.game.news.drain(..) {
            match news {
                News::Settled { id, json, outcome, .. } => {
                    self.handed_out.iter_mut().for_each(|it| it.push(id));
                    self.outcomes.push((value(&json), outcome))
                }
                News::Move { json, .. } => self.turns.push(value(&json)),
                _ => {}
            }
        }
    }

    fn send(&mut self) -> impl Iterator<Item = Bytes> + use<> {
        self.game.settle();
        self.game.send(Duration::ZERO).into_iter()
    }

    fn finish(&mut self, log: &mut Vec<Bytes>) {
        let unsettled = self.game.outbox().moves.len();
        for _ in 0..=unsettled {
            self.read(log);
            log.extend(self.send());
        }
        assert_eq!(self.game.outbox().moves.len(), 0);
    }

    fn stored(&self) -> Vec<u8> {
        self.game.outbox().encode()
    }
}

/// Three sessions of one key lag, lose events, and start again from any old outbox and any snapshot.
fn play_at_random(seed: u64) -> bool {
    let (mut rng, mut log, mut wire) = (Rng::with_seed(seed), Vec::new(), Vec::new());
    let mut judge = Tab::open(None, 0, None);
    let mut tabs = [(); 3].map(|()| Tab::open(None, rng.u64(..), None));
    let (mut copies, mut snapshots) = (vec![judge.stored()], vec![judge.game.snapshot()]);
    let (mut outcomes, mut makers, mut sessions) = (Vec::new(), BTreeMap::new(), [0, 1, 2]);
    for step in 3..rng.u32(20..400) {
        let index = rng.usize(..3);
        let tab = &mut tabs[index];
        match rng.u8(..20) {
            0..4 => {
                tab.play(step);
                makers.insert(step, sessions[index]);
            }
            4..8 => wire.extend(tab.send()),
            8..12 => tab.read(&log[..rng.usize(..=log.len()).max(rng.usize(..=log.len()))]),
            12..15 => log.extend(wire.drain(..rng.usize(..=wire.len()))),
            15 => {
                rng.shuffle(&mut wire);
                wire.pop();
                wire.extend(rng.choice(&log).cloned());
                tab.game.sender.send_again(0);
            }
            16 => {
                judge.read(&log);
                snapshots.push(judge.game.snapshot());
            }
            17 => {
                let other = Outbox::read(Some(rng.choice(&copies).unwrap()), 0).unwrap().0;
                tab.game.outbox().merge(other);
                copies.push(tab.stored());
            }
            _ => {
                copies.push(tab.stored());
                let stored = rng.choice(&copies).map(Vec::as_slice);
                let next = Tab::open(stored, rng.u64(..), rng.choice(&snapshots));
                outcomes.extend(std::mem::replace(tab, next).outcomes);
                sessions[index] = step;
            }
        }
    }
    log.append(&mut wire);
    let reopened = copies.iter().map(|it| Tab::open(Some(it), rng.u64(..), snapshots.last()));
    for mut tab in tabs.into_iter().chain(reopened) {
        tab.game.sender.send_again(0);
        tab.finish(&mut log);
        judge.read(&log);
        assert_eq!(tab.game.snapshot(), judge.game.snapshot(), "seed {seed}");
        outcomes.extend(tab.outcomes);
    }

    let mut lasts = BTreeMap::new();
    assert_eq!(BTreeSet::from_iter(&judge.turns).len(), judge.turns.len(), "seed {seed}");
    // One copy may send a move that another has given up as forgotten, and gone past.
    for &value in judge.turns.iter().filter(|&&it| !outcomes.contains(&(it, Outcome::Forgotten))) {
        assert!(lasts.insert(makers[&value], value) < Some(value), "seed {seed}: {value}");
    }
    for (value, outcome) in outcomes.iter().filter(|it| it.1 != Outcome::Forgotten) {
        assert!(judge.turns.contains(value), "seed {seed}: {value} had no turn");
        assert_eq!(*outcome == Outcome::Taken, !value.is_multiple_of(7), "seed {seed}: {value}");
    }
    assert!(makers.keys().all(|value| outcomes.iter().any(|it| it.0 == *value)), "seed {seed}");
    let player = judge.game.record().player(PeerId([1; 32]));
    let remembers_all = player.is_none_or(|it| it.turns.fate(1) != Fate::Unknown);
    assert!(!remembers_all || judge.turns.len() == makers.len(), "seed {seed} lost a move");
    remembers_all
}

#[test]
fn no_copy_of_an_outbox_doubles_or_reorders_a_move_or_reports_a_false_outcome() {
    let runs = (0..900).filter(|&seed| play_at_random(seed));
    assert!(runs.count() > 150, "too few runs were checked for lost moves");
}

#[test]
fn a_move_in_a_closed_outbox_has_its_turn_after_its_key_has_played_elsewhere() {
    reopen_after(RUNS_KEPT + 1);
}

#[test]
fn a_move_in_a_closed_outbox_outlasts_the_outcomes_of_many_sessions_elsewhere() {
    reopen_after(18);
}

#[test]
fn an_old_copy_of_an_outbox_sends_only_what_had_no_turn_after_many_sessions_elsewhere() {
    let (mut closed, mut log) = (Tab::open(None, 1, None), Vec::new());
    closed.play(7);
    log.extend(closed.send());
    closed.play(8);
    let snapshot = play_elsewhere(40, &mut log);
    let mut tab = Tab::open(Some(&closed.stored()), 9, snapshot.as_ref());
    tab.finish(&mut log);
    assert_eq!(tab.outcomes, [(7, Outcome::Forgotten), (8, Outcome::Taken)]);
    assert_eq!(tab.turns, [8]);
}

/// The first recovery gives up the move's turn, and the second goes back to the history that has it.
#[test]
fn a_move_that_was_overtaken_in_one_history_has_no_second_turn_in_another() {
    let (mut tab, mut other) = (Tab::open(None, 1, None), Tab::open(None, 99, None));
    tab.play(1);
    other.play(2);
    let mut standing = Vec::from_iter(tab.send());
    tab.read(&Vec::from_iter(other.send()));
    let mut tab = Tab::open(Some(&tab.stored()), 9, None);
    tab.finish(&mut standing);
    assert_eq!((tab.outcomes, tab.turns), (vec![(1, Outcome::Taken)], vec![1]));
}

#[test]
#[should_panic(expected = "Forgotten")]
fn known_issue_a_move_in_a_closed_outbox_is_lost_after_many_sessions_elsewhere() {
    reopen_after(RUNS_KEPT + 2);
}

/// Journal 2652 says why there is no cure.
#[test]
#[should_panic(expected = "the move is made again")]
fn known_issue_a_restored_outbox_makes_a_move_again_that_a_recovery_gave_up() {
    let mut tab = Tab::open(None, 1, None);
    tab.play(1);
    let backup = tab.stored();
    tab.finish(&mut Vec::new());
    let mut restored = Tab::open(Some(&backup), 9, None);
    restored.finish(&mut Vec::new());
    assert!(restored.turns.is_empty(), "the move is made again");
}

/// Returns the last session's snapshot.
fn play_elsewhere(sessions: usize, log: &mut Vec<Bytes>) -> Option<Bytes> {
    let mut snapshot = None;
    for seed in 0..sessions as u64 {
        let mut other = Tab::open(None, Rng::with_seed(seed).u64(..), snapshot.as_ref());
        other.play(2);
        other.finish(log);
        snapshot = Some(other.game.snapshot());
    }
    snapshot
}

fn reopen_after(sessions: usize) {
    let mut closed = Tab::open(None, 1, None);
    assert_eq!(closed.send().count(), 0);
    closed.play(1);
    reopen(&closed, sessions);
}

fn reopen(closed: &Tab, sessions: usize) {
    let mut log = Vec::new();
    let snapshot = play_elsewhere(sessions, &mut log);
    let mut tab = Tab::open(Some(&closed.stored()), 9, snapshot.as_ref());
    tab.finish(&mut log);
    assert_eq!((tab.outcomes, tab.turns), (vec![(1, Outcome::Taken)], vec![1]));
}

#[test]
fn moves_of_many_sessions_in_one_outbox_outlast_a_snapshot_of_the_first_edition() {
    let (mut tab, mut judge) = (Tab::open(None, LAP - 9, None), Tab::open(None, 0, None));
    tab.play(1);
    let mut log = Vec::from_iter(tab.send());
    for value in 2..5 {
        tab = Tab::open(Some(&tab.stored()), LAP / u64::from(value), None);
        tab.play(value);
    }
    judge.read(&log);
    judge.game.forget_runs();
    tab = Tab::open(Some(&tab.stored()), 9, Some(&judge.game.snapshot()));
    tab.finish(&mut log);
    assert_eq!(tab.game.read(&["list"]), json!("1234"));
}

#[test]
fn an_outcome_is_kept_until_the_game_has_come_back_from_it() {
    let (mut tab, mut log) = (Tab::open(None, 1, None), Vec::new());
    tab.handed_out = None;
    for value in [7, 8] {
        tab.play(value);
        tab.finish(&mut log);
    }
    let mut again = Tab::open(Some(&tab.stored()), 9, Some(&tab.game.snapshot()));
    for (reads, expected) in [(1, &tab.outcomes[..]), (2, &tab.outcomes), (1, &[])] {
        (0..reads).for_each(|_| again.read(&log));
        assert_eq!(again.outcomes, expected);
        again = Tab::open(Some(&again.stored()), 9, None);
    }
}

#[test]
fn a_damaged_byte_or_a_cut_costs_only_the_moves_that_it_hits() {
    let mut tab = Tab::open(None, 1, None);
    let mut whole = tab.stored();
    (1..=5).for_each(|it| tab.play(it));
    let ends = Vec::from_iter(tab.game.outbox().moves.iter().map(|it| {
        Entry::made(it).write(&mut whole);
        whole.len()
    }));
    let numbers = |bytes: &[u8]| {
        Vec::from_iter(Outbox::read(Some(bytes), 9).unwrap().0.moves.iter().map(|it| {
            assert_eq!(it.number, u64::from(value(&it.body.json())));
            it.number
        }))
    };
    for index in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[index] ^= 0x10;
        assert!(numbers(&damaged).len() >= 4);
        let kept = &[1, 2, 3, 4][..ends.partition_point(|&end| end <= index)];
        assert_eq!(numbers(&whole[..index]), kept, "cut at {index}");
        #[cfg(feature = "member")]
        assert_a_new_move_follows(&whole[..index], kept);
    }
    whole[..21].fill(0);
    assert_eq!(numbers(&whole), [1, 2, 3, 4, 5]);
    whole[..21].copy_from_slice(b"murmuration outbox 4\n");
    assert!(Outbox::read(Some(&whole), 9).is_err_and(|it| it.contains("Run that version")));
}

/// A file of these bytes takes a move, and then holds the `kept` numbers and a higher one.
#[cfg(feature = "member")]
fn assert_a_new_move_follows(bytes: &[u8], kept: &[u64]) {
    let (folder, id) = (tempfile::tempdir().unwrap(), PeerId([1; 32]));
    std::fs::write(folder.path().join(format!("outbox-{}", &id.to_string()[..16])), bytes).unwrap();
    let open = || Outbox::open(folder.path(), id, None, std::task::Waker::noop().clone()).unwrap();
    let mut outbox = open();
    outbox.push(Body::Move("6".into())).unwrap();
    let new = outbox.moves.back().unwrap().number;
    drop(outbox);
    assert!(kept.iter().all(|&it| it < new));
    assert_eq!(Vec::from_iter(open().moves.iter().map(|it| it.number)), [kept, &[new]].concat());
}

#[test]
fn a_pages_moves_take_little_room_and_no_more_in_a_later_lap() {
    let (mut tab, mut other) = (Tab::open(None, 1, None), Tab::open(None, LAP - 9, None));
    (0..500).for_each(|_| tab.play(1));
    other.play(2);
    let before = tab.stored();
    tab.read(&Vec::from_iter(other.send()));
    assert!(before != tab.stored() && before.len() == tab.stored().len() && before.len() < 5000);
}

/// Commit 427adc4f wrote these. Move 1 is settled, 2 and 3 have numbers, and 4 and 5 have none.
const FIRST_FORMAT: &[u8] = b"murmuration outbox 1\n\x01\x81\xa0\x06\x12\xd0\x6b\x3e\
    \x00\x82\xa0\x06\x00\x07[\"p\",2]\x5d\x2c\x8c\x24\x00\x83\xa0\x06\x00\x07[\"p\",3]\x73\x51\x32\xa6\
    \x00\x00\x00\x07[\"p\",4]\xc5\x47\xba\x66\x00\x00\x00\x07[\"p\",5]\x84\x76\xa1\x7f\
    \x01\x81\xa0\x06\x12\xd0\x6b\x3e";
const FIRST_FORMATS_EVENTS: [&[u8]; 3] = [
    b"\xfe\x01\x81\xa0\x06\x00\x00\x00\x07[\"p\",1]",
    b"\xfe\x01\x82\xa0\x06\x00\x00\x00\x07[\"p\",2]",
    b"\xfe\x01\x83\xa0\x06\x01\x01\x00\x07[\"p\",3]",
];

#[test]
fn an_outbox_of_the_first_format_loses_and_doubles_no_move_however_often_it_is_opened() {
    for (delivered, is_first_edition) in [(1, true), (2, false), (3, true), (3, false)] {
        let mut log = FIRST_FORMATS_EVENTS.map(Bytes::from_static)[..delivered].to_vec();
        let mut tab = Tab::open(None, 0, None);
        tab.read(&log);
        if is_first_edition {
            tab.game.forget_runs();
        }
        for (seed, value) in [(LAP / 2, 8), (LAP / 3, 9)] {
            tab = Tab::open(Some(FIRST_FORMAT), seed, Some(&tab.game.snapshot()));
            tab.play(value);
            tab.finish(&mut log);
            assert!(value == 9 || tab.outcomes == [2, 3, 4, 5, 8].map(|it| (it, Outcome::Taken)));
        }
        assert_eq!(tab.game.read(&["list"]), json!("1234589"));
    }
}

#[test]
fn a_move_with_no_number_is_not_made_again_if_the_first_format_may_have_sent_it() {
    let mut log = FIRST_FORMATS_EVENTS.map(Bytes::from_static).to_vec();
    let number = 5000 << 10;
    log.push(wrap(
        Turn { number, follows: 0, unsettled: number },
        &Body::Move(r#"["p",4]"#.into()),
    ));
    let mut tab = Tab::open(Some(FIRST_FORMAT), 1, None);
    tab.finish(&mut log);
    assert_eq!((tab.game.position(), &tab.outcomes[2]), (Position(4), &(4, Outcome::Forgotten)));
}

#[cfg(feature = "member")]
#[test]
fn the_file_has_one_session_and_stays_small_and_its_numbers_rise() {
    let (folder, id) = (tempfile::tempdir().unwrap(), PeerId([1; 32]));
    let open = || Outbox::open(folder.path(), id, None, std::task::Waker::noop().clone());
    let (mut outbox, mut turns) = (open().unwrap(), Turns::default());
    assert!(matches!(open(), Err(GameError::InUse)));
    for _ in 0..300 {
        let id = outbox.push(Body::Move(vec![b'1'; 10_000].into())).unwrap();
        let number = outbox.moves[0].number;
        assert!(turns.admit(Turn { number, follows: 0, unsettled: number }));
        outbox.settle(&turns, Position(0), &mut Vec::new());
        outbox.hear(id);
        outbox.write_notes();
    }
    let sizes = folder.path().read_dir().unwrap().map(|it| it.unwrap().metadata().unwrap().len());
    assert!(sizes.sum::<u64>() < (1 << 20) + 30_000);
    drop(outbox);
    let mut outbox = open().unwrap();
    outbox.push(Body::Move("1".into())).unwrap();
    assert!(outbox.unheard.is_empty() && outbox.moves[0].number > turns.last());
}

/// Pages of one key share a storage whose writes end late or fail, and crash at any time.
#[test]
fn a_page_sends_each_stored_move_once_and_no_other() {
    let open = |storage: &[Vec<u8>], seed| {
        let mut tab = Tab::open(storage.first().map(|it| &it[..]), seed, None);
        let outbox = tab.game.player.outbox.get_mut().unwrap();
        *outbox = std::mem::take(outbox).in_page();
        storage.iter().skip(1).for_each(|it| _ = outbox.adopt(it).unwrap());
        tab
    };
    for seed in 0..300 {
        let (mut rng, mut log, mut storage) = (Rng::with_seed(seed), Vec::new(), Vec::new());
        let mut tabs = [(); 3].map(|()| (open(&[], rng.u64(..)), Vec::new()));
        let mut stored = BTreeSet::new();
        for step in 1..200 {
            let (tab, unanswered) = &mut tabs[rng.usize(..3)];
            let outbox = tab.game.player.outbox.get_mut().unwrap();
            match rng.u8(..12) {
                0..3 => tab.play(step),
                3..5 => {
                    for (id, record) in outbox.take_records() {
                        let is_stored = rng.u8(..4) > 0;
                        let (made, _) = Outbox::read(Some(&record), 0).unwrap();
                        let made = made.moves.front().filter(|_| is_stored);
                        stored.extend(made.map(|it| value(&it.body.json())));
                        storage.extend(is_stored.then_some(record));
                        unanswered.push((id.unwrap(), is_stored));
                    }
                }
                5..7 => unanswered.drain(..).for_each(|(id, it)| outbox.on_stored(&[id], it)),
                7 => {
                    storage.iter().for_each(|it| _ = outbox.adopt(it).unwrap());
                    storage = vec![outbox.fold()];
                }
                8..10 => log.extend(tab.send()),
                10 => tab.read(&log),
                _ => (*tab, *unanswered) = (open(&storage, rng.u64(..)), Vec::new()),
            }
        }
        let mut last = open(&storage, rng.u64(..));
        last.game.outbox().records = None;
        last.finish(&mut log);
        last.turns.sort();
        assert_eq!(last.turns, Vec::from_iter(stored), "seed {seed}");
    }
}

#[test]
fn a_move_that_is_made_before_the_game_is_ready_outlasts_any_number_of_sessions() {
    let mut closed = Tab::open(None, 1, None);
    closed.play(1);
    reopen(&closed, RUNS_KEPT + 2);
}

/// Only a member can tell that its outbox is a copy.
#[test]
#[should_panic(expected = "it has a second turn")]
fn known_issue_an_unnoticed_copy_repeats_an_early_move_after_many_sessions_elsewhere() {
    let (mut tab, mut log) = (Tab::open(None, 1, None), Vec::new());
    tab.play(1);
    let copy = tab.stored();
    tab.finish(&mut log);
    let snapshot = play_elsewhere(RUNS_KEPT + 2, &mut log);
    let mut restored = Tab::open(Some(&copy), 9, snapshot.as_ref());
    restored.finish(&mut log);
    assert!(restored.turns.is_empty(), "it has a second turn");
}

fn pasts(outbox: &Outbox) -> Vec<bool> {
    outbox.moves.iter().map(|it| it.past == Past::Early).collect()
}

fn open_file(folder: &std::path::Path, topic: Option<&str>) -> Outbox {
    let (topic, waker) = (topic.map(|it| it.parse().unwrap()), std::task::Waker::noop().clone());
    Outbox::open(folder, PeerId([1; 32]), topic.as_ref(), waker).unwrap()
}

#[test]
fn a_file_says_that_a_move_is_early_only_until_it_is_sent_and_never_in_a_copy() {
    let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    open_file(folder.path(), None).push(Body::Move("1".into())).unwrap();
    for file in folder.path().read_dir().unwrap().flatten() {
        std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    assert_eq!(pasts(&open_file(copy.path(), None)), [false]);
    let mut outbox = open_file(folder.path(), None);
    assert_eq!(pasts(&outbox), [true]);
    while outbox.envelopes_from(0, 1).is_empty() {
        std::thread::yield_now();
    }
    drop(outbox);
    assert_eq!(pasts(&open_file(folder.path(), None)), [false]);
}

/// Pages of one key share a storage, in which a write may fail or come late.
#[test]
fn no_page_takes_a_move_for_early_once_any_has_sent_it() {
    let load = |storage: &[Vec<u8>], seed| {
        let mut outbox = Outbox::read(storage.first().map(|it| &it[..]), seed).unwrap().0.in_page();
        storage.iter().skip(1).for_each(|it| _ = outbox.adopt(it).unwrap());
        outbox
    };
    let early = |outbox: &Outbox| {
        let moves = outbox.moves.iter().filter(|it| it.past == Past::Early);
        BTreeSet::from_iter(moves.map(|it| it.number))
    };
    let (mut kept, mut released) = (0, 0);
    for seed in 0..200 {
        let (mut rng, mut storage, mut sent) = (Rng::with_seed(seed), Vec::new(), BTreeSet::new());
        let mut pages = [(); 2].map(|()| load(&[], rng.u64(..)));
        for _ in 0..60 {
            let page = &mut pages[rng.usize(..2)];
            match rng.u8(..10) {
                0..2 => _ = page.push(Body::Move("1".into())).unwrap(),
                2..5 => {
                    let (records, is_stored) = (page.take_records(), rng.u8(..5) > 0);
                    page.on_stored(&Vec::from_iter(records.iter().flat_map(|it| it.0)), is_stored);
                    storage.extend(records.into_iter().filter(|_| is_stored).map(|it| it.1));
                }
                5 => {
                    storage.iter().for_each(|it| _ = page.adopt(it).unwrap());
                    assert!(early(page).is_disjoint(&sent), "seed {seed}");
                    storage = vec![page.fold()];
                }
                6..9 => sent.extend(page.envelopes_from(0, 9).into_iter().map(|it| it.0)),
                _ => *page = load(&storage, rng.u64(..)),
            }
            let found = early(&load(&storage, 0));
            assert!(found.is_disjoint(&sent), "seed {seed}");
            kept += found.len();
        }
        released += sent.len();
    }
    assert!(kept > 1000 && released > 100, "{kept} {released}");
}

#[test]
fn the_world_keeps_a_pages_outcomes_until_the_page_has_stored_them() {
    for seed in 0..30 {
        let (mut rng, mut log, mut storage) = (Rng::with_seed(seed), Vec::new(), Vec::new());
        let mut tab = Tab::open(None, 1, None);
        tab.game.outbox().records = Some(Vec::new());
        for value in 1..rng.u32(5..40) {
            tab.play(value);
            for _ in 0..2 {
                let records = tab.game.outbox().take_records();
                tab.game
                    .outbox()
                    .on_stored(&Vec::from_iter(records.iter().flat_map(|it| it.0)), true);
                storage.extend(records.into_iter().map(|it| it.1));
                log.extend(tab.send());
            }
            tab.read(&log);
            if rng.u8(..9) == 0 {
                storage = vec![tab.game.outbox().fold()];
            }
        }
        let mut next = Tab::open(Some(&storage[0]), 9, Some(&tab.game.snapshot()));
        storage[1..].iter().for_each(|it| _ = next.game.outbox().adopt(it).unwrap());
        next.read(&log);
        assert!(next.outcomes.iter().all(|it| tab.outcomes.contains(it)), "seed {seed}");
    }
}

#[test]
fn the_moves_under_the_first_topics_other_name_keep_their_order() {
    for seed in 0..60 {
        let (mut rng, folder, mut made) = (Rng::with_seed(seed), tempfile::tempdir().unwrap(), 0);
        let mut play = |topic, count| {
            let mut outbox = open_file(folder.path(), topic);
            for _ in 0..count {
                made += 1;
                outbox.push(Body::Move(format!(r#"["p",{made}]"#).into())).unwrap();
            }
            outbox
        };
        let names = Vec::from_iter((0..rng.usize(2..6)).map(|_| rng.bool().then_some("north")));
        names[1..].iter().for_each(|it| drop(play(*it, rng.usize(..4))));
        let mut outbox = play(names[0], 2);
        let other = names[0].is_none().then(|| "north".parse().unwrap());
        outbox.absorb(folder.path(), PeerId([1; 32]), other.as_ref()).unwrap();
        assert!(outbox.moves.iter().map(|it| value(&it.body.json())).eq(1..=made), "seed {seed}");
        assert!(outbox.moves.iter().is_sorted_by(|a, b| a.id < b.id), "seed {seed}");
    }
}

#[test]
fn so_do_those_of_an_earlier_release_whatever_their_numbers() {
    for (seeds, own) in [[1, 9], [9, 1]].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (folder, names) = (tempfile::tempdir().unwrap(), [None, Some("north")]);
        let topics = names.map(|it| it.map(|it| it.parse().unwrap()));
        for at in 0..2 {
            let mut old = Tab::open(None, seeds[at], None);
            old.game.outbox().is_sending = true;
            old.play(at as u32);
            let path = file::path_of(folder.path(), PeerId([1; 32]), topics[at].as_ref());
            std::fs::write(&path, old.stored()).unwrap();
            let time = std::time::UNIX_EPOCH + Duration::from_secs(100 * at as u64);
            std::fs::File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
        }
        let mut outbox = open_file(folder.path(), names[own]);
        outbox.absorb(folder.path(), PeerId([1; 32]), topics[1 - own].as_ref()).unwrap();
        assert!(outbox.moves.iter().map(|it| value(&it.body.json())).eq(0..2));
    }
}

#[test]
fn a_move_that_is_unsent_when_its_file_is_closed_outlasts_any_number_of_sessions() {
    let folder = tempfile::tempdir().unwrap();
    let mut outbox = open_file(folder.path(), None);
    outbox.is_sending = true;
    outbox.push(Body::Move(r#"["p",1]"#.into())).unwrap();
    outbox.close().unwrap();
    let stored = open_file(folder.path(), None).encode();
    reopen(&Tab::open(Some(&stored), 1, None), RUNS_KEPT + 20);
}

#[test]
fn an_outcome_that_comes_again_waits_for_its_turn_or_else_until_the_game_is_ready() {
    let (mut tab, mut log) = (Tab::open(None, 1, None), vec![Bytes::from(r#"["p",1]"#); 3]);
    tab.handed_out = None;
    tab.play(2);
    tab.finish(&mut log);
    let mut again = Tab::open(Some(&tab.stored()), 9, None);
    again.read(&log[..3]);
    assert_eq!(again.outcomes, []);
    again.read(&log);
    assert_eq!(again.outcomes, tab.outcomes);

    let mut recovered = Tab::open(Some(&tab.stored()), 9, None);
    assert_eq!(recovered.send().count(), 0);
    recovered.read(&[]);
    assert_eq!(recovered.outcomes, tab.outcomes);
}
