//! A member with valid keys. A real peer runs underneath, so that it keeps its seat and its links.
//!
//! It sends edited copies of that peer's frames, answers questions falsely, says things unasked, and
//! signs parcels of its own. Whatever it has edited and can sign, it signs again.

use murmuration_core::vote::Memory;
use murmuration_core::wire::{
    Change, Frame, Hash, Header, Item, Message, Parcel, ParcelId, SUGGESTION_INDEX, Signers, Slot,
    Sum,
};
use murmuration_core::{Identity, Peer, Round, Scheme, Time};

use crate::forge::{Forge, pack};

/// The transport takes packets of 1,232 bytes, so a liar's datagrams can be longer than honest ones.
const MAX_DATAGRAM_BYTES: usize = 1229;
/// A rare frame is made the most of: this many edited copies of it are sent, over the number sent before.
const COPIES_OF_THE_FIRST: u32 = 32;

pub struct Liar {
    forge: Forge,
    identity: Identity,
    world: Hash,
    /// How many peers it can send to.
    pub peers: usize,
    /// Which kinds of frames it lies in, a bit each. In one run the first ban would hide the rest.
    kinds: u64,
    lies_one_in: u32,
    /// How many of each kind it has edited.
    edited: [u32; 64],
    /// It sends the true frame after its edited copies, so that the conversation goes on.
    keeps_truth: bool,
    /// Its heartbeats make it the first to be asked for anything.
    boasts: bool,
    /// The datagrams to send, each with its receiver.
    pub outbox: Vec<(usize, Vec<u8>)>,
}

/// The bytes that tell a frame's variant in postcard, and its message's.
fn variant(frame: &Frame) -> Vec<u8> {
    pack(frame)[..1 + usize::from(matches!(frame, Frame::Message(_)))].to_vec()
}

fn kind(frame: &Frame) -> usize {
    variant(frame).iter().map(|&it| usize::from(it)).sum::<usize>() % 64
}

impl Liar {
    pub fn new(mut forge: Forge, identity: Identity, world: Hash) -> Self {
        let kinds = (0..forge.pick(&[1, 1, 2])).fold(u64::MAX, |all, _| all & forge.rng.u64(..));
        let (lies_one_in, keeps_truth, boasts) =
            (forge.pick(&[2, 10, 50]), !forge.one_in(4), forge.one_in(3));
        let (peers, edited, outbox) = (0, [0; 64], Vec::new());
        Self {
            forge,
            identity,
            world,
            peers,
            kinds,
            lies_one_in,
            edited,
            keeps_truth,
            boasts,
            outbox,
        }
    }

    fn lies_in(&self, frame: &Frame) -> bool {
        self.kinds >> kind(frame) & 1 == 1
    }

    /// Takes what its real peer sends.
    pub fn on_outgoing(&mut self, peer: &Peer, to: usize, datagram: &[u8]) {
        let mut truth = Vec::new();
        for mut frame in Frame::parse(datagram).flatten() {
            if let (Frame::Heartbeat(it), true) = (&mut frame, self.boasts) {
                (it.head, it.uplink) = (it.head + 20, 255);
            }
            let edited = &mut self.edited[kind(&frame)];
            *edited += 1;
            let copies = (COPIES_OF_THE_FIRST / edited.isqrt())
                .max(self.forge.one_in(self.lies_one_in).into());
            let copies = if self.lies_in(&frame) { copies } else { 0 };
            for _ in 0..copies {
                let edited = self.forge.edit::<Frame>(pack(&frame));
                self.send(peer, to, &edited);
            }
            if copies == 0 || self.keeps_truth {
                frame.write(&mut truth);
            }
        }
        self.outbox.push((to, truth));
    }

    /// Learns from what it is sent, and answers before its real peer can.
    pub fn on_incoming(&mut self, peer: &Peer, from: usize, datagram: &[u8]) {
        for frame in Frame::parse(datagram).flatten() {
            self.forge.learn::<Frame>(pack(&frame));
            if self.lies_in(&frame) && self.forge.one_in(self.lies_one_in) {
                // An answer's variant follows its question's, and its fields are mostly the latest seen.
                let mut answer = variant(&frame);
                *answer.last_mut().unwrap() += 1;
                let answer = self.forge.invent::<Frame>(&answer);
                self.send(peer, from, &answer);
            }
        }
    }

    /// Says something unasked. Call this every few milliseconds.
    pub fn take_turn(&mut self, peer: &Peer, now: Time) {
        let Some((at, slot)) = peer.bearings(now).zip(peer.slot_of(self.identity.id())) else {
            return;
        };
        match self.forge.rng.u8(..40) {
            0 if self.lies_in(&Frame::Ball(0, &[])) => {
                let round = at.round + self.forge.pick(&[0, 0, 1, 1, 4, 20]);
                self.publish(round, slot, at.sequence)
            }
            1 => {
                let round = at.head + self.forge.pick(&[1, 1, 2, 8]);
                self.suggest(peer, round, slot)
            }
            ..20 => {
                // A frame's first byte in postcard, which says that it is a message.
                let message = &variant(&Frame::Message(Message::Ping(Default::default())))
                    [..self.forge.pick(&[0, 1, 1])];
                let (frame, to) =
                    (self.forge.invent::<Frame>(message), self.forge.rng.usize(..self.peers));
                if postcard::from_bytes(&frame).is_ok_and(|it| self.lies_in(&it)) {
                    self.send(peer, to, &frame);
                }
            }
            _ => {}
        }
    }

    /// Sends the frame with this postcard form, and first makes good the signature or the hash in it.
    fn send(&mut self, peer: &Peer, to: usize, packed: &[u8]) {
        let Ok(mut frame) = postcard::from_bytes::<Frame>(packed) else { return };
        let signed;
        match &mut frame {
            _ if self.forge.one_in(10) => {}
            Frame::Ball(_, bytes) => {
                signed = self.sign_parcel(bytes);
                *bytes = signed.as_ref().map_or(bytes, |it| &it.bytes);
            }
            Frame::Message(Message::Vote { vote, .. } | Message::Sum { sum: vote, .. })
                if self.forge.rng.bool() =>
            {
                *vote = self.sign_vote(peer, vote).map_or(vote.clone(), Into::into);
            }
            Frame::Message(Message::Chunk(it)) if it.count == 1 => {
                it.version = blake3::hash(&it.bytes).as_bytes().as_chunks().0[0];
            }
            _ => {}
        }
        self.post(to, &frame);
    }

    fn post(&mut self, to: usize, frame: &Frame) {
        let mut datagram = Vec::new();
        frame.write(&mut datagram);
        self.outbox.extend((datagram.len() <= MAX_DATAGRAM_BYTES).then_some((to, datagram)));
    }

    /// Its own signature on these bytes, if they are a well-formed parcel.
    fn sign_parcel(&self, bytes: &[u8]) -> Option<Parcel> {
        let (parcel, mut items) =
            (Parcel::parse(self.identity.id(), bytes.to_vec().into()).ok()?, Vec::new());
        parcel.items().for_each(|item| item.write(&mut items));
        Some(Parcel::sign(&self.world, &self.identity, parcel.header, &items))
    }

    /// Its own true vote for the same statement, perhaps many times over.
    fn sign_vote(&mut self, peer: &Peer, like: &Sum) -> Option<Sum> {
        let memory =
            self.forge.pick(&[Memory::Sure, Memory::Sure, Memory::Restarted, Memory::Blank]);
        let (vote, times) =
            (peer.sign_vote(like.statement, memory)?, self.forge.pick(&[1, 1, 1, 2, 255]));
        let signer = vote.signers.unpack(usize::MAX).ok()?[0];
        let signers = Signers::pack(std::iter::repeat_n(signer, times))?;
        let signature = Scheme::Insecure.sum(std::iter::repeat_n(vote.signature, times))?;
        Some(Sum { signers, signature, ..vote })
    }

    /// Gives a parcel to everyone or to some, perhaps with a few bytes changed.
    fn spread(&mut self, parcel: &Parcel) {
        let (one_in, reach) =
            (self.forge.pick(&[1, 1, 2, 8]), self.forge.pick(&[0, 0, 5, u32::MAX]));
        let mut bytes = parcel.bytes.to_vec();
        if self.forge.rng.bool() {
            self.forge.garble(&mut bytes);
        }
        let Some(parcel) = self.sign_parcel(&bytes) else { return };
        for to in 0..self.peers {
            if self.forge.one_in(one_in) {
                self.post(to, &Frame::Ball(reach, &parcel.bytes));
            }
        }
    }

    fn publish(&mut self, round: Round, slot: Slot, sequence: u16) {
        for index in 0..self.forge.pick(&[1, 1, 1, 2, 20]) {
            let mut items = Vec::new();
            for _ in 0..self.forge.pick(&[0, 1, 1, 2, 30]) {
                let (payload, before) = (vec![7; self.forge.length(1040)], items.len());
                let change = postcard::from_bytes(&self.forge.invent::<Change>(&[]));
                let item = match (self.forge.rng.u8(..6), change) {
                    (0, _) => Item::Event(&payload, Some(self.forge.rng.u64(..4))),
                    (1, _) => Item::Piece(&payload),
                    // It would spend most of each run off the roster.
                    (3.., Ok(change)) if change != Change::Leave || self.forge.one_in(200) => {
                        Item::Change(change)
                    }
                    _ => Item::Event(&payload, None),
                };
                item.write(&mut items);
                items.truncate(if items.len() > 1050 { before } else { items.len() });
            }
            let (name, sequence) = (ParcelId { slot, index }, sequence.wrapping_add(index as u16));
            let header = Header { round, name, sequence, fraction: 0 };
            self.spread(&Parcel::sign(&self.world, &self.identity, header, &items));
        }
    }

    /// Suggests half of the parcels that it has, long before any suggestion is due.
    fn suggest(&mut self, peer: &Peer, round: Round, slot: Slot) {
        let (index, half) =
            (SUGGESTION_INDEX + self.forge.pick(&[0, 0, 48, 96]), self.forge.rng.u8(..2));
        for part in peer.suggest(round, ParcelId { slot, index }, |it| it.hash[0] % 2 == half) {
            self.spread(&part);
        }
    }
}
