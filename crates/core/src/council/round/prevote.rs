//! Which set a seat prevotes, and when.

use std::sync::Arc;

use super::{Circumstances, OpenRound};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{MAX_LISTED, ParcelSet};
use crate::chain::sum::Sum;
use crate::council::seat::Support;
use crate::council::suggestion::{self, Choice};
use crate::council::timing::{HASTY_ATTEMPTS, Timing};
use crate::net::Net;
use crate::stages::{Source, Stages};
use crate::timeouts;
use crate::vote::Digest;

/// What a seat prevotes.
enum Value {
    /// A draft whose set it need not have.
    Unseen(Digest),
    Set(Arc<ParcelSet>),
    /// The set that this certificate of prevotes is for.
    Certified(Arc<Sum>),
}

impl From<Choice> for Value {
    fn from(choice: Choice) -> Self {
        match choice {
            Choice::Certified(certificate) => Self::Certified(certificate),
            Choice::Set(set) => Self::Set(set),
        }
    }
}

impl OpenRound {
    /// Has this peer's seat prevote if it is time, and says whether it was. The seat leaves out what it has
    /// waited for if the `front_runner` does, as that could only split the vote.
    pub fn prevote(
        &mut self,
        (net, stages): (&mut Net, &mut Stages),
        ledger: &Ledger,
        around: Circumstances,
        front_runner: impl FnOnce() -> Option<Digest>,
    ) -> bool {
        let follows_a_cut = self.follows_a_cut(net);
        let choice = match self.due_redraft(net) {
            Some(set) => Some((Source::Redraft, Value::Set(set))),
            None if !self.seat.iter().any(|it| it.voter().is_undecided()) => None,
            None if self.attempt() == 0 => self.first_choice(net, around, front_runner),
            None => {
                let choice = self.later_choice(net, ledger, around, follows_a_cut);
                choice.and_then(|it| self.unless_bound(net, around.timing, it))
            }
        };
        let Some((source, value)) = choice else { return false };
        net.counters.drafts_prevoted += u64::from(source == Source::Draft);
        self.cast(stages, source, value);
        true
    }

    /// Has its seat prevote that nothing happened, along with its vote on a later round.
    pub fn ride(&mut self, stages: &mut Stages, is_backed: bool) {
        if self.seat.iter().any(|it| !it.has_begun()) {
            self.repair.keep(Arc::default());
            let value = if is_backed {
                Value::Unseen(ParcelSet::EMPTY)
            } else {
                Value::Set(Arc::default())
            };
            self.cast(stages, Source::Ride, value);
        }
    }

    /// Every prevote goes through here. The seat's lock may forbid it.
    fn cast(&mut self, stages: &mut Stages, source: Source, value: Value) {
        let Some(seat) = &mut self.seat else { return };
        let before = *seat.voter();
        match value {
            Value::Unseen(digest) if self.support >= Support::Back => seat.back(digest),
            Value::Unseen(digest) => seat.prevote_draft(digest),
            Value::Certified(certificate) => seat.prevote_certified(&certificate),
            Value::Set(set) if source == Source::Redraft && before.attempt() == 0 => {
                seat.go_ahead(set);
            }
            Value::Set(set) => {
                self.repair.keep(set.clone());
                seat.prevote_set(set);
            }
        }
        if *seat.voter() != before {
            *stages.prevotes.entry(source).or_default() += 1;
        }
        self.hold();
    }

    /// A later choice, if its seat is free to prevote that. If not, it waits a while for its release, and then
    /// prevotes the set that it holds.
    fn unless_bound(
        &mut self,
        net: &Net,
        timing: Timing,
        choice: (Source, Value),
    ) -> Option<(Source, Value)> {
        let seat = self.seat.as_mut()?;
        let digest = match &choice.1 {
            Value::Unseen(digest) => *digest,
            Value::Set(set) => set.digest(),
            Value::Certified(certificate) => certificate.statement.digest_in(self.round),
        };
        if seat.voter().held().is_none_or(|held| held == digest) {
            return Some(choice);
        }
        let patience = timing.patience + timing.suggesting_pause(seat.voter().attempt());
        let is_overdue = seat.waited(net.now) >= patience;
        Some((Source::Held, self.binding_set().filter(|_| is_overdue)?.into()))
    }

    /// What it has, as far as one suggestion could list it.
    fn own_set(&self) -> Value {
        Value::Set(Arc::new(self.pool.snapshot().truncated(MAX_LISTED)))
    }

    /// Attempt 0 has no proposer: it is for its hub's draft, or else for its pool once the round is stable.
    fn first_choice(
        &mut self,
        net: &Net,
        Circumstances { timing, awaits_draft, .. }: Circumstances,
        front_runner: impl FnOnce() -> Option<Digest>,
    ) -> Option<(Source, Value)> {
        if let Some(digest) = self.draft.digest().filter(|_| self.first_sure > 0) {
            return Some((Source::Draft, Value::Unseen(digest)));
        }
        if !self.is_stable(net.now, timing.stable_age) {
            if self.ended.is_some_and(|end| net.now.since(end) >= timing.stable_age) {
                self.unwaited.get_or_insert_with(|| Arc::new(self.pool.snapshot()));
            }
            return None;
        }
        if awaits_draft {
            return None;
        }
        Some(match self.unwaited.take().filter(|it| front_runner() == Some(it.digest())) {
            Some(set) => (Source::EarlierPool, Value::Set(set)),
            None => (Source::Pool, self.own_set()),
        })
    }

    fn later_choice(
        &mut self,
        net: &Net,
        ledger: &Ledger,
        Circumstances { timing, unsettled, .. }: Circumstances,
        follows_a_cut: bool,
    ) -> Option<(Source, Value)> {
        let attempt = self.attempt();
        let certified = self.certified().map(|it| (Source::Certified, it.into()));
        // A hasty suggestion may be older than the certificate, and the seats that are locked would refuse it.
        if attempt <= HASTY_ATTEMPTS && certified.is_some() {
            return certified;
        }
        let waited = self.seat.as_mut()?.waited(net.now);
        if attempt == 1
            && ((self.awaits_redraft(net) && waited < timing.stable_age)
                || (self.awaits_certified_set(net) && waited < 2 * timing.stable_age))
        {
            return None;
        }
        let seat = self.seat.as_ref()?;
        let suggested = if !follows_a_cut {
            self.draft.names().iter().for_each(|&name| self.pool.mark_punctual(name));
            let ranked = suggestion::suggesters(ledger, self.round, attempt);
            let spread = timing.stable_age.max(net.duration(timeouts::SUGGESTION_SPREAD));
            let times = (net.now, waited.saturating_sub(timing.suggesting_pause(attempt)), spread);
            let are_hasty =
                self.joins_votes && attempt == 1 && self.is_fresh(net) && !self.is_flooded;
            let excused = self.excused_share(net, unsettled);
            // A seat that is bound expects its release, and chooses as the free ones do.
            let mut voter = *seat.voter();
            voter.held().into_iter().for_each(|held| voter.on_release(held));
            let choice = (&voter, &ranked[..]);
            self.suggestions.choose(choice, (times, are_hasty), &self.pool, excused)?
        } else if seat.prevotes().is_none() {
            // It first listens for a certificate of prevotes, which others may be locked by.
            return (waited >= timing.stable_age)
                .then(|| (Source::Empty, Value::Set(Arc::default())));
        } else {
            None
        };
        let suggested = suggested.map(|it| (Source::Suggestion, it.into()));
        suggested.or(certified).or_else(|| Some((Source::Pool, self.own_set())))
    }
}
