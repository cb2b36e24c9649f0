//! Noticing that the world is ahead, choosing whom to believe, and taking what they supply.

use std::sync::Arc;
use std::time::Duration;

use super::{End, Peer, Replica};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::ParcelSet;
use crate::net::Net;
use crate::params::{FOLLOW_ROUNDS, WINDOW};
use crate::sync::catchup::Progress;
use crate::sync::trust::{Panel, Trust};
use crate::types::{Contact, Gap, PeerId, Position, Round};
use crate::vote::JURY;

/// A peer that has been live takes a guide's word only after this long without its jury's.
const LONG_ABSENCE: Duration = Duration::from_secs(300);
/// A restarted peer takes a few jurors for guides only after this long without the rest. They may
/// be all that is left of its jury, but they may also be liars on its side of a cut.
const LEAST_ABSENCE: Duration = Duration::from_secs(20);
/// How many rounds a peer that has just come makes up without a replay.
const COLD_REACH: u64 = 3;

impl Replica {
    /// Nobody can be past what the only voter has said, unless its disk is an old copy.
    fn notice_old_disk(&mut self, net: &Net) {
        if self.window.next().jury.is_alone()
            && let Some(furthest) = net.links().map(|(_, link)| link.heartbeat.head).max()
            && furthest > self.window.last_spoken()
        {
            self.head_elsewhere = self.head_elsewhere.max(furthest);
        }
    }

    /// Who can give the only voter back what its disk has lost, once all have had time to call.
    fn followers(&self, net: &Net, stalled: Duration) -> Option<Panel> {
        let is_old_disk = self.window.next().jury.is_alone()
            && self.head_elsewhere > self.ledger.head
            && stalled > net.patience(25, 100);
        Panel::of_followers(net, self.ledger.head).filter(|_| is_old_disk)
    }

    /// Whether this peer alone decided the next round, and can have decided it so. Were its disk
    /// right after all, a follower's lie could then change nothing that anyone has delivered.
    fn could_have_sealed(&self, me: PeerId, set: &ParcelSet) -> bool {
        let (ledger, next) = (&self.ledger, self.window.next());
        let held = next.first_hold().map(|digest| next.repair.get(digest).map(|held| held.hash()));
        ledger.voters() == 1
            && ledger.roster.find(me).is_some_and(|(_, me)| me.is_active(next.round))
            && held.is_none_or(|hash| hash == Some(set.hash()))
    }
}

/// The live jurors that are past `head`, if they are over two thirds. Those of later rounds count
/// too: all those of the next one may have gone. Those well behind can say nothing either way.
fn jurors_ahead(net: &Net, head: Round) -> Vec<Contact> {
    let jurors = net.links().map(|(_, link)| link).filter(|link| {
        link.alive && link.juror_through > head && link.heartbeat.head + FOLLOW_ROUNDS >= head
    });
    let ahead = jurors.clone().filter(|link| link.heartbeat.head > head);
    let ahead: Vec<Contact> = ahead.filter_map(|link| link.route).collect();
    if 3 * ahead.len() > 2 * jurors.count() { ahead } else { Vec::new() }
}

impl Peer {
    /// Starts a replay if the world is too far ahead to follow round by round.
    pub(super) fn look_ahead(&mut self) {
        let commanded = self.recovery_panel();
        let net = &mut self.net;
        let Some(replica) = &mut self.replica else {
            let panel = self.guides.panel(net, &[], self.catchup.is_under_way(net));
            return self.catchup.pursue(net, panel, None);
        };
        let head = replica.ledger.head;
        let jurors = Panel::of_jury(net, &replica.window.next().jury, head);
        let lag = jurors.as_ref().map_or(0, |panel| panel.head.since(head));
        replica.head_elsewhere = replica.head_elsewhere.max(head + lag);
        if !self.has_been_live {
            replica.notice_old_disk(net);
        }
        if self.log.is_backed_up() {
            return;
        }
        let chosen = self.choose_panel(jurors, lag);
        let Some(replica) = &mut self.replica else { return };
        if let Some(panel) = chosen.as_ref().filter(|_| commanded.is_none()) {
            replica.head_elsewhere = replica.head_elsewhere.max(panel.head);
        }
        self.catchup.pursue(&mut self.net, commanded.or(chosen), Some(&replica.ledger));
    }

    /// Whom to replay from, if anyone: a guide, or the `jurors` that are `lag` rounds ahead.
    fn choose_panel(&mut self, jurors: Option<Panel>, lag: u64) -> Option<Panel> {
        let (replica, net) = (self.replica.as_ref()?, &mut self.net);
        let replaying = self.catchup.is_under_way(net);
        // The jury of a roster from long ago may be a founder or two, whom every newcomer would ask.
        // A full jury is quicker than a guide, being linked already and needing no signature checks.
        let is_thin = jurors.as_ref().is_none_or(|panel| panel.members.len() < JURY / 2);
        if !self.has_been_live && lag > 2 * WINDOW && is_thin && self.guides.is_answering() {
            return self.guides.panel(net, &[], replaying);
        }
        let (head, jury) = (replica.ledger.head, &replica.window.next().jury);
        let stalled = net.now.since(self.times.progress);
        let may_trust = !self.has_been_live || stalled > LONG_ABSENCE;
        let adrift = stalled > net.patience(10, 100)
            || (self.guides.latest.is_some() && !jury.has_quorum(true, |id| net[id].alive));
        if lag == 0 && may_trust && adrift {
            let others = if stalled < LEAST_ABSENCE { Vec::new() } else { jurors_ahead(net, head) };
            let guided = self.guides.panel(net, &others, replaying).filter(|it| it.head > head);
            return guided.or_else(|| replica.followers(net, stalled).filter(|_| !replaying));
        }
        // A peer whose head is moving may yet close a wider gap by itself.
        let within_reach = if stalled > net.round * 4 { FOLLOW_ROUNDS } else { 2 * FOLLOW_ROUNDS };
        // One that has just come has none of the open rounds' parcels, and replays faster than it asks.
        let is_cold = !self.has_been_live || self.replayed == Some(head);
        let within_reach = if is_cold { COLD_REACH } else { within_reach };
        jurors.filter(|_| lag > within_reach || stalled >= net.time_to_seal())
    }

    /// Moves a replay along, and delivers what it has confirmed.
    pub(super) fn replay(&mut self) {
        if !self.catchup.is_busy() {
            return;
        }
        let own = self.replica.as_ref().map(|replica| &replica.ledger);
        match self.catchup.advance(&mut self.net, own) {
            Some(Progress::Sets { skip_to, after, sets, trust }) => {
                if let Some(ledger) = skip_to {
                    self.skip_to(ledger);
                }
                self.deliver_stage(after, sets, trust);
                self.times.hurry(self.net.now);
            }
            Some(Progress::Diverged) => self.stop(End::Diverged),
            Some(Progress::Failed) => self.guides.dismiss(),
            Some(Progress::Outvoted(guide)) => self.guides.disown(guide),
            None => {}
        }
    }

    fn deliver_stage(&mut self, after: Round, sets: Vec<Arc<ParcelSet>>, trust: Trust) {
        // The head may have moved by itself meanwhile.
        let done = self.replica.as_ref().map_or(0, |replica| replica.ledger.head.since(after));
        for set in sets.into_iter().skip(done as usize) {
            let is_own = |own: &Replica| own.could_have_sealed(self.me, &set);
            if matches!(trust, Trust::Followers) && !self.replica.as_ref().is_some_and(is_own) {
                break;
            }
            self.deliver(set);
        }
        self.replayed = self.replica.as_ref().map(|it| it.ledger.head).filter(|_| done == 0);
    }

    /// Gives up the history before a checkpoint, and says so.
    fn skip_to(&mut self, ledger: Arc<Ledger>) {
        let own =
            self.replica.as_ref().map(|replica| (replica.ledger.head, replica.ledger.position));
        if own.is_some_and(|(head, _)| head >= ledger.head) {
            return;
        }
        let after = own.map_or(Position(0), |(_, position)| position);
        let lost =
            (ledger.position > after).then_some(Gap::Lost { after, through: ledger.position });
        // Its ballots and parcels for the rounds that were open are forgotten here.
        self.fence.extend(own.map_or(Round(0), |(head, _)| head + WINDOW));
        self.publisher.give_up(&mut self.net);
        for open in self.publisher.keys.open.values_mut() {
            open.lost = true;
        }
        self.adopt(ledger);
        self.write_checkpoint(lost);
    }
}
