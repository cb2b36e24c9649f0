//! Who deals. An election draws a *lot*, takes applications for a while, and seats those whom the lot ranks first.

use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{PeerId, World};
use serde::{Deserialize, Serialize};

use super::shares::{Key, Share};
use super::{Purpose, Stamp};
use crate::record::{Kind, Record, key, pack};
use crate::replica::Replica;

/// All but one of the dealers can foresee a draw, and any two can hold it up. Journal 6500 has the chances.
pub(crate) const DEALERS: usize = 5;
/// The dealers and their runners-up sign the next lot, so that cheaters who win one election cannot fix the next.
const SIGNERS: usize = 12;
/// Applications are taken for this long after the first, which is three times the aim for a delivery's p99.
const WINDOW_MS: u64 = 1_500;
/// The first draw after this long calls an election, since cheaters would never leave by themselves.
const TERM_MS: u64 = 600_000;
/// A dealer whose silence has undone a draw sits out this long. A guess, since it may only have crashed.
const BAR_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub id: PeerId,
    pub key: Key,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Panel {
    /// In the order of their ranks. The first are the dealers.
    signers: Vec<Seat>,
    /// How many elections have been called.
    pub term: u64,
    lot: [u8; 32],
    /// When the lot was drawn.
    pub since_ms: u64,
    election: Election,
    /// Each with the time at which it may deal again.
    barred: Vec<(PeerId, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
enum Election {
    #[default]
    Over,
    /// Its lot is being drawn.
    Called,
    Open {
        /// The best so far by rank, each with the proof of its key.
        applicants: Vec<(Seat, Share)>,
        closes_ms: Option<u64>,
    },
}

impl Record {
    /// There is one from the first time that a rule asks for a draw.
    pub fn panel(&self) -> Option<Panel> {
        self.get(&key(Kind::Panel, &[]))
    }

    fn put_panel(&mut self, panel: &Panel) {
        self.put(&key(Kind::Panel, &[]), panel);
    }
}

impl Panel {
    pub fn dealers(&self) -> &[Seat] {
        &self.signers[..self.signers.len().min(DEALERS)]
    }

    pub fn is_electing(&self) -> bool {
        !matches!(self.election, Election::Over)
    }

    pub fn is_dealer(&self, id: PeerId) -> bool {
        self.dealers().iter().any(|it| it.id == id)
    }

    /// The lower the better.
    pub fn rank(&self, id: PeerId) -> u64 {
        u64::from_le_bytes(prefix(blake3::keyed_hash(&self.lot, &id.0).as_bytes()))
    }

    pub fn is_barred(&self, id: PeerId, now_ms: u64) -> bool {
        self.barred.iter().any(|it| it.0 == id && now_ms < it.1)
    }

    fn is_eligible(&self, world: &World, id: PeerId, now_ms: u64) -> bool {
        (world.voters.is_empty() || world.voters.contains(&id)) && !self.is_barred(id, now_ms)
    }

    /// The place that an application would take now.
    pub fn place_for(&self, world: &World, id: PeerId, now_ms: u64) -> Option<usize> {
        let Election::Open { applicants, .. } = &self.election else { return None };
        let is_new = applicants.iter().all(|it| it.0.id != id);
        let place = applicants.partition_point(|it| self.rank(it.0.id) <= self.rank(id));
        (is_new && place < SIGNERS && self.is_eligible(world, id, now_ms)).then_some(place)
    }

    /// Whether a member may call an election. It may if it deals, or would have won a seat in the last one.
    pub fn heeds(&self, world: &World, id: PeerId, now_ms: u64) -> bool {
        let last = self.signers.get(DEALERS - 1);
        !self.is_electing()
            && self.is_eligible(world, id, now_ms)
            && last.is_none_or(|it| self.rank(id) <= self.rank(it.id))
    }

    pub fn has_expired(&self, now_ms: u64) -> bool {
        now_ms.saturating_sub(self.since_ms) >= TERM_MS
    }
}

impl Replica {
    /// Calls an election, unless one is on. Its lot does not wait for the `silent`.
    pub(super) fn call_election(&mut self, world: &World, silent: &[PeerId], stamp: Stamp) {
        let mut panel = self.record.panel().unwrap_or_default();
        if panel.is_electing() {
            return;
        }
        (panel.election, panel.term) = (Election::Called, panel.term.wrapping_add(1));
        self.record.put_panel(&panel);
        panel.signers.retain(|it| !silent.contains(&it.id));
        if panel.signers.is_empty() {
            // With nobody to sign it, the lot can only be hard to know long before.
            self.open_election(&pack(&self.head));
        } else {
            self.open_draw(world, &panel.signers, Purpose::Lot, stamp);
        }
    }

    pub(super) fn open_election(&mut self, drawn: &[u8]) {
        let mut panel = self.record.panel().unwrap_or_default();
        panel.lot = blake3::derive_key("murmuration lot of dealers", &pack(&(panel.lot, drawn)));
        panel.election = Election::Open { applicants: Vec::new(), closes_ms: None };
        panel.since_ms = self.head.time_ms;
        self.record.put_panel(&panel);
    }

    pub(super) fn take_application(&mut self, world: &World, seat: Seat, proof: Share) {
        let (Some(mut panel), now_ms) = (self.record.panel(), self.head.time_ms) else { return };
        let place = panel.place_for(world, seat.id, now_ms);
        if let (Some(place), Election::Open { applicants, closes_ms }) =
            (place, &mut panel.election)
        {
            applicants.insert(place, (seat, proof));
            applicants.truncate(SIGNERS);
            if closes_ms.is_none() {
                self.wake_at(*closes_ms.insert(now_ms.saturating_add(WINDOW_MS)));
            }
            self.record.put_panel(&panel);
        }
    }

    /// Seats the applicants if their time is over, and starts again the draws that the old dealers have held up.
    pub(super) fn close_election(&mut self) {
        let (Some(mut panel), now_ms) = (self.record.panel(), self.head.time_ms) else { return };
        let applicants = match &mut panel.election {
            Election::Open { applicants, closes_ms }
                if closes_ms.is_some_and(|it| it <= now_ms) =>
            {
                *closes_ms = None;
                std::mem::take(applicants)
            }
            _ => return,
        };
        let silent = self.record.overdue_dealers();
        panel.barred.retain(|it| now_ms < it.1 && !silent.contains(&it.0));
        panel.barred.extend(silent.into_iter().map(|it| (it, now_ms.saturating_add(BAR_MS))));
        let is_fit = |(seat, proof): &(Seat, Share)| {
            !panel.is_barred(seat.id, now_ms) && seat.key.is_proved(&seat.id.0, proof)
        };
        let signers = Vec::from_iter(applicants.into_iter().filter(is_fit).map(|it| it.0));
        if !signers.is_empty() {
            (panel.signers, panel.election) = (signers, Election::Over);
            self.record.take_back_draws(|id| panel.is_barred(id, now_ms));
        }
        self.record.put_panel(&panel);
    }
}
