//! The owner's word on whose key a key is, for a game's rules. The protocol never reads it.

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::types::Date;
use crate::types::codec::{Hash, pack, text_form};
use crate::types::key::{PeerId, Signature};
use crate::types::world::World;

/// The longest name of an account.
pub const MAX_ACCOUNT_BYTES: usize = 64;

/// Shows that a key belongs to an account. A player publishes it in an event, and every game can then check it
/// alike. It is useless to any other key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountProof {
    /// The name, a zero byte, and its certificate's date in decimal. Earlier releases signed the name alone.
    text: ArrayString<{ MAX_ACCOUNT_BYTES + 21 }>,
    signature: Signature,
}

text_form!(AccountProof, "account");

impl AccountProof {
    /// Fails if the name is empty or too long.
    pub(super) fn new(
        (world, player): (&Hash, PeerId),
        (name, issued): (&str, Date),
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Option<Self> {
        (1..=MAX_ACCOUNT_BYTES).contains(&name.len()).then_some(())?;
        let text = ArrayString::from(&format!("{name}\0{}", issued.0)).ok()?;
        Some(Self { text, signature: sign(&Self::statement(world, player, &text)) })
    }

    fn parts(&self) -> (&str, Option<Date>) {
        let parts = self.text.rsplit_once('\0');
        let dated = parts.and_then(|(name, date)| Some((name, Some(Date(date.parse().ok()?)))));
        dated.unwrap_or((&self.text, None))
    }

    /// The date of the certificate that it came with, unless an earlier release made it. Of two proofs of one key,
    /// the later counts.
    pub fn issued(&self) -> Option<Date> {
        self.parts().1
    }

    /// The account's name, if the world's owner has signed it for this key.
    pub fn account_of(&self, world: &World, player: PeerId) -> Option<&str> {
        let statement = Self::statement(&world.id(), player, &self.text);
        world.owner.signed(&statement, &self.signature).then_some(self.parts().0)
    }

    fn statement(world: &Hash, player: PeerId, name: &str) -> Vec<u8> {
        pack(&("account", world, player, name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Certificate, Identity, MAX_CERTIFICATE_LIFE};

    #[test]
    fn a_certificates_text_carries_an_account_that_holds_for_its_key_and_its_world_alone() {
        let (owner, player) = (Identity::from_secret([9; 32]), PeerId([1; 32]));
        let world = World::new(owner.id());
        let plain = Certificate::sign(&world, &owner, player, Date(5), MAX_CERTIFICATE_LIFE);
        let text = plain.with_account(&world, &owner, "Åsa").unwrap().to_string();
        let read: Certificate = format!("{text}\n").parse().unwrap();
        assert_eq!(read.encode(), plain.encode());

        let proof: AccountProof = read.account.unwrap().to_string().parse().unwrap();
        assert_eq!(
            (proof.account_of(&world, player), proof.issued()),
            (Some("Åsa"), Some(Date(5)))
        );
        let signature = owner.sign(&pack(&("account", world.id(), player, "Åsa")));
        let undated: AccountProof = postcard::from_bytes(&pack(&("Åsa", signature))).unwrap();
        assert_eq!((undated.account_of(&world, player), undated.issued()), (Some("Åsa"), None));
        assert_eq!(proof.account_of(&world, PeerId([2; 32])), None);
        assert_eq!(proof.account_of(&World { presence: true, ..world.clone() }, player), None);
        assert!(text[..text.len() - 2].parse::<Certificate>().is_err());
        for name in ["", &"x".repeat(MAX_ACCOUNT_BYTES + 1), &owner.id().to_string()] {
            assert!(plain.with_account(&world, &owner, name).is_err());
        }
    }
}
