//! Fetching a checkpoint, a snapshot or a blob from many servers at once.
//!
//! The name of each vouches for all its [`Pieces`]. So any server can give any part, and a false part shows at once
//! who sent it.

use bytes::Bytes;

use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::net::Net;
use crate::sync::fetch::Fetcher;
use crate::types::CheckpointId;
use crate::types::codec::{pack, unpack};
use crate::types::delta::Part;
use crate::types::pieces::Pieces;
use crate::types::snapshot::{PIECE_BYTES, outline};
use crate::wire::Object;

/// The fewest and the most pieces of a [`Transfer`] that are under way at once.
const WIDTH: (usize, usize) = (4, 32);

/// What a server has to offer: the outline, and then the pieces.
pub(super) fn checkpoint_parts(shared: &Shared, ledger: &Ledger) -> Vec<Bytes> {
    let whole = shared.packed(ledger.base, || pack(ledger));
    let pieces = whole.chunks(PIECE_BYTES).map(|piece| whole.slice_ref(piece));
    [outline(&whole).into()].into_iter().chain(pieces).collect()
}

/// The name of something that is fetched by its outline.
pub(crate) trait Outlined {
    /// What checks its parts.
    fn pieces(&self) -> Pieces;

    /// What to ask a server for. Part 0 is the outline, and the pieces follow.
    fn part(&self, part: u16) -> Object;

    /// The same for any part that its pieces want.
    fn object(&self, part: Part) -> Object {
        let Part::Plain(part) = part else { unreachable!("only a snapshot is rebuilt") };
        self.part(part)
    }
}

impl Outlined for CheckpointId {
    fn pieces(&self) -> Pieces {
        // Enough for 200,000 members.
        Pieces::outlined(self.hash, (32 << 20) / PIECE_BYTES)
    }

    fn part(&self, part: u16) -> Object {
        Object::Checkpoint(self.round, part)
    }
}

pub(crate) struct Assembly<Id = CheckpointId> {
    pub id: Id,
    pub pieces: Pieces,
}

impl<Id: Outlined> Assembly<Id> {
    pub fn new(id: Id) -> Self {
        Self { pieces: id.pieces(), id }
    }

    /// Takes the outline, which is part 0, or a piece. Returns whether it fits.
    pub fn take(&mut self, part: u16, bytes: Bytes) -> bool {
        self.pieces.take(part, bytes)
    }

    /// Asks for what is neither here nor on its way. Returns false if there is no hope of it.
    pub fn order(&self, net: &mut Net, fetcher: &mut Fetcher) -> bool {
        self.order_up_to(net, fetcher, usize::MAX)
    }

    /// The same, for only the first `width` parts that are lacking.
    fn order_up_to(&self, net: &mut Net, fetcher: &mut Fetcher, width: usize) -> bool {
        for part in self.pieces.wants().take(width) {
            let object = self.id.object(part);
            if let (Part::Patch(patch), Object::Patch(_, tag)) = (part, object) {
                fetcher.patches.insert(tag, patch);
            }
            if !fetcher.objects().any(|other| other == object) && !fetcher.order(net, object) {
                return fetcher.can_supply(object);
            }
        }
        true
    }

    pub fn has_outline(&self) -> bool {
        self.pieces.part(0).is_some()
    }

    pub fn is_whole(&self) -> bool {
        self.pieces.missing().next().is_none()
    }
}

impl Assembly {
    /// The ledger, unless the hash that was believed is of something else.
    pub fn finish(&self) -> Option<Ledger> {
        let ledger = unpack(&self.pieces.whole()?).and_then(Ledger::validated).ok();
        ledger.filter(|it| it.own_id() == Some(self.id))
    }
}

/// A download that runs beside the live stream.
pub(crate) struct Transfer {
    pub fetcher: Fetcher,
    /// How many pieces may be under way: one more after each, and half when the downlink queues.
    /// A fixed number delays the live stream on a narrow downlink (journal 90).
    width: usize,
}

impl Default for Transfer {
    fn default() -> Self {
        Self { fetcher: Fetcher::default(), width: WIDTH.0 }
    }
}

impl Transfer {
    /// Takes the parts that have come. Returns whether any was sound.
    pub fn take_in(&mut self, net: &mut Net, assembly: &mut Assembly<impl Outlined>) -> bool {
        let mut has_any = false;
        while let Some((server, object, bytes)) = self.fetcher.collect(net) {
            let part = match object {
                Object::Sketch(_, first) => Part::Sketch(first),
                Object::Patch(_, tag) => Part::Patch(self.fetcher.patches[&tag]),
                _ => Part::Plain(object.part()),
            };
            if !assembly.pieces.take_part(part, bytes) {
                net.counters.dropped_forged += 1;
                self.fetcher.suspect(server);
                continue;
            }
            let width = if net.uplink.downlink_queues { self.width / 2 } else { self.width + 1 };
            (self.width, has_any) = (width.clamp(WIDTH.0, WIDTH.1), true);
        }
        has_any
    }

    /// Asks for more. Returns false if there is no hope of it.
    pub fn order(&mut self, net: &mut Net, assembly: &Assembly<impl Outlined>) -> bool {
        let has_hope = assembly.order_up_to(net, &mut self.fetcher, self.width);
        if has_hope {
            self.fetcher.hedge(net);
        }
        has_hope
    }
}
