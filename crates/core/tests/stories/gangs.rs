//! What a few liars can do to one honest member.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{
    Application, Change, Frame, Header, Heartbeat, Item, Message, Parcel, ParcelId, Span, Statement,
};
use murmuration_core::{Contact, MAX_PAYLOAD_BYTES, Scheme, Status};

use crate::forgery::round_under_way;
use crate::village::{Village, identity};

const LIAR: usize = 0;
const VICTIM: usize = 1;

/// Hands the victim a frame from a liar.
fn tell(village: &mut Village, from: usize, frame: &Frame) {
    let mut datagram = Vec::new();
    frame.write(&mut datagram);
    village.with(VICTIM, |peer, now| peer.handle_datagram(now, identity(from).id(), &datagram));
}

fn status(village: &mut Village) -> Status {
    village.with(VICTIM, |peer, now| peer.status(now))
}

/// Without certificates, a gang can rejoin until it is most of one member's neighbours. Here the
/// victim alone is lied to, which is how that looks to it.
#[test]
fn a_member_answers_its_accusers_even_if_most_neighbours_say_that_it_is_behind() {
    let (mut village, gang) = (Village::of(12), 5..12);
    let liars = gang.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        if let Frame::Heartbeat(heartbeat) = frame
            && to == VICTIM
            && liars.contains(&from)
        {
            heartbeat.head = heartbeat.head + 100;
        }
    }));
    village.run(1.0);
    let slot = village.with(0, |peer, _| peer.slot_of(identity(VICTIM).id())).unwrap();
    for liar in gang {
        village.with(liar, |peer, now| peer.publish_change(now, Change::Accuse(slot)));
    }
    for _ in 0..30 {
        village.run(0.5);
        assert_eq!(village.with(0, |peer, _| peer.members()), 12);
    }
}

#[test]
fn an_applicant_cannot_make_its_sponsor_flood_the_world() {
    let mut village = Village::of(3);
    let applicant = village.add(VICTIM);
    village.cut_power(applicant);
    village.run(1.0);
    let contact =
        Contact { id: identity(applicant).id(), addr: ([127, 0, 0, 1], 4).into(), relay: None };
    let published = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = published.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        let Frame::Ball(_, bytes) = frame else { return };
        for item in Parcel::parse(identity(VICTIM).id(), bytes.to_vec().into()).unwrap().items() {
            if let Item::Change(Change::Join(application)) = item {
                noted.borrow_mut().insert(application.nonce);
            }
        }
    }));
    let (world, from) = (village.world.id(), status(&mut village).round);
    for nonce in 0..50 {
        let rules = (&world, Scheme::Insecure);
        let application = Application::new(rules, &identity(applicant), contact, from, nonce);
        tell(&mut village, applicant, &Frame::Message(Message::Apply(Box::new(application))));
    }
    village.run(2.5);
    assert_eq!(published.borrow().len(), 1);
    assert_eq!(village.with(0, |peer, _| peer.members()), 4);
}

#[test]
fn a_liars_pings_and_probes_cannot_fill_an_uplink() {
    for frame in [Frame::Message(Message::Ping(Default::default())), Frame::Probe(1, 0)] {
        let mut village = Village::of(3);
        let before = village.houses[VICTIM].bytes_sent;
        (0..50_000).for_each(|_| tell(&mut village, LIAR, &frame));
        village.run(1.0);
        let sent = village.houses[VICTIM].bytes_sent - before;
        assert!(sent < 50_000, "{sent} bytes for {frame:?}");
    }
}

#[test]
fn a_liar_gets_only_a_few_forged_parcels_checked() {
    let mut village = Village::of(3);
    let slot = village.with(VICTIM, |peer, _| peer.slot_of(identity(2).id())).unwrap();
    let round = status(&mut village).round + 20;
    let header = Header { round, name: ParcelId { slot, index: 0 }, sequence: 0, fraction: 0 };
    let forgery = Parcel::sign(&village.world.id(), &identity(LIAR), header, &[]);
    (0..5000).for_each(|_| tell(&mut village, LIAR, &Frame::Ball(0, &forgery.bytes)));
    let checked = status(&mut village).counters.dropped_forged;
    assert!((1..200).contains(&checked), "{checked}");
}

/// The victim's measure of its uplink, after the liar has sent this many copies of each heartbeat,
/// all of which say that the victim's modem has a growing queue.
fn uplink_after_false_echoes(copies: u8) -> f64 {
    let mut village = Village::of(12);
    let last = Rc::new(RefCell::new(Heartbeat::default()));
    let noted = last.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        if let (LIAR, VICTIM, Frame::Heartbeat(heartbeat)) = (from, to, frame) {
            *noted.borrow_mut() = heartbeat.clone();
        }
    }));
    for turn in 0..60u16 {
        _ = village.publish(2 + usize::from(turn % 10), vec![0; MAX_PAYLOAD_BYTES]);
        village.run(0.1);
        let mut heartbeat = last.borrow().clone();
        heartbeat.echo = heartbeat.echo.map(|echo| echo.wrapping_sub(600 + turn % 10 * 400));
        for _ in 0..copies {
            heartbeat.number = heartbeat.number.wrapping_add(1);
            tell(&mut village, LIAR, &Frame::Heartbeat(heartbeat.clone()));
        }
    }
    status(&mut village).uplink_bytes_per_s as f64
}

#[test]
fn one_neighbours_many_heartbeats_cannot_make_a_peer_throttle_its_uplink() {
    let (alone, outshouted) = (uplink_after_false_echoes(0), uplink_after_false_echoes(100));
    assert!(outshouted > alone / 2.0, "{outshouted} for {alone}");
}

/// How many sums the victim sends in 3 s of a busy world. If the liar `heckles`, it votes in every
/// step of every open round, and keeps saying that it has heard nothing.
fn sums_sent(heckles: bool) -> usize {
    let mut village = Village::of(12);
    let seen = Rc::new(RefCell::new((0, None)));
    let noted = seen.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        if let (VICTIM, Frame::Message(Message::Sum { sum, .. })) = (from, frame) {
            let count = noted.borrow().0;
            *noted.borrow_mut() = (count + 1, Some(sum.statement));
        }
    }));
    for _ in 0..30 {
        village.publish(2, "tick").unwrap();
        village.run(0.1);
        let Some(last) = seen.borrow().1.filter(|_| heckles) else { continue };
        let head = status(&mut village).round;
        for (round, attempt) in (1..=32).flat_map(|ahead| [(head + ahead, 0), (head + ahead, 1)]) {
            for step in [Step::Prevote, Step::Precommit, Step::Timeout] {
                let digest = Digest([u8::from(step != Step::Timeout); 32]);
                let it = Statement { round, span: Span::ONE, attempt, step, digest, ..last };
                let vote = village.with(LIAR, |peer, _| peer.sign_vote(it, Memory::Sure));
                let Some(vote) = vote.map(Into::into) else { continue };
                tell(&mut village, LIAR, &Frame::Message(Message::Vote { vote, again: true }));
            }
        }
    }
    seen.take().0
}

#[test]
fn one_seats_votes_cannot_make_a_collector_flood_the_others() {
    let (usual, heckled) = (sums_sent(false), sums_sent(true));
    assert!(heckled < 3 * usual, "{heckled} for {usual}");
}

/// Liars and jitter can mislead timers one by one. Here all are misled at once, for a while.
#[test]
fn timers_that_were_all_sped_up_return_to_their_own_pace() {
    let mut village = Village::of(12);
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Heartbeat(heartbeat) = frame {
            heartbeat.sent = heartbeat.sent.wrapping_mul(2);
            heartbeat.flags.timer_corrected = false;
        }
    }));
    village.run(5.0);
    village.forger = None;
    village.run(20.0);
    let round = |village: &mut Village| village.with(5, |peer, now| peer.status(now).round);
    let before = round(&mut village);
    village.run(20.0);
    let rounds = round(&mut village).since(before);
    assert!((170..230).contains(&rounds), "{rounds} rounds in 20 s");
    assert!(village.accepts(5, "on time"));
}

/// Each sends one parcel a round, whose index claims that 80 came before it.
#[test]
#[should_panic(expected = "the world is throttled")]
fn known_issue_two_cheaters_can_have_a_world_throttled_that_is_not_flooded() {
    let mut village = Village::of(20);
    let first = round_under_way(&mut village, VICTIM) + 3;
    for (liar, ahead) in [2, 3].into_iter().flat_map(|liar| (0..20).map(move |it| (liar, it))) {
        let slot = village.with(VICTIM, |peer, _| peer.slot_of(identity(liar).id())).unwrap();
        let (name, mut items) = (ParcelId { slot, index: 80 }, Vec::new());
        Item::Piece(&[0; 1000]).write(&mut items);
        let header = Header { round: first + ahead, name, sequence: 0, fraction: 0 };
        let parcel = Parcel::sign(&village.world.id(), &identity(liar), header, &items);
        tell(&mut village, liar, &Frame::Ball(0, &parcel.bytes));
    }
    village.run(1.0);
    assert_eq!(status(&mut village).counters.throttles, 0, "the world is throttled");
}
