//! The settings that the owner of a running world can change, and its signed word that does so.

use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, pack};
use crate::types::date::Date;
use crate::types::identity::Identity;
use crate::types::key::{PeerId, Signature};
use crate::types::world::{CouncilSettings, World};

/// With the rest of an amendment, this fills one parcel. It is about ten contacts.
const MAX_CONTACTS_BYTES: usize = 940;

/// The settings that can change, as they stand. [`World`] explains each, and has those of the founding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many times the owner has changed them.
    pub revision: u32,
    /// [`World::publisher_bytes_per_s`].
    pub publisher_bytes_per_s: u32,
    /// [`World::capacity_bytes_per_s`].
    pub capacity_bytes_per_s: u32,
    /// [`World::certified`].
    pub certified: bool,
    /// Whether only members may publish.
    pub clients_read_only: bool,
    /// [`CouncilSettings::seats`].
    pub seats: u16,
    /// [`CouncilSettings::liars_percent`].
    pub liars_percent: u8,
    /// [`CouncilSettings::rollbacks`].
    pub rollbacks: Option<u8>,
    /// [`CouncilSettings::epoch_rounds`].
    pub epoch_rounds: u32,
    /// Each as `KEY@HOST:PORT`. Until the owner sets these, each peer goes by its own world file.
    pub lasting_contacts: Option<Vec<String>>,
}

impl Settings {
    /// Those with which a world was founded.
    pub fn of(world: &World) -> Self {
        let &World { publisher_bytes_per_s, capacity_bytes_per_s, certified, council, .. } = world;
        let CouncilSettings { seats, liars_percent, rollbacks, epoch_rounds } = council;
        let (revision, lasting_contacts) = (0, None);
        Self {
            revision,
            publisher_bytes_per_s,
            capacity_bytes_per_s,
            certified,
            clients_read_only: false,
            seats,
            liars_percent,
            rollbacks,
            epoch_rounds,
            lasting_contacts,
        }
    }

    /// Those that concern the council.
    pub fn council(&self) -> CouncilSettings {
        let &Self { seats, liars_percent, rollbacks, epoch_rounds, .. } = self;
        CouncilSettings { seats, liars_percent, rollbacks, epoch_rounds }
    }

    /// Says why these cannot follow the given revision of a world that `is_certified` or not, if they cannot.
    pub fn check_after(&self, revision: u32, is_certified: bool) -> Result<(), &'static str> {
        if revision.checked_add(1) != Some(self.revision) {
            Err("the settings have changed since these were read; make the change again")
        } else if is_certified && !self.certified {
            Err(
                "a world that needs certificates always will; to let anyone in, certify anyone who asks",
            )
        } else if self.publisher_bytes_per_s.min(self.capacity_bytes_per_s) == 0 {
            Err("a rate must be above zero")
        } else if pack(&self.lasting_contacts).len() > MAX_CONTACTS_BYTES {
            Err("the lasting contacts take over 940 bytes as text; list fewer")
        } else {
            self.council().check()
        }
    }
}

/// The owner's word that a world's next settings are these. It names their revision, so it counts only once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// All of them, whether changed or not.
    pub settings: Settings,
    /// When it was signed.
    pub issued: Date,
    signature: Signature,
}

impl Amendment {
    /// Signs the next `settings` of a world.
    pub fn sign(world: &World, owner: &Identity, settings: Settings, now: Date) -> Self {
        let signature = owner.sign(&Self::statement(&world.id(), &settings, now));
        Self { settings, issued: now, signature }
    }

    #[doc(hidden)]
    pub fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        owner.signed(&Self::statement(world, &self.settings, self.issued), &self.signature)
    }

    fn statement(world: &Hash, settings: &Settings, issued: Date) -> Vec<u8> {
        pack(&("amendment", world, settings, issued))
    }
}
