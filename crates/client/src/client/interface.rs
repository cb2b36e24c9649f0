//! What a client is started with, and what it gives its driver.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::{EventId, Identity, Phase, Position, Refused, Round, Ticket};
use serde::{Deserialize, Serialize};

use super::Fault;
use crate::{Address, Bookmark, ConnectionId, Delivery, Link};

/// A client's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The world, and the way in.
    pub link: Link,
    /// Its own key, with its certificate if the world requires one.
    pub identity: Identity,
    /// Where its stream begins.
    pub start: Start,
    /// The only topics that it takes and publishes in. With none it takes the whole stream.
    pub topics: Option<Topics>,
}

/// Where a client's stream begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// After this place. What no gateway retains comes as one lost gap, and the next read [fails](Ended::Lost).
    After(Bookmark),
    /// As late as is quick: at the latest checkpoint, or for some topics at the present.
    Recent,
    /// With a sealed snapshot at or after this position. For position 0, a world that has none is read from its
    /// beginning. For any other, the client waits until there is one.
    Snapshot(Position),
}

impl Start {
    pub(super) fn place(self) -> Bookmark {
        if let Self::After(place) = self { place } else { Bookmark::default() }
    }

    /// The end of the lost gap that it is the place of.
    pub(super) fn gap(self) -> Option<Position> {
        self.place().is_past_a_gap().then_some(self.place().position)
    }
}

/// One item of a client's stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// What it is. [`Delivery::Time`] comes whenever the world's time has moved on.
    pub delivery: Delivery,
    /// The world's time there.
    pub time: Duration,
    /// The place to go on after, at a client or at a member.
    pub place: Bookmark,
}

/// What a game reads from a client.
#[derive(Clone, Debug)]
pub enum Reading {
    /// The next item. It is final.
    Item(Item),
    /// The game's state to start from. The items after it follow.
    Snapshot {
        /// Its place.
        place: Bookmark,
        /// The game's own encoding. For some topics, it is their [`Sections`](murmuration_chain::topics::Sections).
        bytes: Bytes,
        /// The last items that it includes, as far back as the client has them.
        before: Vec<Item>,
    },
}

/// One request from a client to its driver.
#[derive(Clone, Debug)]
pub enum Output {
    /// Open a reliable stream of bytes to this gateway. If that fails, call `handle_closed`.
    Dial(ConnectionId, Address),
    /// Send these bytes. The gateway speaks first, so the connection is open.
    Send(ConnectionId, Bytes),
    /// Close the connection, or give up its dial.
    Close(ConnectionId),
    /// The event with this ticket has been delivered.
    Accepted(Ticket, Receipt),
    /// The event with this ticket will never be delivered.
    Refused(Ticket, Refused),
    /// The client cannot find out whether the event with this ticket is delivered.
    Unknown(Ticket),
    /// Its phase has changed.
    Phase(Phase),
    /// It has stopped, and closed its connections. What it has proved can still be read.
    Ended(Ended),
}

/// The proof that an event was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The event's name.
    pub id: EventId,
    /// Its position in the stream.
    pub position: Position,
    /// The place to subscribe after, for all that follows the event. A retry's has no checksum if the event is from
    /// before ledger version 2, and this client has not read it.
    #[serde(default)]
    pub place: Bookmark,
}

/// Why a client did not take a call. Nothing was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotTaken {
    /// As for a member.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// It would never learn what became of the event.
    #[error("a client that takes only some topics can publish only in those; name one of them")]
    OtherTopic,
}

/// Why a client has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ended {
    /// The reader has had events that do not stand, or [a time](crate::Client::heed_time). Those up to this position do. It may [restart](crate::Client::restart).
    #[error(
        "the world has given up events after position {0} that this reader has had; start again from a snapshot or an earlier place"
    )]
    GivenUp(Position),
    /// No gateway in reach knows the history of its place, or the trustees of its link.
    #[error(
        "no gateway knows the history of this place or link, as after a restored backup; start again from a snapshot, with a new link"
    )]
    UnknownHistory,
    /// It was to start after this position, which may have had other events, and was given no checksum.
    #[error(
        "position {0} may have had other events, as after a restored backup; give the whole place that came with an item, or start again from a snapshot"
    )]
    ChecksumNeeded(Position),
    /// The reader has had a lost gap through this position, and has not [allowed](crate::Client::allow_gaps) those.
    #[error(
        "this reader lacks events up to position {0}, so it cannot read on; start again from a snapshot, or allow gaps if it can do without them"
    )]
    Lost(Position),
    /// The world has moved to rules that this release does not know.
    #[error("this world has moved to a later version; update the game")]
    TooOld,
    /// Its gateways will not serve it.
    #[error("the gateway turns this client away: {0}")]
    TurnedAway(Fault),
}

/// A client's account of itself.
#[derive(Clone, Debug)]
pub struct Status {
    /// What it is doing.
    pub phase: Phase,
    /// Why, in a sentence for people.
    pub reason: String,
    /// The last round that it has checked.
    pub round: Round,
    /// The place of its last item.
    pub place: Bookmark,
    /// The world's time, as far as it has got.
    pub time: Duration,
    /// The gateway that serves it.
    pub gateway: Option<Address>,
    /// How often it has moved to another gateway.
    pub moves: u64,
    /// The last gateway that it left, and why.
    pub last_fault: Option<(Address, Fault)>,
}
