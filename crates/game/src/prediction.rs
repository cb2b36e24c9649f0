//! The state as it will probably be: the final one, with the moves that are on their way.
//!
//! Nothing of it reaches the final state. Until that next changes, new moves are put last, so a frame pays only for those.

use bytes::Bytes;
use murmuration_chain::types::PeerId;
use murmuration_module::{Instance, Limits, State};

use crate::allowance::RULE_STEPS;
use crate::library::{Call, Rule};
use crate::player::Player;
use crate::{MoveId, View, millis};

/// The steps for all of the others' moves on one final state, and for each of those. Anyone can send such moves, and
/// no allowance holds them back yet.
const OTHERS_STEPS: [u64; 2] = [50_000_000, 2_000_000];

/// The steps for the player's own moves on one final state: about a thousand in JavaScript. A heavier move shows only
/// once it is final, since it would be run again on every final state until then.
pub(crate) const OWN_STEPS: u64 = 250_000_000;

/// The same for those that a member's screen predicts itself, or an engine that is behind. They take a few milliseconds.
pub(crate) const FRAME_STEPS: u64 = 30_000_000;

/// Another player's move that is not final, after its place among all that were shown.
pub(crate) type Shown = (u64, PeerId, Bytes);

#[derive(Clone)]
pub(crate) struct Prediction {
    pub state: State,
    pub base: View,
    /// The last of the player's moves that it has.
    pub own: Option<MoveId>,
    /// The screen has used up this frame's steps on it, and adds no more until the program comes back for news.
    pub is_spent: bool,
    /// It has the others' moves that were shown up to this one.
    others: u64,
    others_steps: u64,
    moves: u64,
}

impl Prediction {
    pub fn on(base: View) -> Self {
        Self {
            state: base.state().clone(),
            base,
            own: None,
            is_spent: false,
            others: 0,
            others_steps: 0,
            moves: 0,
        }
    }

    pub fn has_others(&self) -> bool {
        self.others > 0
    }

    /// Returns the steps that it took. A machine that fails here will say so when the move is final.
    fn guess(
        &mut self,
        rules: &mut Instance,
        player: (PeerId, &str),
        rule: Rule,
        steps: u64,
    ) -> u64 {
        let Some(replica) = &self.base.replica else { return 0 };
        self.moves += u64::from(matches!(rule, Rule::Move(_)));
        let (time_ms, position) = (millis(self.base.time), self.base.position + self.moves);
        let call =
            Call { rule, player: Some(player), time_ms, position, topic: replica.topic.as_ref() };
        let limits = replica.head.pools.share.limits();
        let ran =
            call.run(rules, &mut self.state, Limits { steps: steps.min(limits.steps), ..limits });
        RULE_STEPS + ran.map_or(steps, |it| it.steps)
    }

    pub fn add_others(&mut self, rules: &mut Instance, shown: Vec<Shown>) {
        let (known, Some(replica)) = (self.others, self.base.replica.clone()) else { return };
        for (serial, player, json) in shown.into_iter().filter(|it| it.0 > known) {
            self.others = self.others.max(serial);
            if self.others_steps < OTHERS_STEPS[0] {
                let account = replica.record.account(player);
                self.others_steps +=
                    self.guess(rules, (player, &account), Rule::Move(&json), OTHERS_STEPS[1]);
            }
        }
    }

    /// Adds the player's moves that it lacks, and begins none after so many `steps`. Each gets as many, or at least a
    /// frame's. Returns whether it has them all.
    pub fn add_own<'a>(
        &mut self,
        rules: &mut Instance,
        player: &Player,
        moves: impl Iterator<Item = &'a (MoveId, Bytes)>,
        mut steps: u64,
    ) -> bool {
        let (me, most) = ((player.id, &*player.account), steps.max(FRAME_STEPS));
        for (id, json) in moves {
            if steps == 0 {
                return false;
            }
            let is_stranger =
                || self.base.replica.iter().any(|it| it.is_stranger(&player.world, player.id));
            let ungreeted = self.own.is_none().then(|| self.state.clone());
            if self.own.is_none() && is_stranger() {
                self.guess(rules, me, Rule::Joined, OWN_STEPS);
            }
            let taken = self.guess(rules, me, Rule::Move(json), most);
            if most < OWN_STEPS && taken >= RULE_STEPS + most {
                // It is too heavy for a frame. The engine makes a prediction of its own, which replaces this.
                ungreeted.into_iter().for_each(|it| self.state = it);
                self.moves -= 1;
                return false;
            }
            (self.own, steps) = (Some(*id), steps.saturating_sub(taken));
        }
        true
    }
}
