//! Keeping the sound segments that precede damage, which may be the world's last copy.
//!
//! No link reaches across the hole, and those segments may be of another run, as when one backup is poured over
//! another. But the checkpoint after the hole names the earlier ones by their hashes. So the last stretch before the hole
//! is replayed, and stays only if it ends in one of those. The links then vouch for all before it.

use std::ops::Range;
use std::sync::Arc;

use murmuration_chain::ledger::{CHECKPOINT_ROUNDS, Ledger};
use murmuration_chain::types::Scheme;
use murmuration_core::Record;

use super::frame::{Kind, Label};
use super::retention::outlast_damage;
use super::segment::Segment;
use crate::LogError;
use crate::seam::Disk;

/// How many of the segments before some damage can stay. The `later` ones begin with a checkpoint.
pub fn lasting(
    disk: &mut dyn Disk,
    earlier: &[Segment],
    later: &[Segment],
) -> Result<usize, LogError> {
    let mut end = earlier.len();
    if !outlast_damage(earlier, later) {
        while end > 0 && !is_proved(disk, &earlier[..end], later)? {
            end = last_start(&earlier[..end]).unwrap_or_default();
        }
    }
    Ok(end)
}

fn last_start(segments: &[Segment]) -> Option<usize> {
    segments.iter().rposition(|it| it.start().is_some())
}

/// Whether the checkpoint that begins the `later` segments vouches for the last stretch of the `earlier` ones.
pub fn is_proved(
    disk: &mut dyn Disk,
    earlier: &[Segment],
    later: &[Segment],
) -> Result<bool, LogError> {
    let Some(stretch) = last_start(earlier).map(|it| &earlier[it..]) else { return Ok(false) };
    let (Some(mut tip), Some(next)) = (ledger_in(disk, &stretch[0])?, ledger_in(disk, &later[0])?)
    else {
        return Ok(false);
    };
    let end = next.checkpoints().skip_while(|&it| Some(it) != tip.own_id()).nth(1);
    let Some(end) = end else { return Ok(false) };
    let tip = Arc::make_mut(&mut tip);
    for (segment, span) in stretch.iter().flat_map(|it| it.spans.iter().map(move |own| (it, own))) {
        let Some(records) = read(disk, segment, &span.bytes, Kind::Block)? else {
            return Ok(false);
        };
        for record in records {
            let Record::Block(block) = record else { continue };
            if block.round() != tip.head + 1 {
                return Ok(false);
            }
            tip.apply(block.set.clone(), Scheme::Bls);
        }
    }
    // Its peer may have skipped the empty rounds that end it.
    if tip.position == end.position && end.round.since(tip.head) <= CHECKPOINT_ROUNDS {
        (0..end.round.since(tip.head)).for_each(|_| drop(tip.apply(Arc::default(), Scheme::Bls)));
    }
    Ok(tip.own_id() == Some(end))
}

/// That of the checkpoint with which a segment begins.
fn ledger_in(disk: &mut dyn Disk, segment: &Segment) -> Result<Option<Arc<Ledger>>, LogError> {
    let Some(at) = segment.checkpoints.first() else { return Ok(None) };
    Ok(match read(disk, segment, &at.bytes, Kind::Checkpoint)?.as_deref() {
        Some([Record::Checkpoint(it)]) => Some(it.ledger().clone()),
        _ => None,
    })
}

/// The records of one kind among some frames, unless two reads find them damaged.
fn read(
    disk: &mut dyn Disk,
    segment: &Segment,
    bytes: &Range<u64>,
    kind: Kind,
) -> Result<Option<Vec<Record>>, LogError> {
    for _ in 0..2 {
        match segment.read(disk, bytes.clone(), &mut |it: &Label, _| it.kind == kind) {
            Err(LogError::Damaged { .. }) => {}
            outcome => return outcome.map(Some),
        }
    }
    Ok(None)
}
