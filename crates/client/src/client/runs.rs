//! Keeping a client in one run of events, through the owner's recoveries and restored backups.
//!
//! A recovery is announced, but a restored backup is not, and the new run's first rounds can pass as the old one's.
//! So after a recovery, and at any gateway that may have started from a backup, the client reads from a checkpoint
//! again until its [cursor](super::cursor) has met its anchor. It then goes on, or else says what was given up.

use std::time::Duration;

use murmuration_chain::histories::Lineage;
use murmuration_chain::params::{QUIET_BATCH, WINDOW};
use murmuration_chain::types::Position;

use super::{Client, Ended, Fault, Start, new_reader};
use crate::ConnectionId;
use crate::client::trouble::Trouble;

/// A running gateway hears of a recovery or a handover well within this. A page's `join` waits a little longer.
const TIME_TO_HEAR: Duration = Duration::from_secs(8);
/// Trustees sit within about so many rounds of their draw.
const TRUSTEES_SIT_WITHIN: u64 = 2 * WINDOW;

impl Client {
    fn prove_again(&mut self) {
        self.hands.cursor.doubt(&self.hands.trust);
        self.reader.rewind();
        self.hands.trust.renew();
    }

    /// This gateway serves the client from now on.
    pub(super) fn review_run(&mut self, id: ConnectionId) {
        if self.connections.get(id).is_some_and(|it| !it.is_of_same_run) {
            self.connections.take_run_of(id);
            self.prove_again();
        }
    }

    /// Allows for the recoveries that it has heard of since the last call.
    pub(super) fn review_history(&mut self) -> Result<(), Trouble> {
        let (histories, (history, round)) = (self.hands.trust.histories.clone(), self.reached);
        if let Lineage::Until(branch) = histories.lineage(history) {
            self.reached = (histories.latest(), round.min(branch.round));
            self.hands.outbox.go_back(branch.position);
            self.prove_again();
            self.hands.trust.pin_last_recovery();
            if round > branch.round && self.cursor().is_some_and(|it| it.heeds_time) {
                return Err(Ended::GivenUp(branch.position).into());
            }
        }
        Ok(self.cursor().map_or(Ok(()), |it| it.survives(&histories))?)
    }

    /// Deals with a gateway that does not know the history of the client's place, or its trustees. Returns whether
    /// the reader may go on.
    pub(super) fn review_bearings(&mut self, is_last_hope: bool) -> Result<bool, Trouble> {
        let trust = &self.hands.trust;
        let is_unknown = self.cursor().is_some_and(|it| it.is_of_unknown_history(&trust.histories));
        let is_astray = trust.is_astray && self.reader.needs().is_waiting;
        if !trust.knows_its_history() || ((is_unknown || trust.is_link_unknown()) && !is_last_hope)
        {
            return Err(Fault::Lacks.into());
        } else if !(is_last_hope && (is_unknown || is_astray)) {
            return Ok(true);
        }
        let claim = self.connections.server().and_then(|it| it.head).unwrap_or_default();
        let is_behind = !is_unknown && claim <= trust.pin.round() + TRUSTEES_SIT_WITHIN;
        let must_wait = is_unknown
            || trust.is_link_unknown()
            || (self.topics.is_some() && trust.trustees.is_none());
        let (since, first, last) = self.unknown_since.get_or_insert((self.now, claim, claim));
        // A gateway that is behind and keeps the clock's pace is neither cut off nor catching up.
        let sealed_s = self.link.world.round().as_secs_f64() * claim.since(*first) as f64;
        let lead_s = sealed_s - self.now.since(*since).as_secs_f64();
        let keeps_pace = lead_s.abs() < TIME_TO_HEAR.as_secs_f64() / 2.0;
        if is_behind && !(keeps_pace && trust.is_link_unknown()) {
            (*since, *first) = (self.now, claim);
        }
        // A gateway that stands still may only be cut off.
        if self.now.since(*since) > TIME_TO_HEAR && claim > *first + QUIET_BATCH {
            return Err(Ended::UnknownHistory.into());
        } else if std::mem::replace(last, claim) != claim && must_wait {
            self.hands.trust.renew();
        }
        Ok(!must_wait)
    }

    /// The cursor has had events or a time after this position that do not stand.
    pub(super) fn on_given_up(&mut self, stands: Position) {
        self.hands.outbox.go_back(stands);
        match (self.open_start, self.hands.inbox.cut) {
            // The game has had nothing at all.
            (Some(start), _) => {
                self.restart(self.now, start);
                self.open_start = Some(start);
            }
            // The game has not had those yet. Its own place is judged when it gets to the cut.
            (None, Some(_)) => self.read_from(Start::Recent),
            (None, None) => self.end(Ended::GivenUp(stands)),
        }
    }

    /// Has a client of topics take the whole stream, or go back to its topics. Each connection is for one or the other.
    pub(super) fn set_comparing(&mut self, is_comparing: bool) {
        let topics = self.topics.clone().filter(|_| !is_comparing);
        self.reader = new_reader(topics, Start::After(self.hands.cursor.place), &self.shared);
        self.is_comparing = is_comparing;
        self.hands.cursor.disown();
        self.connections.close_all();
    }
}
