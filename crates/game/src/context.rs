//! What a rule is told, and what it can ask for besides changing the state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use murmuration_chain::types::{PeerId, Position};
use murmuration_client::showdown::Revealed;
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::{RawValue, to_raw_value};

/// Why the rules refuse a move. The reason is stored, so it must be the same at every peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Illegal(pub String);

impl<T: std::fmt::Display> From<T> for Illegal {
    fn from(reason: T) -> Self {
        Self(reason.to_string())
    }
}

/// All that a rule may use besides the state. `T` is the game's [`Timer`](crate::Rules::Timer).
///
/// What a rule asks for here happens only if the rule succeeds.
#[derive(Debug)]
pub struct Context<T = ()> {
    /// Whose move, join or leave this is. Keep what a player owns under this. It is empty in other rules.
    pub account: String,
    /// The key of that player's peer. It is zero in other rules.
    pub player: PeerId,
    /// The world's time.
    pub now: Duration,
    /// The position of this move, join or leave, or else of the last one.
    pub position: Position,
    /// The result of a showdown, in the timer that ends it.
    pub revealed: Option<Revealed>,
    /// The account of each key in that result.
    pub accounts: BTreeMap<PeerId, String>,
    pub(crate) timers: Vec<(Wish, T)>,
    pub(crate) told: Vec<Box<RawValue>>,
}

/// When a rule wants a timer.
#[derive(Debug, Deserialize)]
pub(crate) struct Wish {
    pub after_ms: u64,
    #[serde(default, deserialize_with = "terms_from_a_shell")]
    pub showdown: Option<Terms>,
}

/// The part of a showdown's terms that its rule chooses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub name: String,
    /// The time from the last commitment to the timer.
    pub reveal_ms: u64,
    pub players: BTreeSet<PeerId>,
}

/// A shell writes keys in hex, and a snapshot as bytes.
fn terms_from_a_shell<'a, D: Deserializer<'a>>(input: D) -> Result<Option<Terms>, D::Error> {
    #[derive(Deserialize)]
    struct Written {
        name: String,
        reveal_ms: u64,
        players: Vec<String>,
    }
    let Some(Written { name, reveal_ms, players }) = Option::deserialize(input)? else {
        return Ok(None);
    };
    let players = players.iter().map(|it| it.parse()).collect::<Result<_, _>>();
    Ok(Some(Terms { name, reveal_ms, players: players.map_err(de::Error::custom)? }))
}

pub(crate) fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

impl<T> Context<T> {
    /// The context of a rule that `player` has set off, if any did. A game needs this only in its tests.
    pub fn new(player: Option<PeerId>, now: Duration, position: Position) -> Self {
        let account = player.map(|it| it.to_string()).unwrap_or_default();
        let (player, timers, told) = (player.unwrap_or(PeerId([0; 32])), Vec::new(), Vec::new());
        Self {
            account,
            player,
            now,
            position,
            revealed: None,
            accounts: BTreeMap::new(),
            timers,
            told,
        }
    }

    /// Fires `timer` after `delay` of world time, which counts in milliseconds and is at least one.
    pub fn after(&mut self, delay: Duration, timer: T) {
        self.timers.push((Wish { after_ms: millis(delay), showdown: None }, timer));
    }

    /// Opens a showdown, for sealed bids or dice. The `players`, or anyone if there are none, have the first
    /// of the two times to [commit](crate::Session::commit) to a value, and their peers have the second
    /// to reveal it. Then `timer` fires, with [`revealed`](Self::revealed).
    pub fn showdown(
        &mut self,
        name: impl Into<String>,
        [commit, reveal]: [Duration; 2],
        players: impl IntoIterator<Item = PeerId>,
        timer: T,
    ) {
        let players = players.into_iter().collect();
        let showdown = Some(Terms { name: name.into(), reveal_ms: millis(reveal), players });
        self.timers.push((Wish { after_ms: millis(commit), showdown }, timer));
    }

    /// Tells the player's screen what has happened, as [`News::Told`](crate::News::Told).
    ///
    /// # Panics
    /// If `news` has no JSON. Like any panic in a rule, that undoes the rule.
    pub fn tell(&mut self, news: impl Serialize) {
        self.told.push(to_raw_value(&news).expect("what a rule tells has JSON"));
    }

    /// The same facts, with nothing asked for yet.
    pub(crate) fn fresh<U>(&self) -> Context<U> {
        Context {
            account: self.account.clone(),
            player: self.player,
            revealed: self.revealed.clone(),
            accounts: self.accounts.clone(),
            ..Context::new(None, self.now, self.position)
        }
    }
}
