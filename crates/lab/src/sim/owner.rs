//! The people at a simulated machine: an owner who recovers the world or names its voters, and a player who repairs a peer.

use murmuration_core::{Date, Naming, OwnerCommand, Peer, PeerId, Phase, Recovery, Rejected, Time};

use super::stage::{Stage, owner_key};
use crate::history::What;
use crate::schedule::{Micros, PeerIx};

/// An owner who sits at one machine, and recovers the world whenever its peer cannot go on.
#[derive(Default)]
pub struct Owner {
    has_called_roll: bool,
    /// The owner is rash, and leaves out whoever stands in the way of a recovery.
    ignored: Vec<PeerId>,
}

impl Owner {
    /// Looks at the peer once. Returns what to record if that led to a recovery.
    pub fn look(
        &mut self,
        peer: &mut Peer,
        (now, local): (Micros, Time),
        stage: &Stage,
    ) -> Option<What> {
        if !self.has_called_roll {
            let is_stuck = matches!(peer.status(local).phase, Phase::Holding | Phase::Diverged);
            self.has_called_roll = is_stuck && peer.call_roll_without(local, &self.ignored).is_ok();
            return None;
        }
        let roll = peer.roll()?.clone();
        self.has_called_roll = false;
        // The owner is one person, who cannot sign at two machines in the same instant.
        let machine = stage.ids.iter().position(|id| *id == roll.caller)? as u64;
        let date = Date(now * stage.ids.len() as u64 + machine);
        let recovery = Recovery::sign(&stage.world, &owner_key(stage.schedule), &roll, date);
        let outcome = peer.enact(local, &OwnerCommand::Recovery(recovery));
        match outcome {
            Err(Rejected::PeerAhead(id) | Rejected::PeerBack(id)) => self.ignored.push(id),
            _ => self.ignored.clear(),
        }
        outcome.ok()?;
        let history = peer.histories().latest();
        Some(What::Recovered { history, previous: roll.history, position: roll.position })
    }
}

/// Names these voters through a peer, unless they are named already. If it refuses, the owner comes again.
pub fn name_voters(peer: &mut Peer, local: Time, voters: &[PeerIx], stage: &Stage) {
    let (present, owner) = (peer.voters(), owner_key(stage.schedule));
    let ids = Vec::from_iter(voters.iter().map(|&it| stage.ids[it as usize]));
    let naming = Naming::sign(&stage.world, &owner, &present, &ids);
    if naming.voters != present.named {
        _ = peer.enact(local, &OwnerCommand::Name(naming));
    }
}
