//! What a session tells its game's screen.

use std::str::FromStr;

use bytes::Bytes;
use murmuration_chain::types::{EventId, HistoryId, Position};
use murmuration_client::Bookmark;
use murmuration_module::Entry;
use serde::{Deserialize, Serialize};

use crate::GameError;

/// Names one of the player's own moves, within one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct MoveId(pub u64);

/// What became of a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The rules took it.
    Taken,
    /// It changed nothing, for this reason.
    Illegal(String),
    /// It may have had its turn, and the world no longer knows, so it is not sent again. That takes an old copy of
    /// the outbox, such as a restored backup, or one that stayed closed for many sessions of its key.
    Forgotten,
}

impl Outcome {
    /// Whether the allowances had no steps for a move that no session made. It has changed nothing, and can be made again.
    pub fn is_put_off(&self) -> bool {
        matches!(self, Self::Illegal(reason) if reason == crate::news::PUT_OFF)
    }

    /// The cause and the place, if the rule panicked, threw or passed a limit.
    pub fn failure(&self) -> Option<&str> {
        let Self::Illegal(reason) = self else { return None };
        reason.strip_prefix(crate::news::FAILED)?.strip_prefix(": ")
    }
}

/// Why a session is not up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// Its peer is joining, or replaying what it missed.
    Joining,
    /// Its peer has no quorum in reach.
    Holding,
    /// The stream lacks events, so it is fetching a snapshot.
    Gap,
    /// Its state differs from the world's. It computes that again, and goes on only if they then agree.
    Desync,
    /// The owner's recovery has given up moves that it applied, so it is going back.
    Recovery,
    /// It lacks the world's module, or cannot run it.
    Rules,
}

/// One thing that has happened. Until the next is taken, the state is as it was just afterwards.
///
/// After [`Loaded`](Self::Loaded), whatever followed that snapshot is told again.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum News {
    /// Any player's move has had its turn.
    Move {
        /// Its position.
        position: Position,
        /// Its event.
        event: EventId,
        /// Who made it.
        account: String,
        /// The move. It may be no JSON at all, unless it was taken.
        json: Bytes,
        /// Whether the rules took it.
        outcome: Outcome,
    },
    /// Another player's move has arrived, and is in the predicted state. Either a [`Move`](Self::Move) with this
    /// event confirms it, or it is withdrawn. Only a game that [asks](crate::JsonSession::show_tentative) gets these.
    Tentative {
        /// Its event.
        event: EventId,
        /// Who made it.
        account: String,
        /// The move, which may be illegal or no JSON at all.
        json: Bytes,
    },
    /// A tentative move is no longer predicted. It may still come later.
    Withdrawn(EventId),
    /// One of this player's moves has left the outbox. That may be a move from before a crash.
    Settled {
        /// What [`play`](crate::JsonSession::play) returned.
        id: MoveId,
        /// The move, or `null` for an activation.
        json: Bytes,
        /// Whether the rules took it.
        outcome: Outcome,
        /// The position of its turn. It may be a later one, if the turn came before a snapshot that was loaded.
        position: Position,
    },
    /// A player has joined or left, in a world with presence.
    Presence {
        /// Its account.
        account: String,
        /// False for a leave.
        joined: bool,
    },
    /// A rule has called `tell` with this JSON.
    Told(Bytes),
    /// These entries of the final state differ from what they were at the last such news. After
    /// [`Loaded`](Self::Loaded) and [`Patched`](Self::Patched), any may.
    Changed(Vec<Entry>),
    /// A timer, `joined` or `left` has failed, and changed nothing. The words name the place in the rules.
    Failed(String),
    /// A rule has written this line to its log.
    Logged(String),
    /// The state has been migrated to this version of the rules.
    Patched(u32),
    /// The state has been replaced by that at this position: a snapshot, or the world's beginning.
    Loaded(Position),
    /// A snapshot could not be written, for this reason. The game goes on, and its log grows until one can.
    Unsaved(String),
    /// The state is not up to date, for this reason and in these words. Moves wait in the outbox.
    Waiting(Wait, String),
    /// The state has caught up with the world, and moves are being sent.
    Ready,
}

/// News, with its cursor if every peer has it alike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// What has happened.
    pub news: News,
    /// Moves, joins, leaves, patches, failures and what rules tell have one.
    pub cursor: Option<Cursor>,
}

/// Names one piece of a world's news, in one topic. The default comes before all.
///
/// Save its text with what the program has made of that news, and open the next session after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub(crate) count: u64,
    pub(crate) position: Position,
    /// A checksum of all news so far and of the rules that told it, which tells two histories apart.
    pub(crate) checksum: u32,
    /// That of its position, unless the game has had no event yet.
    pub(crate) history: Option<HistoryId>,
}

impl Cursor {
    /// The last position before that news, or else its own.
    pub fn position(self) -> Position {
        self.position
    }

    /// The place of that position, by which a peer can tell whether a recovery has given the news up.
    pub fn place(self) -> Option<Bookmark> {
        self.history.map(|it| Bookmark::new(self.position, it))
    }
}

impl std::fmt::Display for Cursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}-{:08x}", self.position.0, self.count, self.checksum)?;
        self.history.iter().try_for_each(|it| write!(f, "-{}", it.0))
    }
}

/// The empty text and `0` are the default.
impl FromStr for Cursor {
    type Err = GameError;

    fn from_str(text: &str) -> Result<Self, GameError> {
        let cursor = match *Vec::from_iter(text.trim().split('-')) {
            ["" | "0"] => Some(Self::default()),
            [position, count, checksum, ref rest @ ..] if checksum.len() == 8 && rest.len() < 2 => {
                (|| {
                    let (position, count) = (Position(position.parse().ok()?), count.parse().ok()?);
                    let history =
                        rest.first().map(|it| it.parse().map(HistoryId)).transpose().ok()?;
                    Some(Self {
                        count,
                        position,
                        checksum: u32::from_str_radix(checksum, 16).ok()?,
                        history,
                    })
                })()
            }
            _ => None,
        };
        cursor.ok_or_else(|| {
            GameError::BadRequest(format!(
                "{text:?} is not a cursor; pass one just as it came with news"
            ))
        })
    }
}

/// All that is stored of a failure, since its words may differ between machines.
pub(crate) const FAILED: &str = "the rules failed on this move";

/// The reason of a move that was short of steps, and that no session will send again.
pub(crate) const PUT_OFF: &str = "the world has no steps to spare for this move now; make it again";
