//! One honest peer within reach, and a ticket or a log of any age.

use murmuration_core::wire::{Frame, Message, Object};
use murmuration_core::{Peer, Phase, Record, Round};

use crate::steps::{HOST, assert_gets_on, lost_gaps, pass_checkpoint, recover, status};
use crate::village::{Village, identity};

/// Gives `holder` the checkpoint and the mark of a ticket that `issuer` makes now.
pub fn issue_ticket(village: &mut Village, issuer: usize, holder: usize) {
    let (checkpoint, mark) =
        village.with(issuer, |peer, _| (peer.newcomers_checkpoint(Round(0)), peer.present_mark()));
    village.trusts.insert(holder, checkpoint.unwrap());
    village.marks.insert(holder, mark.unwrap());
}

/// Has nobody show any handover, as after trustees have failed to sign one.
pub fn withhold_handovers(village: &mut Village) {
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Chunk(it)) = frame
            && matches!(it.object, Object::Handovers(_))
        {
            *frame = Frame::Message(Message::Missing(it.object));
        }
    }));
}

fn leave(village: &mut Village, leavers: impl IntoIterator<Item = usize>) {
    leavers.into_iter().for_each(|index| village.with(index, Peer::leave));
    village.run(15.0);
}

fn join(village: &mut Village, count: usize, via: usize) {
    (0..count).for_each(|_| _ = village.add(via));
    village.settle();
}

/// A follower, which is all that is left of the first five members.
const SURVIVOR: usize = 3;
const AWAY: usize = 4;
const HOLDER: usize = 8;

/// Every voter has been replaced since the ticket was issued, and nobody retains a round from then.
fn much_later() -> Village {
    let mut village = Village::with_settings(5, |it| _ = it.followers.insert(SURVIVOR));
    issue_ticket(&mut village, 1, HOLDER);
    village.cut_power(AWAY);
    join(&mut village, 3, HOST);
    leave(&mut village, 0..3);
    village.outlive_retention(5);
    village.run(5.0);
    village
}

fn use_the_ticket(village: &mut Village) {
    village.more_contacts = vec![HOST, 2, SURVIVOR];
    assert_eq!(village.add(1), HOLDER);
}

#[test]
fn a_ticket_works_while_one_peer_that_it_names_runs_even_if_the_lasting_contacts_are_gone() {
    // Those that the owner has listed first have their minute, even if they have signed that they left.
    for (lasting_contacts, wait) in [(vec![], 0.0), (vec![HOST], 0.0), (vec![0, 1, 2], 60.0)] {
        let mut village = much_later();
        village.kill(SURVIVOR);
        village.start(SURVIVOR, 5);
        village.lasting_contacts = lasting_contacts;
        use_the_ticket(&mut village);
        village.cut.extend((5..8).map(|it| (it, HOLDER)));
        village.run(wait);
        assert_eq!(lost_gaps(&village, HOLDER).len(), 0);
        village.run(10.0);
        assert_eq!(lost_gaps(&village, HOLDER).len(), 1);
        village.cut.clear();
        village.assert_skipped_once(HOLDER, 5);
    }
}

/// Liars can evict whom they like in a history that they make up.
#[test]
fn lasting_contacts_have_their_minute_however_they_went() {
    for (leavers, came_back) in [(0, false), (1, false), (3, true)] {
        let mut village = Village::with_settings(4, |it| _ = it.followers.insert(SURVIVOR));
        issue_ticket(&mut village, 1, HOLDER);
        join(&mut village, 4, HOST);
        leave(&mut village, 0..leavers);
        (0..leavers).filter(|_| came_back).for_each(|index| village.start(index, 5));
        for index in (0..3).filter(|&it| came_back || it >= leavers) {
            village.run(30.0);
            village.cut_power(index);
        }
        village.run(30.0);
        village.outlive_retention(5);
        village.lasting_contacts = vec![0, 1, 2];
        use_the_ticket(&mut village);
        village.run(55.0);
        assert_eq!(lost_gaps(&village, HOLDER).len(), 0, "{leavers} left");
        village.run(15.0);
        assert_eq!(lost_gaps(&village, HOLDER).len(), 1, "{leavers} left");
    }
}

#[test]
fn a_member_gets_back_alone_through_the_one_peer_of_its_old_roster_that_is_left() {
    let mut village = much_later();
    village.start(AWAY, AWAY);
    village.assert_skipped_once(AWAY, 5);
}

#[test]
fn a_member_that_has_skipped_can_show_the_handovers_of_its_absence() {
    let mut village = much_later();
    issue_ticket(&mut village, 5, AWAY);
    let newest = status(&mut village, 5).checkpoint.unwrap();
    village.trusts.insert(AWAY, newest);
    village.start(AWAY, 5);
    village.assert_skipped_once(AWAY, 5);
    village.more_contacts = vec![AWAY];
    village.add(1);
    village.cut.extend([3, 5, 6, 7].map(|it| (it, HOLDER)));
    village.run(10.0);
    assert_eq!(lost_gaps(&village, HOLDER).len(), 1);
}

/// As after most trustees have vanished at once.
#[test]
#[should_panic(expected = "give it a fresh one")]
fn known_issue_a_ticket_works_although_nobody_has_the_handovers() {
    let mut village = much_later();
    withhold_handovers(&mut village);
    use_the_ticket(&mut village);
    assert_gets_on(&mut village, HOLDER, 5, 60.0);
}

#[test]
fn past_the_period_of_trust_a_ticket_needs_a_second_peer() {
    let mut village = much_later();
    village.is_expired = true;
    use_the_ticket(&mut village);
    village.run(40.0);
    assert_eq!(village.phase(HOLDER), Phase::Joining);
    village.more_contacts.push(5);
    village.renew_roots(HOLDER, 1);
    village.assert_skipped_once(HOLDER, 5);
}

#[test]
fn a_contact_that_objects_with_no_proof_only_delays_a_ticket() {
    let mut village = much_later();
    let world = village.world.id();
    village.forger = Some(Box::new(move |from, _, frame| match frame {
        Frame::Message(Message::Checkpoint(_, named)) if from == 6 => named.hash[0] ^= 1,
        Frame::Message(Message::Mark(answer)) if from == 6 => {
            (answer.mark.hash, answer.settled) = ([0; 32], Some(Round(1 << 30)));
            answer.signature = identity(from).sign(&answer.statement(&world));
        }
        _ => {}
    }));
    village.more_contacts = vec![HOST, 6, SURVIVOR];
    village.add(1);
    village.assert_skipped_once(HOLDER, 5);
}

#[test]
fn a_ticket_outlasts_a_recovery_that_left_out_most_trustees() {
    let mut village = Village::of(4);
    issue_ticket(&mut village, 1, 4);
    (0..3).for_each(|index| village.cut_power(index));
    village.run(10.0);
    recover(&mut village, 3);
    village.outlive_retention(3);
    village.more_contacts = vec![0, 2, 3];
    village.add(1);
    village.assert_skipped_once(4, 3);
}

/// Both of the ticket's trustees sign a second way, and are two of its contacts. The issuer is gone.
fn with_two_ways() -> Village {
    let mut village = Village::with_settings(4, |it| it.followers.extend([2, 3]));
    issue_ticket(&mut village, 2, 7);
    let old: [Vec<Record>; 2] = [0, 1].map(|index| village.houses[index].disk.clone());
    village.cut_power(2);
    join(&mut village, 3, HOST);
    village.isolate(&[0, 1]);
    for (index, disk) in old.into_iter().enumerate() {
        village.swap_disk(index, disk);
        village.houses[index].handovers.clear();
        village.start(index, index);
        village.with(index, |peer, _| peer.assume_first_run());
    }
    village.run(20.0);
    for (publisher, side) in [(4, 2..7), (0, 0..2)] {
        let start = pass_checkpoint(&mut village, publisher).round + 1;
        village.houses[side].iter_mut().for_each(|house| house.retains_from = start);
    }
    assert!(village.accepts(4, "true") && village.accepts(0, "made up"));
    village.run(5.0);
    village.censor = Some(Box::new(|_, to, datagram| {
        let stops = |it| matches!(it, Frame::Message(Message::Abdication(_) | Message::Proof(_)));
        to < 2 && Frame::parse(datagram).flatten().any(stops)
    }));
    village
}

#[test]
fn one_honest_contact_keeps_all_of_a_tickets_trustees_from_misleading_its_holder() {
    let mut village = with_two_ways();
    village.more_contacts = vec![0, 1, 3];
    let holder = village.add(2);
    village.cut.insert((3, holder));
    village.run(1.5);
    village.cut.remove(&(3, holder));
    village.run(90.0);
    assert_eq!((village.story(holder), lost_gaps(&village, holder)), (vec![], vec![]));
    // The issuer's word decides between the two.
    village.more_contacts = vec![0, 1, 2];
    village.renew_roots(holder, 3);
    assert_gets_on(&mut village, holder, 4, 40.0);
    assert_eq!(village.story(holder).last().unwrap(), "true");
}

/// The holder of that ticket reaches only the two liars for some time, and then the lasting contacts too.
fn with_lasting_contacts_late_by(seconds: f64) -> (Village, usize) {
    let mut village = with_two_ways();
    (village.lasting_contacts, village.more_contacts) = (vec![4, 5, 6], vec![0, 1, 8]);
    let holder = village.add(2);
    village.cut.extend((3..7).map(|index| (index, holder)));
    village.run(seconds);
    village.cut.retain(|&(_, to)| to != holder);
    village.run(40.0);
    (village, holder)
}

#[test]
fn all_of_a_tickets_trustees_do_not_mislead_its_holder_while_the_lasting_contacts_reboot() {
    let (mut village, holder) = with_lasting_contacts_late_by(50.0);
    assert_eq!(village.phase(holder), Phase::Live);
    assert_eq!(village.story(holder).last().unwrap(), "true");
}

#[test]
fn a_holder_that_was_misled_stops_once_the_lasting_contacts_are_back() {
    let (mut village, holder) = with_lasting_contacts_late_by(150.0);
    assert_eq!(village.story(holder).last().unwrap(), "made up");
    assert_eq!(village.phase(holder), Phase::Diverged);
}

#[test]
fn a_holder_that_got_in_without_the_lasting_contacts_plays_on_when_they_are_back_and_one_lies() {
    let mut village = much_later();
    village.lasting_contacts = vec![6, 7, 9];
    let world = village.world.id();
    village.forger = Some(Box::new(|from, _, frame| {
        let is_word = matches!(
            frame,
            Frame::Message(
                Message::Mark(_)
                    | Message::Checkpoint(..)
                    | Message::Testimony(_)
                    | Message::Bootstrap(_)
            )
        );
        if (6..8).contains(&from) && is_word {
            *frame = Frame::Message(Message::AskNeighbours);
        }
    }));
    use_the_ticket(&mut village);
    assert_gets_on(&mut village, HOLDER, 5, 80.0);
    village.forger = Some(Box::new(move |from, _, frame| {
        if let (6, Frame::Message(Message::Mark(answer))) = (from, frame) {
            answer.mark.hash = [0; 32];
            answer.signature = identity(from).sign(&answer.statement(&world));
        }
    }));
    village.run(70.0);
    assert!(village.accepts(HOLDER, "on we go"));
}

#[test]
fn a_ticket_outlasts_every_seat_of_a_council_that_is_drawn_by_lot() {
    let mut village = Village::with_settings(12, |it| {
        (it.world.council.seats, it.world.council.liars_percent) = (5, 0);
        it.followers.insert(SURVIVOR);
    });
    issue_ticket(&mut village, 1, 24);
    for first in [0, 4, 8] {
        join(&mut village, 4, SURVIVOR);
        (first..first + 4).filter(|&it| it != SURVIVOR).for_each(|it| leave(&mut village, [it]));
    }
    village.outlive_retention(12);
    village.more_contacts = vec![0, 2, SURVIVOR];
    let holder = village.add(1);
    village.assert_skipped_once(holder, 12);
}

#[test]
fn a_small_worlds_ticket_names_a_checkpoint_only_once_its_blank_terms_are_over() {
    let mut village = Village::of(3);
    let [older, newer] = [(); 2].map(|()| pass_checkpoint(&mut village, HOST));
    let named = |village: &mut Village, oldest| {
        village.with(HOST, |peer, _| peer.newcomers_checkpoint(oldest)).unwrap()
    };
    assert_eq!(named(&mut village, older.round), older);
    assert_eq!(named(&mut village, newer.round), newer);
    village.run(6.4);
    assert_eq!(named(&mut village, older.round), newer);
}

/// Its keys would have it start at a checkpoint that is gone, and then at each of the next in turn.
#[test]
fn a_member_that_lost_its_log_is_advised_only_what_is_retained() {
    let mut village = Village::of(3);
    for number in 0..600_u32 {
        let (payload, key) = (vec![0; 16_000].into(), number.to_be_bytes());
        _ = village.with(2, |peer, now| peer.broadcast(now, payload, Some(&key)));
        village.run(0.1);
    }
    village.swap_disk(2, Vec::new());
    village.outlive_retention(HOST);
    let oldest = village.houses[HOST].retains_from - 1;
    (0..2).for_each(|index| village.with(index, |peer, _| peer.set_oldest_checkpoint(oldest)));
    village.more_contacts = vec![1];
    village.start(2, HOST);
    village.run(1.0);
    assert_eq!(lost_gaps(&village, 2).len(), 1);
}

#[test]
fn a_ticket_works_although_its_issuer_answers_once_and_then_goes() {
    for step in 1..=6 {
        let mut village = much_later();
        village.more_contacts = vec![SURVIVOR, AWAY];
        let holder = village.add(7);
        village.run(0.1 * f64::from(step));
        village.cut_power(7);
        village.run(25.0);
        assert_eq!(village.phase(holder), Phase::Live, "step {step}: {}", village.reason(holder));
    }
}

/// A guest whose first ticket named several trustees gets in with the same log and the same friends.
#[test]
#[should_panic(expected = "the first ticket's guest waits")]
fn known_issue_a_guest_of_the_hosts_first_ticket_comes_back_through_one_old_friend() {
    for has_first_ticket in [false, true] {
        let mut village = Village::of(1).listing(&[HOST]);
        issue_ticket(&mut village, HOST, 2);
        join(&mut village, 2, HOST);
        village.run(5.0);
        if !has_first_ticket {
            issue_ticket(&mut village, HOST, 2);
        }
        leave(&mut village, [HOST, 2]);
        village.lasting_contacts.clear();
        join(&mut village, 3, 1);
        village.outlive_retention(1);
        village.lasting_contacts = vec![HOST];
        village.start(2, HOST);
        let (founding, owner) = (village.with(1, |peer, _| peer.founding()), village.world.owner);
        village.with(2, |peer, _| peer.expect_founding(founding.unwrap(), Some(owner)));
        village.run(90.0);
        let who = if has_first_ticket { "the first" } else { "a later" };
        assert!(village.phase(2) == Phase::Live, "{who} ticket's guest waits");
    }
}
