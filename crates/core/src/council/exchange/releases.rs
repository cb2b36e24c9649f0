//! Showing a seat that the set which it backs can have no fast proof.
//!
//! The seats that dissent from a set have signed several statements, so a release is several sums. The first
//! attempt's own prevotes mostly make one, and a collector sends those as soon as it gives that attempt up.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::Exchange;
use crate::chain::council::{Council, Notary};
use crate::chain::ledger::Ledger;
use crate::chain::sum::{Statement, Sum};
use crate::council::tally::Tally;
use crate::net::Net;
use crate::timeouts;
use crate::types::codec::{pack, prefix};
use crate::types::{PeerId, Round, Time};
use crate::vote::{Attempt, Digest, Memory, Step};
use crate::wire::Message;

/// A seat is sent at most so many sums at a time. If its release has more, it gets others each time that it asks.
const MAX_SUMS: usize = 64;
/// From this attempt on, all seats also send their releases to one that the attempt's lot draws.
const DRAWN_COLLECTOR_ATTEMPT: Attempt = 4;

/// A seat's wish to be released in one round.
pub(super) struct Plea {
    backed: Digest,
    answered: Option<Time>,
}

impl Exchange {
    /// Sends a late release to one seat that gets them all. Where seats back many sets, each is a minority that no
    /// collector passes on. Timeouts still end each attempt, so no vote is repeated until it goes to each seat in turn.
    pub(super) fn send_to_drawn_collector(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        vote: &Arc<Sum>,
    ) {
        let Statement { round, attempt, step, anchor, .. } = vote.statement;
        if step != Step::Release || attempt < DRAWN_COLLECTOR_ATTEMPT {
            return;
        }
        let council = &ledger.term(round).council;
        let lot = u32::from_le_bytes(prefix(blake3::hash(&pack(&(anchor, attempt))).as_bytes()));
        let to = council.id((lot as usize % council.len()) as u16);
        // As a repeat, so that it does not go on serving them.
        if to == self.me {
            self.on_vote(net, ledger, (to, attempt), vote.clone(), true);
        } else {
            self.mail.push((to, Message::Vote { vote: vote.clone(), again: true }));
        }
    }

    /// Notes that a seat backs a set, in a round whose first attempt this peer knows to have failed.
    pub(super) fn plead(&mut self, net: &Net, seat: PeerId, round: Round, backed: Digest) {
        let is_fresh = |then| net.now.since(then) < net.duration(timeouts::RESEND_SUM);
        let plea = self.pleas.entry((round, seat)).or_insert(Plea { backed, answered: None });
        plea.answered = plea.answered.filter(|&then| is_fresh(then));
    }

    /// Takes every seat that holds a set in a round, or in those that rode with it, to want its release.
    pub fn give_up_first_attempt(&mut self, net: &Net, ledger: &Ledger, round: Round) {
        let is_it =
            |it: &Statement| (it.last_round(), it.attempt, it.step) == (round, 0, Step::Prevote);
        let mut pleas = Vec::new();
        for (statement, count) in self.counts.iter().filter(|(it, _)| is_it(it)) {
            for vote in count.tally.votes.iter().filter(|it| it.memory() == Memory::Holding) {
                let open = statement.rounds().filter(|&it| it > ledger.head);
                let seat = |round| ledger.term(round).council.id(vote.from);
                pleas.extend(open.map(|it| (seat(it), it, statement.digest_in(it))));
            }
        }
        pleas.into_iter().for_each(|(seat, round, backed)| self.plead(net, seat, round, backed));
    }

    /// Sends the releases that it can now make, and returns those for this peer's own seat.
    pub fn answer_pleas(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        notary: &mut Notary,
    ) -> Vec<Arc<Sum>> {
        let mut waiting = BTreeMap::<_, Vec<PeerId>>::new();
        for (&(round, seat), plea) in &self.pleas {
            if plea.answered.is_none() && round > ledger.head {
                waiting.entry((round, plea.backed)).or_default().push(seat);
            }
        }
        let mut own = Vec::new();
        for ((round, backed), seats) in waiting {
            let council = &ledger.term(round).council;
            let Some(mut sums) = self.release((round, backed), council, notary) else { continue };
            if sums.len() > MAX_SUMS {
                sums = net.rng.choose_multiple(sums, MAX_SUMS);
            }
            for seat in seats {
                self.pleas.insert((round, seat), Plea { backed, answered: Some(net.now) });
                if seat == self.me {
                    own.extend_from_slice(&sums);
                } else {
                    self.mail.extend(sums.iter().map(|it| (seat, Message::Dissent(it.clone()))));
                }
            }
        }
        own
    }

    /// Checked sums that together release a set, if it has the votes. The largest come first.
    fn release(
        &mut self,
        (round, backed): (Round, Digest),
        council: &Council,
        notary: &mut Notary,
    ) -> Option<Vec<Arc<Sum>>> {
        let dissent = self.counts.iter_mut().filter(|(it, _)| it.dissents_from(round, backed));
        let mut tallies = Vec::from_iter(dissent.map(|(_, count)| &mut count.tally));
        tallies.sort_by_cached_key(|it| Reverse(it.listed()));
        let falls_short = |tallies: &[&mut Tally]| {
            let signers = tallies.iter().flat_map(|it| it.signers());
            !council.thresholds().is_release(council.turnout(signers))
        };
        if falls_short(&tallies) {
            return None;
        }
        let needed =
            Vec::from_iter(0..tallies.len()).partition_point(|&it| falls_short(&tallies[..it]));
        // Each is checked even if another is false, so that all forgers are found in one turn.
        let sums = Vec::from_iter(tallies[..needed].iter_mut().map(|it| it.whole(council, notary)));
        sums.into_iter().collect()
    }
}
