//! Evictions do not lower the number of liars that a council bears.

use std::ops::Range;

use murmuration_core::CouncilSettings;
use murmuration_core::wire::Change;
use murmuration_hooks::Hooks;

use crate::owner::recover;
use crate::village::Village;

const HOST: usize = 0;

/// The seats of the sitting council, and how many of them may lie.
fn council(village: &mut Village) -> (usize, usize) {
    let council = village.with(HOST, |peer, now| peer.status(now).council);
    (council.seats, council.liars)
}

/// Cuts some peers' power, checks that the rest go on, and waits for the evictions.
fn knock_out(village: &mut Village, peers: Range<usize>) {
    peers.for_each(|index| village.cut_power(index));
    assert!(village.accepts(HOST, "the rest go on"));
    village.run(25.0);
}

fn quit(village: &mut Village, index: usize) {
    village.with(index, |peer, now| peer.leave(now));
    village.run(12.0);
}

/// A village is deterministic, so two runs that differ only in the side that the liar takes are together
/// one run in which it votes with both.
#[test]
fn one_liar_in_ten_cannot_split_a_world_from_which_peers_were_knocked_out() {
    const LIAR: usize = 0;
    let one_loss = (&[7..10, 7..7], [&[LIAR, 1, 2, 3][..], &[LIAR, 4, 5, 6]]);
    let two_losses = (&[7..10, 5..7], [&[LIAR, 1, 2][..], &[LIAR, 3, 4]]);
    for (losses, sides) in [one_loss, two_losses] {
        let seals = sides.map(|side| {
            let mut village = Village::of(10);
            losses.iter().for_each(|loss| knock_out(&mut village, loss.clone()));
            village.houses[side[1]].expired = Some(Vec::new());
            village.isolate(side);
            village.accepts(side[1], "the sword is mine")
        });
        assert_ne!(seals, [true, true], "both sides sealed a claim after {losses:?}");
    }
}

#[test]
fn liars_cannot_replace_the_evicted_by_leaving_and_joining_again() {
    let mut village = Village::of(20);
    knock_out(&mut village, 13..20);
    for _ in 0..3 {
        (1..3).for_each(|it| village.with(it, |peer, now| peer.publish_change(now, Change::Leave)));
        village.run(30.0);
        assert_eq!(council(&mut village), (13, 2));
    }
}

#[test]
fn followers_do_not_replace_the_evicted() {
    let mut village = Village::with_settings(20, |it| it.followers.extend(10..24));
    knock_out(&mut village, 6..10);
    (20..24).for_each(|_| _ = village.add(HOST));
    village.settle();
    village.run(7.0);
    assert_eq!(council(&mut village), (6, 1));
}

#[test]
fn a_recovery_forgets_the_evicted() {
    let mut village = Village::of(20);
    knock_out(&mut village, 13..20);
    (7..13).for_each(|index| village.cut_power(index));
    recover(&mut village, HOST);
    village.run(7.0);
    assert_eq!(council(&mut village), (7, 0));
}

#[test]
fn a_world_with_a_sampled_council_shrinks_politely_to_one_after_a_loss() {
    let settings = CouncilSettings { seats: 20, epoch_rounds: 64, ..Default::default() };
    let mut village = Village::with_settings(32, |it| it.world.council = settings);
    knock_out(&mut village, 28..32);
    let mut borne = 3;
    assert_eq!(council(&mut village).1, borne);
    for leavers in [22..28, 14..22, 8..14, 3..8, 1..3] {
        leavers.for_each(|index| village.with(index, |peer, now| peer.leave(now)));
        village.run(15.0);
        let now = council(&mut village).1;
        assert!(now <= std::mem::replace(&mut borne, now));
    }
    assert_eq!(council(&mut village), (1, 0));
}

#[test]
fn a_world_whose_players_keep_crashing_shrinks_until_the_last_but_one_quits() {
    let mut village = Village::of(20);
    for gone in [13..20, 9..13, 6..9, 4..6, 3..4, 2..3] {
        knock_out(&mut village, gone);
    }
    quit(&mut village, 1);
    assert_eq!(council(&mut village), (1, 0));
    assert!(village.accepts(HOST, "alone"));
}
