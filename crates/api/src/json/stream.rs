//! The stream and its receipts as JSON. `docs/openapi.yaml` describes them.

use std::fmt::Write;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use murmuration::{
    Bookmark, Bytes, Cause, Delivery, Desync, Event, EventId, Gap, GivenUp, KeyFate, Phase,
    Position, Presence, Receipt, Subscription, Timestamp, Topic, client,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Place, Problem, bad_request, parse};

/// An event's bytes, written as base64.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload(pub Bytes);

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?);
        bytes
            .map(|bytes| Self(bytes.into()))
            .map_err(|_| de::Error::custom("expected padded base64"))
    }
}

/// One item of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Item {
    /// A delivered event.
    Event {
        /// Its position in the stream.
        position: u64,
        /// The place to resume after.
        place: Place,
        /// A part of that place.
        history: u64,
        /// A part of that place.
        checksum: u32,
        /// Its name and sort key.
        id: String,
        /// Its logical time.
        timestamp: u64,
        /// The same as world time.
        time_ms: u64,
        /// The member or client that published it.
        broadcaster: String,
        /// Its topic, if it has one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        topic: Option<Topic>,
        /// The game's own bytes.
        payload: Payload,
    },
    /// A player joined or left.
    Presence {
        /// Its position in the stream.
        position: u64,
        /// The place to resume after.
        place: Place,
        /// A part of that place.
        history: u64,
        /// A part of that place.
        checksum: u32,
        /// Its logical time. Peers of an earlier release leave it out.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        timestamp: Option<u64>,
        /// Its world time.
        time_ms: u64,
        /// The player.
        peer: String,
        /// Whether it joined, or else left.
        joined: bool,
    },
    /// Nothing with an earlier world time will follow.
    Time {
        /// That time.
        time_ms: u64,
        /// The place to resume after.
        #[serde(default)]
        place: Place,
    },
    /// The game's snapshot differs from other games'. Load a snapshot, and go on from there.
    Desync {
        /// Where they differ.
        position: u64,
        /// The same, for people.
        message: String,
    },
    /// Something that the stream does not contain.
    Gap(GapItem),
    /// The peer is there, and has had nothing to deliver or has changed its state.
    Heartbeat {
        /// What the peer is doing.
        state: Phase,
        /// Why.
        cause: Cause,
    },
    /// The stream ends here, although the peer runs on.
    Refusal(Problem),
    /// An item from a newer peer, to be skipped.
    #[serde(other)]
    Unknown,
}

/// A gap in a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum GapItem {
    /// Events came after their place had passed. The world is intact.
    Late {
        /// The last position before this report.
        after: u64,
        /// How many events.
        count: u64,
        /// The same, for people.
        message: String,
    },
    /// This stream lacks events that others delivered.
    Lost {
        /// The last position before the gap.
        after: u64,
        /// The last missing position.
        through: u64,
        /// The place to resume after.
        place: Place,
        /// A part of that place.
        history: u64,
        /// A part of that place.
        checksum: u32,
        /// The same, for people.
        message: String,
    },
    /// The owner's recovery gave up the events after a position. The stream ends here.
    GivenUp {
        /// The last position that stands.
        stands: u64,
        /// The same, for people.
        message: String,
    },
}

/// The same as `to_string`, which would allocate three times.
fn id_text(id: EventId) -> String {
    let mut text = String::with_capacity(112);
    write!(text, "{id}").expect("memory takes every write");
    text
}

/// All that the item of an event is made from.
#[derive(Clone, Copy)]
pub struct Delivered<'a> {
    /// The event.
    pub event: &'a Event,
    /// The place to resume after it.
    pub place: Bookmark,
    /// Its world time.
    pub time: Duration,
}

impl From<Delivered<'_>> for Item {
    fn from(Delivered { event, place, time }: Delivered) -> Self {
        Self::Event {
            position: event.position.0,
            place: Place(place),
            history: place.history.unwrap_or_default().0,
            checksum: place.checksum.unwrap_or_default(),
            id: id_text(event.id),
            timestamp: event.id.timestamp.0,
            time_ms: time.as_millis() as u64,
            broadcaster: event.id.broadcaster.to_string(),
            topic: event.topic.clone(),
            payload: Payload(event.payload.clone()),
        }
    }
}

impl Item {
    /// The place to resume after, if this item moves it.
    pub fn resume_after(&self) -> Option<Bookmark> {
        match *self {
            Self::Event { place, .. }
            | Self::Presence { place, .. }
            | Self::Time { place, .. }
            | Self::Gap(GapItem::Lost { place, .. }) => Some(place.0),
            _ => None,
        }
    }

    /// The event, join, leave or time that [`new`](Self::new) was given, whole, as a game takes it.
    pub fn into_delivered(self) -> Result<Option<client::Item>, Problem> {
        let (delivery, time_ms, Place(place)) = match self {
            Self::Event { position, place, id, time_ms, topic, payload, .. } => {
                let (position, id) = (Position(position), parse("id", &id)?);
                (Delivery::Event(Event { position, id, topic, payload: payload.0 }), time_ms, place)
            }
            Self::Presence { position, place, timestamp, time_ms, peer, joined, .. } => {
                let old = || bad_request("this peer is of an earlier release; upgrade it first");
                let (position, peer) = (Position(position), parse("peer", &peer)?);
                let timestamp = Timestamp(timestamp.ok_or_else(old)?);
                (Delivery::Presence(Presence { position, timestamp, peer, joined }), time_ms, place)
            }
            Self::Time { time_ms, place } => {
                (Delivery::Time(Duration::from_millis(time_ms)), time_ms, place)
            }
            _ => return Ok(None),
        };
        Ok(Some(client::Item { delivery, time: Duration::from_millis(time_ms), place }))
    }

    /// The delivery that `stream` has just handed out.
    pub fn new(delivery: Delivery, stream: &Subscription) -> Self {
        let place @ Place(Bookmark { history, checksum, .. }) = Place(stream.bookmark());
        let (history, checksum) = (history.unwrap_or_default(), checksum.unwrap_or_default());
        let time_ms = stream.time().as_millis() as u64;
        match delivery {
            Delivery::Event(event) => {
                Delivered { event: &event, place: place.0, time: stream.time() }.into()
            }
            Delivery::Presence(presence) => Self::Presence {
                position: presence.position.0,
                place,
                history: history.0,
                checksum,
                timestamp: Some(presence.timestamp.0),
                time_ms,
                peer: presence.peer.to_string(),
                joined: presence.joined,
            },
            Delivery::Time(time) => Self::Time { time_ms: time.as_millis() as u64, place },
            Delivery::Gap(gap) => Self::Gap(GapItem::new(gap, place)),
        }
    }
}

impl From<Desync> for Item {
    fn from(desync: Desync) -> Self {
        Self::Desync { position: desync.own.position.0, message: desync.to_string() }
    }
}

impl From<GivenUp> for Item {
    fn from(given_up: GivenUp) -> Self {
        Self::Gap(GapItem::GivenUp { stands: given_up.stands.0, message: given_up.to_string() })
    }
}

impl GapItem {
    fn new(gap: Gap, place: Place) -> Self {
        match gap {
            Gap::Late { after, count } => Self::Late {
                after: after.0,
                count,
                message: format!("{count} came after their place had passed, and were dropped"),
            },
            Gap::Lost { after, through } => Self::Lost {
                after: after.0,
                through: through.0,
                place,
                history: place.0.history.unwrap_or_default().0,
                checksum: place.0.checksum.unwrap_or_default(),
                message: format!(
                    "positions {} to {through} are outside this peer's retention; load a \
                     snapshot, or read them from a peer that keeps more history",
                    after + 1
                ),
            },
        }
    }
}

/// The answer for an accepted event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// Its name.
    pub id: String,
    /// Its position in the stream.
    pub position: u64,
    /// The place to read on after, for all that follows it.
    pub place: Place,
}

impl From<Receipt> for Accepted {
    fn from(receipt: Receipt) -> Self {
        Self {
            id: receipt.id.to_string(),
            position: receipt.position.0,
            place: Place(receipt.place),
        }
    }
}

/// What became of the calls with one idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "fate", rename_all = "snake_case")]
pub enum Fate {
    /// Its event is in the stream.
    Delivered(Accepted),
    /// Its event is on its way, or the peer has yet to see the rounds that could hold it.
    Pending,
    /// It has no event, and will have none unless it is published again.
    Never,
    /// Its event could be in history that the peer lacks.
    Unknown,
}

impl From<KeyFate> for Fate {
    fn from(fate: KeyFate) -> Self {
        match fate {
            KeyFate::Delivered(receipt) => Self::Delivered(receipt.into()),
            KeyFate::Pending => Self::Pending,
            KeyFate::Never => Self::Never,
            KeyFate::Unknown => Self::Unknown,
        }
    }
}
