//! Members that give one parcel to different peers in different versions.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use murmuration_core::Round;
use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{
    Change, Flags, Frame, HELLO_INDEX, Header, Heartbeat, Item, Message, Parcel, ParcelId, Report,
    Slot, Span, Statement,
};

use crate::forgery::{hand_over, hello, round_under_way, tell};
use crate::village::{Village, identity};

type Hashes = BTreeMap<ParcelId, [u8; 32]>;

/// A member that says hello in every round, in one version to half of the peers and in another to the
/// rest. In all else it is honest.
struct TwoFaced {
    index: usize,
    /// The hashes of the parcels that it has been sent or has sent itself.
    seen: Rc<RefCell<BTreeMap<Round, Hashes>>>,
    /// Whether it picks two versions that a suggestion cannot tell apart.
    grinds: bool,
    round: Round,
}

impl TwoFaced {
    fn new(village: &mut Village, index: usize, grinds: bool) -> Self {
        let liar =
            Self { index, seen: Rc::default(), grinds, round: round_under_way(village, index) };
        let seen = liar.seen.clone();
        village.forger = Some(Box::new(move |from, to, frame| {
            if let Frame::Ball(_, bytes) = frame
                && let Ok(Header { round, name, .. }) = Header::peek(bytes)
                && (from == index || to == index)
                && !name.is_suggestion()
            {
                seen.borrow_mut()
                    .entry(round)
                    .or_default()
                    .insert(name, blake3::hash(bytes).into());
            }
        }));
        village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
        liar
    }

    /// To grind takes about 65,000 hashes, and 360 signatures that can be made beforehand.
    fn hellos(&self, village: &mut Village) -> [Parcel; 2] {
        let (key, world) = (identity(self.index), village.world.id());
        let slot = village.with(self.index, |peer, _| peer.slot_of(key.id())).unwrap();
        let name = ParcelId { slot, index: HELLO_INDEX };
        let header = Header { round: self.round, name, sequence: 0, fraction: 0 };
        let mut set = self.seen.borrow_mut().remove(&self.round).unwrap_or_default();
        let mut tried = Vec::<(Parcel, u32, _)>::new();
        loop {
            let mut items = Vec::new();
            Item::Change(Change::Hello(tried.len() as u64)).write(&mut items);
            let new = Parcel::sign(&world, &key, header, &items);
            set.insert(name, new.hash);
            let digest = blake3::hash(Vec::from_iter(set.values().copied()).as_flattened());
            let salt = u32::from_le_bytes(*digest.as_bytes().first_chunk().unwrap());
            let version = new.version(salt);
            let is_alike = |(old, old_salt, old_version): &&(Parcel, u32, _)| {
                old.version(salt) == version && new.version(*old_salt) == *old_version
            };
            let gives_up = !self.grinds || tried.len() == 1000;
            if let Some((old, ..)) = tried.iter().find(|it| gives_up || is_alike(it)) {
                return [old.clone(), new];
            }
            tried.push((new, salt, version));
        }
    }

    /// Runs to the end of the next round, and says hello in it. It waits 30 ms for the round's parcels and
    /// 10 to grind, and its datagrams take the usual 20.
    fn play_a_round(&mut self, village: &mut Village) {
        while round_under_way(village, self.index) <= self.round {
            village.run(0.001);
        }
        village.run(0.03);
        let hellos = self.hellos(village);
        village.run(0.03);
        for to in 0..village.houses.len() {
            let from = if to == self.index { 0 } else { self.index };
            tell(village, from, to, &Frame::Ball(0, &hellos[to % 2].bytes));
        }
        self.round = self.round + 1;
    }
}

#[test]
fn one_liar_of_ten_with_two_hellos_cannot_keep_every_event_out() {
    for grinds in [false, true] {
        let mut village = Village::of(10);
        let mut liar = TwoFaced::new(&mut village, 9, grinds);
        for call in 0..50 {
            (0..3).for_each(|_| liar.play_a_round(&mut village));
            _ = village.publish(call % 9, "a trade");
        }
        let accepted = village.houses.iter().flat_map(|it| it.answers.values().flatten()).count();
        println!(
            "grinds {grinds}: {accepted} of 50 calls accepted in 15 s, {:?}",
            village.phase(0)
        );
        assert!(accepted > 25);
    }
}

/// One member, which is no hub, says hello early. Honest hubs draft that, and half of the seats lock on it. The
/// others were given a second version, and get a new one every millisecond. A peer that needs a parcel
/// takes the first of that name to come, and then drops the one that it asked for.
#[test]
fn one_member_that_keeps_sending_new_hellos_cannot_stop_a_world_with_hubs() {
    let mut village = Village::on_strong_lines(66, 0, |_| {});
    village.settle();
    let mut seats = Vec::from_iter(0..66);
    seats.sort_by_key(|&it| !village.with(it, |peer, _| peer.collects()));
    let ((locked, victims), liar) = (seats.split_at(33), seats[32]);
    let round = round_under_way(&mut village, liar) + 4;
    let drafted = hello(&mut village, liar, round, 0);
    hand_over(&mut village, liar, locked, &drafted);
    let steps = (1..=15_000).take_while(|&step| {
        let other = hello(&mut village, liar, round, step);
        hand_over(&mut village, liar, victims, &other);
        village.run(0.001);
        village.with(locked[0], |peer, now| peer.status(now).round) < round
    });
    let seconds = steps.count() as f64 / 1000.0;
    let votes = [locked[0], victims[0]].map(|it| village.with(it, |peer, _| peer.describe_vote()));
    assert!(seconds < 4.0, "{:?} after {seconds} s: {votes:#?}", village.phase(locked[0]));
}

/// The peers from `honest` on lie. They accuse all the others once, and the last keeps the answers out.
/// Returns whether they come to have every seat.
fn liars_take_the_council(village: &mut Village, honest: usize) -> bool {
    let size = village.houses.len();
    let before = village.with(0, |peer, _| peer.councils()).remove(0).0;
    for (liar, accused) in (honest..size).flat_map(|liar| (0..honest).map(move |it| (liar, it))) {
        let slot = village.with(liar, |peer, _| peer.slot_of(identity(accused).id())).unwrap();
        village.with(liar, |peer, now| peer.publish_change(now, Change::Accuse(slot)));
    }
    village.run(0.1);
    let (mut liar, began) = (TwoFaced::new(village, size - 1, true), village.now);
    while village.now.since(began) < Duration::from_secs(13) {
        liar.play_a_round(village);
        let (after, seats) = village.with(0, |peer, _| peer.councils()).remove(0);
        if (0..honest).all(|it| !seats.contains(&identity(it).id())) {
            let took = village.now.since(began);
            println!("the council was {before:?}. After {took:.1?} it is {after:?}, and all lie");
            return true;
        }
    }
    village.run(5.0);
    assert_eq!(village.with(0, |peer, _| peer.members()), size);
    false
}

/// The only seat seals one round with one event for peer 0, and with another for peer 1.
fn seal_two_ways(village: &mut Village, seat: usize) {
    let last = Rc::new(RefCell::new(None));
    let noted = last.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Proof(proof)) = frame {
            noted.replace(Some(proof.statement));
        }
    }));
    let bearings = |it: &mut Village| it.with(seat, |peer, now| peer.bearings(now)).unwrap();
    village.run(0.1);
    let head = |it: &mut Village, index| it.with(index, |peer, now| peer.status(now).round);
    while last.borrow().is_none_or(|it: Statement| !(1..=16).contains(&(it.round.0 % 32)))
        || [0, 1].into_iter().any(|it| head(village, it) != bearings(village).head)
    {
        village.run(0.01);
    }
    [0, 1].into_iter().for_each(|it| village.isolate(&[it]));
    let (latest, own) = (last.take().unwrap(), bearings(village));
    let (round, key) = (Round((own.head.0 + 1).next_multiple_of(32)), identity(seat));
    let slot = village.with(seat, |peer, _| peer.slot_of(key.id())).unwrap();
    for (to, payload) in [(0, "Ann wins the island"), (1, "Bob wins the island")] {
        let (name, mut items) = (ParcelId { slot, index: 0 }, Vec::new());
        Item::Event(payload.as_bytes(), None).write(&mut items);
        let header = Header { round, name, sequence: own.sequence, fraction: 0 };
        let parcel = Parcel::sign(&village.world.id(), &key, header, &items);
        tell(village, seat, to, &Frame::Ball(1, &parcel.bytes));
        for next in (own.head.0 + 1..=round.0).map(Round) {
            let digest = if next == round { blake3::hash(&parcel.hash).into() } else { [0; 32] };
            let (step, digest) = (Step::Precommit, Digest(digest));
            let statement = Statement { round: next, span: Span::ONE, step, digest, ..latest };
            let proof = village.with(seat, |peer, _| peer.sign_vote(statement, Memory::Sure));
            tell(village, seat, to, &Frame::Message(Message::Proof(proof.unwrap().into())));
        }
    }
    village.run(1.0);
}

#[test]
fn one_lying_voter_of_ten_and_three_followers_cannot_evict_the_running_and_split_the_world() {
    let mut village = Village::with_settings(13, |it| it.followers.extend(10..13));
    // An answer slips through now and then, and the liars try again.
    let is_taken = (0..3).any(|_| liars_take_the_council(&mut village, 9));
    if is_taken {
        seal_two_ways(&mut village, 9);
    }
    assert_eq!(village.story(0), village.story(1));
    assert!(!is_taken);
}

#[test]
fn two_liars_of_eight_that_are_borne_cannot_evict_the_running_and_take_the_council() {
    let mut village = Village::with_settings(8, |it| it.world.council.liars_percent = 25);
    assert!(!liars_take_the_council(&mut village, 6));
}

#[test]
fn one_guest_of_four_named_voters_cannot_keep_every_event_out() {
    let mut village = Village::with_settings(5, |village| {
        village.world.voters = Vec::from_iter((0..4).map(|it| identity(it).id()));
        village.followers.insert(4);
    });
    let mut liar = TwoFaced::new(&mut village, 4, true);
    for call in 0..50 {
        (0..3).for_each(|_| liar.play_a_round(&mut village));
        _ = village.publish(call % 4, "a trade");
    }
    let accepted = village.houses.iter().flat_map(|it| it.answers.values().flatten()).count();
    assert!(accepted > 25, "{accepted} of 50 calls were accepted");
}

/// In each of so many `rounds`, `count` liars give every peer a hello of its own, and the one that is a hub
/// reports a false name. If it `offers`, a stranger who seems far away also offers one parcel, and never sends it.
/// An honest peer publishes all along. Returns how many of those rounds are sealed empty.
fn rounds_emptied((size, count): (usize, usize), rounds: u64, offers: bool) -> usize {
    let percent = if count * 10 <= size { 10 } else { 25 };
    let mut village =
        Village::on_strong_lines(size, 0, |it| it.world.council.liars_percent = percent);
    village.settle();
    let (hubs, others): (Vec<_>, Vec<_>) =
        (0..size).partition(|&it| village.with(it, |peer, _| peer.collects()));
    let (liars, publisher) = ([&hubs[..1], &others[..count - 1]].concat(), others[count]);
    let stranger = village.add(0);
    village.cut_power(stranger);
    village.houses[publisher].expired = Some(Vec::new());
    let sealed = Rc::new(RefCell::new(BTreeMap::new()));
    let noted = sealed.clone();
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Proof(it)) = frame {
            noted.borrow_mut().insert(it.statement.round, it.statement);
        }
    }));
    let first = round_under_way(&mut village, publisher) + 3;
    let (mut round, end) = (first, first + rounds);
    for step in 0.. {
        let own = village.with(publisher, |peer, now| peer.bearings(now)).unwrap();
        if own.head + 1 >= end || step == 200 + 2 * rounds {
            break;
        }
        for to in (0..size).filter(|_| offers) {
            let echo = Some(((village.now.0 / 250) as u16).wrapping_sub(4 * 3900));
            let flags = Flags { needs_you: true, ..Flags::default() };
            let heartbeat = Heartbeat { flags, number: step as u8, echo, ..Heartbeat::default() };
            tell(&mut village, stranger, to, &Frame::Heartbeat(heartbeat));
        }
        while round < end && round <= own.round + 1 && round <= own.head + 32 {
            for (&liar, to) in liars.iter().flat_map(|it| (0..size).map(move |to| (it, to))) {
                let version = hello(&mut village, liar, round, to as u64);
                hand_over(&mut village, liars[0], &[to], &version);
            }
            let name = ParcelId { slot: Slot(0), index: 17 };
            for to in (0..size).filter(|_| offers) {
                tell(&mut village, stranger, to, &Frame::Have(round, vec![name]));
            }
            for &hub in &hubs {
                let report = Message::Admitted(Report::of(round, vec![(name, [7; 32])]));
                tell(&mut village, hubs[0], hub, &Frame::Message(report));
            }
            round = round + 1;
        }
        _ = village.publish(publisher, "a trade");
        village.run(0.1);
    }
    let sealed = Vec::from_iter(sealed.borrow().range(first..end).map(|(_, it)| *it));
    let attempts = Vec::from_iter(sealed.iter().map(|it| it.attempt));
    let emptied = sealed.iter().filter(|it| it.digest == Digest([0; 32])).count();
    println!(
        "{count} liars of {size}, offers {offers}: sealed in attempts {attempts:?}, and {emptied} are empty"
    );
    assert_eq!(sealed.len() as u64, rounds);
    emptied
}

/// With default settings, and with no grinding. Without the stranger's offers no round is empty.
#[test]
fn one_hub_with_two_faced_hellos_and_a_stranger_cannot_have_rounds_sealed_empty() {
    assert_eq!(rounds_emptied((66, 1), 12, true), 0);
}

/// As many liars are a tenth of 340 members, which is more than a village can hold.
#[test]
fn thirty_four_liars_with_two_faced_hellos_cannot_have_rounds_sealed_empty() {
    assert_eq!(rounds_emptied((136, 34), 4, false), 0);
}
