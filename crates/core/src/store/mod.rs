//! What a peer keeps on its disk: the records of its log, and its idempotency keys.

pub(crate) mod idempotency;
pub(crate) mod record;
pub(crate) mod rewind;

pub(crate) use self::idempotency::IdempotencyKeys;
pub(crate) use self::record::{Checkpoint, Note, NoteKind, Record, Votes};
