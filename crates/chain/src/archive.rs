//! The handovers that a peer keeps past its log's retention, to show others the way from their old tickets.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use crate::descent::{Page, Step, Warrant};
use crate::handover::{Claim, hash_of};
use crate::ledger::Ledger;
use crate::params::ALL_COLLECT;
use crate::types::codec::{pack, unpack};
use crate::types::{CheckpointId, Hash, HistoryId, Mark, Round};

/// The oldest are dropped beyond this, which is over a week's at 5% churn a minute.
pub const ARCHIVE_BYTES: usize = 40 << 20;
/// A page ends once it has this much.
const PAGE_BYTES: usize = 120 << 10;
/// A full ledger forgets a checkpoint with each new one, so the lists that trustees have just signed are kept.
const LISTS_KEPT: usize = 3;

/// A [`Step`], packed. Unpacked keys take three times the room.
#[derive(Clone)]
pub struct Entry {
    pub mark: Mark,
    /// The trustees that handed over to these, if that is how they came to sit.
    pub after: Option<Hash>,
    /// The history that they began, if a recovery seated them.
    begins: Option<HistoryId>,
    is_warranted: bool,
    pub bytes: Bytes,
}

impl From<&Step> for Entry {
    fn from(step @ Step { trustees, warrant }: &Step) -> Self {
        Self {
            mark: trustees.mark(),
            after: matches!(warrant, Warrant::Handover(_)).then_some(trustees.previous),
            begins: matches!(warrant, Warrant::Recovery(_)).then_some(trustees.history),
            is_warranted: !matches!(warrant, Warrant::None),
            bytes: pack(step).into_boxed_slice().into(),
        }
    }
}

#[derive(Default)]
pub struct Archive {
    entries: BTreeMap<Round, Entry>,
    bytes: usize,
    /// The rounds of the entries that [`Self::take_unsaved`] has yet to give.
    unsaved: Vec<Round>,
    /// The round and the history of the trustees that it last saw sitting.
    seen: Option<(Round, HistoryId)>,
    lists: VecDeque<Arc<VecDeque<CheckpointId>>>,
}

impl Archive {
    /// Call this whenever the head has moved.
    pub fn note(&mut self, ledger: &Ledger) {
        let list = ledger.earlier_checkpoints();
        if self.lists.front().is_none_or(|it| it.back() != list.back()) {
            self.lists.truncate(LISTS_KEPT - 1);
            self.lists.push_front(list.clone());
        }
        let Some(trustees) = ledger.trusteeship.sitting().cloned() else { return };
        let sitting = (trustees.since, trustees.history);
        if self.seen.replace(sitting) == Some(sitting) {
            return;
        }
        let recovery = ledger.recoveries.last().map(|it| &it.recovery);
        let warrant = match (ledger.trusteeship.seated_by(), recovery) {
            (Some(signed), _) => Warrant::Handover(signed.clone()),
            (_, Some(it)) if it.terms.after + 1 == trustees.since => Warrant::Recovery(it.clone()),
            _ if ledger.head == Round(0) && ledger.members() <= ALL_COLLECT => {
                Warrant::Founding(pack(ledger).into())
            }
            _ => Warrant::None,
        };
        self.add(Entry::from(&Step { trustees, warrant }));
    }

    /// Keeps a step that is known to be true.
    pub fn add(&mut self, entry: Entry) {
        let round = entry.mark.round;
        let is_as_good =
            |old: &Entry| old.mark == entry.mark && old.is_warranted >= entry.is_warranted;
        if self.entries.get(&round).is_some_and(is_as_good) {
            return;
        }
        self.unsaved.push(round);
        self.bytes += entry.bytes.len();
        self.bytes -= self.entries.insert(round, entry).map_or(0, |old| old.bytes.len());
        while self.bytes > ARCHIVE_BYTES
            && let Some((round, oldest)) = self.entries.pop_first()
        {
            self.bytes -= oldest.bytes.len();
            self.unsaved.retain(|&it| it != round);
        }
    }

    /// Takes back a step that an earlier run has saved. Askers check all, so a damaged one misleads nobody.
    pub fn recall(&mut self, bytes: &[u8]) {
        let Ok(step) = unpack::<Step>(bytes) else { return };
        let entry = Entry::from(&step);
        let round = entry.mark.round;
        if self.entries.get(&round).is_none_or(|it| it.mark == entry.mark) {
            self.add(entry);
        }
        if self.entries.get(&round).is_some_and(|it| it.bytes == bytes) {
            self.unsaved.retain(|&it| it != round);
        }
    }

    /// The steps that are new since the last call, and the round before which none is needed any more.
    pub fn take_unsaved(&mut self) -> (Vec<(Round, Bytes)>, Round) {
        let new = self
            .unsaved
            .drain(..)
            .filter_map(|it| Some((it, self.entries.get(&it)?.bytes.clone())));
        (new.collect(), self.entries.keys().next().copied().unwrap_or_default())
    }

    /// The latest trustees to whom it cannot show the way, and the last before them that it knows.
    pub fn gap(&self) -> Option<(Mark, Option<Mark>)> {
        let latest_first = self.entries.values().rev();
        let earlier = latest_first.clone().skip(1).map(|it| Some(it.mark)).chain([None]);
        let (entry, earlier) = latest_first.zip(earlier).find(|(it, earlier)| {
            !it.is_warranted || (it.after.is_some() && it.after != earlier.map(|it| it.hash))
        })?;
        Some((entry.mark, earlier))
    }

    /// The way from the trustees of a round toward those of the peer's own ledger, if it knows the former.
    pub fn page(&self, ledger: &Ledger, from: Round) -> Option<Page> {
        let mut last = self.entries.get(&from)?;
        let (first, sitting) = (unpack::<Step>(&last.bytes).ok()?, ledger.pin()?);
        let (history, mut steps, mut bytes) = (first.trustees.history, vec![first], 0);
        if history < ledger.history() {
            last = self.entries.values().rfind(|it| it.begins == Some(ledger.history()))?;
            steps.push(unpack(&last.bytes).ok()?);
        }
        for (_, entry) in self.entries.range(last.mark.round..) {
            if last.mark == sitting || bytes >= PAGE_BYTES {
                break;
            } else if entry.after == Some(last.mark.hash) {
                steps.push(unpack(&entry.bytes).ok()?);
                (last, bytes) = (entry, bytes + entry.bytes.len());
            }
        }
        let attestation = ledger.trusteeship.attestation().cloned();
        let list = (last.mark == sitting).then(|| self.signed_list(ledger)).flatten();
        Some(Page { steps, end: list.map(|list| (attestation, list)) })
    }

    /// The last checkpoints that the sitting trustees have vouched for.
    fn signed_list(&self, ledger: &Ledger) -> Option<Vec<CheckpointId>> {
        let (round, hash) = match ledger.trusteeship.attestation() {
            Some(&(Claim::Checkpoints(round, hash), _)) => (round, hash),
            _ => ledger.trusteeship.sitting().map(|it| (it.since, it.checkpoints))?,
        };
        let before = |list: &Arc<VecDeque<CheckpointId>>| {
            Vec::from_iter(list.iter().copied().filter(|it| it.round < round))
        };
        self.lists.iter().map(before).chain([Vec::new()]).find(|list| hash_of(list) == hash)
    }
}
