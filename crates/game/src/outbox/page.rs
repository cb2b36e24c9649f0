//! An outbox in a page, whose storage answers only after the call.
//!
//! Each move and commitment becomes a *record*, which is an outbox of that one entry. A move is neither predicted
//! nor sent until its record is stored. The page now and then folds all records into one, which is the whole outbox.

use super::format::Entry;
use super::{Outbox, RELEASE, Record, Release};
use crate::turns::LAP;
use crate::{GameError, MoveId};

impl Outbox {
    /// Has each later move wait until the page has [stored](Self::on_stored) its record.
    pub fn in_page(self) -> Self {
        Self { records: Some(Vec::new()), ..self }
    }

    /// Makes the change, and leaves its record for the page to store.
    pub(super) fn write_in_page(&mut self, entry: Entry) {
        let (record, had_changed) = (entry.alone(), self.has_changed);
        let is_move = matches!(entry, Entry::Made { .. } | Entry::Early(..));
        let release = matches!(entry, Entry::Release(_)).then_some(RELEASE);
        self.apply(entry);
        self.has_changed = had_changed;
        let id = is_move.then_some(MoveId(self.next_id));
        self.unstored.extend(id);
        self.records.get_or_insert_default().push((id.or(release), record));
    }

    /// The records that were made since the last call.
    pub fn take_records(&mut self) -> Vec<Record> {
        self.records.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// The records of these moves are on the disk, or else never will be, and the moves are dropped.
    pub fn on_stored(&mut self, ids: &[MoveId], is_stored: bool) {
        if ids.contains(&RELEASE) {
            self.release = (!is_stored).then_some(Release::Failed);
        } else if is_stored {
            self.try_release_again();
        }
        // A page writes one thing at a time, so its last fold is on the disk too.
        self.unfolded[0].take_if(|_| is_stored);
        let mut ids = Vec::from_iter(ids.iter().copied().filter(|it| self.unstored.remove(it)));
        if !is_stored {
            ids.sort();
            self.moves.retain(|it| ids.binary_search(&it.id).is_err());
            self.judged_at = None;
        }
    }

    /// Takes in a stored record that this page may not know.
    pub fn adopt(&mut self, record: &[u8]) -> Result<bool, GameError> {
        let (other, _) = Self::read(Some(record), 0).map_err(|it| GameError::Disk(it.into()))?;
        // The answer to its own write may still be on its way, and a fold must not leave the move out.
        let own = self.moves.iter().filter(|it| self.unstored.contains(&it.id));
        let found = own.filter(|it| other.moves.iter().any(|o| o.number % LAP == it.number % LAP));
        Vec::from_iter(found.map(|it| it.id)).iter().for_each(|it| _ = self.unstored.remove(it));
        let known = self.next_id;
        self.merge(other);
        Ok(self.next_id > known)
    }

    /// Whether it has changed since the last call, other than by a record.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// The one record that replaces all that are stored.
    pub fn fold(&mut self) -> Vec<u8> {
        self.has_changed = false;
        self.unfolded = [self.unfolded.into_iter().flatten().min(), None];
        self.try_release_again();
        self.encode()
    }

    fn try_release_again(&mut self) {
        self.release
            .iter_mut()
            .filter(|it| **it == Release::Failed)
            .for_each(|it| *it = Release::Due);
    }
}
