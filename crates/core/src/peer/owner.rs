//! Putting the owner's commands into effect: revocations, and the recovery of a holding world.
//!
//! A peer passes a recovery on only once it has applied it, and so can serve the history that it
//! names. One that names a history which nobody has thus goes no further than the owner's own peer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{End, Peer, Replica};
use crate::chain::change::Change;
use crate::chain::gate::Gate;
use crate::chain::parcel::ParcelSet;
use crate::chain::recovery::{OwnerCommand, Recovery, Rejected};
use crate::gossip::push::ANSWER_BACKLOG;
use crate::members::roll_call::{Roll, RollCall};
use crate::params::WINDOW;
use crate::types::codec::prefix;
use crate::types::{Contact, PeerId, Phase, Revocation, Time};
use crate::wire::{Heartbeat, Message};

/// A recovery whose history cannot be fetched in this time is forgotten, until it is heard of
/// again.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(30);
const MAX_SERVERS: usize = 8;
const MAX_REVOCATIONS: usize = 64;

/// The owner's business that is under way at this peer.
#[derive(Default)]
pub(super) struct Errands {
    roll_call: Option<RollCall>,
    /// The last roll call's result.
    roll: Option<Roll>,
    /// Published again now and then, until the ledger has them.
    revocations: Vec<Revocation>,
    publish_at: Time,
    recovery: Option<Impending>,
}

/// An authentic recovery that this peer's history has yet to reach.
struct Impending {
    recovery: Recovery,
    servers: Vec<Contact>,
    until: Time,
}

impl Peer {
    /// Whom the world lets in, as far as this peer knows. Transports check their links against it.
    pub fn gate(&self) -> Gate {
        match &self.replica {
            Some(replica) => replica.ledger.gate.clone(),
            None => Gate::new(&self.world),
        }
    }

    /// Starts asking every member how far its history goes, unless that is under way. It takes
    /// 5 s, and 15 ms more for each member that does not answer.
    pub fn call_roll(&mut self, now: Time) {
        self.wake(now);
        self.errands.roll = None;
        self.errands.roll_call.get_or_insert_default();
    }

    /// The result of the last [`call_roll`](Self::call_roll), once it is over.
    pub fn roll(&self) -> Option<&Roll> {
        self.errands.roll.as_ref()
    }

    /// Starts to put an owner command into effect. [`has_enacted`](Self::has_enacted) says when it
    /// is.
    pub fn enact(&mut self, now: Time, command: &OwnerCommand) -> Result<(), Rejected> {
        self.wake(now);
        let (phase, world) = (self.phase(self.net.now).0, self.world.id());
        match command {
            _ if self.has_enacted(command) => {}
            OwnerCommand::Revoke(_) if !self.world.certified => {
                return Err(Rejected::NoCertificates);
            }
            OwnerCommand::Revoke(revocation)
                if revocation.is_authentic(&world, self.world.owner) =>
            {
                if phase != Phase::Live || self.errands.revocations.len() == MAX_REVOCATIONS {
                    return Err(Rejected::NotLive);
                }
                self.errands.revocations.push(*revocation);
                self.errands.publish_at = Time(0);
            }
            OwnerCommand::Recovery(recovery) if recovery.is_authentic(&world, self.world.owner) => {
                let ledger = self.replica.as_ref().map(|replica| &replica.ledger);
                let fits = ledger.is_some_and(|ledger| ledger.head <= recovery.after());
                if phase != Phase::Holding || self.end.is_some() || !fits || !self.is_news(recovery)
                {
                    return Err(Rejected::NotHolding);
                }
                let survivors = self.errands.roll.iter().flat_map(|roll| &roll.survivors);
                let longest = survivors.filter(|survivor| survivor.chain == recovery.terms.chain);
                let servers: Vec<_> = longest.map(|survivor| survivor.id).collect();
                self.expect(recovery.clone(), &servers);
            }
            _ => return Err(Rejected::Forged),
        }
        self.times.hurry(self.net.now);
        Ok(())
    }

    /// Whether this peer's history holds an owner command.
    pub fn has_enacted(&self, command: &OwnerCommand) -> bool {
        self.replica.as_ref().is_some_and(|replica| match (command, &replica.ledger.recovery) {
            (OwnerCommand::Revoke(revocation), _) => replica.ledger.gate.has_revoked(revocation),
            (OwnerCommand::Recovery(recovery), Some(last)) => {
                last.parcel.hash == recovery.parcel.hash
            }
            (OwnerCommand::Recovery(_), None) => false,
        })
    }

    /// Moves the roll call along, publishes revocations until they are sealed, and ends a stale
    /// recovery.
    pub(super) fn run_errands(&mut self) {
        let (errands, net) = (&mut self.errands, &mut self.net);
        let Some(replica) = &self.replica else {
            if errands.roll_call.take().is_some() {
                errands.roll = Some(Roll::default());
            }
            return;
        };
        let ledger = &replica.ledger;
        if let Some(roll) = errands.roll_call.as_mut().and_then(|c| c.advance(net, ledger, self.me))
        {
            (errands.roll_call, errands.roll) = (None, Some(roll));
        }
        errands.revocations.retain(|revocation| !ledger.gate.has_revoked(revocation));
        if !errands.revocations.is_empty() && net.now >= errands.publish_at {
            errands.publish_at = net.now + net.time_to_seal();
            for &revocation in &errands.revocations {
                self.publisher
                    .change(replica.clock.read(net.now), Change::Revoke(Box::new(revocation)));
            }
        }
        errands.recovery.take_if(|impending| impending.until <= net.now);
    }

    pub(super) fn on_present(&mut self, from: PeerId, message: &Message) {
        if let (Some(call), Some(replica)) = (&mut self.errands.roll_call, &self.replica) {
            call.on_message(&replica.ledger, from, message);
        }
    }

    /// Tells of the last recovery, now and then, if a heartbeat may come from a history without it.
    pub(super) fn proclaim(&mut self, to: PeerId, heartbeat: &Heartbeat) {
        let Some(Replica { ledger, window, .. }) = &self.replica else { return };
        let Some(recovery) = &ledger.recovery else { return };
        let unaware = heartbeat.head <= recovery.after()
            || match window.chain(heartbeat.head) {
                Some(chain_hash) => chain_hash[..2] != heartbeat.chain_hash,
                None => !(ledger.head..ledger.head + WINDOW).contains(&heartbeat.head),
            };
        if unaware && heartbeat.number.is_multiple_of(2) && self.net.backlog() < ANSWER_BACKLOG {
            self.net.send_message(to, None, Message::Recovery(recovery.parcel.bytes.clone()));
        }
    }

    pub(super) fn on_recovery(&mut self, from: PeerId, bytes: Bytes) {
        let Some(recovery) = Recovery::parse(self.world.owner, bytes) else {
            self.net.counters.dropped_malformed += 1;
            return;
        };
        if !self.is_news(&recovery) {
            return;
        }
        if !recovery.is_authentic(&self.world.id(), self.world.owner) {
            self.net.counters.dropped_forged += 1;
            return;
        }
        self.expect(recovery, &[from]);
    }

    /// Whether a recovery is later than the last that was applied, and no older than the next.
    fn is_news(&self, recovery: &Recovery) -> bool {
        let Some(replica) = &self.replica else { return false };
        let (issued, next) = (recovery.terms.issued, self.errands.recovery.as_ref());
        replica.ledger.recovery.as_ref().is_none_or(|last| last.terms.issued < issued)
            && next.is_none_or(|next| next.recovery.terms.issued <= issued)
    }

    fn expect(&mut self, recovery: Recovery, servers: &[PeerId]) {
        let Some(replica) = &self.replica else { return };
        let (next, until) = (&mut self.errands.recovery, self.net.now + RECOVERY_PATIENCE);
        next.take_if(|next| next.recovery.parcel.hash != recovery.parcel.hash);
        let next = next.get_or_insert(Impending { recovery, servers: Vec::new(), until });
        for (_, member) in servers.iter().filter_map(|&id| replica.ledger.roster.find(id)) {
            if member.contact.id != self.me && !next.servers.contains(&member.contact) {
                next.servers.insert(0, member.contact);
            }
        }
        next.servers.truncate(MAX_SERVERS);
    }

    /// Whom to fetch an impending recovery's history from, if this peer lacks some of it.
    pub(super) fn recovery_servers(&self) -> Vec<Contact> {
        self.errands.recovery.as_ref().map_or(Vec::new(), |impending| impending.servers.clone())
    }

    /// The next round's set, if the owner has decided it. A peer whose history is not the one that
    /// the owner chose stops here.
    pub(super) fn commanded_set(&mut self) -> Option<Arc<ParcelSet>> {
        let ledger = &self.replica.as_ref()?.ledger;
        let due = |next: &mut Impending| next.recovery.after() <= ledger.head;
        if let Some(Impending { recovery, .. }) = self.errands.recovery.take_if(due)
            && self.is_news(&recovery)
        {
            if recovery.after() == ledger.head && recovery.terms.chain == prefix(&ledger.chain) {
                return Some(Arc::new(vec![recovery.parcel].into()));
            }
            self.stop(End::Overruled);
            return None;
        }
        ledger.is_recovering().then(Arc::default)
    }
}
