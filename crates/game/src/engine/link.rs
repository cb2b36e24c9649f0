//! All that the engine asks of a member or a client. No call waits for the network.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::histories::Recovered;
use murmuration_chain::types::{EventId, Naming, Offer, PeerId, Position, Post, Topic};
use murmuration_client::{Bookmark, Item};
use murmuration_module::ModuleId;

use crate::game::Game;
use crate::prediction::Shown;
use crate::replica::{Note, Replica, Stage};
use crate::{GameError, News, Wait};

/// Where to read from. All but the last give an [`Input::Origin`] first.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Start {
    /// The game's own newest snapshot, or else the world's, or else the beginning.
    Newest,
    /// A snapshot from this position on, however long that takes.
    AtLeast(Position),
    /// One of the game's own before this position, or else the beginning.
    Before(Position),
    /// The same, and one that the world has sealed if it can be.
    Agreed(Position),
    /// The items after a place that the game has.
    After(Bookmark),
}

pub(crate) enum Input {
    /// A snapshot, or else the world's beginning. The items after it follow.
    Origin(Bookmark, Option<Bytes>),
    Item(Item),
    /// The owner's recovery has given up something that was read. Nothing follows until a restart.
    GivenUp,
}

/// How far a game or a peer has got. Timers take no position, so the time counts too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reached {
    pub position: Position,
    pub time: Duration,
}

/// The world's agreed snapshot, as a game that is stuck before it finds it.
#[derive(Clone, Copy, Debug, PartialEq)]
#[cfg_attr(not(feature = "member"), expect(dead_code, reason = "only a member looks for one"))]
pub(crate) enum Ahead {
    Nothing,
    Sought,
    /// No peer within reach holds the one of this position.
    Missing(Position),
    Held(Position),
}

/// The world has another state at a position than this game had.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Dispute {
    pub position: Position,
    /// That position's time, for a game of one topic.
    pub time_ms: Option<u64>,
    pub rival: Rival,
    /// If not, games are split and nobody knows which is right.
    pub is_sealed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rival {
    Snapshot(Offer),
    /// The hash of one topic's replica.
    Replica([u8; 32]),
}

pub(crate) trait Link {
    /// A monotonic clock.
    fn now(&self) -> Duration;

    fn restart(&mut self, start: Start);

    fn read(&mut self) -> Result<Option<Input>, GameError>;

    /// Those of the history that stands, with each that comes before anything that has been read.
    fn recoveries(&self) -> Vec<Recovered>;

    /// Why it is not live, unless it is.
    fn waits(&mut self) -> Result<Option<(Wait, String)>, GameError>;

    /// Whether a game that has got so far, and has perhaps taken all that there was, has caught up with it.
    fn has_caught_up(&self, reached: Reached, is_idle: bool) -> bool;

    /// Begins to fetch a module in place of any other, or gives it.
    fn module(&mut self, id: ModuleId) -> Result<Option<Bytes>, GameError>;

    /// With `Err`, the events with these numbers may not have been accepted, nor any move after them. With `Ok`, whether to publish now.
    fn may_publish(&mut self) -> Result<bool, Vec<u64>>;

    fn publish(&mut self, events: Vec<(u64, Post)>);

    /// The game has loaded a state, or has taken an item with a position. If a `snapshot` is due, that is how much of the
    /// world's news the program must have handled before it is stored.
    fn note(&mut self, game: &Game, item: Option<&Item>, snapshot: Option<u64>);

    /// The dispute that stands, if there is one.
    fn dispute(&mut self, stage: &mut Stage, game: &Game) -> Option<Dispute>;

    /// The game has computed the disputed state again. If that is not the rival's, it returns what it has done about that.
    fn settle(&mut self, dispute: Dispute, place: Bookmark, game: &Game) -> Result<(), String>;

    // Only a member has the rest.

    /// Begins to spread one of its modules, or says that the world would keep that without this peer.
    #[cfg(feature = "member")]
    fn has_spread(&mut self, _offer: murmuration_chain::types::BlobOffer) -> bool {
        true
    }

    /// Whether an event with this number has been published, and has yet to be accepted or refused.
    #[cfg(feature = "member")]
    fn is_publishing(&self, _number: u64) -> bool {
        false
    }

    /// The version of the ledger, as far as it has got.
    #[cfg(feature = "member")]
    fn ledger_version(&self) -> murmuration_chain::types::LedgerVersion {
        Default::default()
    }

    /// Looks for an agreed snapshot from this position on, while the stream goes on.
    fn look_ahead(&mut self, _at_least: Position) -> Ahead {
        Ahead::Nothing
    }

    /// What its key as a dealer follows from. It must be the same in every session, and in no other world.
    fn dealers_seed(&self) -> Option<[u8; 32]> {
        None
    }

    /// How many members the world has now.
    fn members(&self) -> usize {
        0
    }

    /// Their keys.
    fn roster(&self) -> BTreeSet<PeerId> {
        BTreeSet::new()
    }

    /// The owner's last word on who votes, if that has changed since the founding.
    fn naming(&self) -> Option<Naming> {
        None
    }

    /// Whether it knows that a recovery has given up this place.
    fn is_given_up(&self, _place: Bookmark) -> bool {
        false
    }

    /// Makes sure that the outbox is that of this world and topic, which may be the game's default.
    fn enter(&mut self, _topic: Option<&Topic>, _is_default: bool) -> Result<(), GameError> {
        Ok(())
    }

    /// Does its own work, and adds its news. It has the game while that is ready. Returns whether a move was withdrawn.
    fn tend(&mut self, _ready: Option<(&Game, &Replica)>, _news: &mut Vec<News>) -> bool {
        false
    }

    /// An event has been applied, with these notes. Returns whether it was tentative.
    fn confirm(&mut self, _event: EventId, _notes: &mut Vec<Note>) -> bool {
        false
    }

    /// The others' moves to predict.
    fn shown(&self, _replica: &Replica) -> Vec<Shown> {
        Vec::new()
    }
}
