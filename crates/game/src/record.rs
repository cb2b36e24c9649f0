//! What the layer keeps beside the game's state, in a tree of its own that no module can reach.
//!
//! Each player's last move is here, and not in the peer's idempotency keys, which last for ten minutes. So a
//! player who returns after any time can tell which of its moves had their turn, and a second copy of a
//! move never counts.

use murmuration_chain::types::{Certificate, Date, PeerId, Revocation};
use murmuration_module::{Manifest, Store};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::allowance::Credit;
use crate::envelope::pack;
use crate::turns::Turns;

/// The first byte of each kind of key.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Timer,
    Player,
    Account,
    Standing,
    Credit,
    Showdown,
    ShowdownById,
    ShowdownByName,
    /// What belongs to one showdown: who may take part, their stakes, and their accounts.
    OfShowdown,
    ShowdownOfPlayer,
    Backlog,
    LastInBacklog,
    Panel,
    Pace,
    Draw,
    /// By its draw.
    Wish,
    /// The seed of a wish that has yet to run.
    Drawn,
    /// The running module's ABI, unless that is 1.
    Abi,
    /// The fields to which the running module gives initial values, from ABI 2 on.
    Declared,
    /// The last rescue, from ABI 2 on.
    Replaying,
    /// A plain move that it has given a turn.
    HadTurn,
    /// How many timers had been set when the topics began to share their steps.
    UnsharedTimers,
}

/// A clone shares all of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record(pub Store);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Player {
    /// When the world first saw this key.
    pub since_ms: u64,
    /// Whether the rules have seen it join.
    pub has_joined: bool,
    /// Its moves are put off until then.
    pub rests_until_ms: u64,
    pub turns: Turns,
}

/// A certificate's date, or a ban's. Of two, the greater counts.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub issued: Date,
    pub is_ban: bool,
}

impl From<&Certificate> for Standing {
    fn from(it: &Certificate) -> Self {
        Self { issued: it.validity.issued, is_ban: false }
    }
}

impl From<&Revocation> for Standing {
    fn from(it: &Revocation) -> Self {
        Self { issued: it.issued, is_ban: true }
    }
}

pub(crate) fn key(kind: Kind, parts: &[&[u8]]) -> Vec<u8> {
    let mut key = vec![kind as u8];
    parts.iter().for_each(|it| key.extend_from_slice(it));
    key
}

impl Record {
    /// An entry that cannot be read counts as absent, since a snapshot may be anyone's work.
    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        postcard::from_bytes(self.0.get(key)?).ok()
    }

    pub fn put(&mut self, key: &[u8], value: &impl Serialize) {
        self.0.put(key, &pack(value));
    }

    /// The rest of each key that begins with `prefix`, if that has `N` bytes, and its value.
    pub fn under<const N: usize>(
        &self,
        prefix: &[u8],
    ) -> impl Iterator<Item = ([u8; N], &[u8])> + use<'_, N> {
        let start = prefix.len();
        self.0
            .prefixed(prefix)
            .filter_map(move |(key, value)| Some((key[start..].try_into().ok()?, value)))
    }

    /// The ABI of the running module. Whatever differs between ABIs goes by this, so it changes only at an activation.
    pub fn abi(&self) -> u32 {
        self.get(&key(Kind::Abi, &[])).unwrap_or(1)
    }

    /// Notes what later rules must know of a module, even if its file is lost. ABI 1 has no such entries.
    pub fn note_module(&mut self, manifest: &Manifest) {
        if manifest.abi >= 2 {
            self.put(&key(Kind::Abi, &[]), &manifest.abi);
            self.put(&key(Kind::Declared, &[]), &manifest.declared.fields);
        }
    }

    /// The fields to which the running module gives initial values, if it says.
    pub fn declared(&self) -> Vec<String> {
        self.get(&key(Kind::Declared, &[])).unwrap_or_default()
    }

    pub fn player(&self, player: PeerId) -> Option<Player> {
        self.get(&key(Kind::Player, &[&player.0]))
    }

    pub fn put_player(&mut self, id: PeerId, player: &Player) {
        self.put(&key(Kind::Player, &[&id.0]), player);
    }

    /// The name that the owner has given this key's account.
    pub fn name(&self, player: PeerId) -> Option<String> {
        self.get(&key(Kind::Account, &[&player.0]))
    }

    pub fn put_name(&mut self, player: PeerId, name: Option<&str>) {
        let key = key(Kind::Account, &[&player.0]);
        match name {
            Some(name) => self.put(&key, &name),
            None => _ = self.0.delete(&key),
        }
    }

    pub fn account(&self, player: PeerId) -> String {
        self.name(player).unwrap_or_else(|| hex::encode(player.0))
    }

    /// The owner's latest word on a key that has had an account.
    pub fn standing(&self, player: PeerId) -> Option<Standing> {
        self.get(&key(Kind::Standing, &[&player.0]))
    }

    pub fn put_standing(&mut self, player: PeerId, standing: Standing) {
        self.put(&key(Kind::Standing, &[&player.0]), &standing);
    }

    /// That of this key's account, as it is now.
    pub fn credit(&self, player: PeerId, now_ms: u64) -> Credit {
        let first =
            || Credit { steps: 0, at_ms: self.player(player).map_or(now_ms, |it| it.since_ms) };
        self.get(&key(Kind::Credit, &[self.account(player).as_bytes()]))
            .unwrap_or_else(first)
            .at(now_ms)
    }

    pub fn spend(&mut self, player: PeerId, now_ms: u64, steps: u64) {
        let mut credit = self.credit(player, now_ms);
        credit.steps = credit.steps.saturating_sub(steps);
        self.put(&key(Kind::Credit, &[self.account(player).as_bytes()]), &credit);
    }

    /// Whether a ban has voided the account that this key still has.
    pub fn has_void_account(&self, player: PeerId) -> bool {
        self.standing(player).is_some_and(|it| it.is_ban) && self.name(player).is_some()
    }

    /// Whether a certificate or a ban of this key is later than all that the game has been shown.
    pub fn is_news(&self, player: PeerId, standing: Standing) -> bool {
        self.standing(player).is_none_or(|it| it < standing)
    }

    /// The number of a player's last move, or zero.
    #[cfg(feature = "member")]
    pub fn last_move(&self, player: PeerId) -> u64 {
        self.player(player).map_or(0, |it| it.turns.last())
    }
}
