//! What a run that went beyond the bound on wrong answers is excused for, and for how long.
//!
//! Beyond the bound a council may seal two sets in one round. That explains the breaches that follow
//! from two histories, and nothing that was already wrong before. If the world comes back within the
//! bound with one history, the excuse lapses.

use std::collections::BTreeMap;

use murmuration_core::{Phase, Position};

use super::terms::Excuse;
use crate::check::{Breach, judge};
use crate::history::{History, Recorder};
use crate::scenario::Scope;
use crate::schedule::{Action, Disk, PeerIx};
use crate::sim::Simulation;

/// Broken promises by kind, each with examples.
pub type Breaches = BTreeMap<Breach, Vec<String>>;

/// The excuse in force, and what happened while there was none.
#[derive(Default)]
pub struct Cover {
    excuse: Option<Excuse>,
    /// The furthest position that was seen beyond the bound.
    reached: Position,
    /// Whether the excuse has explained something, and so can no longer lapse.
    is_used: bool,
    earlier: Breaches,
}

impl Cover {
    /// Follows a simulation. `excess` is the bound that it is beyond now, if any.
    pub fn watch(&mut self, excess: Option<Excuse>, simulation: &Simulation, recorder: &Recorder) {
        if excess.is_some() {
            let positions = simulation.statuses().map(|(_, status)| status.position);
            self.reached = positions.fold(self.reached, Position::max);
        }
        let has_moved_on = self.excuse.is_some() && has_moved_on(simulation, self.reached);
        self.follow(excess, has_moved_on, || breaches(&recorder.snapshot()));
    }

    fn follow(
        &mut self,
        excess: Option<Excuse>,
        has_moved_on: bool,
        so_far: impl FnOnce() -> Breaches,
    ) {
        match (self.excuse, excess) {
            (None, Some(_)) => {
                self.excuse = excess;
                self.earlier.extend(so_far());
                // An event that has just been accepted may yet be delivered.
                self.earlier.remove(&Breach::AcceptedLost);
            }
            // Liars keep the keys of a council that they once held, and can forge its rounds for good.
            (Some(_), Some(Excuse::Liars)) => self.excuse = excess,
            (Some(Excuse::Rollbacks | Excuse::Amnesia), None) if has_moved_on && !self.is_used => {
                self.is_used = !so_far().is_empty();
                self.excuse = self.excuse.filter(|_| self.is_used);
            }
            _ => {}
        }
    }

    /// The excuse that is still in force.
    pub fn excuse(&self) -> Option<Excuse> {
        self.excuse
    }

    /// An example of a breach that nothing explains.
    pub fn unexplained<'a>(&'a self, breaches: &'a Breaches) -> Option<&'a String> {
        let mut examples =
            breaches.iter().flat_map(|(&kind, all)| all.iter().map(move |it| (kind, it)));
        let found =
            examples.find(|(kind, it)| self.excuse.is_none() || !follows_from_a_fork(*kind, it));
        found.map(|(_, example)| example).or(self.earlier.values().flatten().next())
    }
}

/// The promises that a history breaks. Progress is left to the trial, which demands it of every
/// running peer and not only of the healthy.
pub fn breaches(history: &History) -> Breaches {
    let mut breaches = judge(history, &Scope::default()).breaches.examples;
    breaches.remove(&Breach::NoProgress);
    breaches
}

/// Whether two histories can cause a breach although every honest peer keeps the rules.
fn follows_from_a_fork(kind: Breach, example: &str) -> bool {
    use Breach::*;
    match kind {
        Split | SilentSkip | FalseLateGap | AtMostOnce | IdReused | AcceptedLost | WrongReceipt
        | PublisherOrder | Causality => true,
        PeerFailed => example.contains("diverged"),
        Order | OnlyIfBroadcast | RefusedDelivered | Resume | Positions | NoProgress
        | Tentative => false,
    }
}

/// Whether every honest peer that runs, or will run again, is live beyond a position. A second
/// history would then have shown itself.
fn has_moved_on(simulation: &Simulation, position: Position) -> bool {
    let schedule = simulation.schedule();
    let is_honest = |peer: PeerIx| !schedule.peers[peer as usize].cheater;
    let mut coming = schedule.steps.iter().filter(|step| step.at >= simulation.now());
    let is_away = |peer| simulation.peer(peer).is_none();
    let mut running = simulation.statuses().filter(|(peer, _)| is_honest(*peer)).peekable();
    running.peek().is_some()
        && running.all(|(_, status)| status.phase == Phase::Live && status.position > position)
        && !coming.any(|step| matches!(step.action, Action::Start { peer, disk, .. } if disk != Disk::Empty && is_away(peer)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const AMNESIA: Option<Excuse> = Some(Excuse::Amnesia);

    fn of(kind: Breach) -> Breaches {
        [(kind, vec![format!("{kind:?}")])].into()
    }

    #[test]
    fn an_excuse_covers_a_split_but_not_a_peer_that_repeats_itself_or_panics() {
        let mut cover = Cover::default();
        assert!(cover.unexplained(&of(Breach::Split)).is_some());
        cover.follow(AMNESIA, false, Breaches::new);
        assert!(cover.unexplained(&of(Breach::Split)).is_none());
        for kind in [Breach::Resume, Breach::Positions, Breach::Order, Breach::PeerFailed] {
            assert!(cover.unexplained(&of(kind)).is_some(), "{kind:?}");
        }
    }

    #[test]
    fn an_excuse_does_not_cover_what_came_before_it() {
        let mut cover = Cover::default();
        cover.follow(AMNESIA, false, || of(Breach::Split));
        assert!(cover.unexplained(&of(Breach::Split)).is_some());
    }

    #[test]
    fn an_excuse_lapses_once_the_world_has_moved_on_with_one_history() {
        let covers = |excess, has_moved_on, by_then: Breaches| {
            let mut cover = Cover::default();
            cover.follow(excess, false, Breaches::new);
            cover.follow(None, has_moved_on, || by_then);
            cover.unexplained(&of(Breach::Split)).is_none()
        };
        assert!(!covers(AMNESIA, true, Breaches::new()));
        assert!(covers(AMNESIA, false, Breaches::new()));
        assert!(covers(AMNESIA, true, of(Breach::Split)));
        assert!(covers(Some(Excuse::Liars), true, Breaches::new()));
    }
}
