//! A second copy of the log's last checkpoint, without which no later record is of any use.
//!
//! The copy is a segment's number, and that segment's bytes up to the end of its checkpoint.

use super::frame::{FRAME_BYTES, HEADER_BYTES, Header, Kind, Label, Place};
use super::{Log, Scan};
use crate::LogError;
use crate::seam::Disk;

impl Log {
    /// The copy of its last checkpoint, if it has one that is sound.
    pub fn spare(&mut self) -> Option<Vec<u8>> {
        let mut segments = self.segments.iter().rev();
        let (number, end) =
            segments.find_map(|it| Some((it.number, it.checkpoints.first()?.bytes.end)))?;
        let mut start = vec![0; end as usize];
        self.disk.read(number, 0, &mut start).ok()?;
        after_checkpoint(&start).map(|_| [&number.to_le_bytes()[..], &start].concat())
    }
}

/// The segment that is damaged where it had the very bytes of `spare`, and those bytes.
pub(crate) fn find_damage<'a>(disk: &mut dyn Disk, spare: &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (number, start) = spare.split_first_chunk()?;
    let next = after_checkpoint(start).filter(|it| it.offset == start.len() as u64)?;
    let (number, mut own) = (u64::from_le_bytes(*number), vec![0; start.len() + FRAME_BYTES]);
    disk.read(number, 0, &mut own).ok()?;
    // Only that segment has a frame there with this salt.
    let is_same_segment = next.synced(&own[start.len()..]).is_some();
    let is_refused = |disk| matches!(Scan::lenient(disk), Err(LogError::Damaged { .. }));
    (is_same_segment && after_checkpoint(&own).is_none() && is_refused(disk))
        .then_some((number, start))
}

/// Where the frame after a segment's checkpoint lies, if all up to there is intact.
fn after_checkpoint(segment: &[u8]) -> Option<Place> {
    let salt = Header::decode(segment).ok()??.salt;
    let mut place = Place { salt, offset: HEADER_BYTES as u64 };
    loop {
        let body = place.body(&segment[place.offset as usize..])?;
        place.offset += (FRAME_BYTES + body.len()) as u64;
        if let Some((label, _)) = Label::split(body) {
            return (label.kind == Kind::Checkpoint).then_some(place);
        }
    }
}
