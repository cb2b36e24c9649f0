//! The rounds that are open, and the last few that were sealed.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::chain::block::Block;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Parcel, ParcelId, ParcelSet};
use crate::net::Net;
use crate::net::link::LinkId;
use crate::order::round::Open;
use crate::params::{FOLLOW_ROUNDS, WINDOW};
use crate::types::Round;
use crate::vote::{Ballot, Digest, Stance};
use crate::wire::{Heartbeat, Vote, abbreviated};

/// How many sealed rounds stay in memory for links that are a little behind.
const RECENT_ROUNDS: usize = 48;
/// Leaves room in a datagram for the rest of a heartbeat.
const VOTE_BYTES: usize = 1100;

pub(crate) struct Window {
    head: Round,
    /// Rounds `head + 1 ..= head + WINDOW`.
    open: VecDeque<Open>,
    /// Rounds up to `head`, newest first.
    recent: VecDeque<Recent>,
    pool_bytes: usize,
}

pub(crate) struct Recent {
    pub block: Arc<Block>,
    pub digest: Digest,
    /// Whether the sealed set is the one that this peer first held.
    held: bool,
    /// The parcels that came too late and have been reported.
    pub late: Vec<ParcelId>,
}

impl Window {
    pub fn new(net: &mut Net, ledger: &Ledger, pool_bytes: usize) -> Self {
        let mut window =
            Self { head: ledger.head, open: VecDeque::new(), recent: VecDeque::new(), pool_bytes };
        for ahead in 1..=WINDOW {
            window.open_round(net, ledger, ledger.head + ahead);
        }
        window
    }

    fn open_round(&mut self, net: &mut Net, ledger: &Ledger, round: Round) {
        let terms = ledger.terms(round).expect("the round is in the window");
        self.open.push_back(Open::new(net, round, terms, self.pool_bytes));
    }

    /// The round after the head.
    pub fn next(&self) -> &Open {
        &self.open[0]
    }

    pub fn rounds(&self) -> impl Iterator<Item = &Open> {
        self.open.iter()
    }

    pub fn rounds_mut(&mut self) -> impl Iterator<Item = &mut Open> {
        self.open.iter_mut()
    }

    pub fn open(&self, round: Round) -> Option<&Open> {
        self.open.get(round.0.checked_sub(self.head.0 + 1)? as usize)
    }

    pub fn open_mut(&mut self, round: Round) -> Option<&mut Open> {
        self.open.get_mut(round.0.checked_sub(self.head.0 + 1)? as usize)
    }

    fn recent(&self, round: Round) -> Option<&Recent> {
        self.recent.get(self.head.0.checked_sub(round.0)? as usize)
    }

    pub fn recent_mut(&mut self, round: Round) -> Option<&mut Recent> {
        self.recent.get_mut(self.head.0.checked_sub(round.0)? as usize)
    }

    /// Moves on past `block`, which `ledger` has applied. Returns how many events this peer had for
    /// the round that were left out.
    pub fn slide(&mut self, net: &mut Net, ledger: &Ledger, block: Arc<Block>) -> u64 {
        let mut done = self.open.pop_front().expect("the window is never empty");
        done.pool.abandon(net);
        let digest = done.repair.keep(block.set.clone());
        let held = done.first_hold() == Some(digest);
        let left_out = |parcel: &&Arc<Parcel>| block.set.named(parcel.header.name).next().is_none();
        let late: Vec<_> = if held && done.pool.count() == block.set.parcels().len() {
            Vec::new()
        } else {
            done.pool.parcels().filter(left_out).collect()
        };
        let names = late.iter().map(|parcel| parcel.header.name).collect();
        self.recent.push_front(Recent { block: block.clone(), digest, held, late: names });
        self.recent.truncate(RECENT_ROUNDS);
        self.head = ledger.head;
        self.open_round(net, ledger, ledger.head + WINDOW);
        late.iter().map(|parcel| parcel.event_count()).sum()
    }

    /// The set with this digest, if this peer has it.
    pub fn set(&self, round: Round, digest: Digest) -> Option<&Arc<ParcelSet>> {
        match self.recent(round) {
            Some(recent) => (recent.digest == digest).then_some(&recent.block.set),
            None => self.open(round)?.repair.get(digest),
        }
    }

    /// The parcels of this name.
    pub fn parcels(&self, round: Round, name: ParcelId) -> impl Iterator<Item = &Arc<Parcel>> {
        let sealed =
            self.recent(round).into_iter().flat_map(move |recent| recent.block.set.named(name));
        sealed.chain(self.open(round).into_iter().flat_map(move |open| open.pool.versions(name)))
    }

    /// Spells out the digests that a link abbreviated, and marks dirty the rounds in which it has
    /// news.
    pub fn on_heartbeat(&mut self, from: LinkId, heartbeat: &mut Heartbeat, before: &[Vote]) {
        heartbeat.votes.retain_mut(|vote| {
            if let Some(short) = vote.ballot.hold.filter(|&digest| digest == abbreviated(digest)) {
                let Some(full) =
                    self.first_hold(vote.round).filter(|&own| abbreviated(own) == short)
                else {
                    return false;
                };
                vote.ballot = respelt(vote.ballot, short, full);
            }
            if vote.sealed {
                let Some(digest) = vote.ballot.hold else { return false };
                vote.ballot = Ballot::sealed(digest);
            }
            if let Some(open) = self.open_mut(vote.round).filter(|_| !before.contains(vote)) {
                open.mark_dirty(Some(from));
            }
            true
        });
    }

    fn first_hold(&self, round: Round) -> Option<Digest> {
        match self.recent(round) {
            Some(recent) => recent.held.then_some(recent.digest),
            None => self.open(round)?.first_hold(),
        }
    }

    /// The last round in which this peer has anything to say.
    pub fn last_spoken(&self) -> Round {
        let spoken = |open: &&Open| open.sealed.is_some() || open.said(0).is_some();
        self.open.iter().rfind(spoken).map_or(self.head, |open| open.round)
    }

    /// The votes that a link needs, going by its last heartbeat.
    pub fn votes_for(&self, net: &Net, id: LinkId, last_spoken: Round) -> Vec<Vote> {
        let link = &net[id];
        let (their_head, heard) = if link.alive {
            (link.heartbeat.head, &link.heartbeat.votes[..])
        } else {
            (self.head, &[][..])
        };
        let mut votes = Vec::with_capacity(8);
        for round in (their_head.0 + 1..=last_spoken.min(their_head + WINDOW).0).map(Round) {
            let (mut they_sealed, mut their_first, mut theirs) = (false, None, 0);
            for vote in heard.iter().filter(|vote| vote.round == round) {
                they_sealed |= vote.sealed;
                their_first = their_first.or((vote.attempt == 0).then_some(vote));
                theirs = theirs.max(usize::from(vote.attempt));
            }
            if they_sealed {
                continue;
            }
            let their_hold = their_first.and_then(|vote| vote.ballot.hold);
            let mut say = |attempt: usize, sealed, mut ballot: Ballot| {
                if let Some(full) =
                    their_hold.filter(|&d| ballot.hold == Some(d) && d != ParcelSet::EMPTY)
                {
                    ballot = respelt(ballot, full, abbreviated(full));
                }
                votes.push(Vote { round, attempt: attempt as u16, sealed, ballot });
            };
            if let Some(recent) = self.recent(round) {
                if round <= their_head + FOLLOW_ROUNDS {
                    say(0, true, Ballot::sealed(recent.digest));
                }
            } else if let Some(open) = self.open(round) {
                if let Some(digest) = open.sealed {
                    say(0, true, Ballot::sealed(digest));
                    continue;
                }
                // Their attempt and the next, for their tally; ours, so that they know what we need.
                let ours = open.said_attempt();
                for attempt in (theirs..ours.min(theirs + 2)).chain([ours]) {
                    if let Some(ballot) = open.said(attempt) {
                        say(attempt, false, ballot);
                    }
                }
            }
        }
        if votes.len() * Vote::MAX_BYTES > VOTE_BYTES {
            let mut bytes = 0;
            votes.retain(|vote| {
                bytes += vote.size();
                bytes <= VOTE_BYTES
            });
        }
        votes
    }
}

/// A ballot that holds `from`, with that digest written as `to` for as long as it repeats.
fn respelt(mut ballot: Ballot, from: Digest, to: Digest) -> Ballot {
    ballot.hold = Some(to);
    for stance in [&mut ballot.ready, &mut ballot.commit] {
        if *stance != Some(Stance::For(from)) {
            break;
        }
        *stance = Some(Stance::For(to));
    }
    ballot
}
