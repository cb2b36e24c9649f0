//! Who deals. An election draws a *lot*, takes applications for a while, and lists those whom the lot ranks first.
//! A silent dealer's seat goes to the next on that list, so a cheater cannot bring about an election by keeping silent.
//!
//! The last list signs the lot. If there is none, a cheater can try moves until the lot suits it. So from ABI 2 on, a
//! list that such a lot has filled deals nothing, and only signs the lot of a second election.

use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Naming, PeerId, World};
use serde::{Deserialize, Serialize};

use super::shares::{Key, Share};
use super::{Purpose, Stamp};
use crate::envelope::pack;
use crate::record::{Kind, Record, key};
use crate::replica::{Replica, Stage};

/// All but one of the dealers can foresee a draw, and any two can hold it up. Journal 6500 has the chances.
const DEALERS: usize = 5;
/// The whole list signs the next lot, so that cheaters who win one election cannot fix the next.
const LISTED: usize = 12;
/// The winners are seated this long after the first application, which is three times the aim for a delivery's p99.
const WINDOW_MS: u64 = 1_500;
/// An application still takes its rank this long afterwards, in case a stall has let only cheaters' through.
const LATE_MS: u64 = 10_000;
/// The first draw after this long calls an election, since honest dealers leave and cheaters stay.
const TERM_MS: u64 = 300_000;
/// A world begins an election once in so many milliseconds, and in so many topics at the same time.
const PACE: (u64, u64) = (100, 32);
/// A member sits out this long if its silence has undone a draw, or its key is false. A guess, since it may have crashed.
const BAR_MS: u64 = 60_000;
/// Names the entry beside the panel that marks its lot as unsigned.
const UNSIGNED: &[u8] = b"unsigned";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub id: PeerId,
    pub key: Key,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Panel {
    /// The dealers, and then their runners-up.
    list: Vec<Seat>,
    /// Once the list has been full, its free places are not given to whoever asks first.
    was_full: bool,
    lot: [u8; 32],
    /// When the lot was drawn, or once its election is over, when that ended.
    pub since_ms: u64,
    election: Election,
    /// Each with the time at which it may deal again.
    barred: Vec<(PeerId, u64)>,
    /// The owner's latest word on who votes, if the game has been shown any.
    naming: Option<Naming>,
}

#[derive(Default, Serialize, Deserialize)]
enum Election {
    #[default]
    Over,
    /// Its lot is being drawn.
    Called,
    Open {
        /// The next list so far.
        applicants: Vec<Seat>,
        closes_ms: Option<u64>,
    },
    /// It waits for its topic's turn, at this time.
    Due(u64),
}

impl Record {
    /// There is one from the first time that a rule asks for a draw.
    pub fn panel(&self) -> Option<Panel> {
        self.get(&key(Kind::Panel, &[]))
    }

    fn put_panel(&mut self, panel: &Panel) {
        self.put(&key(Kind::Panel, &[]), panel);
    }

    /// Whether the last lot was one that nobody had signed, from ABI 2 on.
    pub(super) fn has_unsigned_lot(&self) -> bool {
        self.0.get(&key(Kind::Panel, &[UNSIGNED])).is_some()
    }

    /// Bars the dealers who have let a draw fail, and has the wishes that need them wait for another.
    fn give_up_overdue_draws(&mut self, panel: &mut Panel, now_ms: u64) {
        self.overdue_dealers().into_iter().for_each(|it| panel.bar(it, now_ms));
        self.take_back_draws(|id| panel.is_barred(id, now_ms));
    }
}

impl Panel {
    pub fn dealers(&self) -> &[Seat] {
        &self.list[..self.list.len().min(DEALERS)]
    }

    pub fn is_dealer(&self, id: PeerId) -> bool {
        self.dealers().iter().any(|it| it.id == id)
    }

    pub fn is_electing(&self) -> bool {
        !matches!(self.election, Election::Over)
    }

    pub fn needs_election(&self, now_ms: u64) -> bool {
        self.list.len() < if self.was_full { DEALERS } else { 1 }
            || now_ms.saturating_sub(self.since_ms) >= TERM_MS
    }

    /// The lower the better.
    pub fn rank(&self, id: PeerId) -> u64 {
        u64::from_le_bytes(prefix(blake3::keyed_hash(&self.lot, &id.0).as_bytes()))
    }

    fn is_barred(&self, id: PeerId, now_ms: u64) -> bool {
        self.barred.iter().any(|it| it.0 == id && now_ms < it.1)
    }

    fn bar(&mut self, id: PeerId, now_ms: u64) {
        self.barred.retain(|it| it.0 != id && now_ms < it.1);
        self.barred.push((id, now_ms.saturating_add(BAR_MS)));
        self.retain(|it| it != id);
    }

    fn retain(&mut self, stays: impl Fn(PeerId) -> bool) {
        self.list.retain(|it| stays(it.id));
        if let Election::Open { applicants, .. } = &mut self.election {
            applicants.retain(|it| stays(it.id));
        }
    }

    /// The only members that may deal. If there are none, any may.
    pub fn named<'a>(&'a self, world: &'a World) -> &'a [PeerId] {
        self.naming.as_ref().map_or(&world.voters, |it| &it.voters)
    }

    /// One that the owner has signed again, since it was not sealed, expires later. A recovery can take revisions back.
    pub fn is_news(&self, naming: &Naming) -> bool {
        let age = |it: &Naming| (it.history, it.revision, it.expires);
        self.naming.iter().all(|it| age(it) < age(naming))
    }

    fn takes_late_ranks(&self, now_ms: u64) -> bool {
        now_ms < self.since_ms.saturating_add(LATE_MS)
    }

    /// The place that an application would take now.
    pub fn place_for(&self, world: &World, id: PeerId, now_ms: u64) -> Option<usize> {
        let (list, is_ranked) = match &self.election {
            Election::Open { applicants, .. } => (applicants, true),
            Election::Over if self.takes_late_ranks(now_ms) => (&self.list, true),
            Election::Over if !self.was_full => (&self.list, false),
            _ => return None,
        };
        let is_eligible = (self.named(world).is_empty() || self.named(world).contains(&id))
            && !self.is_barred(id, now_ms)
            && list.iter().all(|it| it.id != id);
        let is_worse = |it: &Seat| is_ranked && self.rank(it.id) > self.rank(id);
        let place = is_eligible.then(|| list.iter().position(is_worse).unwrap_or(list.len()));
        place.filter(|it| *it < LISTED)
    }
}

impl Replica {
    /// Calls an election, unless one is on.
    pub(super) fn call_election(&mut self, world: &World, stamp: Stamp) {
        let (mut panel, now_ms) = (self.record.panel().unwrap_or_default(), self.head.time_ms);
        if panel.is_electing() {
            return;
        }
        let turn_ms = self.head.pools.share.turn_ms(self.topic.as_ref(), PACE, now_ms);
        if now_ms < turn_ms {
            panel.election = Election::Due(turn_ms);
            self.record.put_panel(&panel);
            self.wake_at(turn_ms);
        } else {
            self.begin_election(world, panel, stamp);
        }
    }

    fn begin_election(&mut self, world: &World, mut panel: Panel, stamp: Stamp) {
        panel.election = Election::Called;
        self.record.put_panel(&panel);
        if panel.list.is_empty() {
            self.open_unsigned_election();
        } else {
            self.open_draw(world, &panel.list, Purpose::Lot, stamp);
        }
    }

    /// With nobody to sign it, the lot can only be hard to know long before.
    pub(super) fn open_unsigned_election(&mut self) {
        self.open_election(&pack(&self.head));
        if self.record.abi() >= 2 {
            self.record.put(&key(Kind::Panel, &[UNSIGNED]), &true);
        }
    }

    /// Has a list sign another lot, if an unsigned one has filled it. A shorter list has every applicant, of whom too
    /// few may cheat to foresee a draw.
    fn check_lot(&mut self, world: &World, panel: &mut Panel, stamp: Stamp) {
        if panel.list.len() == LISTED && self.record.has_unsigned_lot() {
            let signers = std::mem::take(&mut panel.list);
            (panel.election, panel.was_full) = (Election::Called, false);
            self.open_draw(world, &signers, Purpose::FirstLot, stamp);
        }
    }

    pub(super) fn open_election(&mut self, drawn: &[u8]) {
        self.record.0.delete(&key(Kind::Panel, &[UNSIGNED]));
        let mut panel = self.record.panel().unwrap_or_default();
        panel.lot = blake3::derive_key("murmuration lot of dealers", &pack(&(panel.lot, drawn)));
        panel.election = Election::Open { applicants: Vec::new(), closes_ms: None };
        panel.since_ms = self.head.time_ms;
        self.record.put_panel(&panel);
    }

    pub(super) fn take_application(
        &mut self,
        world: &World,
        (seat, proof): (Seat, Share),
        stamp: Stamp,
    ) {
        let (Some(mut panel), now_ms) = (self.record.panel(), self.head.time_ms) else { return };
        let Some(place) = panel.place_for(world, seat.id, now_ms) else { return };
        if !seat.key.is_proved(&seat.id.0, &proof) {
            panel.bar(seat.id, now_ms);
        } else if let Election::Open { applicants, closes_ms } = &mut panel.election {
            applicants.insert(place, seat);
            applicants.truncate(LISTED);
            if closes_ms.is_none() {
                self.wake_at(*closes_ms.insert(now_ms.saturating_add(WINDOW_MS)));
            }
        } else {
            panel.list.insert(place, seat);
            panel.list.truncate(LISTED);
            panel.was_full |= panel.list.len() == LISTED;
            if panel.takes_late_ranks(now_ms) {
                self.check_lot(world, &mut panel, stamp);
            }
        }
        self.record.put_panel(&panel);
    }

    /// Whether a naming was signed in rounds that a recovery has given up. From ABI 2 on it then counts for nothing.
    pub(super) fn has_given_up(&self, stage: &Stage, naming: &Naming) -> bool {
        let had = || stage.recoveries.iter().filter(|it| Some(it.history) <= self.head.history);
        let is_ancestor = naming.history.0 == 0 || had().any(|it| it.history == naming.history);
        let is_earlier = Some(naming.history) < self.head.history;
        let left_ms = had().find(|it| it.history > naming.history).and_then(|it| it.time_ms);
        self.record.abi() >= 2
            && is_earlier
            && (!is_ancestor || left_ms.is_some_and(|it| it <= naming.signed_ms(stage.world)))
    }

    /// The owner has named other voters, who can then take free places at once.
    pub(super) fn take_naming(&mut self, world: &World, naming: Naming) {
        let is_true =
            |it: &Panel| it.is_news(&naming) && naming.is_authentic(&world.id(), world.owner);
        if let Some(mut panel) = self.record.panel().filter(is_true) {
            panel.retain(|id| naming.voters.contains(&id));
            (panel.was_full, panel.naming) = (false, Some(naming));
            self.record.put_panel(&panel);
        }
    }

    /// Begins an election if its turn has come, or seats the applicants if their time is over.
    pub(super) fn go_on_electing(&mut self, world: &World, stamp: Stamp) {
        let (Some(mut panel), now_ms) = (self.record.panel(), self.head.time_ms) else { return };
        if matches!(panel.election, Election::Due(turn_ms) if turn_ms <= now_ms) {
            return self.begin_election(world, panel, stamp);
        }
        let Election::Open { applicants, closes_ms } = &mut panel.election else { return };
        if closes_ms.take_if(|it| *it <= now_ms).is_some() {
            (panel.was_full, panel.list) = (applicants.len() == LISTED, std::mem::take(applicants));
            (panel.election, panel.since_ms) = (Election::Over, now_ms);
            self.record.give_up_overdue_draws(&mut panel, now_ms);
            self.check_lot(world, &mut panel, stamp);
            self.record.put_panel(&panel);
        }
    }

    /// Takes silent dealers off the list. If that leaves nobody, they can still end their draws until others are elected.
    pub(super) fn unseat(&mut self, world: &World, silent: &[PeerId], stamp: Stamp) {
        let (Some(mut panel), now_ms) = (self.record.panel(), self.head.time_ms) else { return };
        panel.list.retain(|it| !silent.contains(&it.id));
        if !panel.list.is_empty() {
            self.record.give_up_overdue_draws(&mut panel, now_ms);
        }
        self.record.put_panel(&panel);
        if panel.needs_election(now_ms) {
            self.call_election(world, stamp);
        }
    }
}
