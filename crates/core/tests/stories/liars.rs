//! History is believed on proof, never on a contact's word.

use murmuration_core::wire::{Chunk, Frame, Message, Object};
use murmuration_core::{Founding, Gap, MAX_PAYLOAD_BYTES, Phase, Record, Round};

use crate::village::Village;

const SIZE: usize = 12;
const LIAR: usize = 0;

/// The disk of a longer history that the liar has made up, with keys of its own for every seat.
pub fn counterfeit_disk() -> Vec<Record> {
    let mut forged = Village::with_settings(SIZE, |it| it.counterfeit = true);
    for _ in 0..100 {
        forged.publish(LIAR, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        forged.run(0.3);
    }
    forged.houses[LIAR].disk.clone()
}

/// The power fails everywhere when only its publisher has sealed an event. The peers come back one by
/// one, each with the liar for its contact. The liar serves no round before `retains_from`.
fn return_through_a_liar(seconds_apart: f64, retains_from: Round) {
    let (mut village, publisher) = (Village::of(SIZE), SIZE - 1);
    village.censor = Some(Box::new(move |_, to, datagram| {
        to != publisher && crate::council::carries_precommits(datagram)
    }));
    assert!(village.accepts(publisher, "accepted"));
    village.censor = None;
    (0..SIZE).for_each(|index| village.cut_power(index));
    assert!(village.story(1).is_empty());

    village.swap_disk(LIAR, counterfeit_disk());
    village.houses[LIAR].retains_from = retains_from;
    for index in 0..SIZE {
        village.start(index, LIAR);
        village.run(seconds_apart);
    }
    village.run(40.0);
    assert!(village.accepts(1, "other"));
    village.run(2.0);
    village.assert_one_world(1..SIZE);
    assert!((1..SIZE).all(|index| village.story(index) == ["accepted", "other"]));
}

#[test]
fn a_lying_contact_cannot_erase_an_accepted_event() {
    return_through_a_liar(2.0, Round(0));
}

#[test]
fn a_lying_contact_cannot_stop_the_honest_as_diverged() {
    return_through_a_liar(0.0, Round(0));
}

#[test]
fn a_lying_contact_cannot_make_a_member_skip_to_a_checkpoint_of_its_own() {
    return_through_a_liar(20.0, Round(300));
}

#[test]
fn a_newcomer_that_was_given_a_checkpoint_believes_no_other_start() {
    let mut village = Village::of(SIZE);
    assert!(village.accepts(1, "the true world"));
    let checkpoint = village.with(1, |peer, now| peer.status(now).checkpoint).unwrap();
    village.swap_disk(LIAR, counterfeit_disk());
    village.start(LIAR, LIAR);
    village.trusts.insert(SIZE, checkpoint.to_string().parse().unwrap());
    let newcomer = village.add(LIAR);
    village.run(20.0);
    assert!(village.story(newcomer).iter().all(|payload| payload == "the true world"));

    village.cut_power(newcomer);
    village.start(newcomer, 1);
    village.run(10.0);
    assert_eq!(village.story(newcomer), ["the true world"]);
}

/// What a newcomer delivers whose only contact is the liar, and whose world file names `founding`, or
/// else the true one.
fn story_from_the_liar_alone(founding: Option<Founding>) -> Vec<String> {
    let mut village = Village::of(SIZE);
    let founding = founding.or(village.with(1, |peer, _| peer.founding())).unwrap();
    village.swap_disk(LIAR, counterfeit_disk());
    village.start(LIAR, LIAR);
    let newcomer = village.add(LIAR);
    village.with(newcomer, |peer, _| peer.expect_founding(founding, None));
    village.cut.extend((1..SIZE).map(|from| (from, newcomer)));
    village.run(20.0);
    village.story(newcomer)
}

#[test]
fn a_newcomer_starts_from_no_checkpoint_of_another_founding() {
    assert!(story_from_the_liar_alone(Some(Founding([7; 16]))).is_empty());
}

#[test]
fn a_newcomers_only_contact_cannot_give_it_a_history_under_another_name() {
    assert!(story_from_the_liar_alone(None).is_empty(), "it delivers a made-up history");
}

#[test]
fn a_member_whose_world_has_all_changed_and_shows_no_handovers_asks_for_a_checkpoint() {
    let mut village = Village::of(3);
    village.cut_power(2);
    let newcomer = village.add(0);
    village.run(25.0);
    (0..2).for_each(|index| village.with(index, |peer, now| peer.leave(now)));
    for _ in 0..150 {
        _ = village.publish(newcomer, vec![b'x'; MAX_PAYLOAD_BYTES]);
        village.run(0.3);
    }
    village.houses[newcomer].retains_from = Round(300);
    crate::old_tickets::withhold_handovers(&mut village);
    village.start(2, newcomer);
    village.run(30.0);
    let status = village.with(2, |peer, now| peer.status(now));
    assert!(status.phase == Phase::Holding && status.reason.contains("checkpoint"), "{status:?}");

    let checkpoint = village.with(newcomer, |peer, now| peer.status(now).checkpoint).unwrap();
    village.trusts.insert(2, checkpoint);
    village.cut_power(2);
    village.start(2, newcomer);
    village.settle();
    assert!(village.houses[2].gaps.iter().any(|gap| matches!(gap, Gap::Lost { .. })));
}

/// Publishes enough for a second checkpoint. Every peer still retains it all.
fn pass_a_checkpoint(village: &mut Village) {
    for _ in 0..100 {
        village.publish(1, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        village.run(0.3);
    }
    village.run(2.0);
}

/// Has the liar name its newest checkpoint and no other peer, and deny that it has earlier rounds.
fn urge_the_newest_checkpoint(village: &mut Village) {
    let start = village.with(LIAR, |peer, now| peer.status(now).checkpoint).unwrap();
    assert!(start.round > Round(0));
    village.houses[LIAR].retains_from = start.round + 1;
    village.forger = Some(Box::new(move |from, _, frame| match (from, frame) {
        (LIAR, Frame::Message(Message::Bootstrap(info))) => info.peers.clear(),
        (LIAR, Frame::Message(Message::Checkpoint(_, named))) => *named = start,
        _ => {}
    }));
}

/// Loses all that honest peers send to one peer for a while.
fn hear_only_the_liar(village: &mut Village, index: usize, seconds: f64) {
    village.cut.extend((0..SIZE).filter(|&from| from != LIAR).map(|from| (from, index)));
    village.run(seconds);
    village.cut.clear();
}

/// Starts a newcomer with three honest contacts and the liar, who answers first.
fn join_with_the_liar_nearest(village: &mut Village) -> usize {
    village.more_contacts = vec![1, 2, 3];
    let newcomer = village.add(LIAR);
    hear_only_the_liar(village, newcomer, 0.05);
    village.run(20.0);
    newcomer
}

fn assert_nothing_lost(village: &Village, index: usize) {
    let house = &village.houses[index];
    assert_eq!(house.gaps.iter().find(|gap| matches!(gap, Gap::Lost { .. })), None);
    assert!(house.events == village.houses[1].events);
}

#[test]
fn one_contact_cannot_outvote_three_by_naming_a_checkpoint_past_their_heads() {
    let mut village = Village::of(SIZE);
    assert!(village.accepts(1, "the true world"));
    village.swap_disk(LIAR, counterfeit_disk());
    village.start(LIAR, LIAR);
    urge_the_newest_checkpoint(&mut village);
    let newcomer = join_with_the_liar_nearest(&mut village);
    assert_nothing_lost(&village, newcomer);
}

#[test]
fn one_contact_cannot_make_a_newcomer_start_later_than_the_others_would() {
    let mut village = Village::of(SIZE);
    pass_a_checkpoint(&mut village);
    urge_the_newest_checkpoint(&mut village);
    let newcomer = join_with_the_liar_nearest(&mut village);
    assert_nothing_lost(&village, newcomer);
}

#[test]
fn a_liar_cannot_make_a_member_skip_rounds_that_the_others_retain() {
    for seconds_alone in [2.0, 3.0, 4.0] {
        let (mut village, member) = (Village::of(SIZE), SIZE - 1);
        village.cut_power(member);
        pass_a_checkpoint(&mut village);
        urge_the_newest_checkpoint(&mut village);
        village.start(member, LIAR);
        hear_only_the_liar(&mut village, member, seconds_alone);
        village.run(20.0);
        assert_nothing_lost(&village, member);
    }
}

#[test]
fn one_false_outline_does_not_make_a_newcomer_give_up_its_checkpoint() {
    let mut village = Village::of(SIZE);
    pass_a_checkpoint(&mut village);
    // Whoever is asked first is the liar.
    let mut liar = None;
    village.forger = Some(Box::new(move |from, _, frame| {
        if let Frame::Message(Message::Chunk(chunk)) = frame
            && let Chunk { object: Object::Checkpoint(_, 0), bytes, version, .. } = chunk
            && *liar.get_or_insert(from) == from
        {
            *bytes = vec![7; bytes.len()].into();
            *version = *blake3::hash(bytes).as_bytes().first_chunk().unwrap();
        }
    }));
    let newcomer = village.add(1);
    village.run(20.0);
    assert_nothing_lost(&village, newcomer);
}

#[test]
fn a_server_cannot_put_events_in_a_members_mouth() {
    let mut village = Village::of(SIZE);
    // The liar forges only what fits one datagram, so the event must not be served with the joins.
    village.run(10.0);
    assert!(village.accepts(1, "I keep my gold"));
    village.run(10.0);
    // Every server lies, with the round's true proof, until the newcomer has caught one.
    let reword = |village: &mut Village, old: &[u8; 6], new: &[u8; 6]| {
        let records = village.houses[..SIZE].iter_mut().flat_map(|house| &mut house.disk);
        for record in records.filter(|it| matches!(it, Record::Block(_))) {
            let mut bytes = Vec::new();
            record.encode(&mut bytes);
            if let Some(at) = bytes.windows(6).position(|it| it == old) {
                bytes[at..at + 6].copy_from_slice(new);
                *record = Record::decode(&bytes).unwrap();
            }
        }
    };
    reword(&mut village, b"I keep", b"I give");
    let newcomer = village.add(1);
    (0..1000).find(|_| {
        village.run(0.01);
        village.with(newcomer, |peer, now| peer.status(now).counters.dropped_forged) > 0
    });
    reword(&mut village, b"I give", b"I keep");
    village.run(20.0);
    assert_eq!(village.story(newcomer), ["I keep my gold"]);
    assert!(village.with(newcomer, |peer, now| peer.status(now).counters.dropped_forged) > 0);
}
