//! What a publisher hands in: a payload, and perhaps a topic.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::codec::{ParseError, prefix};

/// The longest name of a topic.
pub const MAX_TOPIC_BYTES: usize = 64;

/// Names a part of a world, such as a market or an island, in 1 to 64 bytes of UTF-8 with no control character.
/// Two names are one topic only if their bytes are equal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Topic(Arc<str>);

impl Topic {
    /// Its name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The same, as bytes.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl TryFrom<&[u8]> for Topic {
    type Error = ParseError;
    fn try_from(bytes: &[u8]) -> Result<Self, ParseError> {
        let is_name =
            |it: &&str| (1..=MAX_TOPIC_BYTES).contains(&it.len()) && !it.contains(char::is_control);
        let name = str::from_utf8(bytes).ok().filter(is_name);
        let expected = ParseError("a topic of 1 to 64 bytes of UTF-8, with no control character");
        name.map(|it| Self(it.into())).ok_or(expected)
    }
}

impl FromStr for Topic {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        text.as_bytes().try_into()
    }
}

impl TryFrom<String> for Topic {
    type Error = ParseError;
    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl fmt::Display for Topic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The contents of an event. Bytes or text turn into one with no topic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Post {
    /// Clients that take only some topics get it if this is one of theirs.
    pub topic: Option<Topic>,
    /// The game's own bytes.
    pub payload: Bytes,
}

impl Post {
    /// A payload in a topic.
    pub fn new(topic: &Topic, payload: impl Into<Bytes>) -> Self {
        Self { topic: Some(topic.clone()), payload: payload.into() }
    }

    /// Tells a retry from another event with the same idempotency key.
    #[doc(hidden)]
    pub fn fingerprint(&self) -> [u8; 4] {
        fingerprint(self.topic.as_ref(), &self.payload)
    }
}

impl<T: Into<Bytes>> From<T> for Post {
    fn from(payload: T) -> Self {
        Self { topic: None, payload: payload.into() }
    }
}

pub(crate) fn fingerprint(topic: Option<&Topic>, payload: &[u8]) -> [u8; 4] {
    let within = |it: &Topic| blake3::keyed_hash(blake3::hash(it.as_bytes()).as_bytes(), payload);
    prefix(topic.map_or_else(|| blake3::hash(payload), within).as_bytes())
}
