//! How a hub learns from the votes that an attempt has failed, long before its seats would time out.
//!
//! As in Tendermint, a quorum's prevotes for several sets start a short timer. The hub's word only makes a seat
//! sign a timeout, which binds it to nothing.

use super::Exchange;
use crate::chain::council::Council;
use crate::chain::sum::Statement;
use crate::council::tally::Tally;
use crate::net::Net;
use crate::types::{Round, Time};
use crate::vote::{Attempt, Digest, Step};
use crate::wire::Message;

/// Prevotes count as split only once so many of the hubs that answer have sent some.
const HEARD_PERCENT: usize = 75;
/// A set is taken to win at most this many of the seats that are unheard. Some are dead, or in minorities that no hub passes on.
const UNHEARD_PERCENT: usize = 75;

impl Exchange {
    /// Notes when an attempt's prevotes seem split: most hubs and a quorum of seats have spoken, for several sets.
    /// The seats of a small council vote far apart in time, so there it must be certain that no set can win.
    pub(super) fn look_for_split(&mut self, net: &Net, council: &Council, prevote: Statement) {
        let key = (prevote.last_round(), prevote.attempt);
        let is_rival =
            |it: &Statement| (it.last_round(), it.attempt) == key && it.step == Step::Prevote;
        let rivals = self.counts.iter().filter(|(it, _)| is_rival(it)).map(|(_, it)| &it.tally);
        if self.undecided.contains(&key.0) && key.1 == 0 && self.is_hopeless(council, key.0, None) {
            self.undecided.remove(&key.0);
            self.splits.insert(key, Some(net.now));
        } else if rivals.clone().nth(1).is_some() && !self.splits.contains_key(&key) {
            let (hubs, seats) = Tally::speakers(rivals.clone(), council);
            let quorum = council.thresholds().quorum();
            if !council.is_large() {
                let unheard = council.len() - seats;
                if rivals.clone().all(|it| it.seats(council) + unheard < quorum) {
                    self.splits.insert(key, Some(net.now));
                }
            } else if hubs >= self.hubs.living(council) * HEARD_PERCENT / 100 && seats >= quorum {
                // The rest are waited for only if some set would win with its present share of them.
                let most = rivals.clone().map(|it| it.seats(council)).max().unwrap_or(0);
                let may_win = most * council.len() >= quorum * seats;
                let wait = (net.round + 2 * net.budget.slack()) * u32::from(may_win);
                self.splits.insert(key, Some(net.now + wait));
                // The stragglers may yet make a quorum, and had better do so before the seats give up.
                for (_, count) in self.counts.iter_mut().filter(|(it, _)| is_rival(it)) {
                    count.send_at = count.send_at.and(Some(net.now));
                }
            }
        }
    }

    /// Whether no set but a `false_draft` can well win a round's first attempt.
    pub fn is_hopeless(
        &self,
        council: &Council,
        round: Round,
        false_draft: Option<Digest>,
    ) -> bool {
        let prevotes = self.prevotes(round, 0);
        let heard = Tally::speakers(prevotes.clone().map(|it| it.1), council).1;
        let true_sets = prevotes.filter(|it| Some(it.0) != false_draft);
        let most = true_sets.map(|it| it.1.seats(council)).max().unwrap_or(0);
        most + (council.len() - heard) * UNHEARD_PERCENT / 100 < council.thresholds().quorum()
            || self.hubs_ahead(council, round) > council.hubs().len() / 3
    }

    fn prevotes(
        &self,
        round: Round,
        attempt: Attempt,
    ) -> impl Iterator<Item = (Digest, &Tally)> + Clone {
        let is_it = move |it: &Statement| {
            (it.last_round(), it.attempt, it.step) == (round, attempt, Step::Prevote)
        };
        self.counts
            .iter()
            .filter(move |(it, _)| is_it(it))
            .map(|(it, count)| (it.digest, &count.tally))
    }

    /// A set that so many have prevoted in a round's first attempt that no other can win it.
    pub fn front_runner(&self, council: &Council, round: Round) -> Option<Digest> {
        let spare = council.len() - council.thresholds().quorum();
        self.prevotes(round, 0).find(|it| it.1.seats(council) > spare).map(|it| it.0)
    }

    /// Gives a round's first attempt up as soon as the seats of a third of the hubs have left it.
    pub(super) fn look_for_leavers(
        &mut self,
        now: Time,
        council: &Council,
        round: Round,
        hubs_before: usize,
    ) {
        let few = council.hubs().len() / 3;
        if hubs_before <= few && self.hubs_ahead(council, round) > few {
            self.splits.insert((round, 0), Some(now));
        }
    }

    /// How many hubs have sent prevotes for a round's second attempt.
    pub(super) fn hubs_ahead(&self, council: &Council, round: Round) -> usize {
        Tally::speakers(self.prevotes(round, 1).map(|it| it.1), council).0
    }

    /// Has it tell of a split in a round's first attempt again, if more votes make that hopeless.
    pub fn await_verdict(&mut self, round: Round) {
        self.undecided.insert(round);
    }

    /// Notes that the first attempt at a round is hopeless, since its draft names a parcel that nobody has.
    pub fn give_up_draft(&mut self, now: Time, round: Round) {
        self.splits.insert((round, 0), Some(now));
    }

    /// The attempts that have seemed split for so long that the last votes must have come. It tells its clients.
    /// The sums are unchecked, but the worst that comes of false ones is a timeout.
    pub fn take_splits(&mut self, now: Time) -> Vec<(Round, Attempt)> {
        let is_due =
            |(&key, due): (_, &mut Option<Time>)| due.take_if(|it| *it <= now).map(|_| key);
        let splits = Vec::from_iter(self.splits.iter_mut().filter_map(is_due));
        for &(round, attempt) in &splits {
            let clients = self.clients.keys().filter(|&&id| id != self.me);
            self.mail.extend(clients.map(|&to| (to, Message::Split(round, attempt))));
        }
        splits
    }
}
