//! The owner's word on whose key a key is, for a game's rules. The protocol never reads it.

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, pack, text_form};
use crate::types::key::{PeerId, Signature};
use crate::types::world::World;

/// The longest name of an account.
pub const MAX_ACCOUNT_BYTES: usize = 64;

/// Shows that a key belongs to an account. A player publishes it in an event, and every game can then check it
/// alike. It is useless to any other key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountProof {
    name: ArrayString<MAX_ACCOUNT_BYTES>,
    signature: Signature,
}

text_form!(AccountProof, "account");

impl AccountProof {
    /// Fails if the name is empty or too long.
    pub(super) fn new(
        (world, player): (&Hash, PeerId),
        name: &str,
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Option<Self> {
        let name = ArrayString::from(name).ok().filter(|it| !it.is_empty())?;
        Some(Self { name, signature: sign(&Self::statement(world, player, &name)) })
    }

    /// The account's name, if the world's owner has signed it for this key.
    pub fn account_of(&self, world: &World, player: PeerId) -> Option<&str> {
        let statement = Self::statement(&world.id(), player, &self.name);
        world.owner.signed(&statement, &self.signature).then_some(&self.name)
    }

    fn statement(world: &Hash, player: PeerId, name: &str) -> Vec<u8> {
        pack(&("account", world, player, name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Certificate, Date, Identity, MAX_CERTIFICATE_LIFE};

    #[test]
    fn a_certificates_text_carries_an_account_that_holds_for_its_key_and_its_world_alone() {
        let (owner, player) = (Identity::from_secret([9; 32]), PeerId([1; 32]));
        let world = World::new(owner.id());
        let plain = Certificate::sign(&world, &owner, player, Date(5), MAX_CERTIFICATE_LIFE);
        let text = plain.with_account(&world, &owner, "Åsa").unwrap().to_string();
        let read: Certificate = format!("{text}\n").parse().unwrap();
        assert_eq!(read.encode(), plain.encode());

        let proof: AccountProof = read.account.unwrap().to_string().parse().unwrap();
        assert_eq!(proof.account_of(&world, player), Some("Åsa"));
        assert_eq!(proof.account_of(&world, PeerId([2; 32])), None);
        assert_eq!(proof.account_of(&World { presence: true, ..world.clone() }, player), None);
        assert!(text[..text.len() - 2].parse::<Certificate>().is_err());
        for name in ["", &"x".repeat(MAX_ACCOUNT_BYTES + 1)] {
            assert!(plain.with_account(&world, &owner, name).is_err());
        }
    }
}
