//! What liars can and cannot do to the roster.

use super::eviction::ANSWER_ROUNDS;
use super::*;
use crate::types::{Date, Identity, MAX_CERTIFICATE_LIFE, World};

const SCHEME: Scheme = Scheme::Bls;
const VICTIM: Slot = Slot(0);

fn identity(number: u32) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into()).with_vote_secret(None)
}

fn contact(number: u32) -> Contact {
    Contact { id: identity(number).id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

impl Roster {
    /// Evicts at the end of a round that had parcels, and whose seats nobody suspects.
    fn evict_after(&mut self, round: Round) -> usize {
        self.evict((round, round), (&[], 0))
    }

    /// A roster of so many founders, who share one vote key.
    pub(crate) fn of(members: u32) -> Self {
        let key = SCHEME.key(&crate::types::VoteSecret([0; 32]));
        Self::founded(&Vec::from_iter((0..members).map(|it| (contact(it), key.clone()))), &[0; 32])
    }
}

/// Whether the peer with this number is the victim's neighbour, once a round that ends in `chain`
/// has let it in.
fn lands_beside_victim(roster: &Roster, certified: bool, number: u32, chain: u8) -> bool {
    let owner = Identity::from_secret([255; 32]);
    let world = World { certified, ..World::new(owner.id()) };
    let id = identity(number).id();
    let certificate = Certificate::sign(&world, &owner, id, Date(1), MAX_CERTIFICATE_LIFE);
    let joiner = identity(number).with_certificate(Some(certificate));
    let application =
        Application::new((&world.id(), SCHEME), &joiner, contact(number), Round(1), 0);
    let (mut roster, join) = (roster.clone(), Change::Join(Box::new(application)));
    let rules = (&world.id(), &mut Gate::new(&world), SCHEME);
    let slot = roster
        .apply(rules, (Round(1), &[chain; 32]), Slot(1), &join)
        .unwrap()
        .expect("it is let in");
    roster.neighbours(Some(VICTIM), Round(1) + WINDOW).contains(&slot)
}

/// The attacker knows the roster and the present chain, but not the round that will admit it.
#[test]
fn a_joiner_cannot_pick_a_key_that_sits_beside_its_victim() {
    let roster = Roster::of(320);
    let chosen = (320..2000).filter(|&it| lands_beside_victim(&roster, false, it, 0)).take(40);
    let beside = Vec::from_iter(chosen.map(|it| lands_beside_victim(&roster, false, it, 1)));
    assert_eq!(beside.len(), 40);
    assert!(beside.iter().filter(|&&it| it).count() < 12, "chance puts one in ten there");
}

#[test]
fn a_certified_member_that_rejoins_gets_the_same_neighbours() {
    let roster = Roster::of(100);
    for number in 100..130 {
        let tries = Vec::from_iter((0..8).map(|it| lands_beside_victim(&roster, true, number, it)));
        assert!(tries.iter().all(|&it| it == tries[0]));
    }
}

#[test]
fn even_all_its_neighbours_cannot_evict_a_member_that_answers() {
    let mut roster = Roster::of(200);
    let accuse = |roster: &mut Roster, round| {
        for neighbour in roster.neighbours(Some(VICTIM), round) {
            roster.accuse(neighbour, VICTIM, round);
        }
    };
    accuse(&mut roster, Round(1));
    assert_eq!(roster.evict_after(Round(ANSWER_ROUNDS)), 0, "it has all of that time");
    roster.acquit(VICTIM);
    assert_eq!(roster.evict_after(Round(2 * ANSWER_ROUNDS)), 0);
    accuse(&mut roster, Round(2 * ANSWER_ROUNDS));
    assert_eq!(roster.evict_after(Round(3 * ANSWER_ROUNDS)), 1);
}

/// A roster in which the victim has been dismissed in round 64, and the victim's new application.
fn with_a_returning_member(dismiss: fn(&mut Roster)) -> (Roster, Application) {
    let (mut roster, world) = (Roster::of(200), World::new(identity(0).id()));
    dismiss(&mut roster);
    let victim = identity(0).with_vote_secret(Some(crate::types::VoteSecret([0; 32])));
    let application = Application::new((&world.id(), SCHEME), &victim, contact(0), Round(72), 0);
    let (join, mut gate) = (Change::Join(Box::new(application.clone())), Gate::new(&world));
    let rules = (&world.id(), &mut gate, SCHEME);
    assert_eq!(roster.apply(rules, (Round(82), &[0; 32]), Slot(1), &join).unwrap(), None);
    (roster, application)
}

#[test]
fn an_evicted_member_returns_a_window_after_it_applies_and_no_open_round_changes() {
    let (roster, application) = with_a_returning_member(|roster| {
        roster.member_mut(VICTIM).unwrap().suspected = Some(Round(0));
        assert_eq!(roster.evict_after(Round(ANSWER_ROUNDS)), 1);
    });
    let active = [82, 96, 97, 113, 114].map(|round| roster.active(VICTIM, Round(round)).is_some());
    assert_eq!(active, [true, true, false, false, true]);
    assert!(roster.member(VICTIM).unwrap().is_voter() && !roster.has_departing());
    assert!(!roster.has_use_for(&application));
}

#[test]
fn an_application_does_not_undo_a_leave() {
    let (roster, _) = with_a_returning_member(|roster| roster.dismiss(VICTIM, Round(2 * WINDOW)));
    assert!(roster.active(VICTIM, Round(114)).is_none() && roster.has_departing());
}

/// Ten voters, of which the first so many have been suspected since round 0.
fn with_suspects(suspects: u32) -> Roster {
    let mut roster = Roster::of(10);
    (0..suspects).for_each(|it| roster.member_mut(Slot(it)).unwrap().suspected = Some(Round(0)));
    roster
}

#[test]
fn rounds_that_were_sealed_empty_count_against_no_suspect() {
    let evicted = |heard| with_suspects(1).evict((Round(640), Round(heard)), (&[], 0));
    assert_eq!([0, 23, 24, 640].map(evicted), [0, 0, 1, 1]);
}

#[test]
fn no_more_seats_are_evicted_than_the_round_could_be_sealed_without() {
    let (seats, end) = (Vec::from_iter((0..10).map(Slot)), (Round(32), Round(32)));
    let evicted = |suspects| with_suspects(suspects).evict(end, (&seats, 4));
    assert_eq!([4, 5, 9].map(evicted), [4, 0, 0]);
    assert_eq!(with_suspects(9).evict(end, (&seats[9..], 0)), 5, "half of those without seats");

    let mut roster = with_suspects(4);
    roster.evict(end, (&seats, 4));
    roster.member_mut(Slot(4)).unwrap().suspected = Some(Round(0));
    assert_eq!(roster.evict((Round(64), Round(64)), (&seats, 4)), 0, "the same seats still sit");
}

#[test]
fn followers_cannot_make_a_voter_a_suspect_at_any_size() {
    for (voters, members) in [(3, 20), (3, 200), (60, 600)] {
        let mut roster = Roster::of(members);
        (voters..members).for_each(|it| roster.member_mut(Slot(it)).unwrap().vote_key = None);
        (voters..members).for_each(|it| roster.accuse(Slot(it), VICTIM, Round(1)));
        assert!(!roster.is_accused(VICTIM));
        for watcher in roster.watchers(VICTIM, Round(1)) {
            assert!(roster.fellow_voters(watcher, Round(1)).contains(&VICTIM), "it has a link");
            roster.accuse(watcher, VICTIM, Round(1));
        }
        assert!(roster.member(VICTIM).unwrap().suspected.is_some());
    }
}

/// Has a sponsor publish the application of the follower with this number. Returns its slot, if it is let in.
fn sponsor(roster: &mut Roster, sponsor: Slot, number: u32, round: Round) -> Option<Slot> {
    let world = World::new(PeerId([0; 32]));
    let application =
        Application::new((&world.id(), SCHEME), &identity(number), contact(number), round, 0);
    let rules = (&world.id(), &mut Gate::new(&world), SCHEME);
    roster.apply(rules, (round, &[0; 32]), sponsor, &Change::Join(application.into())).unwrap()
}

#[test]
fn no_member_can_use_up_another_voters_share_of_followers() {
    let (mut roster, mut numbers) = (Roster::of(64), 64..);
    let mut fill = |roster: &mut Roster, slot| {
        let mut next = || sponsor(roster, slot, numbers.next()?, Round(1));
        Vec::from_iter(std::iter::from_fn(&mut next).take(2000))
    };
    let followers = fill(&mut roster, Slot(0));
    let theirs = fill(&mut roster, followers[0]);
    assert_eq!((followers.len(), theirs.len()), (1024, 512));
    roster = crate::types::codec::unpack(&pack(&roster)).unwrap();
    roster.index().unwrap();
    let more = [Slot(0), followers[1], theirs[0], Slot(1)].map(|it| fill(&mut roster, it).len());
    assert_eq!(more, [0, 0, 0, 1024]);
}

/// Nobody accuses the made-up followers. The players answer half a window after they are suspected.
#[test]
fn a_host_takes_ten_thousand_players_and_then_evicts_silent_followers_as_fast_as_they_come() {
    let (mut roster, mut numbers) = (Roster::of(1), 1..);
    let (players, mut refused, mut most) = (1..=10_000, 0, 0);
    for round in (1..1400).map(Round) {
        for number in numbers.by_ref().take(16) {
            refused += usize::from(sponsor(&mut roster, Slot(0), number, round).is_none());
        }
        let is_suspect = |it: &Slot| roster.member(*it).is_some_and(|it| it.suspected.is_some());
        if round.0.is_multiple_of(WINDOW / 2) {
            let suspects = Vec::from_iter(players.clone().map(Slot).filter(is_suspect));
            assert!(suspects.is_empty() || round.0 > 700, "the players alone are not checked");
            assert!(suspects.iter().all(|&it| roster.is_accused(it)), "a parcel would acquit it");
            suspects.into_iter().for_each(|it| roster.acquit(it));
        }
        if round.0.is_multiple_of(WINDOW) {
            roster.evict_after(round);
        }
        roster.tidy(round);
        most = most.max(roster.listed());
    }
    assert!(players.into_iter().all(|it| roster.find(contact(it).id).is_some()));
    assert!(most <= 1 + (1 << 14) && refused < 600, "{most} members, and {refused} refused");
}
