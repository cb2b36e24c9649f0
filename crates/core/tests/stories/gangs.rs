//! What a few liars can do to one honest member.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use murmuration_core::wire::{Application, Change, Frame, Item, Message, Parcel};
use murmuration_core::{Contact, Scheme};

use crate::village::{Village, identity};

const VICTIM: usize = 1;

/// Hands a peer one message in the name of another.
fn tell(village: &mut Village, (from, to): (usize, usize), message: Message) {
    let mut datagram = Vec::new();
    Frame::Message(message).write(&mut datagram);
    village.with(to, |peer, now| peer.handle_datagram(now, identity(from).id(), &datagram));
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
    let (world, from) = (village.world.id(), village.with(VICTIM, |it, now| it.status(now).round));
    for nonce in 0..50 {
        let rules = (&world, Scheme::Insecure);
        let application = Application::new(rules, &identity(applicant), contact, from, nonce);
        tell(&mut village, (applicant, VICTIM), Message::Apply(Box::new(application)));
    }
    village.run(2.5);
    assert_eq!(published.borrow().len(), 1);
    assert_eq!(village.with(0, |peer, _| peer.members()), 4);
}
