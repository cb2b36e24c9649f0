//! The owner's signed word on who may vote in a running world.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, pack};
use crate::types::identity::Identity;
use crate::types::key::{PeerId, Signature};
use crate::types::units::HistoryId;
use crate::types::world::World;

/// The most voters that one [`Naming`] lists, since it must fit one parcel.
pub const MAX_NAMED_VOTERS: usize = 28;
/// A naming can be sealed for this much of the world's time, and for at least this many periods. Its peer gives up sooner.
const LIFE: (u64, u64) = (60_000, 600);

/// Who may vote, as far as one peer has followed its world.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voters {
    /// The only peers that may. If it is empty, any member may.
    pub named: Vec<PeerId>,
    /// How many times the owner has changed that.
    pub revision: u32,
    /// Whether others vote on, because too few of the named can vote yet.
    pub is_handing_over: bool,
    /// The history that this is of.
    pub history: HistoryId,
    /// The world's time, in periods.
    pub time: u64,
    /// The owner's signed word for `named`, unless those are the founding's.
    pub naming: Option<Naming>,
}

/// The owner's word that only these peers may vote. It counts once, in one history, and only for about a minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// In order.
    pub voters: Vec<PeerId>,
    /// The [`Voters::revision`] that it makes.
    pub revision: u32,
    #[doc(hidden)]
    pub history: HistoryId,
    /// The last period of the world's time in which it can be sealed.
    #[doc(hidden)]
    pub expires: u64,
    signature: Signature,
}

/// In periods.
fn life(world: &World) -> u64 {
    (LIFE.0 / u64::from(world.round_ms.max(1))).max(LIFE.1)
}

impl Naming {
    /// Signs the `voters` that are to follow the `present` ones.
    pub fn sign(world: &World, owner: &Identity, present: &Voters, voters: &[PeerId]) -> Self {
        let unsigned = Self {
            voters: Vec::from_iter(BTreeSet::from_iter(voters.iter().copied())),
            revision: present.revision.saturating_add(1),
            history: present.history,
            expires: present.time.saturating_add(life(world)),
            signature: Signature([[0; 32]; 2]),
        };
        Self { signature: owner.sign(&unsigned.statement(&world.id())), ..unsigned }
    }

    /// The period of the world's time in which it was signed.
    #[doc(hidden)]
    pub fn signed_at(&self, world: &World) -> u64 {
        self.expires.saturating_sub(life(world))
    }

    /// The start of that.
    #[doc(hidden)]
    pub fn signed_ms(&self, world: &World) -> u64 {
        self.signed_at(world).saturating_mul(world.round_ms.into())
    }

    #[doc(hidden)]
    pub fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        owner.signed(&self.statement(world), &self.signature)
    }

    fn statement(&self, world: &Hash) -> Vec<u8> {
        pack(&("voters", world, &self.voters, self.revision, self.history, self.expires))
    }
}
