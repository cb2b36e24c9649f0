//! A peer's account of where its rounds' time has gone.

use std::collections::BTreeSet;

use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Role, RoundState, Source, Stage, Stages, Wait};

use crate::village::Village;

fn stages(village: &mut Village, index: usize) -> Stages {
    village.with(index, |peer, _| peer.stages().clone())
}

fn reasons(village: &mut Village, index: usize) -> Vec<Wait> {
    let waits = stages(village, index).waits.into_values().flat_map(|it| it.into_keys());
    Vec::from_iter(BTreeSet::from_iter(waits.filter(|&it| it != Wait::Nothing)))
}

#[test]
fn a_healthy_round_passes_its_stages_in_order_and_waits_for_nothing() {
    use Stage::*;
    for (seed, takes_two_votes) in (0..4).map(|it| (it, true)).chain([(0, false)]) {
        let mut village = Village::on_strong_lines(66, seed, |_| {});
        village.forger = Some(Box::new(move |_, _, frame| {
            if let Frame::Message(Message::Hold(holds)) = frame {
                *holds &= !takes_two_votes;
            }
        }));
        village.settle();
        village.run(3.0);
        let hub = (0..66).find(|&it| village.with(it, |peer, _| peer.collects())).unwrap();
        assert!(village.accepts(hub, "timed"));
        let Stages { times_ms, waits, states, prevotes } = stages(&mut village, hub);
        let ms = |stage| *times_ms[&Role::Hub][&stage].last_key_value().unwrap().0;
        let second_vote = [Certificate, Precommit].into_iter().filter(|_| takes_two_votes);
        let steps =
            [Cutoff, Draft, Prevote].into_iter().chain(second_vote).chain([Proof, Applied, Synced]);
        let steps = Vec::from_iter(steps.map(ms));
        // The reports take one hop, and each vote takes two.
        let hops = if takes_two_votes { 5 } else { 3 };
        assert!(steps.is_sorted() && ms(Cutoff) + 20 * hops < ms(Synced), "{steps:?}");
        assert!(ms(CallToAnswer).abs_diff(ms(CallToRoundEnd) + ms(Synced)) < 20, "{times_ms:?}");
        assert_eq!(Vec::from_iter(waits[&Role::Hub].keys()), [&Wait::Nothing]);
        assert!(prevotes[&Source::Draft] > 0 && prevotes.keys().all(|&it| it <= Source::Ride));
        assert!(states[&RoundState::Prevoted] > 0 && !states.contains_key(&RoundState::Choosing));
    }
}

#[test]
fn a_slow_round_names_the_disk_or_the_set_that_it_waited_for() {
    let mut village = Village::of(7);
    let until = village.now.0 + 900_000;
    village.houses[1].is_frozen = true;
    village.censor = Some(Box::new(move |now, to, datagram| {
        let mut frames = Frame::parse(datagram).flatten();
        to == 2 && now.0 < until && frames.any(|it| matches!(it, Frame::Ball(..)))
    }));
    let before = [1, 2, 3].map(|it| reasons(&mut village, it));
    village.publish(0, "slow for two").unwrap();
    village.run(0.9);
    village.houses[1].is_frozen = false;
    village.run(2.0);
    assert_eq!(before, [[], [], []]);
    let after = [1, 2, 3].map(|it| reasons(&mut village, it));
    assert_eq!(after, [vec![Wait::Disk], vec![Wait::Set], vec![]]);
}
