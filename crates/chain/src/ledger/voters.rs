//! The named voters, and the handover when the owner names others.
//!
//! A naming changes at once who may join with a vote key. The voters that it leaves out sit on until most of the named
//! can vote and, from version 4, those bear as many liars as the whole list or the present voters do. They are then
//! dismissed like any leaver. So no list can leave the world without a council, or with a weaker one than the owner has
//! chosen, and every change of the council is one that joins and leaves could have made. Meanwhile, from version 4,
//! the council bears the liars of both lists.
//!
//! A lone voter heeds no guest's claim to be ahead, so with an old disk it would go on beside its successors. From
//! version 4 a naming therefore ends its [council's name](crate::small_councils), and nobody else may vote until it has signed that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::params::FULL_MESH;
use crate::types::{LedgerVersion, MAX_NAMED_VOTERS, Naming, PeerId, Voters};

/// What the owner's namings have left, besides the list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Namings {
    /// A game can show its signature to others that have only the world's events.
    last: Option<Arc<Naming>>,
    is_handing_over: bool,
}

impl Ledger {
    /// The only peers that may vote. If there are none, any member may.
    pub fn named_voters(&self) -> &[PeerId] {
        &self.voters
    }

    /// Whether the owner has named the only peers that may vote.
    pub fn has_named_voters(&self) -> bool {
        !self.voters.is_empty()
    }

    /// Whether the owner has named nobody, or has named this peer and no lone voter has yet to make way.
    pub fn may_join_as_voter(&self, id: PeerId) -> bool {
        let awaited = self.small_councils.renamed_seat();
        let is_early = self.version() >= LedgerVersion::V4 && awaited.is_some_and(|it| it != id);
        self.voters.is_empty() || (self.voters.contains(&id) && !is_early)
    }

    /// The peer that alone can seal a round until the owner names another, if there is one.
    pub fn only_named_voter(&self) -> Option<PeerId> {
        let &[voter] = &self.voters[..] else { return None };
        (!self.is_handing_over() && self.councils().all(|it| it.len() == 1)).then_some(voter)
    }

    /// Whether voters that the last naming left out have yet to be dismissed.
    pub fn is_handing_over(&self) -> bool {
        self.namings.is_handing_over
    }

    /// How many times the owner has named other voters.
    pub fn namings(&self) -> u32 {
        self.namings.last.as_ref().map_or(0, |it| it.revision)
    }

    pub fn voters(&self) -> Voters {
        Voters {
            named: self.voters.to_vec(),
            revision: self.namings(),
            is_handing_over: self.is_handing_over(),
            history: self.history(),
            time: self.time,
            naming: self.namings.last.as_deref().cloned(),
        }
    }

    /// Says why the next round would not take a naming, if it would not. Its signature is not checked.
    pub fn check_naming(&self, naming: &Naming) -> Result<(), &'static str> {
        const { assert!(MAX_NAMED_VOTERS == 28) };
        if self.version() < LedgerVersion::V3 {
            Err(
                "this needs ledger version 3; update the world's members, and it moves on by itself",
            )
        } else if !(1..=MAX_NAMED_VOTERS).contains(&naming.voters.len())
            || !naming.voters.is_sorted_by(|a, b| a < b)
        {
            Err("name from 1 to 28 voters")
        } else if Some(naming.revision) != self.namings().checked_add(1) {
            Err("the voters have changed since this was signed; make the change again")
        } else if naming.history != self.history() || naming.expires < self.time {
            Err("this was signed too long ago, or before a recovery; make the change again")
        } else {
            Ok(())
        }
    }

    /// Says why the owner can hardly mean this list. The ledger would take it all the same.
    pub fn check_nominees(&self, voters: &[PeerId]) -> Result<(), &'static str> {
        const { assert!(FULL_MESH == 48) };
        let stays = |id: &&PeerId| self.roster.find(**id).is_some_and(|it| it.1.until.is_none());
        let mut going = self.roster.voters().filter(|(_, it)| !voters.contains(&it.contact.id));
        if 2 * voters.iter().filter(stays).count() <= voters.len() {
            Err(
                "more than half of the named must be members; check their keys, and let them join first",
            )
        } else if going.nth(FULL_MESH).is_some() {
            Err(
                "this would take the vote from over 48 members, which would all have to join again at once",
            )
        } else {
            Ok(())
        }
    }

    /// Takes a naming that the round under way has sealed.
    pub(super) fn name_voters(&mut self, naming: &Naming) {
        if self.check_naming(naming).is_ok() && naming.is_authentic(&self.world, self.gate.owner) {
            if self.version() >= LedgerVersion::V4 && self.only_named_voter().is_some() {
                let (round, council) = (self.head + 1, &self.terms[1].council);
                Arc::make_mut(&mut self.small_councils).rename(
                    (round, &self.chain),
                    council,
                    &self.roster,
                );
            }
            self.voters = Arc::new(naming.voters.clone());
            self.namings = Namings { last: Some(Arc::new(naming.clone())), is_handing_over: false };
            self.namings.is_handing_over = self.has_unnamed_voters();
        }
    }

    /// Call this at the end of a term, before the draw.
    pub(super) fn hand_over(&mut self) {
        if !self.is_handing_over() {
            return;
        }
        let named = &self.voters;
        let is_ready = |id: &&PeerId| self.roster.find(**id).is_some_and(|it| it.1.is_candidate());
        let ready = named.iter().filter(is_ready).count();
        let to_bear = self.succession.liars_among(named.len().min(self.roster.voters().count()));
        let bear_enough =
            self.version() < LedgerVersion::V4 || self.succession.liars_among(ready) >= to_bear;
        if 2 * ready > named.len() && bear_enough {
            Arc::make_mut(&mut self.roster)
                .dismiss_all(self.head, |_, it| it.is_voter() && !named.contains(&it.contact.id));
        }
        self.namings.is_handing_over = self.has_unnamed_voters();
    }

    /// How many liars the named may add to those of the voters that they replace.
    pub(super) fn nominated_liars(&self) -> usize {
        let has_two_lists = self.is_handing_over() && self.version() >= LedgerVersion::V4;
        if has_two_lists { self.succession.liars_among(self.voters.len()) } else { 0 }
    }

    /// Whether a decoded ledger's voters are those that the owner has named.
    pub(super) fn has_sound_naming(&self) -> bool {
        let is_sound = |it: &Arc<Naming>| {
            it.voters == *self.voters && it.is_authentic(&self.world, self.gate.owner)
        };
        self.namings.last.iter().all(is_sound)
    }

    fn has_unnamed_voters(&self) -> bool {
        self.roster.voters().any(|(_, it)| !self.voters.contains(&it.contact.id))
    }
}
