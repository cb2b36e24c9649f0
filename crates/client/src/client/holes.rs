//! Getting across a hole in the log of the last gateway that is left to ask. It names only its oldest checkpoint.

use murmuration_chain::types::{CheckpointId, Position, Round};

use super::directory::Fault;
use super::trust::Trust;

#[derive(Default)]
pub(super) struct Holes {
    /// The first round that it may have, once it is the last hope.
    from: Option<Round>,
}

impl Holes {
    /// The checkpoint to go on from after a position, of those from a round on. Only the last hope's may leave a gap.
    pub fn choose(
        &mut self,
        trust: &Trust,
        (position, least): (Position, Round),
        is_last_hope: bool,
    ) -> Result<CheckpointId, Fault> {
        self.from = is_last_hope.then(|| self.from.unwrap_or_default());
        let choice = trust.checkpoint_for(position, least.max(self.from.unwrap_or_default()));
        let choice = choice.or_else(|first| first.filter(|_| is_last_hope).ok_or(Fault::Lacks));
        choice.inspect_err(|_| self.from = None)
    }

    /// The gateway lacks a round or its checkpoint. The last hope is asked for a later one, and any other is left.
    pub fn pass(&mut self, round: Round) -> Result<(), Fault> {
        let from = self.from.as_mut().ok_or(Fault::Lacks)?;
        *from = (*from).max(Round(round.0.saturating_add(1)));
        Ok(())
    }

    /// What was lacking says nothing of another gateway, or of where the client may next go back to.
    pub fn forget(&mut self) {
        self.from = self.from.map(|_| Round(0));
    }
}
