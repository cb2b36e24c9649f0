//! A peer that has lost its log tries its usual contacts and the members that it had noted, in turns.
//! One whose join a recovery gave up does the same with its contacts and the roster in what is left of its log.
//!
//! One list of both would not do. Bare contacts are believed by their majority, which members that have gone would spoil.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::disk::way_back::Recalled;
use crate::{Cause, Contact, Node, Phase};

/// How long the contacts may fail at first.
const FIRST_TURN: Duration = Duration::from_secs(5);
/// A later turn outlasts every wait for objections in a world with no lasting contacts.
const TURN: Duration = Duration::from_secs(25);
const LOOK_EVERY: Duration = Duration::from_millis(250);

fn is_stuck(cause: Cause, is_with_noted: bool) -> bool {
    match cause {
        Cause::NoAnswer | Cause::ContactsSilent | Cause::LoneContact => true,
        // The noted members do not settle a dispute among those whom the player chose.
        Cause::ContactsDisagree
        | Cause::GivenCheckpointGone
        | Cause::CheckpointNotServed
        | Cause::NoRoot => is_with_noted,
        _ => false,
    }
}

impl Node {
    /// Swaps the peer's roots with the noted ones whenever it is stuck, until it is live or is given others.
    pub(crate) fn fall_back_on(&self, Recalled { checkpoint, spare, has_roster }: Recalled) {
        // The first contact is trusted as the one who chose the checkpoint, which was this peer.
        let me = vec![Contact::unresolved(self.id()).into()];
        let other = match has_roster {
            true => (None, Some(Vec::new())),
            false if spare.is_empty() => return,
            false => (checkpoint, Some([me, spare].concat())),
        };
        let (state, roots) = (self.state.clone(), self.roots.clone());
        let given = roots.borrow().clone();
        let mut turns = [(given.trust, given.join), other];
        self.until_stopped(async move {
            let (mut since, mut patience) = (Instant::now(), FIRST_TURN);
            loop {
                sleep(LOOK_EVERY).await;
                let (phase, cause) = *state.phase.borrow();
                let [present, next] = &turns;
                let is_alone = present.1 == Some(Vec::new()) && cause == Cause::Outnumbered;
                if phase == Phase::Live {
                    return;
                } else if !is_stuck(cause, present.0.is_some()) && !is_alone {
                    since = Instant::now();
                } else if since.elapsed() >= patience {
                    let is_swapped = roots.send_if_modified(|it| {
                        let is_untouched = it.trust == present.0 && it.join == present.1;
                        if is_untouched {
                            (it.trust, it.join) = next.clone();
                        }
                        is_untouched
                    });
                    if !is_swapped {
                        return;
                    }
                    turns.reverse();
                    (since, patience) = (Instant::now(), TURN);
                }
            }
        });
    }
}
