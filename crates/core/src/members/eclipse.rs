//! Keeps a member in touch with the world when its neighbours on the rings are a gang.
//!
//! Places on the rings are public, and liars can leave and join until they surround a member: an
//! eclipse attack. They cannot choose its private sample. So a member that sees a sign of an eclipse
//! takes such a sample for its neighbours, for a while. It may have been kept from seeing any, so
//! peers that have a suspect in their own samples also link to it. A healthy world pays for neither.

use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::net::links::MAX_GUESTS;
use crate::net::neighbours::{sample, sample_of_voters, votes};
use crate::params::{FULL_MESH, QUIET_BATCH};
use crate::timeouts;
use crate::types::{PeerId, Time};

/// A tenth of liars are half of this many private neighbours once in a million draws.
const PRIVATE_NEIGHBOURS: usize = 24;
/// The most suspects that a peer links to. After a large outage it would otherwise dial many dead.
const MOST_SUSPECTS: usize = 4;
/// It is a sign if this many guests are further ahead than a quiet batch explains.
const WITNESSES: usize = 3;
const FAR_AHEAD_ROUNDS: u64 = QUIET_BATCH + 4;

#[derive(Default)]
pub(crate) struct EclipseGuard {
    /// The seed of the private neighbours, and until when they are used.
    fallback: Option<(u64, Time)>,
}

impl EclipseGuard {
    /// Call this once a round, just after choosing neighbours. `seed` chooses the members that this
    /// peer looks out for, and it `is_hindered` if something keeps it from publishing.
    pub fn review(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        (me, seed): (PeerId, u64),
        is_hindered: bool,
    ) {
        if ledger.members() <= FULL_MESH {
            return;
        }
        let is_suspect = |id| ledger.roster.find(id).is_some_and(|(_, it)| it.suspected.is_some());
        for suspect in sample(ledger, me, seed).filter(|it| is_suspect(it.id)).take(MOST_SUSPECTS) {
            net.keep(suspect);
        }

        let guests = || net.links().map(|(_, link)| link).filter(|link| !link.is_neighbour);
        let far = ledger.head + FAR_AHEAD_ROUNDS;
        let ahead = guests().filter(|link| link.alive && link.heartbeat.head > far).count();
        // A gang that fills the guests' places keeps the witnesses out.
        let is_besieged = guests().count() >= MAX_GUESTS;
        // A starved peer is hindered and behind through no fault of its neighbours, and has no time for new ones.
        let lags = (is_hindered || ahead >= WITNESSES) && !net.is_starved();
        let has_sign = is_suspect(me) || lags || is_besieged;
        // While the signs last it keeps drawing new samples, since one may be unlucky.
        self.fallback.take_if(|(_, until)| *until <= net.now);
        if has_sign && self.fallback.is_none() {
            self.fallback =
                Some((net.rng.u64(..), net.now + net.duration(timeouts::PRIVATE_NEIGHBOURS)));
        }
        let Some((seed, _)) = self.fallback else { return };
        // Followers can give a voter these signs, and must not come to be its neighbours by that.
        let private = match votes(ledger, me) {
            true if ledger.roster.has_few_voters() => return,
            true => Vec::from_iter(sample_of_voters(ledger, me, seed).take(PRIVATE_NEIGHBOURS)),
            false => Vec::from_iter(sample(ledger, me, seed).take(PRIVATE_NEIGHBOURS)),
        };
        let private = Vec::from_iter(private.into_iter().map(|contact| net.keep(contact)));
        if 3 * private.iter().filter(|&&id| net[id].alive).count() > private.len() {
            // It keeps its links on the rings, in order to accuse the silent there.
            for id in std::mem::replace(&mut net.neighbours, private.clone()) {
                (net[id].is_neighbour, net[id].kept_until) = (false, net.now + 2 * net.round);
            }
            private.iter().for_each(|&id| net[id].is_neighbour = true);
        }
    }
}
