//! What a parent pushes to a starved peer for rounds that this has yet to open.
//!
//! Were that dropped, each stall would make holes a window later, and the replay of those would be the next stall. So it
//! is kept unchecked, and the peer receives each round once however far it trails (journal 9102).

use std::collections::BTreeMap;

use crate::chain::parcel::Header;
use crate::council::window::Window;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::params::WINDOW;
use crate::types::{PeerId, Round};
use crate::wire::{Frame, Message};

/// It keeps so many rounds beyond the window, and so many bytes: about 13 s of the reference workload.
const MOST_ROUNDS: u64 = 4 * WINDOW;
const MOST_BYTES: usize = 4 << 20;
/// A tick takes up so many rounds, so that the socket is read meanwhile.
const ROUNDS_PER_TICK: usize = 12;

#[derive(Default)]
pub(crate) struct Ahead {
    /// Each parent's frames, one after another.
    frames: BTreeMap<(Round, PeerId), Vec<u8>>,
    bytes: usize,
}

impl Ahead {
    /// Keeps a frame if it is such a parcel or proof, and there is room. Returns whether it has.
    pub fn keep(&mut self, net: &Net, window: &Window, from: LinkId, frame: &Frame) -> bool {
        let round = match frame {
            _ if !net.is_starved() || !net[from].parent || self.bytes >= MOST_BYTES => None,
            Frame::Ball(0, parcel) => Header::peek(parcel).ok().map(|it| it.round),
            Frame::Message(Message::Proof(proof)) => Some(proof.statement.round),
            _ => None,
        };
        let is_ahead = |it: &Round| (1..=MOST_ROUNDS).contains(&it.since(window.last()));
        let Some(round) = round.filter(is_ahead) else { return false };
        let frames = self.frames.entry((round, net[from].peer)).or_default();
        self.bytes -= frames.len();
        frame.write(frames);
        self.bytes += frames.len();
        true
    }

    /// The first round of which it has anything.
    pub fn first(&self) -> Option<Round> {
        self.frames.first_key_value().map(|(key, _)| key.0)
    }

    /// The frames of the first few rounds that have opened since, with their senders.
    pub fn take_opened(&mut self, window: &Window) -> Vec<(PeerId, Vec<u8>)> {
        let mut opened = Vec::new();
        while opened.len() < ROUNDS_PER_TICK
            && let Some(first) = self.frames.first_entry().filter(|it| it.key().0 <= window.last())
        {
            let ((round, from), frames) = first.remove_entry();
            self.bytes -= frames.len();
            opened.extend(window.open(round).map(|_| (from, frames)));
        }
        opened
    }
}

#[cfg(all(test, feature = "lab"))]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::chain::ledger::Ledger;
    use crate::chain::parcel::{Parcel, ParcelId};
    use crate::types::{Identity, Time};
    use crate::wire::Slot;

    #[test]
    fn only_a_starved_peers_parent_has_parcels_kept_and_only_so_many() {
        let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
        let window = Window::new(&mut net, &Ledger::of(100), PeerId([0; 32]));
        let [parent, other] = [1, 2].map(|it| net.open(PeerId([it; 32])));
        let (mut ahead, last) = (Ahead::default(), window.last());
        let parcel = |round| {
            let name = ParcelId { slot: Slot(0), index: 0 };
            let header = Header { round, name, sequence: 0, fraction: 0 };
            Parcel::sign(&[0; 32], &Identity::from_secret([1; 32]), header, &[]).bytes
        };
        let [open, next, far] = [last, last + 1, last + MOST_ROUNDS + 1].map(parcel);
        let mut keeps = |net: &Net, from, it| ahead.keep(net, &window, from, &Frame::Ball(0, it));
        net[parent].parent = true;
        assert!(!keeps(&net, parent, &next));
        net.starve();
        assert!(!keeps(&net, other, &next));
        assert!(!keeps(&net, parent, &open) && !keeps(&net, parent, &far));
        let kept = (0..MOST_BYTES).take_while(|_| keeps(&net, parent, &next)).count();
        assert!((MOST_BYTES / 2..MOST_BYTES).contains(&(kept * next.len())));
        assert!(ahead.first() == Some(last + 1) && ahead.take_opened(&window).is_empty());
    }
}
