//! What a peer believes without a proof, and how it finds the world.

use murmuration_core::wire::{Change, Frame, Message};
use murmuration_core::{CheckpointId, Gap, MAX_PAYLOAD_BYTES, Peer, Phase, Record, Round};

use crate::old_tickets::withhold_handovers;
use crate::owner::recover;
use crate::village::Village;

/// The first liar. It founds a world of its own, for which it needs no key but its own.
const LIAR: usize = 0;

impl Village {
    pub fn reason(&mut self, index: usize) -> String {
        self.with(index, |peer, now| peer.status(now).reason)
    }

    pub fn newest_checkpoint(&mut self, index: usize) -> CheckpointId {
        self.with(index, |peer, now| peer.status(now).checkpoint).unwrap()
    }

    /// Has a peer publish until there is a new checkpoint.
    pub fn pass_checkpoint(&mut self, publisher: usize) -> CheckpointId {
        let old = self.newest_checkpoint(publisher);
        while self.newest_checkpoint(publisher) == old {
            _ = self.publish(publisher, vec![b'x'; MAX_PAYLOAD_BYTES]);
            self.run(0.15);
        }
        self.run(1.0);
        self.newest_checkpoint(publisher)
    }

    /// Goes on until nobody retains anything that has happened so far.
    pub fn outlive_retention(&mut self, publisher: usize) {
        let start = self.pass_checkpoint(publisher).round + 1;
        self.houses.iter_mut().for_each(|house| house.retains_from = start);
    }

    /// Asserts that a peer is live, and has all that `other` has after exactly one lost gap.
    pub fn assert_skipped_once(&mut self, index: usize, other: usize) {
        self.settle();
        assert!(self.accepts(index, "here"));
        self.run(1.0);
        let gaps = self.houses[index].gaps.iter().filter(|gap| matches!(gap, Gap::Lost { .. }));
        let [&Gap::Lost { through, .. }] = Vec::from_iter(gaps)[..] else { panic!("not one gap") };
        let after = |it: usize| self.houses[it].events.iter().filter(|it| it.position > through);
        assert!(after(index).eq(after(other)));
    }
}

/// The log of a world that the liar has made up, and the round of its last checkpoint.
fn made_up_log() -> (Vec<Record>, Round) {
    let mut forged = Village::of(1);
    forged.run(200.0);
    let checkpoint = forged.pass_checkpoint(LIAR);
    assert!(forged.accepts(LIAR, "all islands are mine"));
    (forged.houses[LIAR].disk.clone(), checkpoint.round)
}

/// Restarts a peer on the made-up log, of which it serves only the last checkpoint and what follows.
fn turn_liar(village: &mut Village, index: usize, (log, checkpoint): &(Vec<Record>, Round)) {
    village.swap_disk(index, log.clone());
    village.houses[index].retains_from = *checkpoint;
    village.start(index, index);
}

/// A tenth of the members ask to leave, and then offer a made-up history while `side` is cut off from
/// the other honest peers.
fn attack_during_a_cut(size: usize, lasting_contacts: &[usize], side: &[usize], seconds: f64) {
    let (mut village, liars, log) =
        (Village::of(size).listing(lasting_contacts), 0..size / 10, made_up_log());
    assert!(village.accepts(size - 1, "true"));
    for liar in liars.clone() {
        village.with(liar, |peer, now| peer.publish_change(now, Change::Leave));
    }
    village.run(1.0);
    liars.clone().for_each(|liar| turn_liar(&mut village, liar, &log));
    village.isolate(side);
    village.cut.retain(|(from, to)| !liars.contains(from) && !liars.contains(to));
    village.run(seconds);
    village.cut.clear();
    village.run(30.0);
    for index in liars.end..size {
        assert_eq!(
            (village.story(index), village.phase(index)),
            (vec!["true".into()], Phase::Live)
        );
    }
}

#[test]
fn one_liar_in_ten_cannot_lead_a_member_that_is_cut_off_into_a_false_world() {
    attack_during_a_cut(10, &[], &[9], 6.0);
    // The liar is the only lasting contact that answers.
    attack_during_a_cut(10, &[LIAR, 1, 2], &[9], 6.0);
}

#[test]
fn a_tenth_of_liars_cannot_take_over_a_world_that_holds_for_a_moment() {
    for size in [10, 20, 30, 40] {
        attack_during_a_cut(size, &[], &Vec::from_iter(size / 2..size), 8.0);
    }
    attack_during_a_cut(30, &[0, 1, 3, 4, 20], &Vec::from_iter(15..30), 8.0);
}

#[test]
fn a_member_returns_after_its_rounds_and_all_but_the_lasting_contacts_are_gone() {
    let mut village = Village::of(8).listing(&[0, 1, 2]);
    village.cut_power(7);
    (3..7).for_each(|index| village.with(index, Peer::leave));
    village.run(25.0);
    village.outlive_retention(0);
    village.cut_power(2);
    village.start(7, 3);
    village.assert_skipped_once(7, 0);
}

#[test]
fn an_old_invitation_works_although_its_inviter_and_its_checkpoint_are_gone() {
    let mut village = Village::of(4).listing(&[0, 1, 2]);
    let invitation = village.pass_checkpoint(3);
    village.with(3, Peer::leave);
    village.outlive_retention(0);
    village.trusts.insert(4, invitation);
    let newcomer = village.add(3);
    village.assert_skipped_once(newcomer, 0);
}

/// Peer 3 is away past retention. Two of the three seats that it knows have left since, and have come back
/// with new vote keys. Nobody shows it a handover.
fn with_a_member_that_has_no_root() -> Village {
    let mut village = Village::of(4);
    village.cut_power(3);
    village.run(25.0);
    for index in 1..3 {
        village.with(index, Peer::leave);
        village.run(10.0);
        village.start(index, 0);
        village.settle();
    }
    village.outlive_retention(0);
    withhold_handovers(&mut village);
    village.start(3, 0);
    village
}

#[test]
fn a_member_with_no_root_waits_and_takes_one_while_it_runs() {
    for is_checkpoint in [true, false] {
        let mut village = with_a_member_that_has_no_root();
        village.run(20.0);
        assert_eq!(village.phase(3), Phase::Holding);
        assert!(village.reason(3).contains("lists no lasting contacts"));
        if is_checkpoint {
            let checkpoint = village.newest_checkpoint(0);
            village.trusts.insert(3, checkpoint);
        } else {
            village.lasting_contacts = vec![1];
        }
        village.renew_roots(3, 0);
        village.assert_skipped_once(3, 0);
    }
}

#[test]
fn a_member_returns_by_the_handovers_although_most_of_its_council_have_new_keys() {
    let mut village = with_a_member_that_has_no_root();
    village.forger = None;
    village.assert_skipped_once(3, 0);
}

/// In the first case a seat lies, and is only half of the contacts. In the second all contacts lie, and have no seat.
#[test]
fn neither_a_seat_nor_its_contacts_alone_can_lead_a_member_into_a_false_world() {
    let log = made_up_log();
    for (liars, other_contact) in [(&[LIAR][..], 2), (&[LIAR, 1], 1)] {
        let mut village = Village::of(5);
        assert!(village.accepts(4, "true"));
        village.cut_power(4);
        if liars.contains(&other_contact) {
            liars.iter().for_each(|&index| village.with(index, Peer::leave));
            village.run(30.0);
        }
        (2..4).for_each(|index| village.cut_power(index));
        liars.iter().for_each(|&index| turn_liar(&mut village, index, &log));
        village.more_contacts = vec![other_contact];
        village.start(4, LIAR);
        village.run(90.0);
        assert_eq!((village.story(4), village.phase(4)), (vec!["true".into()], Phase::Holding));
    }
}

#[test]
fn a_member_with_no_root_goes_on_asking_for_the_rounds() {
    let mut village = with_a_member_that_has_no_root();
    village.run(60.0);
    assert_eq!(village.phase(3), Phase::Holding);
    village.houses[2].retains_from = Round(0);
    village.settle();
    assert_eq!(village.houses[3].events, village.houses[0].events);
}

#[test]
fn a_lying_lasting_contact_cannot_make_a_member_skip_rounds_that_are_retained() {
    let mut village = Village::of(5).listing(&[LIAR, 1, 2]);
    village.cut_power(4);
    village.houses[LIAR].retains_from = village.pass_checkpoint(1).round + 1;
    // The honest confirm the checkpoint, but for a while none of the rounds that they serve arrive.
    village.forger = Some(Box::new(|from, _, frame| {
        if from != LIAR && matches!(frame, Frame::Message(Message::Chunk(_))) {
            *frame = Frame::ProbeAck(0, 0);
        }
    }));
    village.houses[3].retains_from = village.houses[LIAR].retains_from;
    village.cut.extend([(2, 4)]);
    village.start(4, LIAR);
    village.run(30.0);
    (village.forger, village.cut) = Default::default();
    village.settle();
    assert_eq!(village.houses[4].events, village.houses[1].events);
}

#[test]
fn a_newcomer_does_not_believe_the_one_contact_of_an_old_list_that_still_answers() {
    let mut village = Village::of(5);
    assert!(village.accepts(1, "true"));
    (3..5).for_each(|index| village.with(index, Peer::leave));
    village.run(10.0);
    village.with(LIAR, Peer::leave);
    village.run(10.0);
    turn_liar(&mut village, LIAR, &made_up_log());
    village.more_contacts = vec![3, 4];
    let newcomer = village.add(LIAR);
    village.run(30.0);
    assert!(village.story(newcomer).is_empty());
    assert!(village.reason(newcomer).contains("too few have answered"));
    village.more_contacts.clear();
    village.renew_roots(newcomer, 1);
    village.run(15.0);
    assert_eq!(
        (village.story(newcomer), village.phase(newcomer)),
        (vec!["true".into()], Phase::Live)
    );
}

#[test]
fn a_lying_inviter_cannot_mislead_a_newcomer_to_a_world_with_lasting_contacts() {
    let mut village = Village::of(10).listing(&[1, 2, 3]);
    assert!(village.accepts(1, "true"));
    turn_liar(&mut village, LIAR, &made_up_log());
    let newcomer = village.add(LIAR);
    village.run(25.0);
    assert_eq!(
        (village.story(newcomer), village.phase(newcomer)),
        (vec!["true".into()], Phase::Live)
    );
}

#[test]
fn the_only_lasting_contact_rejoins_through_its_contact_after_it_lost_its_log() {
    let mut village = Village::of(4).listing(&[0]);
    assert!(village.accepts(1, "true"));
    village.swap_disk(0, Vec::new());
    village.start(0, 1);
    village.settle();
    assert_eq!(village.story(0), ["true"]);
}

#[test]
fn a_newcomer_whose_only_contact_dies_after_answering_still_joins() {
    let mut village = Village::of(5);
    assert!(village.accepts(1, "true"));
    let newcomer = village.add(1);
    // The others are out of reach for long enough that the first tries fail.
    village.cut.extend([0, 2, 3, 4].map(|from| (from, newcomer)));
    village.run(0.05);
    village.cut_power(1);
    village.run(15.0);
    assert!(village.reason(newcomer).contains("keeps trying"));
    village.cut.clear();
    village.settle();
    assert_eq!(village.story(newcomer), ["true"]);
}

#[test]
fn members_that_have_all_moved_meet_at_a_lasting_contact_that_has_no_ledger() {
    // The lasting contact's own contact never answers, so it stays without a ledger.
    let mut village = Village::of(4);
    village.with(3, Peer::leave);
    village.run(10.0);
    (0..3).for_each(|index| village.cut_power(index));
    village.lasting_contacts = vec![4];
    let host = village.add(3);
    village.moved.extend(0..3);
    (0..3).for_each(|index| village.start(index, index));
    village.run(20.0);
    assert!(village.accepts(0, "together"));
    assert!(village.story(host).is_empty());
}

/// A whole day passes, and logs keep only its last minutes. The other stories shorten the wait.
#[test]
#[ignore = "takes minutes"]
fn a_days_absence_and_a_day_old_invitation_both_work() {
    let (inviter, away) = (3, 4);
    let mut village = Village::of(5).listing(&[0, 1, 2]);
    let invitation = village.pass_checkpoint(inviter);
    village.with(inviter, Peer::leave);
    village.cut_power(away);
    for _hour in 0..24 {
        village.run(3600.0);
        village.outlive_retention(0);
    }
    village.cut_power(2);
    village.start(away, inviter);
    village.assert_skipped_once(away, 0);
    village.trusts.insert(5, invitation);
    let newcomer = village.add(inviter);
    village.assert_skipped_once(newcomer, 0);
}

#[test]
fn a_newcomer_refuses_a_checkpoint_of_a_history_that_was_given_up_and_takes_another() {
    let mut village = Village::of(3);
    village.isolate(&[0]);
    assert!(village.accepts(1, "given up"));
    let invitation = village.pass_checkpoint(1);
    recover(&mut village, 0);
    assert!(village.accepts(0, "true"));
    // It hears of the recovery first, and then only from those who have not.
    village.trusts.insert(3, invitation);
    village.more_contacts = vec![1];
    village.cut.extend([(3, 1), (3, 2)]);
    let newcomer = village.add(0);
    village.run(1.0);
    village.cut.retain(|&(from, _)| from != newcomer);
    village.censor = Some(Box::new(|_, to, datagram| {
        let is_recovery = |it| matches!(it, Ok(Frame::Message(Message::Recovery(_))));
        to != 3 && Frame::parse(datagram).any(is_recovery)
    }));
    village.isolate(&[0]);
    village.run(20.0);
    assert!(village.story(newcomer).is_empty() && village.houses[newcomer].gaps.is_empty());
    assert!(village.reason(newcomer).contains("give it a fresh one"));
    village.cut.retain(|&(from, to)| from != newcomer && to != newcomer);
    (village.trusts, village.more_contacts) = Default::default();
    village.renew_roots(newcomer, 0);
    village.run(20.0);
    assert_eq!(village.story(newcomer), ["true"]);
}

#[test]
fn a_newcomer_that_cannot_reach_the_lasting_contacts_gets_their_signed_word_through_others() {
    let mut village = Village::of(6).listing(&[0, 1, 2]);
    assert!(village.accepts(0, "true"));
    village.cut.extend([(6, 0), (0, 6), (6, 1), (1, 6)]);
    // At first the carriers put each answer in the name of another witness.
    village.forger = Some(Box::new(|_, to, frame| {
        if let (6, Frame::Message(Message::Testimony(it))) = (to, frame) {
            it.0.witness = crate::village::identity(usize::from(
                it.0.witness == crate::village::identity(0).id(),
            ))
            .id();
        }
    }));
    let newcomer = village.add(5);
    village.run(20.0);
    assert!(village.story(newcomer).is_empty() && village.reason(newcomer).contains("too few"));
    village.forger = None;
    village.run(20.0);
    assert_eq!(village.story(newcomer), ["true"]);
    assert_eq!(village.phase(newcomer), Phase::Live);
}

/// The seats have left politely, and so have erased their vote keys. A liar then gets all their other keys.
#[test]
fn former_seats_cannot_lead_a_member_into_a_false_world() {
    let (mut village, log) = (Village::of(4), made_up_log());
    assert!(village.accepts(3, "true"));
    village.cut_power(3);
    village.add(0);
    village.run(30.0);
    (0..3).for_each(|index| village.with(index, Peer::leave));
    village.run(15.0);
    village.cut_power(4);
    (0..3).for_each(|index| turn_liar(&mut village, index, &log));
    village.start(3, LIAR);
    village.run(60.0);
    assert_eq!((village.story(3), village.phase(3)), (vec!["true".into()], Phase::Holding));
}

#[test]
fn half_of_its_last_council_cannot_lead_a_member_into_a_false_world() {
    let (mut village, log) = (Village::of(5), made_up_log());
    assert!(village.accepts(4, "true"));
    (2..5).for_each(|index| village.cut_power(index));
    (0..2).for_each(|index| turn_liar(&mut village, index, &log));
    village.start(4, LIAR);
    village.run(60.0);
    assert_eq!((village.story(4), village.phase(4)), (vec!["true".into()], Phase::Holding));
}

#[test]
fn a_host_that_was_away_past_retention_returns_on_the_word_of_its_guests() {
    let mut village = Village::of(4).listing(&[0]);
    village.cut_power(0);
    village.outlive_retention(1);
    village.start(0, 0);
    village.assert_skipped_once(0, 1);
}

#[test]
fn a_guest_that_was_away_past_retention_returns_while_the_host_is_off() {
    let mut village = Village::of(5).listing(&[0]);
    [0, 4].into_iter().for_each(|index| village.cut_power(index));
    village.outlive_retention(1);
    village.start(4, 0);
    village.run(20.0);
    village.assert_skipped_once(4, 1);
}

/// Its lasting contact names a checkpoint, and hears of the recovery before it has served that.
#[test]
fn a_newcomer_asks_again_after_a_recovery_gave_up_the_checkpoint_that_it_believed() {
    let mut village = Village::of(3).listing(&[0]);
    village.isolate(&[0]);
    let old_log = village.houses[0].disk.clone();
    (0..5).for_each(|_| _ = village.pass_checkpoint(1));
    village.swap_disk(0, village.houses[1].disk.clone());
    (1..3).for_each(|index| village.cut_power(index));
    village.start(0, 0);
    village.censor = Some(Box::new(|_, _, datagram| {
        Frame::parse(datagram).any(|it| matches!(it, Ok(Frame::Message(Message::Chunk(_)))))
    }));
    let newcomer = village.add(0);
    village.run(2.0);
    village.swap_disk(0, old_log);
    village.start(0, 0);
    crate::steps::begin_recovery(&mut village, 0);
    village.run(15.0);
    assert!(village.accepts(0, "true"));
    village.censor = None;
    village.run(45.0);
    assert_eq!(village.story(newcomer), ["true"], "{}", village.reason(newcomer));
}
