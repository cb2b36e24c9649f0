//! A client's outputs, items and errors as JSON. Items and codes are those of the other packages.

use murmuration_chain::client_event::Void;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Gap, Refused};
use murmuration_client::wire::Refusal;
use murmuration_client::{Delivery, Ended, Fault, Item, NotTaken, Output, Reading, Status};
use murmuration_game::GameError;
use serde::Serialize;
use serde_json::{Value, json};

/// The raw bytes that come with an answer.
#[derive(Default)]
pub struct Blobs(pub Vec<u8>);

impl Blobs {
    /// Returns where they start and end.
    pub fn add(&mut self, bytes: &[u8]) -> [usize; 2] {
        self.0.extend_from_slice(bytes);
        [self.0.len() - bytes.len(), self.0.len()]
    }
}

#[derive(Serialize)]
pub struct Problem {
    error: &'static str,
    message: String,
}

pub fn bad_request(message: impl ToString) -> Problem {
    Problem { error: "bad_request", message: message.to_string() }
}

impl From<NotTaken> for Problem {
    fn from(why: NotTaken) -> Self {
        let NotTaken::Refused(why) = why else { return bad_request(why) };
        let error = match why {
            Refused::TooLarge => "too_large",
            Refused::KeyReused => "key_reused",
            Refused::NotLive(_) | Refused::Leaving => "stopped",
            Refused::Client(Void::Unsupported | Void::ReadOnly) => "read_only",
            Refused::Client(Void::Barred(_)) => "barred",
            Refused::Client(Void::Forged | Void::Member | Void::Reserved) => "bad_request",
            Refused::Busy { .. } | Refused::Client(_) => "busy",
        };
        Self { error, message: why.to_string() }
    }
}

impl From<Ended> for Problem {
    fn from(why: Ended) -> Self {
        let error = match why {
            Ended::GivenUp(_) => "given_up",
            Ended::UnknownHistory => "unknown_history",
            Ended::ChecksumNeeded(_) => "checksum_needed",
            Ended::Lost(_) => "lost",
            Ended::TooOld | Ended::TurnedAway(Fault::OtherVersion(_)) => "too_old",
            Ended::TurnedAway(Fault::Refused(Refusal::Barred(_))) => "barred",
            Ended::TurnedAway(_) => "other_world",
        };
        Self { error, message: why.to_string() }
    }
}

impl From<GameError> for Problem {
    fn from(why: GameError) -> Self {
        let error = match why {
            GameError::Client(ended) => return ended.into(),
            GameError::NewsLost(_) => "unknown_history",
            GameError::TooLarge => "too_large",
            GameError::OutboxFull => "busy",
            GameError::Disk(_) => "disk",
            _ => "bad_request",
        };
        Self { error, message: why.to_string() }
    }
}

pub fn output(output: Output, hashes: impl FnOnce() -> [[u8; 32]; 3], blobs: &mut Blobs) -> Value {
    match output {
        Output::Dial(id, to) => {
            json!(["dial", id.0, { "webTransport": to.web_transport(), "webSocket": to.web_socket(), "hashes": hashes() }])
        }
        Output::Send(id, bytes) => json!(["send", id.0, blobs.add(&bytes)]),
        Output::Close(id) => json!(["close", id.0]),
        Output::Accepted(ticket, it) => {
            json!(["accepted", ticket.0, { "id": it.id.to_string(), "position": it.position, "place": it.place.to_string() }])
        }
        Output::Refused(ticket, why) => {
            json!(["failed", ticket.0, Problem::from(NotTaken::from(why))])
        }
        Output::Unknown(ticket) => {
            let message = "it is not known whether the event is delivered; publish it again with the same key".into();
            json!(["failed", ticket.0, Problem { error: "unknown", message }])
        }
        Output::Phase(phase) => json!(["state", 0, phase]),
        Output::Ended(why) => json!(["ended", 0, Problem::from(why)]),
    }
}

pub fn reading(reading: Reading, has_topics: bool, blobs: &mut Blobs) -> Value {
    let Item { delivery, time, place } = match reading {
        Reading::Item(item) => item,
        Reading::Snapshot { place, bytes, .. } => {
            let Sections { topics, rest } = if has_topics {
                Sections::split(&bytes)
            } else {
                Sections { rest: bytes, ..Sections::default() }
            };
            let topics: Value = topics
                .iter()
                .map(|(topic, it)| (topic.to_string(), json!(blobs.add(it))))
                .collect();
            let (position, place, data) = (place.position, place.to_string(), blobs.add(&rest));
            return json!({ "type": "snapshot", "position": position, "place": place, "data": data, "topics": topics });
        }
    };
    let mut item = match delivery {
        Delivery::Event(it) => json!({
            "type": "event",
            "position": it.position,
            "id": it.id.to_string(),
            "broadcaster": it.id.broadcaster.to_string(),
            "topic": it.topic.map(|it| it.to_string()),
            "payload": blobs.add(&it.payload),
        }),
        Delivery::Presence(it) => {
            json!({ "type": "presence", "position": it.position, "peer": it.peer.to_string(), "joined": it.joined })
        }
        Delivery::Gap(Gap::Lost { after, through }) => {
            json!({ "type": "gap", "reason": "lost", "after": after, "through": through })
        }
        Delivery::Time(_) | Delivery::Gap(Gap::Late { .. }) => json!({ "type": "time" }),
    };
    item["place"] = place.to_string().into();
    item["time_ms"] = (time.as_millis() as u64).into();
    item
}

pub fn status(status: Status) -> Value {
    json!({
        "state": status.phase,
        "reason": status.reason,
        "round": status.round,
        "place": status.place.to_string(),
        "time_ms": status.time.as_millis() as u64,
        "gateway": status.gateway,
        "moves": status.moves,
        "last_fault": status.last_fault.map(|(address, fault)| format!("{address}: {fault}")),
    })
}
