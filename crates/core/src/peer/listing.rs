//! The list of members, and this peer's own word in others' lists.

use super::Peer;
use crate::chain::ledger::Ledger;
use crate::members::listing::{Listed, Page};
use crate::types::{PeerId, Time};
use crate::wire::{GameProfile, Profile};

impl Peer {
    /// Lists a page of the members, and asks them for their own word. Repeat it while any answer is awaited.
    /// Also returns the first key of the next page. There are none until the peer has a roster.
    pub fn list_members(&mut self, now: Time, page: Page) -> (Vec<Listed>, Option<PeerId>) {
        self.wake(now);
        let Some(replica) = &self.replica else { return Default::default() };
        let own = (self.cx.me, self.profile(replica.ledger()));
        self.listing.list(&mut self.cx.net, replica.ledger(), own, page)
    }

    /// Says what to tell other members of this peer's game, if they ask.
    pub fn describe_game(&mut self, game: Option<GameProfile>) {
        self.listing.game = game;
    }

    pub(super) fn profile(&self, ledger: &Ledger) -> Profile {
        let mut numbers = env!("CARGO_PKG_VERSION").split(['.', '-']).flat_map(str::parse);
        Profile {
            phase: self.phase(self.cx.net.now).0,
            time: ledger.time,
            position: ledger.position,
            uplink_bytes_per_s: self.cx.net.uplink.bytes_per_s() as u32,
            release: std::array::from_fn(|_| numbers.next().unwrap_or_default()),
            newest: self.cx.claimed.unwrap_or(self.cx.newest),
            game: self.listing.game,
        }
    }
}
