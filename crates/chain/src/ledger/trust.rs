//! Seats' word that their players have vouched for their logs, after which a position may have had two events.

use super::Ledger;
use crate::change::Change;
use crate::numbering::Numbering;
use crate::parcel::{Item, Parcel};

impl Ledger {
    /// Whether seats have gone on from trusted logs, so that a position may have had two events.
    pub fn may_reuse_positions(&self) -> bool {
        matches!(self.numbering, Numbering::Reused { .. })
    }

    /// Takes a seat's word that its log was trusted. Liars could use that to turn readers away for good, so it takes
    /// more seats than may lie. Fewer old logs than that are within the bound, and lose nothing.
    pub(super) fn note_trust(&mut self, hello: &Parcel) {
        let council = &self.terms[0].council;
        if self.may_reuse_positions()
            || council.seat_of(hello.author).is_none()
            || !hello.items().any(|it| it == Item::Change(Change::Trusted))
        {
            return;
        }
        let presence = self.numbering.has_presence();
        let mut by = match &mut self.numbering {
            Numbering::Doubted { by, .. } => std::mem::take(by),
            _ => Vec::new(),
        };
        by.retain(|&it| it != hello.author && council.seat_of(it).is_some());
        by.push(hello.author);
        self.numbering = if by.len() > council.thresholds().liars {
            Numbering::Reused { presence }
        } else {
            Numbering::Doubted { presence, by }
        };
    }
}
