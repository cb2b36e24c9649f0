//! The state as it will probably be: the final one, with the moves that are on their way.
//!
//! It is computed only when it is asked for, and nothing of it reaches the final state.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::PeerId;

use crate::envelope::Body;
use crate::host::{Call, Host, Occasion};
use crate::outbox::Outbox;
use crate::replica::Replica;
use crate::{GameError, MoveId};

/// Another player's move that is not final, after its place among all that were shown.
pub(crate) type Shown<'a> = (u64, PeerId, &'a Bytes);

#[derive(Default)]
pub(crate) struct Prediction {
    /// Whether the host's second state rests on the present final one.
    is_rebased: bool,
    /// The last of the player's moves that it has.
    own: Option<MoveId>,
    /// It has the others' moves that were shown up to this one.
    others: u64,
    moves: u64,
}

impl Prediction {
    /// The final state has changed, or a move has been withdrawn.
    pub fn expire(&mut self) {
        *self = Self::default();
    }

    /// Brings the host's second state up to date. It returns false if the final state will do.
    ///
    /// Until the final state next changes, new moves are put last, so a frame pays only for those.
    pub fn refresh<'a>(
        &mut self,
        host: &mut dyn Host,
        replica: &Replica,
        (outbox, others): (&Outbox, impl ExactSizeIterator<Item = Shown<'a>>),
        (me, my_account, now): (PeerId, &str, Duration),
    ) -> Result<bool, GameError> {
        if outbox.moves.is_empty() && others.len() == 0 && !host.follows_cheaply() {
            return Ok(false);
        }
        if !self.is_rebased {
            host.rebase(replica.record.version)?;
            self.is_rebased = true;
        }
        if self.own.is_none() && !outbox.moves.is_empty() && replica.is_stranger(me) {
            host.guess(
                &mut Occasion { account: my_account.into(), ..replica.occasion(Some(me)) },
                &Call::Joined,
            )?;
        }
        let mut guess = |player, json: &Bytes| {
            self.moves += 1;
            let position = replica.record.position + self.moves;
            let mut at = Occasion { now, position, ..replica.occasion(Some(player)) };
            if player == me {
                at.account = my_account.into();
            }
            host.guess(&mut at, &Call::Move(json.clone()))
        };
        let known = self.others;
        for (serial, player, json) in others.filter(|it| it.0 > known) {
            self.others = self.others.max(serial);
            guess(player, json)?;
        }
        for waiting in
            outbox.moves.range(outbox.moves.partition_point(|it| Some(it.id) <= self.own)..)
        {
            if outbox.unstored.contains(&waiting.id) {
                break;
            }
            self.own = Some(waiting.id);
            if let Body::Move(json) = &waiting.body {
                guess(me, json)?;
            }
        }
        Ok(true)
    }
}
