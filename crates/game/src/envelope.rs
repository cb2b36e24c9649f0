//! A move as an event's payload. `docs/wire.md` has the format.

use bytes::Bytes;
use murmuration_chain::types::{
    AccountProof, Certificate, MAX_PAYLOAD_BYTES, MEMBERS_PREFIX, Revocation, Signature,
};
use murmuration_client::showdown::SHOWDOWN_PREFIX;
use serde::{Deserialize, Serialize};

use crate::terms::Signed;

/// The first byte occurs in no UTF-8 text, and the second is the format.
const PREFIX: &[u8] = b"\xfe\x01";
pub(crate) const MAX_MOVE_BYTES: usize = MAX_PAYLOAD_BYTES - 64;

/// What an envelope holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Move(Bytes),
    /// The owner's word that the world plays by another module. That follows the envelope's end. What comes before
    /// is what games with native rules read as a version that they lack, so that they stop.
    Activation(u32, Signature, #[serde(skip)] Option<Box<Signed>>),
    /// The account that the player's certificate names, for its later moves. The certificate follows the envelope's end.
    Account(Box<AccountProof>, #[serde(skip)] Option<Box<Certificate>>),
    /// A certificate that names none.
    NoAccount(Box<Certificate>),
    /// The owner's ban of a key. Any player may pass it on.
    Ban(Box<Revocation>),
}

/// A move's place among its player's moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Turn {
    /// Each move of a player has a greater one than the last.
    pub number: u64,
    /// The move that must have had its turn first, or zero.
    pub follows: u64,
    /// The player's first move whose outcome it lacks.
    pub unsettled: u64,
}

impl Turn {
    /// That of an event which no outbox holds, and which counts whenever it comes.
    pub const ANY: Self = Self { number: 0, follows: 0, unsettled: 0 };

    /// Whether the move has not had its turn, and has overtaken no earlier one.
    pub fn is_next_after(self, last: u64) -> bool {
        (self.follows..self.number).contains(&last)
    }
}

impl Body {
    pub fn json(&self) -> Bytes {
        match self {
            Self::Move(json) => json.clone(),
            _ => Bytes::from_static(b"null"),
        }
    }
}

pub(crate) fn wrap(Turn { number, follows, unsettled }: Turn, body: &Body) -> Bytes {
    let back = if follows == 0 { 0 } else { number - follows };
    let fields = (number, back, number - unsettled, body);
    let mut bytes =
        postcard::to_extend(&fields, PREFIX.to_vec()).expect("plain data always encodes");
    match body {
        Body::Account(_, Some(certificate)) => bytes.extend(certificate.encode()),
        Body::Activation(.., Some(it)) => {
            bytes.extend(pack(it));
            bytes.extend(it.history.iter().flat_map(pack));
        }
        _ => {}
    }
    bytes.into()
}

/// What any payload means, unless it is a showdown's or a dealer's. One with no envelope is a move as it stands, so that
/// a client with no outbox can play.
pub(crate) fn unwrap(payload: &Bytes) -> Option<(Option<Turn>, Body)> {
    let wrapped = || {
        let ((number, back, open, mut body), rest): ((u64, u64, u64, Body), _) =
            postcard::take_from_bytes(payload.strip_prefix(PREFIX)?).ok()?;
        match &mut body {
            Body::Account(_, certificate) => *certificate = postcard::from_bytes(rest).ok(),
            Body::Activation(.., activation) => {
                *activation = postcard::take_from_bytes(rest).ok().map(|(it, rest)| {
                    Signed { history: postcard::from_bytes(rest).ok(), ..it }.into()
                })
            }
            _ => {}
        }
        let follows = if back == 0 { 0 } else { number.checked_sub(back)? };
        let turn = Turn { number, follows, unsettled: number.checked_sub(open)? };
        Some((Some(turn).filter(|it| *it != Turn::ANY), body))
    };
    let is_bare = || !payload.starts_with(SHOWDOWN_PREFIX) && !payload.starts_with(MEMBERS_PREFIX);
    let bare = || is_bare().then(|| (None, Body::Move(payload.clone())));
    wrapped().or_else(bare)
}

pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

#[cfg(test)]
#[test]
fn an_envelopes_bytes_are_pinned_and_any_part_of_one_is_a_bare_move() {
    let turn = Turn { number: 300, follows: 299, unsettled: 297 };
    let payload = wrap(turn, &Body::Move("[7]".into()));
    assert_eq!(payload[..], *b"\xfe\x01\xac\x02\x01\x03\x00\x03[7]");
    assert!(
        matches!(unwrap(&payload), Some((Some(it), Body::Move(json))) if it == turn && json == "[7]")
    );
    for end in 0..payload.len() {
        assert!(matches!(unwrap(&payload.slice(..end)), Some((None, Body::Move(_)))));
    }
}
