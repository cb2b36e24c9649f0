//! How many followers each member may bring in, in a world without certificates.
//!
//! Keys cost nothing there, so each follower is charged to its sponsor. A voter has a share of its own, which no
//! other member can use up. Followers may lie in any number, so they have one small share between them.
//!
//! Anyone can apply to an honest voter. So once a voter's share is nearly full, each application has a few of
//! its followers show that they are running. The silent thus go as fast as others come.

use super::{Roster, Sponsor, lot};
use crate::change::Slot;
use crate::types::codec::prefix;
use crate::types::{Hash, PeerId, Round};

/// The voters divide so many places evenly...
const PLACES: usize = 1 << 16;
/// ...but each has at least a round's joins, and at most what lets one host take 10,000 guests with none asked
/// to answer. The last quarter of that holds what 16 joins a round add while the silent are being evicted.
const SHARE: (usize, usize) = (16, 1 << 14);
/// Followers sponsor only those that hear no voter. A guess.
const FOLLOWERS_SHARE: usize = 512;
/// How many followers an application makes suspects. It frees a place on average if a quarter are silent.
const SPOT_CHECKS: usize = 4;

impl Roster {
    pub(super) fn as_sponsor(&self, slot: Slot) -> Option<Sponsor> {
        let member = self.member(slot)?;
        let voter = Sponsor::Voter(prefix(&member.contact.id.0));
        Some(if member.vote_key.is_some() { voter } else { Sponsor::Follower })
    }

    /// How many places a sponsor has taken, and how many it has.
    fn load(&self, sponsor: Sponsor) -> (usize, usize) {
        let taken = self.sponsored.get(&sponsor).map_or(0, Vec::len);
        let share = match sponsor {
            Sponsor::Follower => FOLLOWERS_SHARE,
            Sponsor::Voter(_) => PLACES / self.voters().take(PLACES / SHARE.0).count().max(1),
        };
        (taken, share.min(SHARE.1))
    }

    /// Whether a member can bring in one more follower.
    pub fn can_sponsor(&self, member: PeerId) -> bool {
        let sponsor = self.find(member).and_then(|(slot, _)| self.as_sponsor(slot));
        sponsor.map(|it| self.load(it)).is_some_and(|(taken, share)| taken < share)
    }

    /// Says whether a sponsor has a place for an applicant, and sees to it that it will have more.
    pub(super) fn make_room(
        &mut self,
        sponsor: Sponsor,
        applicant: PeerId,
        (round, chain): (Round, &Hash),
    ) -> bool {
        let (taken, share) = self.load(sponsor);
        if sponsor != Sponsor::Follower && 4 * taken >= 3 * share {
            // Every peer must draw alike, whatever version of a library it was built with.
            for &dice in &lot(chain, applicant).as_chunks().0[..SPOT_CHECKS] {
                let slot =
                    self.sponsored[&sponsor][(usize::from(u16::from_le_bytes(dice)) * taken) >> 16];
                let member = self.member_mut(slot).expect("the sponsored are listed");
                // A recovery may have given it a vote since, and only voters judge a voter.
                if member.is_active(round) && member.until.is_none() && member.vote_key.is_none() {
                    member.suspected.get_or_insert(round);
                }
            }
        }
        taken < share
    }

    /// Charges a slot to its sponsor. The lists are sorted, so that a decoded roster has the same.
    pub(super) fn charge(&mut self, sponsor: Sponsor, slot: Slot) {
        let slots = self.sponsored.entry(sponsor).or_default();
        slots.insert(slots.partition_point(|&other| other < slot), slot);
    }
}
