//! What becomes of a cheater's datagrams on their way out.

use fastrand::Rng;
use murmuration_core::wire::{Frame, Hash, Item, Message, Parcel, Slot};
use murmuration_core::{Identity, PeerId};

use crate::edit::Edit;

/// The kinds of frames and of messages, and then two for what a hash or a signature covers: an object
/// of one chunk, and the items of the cheater's own parcels.
const KINDS: u8 = 32;
const OBJECT: u8 = 30;
const ITEMS: u8 = 31;
/// Messages are rare, and one run of a swarm is slow, so each is made the most of.
const COPIES_OF_A_MESSAGE: usize = 32;

pub struct Cheat<'a> {
    /// Applied to every frame of a kind. A message's kind counts on from those of the frames.
    pub edits: Vec<(u8, Edit<'a>)>,
    garbled_kinds: u32,
    rng: Rng,
    world: Hash,
    identity: Identity,
}

impl Cheat<'_> {
    pub fn new(world: Hash, identity: Identity) -> Self {
        Self { edits: Vec::new(), garbled_kinds: 0, rng: Rng::with_seed(0), world, identity }
    }

    /// The true frames still follow their garbled copies, so the swarm goes on into deeper states.
    pub fn garble(&mut self, kinds: u32, seed: u8) {
        (self.garbled_kinds, self.rng) = (kinds, Rng::with_seed(seed.into()));
    }

    /// What is sent in place of a datagram.
    pub fn on(&mut self, datagram: &[u8]) -> Vec<Vec<u8>> {
        let (mut sent, mut edited) = (Vec::new(), Vec::new());
        for frame in Frame::parse(datagram) {
            let mut frame = self.open(frame.expect("a peer sends only good frames"));
            let kind = frame.kind();
            if self.garbled_kinds >> kind & 1 == 1 {
                for _ in 0..if frame.is_message { COPIES_OF_A_MESSAGE } else { 1 } {
                    let mut copy = frame.clone();
                    random_edit(&mut self.rng).apply(&mut copy.body);
                    sent.push(copy.closed());
                }
            }
            let edits = self.edits.iter().filter(|(chosen, _)| chosen % KINDS == kind);
            edits.for_each(|(_, edit)| edit.apply(&mut frame.body));
            edited.extend(frame.closed());
        }
        sent.push(edited);
        sent
    }

    /// Edits what a frame's hash or signature covers, and makes that good again.
    fn open(&mut self, mut frame: Frame) -> Opened {
        match &mut frame {
            Frame::Message(Message::Chunk(chunk)) if chunk.count == 1 => {
                chunk.bytes = self.edited(OBJECT, &chunk.bytes).into();
                chunk.version = blake3::hash(&chunk.bytes).as_bytes().as_chunks().0[0];
            }
            Frame::Ball(reach, parcel) => {
                if let Some(parcel) = self.reworded(parcel) {
                    return Opened::of(&Frame::Ball(*reach, &parcel.bytes));
                }
            }
            _ => {}
        }
        Opened::of(&frame)
    }

    /// Suggestions of sets, changes to the roster and events, as the cheater signs them.
    fn reworded(&mut self, parcel: &[u8]) -> Option<Parcel> {
        let parcel = Parcel::parse(self.identity.id(), parcel.to_vec().into()).ok()?;
        if parcel.header.name.slot != Slot(0) {
            return None;
        }
        let (mut before, mut after) = (Vec::new(), Vec::new());
        for item in parcel.items() {
            item.write(&mut before);
            let mut bytes = Vec::new();
            if let Item::Piece(piece) = item {
                Item::Piece(&self.edited(ITEMS, piece)).write(&mut after);
            } else {
                item.write(&mut bytes);
                after.extend(self.edited(ITEMS, &bytes));
            }
        }
        (after != before && can_sign(&after))
            .then(|| Parcel::sign(&self.world, &self.identity, parcel.header, &after))
    }

    fn edited(&mut self, kind: u8, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        if self.garbled_kinds >> kind & 1 == 1 && self.rng.bool() {
            random_edit(&mut self.rng).apply(&mut bytes);
        }
        for (_, edit) in self.edits.iter().filter(|(chosen, _)| chosen % KINDS == kind) {
            edit.apply(&mut bytes);
        }
        bytes
    }
}

/// Signing insists on well-formed items that fit, as does every receiver before it verifies.
pub fn can_sign(items: &[u8]) -> bool {
    let unsigned = [&[0; 6], items, &[0; 64]].concat();
    items.len() <= 1000 && Parcel::parse(PeerId([0; 32]), unsigned.into()).is_ok()
}

/// Mostly near the start, where the counts and indexes are.
fn random_edit(rng: &mut Rng) -> Edit<'static> {
    let reach = 2 << rng.u16(2..10);
    let at = rng.u16(..reach);
    match rng.u8(..4) {
        0 => Edit::Enlarge(at, rng.u8(..)),
        1 => Edit::Add(at, rng.u8(..)),
        _ => Edit::Add(at, rng.i8(-3..=3) as u8),
    }
}

/// A frame whose body can be edited. A message's length is kept true, so that it is still read.
#[derive(Clone)]
struct Opened {
    tag: u8,
    is_message: bool,
    body: Vec<u8>,
}

impl Opened {
    fn of(frame: &Frame) -> Self {
        let (mut bytes, is_message) = (Vec::new(), matches!(frame, Frame::Message(_)));
        frame.write(&mut bytes);
        let prefix = if is_message { 2 + usize::from(bytes[1] >> 7) } else { 1 };
        Self { tag: bytes[0], is_message, body: bytes.split_off(prefix) }
    }

    fn kind(&self) -> u8 {
        let kind = self.tag + if self.is_message { self.body[0] } else { 0 };
        assert!(kind < OBJECT, "each kind of message has a number of its own");
        kind
    }

    fn closed(self) -> Vec<u8> {
        let length = [self.body.len() as u8 | 0x80, (self.body.len() >> 7) as u8];
        [&[self.tag][..], if self.is_message { &length[..] } else { &[] }, &self.body].concat()
    }
}
