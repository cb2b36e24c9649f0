//! What liars can and cannot do to the roster.

use super::*;
use crate::types::Bls;
use crate::types::{Date, Identity, MAX_PERMIT_LIFE, World};

const SCHEME: Scheme = &Bls;
const VICTIM: Slot = Slot(0);

fn identity(number: u32) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into()).with_vote_secret(None)
}

fn contact(number: u32) -> Contact {
    Contact { id: identity(number).id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

impl Roster {
    /// A roster of so many founders, who share one vote key.
    pub(crate) fn of(members: u32) -> Self {
        let key = SCHEME.key(&crate::types::VoteSecret([0; 32]));
        Self::founded(&Vec::from_iter((0..members).map(|it| (contact(it), key.clone()))), &[0; 32])
    }
}

/// Whether the peer with this number is the victim's neighbour, once a round that ends in `chain`
/// has let it in.
fn lands_beside_victim(roster: &Roster, needs_permit: bool, number: u32, chain: u8) -> bool {
    let owner = Identity::from_secret([255; 32]);
    let world = World { needs_permit, ..World::new(owner.id()) };
    let id = identity(number).id();
    let permit = Permit::sign(&world, &owner, id, Date(1), MAX_PERMIT_LIFE);
    let joiner = identity(number).with_permit(Some(permit));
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
fn a_member_with_a_permit_that_rejoins_gets_the_same_neighbours() {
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
    assert_eq!(roster.evict(Round(ANSWER_ROUNDS)), 0, "it has all of that time");
    roster.acquit(VICTIM);
    assert_eq!(roster.evict(Round(2 * ANSWER_ROUNDS)), 0);
    accuse(&mut roster, Round(2 * ANSWER_ROUNDS));
    assert_eq!(roster.evict(Round(3 * ANSWER_ROUNDS)), 1);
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
        assert_eq!(roster.evict(Round(ANSWER_ROUNDS)), 1);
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
