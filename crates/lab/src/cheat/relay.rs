//! What a cheater does with other peers' parcels, and with their goodwill.

use std::collections::VecDeque;

use bytes::Bytes;
use murmuration_core::vote::Digest;
use murmuration_core::wire::{
    Frame, HELLO_INDEX, Header, Item, Message, Object, Parcel, ParcelId, Statement,
};
use murmuration_core::{Bearings, PeerId, Round};

use super::Cheater;
use crate::scenario::Cheat;

/// The reach that has a ball pushed farthest.
pub const FAR: u32 = u32::MAX;
/// How many parcels it keeps to replay, and how many names to ask for.
const KEPT: usize = 512;
/// A flooder asks each link for this many parcels a round.
const WANTS: usize = 200;

/// What a cheater has overheard.
#[derive(Default)]
pub struct Loot {
    /// A sample of parcels, from the last round back to many seconds ago.
    parcels: Vec<Bytes>,
    names: VecDeque<(Round, ParcelId)>,
    /// The last few sets that were sealed.
    sealed: VecDeque<(Round, Digest)>,
}

impl Cheater {
    pub(super) fn overhear(&mut self, from: PeerId, bytes: &[u8]) {
        let Ok(Header { round, name, .. }) = Header::peek(bytes) else { return };
        let has_event = |parcel: Parcel| parcel.items().any(|item| matches!(item, Item::Event(..)));
        self.at_work = self.at_work
            || self.now >= self.behaves_until
                && Parcel::parse(from, Bytes::copy_from_slice(bytes)).is_ok_and(has_event);
        let Loot { parcels, names, .. } = &mut self.loot;
        names.push_front((round, name));
        names.truncate(KEPT);
        if self.rng.u8(..8) == 0 {
            parcels.push(Bytes::copy_from_slice(bytes));
            if parcels.len() > KEPT {
                parcels.swap_remove(self.rng.usize(..KEPT));
            }
        }
    }

    pub(super) fn note_sealed(&mut self, sealed: Statement) {
        let (round, digest) = (sealed.last_round(), sealed.digest);
        if !self.loot.sealed.contains(&(round, digest)) {
            self.loot.sealed.push_front((round, digest));
            self.loot.sealed.truncate(8);
        }
    }

    /// Changes the last byte before the signature, if a datagram ends in a parcel.
    pub(super) fn alter_parcels(&mut self, datagram: &mut [u8]) {
        if self.does(Cheat::Forge)
            && let Some(Ok(Frame::Ball(..))) = Frame::parse(datagram).last()
        {
            datagram[datagram.len() - 65] ^= 1;
            self.count(Cheat::Forge);
        }
    }

    /// What is left of a frame that the peer inside would pass on.
    pub(super) fn mistreat<'a>(&mut self, frame: Frame<'a>) -> Option<Frame<'a>> {
        let is_hello = |bytes| Header::peek(bytes).is_ok_and(|it| it.name.index == HELLO_INDEX);
        let is_others = |bytes| {
            Header::peek(bytes)
                .is_ok_and(|it| Some(it.name.slot) != self.peer.slot_of(self.identity.id()))
        };
        let ways: &[Cheat] = match frame {
            Frame::Ball(_, bytes)
                if self.does(Cheat::Accuse) && is_hello(bytes) && is_others(bytes) =>
            {
                return None;
            }
            // Forgers and flooders relay some, or they would have nothing to alter or to inflate.
            Frame::Ball(..) => {
                &[Cheat::RelayNothing, Cheat::WithholdBodies, Cheat::FloodEvents, Cheat::Forge]
            }
            Frame::Have(..) => &[Cheat::RelayNothing, Cheat::WithholdBodies],
            Frame::Message(Message::List(_)) => &[Cheat::RelayNothing, Cheat::LieVotes],
            Frame::Message(message) => return self.abuse_seat(message).map(Frame::Message),
            _ => return Some(frame),
        };
        match (self.pick(ways), frame) {
            (Some(Cheat::FloodEvents), Frame::Ball(_, parcel)) => Some(Frame::Ball(FAR, parcel)),
            (Some(way @ Cheat::RelayNothing), _)
            | (Some(way @ Cheat::WithholdBodies), Frame::Ball(..)) => {
                self.count(way);
                None
            }
            (_, frame) => Some(frame),
        }
    }

    /// Sends each link what nobody asked for.
    pub(super) fn pester(&mut self, bearings: Bearings, victims: &[PeerId]) {
        if self.does(Cheat::Replay)
            && let Some(old) = self.rng.choice(&self.loot.parcels).cloned()
        {
            // As it was, and with its round brought up to date.
            let (mut dated, mut round) = (old.to_vec(), [0; 10]);
            let round = postcard::to_slice(&bearings.round.0, &mut round).expect("it fits");
            dated.iter_mut().zip(round).for_each(|(byte, new)| *byte = *new);
            let balls = [Frame::Ball(FAR, &old), Frame::Ball(FAR, &dated)];
            self.attack(Cheat::Replay, victims, &balls);
        }
        if self.does(Cheat::WithholdBodies) {
            // The busy publishers' next parcels, before they exist, and some that never will.
            let names = self.recent_names(32, |_| true);
            let unborn = names.iter().map(|&name| ParcelId { index: 7, ..name }).collect();
            let haves =
                [Frame::Have(bearings.round, names), Frame::Have(bearings.round - 4, unborn)];
            self.attack(Cheat::WithholdBodies, victims, &haves);
        }
        if self.does(Cheat::FloodRequests) {
            let requests = self.requests(bearings);
            // It spares its own sources. Were they to cut it off too, it would fall behind the
            // world, and all its other ways would come to nothing.
            let mut others = victims.to_vec();
            others.retain(|victim| !self.heartbeats[victim].flags.announcing);
            self.attack(Cheat::FloodRequests, &others, &requests);
        }
    }

    fn recent_names(&self, count: usize, test: impl Fn(Round) -> bool) -> Vec<ParcelId> {
        let heard = self.loot.names.iter().filter(|&&(round, _)| test(round));
        let mut names: Vec<ParcelId> = heard.map(|&(_, name)| name).take(count).collect();
        names.sort_unstable();
        names.dedup();
        names
    }

    /// One datagram's worth of the requests that cost most to answer.
    fn requests(&mut self, bearings: Bearings) -> Vec<Frame<'static>> {
        let round = self.loot.names.get(KEPT / 8).map_or(bearings.head, |&(round, _)| round);
        let names = self.recent_names(WANTS, |heard| heard == round);
        let mut names = Vec::from_iter(names.into_iter().cycle().take(WANTS));
        names.sort_unstable();
        let lists =
            self.loot.sealed.iter().map(|&(round, digest)| Message::AskList(round, digest, 0));
        let checkpoint = self.peer.status(self.now).checkpoint.unwrap_or_default().round;
        let others = [
            Message::Fetch(Object::Sets(bearings.head - self.rng.u64(..200), 1024), 0, u128::MAX),
            Message::Fetch(Object::Checkpoint(checkpoint, 0), 0, u128::MAX),
            Message::AskProofs(bearings.head - 16, u16::MAX),
            Message::AskCheckpoint(checkpoint, checkpoint),
            Message::AskBootstrap(self.peer.status(self.now).contact),
        ];
        lists.chain(others).map(Frame::Message).chain([Frame::Want(round, names)]).collect()
    }
}
