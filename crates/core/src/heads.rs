//! Signed heads, by which [clients of topics](crate::chain::topics) know that they have missed nothing.
//!
//! A trustee that has applied a round signs its head, and sends that to a few *collectors*. Each of those adds up a
//! majority, and sends the sum to the feeders and its neighbours. It goes on down the trees, and by gossip. A later
//! head proves all that an earlier one does, so nothing is sent twice. No member waits for any of this.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::chain::block::Block;
use crate::chain::change::Change;
use crate::chain::handover::{Trustee, Trustees};
use crate::chain::ledger::Ledger;
use crate::chain::topics::{Head, HeadTally, HeadVote, SIGNING_ROUNDS, SignedHead};
use crate::context::Context;
use crate::io::output::Output;
use crate::params::{FULL_MESH, NEIGHBOURS, PROOF_PUSHES, WINDOW};
use crate::replica::Replica;
use crate::types::{PeerId, Round, Time};
use crate::wire::{Frame, Message};

/// How many collectors a small council has, and a large one. One that works is enough, but a region with
/// none gets its heads by a detour (journal 1881). A leaf has room to send to only the first few.
const COLLECTORS: [usize; 2] = [3, 12];
/// Whoever has a head from a collector pushes it to one near neighbour for each so many members (journal 1361).
/// The others push it to half as many (journal 1881).
const MEMBERS_PER_NEAR_PUSH: usize = 125;
/// A trustee that applies many rounds at once signs only the last so many heads.
const MAX_DUE: usize = 4;
/// How often one peer may have a false head checked.
const FORGERY_COST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Heads {
    /// Whether this peer has clients of topics, and when it may next ask the world to sign for them.
    is_wanted: bool,
    next_request: Option<Time>,
    /// The round that drew the sitting trustees. The next three fields are of those alone.
    trustees: Option<Round>,
    due: VecDeque<Head>,
    tallies: BTreeMap<Round, HeadTally>,
    forgers: Vec<u16>,
    /// The round of the latest signed head.
    latest: Round,
    /// Those that have come before their rounds.
    early: VecDeque<Arc<SignedHead>>,
}

/// Seats on the strongest lines that can be dialled. In a large council they are no hubs, which are busy enough.
fn collectors(ledger: &Ledger) -> impl Iterator<Item = PeerId> {
    let council = &ledger.term(ledger.head + 1).council;
    let size = usize::from(council.is_large());
    let seats = council.crews().nth(size).unwrap_or(council.hubs());
    seats.iter().take(COLLECTORS[size]).map(|&seat| council.id(seat))
}

fn place_of(ledger: &Ledger, trustees: &Trustees, peer: PeerId) -> Option<u16> {
    let own = Trustee::new(peer, ledger.roster.find(peer)?.1.vote_key.as_ref()?);
    Some(trustees.members.iter().position(|it| *it == own)? as u16)
}

impl Heads {
    pub fn want(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
    }

    /// Asks the world to sign heads, if it is about to stop. Each gateway has its own margin, so few ask at once.
    pub fn request(&mut self, cx: &Context, ledger: &Ledger) -> Option<Change> {
        let margin = 4 * WINDOW + cx.sample_seed % (SIGNING_ROUNDS / 2);
        let is_due = self.is_wanted
            && ledger.version() >= Change::SignHeads.since()
            && ledger.topics.signed_until < ledger.head + margin
            && self.next_request <= Some(cx.net.now);
        is_due.then(|| {
            self.next_request = Some(cx.net.now + cx.net.time_to_seal());
            Change::SignHeads
        })
    }

    /// Takes a block that `ledger` has just applied, and that has been appended.
    pub fn on_block(&mut self, cx: &mut Context, ledger: &Ledger, block: &Block) {
        let trustees = ledger.trusteeship.sitting().map(|it| it.since);
        if std::mem::replace(&mut self.trustees, trustees) != trustees {
            (self.due, self.tallies, self.forgers) = Default::default();
        }
        self.due.extend(ledger.head_to_sign(block));
        self.due.drain(..self.due.len().saturating_sub(MAX_DUE));
        self.tallies.retain(|&round, _| round > self.latest && round + WINDOW > ledger.head);
        self.release(cx, ledger);
    }

    /// Signs the heads that are due, if this peer is a trustee and is not just replaying their rounds.
    pub fn sign(&mut self, cx: &mut Context, replica: &Replica, has_its_key: impl Fn() -> bool) {
        let ledger = replica.ledger();
        while let Some(head) = self.due.pop_front() {
            if head.end.round > self.latest
                && head.end.round + WINDOW / 2 > replica.head_elsewhere()
                && let Some(trustees) = ledger.trusteeship.sitting()
                && let Some(place) = place_of(ledger, trustees, cx.me)
                && let Some(secret) = cx.identity.vote_secret().filter(|_| has_its_key())
            {
                let vote = head.sign(&mut cx.notary, (trustees, place), secret);
                for collector in collectors(ledger).take(COLLECTORS[usize::from(!cx.net.is_leaf)]) {
                    if collector == cx.me {
                        self.on_vote(cx, ledger, collector, vote);
                    } else {
                        let route = ledger.roster.address(collector);
                        cx.net.send_message(collector, route, Message::HeadVote(vote.into()));
                    }
                }
            }
        }
    }

    pub fn on_vote(&mut self, cx: &mut Context, ledger: &Ledger, from: PeerId, vote: HeadVote) {
        let round = vote.head.end.round;
        if round > self.latest
            && round.0.abs_diff(ledger.head.0) < WINDOW
            && let Some(trustees) =
                ledger.trusteeship.sitting().filter(|it| it.since == vote.trustees)
            && place_of(ledger, trustees, from) == Some(vote.place)
            && let tally = self.tallies.entry(round).or_default()
            && let Some(signed) = tally.add(&mut cx.notary, trustees, vote, &mut self.forgers)
        {
            let signed = Arc::new(signed);
            for feeder in ledger.term(ledger.head + 1).council.feeders().filter(|&it| it != cx.me) {
                let route = ledger.roster.address(feeder);
                cx.net.send_message(feeder, route, Message::SignedHead(signed.clone()));
            }
            self.learn(cx, ledger, cx.me, signed);
        }
    }

    /// Checks a head that is news, unless this peer has nobody to pass it to.
    pub fn on_signed(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        from: PeerId,
        signed: Arc<SignedHead>,
    ) {
        let forgeries = &mut cx.rate_limits.forgeries;
        if signed.head.end.round > self.latest
            && ledger.head < ledger.topics.signed_until
            && (self.is_wanted || (ledger.members() > FULL_MESH && !cx.net.is_leaf))
            && let Some(trustees) =
                ledger.trusteeship.sitting().filter(|it| it.since == signed.trustees)
            && !forgeries.is_over(cx.net.now, from)
        {
            if signed.is_by(&mut cx.notary, trustees) {
                self.learn(cx, ledger, from, signed);
            } else {
                cx.net.counters.dropped_forged += 1;
                forgeries.covers(cx.net.now, from, FORGERY_COST);
            }
        }
    }

    fn learn(&mut self, cx: &mut Context, ledger: &Ledger, from: PeerId, signed: Arc<SignedHead>) {
        self.latest = signed.head.end.round;
        let (net, is_own) = (&mut cx.net, from == cx.me);
        if is_own || (ledger.members() > FULL_MESH && !net.is_leaf) {
            let mut chosen = net.neighbours.clone();
            if !is_own {
                let anywhere = net.rng.choose_multiple(chosen.iter().copied(), PROOF_PUSHES);
                let is_first_hand = collectors(ledger).any(|it| it == from);
                let nearest = (ledger.members() / MEMBERS_PER_NEAR_PUSH).min(NEIGHBOURS / 2);
                chosen.sort_by_key(|&id| net[id].distance());
                chosen.truncate(if is_first_hand { nearest } else { nearest / 2 });
                chosen.extend(anywhere);
            }
            let frame = Frame::Message(Message::SignedHead(signed.clone()));
            for id in net.places() {
                let Some(link) = net.get(id).filter(|it| it.alive && it.peer != from) else {
                    continue;
                };
                if link.child || link.listener || chosen.contains(&id) {
                    net.post(id, &frame);
                    net.flush(id);
                }
            }
        }
        if self.is_wanted {
            self.early.truncate(WINDOW as usize);
            self.early.push_back(signed);
            self.release(cx, ledger);
        }
    }

    fn release(&mut self, cx: &mut Context, ledger: &Ledger) {
        while let Some(signed) = self.early.pop_front_if(|it| it.head.end.round <= ledger.head) {
            cx.log.then(&mut cx.net.outputs, Output::SignedHead(signed));
        }
    }
}
