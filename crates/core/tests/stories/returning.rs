//! Peers that join or come back while an honest majority is within reach, and must get on.

use murmuration_core::wire::{Flags, Frame, Heartbeat, Message, Object};
use murmuration_core::{CheckpointId, Peer, PeerId, Phase, Record, Round, Status, may_drop};

use crate::steps::{
    BOB, HOST, STRETCH, assert_gets_on, lost_gaps, pass_checkpoint, recover, run_to, status,
};
use crate::village::Village;

// One liar against a replay.

const LIAR: usize = 1;
const VICTIM: usize = 9;
const FAR_AHEAD: Round = Round(1 << 30);

/// Ten members, whose council has signed the empty rounds that follow a checkpoint.
fn ten_past_a_checkpoint() -> Village {
    let mut village = Village::of(10).listing(&[0, 2, 3]);
    run_to(&mut village, HOST, STRETCH + 150);
    village
}

/// The liar tells the victim that it is far ahead. Asked for a checkpoint, it names an old one under a
/// later round and the victim's position, and shows the true proofs for it. It forges no signature.
fn name_an_old_checkpoint(village: &mut Village) {
    // The victim's heartbeats tell the liar its head, and so its position.
    let Status { checkpoint, position, .. } = status(village, VICTIM);
    let (old, proofs) = (checkpoint.unwrap(), |checkpoint: Round| Object::Sets(checkpoint + 96, 2));
    village.forger = Some(Box::new(move |from, to, frame| match ((from, to), &mut *frame) {
        ((LIAR, VICTIM), Frame::Heartbeat(it)) => it.head = FAR_AHEAD + 1000,
        ((LIAR, VICTIM), Frame::Message(Message::Bootstrap(it))) => {
            it.head = Some(FAR_AHEAD + 1000)
        }
        ((LIAR, VICTIM), Frame::Message(Message::Checkpoint(_, it))) => {
            *it = CheckpointId { round: FAR_AHEAD, position, ..old }
        }
        ((LIAR, VICTIM), Frame::Message(Message::Chunk(it))) if it.object == proofs(old.round) => {
            it.object = proofs(FAR_AHEAD)
        }
        ((LIAR, VICTIM), _) => *frame = Frame::ProbeAck(0, 0),
        // What the victim says is changed only so that the liar's own code answers it.
        ((VICTIM, LIAR), Frame::Heartbeat(it)) => it.flags.serving = false,
        ((VICTIM, LIAR), Frame::Message(Message::AskCheckpoint(least, _))) => *least = Round(0),
        ((VICTIM, LIAR), Frame::Message(Message::Fetch(it, ..))) if *it == proofs(FAR_AHEAD) => {
            *it = proofs(old.round)
        }
        _ => {}
    }));
}

/// Somebody publishes twice a second.
fn play(village: &mut Village, seconds: u32) {
    for _ in 0..2 * seconds {
        _ = village.publish(HOST, "a move");
        village.run(0.5);
    }
}

#[test]
fn one_liar_in_ten_cannot_keep_a_world_from_going_on_with_a_seat_that_must_replay() {
    for is_lied_to in [false, true] {
        let mut village = ten_past_a_checkpoint();
        village.isolate(&[VICTIM]);
        if is_lied_to {
            name_an_old_checkpoint(&mut village);
            village.cut.retain(|&(from, to)| from != LIAR && to != LIAR);
        }
        village.run(1.0);
        play(&mut village, 5);
        // The cut heals, three crash, and the liar casts no more votes. Six honest seats are a quorum.
        village.cut.clear();
        village.cut.extend((0..10).filter(|&to| to != VICTIM || !is_lied_to).map(|to| (LIAR, to)));
        (6..9).for_each(|index| village.cut_power(index));
        println!("with the lie: {is_lied_to}");
        assert_gets_on(&mut village, VICTIM, HOST, 600.0);
        assert!(village.accepts(HOST, "the world goes on"));
    }
}

#[test]
fn one_liar_in_ten_cannot_keep_a_restarted_member_out_for_minutes() {
    let mut village = ten_past_a_checkpoint();
    name_an_old_checkpoint(&mut village);
    village.cut_power(VICTIM);
    play(&mut village, 10);
    village.start(VICTIM, HOST);
    // The liar's answers come half a second before the others'.
    village.cut.extend((0..VICTIM).filter(|&it| it != LIAR).map(|it| (it, VICTIM)));
    village.run(0.5);
    village.cut.clear();
    assert_gets_on(&mut village, VICTIM, HOST, 180.0);
}

// Holes that retention leaves.

/// Drops every stretch between checkpoints that has no event, if the rule of retention allows that.
fn drop_stretches_without_events(village: &mut Village) {
    for house in &mut village.houses {
        let (mut checkpoints, mut parcels, mut head) = (Vec::new(), Vec::new(), Round(0));
        for record in &house.disk {
            match record {
                Record::Checkpoint(it) => checkpoints.push(it),
                Record::Block(it) => {
                    head = it.round();
                    parcels.extend((!it.is_empty()).then_some(head));
                }
                _ => {}
            }
        }
        let quiet = checkpoints.windows(2).filter(|it| {
            let next_parcel = parcels.iter().find(|&&round| round > it[1].round());
            let empty_through = next_parcel.map_or(head, |&round| round - 1);
            it[0].position() == it[1].position()
                && may_drop(it[0].round()..it[1].round(), it[1].steady_from(), empty_through)
        });
        house.holes = quiet.map(|it| it[0].round() + 1..it[1].round() + 1).collect();
    }
}

/// The host is alone from this round on.
fn bob_quits_at(round: u64) -> Village {
    let mut village = Village::of(2);
    assert!(village.accepts(BOB, "good night"));
    run_to(&mut village, HOST, round);
    village.with(BOB, Peer::leave);
    village.run(5.0);
    village
}

#[track_caller]
fn assert_bob_gets_every_event(mut village: Village) {
    drop_stretches_without_events(&mut village);
    village.start(BOB, HOST);
    assert_gets_on(&mut village, BOB, HOST, 300.0);
    assert_eq!(lost_gaps(&village, BOB), []);
    assert_eq!(village.story(BOB), village.story(HOST));
}

/// The same, where the rule of retention must have dropped something.
#[track_caller]
fn assert_bob_crosses_a_hole(mut village: Village) {
    drop_stretches_without_events(&mut village);
    assert!(!village.houses[HOST].holes.is_empty(), "the log has no hole");
    assert_bob_gets_every_event(village);
}

#[test]
fn a_hole_is_stepped_over_although_somebody_joined_in_it() {
    let mut village = bob_quits_at(100);
    run_to(&mut village, HOST, STRETCH + 500);
    village.add(HOST);
    run_to(&mut village, HOST, 2 * STRETCH + 500);
    assert!(village.accepts(HOST, "good morning"));
    assert_bob_gets_every_event(village);
}

#[test]
fn a_hole_is_stepped_over_although_an_event_came_just_after_it() {
    let mut village = bob_quits_at(100);
    run_to(&mut village, HOST, 6 * STRETCH + 16);
    assert!(village.accepts(HOST, "good morning"));
    village.run(60.0);
    assert_bob_crosses_a_hole(village);
}

#[test]
fn a_hole_is_stepped_over_from_its_second_half() {
    let mut village = bob_quits_at(STRETCH + 3000);
    run_to(&mut village, HOST, 2 * STRETCH + 500);
    assert!(village.accepts(HOST, "good morning"));
    village.run(400.0);
    assert_bob_gets_every_event(village);
}

/// It goes down just before a checkpoint ends a stretch with no events. An event follows soon.
#[test]
fn a_hole_is_stepped_over_from_its_last_rounds() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(BOB));
    assert!(village.accepts(BOB, "good night"));
    run_to(&mut village, HOST, 2 * STRETCH - 10);
    village.cut_power(BOB);
    run_to(&mut village, HOST, 2 * STRETCH + 400);
    assert!(village.accepts(HOST, "good morning"));
    assert_bob_crosses_a_hole(village);
}

/// After the hole the council changes, and the world stays quiet for hours.
#[test]
fn a_hole_is_stepped_over_although_many_later_checkpoints_cannot_be_proved() {
    let mut village = bob_quits_at(100);
    run_to(&mut village, HOST, 3 * STRETCH + 500);
    village.add(HOST);
    run_to(&mut village, HOST, 60 * STRETCH);
    assert!(village.accepts(HOST, "good morning"));
    assert_bob_crosses_a_hole(village);
}

/// A game passes its ticket at each start. That of a long history names a late checkpoint.
#[test]
fn a_ticket_does_not_make_a_member_lose_the_events_that_lie_behind_a_hole() {
    for has_ticket in [false, true] {
        let mut village = bob_quits_at(100);
        run_to(&mut village, HOST, STRETCH + 500);
        village.add(HOST);
        run_to(&mut village, HOST, 2 * STRETCH + 500);
        assert!(village.accepts(HOST, "do not miss this"));
        (0..5).for_each(|_| _ = pass_checkpoint(&mut village, HOST));
        let ticket = status(&mut village, HOST).checkpoint.filter(|_| has_ticket);
        village.trusts.extend(ticket.map(|it| (BOB, it)));
        village.lasting_contacts = vec![HOST];
        println!("with the ticket: {has_ticket}");
        assert_bob_gets_every_event(village);
    }
}

/// Nobody joins here, and the world stays quiet for a whole stretch on both sides of its holes.
#[test]
fn a_ticket_does_not_make_a_member_lose_events_while_it_steps_over_a_hole() {
    for has_ticket in [false, true] {
        let mut village = bob_quits_at(100);
        for night in 1..=3 {
            run_to(&mut village, HOST, 5 * night * STRETCH + 16);
            assert!(village.accepts(HOST, "do not miss this"));
        }
        (0..5).for_each(|_| _ = pass_checkpoint(&mut village, HOST));
        let ticket = status(&mut village, HOST).checkpoint.filter(|_| has_ticket);
        village.trusts.extend(ticket.map(|it| (BOB, it)));
        village.lasting_contacts = vec![HOST];
        println!("with the ticket: {has_ticket}");
        assert_bob_crosses_a_hole(village);
    }
}

/// Starts Bob, and for two minutes has ever new keys tell him that they are ahead, near and on fast lines.
fn return_among_strangers(village: &mut Village) {
    village.start(BOB, HOST);
    let flags = Flags { needs_you: true, serving: true, ..Flags::default() };
    for step in 0..1200_u32 {
        let (mut datagram, head) = (Vec::new(), status(village, HOST).round);
        let (sent, number) = ((village.now.0 / 250) as u16, step as u8);
        let (echo, uplink) = (Some(sent.wrapping_sub(4)), u8::MAX);
        let claim = Heartbeat { flags, number, sent, echo, head, uplink, ..Heartbeat::default() };
        Frame::Heartbeat(claim).write(&mut datagram);
        for number in step..step + 30 {
            let key = PeerId(blake3::hash(&number.to_le_bytes()).into());
            village.with(BOB, |peer, now| peer.handle_datagram(now, key, &datagram));
        }
        village.run(0.1);
    }
}

#[test]
fn strangers_cannot_keep_a_member_from_stepping_over_a_hole() {
    let mut village = bob_quits_at(100);
    run_to(&mut village, HOST, 5 * STRETCH + 16);
    assert!(village.accepts(HOST, "do not miss this"));
    drop_stretches_without_events(&mut village);
    return_among_strangers(&mut village);
    assert_eq!(village.story(BOB), ["good night", "do not miss this"]);
}

/// Any of them might be a friend that still has the events which a skip would lose.
#[test]
fn strangers_that_claim_to_have_history_cannot_put_off_a_skip() {
    let mut village = bob_quits_at(100);
    village.lasting_contacts = vec![HOST];
    village.houses[HOST].retains_from = pass_checkpoint(&mut village, HOST).round + 1;
    return_among_strangers(&mut village);
    assert!(village.phase(BOB) == Phase::Live, "it still waits for strangers");
}

/// The friend joined after Bob had left, so to him it is one of the strangers.
#[test]
fn strangers_cannot_make_a_member_skip_events_that_an_unknown_friend_has() {
    let mut village = bob_quits_at(100);
    village.lasting_contacts = vec![HOST];
    village.run(10.0);
    let friend = village.add(HOST);
    village.settle();
    assert!(village.accepts(friend, "do not miss this"));
    village.houses[HOST].retains_from = pass_checkpoint(&mut village, HOST).round + 1;
    return_among_strangers(&mut village);
    assert_eq!((lost_gaps(&village, BOB), village.phase(BOB)), (vec![], Phase::Live));
}

// Tickets and witnesses.

#[test]
fn the_lasting_contact_lets_in_a_newcomer_whose_ticket_is_of_a_history_that_was_given_up() {
    let mut village = Village::of(3).listing(&[HOST]);
    village.isolate(&[HOST]);
    assert!(village.accepts(BOB, "given up"));
    run_to(&mut village, BOB, STRETCH + 10);
    // A history of over 4 MiB would put this in a ticket.
    let ticket = status(&mut village, BOB).checkpoint.unwrap();
    (1..3).for_each(|index| village.cut_power(index));
    village.cut.clear();
    recover(&mut village, HOST);
    assert!(village.accepts(HOST, "true"));
    run_to(&mut village, HOST, 2 * STRETCH + 10);
    village.trusts.insert(3, ticket);
    let newcomer = village.add(HOST);
    assert_gets_on(&mut village, newcomer, HOST, 300.0);
}

#[test]
fn an_old_ticket_works_although_the_lasting_contacts_are_reached_only_through_others() {
    let mut village = Village::of(6).listing(&[0, 1, 2]);
    let ticket = pass_checkpoint(&mut village, 5);
    let kept = pass_checkpoint(&mut village, 5);
    village.houses.iter_mut().for_each(|house| house.retains_from = kept.round + 1);
    village.cut.extend([(6, 0), (0, 6), (6, 1), (1, 6)]);
    village.trusts.insert(6, ticket);
    let newcomer = village.add(5);
    assert_gets_on(&mut village, newcomer, HOST, 300.0);
}

/// Nothing is dropped here. The one member that is left has skipped, as newcomers do.
#[test]
fn a_host_returns_to_a_guest_who_joined_later_and_skipped() {
    let mut village = Village::of(2).listing(&[HOST]);
    village.with(HOST, Peer::leave);
    village.run(10.0);
    let ticket = (0..5).map(|_| pass_checkpoint(&mut village, BOB)).last().unwrap();
    village.trusts.insert(2, ticket);
    let cat = village.add(BOB);
    village.settle();
    village.with(BOB, Peer::leave);
    village.run(10.0);
    village.start(HOST, cat);
    assert_gets_on(&mut village, HOST, cat, 300.0);
}

#[test]
fn a_member_that_was_away_past_retention_gets_in_where_a_newcomer_does() {
    for keeps_log in [false, true] {
        let mut village = Village::of(4);
        village.cut_power(3);
        let kept = pass_checkpoint(&mut village, HOST);
        village.houses.iter_mut().for_each(|house| house.retains_from = kept.round + 1);
        if !keeps_log {
            village.swap_disk(3, Vec::new());
        }
        village.start(3, HOST);
        println!("with its log: {keeps_log}");
        assert_gets_on(&mut village, 3, HOST, 300.0);
    }
}

#[test]
fn a_status_names_the_council_of_its_own_round_while_the_peer_catches_up() {
    let mut village = Village::of(4);
    let checkpoint = pass_checkpoint(&mut village, HOST);
    village.trusts.insert(4, checkpoint);
    let newcomer = village.add(HOST);
    for _ in 0..5000 {
        village.run(0.001);
        // The founder sat alone for the first two terms.
        let Status { round, council, .. } = status(&mut village, newcomer);
        assert!(round >= Round(32) || council.seats <= 1, "round {round}, {} seats", council.seats);
    }
}

// Running peers of which only one can dial the other.

#[test]
fn a_friend_behind_nat_calls_the_host_that_has_come_back() {
    let mut village = Village::with_settings(2, |it| _ = it.behind_nat.insert(BOB));
    village.with(HOST, Peer::leave);
    village.run(120.0);
    village.moved.insert(BOB);
    village.start(HOST, HOST);
    assert_gets_on(&mut village, HOST, BOB, 30.0);
}

#[test]
fn a_live_peer_calls_the_contacts_of_a_new_ticket() {
    let mut village = Village::of(2);
    village.with(HOST, Peer::leave);
    village.run(10.0);
    village.cut_power(BOB);
    village.moved.extend([HOST, BOB]);
    village.start(BOB, BOB);
    village.run(30.0);
    village.start(HOST, HOST);
    village.run(30.0);
    assert_eq!([HOST, BOB].map(|it| village.phase(it)), [Phase::Holding, Phase::Live]);
    village.renew_roots(BOB, HOST);
    assert_gets_on(&mut village, HOST, BOB, 30.0);
}

// Peers that have nobody to believe, or nowhere to meet. Each gets on once its player gives it a ticket.

/// Asserts that a peer gets on by itself. If it does not, a ticket from `issuer` must bring it in.
#[track_caller]
fn assert_needs_no_ticket(village: &mut Village, index: usize, issuer: usize) {
    village.run(60.0);
    let Status { phase, reason, .. } = status(village, index);
    let ticket = status(village, issuer).checkpoint.unwrap();
    village.trusts.insert(index, ticket);
    village.renew_roots(index, issuer);
    assert_gets_on(village, index, issuer, 15.0);
    assert!(phase == Phase::Live, "it needed a ticket: {reason}");
}

#[test]
#[should_panic(expected = "it needed a ticket: it needs a checkpoint to start from")]
fn known_issue_a_newcomer_joins_while_two_of_three_lasting_contacts_are_silent() {
    let mut village = Village::of(7).listing(&[0, 1, 2]);
    (0..2).for_each(|index| village.cut_power(index));
    let newcomer = village.add(5);
    assert_needs_no_ticket(&mut village, newcomer, 5);
}

#[test]
fn two_newcomers_join_that_each_name_the_founder_and_the_other() {
    let mut village = Village::of(1);
    for other in [2, 1] {
        village.more_contacts = vec![other];
        village.add(HOST);
    }
    assert_needs_no_ticket(&mut village, 1, HOST);
}

/// Both seats run and can reach each other. The seat and a newcomer name only each other.
#[test]
#[should_panic(expected = "the world held until the seat had a ticket")]
fn known_issue_a_world_goes_on_when_a_seat_that_lost_its_log_names_only_a_newcomer() {
    let mut village = Village::of(2);
    village.swap_disk(BOB, Vec::new());
    let newcomer = village.add(BOB);
    village.start(BOB, newcomer);
    village.run(60.0);
    let phases = [HOST, BOB].map(|index| village.phase(index));
    let ticket = status(&mut village, HOST).checkpoint.unwrap();
    village.trusts.insert(BOB, ticket);
    village.renew_roots(BOB, HOST);
    assert_gets_on(&mut village, HOST, BOB, 15.0);
    assert!(
        phases != [Phase::Holding, Phase::Joining],
        "the world held until the seat had a ticket"
    );
    assert_eq!(phases, [Phase::Live; 2]);
}

#[test]
#[should_panic(expected = "it needed a ticket: it needs the word of more than half")]
fn known_issue_a_newcomer_joins_although_one_of_its_two_contacts_is_gone() {
    let mut village = Village::of(4);
    village.cut_power(3);
    village.more_contacts = vec![3];
    let newcomer = village.add(HOST);
    assert_needs_no_ticket(&mut village, newcomer, HOST);
}

#[test]
#[should_panic(expected = "if they have moved, give it a fresh ticket")]
fn known_issue_seats_that_have_all_moved_meet() {
    let mut village = Village::of(2);
    (0..2).for_each(|index| village.cut_power(index));
    village.moved.extend(0..2);
    (0..2).for_each(|index| village.start(index, index));
    assert_needs_no_ticket(&mut village, HOST, BOB);
}
