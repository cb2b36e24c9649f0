//! Holding back applications: a wave of them, and one that would raise the quorum until enough seats have shown that
//! they still run.

use super::Membership;
use crate::chain::change::{Application, Change};
use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::members::next_council;
use crate::net::Net;
use crate::params::NEIGHBOURS;
use crate::replica::Replica;
use crate::timeouts;
use crate::types::Time;

/// A sponsor's wait for the silent to be heard or evicted. It outlasts the applications that it drops.
pub(super) struct Wait {
    began: Time,
    /// When it last found an application unsafe.
    renewed: Time,
    /// That application and those that it had just published, and when it came.
    cause: (Vec<Application>, Time),
}

/// Whether to look at a newcomer's application now. One that is dropped is made again.
///
/// Each join costs every peer a millisecond, so thousands at once stop a world. More would then gather in its open
/// rounds, and stop it again (journal 5201).
pub(super) fn has_room_for_newcomer(cx: &mut Context, replica: &Replica) -> bool {
    let (net, timing) = (&mut cx.net, cx.timing);
    let is_overdue = |end| net.now > end + timing.stable_age + 2 * timing.patience;
    let is_behind = replica.window().next_awaited().and_then(|it| it.ended).is_some_and(is_overdue);
    let chance = join_chance(net, replica.ledger());
    !(net.has_hubs && is_behind) && (chance >= 1.0 || net.rng.f64() < chance)
}

/// The share of the applications that the [budget](crate::net::budget) has room for. Newcomers link to random members
/// well before they apply, so each member has a sample of the crowd, and none needs another's word.
fn join_chance(net: &Net, ledger: &Ledger) -> f64 {
    let strangers = net.links().filter(|(_, link)| ledger.roster.find(link.peer).is_none());
    let others = strangers.count().saturating_sub(1) as f64;
    let crowd = others * (ledger.members() as f64 / NEIGHBOURS as f64).max(1.0);
    net.budget.joins_per_s() * net.time_to_seal().as_secs_f64() / crowd
}

impl Membership {
    /// Takes a join or a return that was asked for at the time `since`. Gives it back to publish, unless it must wait.
    pub fn sponsor(
        &mut self,
        cx: &Context,
        ledger: &Ledger,
        (join, since): (Change, Time),
    ) -> Option<Change> {
        let application = join.application()?;
        let (net, id) = (&cx.net, application.contact.id);
        // A suspect's application is its answer, and adds no voter.
        let is_voter = ledger.roster.find(id).is_some_and(|(_, it)| it.is_voter());
        if application.vote_key.is_some() && !is_voter && ledger.roster.has_few_voters() {
            self.sponsored.retain(|_, (_, then)| net.now.since(*then) < net.time_to_seal());
            let earlier = self.sponsored.values().map(|it| &it.0);
            let coming = Vec::from_iter(earlier.chain([application]).cloned());
            if !next_council::may_stop(net, ledger, cx.me, (&coming, since)) {
                self.holding_back = None;
            } else if self.holds_on(cx, (coming, since)) {
                self.held_back.entry(id).or_insert((join, since));
                return None;
            }
            self.sponsored.insert(id, (application.clone(), net.now));
        }
        Some(join)
    }

    /// Whether the silent may yet be evicted. A seat that is heard and never able must not keep everyone out.
    fn holds_on(&mut self, Context { net, .. }: &Context, cause: (Vec<Application>, Time)) -> bool {
        let began = self.holding_back.as_ref().map_or(net.now, |it| it.began);
        self.holding_back = Some(Wait { began, renewed: net.now, cause });
        net.now.since(began) < net.duration(timeouts::EVICT_BEFORE_COMMAND)
    }

    /// Ends the wait once its cause has gone, whatever became of the application, so that the next has its full time.
    fn review_wait(&mut self, Context { net, me, .. }: &Context, ledger: &Ledger) {
        self.holding_back.take_if(|Wait { renewed, cause: (coming, since), .. }| {
            net.now.since(*renewed) >= net.duration(timeouts::EVICT_BEFORE_COMMAND)
                || !next_council::may_stop(net, ledger, *me, (coming, *since))
        });
    }

    /// The applications that need wait no longer. One that has waited in vain is dropped, and its peer applies again.
    pub(super) fn release_applications(&mut self, cx: &Context, ledger: &Ledger) -> Vec<Change> {
        self.review_wait(cx, ledger);
        let is_wanted = |(join, since): &(Change, Time)| {
            cx.net.now.since(*since) < cx.net.duration(timeouts::HEAR_EVERYONE)
                && join.application().is_some_and(|it| ledger.roster.has_use_for(it))
        };
        let all = std::mem::take(&mut self.held_back).into_values();
        all.filter(is_wanted).filter_map(|it| self.sponsor(cx, ledger, it)).collect()
    }
}

#[cfg(all(test, feature = "lab"))]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::types::PeerId;
    use crate::types::rng::Rng;

    /// How many of a crowd get in at their first try, if each has linked to random members and applies at one.
    fn let_in(members: usize, crowd: usize, is_busy: bool) -> f64 {
        let (ledger, mut rng) =
            (Ledger::of(members.try_into().unwrap()), Rng::with_seed(crowd as u64));
        let mut chance = || {
            let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
            net.budget.review_interval(&[(0, 128 * u8::from(is_busy))], Duration::ZERO, (0.0, 1.0));
            let others = (1..crowd).filter(|_| rng.usize(..members) < NEIGHBOURS).count();
            (0..=others.min(127)).for_each(|it| _ = net.open(PeerId([128 + it as u8; 32])));
            join_chance(&net, &ledger).min(1.0)
        };
        (0..20).map(|_| chance()).sum::<f64>() / 20.0 * crowd as f64
    }

    #[test]
    #[should_panic(expected = "most applications are dropped")]
    fn known_issue_strangers_that_never_apply_pass_for_a_wave() {
        let mut net = Net::new(Time(0), Duration::from_millis(100), 0);
        (0..64).for_each(|it| _ = net.open(PeerId([128 + it; 32])));
        assert!(join_chance(&net, &Ledger::of(500)) > 0.5, "most applications are dropped");
    }

    #[test]
    fn a_few_newcomers_get_in_at_once_and_a_wave_at_the_pace_that_processors_allow() {
        assert_eq!([let_in(200, 1, true), let_in(200, 100, false)], [1.0, 100.0]);
        for (members, crowd) in [(100, 450), (200, 800), (250, 600)] {
            let [idle, busy] = [false, true].map(|it| let_in(members, crowd, it));
            assert!(
                (330.0..440.0).contains(&idle) && (50.0..80.0).contains(&busy),
                "{idle} {busy}"
            );
        }
    }
}
