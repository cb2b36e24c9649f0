//! Votes that span several rounds, as those of a large council do when only some rounds have events.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use murmuration_core::params::WINDOW;
use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{Frame, Header, Message, Span, Statement};
use murmuration_core::{Record, Round};

use crate::forgery::{hand_over, hello, round_under_way, tell};
use crate::steps::{run_to, status};
use crate::village::Village;

const SIZE: usize = 66;
const EMPTY: Digest = Digest([0; 32]);

/// The sender, the receiver and the message.
type Heard = Rc<RefCell<Vec<(usize, usize, Message)>>>;

/// The two kinds of proof.
const PROOFS: [Step; 2] = [Step::Precommit, Step::Fast];

/// A world with hubs whose proofs are of this step, and what its peers say about votes.
fn overheard_world(proof: Step) -> (Village, Heard) {
    let mut village = Village::on_strong_lines(SIZE, 0, |_| {});
    let heard = Heard::default();
    let noted = heard.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        if let Frame::Message(
            it @ (Message::Sum { .. } | Message::Certificate(_) | Message::Proof(_)),
        ) = frame
        {
            noted.borrow_mut().push((from, to, it.clone()));
        } else if let Frame::Message(Message::Hold(holds)) = frame {
            *holds &= proof == Step::Fast;
        }
    }));
    village.settle();
    heard.take();
    (village, heard)
}

/// Runs until so many rounds of a batch are over.
fn run_into_batch(village: &mut Village, rounds: u64) -> Round {
    while round_under_way(village, 0).0 % 16 != rounds + 1 {
        village.run(0.01);
    }
    round_under_way(village, 0)
}

/// The first certificate of this step for empty rounds and then one with parcels.
fn joined_certificate(heard: &Heard, step: Step) -> Option<Statement> {
    heard.borrow().iter().find_map(|(.., message)| match message {
        Message::Certificate(sum) => Some(sum.statement)
            .filter(|it| it.step == step && it.span != Span::ONE && it.digest != EMPTY),
        _ => None,
    })
}

/// Publishes in the seventh round of a batch, and runs until a hub has a certificate of `step` for all seven.
fn publish_until(village: &mut Village, heard: &Heard, step: Step, payload: &str) -> Statement {
    run_into_batch(village, 6);
    heard.borrow_mut().clear();
    village.publish(1, payload.to_owned()).unwrap();
    let certified = (0..2000).find_map(|_| {
        village.run(0.001);
        joined_certificate(heard, step)
    });
    certified.expect("the empty rounds ride with the event")
}

fn assert_all_have(village: &Village, expected: &[&str]) {
    for index in 0..village.houses.len() {
        assert_eq!(village.story(index), expected, "peer {index}");
    }
}

#[test]
fn a_proof_of_several_rounds_is_replayed_and_outlasts_a_log_that_ends_among_them() {
    for step in PROOFS {
        let (mut village, heard) = overheard_world(step);
        let (away, torn) = (SIZE - 1, SIZE - 2);
        village.cut_power(away);
        let proof = publish_until(&mut village, &heard, step, "carried");
        run_to(&mut village, torn, proof.last_round().0);
        village.run(0.1);

        village.cut_power(torn);
        let house = &mut village.houses[torn];
        let is_third =
            |it: &Record| matches!(it, Record::Block(it) if it.round() == proof.round + 2);
        house.disk.truncate(house.disk.iter().position(is_third).unwrap() + 1);
        house.events.clear();
        // Nobody has the proof in memory any more, so it must come from a log.
        village.run(6.0);
        [away, torn].into_iter().for_each(|index| village.start(index, 0));
        let newcomer = village.add(0);
        village.settle();
        assert!(village.accepts(newcomer, "afterwards"));
        village.run(1.0);
        assert_all_have(&village, &["carried", "afterwards"]);
    }
}

#[test]
fn a_power_cut_everywhere_amid_a_vote_on_several_rounds_loses_no_set_that_may_be_sealed() {
    // Seats are locked 30 ms after a certificate of prevotes.
    for (step, later) in [(Step::Prevote, 0.03), (Step::Precommit, 0.0), (Step::Fast, 0.0)] {
        let (mut village, heard) = overheard_world(step);
        publish_until(&mut village, &heard, step, "locked");
        village.run(later);
        (0..SIZE).for_each(|index| village.cut_power(index));
        (0..SIZE).for_each(|index| village.start(index, 0));
        village.settle();
        assert_all_have(&village, &["locked"]);
    }
}

/// The last rounds of the seats' first votes, when half have a late parcel and their hubs may be `heeded` on that.
fn ends_of_votes_after_a_late_parcel(heeded: bool) -> BTreeSet<Round> {
    let (mut village, heard) = overheard_world(Step::Fast);
    let mut overhear = village.forger.take();
    village.forger = Some(Box::new(move |from, to, frame| {
        if !heeded && matches!(frame, Frame::Message(Message::Draft(it)) if it.names.is_empty()) {
            *frame = Frame::Have(Round(0), Vec::new());
        }
        overhear.iter_mut().for_each(|it| it(from, to, frame));
    }));
    // A parcel comes too late for a draft, so only half of the seats take its round for one with substance.
    let (round, liar) = (run_into_batch(&mut village, 4) - 1, 0);
    let healed = village.now + Duration::from_millis(600);
    village.censor = Some(Box::new(move |now, to, datagram| {
        let tells = |frame| match frame {
            Frame::Ball(_, parcel) => Header::peek(parcel).is_ok_and(|it| it.round == round),
            Frame::Have(its, _) => its == round,
            _ => false,
        };
        now < healed && to >= SIZE / 2 && Frame::parse(datagram).flatten().any(tells)
    }));
    let parcel = hello(&mut village, liar, round, 7);
    hand_over(&mut village, liar, &Vec::from_iter(0..SIZE / 2), &parcel);
    village.run(0.2);
    assert!(village.accepts(1, "behind it"));
    village.run(1.0);
    assert_all_have(&village, &["behind it"]);
    BTreeSet::from_iter(heard.borrow().iter().filter_map(|it| match &it.2 {
        Message::Sum { sum, .. } if sum.statement.round == round - 3 => {
            Some(sum.statement.last_round())
        }
        _ => None,
    }))
}

#[test]
fn seats_that_join_different_rounds_still_seal_them_within_the_deadline() {
    let ends = ends_of_votes_after_a_late_parcel(false);
    assert!(ends.len() > 1, "the seats joined the same rounds: {ends:?}");
}

#[test]
fn seats_join_the_rounds_that_their_hubs_call_empty_whatever_came_late() {
    assert_eq!(ends_of_votes_after_a_late_parcel(true).len(), 1);
}

#[test]
fn a_peer_passes_on_a_proof_of_several_rounds_only_once_it_has_their_set() {
    for step in PROOFS {
        let (mut village, heard) = overheard_world(step);
        let is_plain =
            |it: &mut Village, index| it.with(index, |it, _| !it.collects() && !it.feeds());
        let starved = (2..SIZE).find(|&it| is_plain(&mut village, it)).unwrap();
        village.censor = Some(Box::new(move |_, to, datagram| {
            to == starved && datagram.windows(8).any(|it| it == b"withheld")
        }));
        let proof = publish_until(&mut village, &heard, step, "withheld");
        village.run(0.1);
        assert_eq!(status(&mut village, starved).round, proof.last_round() - 1);
        let offers = |it: &(usize, usize, Message)| {
            it.0 == starved && matches!(&it.2, Message::Proof(sum) if sum.statement == proof)
        };
        assert!(!heard.borrow().iter().any(offers), "others would ask it for the set");
    }
}

#[test]
fn a_seat_that_votes_for_every_span_has_few_of_them_passed_on() {
    let (mut village, heard) = overheard_world(Step::Fast);
    let seen = publish_until(&mut village, &heard, Step::Fast, "for its anchor");
    let hub = (0..SIZE).find(|&it| village.with(it, |peer, _| peer.collects())).unwrap();
    let liar = (0..SIZE).find(|&it| !village.with(it, |peer, _| peer.collects())).unwrap();
    // The rest of the batch is a lull, in which all its rounds stay open.
    let (first, last) = (seen.last_round() + 1, run_into_batch(&mut village, 14));
    let digest = Digest([7; 32]);
    for round in (first.0..=last.0).map(Round) {
        for span in (1..=last.since(round) + 1).filter_map(|it| Span::of(it as usize)) {
            let statement = Statement { round, span, step: Step::Prevote, digest, ..seen };
            let vote = village.with(liar, |peer, _| peer.sign_vote(statement, Memory::Sure));
            let vote = Message::Vote { vote: Arc::new(vote.unwrap()), again: false };
            tell(&mut village, liar, hub, &Frame::Message(vote));
        }
    }
    village.run(0.2);
    let passed_on = BTreeSet::from_iter(heard.borrow().iter().filter_map(|it| match &it.2 {
        Message::Sum { sum, .. } if sum.statement.digest == digest => Some(sum.statement),
        _ => None,
    }));
    // An honest seat has one vote that begins in a round and goes further, and repeats that round by round.
    let rounds = last.since(first) as usize + 1;
    assert!(rounds >= 6 && !passed_on.is_empty());
    assert!(passed_on.len() <= 2 * rounds, "{} sums for {rounds} rounds", passed_on.len());
}

#[test]
fn a_vote_whose_rounds_reach_past_the_window_does_no_harm() {
    for step in PROOFS {
        let (mut village, heard) = overheard_world(step);
        let seen = publish_until(&mut village, &heard, step, "before");
        village.run(0.1);
        let hubs =
            Vec::from_iter((0..SIZE).filter(|&it| village.with(it, |peer, _| peer.collects())));
        let round = status(&mut village, hubs[0]).round + WINDOW;
        let statement = Statement { round, span: Span::of(2).unwrap(), ..seen };
        let vote =
            Arc::new(village.with(hubs[1], |it, _| it.sign_vote(statement, Memory::Sure)).unwrap());
        for message in [
            |sum| Message::Sum { sum, is_checked: true },
            Message::Certificate,
            |vote| Message::Vote { vote, again: true },
        ] {
            tell(&mut village, hubs[1], hubs[0], &Frame::Message(message(vote.clone())));
        }
        assert!(village.accepts(hubs[0], "after"));
    }
}
