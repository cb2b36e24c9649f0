//! What a client believes with no ledger: its link, and whatever the trustees have signed since.

use std::sync::Arc;

use murmuration_chain::council::Notary;
use murmuration_chain::descent::{Descent, Page, Pin};
use murmuration_chain::handover::Trustees;
use murmuration_chain::histories::{Histories, Lineage};
use murmuration_chain::ledger::Ledger;
use murmuration_chain::topics::{SignedHead, Tip, TopicReader, Topics};
use murmuration_chain::types::codec::unpack;
use murmuration_chain::types::{
    CheckpointId, HistoryId, Malformed, Position, Round, Scheme, World,
};

use crate::wire::Object;
use crate::{Bookmark, Link};

/// An honest page that does not reach the present is larger than this.
const LEAST_PAGE_BYTES: usize = 64 << 10;

pub(super) struct Trust {
    world: World,
    notary: Notary,
    /// The latest trustees that it knows, and themselves once it has seen them.
    pub pin: Pin,
    pub trustees: Option<Arc<Trustees>>,
    /// Those that are known to be true, oldest first.
    pub checkpoints: Vec<CheckpointId>,
    /// The owner's recoveries that it has heard of.
    pub histories: Histories,
    /// There is one while it follows the handovers.
    descent: Option<Descent>,
}

impl Trust {
    pub fn new(link: &Link, scheme: Scheme) -> Self {
        let pin = link.mark.map_or(Pin::Founding(link.founding), Pin::Trustees);
        Self {
            world: link.world.clone(),
            notary: Notary::new(link.world.id(), scheme),
            pin,
            trustees: None,
            histories: Histories::default(),
            checkpoints: Vec::from_iter(link.checkpoint),
            descent: Some(Descent::new(pin)),
        }
    }

    /// Sets out for the present again.
    pub fn renew(&mut self) {
        self.descent.get_or_insert_with(|| Descent::new(self.pin));
    }

    pub fn needs(&self) -> Option<Object> {
        self.descent.as_ref().map(|it| Object::Handovers(it.reached()))
    }

    /// Takes the page that it needs. If the gateway can lead no further, what is known will have to do.
    pub fn take(&mut self, bytes: Option<&[u8]>) -> Result<(), Malformed> {
        let (Some(descent), Some(bytes)) = (&mut self.descent, bytes) else {
            self.descent = None;
            return Ok(());
        };
        let page: Page = unpack(bytes)?;
        descent.take((&self.world, &mut self.notary), &page, |_| false)?;
        let [first, last] = [0, page.steps.len() - 1].map(|it| &page.steps[it].trustees);
        let signed = descent.checkpoints();
        let is_later = |it: &CheckpointId| signed.last().is_none_or(|last| it.round > last.round);
        let stands = |it: &CheckpointId| match self.histories.lineage(first.history) {
            _ if first.history == last.history => true,
            Lineage::Until(branch) => {
                it.round <= branch.round && last.history == self.histories.latest()
            }
            _ => false,
        };
        self.checkpoints.retain(|it| stands(it) && is_later(it));
        self.checkpoints.splice(..0, signed.iter().copied());
        (self.pin, self.trustees) = (Pin::Trustees(last.mark()), Some(last.clone()));
        self.descent.take_if(|_| page.end.is_some() || bytes.len() < LEAST_PAGE_BYTES);
        Ok(())
    }

    /// The last checkpoint from a round on that loses nothing after a position, or else the first from that round on.
    /// One from `before` the position is preferred, if that is asked.
    pub fn checkpoint_for(
        &self,
        position: Position,
        before: bool,
        least: Round,
    ) -> Result<CheckpointId, Option<CheckpointId>> {
        let mut all = self.checkpoints.iter().copied().filter(|it| it.round >= least);
        let earlier = all.clone().rfind(|it| before && it.position < position);
        earlier.or(all.clone().rfind(|it| it.position <= position)).ok_or(all.next())
    }

    /// That of its trustees.
    pub fn history(&self) -> HistoryId {
        self.trustees.as_ref().map(|it| it.history).unwrap_or_default()
    }

    /// The place of a position in the history that stands.
    pub fn place(&self, position: Position, checksum: Option<u32>) -> Bookmark {
        Bookmark { position, history: Some(self.histories.history_at(position)), checksum }
    }

    /// Whether it has heard of every recovery that leads to its trustees.
    pub fn knows_its_history(&self) -> bool {
        self.history() <= self.histories.latest()
            && !matches!(self.histories.lineage(HistoryId(0)), Lineage::Unknown(_))
    }

    pub fn has_signed(&mut self, head: &SignedHead) -> bool {
        self.trustees.as_ref().is_some_and(|it| head.is_by(&mut self.notary, it))
    }

    pub fn topic_reader(
        &self,
        topics: Topics,
        tip: Tip,
        after: Position,
    ) -> Result<TopicReader, Malformed> {
        let trustees = self.trustees.clone().ok_or(Malformed)?;
        TopicReader::new(self.world.id(), self.notary.scheme, trustees, topics, tip, after)
    }

    /// Learns from a true ledger, unless that is older than what it knows.
    pub fn learn(&mut self, ledger: &Ledger) {
        ledger.recoveries.iter().for_each(|it| self.histories.insert(&it.recovery));
        if self.trustees.as_ref().is_some_and(|it| it.history > ledger.history()) {
            return;
        }
        if let Some(sitting) = ledger.trusteeship.sitting().filter(|it| it.since > self.pin.round())
        {
            (self.pin, self.trustees) = (Pin::Trustees(sitting.mark()), Some(sitting.clone()));
        }
        if self.checkpoints.last().is_none_or(|it| it.round < ledger.checkpoint.0) {
            self.checkpoints = ledger.checkpoints().collect();
        }
    }
}
