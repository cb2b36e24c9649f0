//! Setting and firing timers.
//!
//! A timer that is short of steps goes to the *backlog*, and so do its sponsor's later ones until it has run. Those run
//! only on a whole offer, so none wastes steps twice. Sponsors take turns there, and each one's timers keep their order.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{PeerId, World};
use murmuration_client::showdown::{Showdown, Tally};
use murmuration_module::Verdict;
use serde::{Deserialize, Serialize};

use crate::allowance::RESULT_BYTE_STEPS;
use crate::library::{Halt, Rule};
use crate::record::{Kind, Record, key};
use crate::replica::{Grant, Replica, Stage};

/// A timer's time in milliseconds, and then its place among all that were ever set.
pub(crate) type TimerId = (u64, u64);

/// That of the timer which stands for the backlog, while there is one.
const BACKLOG: u64 = u64::MAX;
/// The backlog is tried again after this long, in which the common pool gains a 40th of a whole offer.
const RETRY_MS: u64 = 50;

#[derive(Serialize, Deserialize)]
pub(crate) struct Timer {
    pub json: Bytes,
    /// The player whose rule has set it, or has set the timer that did. Its account pays for it.
    pub sponsor: Option<PeerId>,
    pub ends_showdown: bool,
}

/// The key of a timer by its time, or in the backlog by its turn.
fn timer_key(kind: Kind, (first, serial): TimerId) -> Vec<u8> {
    key(kind, &[&first.to_be_bytes(), &serial.to_be_bytes()])
}

/// The key of a sponsor's last turn in the backlog.
fn sponsor_key(sponsor: Option<PeerId>) -> Vec<u8> {
    key(Kind::LastInBacklog, &[sponsor.as_ref().map_or(&[], |it| &it.0)])
}

impl Record {
    fn first(&self, kind: Kind) -> Option<TimerId> {
        let both = u128::from_be_bytes(self.under(&key(kind, &[])).next()?.0);
        Some(((both >> 64) as u64, both as u64))
    }

    pub fn next_timer(&self) -> Option<TimerId> {
        self.first(Kind::Timer)
    }

    pub fn put_timer(&mut self, id: TimerId, timer: &Timer) {
        self.put(&timer_key(Kind::Timer, id), timer);
    }

    fn try_backlog_at(&mut self, time_ms: u64) {
        self.0.put(&timer_key(Kind::Timer, (time_ms, BACKLOG)), &[]);
    }

    fn put_off(&mut self, (time_ms, serial): TimerId, timer: &Timer) {
        let first = self.first(Kind::Backlog).map(|it| it.0);
        if first.is_none() {
            self.try_backlog_at(time_ms.saturating_add(RETRY_MS));
        }
        let turn = self
            .get(&sponsor_key(timer.sponsor))
            .or(first)
            .map_or(0, |it: u64| it.saturating_add(1));
        self.put(&sponsor_key(timer.sponsor), &turn);
        self.put(&timer_key(Kind::Backlog, (turn, serial)), timer);
    }
}

impl Replica {
    pub fn set_timer(
        &mut self,
        world: &World,
        timer: murmuration_module::Timer,
        sponsor: Option<PeerId>,
    ) {
        let (serial, ends_showdown) = (self.head.timers_set, timer.showdown.is_some());
        let is_wish = timer.draw;
        let mut time_ms = self.head.time_ms.saturating_add(timer.after_ms.max(1));
        self.head.timers_set = serial.wrapping_add(1);
        if let Some(it) = timer.showdown {
            let commit_by = Duration::from_millis(time_ms);
            time_ms = time_ms.saturating_add(it.reveal_ms.max(1));
            let (reveal_by, players) =
                (Duration::from_millis(time_ms), it.players.into_iter().map(PeerId).collect());
            let terms = Showdown {
                name: it.name,
                after: self.head.position,
                commit_by,
                reveal_by,
                players,
            };
            let mut tally = Tally::new(&world.id(), terms);
            // A history that was given up may have had a showdown on the very same terms.
            if let Some(history) = self.head.history.filter(|it| it.0 > 0 && self.record.abi() >= 2)
            {
                tally.id = blake3::keyed_hash(&tally.id, &history.0.to_le_bytes()).into();
            }
            self.record.open_showdown(serial, tally, |it| it.to_string());
            if it.deposit {
                self.record.ask_for_deposits(serial);
            }
        }
        let timer = Timer { json: timer.call.into(), sponsor, ends_showdown };
        if is_wish {
            self.wish(world, serial, timer);
        } else {
            self.record.put_timer((time_ms, serial), &timer);
        }
    }

    /// Sets a timer of the draws' own, and returns its serial number.
    pub fn wake_at(&mut self, time_ms: u64) -> u64 {
        let serial = self.head.timers_set;
        self.head.timers_set = serial.wrapping_add(1);
        self.record.0.put(&timer_key(Kind::Timer, (time_ms, serial)), &[]);
        serial
    }

    pub fn fire(&mut self, stage: &mut Stage, id: TimerId) -> Result<(), Halt> {
        self.head.time_ms = self.head.time_ms.max(id.0);
        let timer = self.record.get::<Timer>(&timer_key(Kind::Timer, id));
        self.record.0.delete(&timer_key(Kind::Timer, id));
        match timer {
            Some(timer) => self.ring_in_turn(stage, id, &timer)?,
            None if id.1 == BACKLOG => self.work_off_backlog(stage)?,
            None => self.wake(stage.world, id.1),
        }
        Ok(())
    }

    /// Runs a timer's rule, or else puts it in the backlog.
    pub fn ring_in_turn(
        &mut self,
        stage: &mut Stage,
        id: TimerId,
        timer: &Timer,
    ) -> Result<(), Halt> {
        if self.record.0.get(&sponsor_key(timer.sponsor)).is_some()
            || !self.ring(stage, id.1, timer)?
        {
            self.record.put_off(id, timer);
        }
        Ok(())
    }

    /// Runs the first timer of the backlog, if it can have a whole offer.
    fn work_off_backlog(&mut self, stage: &mut Stage) -> Result<(), Halt> {
        let Some(place) = self.record.first(Kind::Backlog) else { return Ok(()) };
        let (timer, now_ms) =
            (self.record.get::<Timer>(&timer_key(Kind::Backlog, place)), self.head.time_ms);
        if timer.as_ref().is_some_and(|it| !self.offer(it.sponsor).is_whole()) {
            now_ms.checked_add(RETRY_MS).into_iter().for_each(|it| self.record.try_backlog_at(it));
            return Ok(());
        }
        self.record.0.delete(&timer_key(Kind::Backlog, place));
        if let Some(timer) = timer {
            if self.record.get(&sponsor_key(timer.sponsor)) == Some(place.0) {
                self.record.0.delete(&sponsor_key(timer.sponsor));
            }
            self.ring(stage, place.1, &timer)?;
        }
        if self.record.first(Kind::Backlog).is_some() {
            self.record.try_backlog_at(now_ms);
        }
        Ok(())
    }

    /// Runs a timer's rule. Returns false if that was short of steps.
    fn ring(&mut self, stage: &mut Stage, serial: u64, timer: &Timer) -> Result<bool, Halt> {
        let result = timer.ends_showdown.then(|| self.record.result(serial));
        let prepaid = result.as_ref().map_or(0, |it| it.get().len() as u64 * RESULT_BYTE_STEPS);
        let drawn = self.record.drawn(serial);
        let rule = Rule::Timer(&timer.json, result.as_deref().or(drawn.as_deref()));
        let payer = (None, timer.sponsor);
        let mut ran = self.run(stage, rule, payer, Grant::Offered(prepaid))?;
        // A patch that lowers the limits must not cost a timer that was set under the higher ones.
        if ran.as_ref().is_some_and(|it| matches!(it.verdict, Verdict::Failed(..)))
            && self.record.get(&key(Kind::UnsharedTimers, &[])).is_some_and(|it: u64| serial < it)
        {
            ran = self.run(stage, rule, payer, Grant::Unshared(prepaid))?;
        }
        let Some(ran) = ran else { return Ok(false) };
        if timer.ends_showdown {
            self.record.close_showdown(serial);
        } else if drawn.is_some() {
            self.record.forget_drawn(serial);
        }
        self.conclude_unasked(stage, ran, timer.sponsor, "a timer");
        Ok(true)
    }
}
