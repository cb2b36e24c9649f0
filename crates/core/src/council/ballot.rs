//! Sending a seat's votes in several rounds under one signature.
//!
//! Nearly all of a vote's cost is for each signature, whatever it says. So in a large council, or behind a slow relay, the empty
//! rounds of a batch ride with the next one that has substance, and in any council a quiet batch takes one
//! vote. Votes add up only if seats join the same rounds. They do if they agree on which are empty, and
//! otherwise their repeats, which go round by round, make up for it.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::chain::parcel::ParcelSet;
use crate::chain::sum::Span;
use crate::council::round::OpenRound;
use crate::council::seat::{Cast, Seat};
use crate::council::window::{Window, batch_of};
use crate::stages::Stages;
use crate::types::{Round, Time};
use crate::vote::Step;

/// A vote to sign and send. Its set is that of the last round that it spans.
#[derive(Clone, Copy)]
pub(crate) struct Ballot {
    pub round: Round,
    pub span: Span,
    pub seat: u16,
    pub cast: Cast,
    pub resends: u32,
}

/// The rounds that a vote may be joined with. A precommit answers a certificate, and goes as that came.
fn company(window: &Window, round: Round, step: Step) -> RangeInclusive<Round> {
    match window.open(round).and_then(OpenRound::first_certificate) {
        _ if step != Step::Precommit => batch_of(round),
        Some((statement, _)) => statement.round..=statement.last_round(),
        None => round..=round,
    }
}

/// Whether a round's vote should wait for others that it is to be joined with. A set that does not come
/// holds the others up only for so much `patience`.
pub(crate) fn awaits_company(window: &Window, round: Round, now: Time, patience: Duration) -> bool {
    // A round that has its proof is no longer noted, so it would never be synced.
    let vote = |it: &OpenRound| it.seat.as_ref().filter(|_| it.proof.is_none())?.first_vote();
    let Some(open) = window.open(round) else { return false };
    let Some((step, digest, _)) = vote(open) else { return false };
    let (first, last) = company(window, round, step).into_inner();
    let through_last = |from: Round| (from.0..=last.0).filter_map(|it| window.open(Round(it)));
    if step == Step::Precommit {
        let is_fetching = |it: &OpenRound| {
            let came = it.first_certificate().and_then(|(_, came)| came);
            it.proof.is_none() && came.is_some_and(|came| now.since(came) < patience)
        };
        return first < last
            && through_last(first).any(|it| is_fetching(it) || vote(it).is_some_and(|it| !it.2));
    }
    if digest == ParcelSet::EMPTY && (window.may_ride(round) || window.is_quiet(round)) {
        for next in through_last(round).map(vote) {
            match next {
                Some((Step::Prevote, _, false)) => return true,
                Some((Step::Prevote, ParcelSet::EMPTY, true)) => {}
                _ => break,
            }
        }
    }
    false
}

/// Has a seat prevote that nothing happened in a round, once the vote on its `carrier` is under way.
pub(crate) fn ride(window: &mut Window, stages: &mut Stages, round: Round, carrier: Round) {
    let is_under_way = |it: &OpenRound| it.proof.is_some() || it.seat.iter().any(Seat::has_begun);
    let is_backed = |it: &OpenRound| it.seat.iter().any(|it| it.voter().backed().is_some());
    let is_backed = window.open(carrier).is_some_and(is_backed);
    if window.open(carrier).is_some_and(is_under_way)
        && let Some(open) = window.open_mut(round)
    {
        open.ride(stages, is_backed);
    }
}

/// Makes one ballot of each run of new ones that can share a signature.
pub(crate) fn join(window: &Window, mut ballots: Vec<Ballot>) -> Vec<Ballot> {
    ballots.sort_by_key(|it| (it.cast.1, it.round));
    let follows = |a: &Ballot, b: &Ballot| {
        let ((attempt, step, _), its_company) = (b.cast, company(window, b.round, b.cast.1));
        // A round whose parcels are all set aside is prevoted as empty too, but at each seat's own time.
        let is_apart = |it: &OpenRound| {
            step == Step::Prevote && window.may_ride(it.round) && it.has_substance()
        };
        (a.cast, a.round + 1) == ((0, step, ParcelSet::EMPTY), b.round)
            && !window.open(a.round).is_some_and(is_apart)
            && (attempt, a.resends, b.resends) == (0, 0, 0)
            && company(window, a.round, step) == its_company
    };
    let joined = |run: &[Ballot]| {
        let (first, last) = (run.first()?, run.last()?);
        let (_, step, digest) = last.cast;
        let is_whole = company(window, first.round, step) == (first.round..=last.round);
        let may_join = match step {
            Step::Prevote if window.may_ride(first.round) => true,
            Step::Precommit => is_whole,
            _ => is_whole && digest == ParcelSet::EMPTY,
        };
        let span = Span::of(run.len()).filter(|_| may_join)?;
        Some(vec![Ballot { span, cast: last.cast, ..*first }])
    };
    ballots.chunk_by(follows).flat_map(|run| joined(run).unwrap_or_else(|| run.to_vec())).collect()
}
