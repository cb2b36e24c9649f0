//! Promises about each peer's own stream.
//!
//! The table of events is sorted by key, so a right stream walks it forward without a step
//! missed. Every step back or over is a violation, unless a `lost` gap announced it.

use std::ops::Range;

use murmuration_core::Gap;

use super::calls::Genuine;
use super::{Breach, Case, Violations};
use crate::history::{Entry, Run};
use crate::schedule::PeerIx;

struct Walk<'a> {
    case: &'a Case<'a>,
    genuine: &'a Genuine,
    violations: &'a mut Violations,
    peer: PeerIx,
    /// The index after the latest-keyed event delivered.
    next: u32,
    /// The last position delivered or reported lost.
    position: u64,
    /// What was delivered, and in which of the peer's lives.
    delivered: Vec<(Range<u32>, u32)>,
    starts: u32,
    /// A `lost` gap was reported since the last event.
    lost: bool,
    /// The disk was lost or rolled back since the last event or gap.
    forgot: bool,
    /// Events passed over without a `lost` gap, and the first of them.
    skipped: (u64, u32),
    /// Events reported as late.
    late: u64,
}

pub(super) fn check(case: &Case, genuine: &Genuine, violations: &mut Violations) {
    for (peer, stream, life) in case.peers() {
        let mut walk = Walk {
            case,
            genuine,
            violations,
            peer,
            next: 0,
            position: 0,
            delivered: Vec::new(),
            starts: 0,
            lost: false,
            forgot: false,
            skipped: (0, 0),
            late: 0,
        };
        stream.entries.iter().for_each(|entry| walk.step(entry));
        walk.finish(life.healthy.last().is_some_and(|span| span.end == case.history.plan.end));
    }
}

impl Walk<'_> {
    fn step(&mut self, entry: &Entry) {
        let peer = self.peer;
        match entry {
            Entry::Started { forgot } => {
                self.starts += 1;
                self.forgot |= forgot;
            }
            Entry::Run(run) => self.run(*run),
            Entry::Gap(_, Gap::Late { count, .. }) => self.late = self.late.saturating_add(*count),
            Entry::Gap(_, Gap::Lost { after, through }) => self.lost(after.0, through.0),
            Entry::Evicted(_) => {}
            Entry::Failed(at, why) => {
                self.violations
                    .add(Breach::PeerFailed, 1, || format!("peer {peer}, {at} ms: {why}"));
            }
        }
    }

    fn lost(&mut self, after: u64, through: u64) {
        let (peer, position) = (self.peer, self.position);
        if std::mem::take(&mut self.forgot) && through < position {
            self.start_over(0, through);
        }
        if after > position || through < self.position {
            self.violations.add(Breach::Positions, 1, || {
                format!("peer {peer}, at {position}, lost what is after {after} through {through}")
            });
        }
        self.position = self.position.max(through);
        self.lost = true;
    }

    fn start_over(&mut self, next: u32, position: u64) {
        (self.next, self.position) = (next, position);
        self.delivered.clear();
    }

    fn run(&mut self, run: Run) {
        let (peer, case) = (self.peer, self.case);
        let forgot = std::mem::take(&mut self.forgot);
        if forgot && run.first < self.next {
            self.start_over(run.first, run.position.saturating_sub(1));
        }
        let announced = std::mem::take(&mut self.lost);
        let before = |index: u32| self.genuine.before[index as usize];
        let skipped =
            if announced { 0 } else { before(run.first).saturating_sub(before(self.next)) };
        if run.first < self.next {
            self.go_back(run.first..run.events().end.min(self.next));
        } else if skipped > 0 {
            let (count, first) = self.skipped;
            self.skipped = (count + u64::from(skipped), if count == 0 { self.next } else { first });
        } else if run.position != self.position.saturating_add(1) {
            let last = self.position;
            // A peer that forgot may go back. It is wrong only in finding another event there.
            let is_split = forgot && run.position <= last;
            self.violations.add(
                if is_split { Breach::Split } else { Breach::Positions },
                1,
                || {
                    let event = case.event(run.first);
                    format!("peer {peer} delivered {event} at {} after {last}", run.position)
                },
            );
        }
        self.delivered.push((run.events(), self.starts));
        self.next = self.next.max(run.events().end);
        self.position = run.next_position() - 1;
    }

    /// Judges events that were delivered although a later one had been.
    fn go_back(&mut self, events: Range<u32>) {
        let (peer, case) = (self.peer, self.case);
        for index in events {
            let (breach, how) = match self.delivered.iter().rfind(|(run, _)| run.contains(&index)) {
                None => (Breach::Order, "after one with a later key"),
                Some((_, life)) if *life == self.starts => (Breach::AtMostOnce, "twice"),
                Some(_) => (Breach::Resume, "again after a restart"),
            };
            let describe = || format!("peer {peer} delivered {} {how}", case.event(index));
            self.violations.add(breach, 1, describe);
        }
    }

    fn finish(self, survivor: bool) {
        let Self { peer, case, skipped: (skipped, first), .. } = self;
        let describe = || format!("peer {peer} passed over {skipped}, from {}", case.event(first));
        self.violations.add(Breach::FalseLateGap, skipped.min(self.late), describe);
        self.violations.add(Breach::SilentSkip, skipped.saturating_sub(self.late), describe);

        let Some(due) = self.genuine.last_due.filter(|_| survivor) else { return };
        // A newcomer may have been told that its stream starts after the last event.
        let told = self.lost && self.position >= self.genuine.before[due as usize + 1].into();
        if self.next <= due && !told {
            self.violations.add(Breach::NoProgress, 1, || {
                format!(
                    "peer {peer} ended at position {} without {}",
                    self.position,
                    case.event(due)
                )
            });
        }
    }
}
