//! Holding back an application that would raise the quorum, until enough seats have shown that they still run.

use super::Membership;
use crate::chain::change::{Application, Change};
use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::members::next_council;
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

impl Membership {
    /// Takes an application that came at the time `since`. Returns the change to publish, unless that must wait.
    pub fn sponsor(
        &mut self,
        cx: &Context,
        ledger: &Ledger,
        (application, since): (Application, Time),
    ) -> Option<Change> {
        let (net, id) = (&cx.net, application.contact.id);
        // A suspect's application is its answer, and adds no voter.
        let is_voter = ledger.roster.find(id).is_some_and(|(_, it)| it.is_voter());
        if application.vote_key.is_some() && !is_voter && ledger.roster.has_few_voters() {
            self.sponsored.retain(|_, (_, then)| net.now.since(*then) < net.time_to_seal());
            let earlier = self.sponsored.values().map(|it| &it.0);
            let coming = Vec::from_iter(earlier.chain([&application]).cloned());
            if !next_council::may_stop(net, ledger, cx.me, (&coming, since)) {
                self.holding_back = None;
            } else if self.holds_on(cx, (coming, since)) {
                self.held_back.entry(id).or_insert((application, since));
                return None;
            }
            self.sponsored.insert(id, (application.clone(), net.now));
        }
        Some(Change::Join(application.into()))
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
        let is_wanted = |(application, since): &(Application, Time)| {
            cx.net.now.since(*since) < cx.net.duration(timeouts::HEAR_EVERYONE)
                && ledger.roster.has_use_for(application)
        };
        let all = std::mem::take(&mut self.held_back).into_values();
        all.filter(is_wanted).filter_map(|it| self.sponsor(cx, ledger, it)).collect()
    }
}
