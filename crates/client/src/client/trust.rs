//! What a client believes with no ledger: its link, and whatever the trustees have signed since.

use std::sync::Arc;

use murmuration_chain::council::Notary;
use murmuration_chain::descent::{Descent, Page, Pin};
use murmuration_chain::handover::Trustees;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::codec::unpack;
use murmuration_chain::types::{CheckpointId, Malformed, Scheme, World};

use crate::Link;
use crate::wire::Object;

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
        self.checkpoints.retain(|it| first.history == last.history && is_later(it));
        self.checkpoints.splice(..0, signed.iter().copied());
        (self.pin, self.trustees) = (Pin::Trustees(last.mark()), Some(last.clone()));
        self.descent.take_if(|_| page.end.is_some() || bytes.len() < LEAST_PAGE_BYTES);
        Ok(())
    }

    /// Learns from a true ledger, unless that is older than what it knows.
    pub fn learn(&mut self, ledger: &Ledger) {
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
