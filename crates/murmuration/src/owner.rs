//! What a world's owner signs, and the driver's part in putting it into effect.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use murmuration_core::{
    Barred, Certificate, Date, Gate, OwnerCommand, Peer, PeerId, Recovery, Revocation, Roll,
    Survivor, Time, Validity, World,
};
use tokio::sync::oneshot::Sender;

use crate::driver::Order;
use crate::{DecreeError, Node, OwnerKey, Pending, Stopped, lock};

/// As long as the core keeps trying to fetch the history that a restart names.
const DECREE_TIMEOUT: Duration = Duration::from_secs(30);
/// A peer takes others' word that it is barred once nobody else has spoken to it for this long.
const SHUNNED: Duration = Duration::from_secs(10);

/// Signing needs no peer and no network. It reads this machine's clock, which must be right: the
/// world takes its date from what the owner signs.
impl OwnerKey {
    /// Lets `player` into `world` from now on, for `life` or 400 days, whichever is less.
    pub fn certify(&self, world: &World, player: PeerId, life: Duration) -> Certificate {
        Certificate::sign(world, &self.identity(), player, today(), life)
    }

    /// Voids every certificate issued so far for `player`, once [`Node::enact`] is given this.
    pub fn revoke(&self, world: &World, player: PeerId) -> OwnerCommand {
        OwnerCommand::Revoke(Revocation::sign(world, &self.identity(), player, today()))
    }

    /// Restarts `world` from the history of `longest`, once [`Node::enact`] is given this. All but
    /// the `survivors` are dismissed, and whatever only they delivered is lost.
    pub fn restart(
        &self,
        world: &World,
        longest: &Survivor,
        survivors: &[Survivor],
    ) -> OwnerCommand {
        OwnerCommand::Recovery(Recovery::sign(world, &self.identity(), longest, survivors, today()))
    }
}

fn today() -> Date {
    Date(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Node {
    /// Asks every member how far its history goes. It takes 5 s, and 15 ms more for each member
    /// that does not answer.
    pub fn call_roll(&self) -> Pending<Result<Roll, Stopped>> {
        let (reply, answer) = Pending::new(Err(Stopped::Shutdown));
        let _ = self.orders.send(Order::Errand(Errand::CallRoll(reply)));
        answer
    }

    /// Puts an owner's decree into effect, and answers once this peer's history holds it. Call the
    /// roll at this same peer before a restart, so that it knows who has the history.
    pub fn enact(&self, decree: OwnerCommand) -> Pending<Result<(), DecreeError>> {
        let (reply, answer) = Pending::new(Err(DecreeError::Unknown));
        let _ = self.orders.send(Order::Errand(Errand::Enact(Box::new(decree), reply)));
        answer
    }
}

/// A request that is answered later.
pub(crate) enum Errand {
    CallRoll(Sender<Result<Roll, Stopped>>),
    Enact(Box<OwnerCommand>, Sender<Result<(), DecreeError>>),
}

/// The requests that are under way, each with when it began.
#[derive(Default)]
pub(crate) struct Errands(Vec<(Instant, Errand)>);

impl Errands {
    pub fn begin(&mut self, peer: &mut Peer, now: Time, errand: Errand) {
        let begun = match &errand {
            Errand::CallRoll(_) => {
                peer.call_roll(now);
                Ok(())
            }
            Errand::Enact(decree, _) => peer.enact(now, decree),
        };
        match (begun, errand) {
            (Err(rejected), Errand::Enact(_, reply)) => drop(reply.send(Err(rejected.into()))),
            (_, errand) => self.0.push((Instant::now(), errand)),
        }
    }

    /// Answers those that are done.
    pub fn review(&mut self, peer: &Peer) {
        for (began, errand) in std::mem::take(&mut self.0) {
            match (errand, peer.roll()) {
                (Errand::CallRoll(reply), Some(roll)) => drop(reply.send(Ok(roll.clone()))),
                (Errand::Enact(decree, reply), _) if peer.has_enacted(&decree) => {
                    let _ = reply.send(Ok(()));
                }
                (Errand::Enact(..), _) if began.elapsed() >= DECREE_TIMEOUT => {}
                (errand, _) => self.0.push((began, errand)),
            }
        }
    }
}

/// The core's latest gate, which the transport checks its links against.
pub(crate) type SharedGate = Arc<Mutex<Gate>>;

/// Whether the world still wants this peer.
pub(crate) struct Standing {
    gate: SharedGate,
    me: (PeerId, Option<Validity>),
    /// Since when others have said that it is barred, with no other word from anyone.
    shunned_since: Option<Instant>,
    /// Set once its own history says so.
    pub barred: Option<Barred>,
}

impl Standing {
    pub fn new(gate: SharedGate, me: PeerId, certificate: Option<Certificate>) -> Self {
        let me = (me, certificate.map(|certificate| certificate.validity));
        Self { gate, me, shunned_since: None, barred: None }
    }

    /// Passes the core's gate on to the transport. Returns whether it has just shut on this peer.
    pub fn follow(&mut self, gate: Gate) -> bool {
        let before = self.barred;
        self.barred = before.or(gate.standing(self.me.0, self.me.1).err());
        *lock(&self.gate) = gate;
        self.barred != before
    }

    pub fn spoken_to(&mut self) {
        self.shunned_since = None;
    }

    /// Another peer closed a link because of this one's certificate. It may be lying.
    pub fn turned_away(&mut self, by: PeerId, why: Barred) -> Result<(), Stopped> {
        let since = self.shunned_since.get_or_insert_with(|| {
            tracing::warn!(%by, "turned away: {why}");
            Instant::now()
        });
        if since.elapsed() < SHUNNED { Ok(()) } else { Err(Stopped::Barred(why)) }
    }
}
