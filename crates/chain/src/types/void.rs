//! Why a world turns a player or a client's event away.

use serde::{Deserialize, Serialize};

/// Why a player is not let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Barred {
    /// It has no certificate.
    #[error("this world admits only players with a certificate; ask its owner for one")]
    Uncertified,
    /// The certificate is for another key.
    #[error("the certificate is another player's; ask the world's owner for one for this peer")]
    OtherPlayer,
    /// The owner did not sign it for this world.
    #[error("the certificate is not from this world's owner; ask the owner for a new one")]
    Forged,
    /// Its time is up.
    #[error("the certificate has expired; ask the world's owner for a new one")]
    Expired,
    /// The owner has banned the key.
    #[error("the world's owner has banned this player, or revoked its certificate")]
    Revoked,
}

/// Why a client's event does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Void {
    #[error("this world takes no events from clients until its members have been updated")]
    Unsupported,
    #[error("the world's owner has made clients read-only")]
    ReadOnly,
    #[error("the event or its certificate is not signed for this world")]
    Forged,
    #[error(transparent)]
    Barred(#[from] Barred),
    #[error("this key is a member's; give the client a key of its own")]
    Member,
    #[error("the event is signed for other rounds, or for another history; publish it again")]
    Expired,
    #[error("the world no longer remembers whether it has delivered this event")]
    Forgotten,
    #[error("the client's event before this one was not delivered; publish both again")]
    OutOfTurn,
    #[error("this client is over the limit for one publisher; try again in a moment")]
    OverLimit,
    #[error("only a member may publish a payload that starts with the byte 0xff and `members`")]
    Reserved,
}
