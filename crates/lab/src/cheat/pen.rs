//! The parcels that a cheater signs.

use std::collections::{BTreeMap, VecDeque};

use murmuration_core::params::{NEIGHBOURS, balls};
use murmuration_core::wire::{
    Change, Frame, HELLO_INDEX, Header, Item, Message, Parcel, ParcelId, SUGGESTION_INDEX, Slot,
};
use murmuration_core::{Bearings, Block, PeerId, Round};

use super::Cheater;
use super::relay::FAR;
use crate::scenario::Cheat;

/// A cheater plays one trick in this many rounds, so a gang of a hundred plays ten in each.
const TRICK_ROUNDS: u32 = 10;
const TRICKS: [Cheat; 6] = [
    Cheat::Forge,
    Cheat::Equivocate,
    Cheat::StampFuture,
    Cheat::StampPast,
    Cheat::LastMoment,
    Cheat::Accuse,
];
/// A flooder sends this many full parcels a round, to three links each, and lets the honest do the
/// rest. That is 4 Mbit/s of its uplink, and a third of the default limit for one publisher.
const FLOOD_PARCELS: usize = 16;
const FLOOD_COPIES: usize = 3;
/// A quiet flood's payloads in one round, from the whole gang: the default world's capacity.
const QUIET_FLOOD_BYTES: usize = 100_000;
/// So many accusations fit in one parcel.
const MOST_ACCUSED: usize = 100;
/// It backdates by up to this many rounds, well past where that stops working.
const MOST_BACKDATING: u64 = 16;
/// A backdated bid's payload, which ends in its number of rounds and names a counter in the report.
const BACKDATED: &str = "delivered_backdated_by_";
/// The reach that asks an accomplice to pass a ball on at once.
pub const FOR_ACCOMPLICE: u32 = FAR - 1;

/// Keeps a cheater's parcels in sequence as far as it can, so that they count.
#[derive(Default)]
pub struct Pen {
    /// The round and sequence number of each parcel that is not sealed yet.
    flights: VecDeque<(Round, u16)>,
    /// The last round in which it has seen a prevote, and its clock then.
    pub closed: (Round, Round),
    /// The backdated bids that were delivered, by payload.
    pub backdated: BTreeMap<String, u64>,
}

impl Pen {
    fn header(&mut self, bearings: Bearings, slot: Slot, round: Round) -> Header {
        self.flights.retain(|&(stamped, _)| stamped > bearings.head);
        let index = self.flights.iter().filter(|&&(stamped, _)| stamped == round).count() as u32;
        let in_step = self.flights.front().is_some_and(|&(_, first)| first == bearings.sequence);
        let next = self.flights.back().filter(|_| in_step).map(|(_, last)| last.wrapping_add(1));
        let sequence = next.unwrap_or(bearings.sequence);
        self.flights.push_back((round, sequence));
        Header { round, name: ParcelId { slot, index }, sequence, fraction: 0 }
    }
}

impl Cheater {
    /// Signs and sends this round's parcels.
    pub(super) fn write(&mut self, bearings: Bearings, victims: &[PeerId]) {
        let Some(slot) = self.peer.slot_of(self.identity.id()) else { return };
        let says_hello = self.does(Cheat::TwoFacedHellos);
        let flood = if self.does(Cheat::FloodEvents) { FLOOD_PARCELS } else { 0 };
        let ahead = if self.peer.has_drafts() { self.plot.flood_ahead_rounds } else { 0 };
        for _ in 0..flood {
            let header = self.pen.header(bearings, slot, bearings.round + ahead);
            let some = self.rng.choose_multiple(victims.iter().copied(), FLOOD_COPIES);
            self.publish(Cheat::FloodEvents, header, &[Item::Event(&[0; 1000], None)], &some);
        }
        let patient = if self.does(Cheat::FloodPatiently) { FLOOD_PARCELS } else { 0 };
        for index in 0..patient as u32 {
            if !self.peer.would_get_away_with(bearings.round, ParcelId { slot, index }, 1000) {
                break;
            }
            let header = self.pen.header(bearings, slot, bearings.round);
            self.publish(Cheat::FloodPatiently, header, &[Item::Event(&[0; 900], None)], victims);
        }
        if self.does(Cheat::FloodQuietly) {
            let header = self.pen.header(bearings, slot, bearings.round);
            let bytes = (QUIET_FLOOD_BYTES / self.plot.members.len()).clamp(100, 900);
            self.publish(
                Cheat::FloodQuietly,
                header,
                &[Item::Event(&[0; 900][..bytes], None)],
                victims,
            );
        }
        for (victim, nonce) in victims.iter().zip(0..).filter(|_| says_hello) {
            let name = ParcelId { slot, index: HELLO_INDEX };
            let header = Header { round: bearings.round + 1, name, sequence: 0, fraction: 0 };
            let hello = [Item::Change(Change::Hello(nonce))];
            self.publish(Cheat::TwoFacedHellos, header, &hello, &[*victim]);
        }
        if self.rng.u32(..TRICK_ROUNDS) == 0
            && let Some(way) = self.pick(&TRICKS)
        {
            self.play(way, bearings, slot, victims);
        }
    }

    fn play(&mut self, way: Cheat, bearings: Bearings, slot: Slot, victims: &[PeerId]) {
        let (now, (held, then)) = (bearings.round, self.pen.closed);
        let round = match way {
            Cheat::StampFuture => now + [8, 20, 1000, 1 << 50][self.rng.usize(..4)],
            Cheat::StampPast => now - self.rng.u64(1..=MOST_BACKDATING),
            // From just before the honest say what they hold, until their second attempt.
            Cheat::LastMoment => now - then.since(held) + 3 - self.rng.u64(..8),
            _ => now,
        };
        let (half, rest) = victims.split_at(victims.len() / 2);
        let slots = Vec::from_iter(victims.iter().filter_map(|&victim| self.peer.slot_of(victim)));
        let (bid, other_bid) = ([Item::Event(b"I bid 9", None)], [Item::Event(b"I bid 1", None)]);
        if way == Cheat::Forge {
            // It gets in first, under the name that its victim's next parcel will have.
            let Some(slot) = self.rng.choice(slots) else { return };
            let header =
                Header { round, name: ParcelId { slot, index: 0 }, sequence: 0, fraction: 0 };
            return self.publish(way, header, &bid, victims);
        }
        // A parcel for a round that may never come must not hold up the cheater's others.
        let mut spare = Pen::default();
        let pen = if round > now + 32 { &mut spare } else { &mut self.pen };
        let header = pen.header(bearings, slot, round);
        match way {
            Cheat::Equivocate => {
                self.publish(way, header, &bid, half);
                self.publish(way, header, &other_bid, rest);
            }
            Cheat::StampPast => {
                // Links refuse a late parcel from its publisher, so an accomplice hands it over.
                let bid = format!("{BACKDATED}{:02}", now.since(round));
                let parcel = self.sign(header, &[Item::Event(bid.as_bytes(), None)]);
                let mut links = self.peer.view();
                links.retain(|link| self.plot.members.contains(link));
                let ball = [Frame::Ball(FOR_ACCOMPLICE, &parcel.bytes)];
                match self.rng.choice(links) {
                    Some(accomplice) => self.send(accomplice, None, &ball),
                    None => self.attack(way, victims, &ball),
                }
            }
            Cheat::LastMoment => self.publish(way, header, &bid, half),
            Cheat::Accuse => {
                let accuse = |&slot| Item::Change(Change::Accuse(slot));
                self.publish(
                    way,
                    header,
                    &Vec::from_iter(slots.iter().take(MOST_ACCUSED).map(accuse)),
                    victims,
                );
            }
            _ => self.publish(way, header, &bid, victims),
        }
    }

    /// Whether a frame has a flooder's own honest parcel. That shares its name with one of the
    /// flood's, and the two together would have it barred.
    pub(super) fn gives_away(&self, frame: &Frame) -> bool {
        let bytes = match frame {
            Frame::Ball(_, bytes) => *bytes,
            Frame::Message(Message::Submit(_, bytes)) => &bytes[..],
            _ => return false,
        };
        let is_own = |Header { name, .. }| {
            name.index < SUGGESTION_INDEX
                && self.peer.slot_of(self.identity.id()) == Some(name.slot)
        };
        [Cheat::FloodEvents, Cheat::FloodQuietly, Cheat::FloodPatiently]
            .iter()
            .any(|&way| self.does(way))
            && Header::peek(bytes).is_ok_and(is_own)
    }

    /// Hands an accomplice's late parcel to every link.
    pub(super) fn push_for_accomplice(&mut self, parcel: &[u8]) {
        let victims = self.victims();
        self.attack(Cheat::StampPast, &victims, &[Frame::Ball(FAR, parcel)]);
    }

    /// Counts its own backdated bids that the world delivered, by how many rounds they gained.
    pub(super) fn note_success(&mut self, block: &Block) {
        for event in block.events().iter().filter(|it| it.id.broadcaster == self.identity.id()) {
            if event.payload.starts_with(BACKDATED.as_bytes()) {
                let name = String::from_utf8_lossy(&event.payload).into_owned();
                *self.pen.backdated.entry(name).or_default() += 1;
            }
        }
    }

    fn sign(&self, header: Header, items: &[Item]) -> Parcel {
        let mut contents = Vec::new();
        items.iter().for_each(|item| item.write(&mut contents));
        Parcel::sign(&self.world, &self.identity, header, &contents)
    }

    fn publish(&mut self, way: Cheat, header: Header, items: &[Item], victims: &[PeerId]) {
        let parcel = self.sign(header, items);
        // But for a flood, it asks no more of its links than an honest publisher does.
        let members = self.peer.bearings(self.now).map_or(1, |bearings| bearings.members);
        let reach =
            if way == Cheat::FloodEvents { FAR } else { (balls(members) / NEIGHBOURS) as u32 };
        self.attack(way, victims, &[Frame::Ball(reach, &parcel.bytes)]);
    }
}
