//! What stories need to put words in a liar's mouth.

use murmuration_core::wire::{
    Application, Change, Flags, Frame, HELLO_INDEX, Header, Heartbeat, Item, Parcel, ParcelId,
};
use murmuration_core::{Contact, Identity, Round, Scheme};

use crate::village::{Village, identity};

pub fn tell(village: &mut Village, from: usize, to: usize, frame: &Frame) {
    let mut datagram = Vec::new();
    frame.write(&mut datagram);
    village.inject(from, to, &datagram);
}

pub fn round_under_way(village: &mut Village, index: usize) -> Round {
    village.with(index, |peer, now| peer.bearings(now)).unwrap().round
}

pub fn hello(village: &mut Village, liar: usize, round: Round, nonce: u64) -> Parcel {
    let slot = village.with(liar, |peer, _| peer.slot_of(identity(liar).id())).unwrap();
    let (name, mut items) = (ParcelId { slot, index: HELLO_INDEX }, Vec::new());
    Item::Change(Change::Hello(nonce)).write(&mut items);
    let header = Header { round, name, sequence: 0, fraction: 0 };
    Parcel::sign(&village.world.id(), &identity(liar), header, &items)
}

/// Hands some peers a parcel of the liar's, unasked. Its own peer gets it from another.
pub fn hand_over(village: &mut Village, liar: usize, whom: &[usize], parcel: &Parcel) {
    for &to in whom {
        let from = if to == liar { usize::from(liar == 0) } else { liar };
        if village.with(to, |peer, _| !peer.view().contains(&identity(from).id())) {
            let flags = Flags { needs_you: true, ..Flags::default() };
            tell(village, from, to, &Frame::Heartbeat(Heartbeat { flags, ..Heartbeat::default() }));
        }
        tell(village, from, to, &Frame::Ball(0, &parcel.bytes));
    }
}

/// Has a member publish applications for so many followers that never run. Returns their keys.
pub fn make_up(village: &mut Village, guest: usize, count: u32) -> Vec<Identity> {
    make_up_members(village, guest, count, |key| key.with_vote_secret(None))
}

/// The same for voters, unless `adapt` takes their vote keys.
pub fn make_up_members(
    village: &mut Village,
    guest: usize,
    count: u32,
    adapt: fn(Identity) -> Identity,
) -> Vec<Identity> {
    let mut keys = Vec::new();
    for number in 0..count {
        let secret = blake3::hash(&number.to_le_bytes()).into();
        let key = adapt(Identity::from_secret(secret));
        let contact = Contact { id: key.id(), addr: ([127, 0, 0, 9], 9).into(), relay: None };
        let head = village.with(guest, |peer, now| peer.bearings(now)).unwrap().head;
        let rules = (&village.world.id(), Scheme::Insecure);
        let join = Change::Join(Application::new(rules, &key, contact, head, 0).into());
        village.with(guest, |peer, now| peer.publish_change(now, join));
        village.run(0.004);
        keys.push(key);
    }
    keys
}
