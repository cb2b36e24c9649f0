//! A few trials of each kind. `murmuration-lab vote` runs many more.

use super::*;

const HOSTILE: Setting = Setting {
    voters: 100,
    liar_percent: 10,
    dead_percent: 0,
    lie: Lie::Flatter,
    start: Start::Agreed,
    thresholds: None,
    redraw: false,
};

fn assert_settles(setting: Setting) {
    for seed in 0..4 {
        let outcome = setting.trial(seed);
        assert!(!outcome.split && !outcome.unfinished, "seed {seed}, {setting:?}: {outcome:?}");
    }
}

#[test]
fn a_tenth_lying_neither_splits_nor_stalls_a_round() {
    for (lie, start) in pairs(Lie::value_variants(), Start::value_variants()) {
        assert_settles(Setting { lie, start, ..HOSTILE });
    }
}

/// Three of these seeds split while a voter could be talked out of a set that it had backed.
#[test]
fn a_second_cut_does_not_undo_a_seal() {
    let setting = Setting {
        voters: 200,
        liar_percent: 12,
        lie: Lie::Betray,
        start: Start::TwoCuts,
        ..HOSTILE
    };
    assert!((0..60).all(|seed| !setting.trial(seed).split));
}

#[test]
fn a_quarter_dead_neither_splits_nor_stalls_a_round() {
    for &start in Start::value_variants() {
        assert_settles(Setting { liar_percent: 0, dead_percent: 25, start, ..HOSTILE });
    }
}

#[test]
fn redrawing_juries_lets_both_sides_of_an_even_cut_seal() {
    let setting = Setting { voters: 400, start: Start::EvenCut, ..HOSTILE };
    assert!(!setting.trial(0).split);
    assert!(Setting { redraw: true, ..setting }.trial(0).split);
}

/// It splits about one round in seven, where a quorum of half splits nearly all.
#[test]
fn a_quorum_of_a_bare_majority_is_caught() {
    let setting = Setting { start: Start::EvenCut, thresholds: Some([17, 24, 6]), ..HOSTILE };
    let split = (0..40).find(|&seed| setting.trial(seed).split).expect("one in 40 splits");
    assert!(!Setting { thresholds: None, ..setting }.trial(split).split);
}
