//! The council: one history under any timing, handovers, and outages.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{Frame, Header, Message, Signers, Statement, Sum};
use murmuration_core::{CouncilSettings, Peer, PeerId, Phase, Scheme};

use crate::village::{Village, identity};

/// What the votes, sums and certificates in a datagram say.
fn statements(datagram: &[u8]) -> impl Iterator<Item = Statement> {
    Frame::parse(datagram).filter_map(|frame| match frame.ok()? {
        Frame::Message(
            Message::Vote { vote: sum, .. }
            | Message::Sum { sum, .. }
            | Message::Certificate(sum)
            | Message::Proof(sum),
        ) => Some(sum.statement),
        _ => None,
    })
}

/// Whether a datagram could help to seal an event.
pub fn carries_precommits(datagram: &[u8]) -> bool {
    statements(datagram).any(|it| it.step == Step::Precommit && it.digest.0 != [0; 32])
}

/// A world whose council is a sample, and is drawn anew every few seconds.
fn sampled(size: usize, seats: u16) -> Village {
    let council =
        CouncilSettings { seats, liars_percent: 0, epoch_rounds: 64, ..Default::default() };
    Village::with_settings(size, |village| village.world.council = council)
}

fn sitting(village: &mut Village, at: usize) -> Vec<PeerId> {
    village.with(at, |peer, _| peer.councils().swap_remove(0).1)
}

/// The network hides each event from some peers for a while, and each step of each attempt from others.
/// Some thus seal a set while the rest go on to later attempts, and are offered another.
fn delay_the_votes(size: usize, seats: u16, seed: u64) {
    let mut village = sampled(size, seats);
    let hides = move |what: &[u64], percent| {
        let bytes = Vec::from_iter(what.iter().chain([&seed]).flat_map(|it| it.to_le_bytes()));
        blake3::hash(&bytes).as_bytes()[0] < (percent * 256 / 100) as u8
    };
    village.censor = Some(Box::new(move |now, to, datagram| {
        let (to, spell) = (to as u64, now.0 / 3_000_000);
        let hides_parcel = Frame::parse(datagram).any(|frame| {
            let Ok(Frame::Ball(_, parcel)) = frame else { return false };
            let header = Header::peek(parcel).unwrap();
            header.name.is_ordinary() && hides(&[to, header.round.0, spell], 40)
        });
        hides_parcel
            || statements(datagram).any(|it| {
                let percent = [30, 70, 0][it.step as usize] / (1 + it.attempt / 2);
                hides(&[to, it.round.0, it.attempt.into(), it.step as u64, spell], percent)
            })
    }));
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    let mut tickets = Vec::new();
    let contested =
        |it: &mut Village| it.with(0, |peer, now| peer.status(now).counters.contested_rounds);
    // What is hidden follows from the rounds' numbers, so some runs need longer to contest enough of them.
    for turn in 0..120 {
        if turn >= 40 && contested(&mut village) > 20 {
            break;
        }
        tickets.push(village.publish(turn % size, format!("{turn}")));
        village.run(0.35);
    }
    village.censor = None;
    village.settle();
    village.assert_one_world(0..size);
    // A call that was taken is delivered, or else refused for missing its rounds. Never both.
    for (turn, ticket) in tickets.into_iter().enumerate() {
        let expired = village.houses[turn % size].expired.as_ref().unwrap();
        let is_due = ticket.is_ok_and(|ticket| !expired.contains(&ticket));
        assert_eq!(village.story(0).iter().any(|it| *it == turn.to_string()), is_due, "{turn}");
    }
    let contested = contested(&mut village);
    assert!(contested > 20, "only {contested} rounds were contested");
    assert!(village.story(0).len() > 4, "hardly any call was delivered");
}

mod delays_alone_never_split_the_vote {
    use super::delay_the_votes;

    #[test]
    fn among_4_peers() {
        [0, 5, 10].into_iter().for_each(|seed| delay_the_votes(4, 4, seed));
    }

    #[test]
    fn among_7_peers() {
        [1, 6, 11].into_iter().for_each(|seed| delay_the_votes(7, 7, seed));
    }

    #[test]
    fn among_20_peers() {
        [2, 7, 12].into_iter().for_each(|seed| delay_the_votes(20, 20, seed));
    }

    #[test]
    fn among_30_peers() {
        [3, 8, 13].into_iter().for_each(|seed| delay_the_votes(30, 9, seed));
    }

    #[test]
    fn among_60_peers_with_seed_4() {
        delay_the_votes(60, 24, 4);
    }

    #[test]
    fn among_60_peers_with_seed_9() {
        delay_the_votes(60, 24, 9);
    }

    #[test]
    fn among_60_peers_with_seed_14() {
        delay_the_votes(60, 24, 14);
    }
}

#[test]
fn councils_hand_over_and_a_peer_that_was_away_follows_the_handovers() {
    let mut village = sampled(20, 5);
    let (mut councils, mut story) = (Vec::new(), Vec::new());
    village.cut_power(19);
    for tick in 1..=240 {
        let end = village.now + std::time::Duration::from_millis(500);
        assert!(village.accepts(0, "tick"));
        story.push("tick");
        village.run(end.since(village.now).as_secs_f64().max(0.3));
        councils.push(sitting(&mut village, 0));
        councils.dedup();
        assert!(councils.len() > tick / 20, "only {} councils in {tick} ticks", councils.len());
    }
    // Thirteen fair draws repeat a council once in 150 times, and two once in about 50,000.
    assert!(BTreeSet::from_iter(&councils).len() + 1 >= councils.len(), "councils repeat");
    // Thirteen fair draws seat no more than 15 of 19 members once in 11,000 times.
    let seen = BTreeSet::from_iter(councils.into_iter().flatten());
    assert!(seen.len() > 15, "only {} members ever sat", seen.len());
    village.start(19, 19);
    village.settle();
    assert_eq!(village.story(19), story);
}

#[test]
fn a_world_outlives_a_third_of_its_peers_twice() {
    let mut village = Village::of(60);
    for gone in [39..60, 26..39] {
        gone.clone().for_each(|index| village.cut_power(index));
        assert!(village.accepts(0, "at once"));
        village.run(40.0);
        let status = village.with(0, |peer, now| peer.status(now));
        assert_eq!((status.phase, status.members), (Phase::Live, gone.start));
        assert_eq!(status.council.liars, 6, "it bears as many liars as at first");
    }
}

#[test]
fn a_world_goes_on_when_every_collector_is_dead() {
    let mut village = Village::of(70);
    let is_collector =
        |village: &mut Village, index| village.with(index, |peer, _| peer.collects());
    let (dead, rest): (Vec<_>, Vec<_>) = (0..70).partition(|&it| is_collector(&mut village, it));
    assert_eq!(dead.len(), 16);
    dead.into_iter().for_each(|index| village.cut_power(index));
    village.publish(rest[0], "through").unwrap();
    village.run(60.0);
    assert!(rest.iter().all(|&index| village.story(index) == ["through"]));
}

#[test]
fn two_conflicting_proofs_stop_a_peer_and_name_the_seats_that_signed_both() {
    let mut village = Village::of(3);
    let seen = Rc::new(Cell::new(None));
    let noted = seen.clone();
    // Only peer 2 gets the proof, so the round stays open at the other two.
    village.censor = Some(Box::new(move |_, to, datagram| {
        let mut precommits = statements(datagram).filter(|it| it.step == Step::Precommit);
        let precommit = precommits.find(|it| it.digest.0 != [0; 32]);
        noted.set(noted.get().or(precommit));
        precommit.is_some() && to != 2
    }));
    assert!(village.accepts(2, "true"));

    let statement = Statement { digest: Digest([7; 32]), ..seen.get().unwrap() };
    let sign = |peer: &mut Peer, _| peer.sign_vote(statement, Memory::Sure).unwrap();
    let votes = [0, 1].map(|liar| village.with(liar, sign));
    let signers = votes.iter().flat_map(|vote| vote.signers.unpack(3).unwrap());
    let signature = Scheme::Insecure.sum(votes.iter().map(|vote| vote.signature)).unwrap();
    let rival = Sum { statement, signers: Signers::pack(signers).unwrap(), signature };
    let mut datagram = Vec::new();
    Frame::Message(Message::Proof(rival.into())).write(&mut datagram);
    village.with(2, |peer, now| peer.handle_datagram(now, identity(0).id(), &datagram));

    let status = village.with(2, |peer, now| peer.status(now));
    let (named, liars) = (status.council.equivocators, [0, 1].map(|it| identity(it).id()));
    assert_eq!(status.phase, Phase::Diverged);
    assert!(!named.is_empty() && named.iter().all(|id| liars.contains(id)), "{named:?}");
}

/// A seat that is on the roster with a key that nobody has would stop a world of two for good.
#[test]
fn a_newcomer_that_quits_at_any_moment_keeps_a_vote_key_that_the_roster_may_yet_list() {
    let mut endings = BTreeSet::new();
    for tenths in 1..40 {
        let mut village = Village::of(1);
        let newcomer = village.add(0);
        village.run(f64::from(tenths) / 10.0);
        village.with(newcomer, |peer, now| peer.leave(now));
        village.run(20.0);
        let members = village.with(0, |peer, now| peer.status(now).members);
        let off_roster = village.houses[newcomer].off_roster;
        assert!(members == 1 || !off_roster, "after {tenths} tenths of a second");
        endings.insert(off_roster);
    }
    assert_eq!(endings.len(), 2, "some leave for good, and some too early to know");
}

#[test]
fn a_peer_without_a_vote_key_publishes_and_follows_and_never_sits() {
    let mut village = Village::of(3);
    village.followers.insert(3);
    let follower = village.add(0);
    village.settle();
    village.run(7.0);
    assert!(village.accepts(follower, "from the gallery"));
    assert!(!sitting(&mut village, 0).contains(&identity(follower).id()));
    assert_eq!(sitting(&mut village, 0).len(), 3);
}

/// Asserts that a peer turns live within 30 s, and from then on stays so.
fn assert_turns_live_once(village: &mut Village, index: usize) {
    let mut live = Vec::from_iter((0..300).map(|_| {
        village.run(0.1);
        village.phase(index) == Phase::Live
    }));
    live.dedup();
    assert_eq!(live, [false, true]);
}

#[test]
fn a_member_with_a_new_vote_key_is_not_live_until_it_has_joined_again() {
    let mut village = Village::of(4);
    village.cut_power(3);
    village.rekeyed.insert(3);
    village.start(3, 0);
    assert_turns_live_once(&mut village, 3);
    assert!(village.accepts(3, "with the new key"));
}

#[test]
fn a_member_that_restarts_in_the_middle_of_leaving_is_not_live_until_it_has_joined_again() {
    for tenths in (0..32).step_by(4) {
        let mut village = Village::of(4);
        village.run(f64::from(tenths) / 10.0);
        village.with(3, |peer, now| peer.leave(now));
        while village.with(0, |peer, now| peer.status(now).members) == 4 {
            village.run(0.1);
        }
        village.cut_power(3);
        village.start(3, 0);
        assert_turns_live_once(&mut village, 3);
    }
}

#[test]
fn a_member_with_a_new_vote_key_leaves_and_joins_again_to_sit() {
    sits_with_a_new_key(Village::bearing_one_rollback(4), Village::cut_power);
    sits_with_a_new_key(Village::of(4), Village::kill);
}

fn sits_with_a_new_key(mut village: Village, stop: fn(&mut Village, usize)) {
    village.cut_power(3);
    village.counterfeit = true;
    village.start(3, 0);
    village.run(25.0);
    village.cut_power(2);
    stop(&mut village, 1);
    village.counterfeit = false;
    village.run(0.1);
    village.start(1, 0);
    village.settle();
    assert!(village.accepts(3, "three of four"));
}
