//! When a lone voter votes, in a world with a [tempo](crate::chain::tempo).
//!
//! Its guests send it [tenders](crate::publish), which it can put in a later round. So it waits for no parcel,
//! and only paces its rounds. It is *patient*, and waits as any seat does, while a guest may sign for one round alone.

use super::{Lone, Replica};
use crate::context::Context;
use crate::params::{TENDERED, WINDOW};
use crate::timeouts::Timeout;
use crate::types::{LedgerVersion, PeerId, Round, Time};

/// No more rounds with parcels than this are voted on in a round trip. The other rounds of a tender allow for the
/// end of a period, and for jitter.
const ROUNDS_PER_TRIP: usize = TENDERED as usize - 2;

impl Replica {
    /// The [only voter](Self::only_voter) of a world with a tempo. Before ledger version 4, a member may know no tenders.
    pub fn lone_voter(&self, cx: &Context) -> Option<PeerId> {
        let has_tenders = self.ledger.version() >= LedgerVersion::V4;
        (has_tenders && self.ledger.pace() > 0).then(|| self.only_voter(cx))?
    }

    /// The only voter of a world with guests. A founder whose guests have yet to be seated is none.
    pub fn only_voter(&self, cx: &Context) -> Option<PeerId> {
        let ledger = &self.ledger;
        let [first, last] = [1, WINDOW].map(|ahead| &ledger.term(ledger.head + ahead).council);
        let is_lone = (first.len(), last.len()) == (1, 1)
            && first.id(0) == last.id(0)
            && ledger.members() > 1
            && (cx.world.council.seats == 1 || ledger.roster.voters().nth(1).is_none());
        is_lone.then(|| first.id(0))
    }

    /// Whether this peer may sign a tender that begins with a round.
    pub fn may_tender(&self, cx: &Context, first: Round) -> bool {
        let last = first + (TENDERED - 1);
        self.slot(cx.me, last).is_some_and(|slot| {
            last <= self.window.last() && self.ledger.shares.may_publish(slot, last)
        })
    }

    /// Whether this peer is a lone voter that waits for no parcel.
    pub fn votes_at_once(&self, cx: &Context) -> bool {
        cx.net.now >= self.lone.patient_until && self.lone_voter(cx) == Some(cx.me)
    }

    /// Has it wait for parcels for a while, if it is a lone voter or becomes one.
    pub fn be_patient(&mut self, cx: &Context, span: Timeout) {
        self.lone.patient_until = self.lone.patient_until.max(cx.net.now + cx.net.duration(span));
    }

    pub fn patient_until(&self) -> Time {
        self.lone.patient_until
    }

    /// It has put a parcel in a round, and no guest will have heard of that parcel's end in time.
    pub fn note_hasty_parcel(&mut self, cx: &Context, round: Round) {
        let announced = &mut self.lone.announced;
        if announced.iter().all(|it| it.0 != round) {
            announced.push_back((round, cx.net.now));
            announced.drain(..announced.len().saturating_sub(WINDOW as usize));
        }
        self.plan_ends(cx);
    }

    /// Sets how long after its end each round is voted on, if this peer is a lone voter.
    pub(super) fn plan_lone_votes(&mut self, cx: &Context) {
        if self.lone_voter(cx) != Some(cx.me) {
            return;
        }
        let (is_patient, Lone { announced, .. }) = (!self.votes_at_once(cx), &self.lone);
        let interval = cx.net.round / (u32::from(self.ledger.pace()) + 1);
        let round_trip = cx.timing.longest_path + cx.timing.brisk_age();
        for open in self.window.touched_mut() {
            open.seat.iter_mut().for_each(|seat| seat.is_alone = true);
            let Some(age) = &mut open.brisk_age else { continue };
            let end = open.ended.unwrap_or_else(|| self.clock.end_of(open.round));
            let then = if is_patient {
                // An end also moves those of the rounds after it.
                announced.iter().filter(|it| it.0 <= open.round).map(|it| it.1).max()
            } else {
                let place = announced.iter().position(|it| it.0 == open.round);
                place.and_then(|it| Some(announced[it.checked_sub(ROUNDS_PER_TRIP)?].1))
            };
            let heard = then.map_or(end, |it| it + round_trip).since(end);
            // The early ends that are left must last until the period's.
            let spare = interval * u32::from(open.credit);
            let paced = self.clock.end_of_period(open.round).since(end).saturating_sub(spare);
            *age = heard.max(paced).max(*age * is_patient.into());
        }
    }
}
