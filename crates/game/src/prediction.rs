//! The state as it will probably be: the final one, with the moves that are on their way.
//!
//! It is computed only when it is asked for, and nothing of it reaches the final state.

use std::time::Duration;

use murmuration::PeerId;

use crate::envelope::Body;
use crate::host::{Call, Host, Occasion};
use crate::outbox::Outbox;
use crate::record::Record;
use crate::{GameError, MoveId};

#[derive(Default)]
pub(crate) struct Prediction {
    /// Whether the host's second state rests on the present final one.
    is_rebased: bool,
    /// The last of the player's moves that it has.
    through: Option<MoveId>,
    guesses: u64,
}

impl Prediction {
    /// The final state has changed.
    pub fn expire(&mut self) {
        *self = Self::default();
    }

    /// Brings the host's second state up to date. It returns false if the final state will do.
    pub fn refresh(
        &mut self,
        host: &mut dyn Host,
        record: &Record,
        outbox: &Outbox,
        (me, now): (PeerId, Duration),
    ) -> Result<bool, GameError> {
        if outbox.moves.is_empty() && !host.follows_cheaply() {
            return Ok(false);
        }
        if !self.is_rebased {
            host.rebase(record.version)?;
            self.is_rebased = true;
        }
        for waiting in
            outbox.moves.range(outbox.moves.partition_point(|it| Some(it.id) <= self.through)..)
        {
            self.through = Some(waiting.id);
            if let Body::Move(json) = &waiting.body {
                self.guesses += 1;
                let mut at = Occasion::new(Some(me), now, record.position + self.guesses);
                host.guess(&mut at, &Call::Move(json.clone()))?;
            }
        }
        Ok(true)
    }
}
