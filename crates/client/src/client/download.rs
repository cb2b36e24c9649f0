//! Fetching a checkpoint or a snapshot by its hash. Each part is checked by itself, so any gateway can give any.

use std::ops::Range;

use bytes::Bytes;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::codec::{prefix, unpack};
use murmuration_chain::types::pieces::Pieces;
use murmuration_chain::types::snapshot::{MAX_SNAPSHOT_BYTES, PIECE_BYTES};
use murmuration_chain::types::{CheckpointId, Founding, Hash, LedgerVersion, Malformed, Round};

use super::trust::Trust;
use super::{Ended, Fault};
use crate::client::trouble::Trouble;

/// What a gateway's answer makes of a checkpoint.
pub(super) enum Fetched {
    Part {
        is_new: bool,
    },
    All(Box<Ledger>),
    /// The reader must choose again. The gateway is at fault unless the checkpoint may be of a lost run.
    Nothing(Result<(), Fault>),
}

pub(super) struct Download(Pieces);

impl Download {
    pub fn new(hash: Hash) -> Self {
        Self(Pieces::outlined(hash, MAX_SNAPSHOT_BYTES / PIECE_BYTES))
    }

    pub fn missing(&self) -> impl Iterator<Item = u16> {
        self.0.missing()
    }

    /// Returns whether the part is new.
    pub fn take(&mut self, part: u16, bytes: Bytes) -> Result<bool, Malformed> {
        let is_new = self.missing().any(|it| it == part);
        (!is_new || self.0.take(part, bytes)).then_some(is_new).ok_or(Malformed)
    }

    /// Takes the answer for a part of a checkpoint.
    pub fn take_checkpoint(
        &mut self,
        (id, part, bytes): (CheckpointId, u16, Option<Bytes>),
        trust: &mut Trust,
    ) -> Result<Fetched, Trouble> {
        // The first checkpoint goes by its founding, which is half of its hash.
        if let (Round(0), 0, Some(outline)) = (id.round, part, &bytes)
            && let hash = Hash::from(blake3::hash(outline))
            && Founding(prefix(&hash)) == Founding(prefix(&id.hash))
            && self.0.part(0).is_none()
        {
            *self = Self::new(hash);
        }
        let is_new = match bytes.map(|it| self.take(part, it)) {
            Some(Ok(is_new)) => is_new,
            _ if trust.drop_checkpoint(id) => return Ok(Fetched::Nothing(Ok(()))),
            Some(Err(Malformed)) => return Err(Fault::Lied.into()),
            None => return Ok(Fetched::Nothing(Err(Fault::Lacks))),
        };
        let Some(bytes) = self.whole() else { return Ok(Fetched::Part { is_new }) };
        if Ledger::version_needed(&bytes) > LedgerVersion::NEWEST {
            return Err(Ended::TooOld.into());
        }
        Ok(Fetched::All(unpack(&bytes).and_then(Ledger::validated)?.into()))
    }

    /// Some of its bytes, or else the parts that those need.
    pub fn read(&self, range: Range<usize>) -> Result<Bytes, Vec<u16>> {
        let (mut bytes, mut missing) = (Vec::new(), Vec::new());
        for piece in range.start / PIECE_BYTES..range.end.div_ceil(PIECE_BYTES) {
            let start = piece * PIECE_BYTES;
            match u16::try_from(piece + 1).ok().and_then(|it| self.0.part(it)) {
                Some(it) => bytes.extend(
                    it.iter().take(range.end - start).skip(range.start.saturating_sub(start)),
                ),
                None => missing.push(piece as u16 + 1),
            }
        }
        if missing.is_empty() { Ok(bytes.into()) } else { Err(missing) }
    }

    pub fn whole(&self) -> Option<Bytes> {
        self.0.whole()
    }
}
