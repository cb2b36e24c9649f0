//! Fetching the rounds that a peer has skipped, while it follows the present.
//!
//! Its ledger names the earlier checkpoints by their hashes. So it replays one *stretch* at a time, from a checkpoint
//! to the next, and hands that over only if it ends in the right one. That needs nobody's word. Proofs are checked
//! too, since the peer will serve them. If nobody has the rounds after a stretch's last event, it tries whether those were empty.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::chain::ledger::{CHECKPOINT_ROUNDS, Ledger, MAX_CHECKPOINTS};
use crate::chain::proof::Unproved;
use crate::context::Context;
use crate::net::Net;
use crate::net::links::unrouted;
use crate::net::neighbours;
use crate::store::record::{Checkpoint, Record};
use crate::sync::canvass::{Canvass, MAX_ASKED};
use crate::sync::checkpoint::Assembly;
use crate::sync::fetch::{Fetcher, Source};
use crate::sync::rounds::Rounds;
use crate::types::codec::unpack;
use crate::types::{CheckpointId, Contact, PeerId, Position, Round, Scheme, Time};
use crate::wire::{Message, Object};

/// A tick spends about this long on proofs, so that the peer's votes are not held up.
const TICK_US: u64 = 4000;
/// So many empty rounds are tried in a tick. A large world draws a council for each 16.
const GUESSED_ROUNDS: u64 = 64;
/// How long a denial waits for the sources to name their next checkpoints. That takes each a read of its log.
const LEAD_WAIT: Duration = Duration::from_secs(1);
/// How many members it asks besides its links and its contacts.
const STRANGERS: usize = 8;
/// The pause after a try in which servers have failed.
const PAUSE: Duration = Duration::from_millis(400);
/// Readers are told that what it gives up is lost, so it first waits this long for a silent peer that may have it. A machine restarts in less.
const PATIENCE: Duration = Duration::from_secs(300);

/// What this run knows of the rounds that it has skipped.
#[derive(Clone, Copy, Default)]
pub(crate) struct Skipped {
    /// Up to here it had no choice: it was given that start, or had already looked for those rounds.
    pub of_necessity: Position,
    /// Who sent the last round before its leap, and so had the rest.
    pub holder: Option<PeerId>,
}

#[derive(Default)]
pub(crate) struct Backfill {
    /// It is patient even where it had no choice.
    pub insists: bool,
    /// A reader or an archive wants it. So it does not wait for a snapshot that is being fetched, and asks all members
    /// before it gives anything up.
    pub is_urgent: bool,
    /// It looks for what was given up before, so it tries silent peers only once.
    is_repeated: bool,
    /// The positions after the start, through the end.
    wanted: Option<Range<Position>>,
    job: Option<Box<Job>>,
    done: Option<Vec<Record>>,
    /// The last member that it has canvassed. The next search goes on from there.
    canvassed: Option<PeerId>,
}

struct Job {
    /// The checkpoints at both ends of each stretch that has wanted events, oldest first.
    stretches: VecDeque<[CheckpointId; 2]>,
    /// The first may stand for many, as the ledger's list is full. The checkpoint at its end names those.
    may_be_thinned: bool,
    /// If nobody has that checkpoint, a later one names some of them. These may be tried, and the first is next.
    listers: VecDeque<CheckpointId>,
    /// Logs drop their oldest rounds, so it bisects. This is the first stretch that is known to be retained, or the count.
    retained: usize,
    /// But a log can have holes too. So it does not pass over the next checkpoint that each source says that it has.
    leads: BTreeMap<PeerId, Option<Round>>,
    /// The sources that have yet to name one, and until when they are waited for.
    awaited_leads: (BTreeSet<PeerId>, Time),
    stage: Stage,
    fetcher: Fetcher,
    /// The members that have said that they have some of what it wants.
    holders: Vec<Contact>,
    /// Whether it is to ask the other members before it next passes over a stretch.
    may_canvass: bool,
    /// It has done so since it last got one.
    has_canvassed: bool,
    /// Chooses the strangers.
    seed: u64,
    /// The only server, after some have sent rounds of another history.
    solo: Option<PeerId>,
    paused_until: Time,
    /// The last server that is known to have had the next round.
    holder: Option<PeerId>,
    /// Whether it waits for other silent servers than that.
    is_patient: bool,
    is_repeated: bool,
    /// How long it has asked since the last round came, and when it last counted.
    in_vain: Duration,
    counted_at: Time,
}

enum Stage {
    Choosing,
    /// No source has the first stretch, so it asks the other members.
    Canvassing(Option<Canvass>),
    /// It fetches the end of the first stretch or a later checkpoint, for its list.
    Listing(Assembly),
    /// It fetches the start of the stretch with this index.
    Probing(usize, Assembly),
    Replaying(Replay),
}

struct Replay {
    tip: Arc<Ledger>,
    rounds: Rounds,
    records: Vec<Record>,
    /// The tip, and then nothing but empty rounds.
    guess: Option<Arc<Ledger>>,
}

impl Replay {
    fn from(start: Arc<Ledger>) -> Self {
        let records = vec![Record::Checkpoint(Arc::new(Checkpoint::bare(start.clone())))];
        Self { tip: start, rounds: Rounds::default(), records, guess: None }
    }

    /// Goes on trying whether empty rounds lead from the tip to `end`, and moves the tip there if so. Returns false
    /// once it knows that they do not.
    fn guess_rest(&mut self, end: CheckpointId) -> bool {
        if self.tip.position != end.position {
            return false;
        }
        let guess = self.guess.get_or_insert_with(|| self.tip.clone());
        for _ in 0..end.round.since(guess.head).min(GUESSED_ROUNDS) {
            Arc::make_mut(guess).apply(Arc::default(), Scheme::Bls);
        }
        if guess.own_id() == Some(end) {
            self.tip = guess.clone();
        }
        guess.head < end.round || self.tip.head == end.round
    }
}

impl Backfill {
    pub fn repeated() -> Self {
        Self { is_repeated: true, ..Self::default() }
    }

    /// Sets what to fetch. Progress is kept if only the start has moved on.
    pub fn want(&mut self, wanted: Option<Range<Position>>) {
        let is_same = |(a, b): (&Range<_>, &Range<_>)| a.start <= b.start && a.end == b.end;
        if !self.wanted.as_ref().zip(wanted.as_ref()).is_some_and(is_same) {
            (self.job, self.done) = (None, None);
        }
        self.wanted = wanted;
    }

    pub fn take(&mut self) -> Option<Vec<Record>> {
        self.done.take()
    }

    /// Whether it must wait for the `other` to finish a stretch. Two at once would ask a server for more than its rate
    /// limit, and get nothing at all.
    pub fn gives_way_to(&self, other: &Self) -> bool {
        let is_replaying = |it: &&Job| matches!(it.stage, Stage::Replaying(_));
        let [own, other] = [self, other].map(|it| it.job.as_deref().filter(is_replaying));
        let is_receiving = |it: &Job| it.fetcher.objects().next().is_some();
        own.is_some_and(|it| !is_receiving(it)) && other.is_some_and(is_receiving)
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        let Some(job) = &mut self.job else { return };
        job.fetcher.on_message(net, from, message);
        if let Stage::Canvassing(Some(canvass)) = &mut job.stage {
            canvass.on_message(from, message);
        }
        let named = match message {
            Message::Chunk(it) if matches!(it.object, Object::NextCheckpoint(_)) => {
                unpack(&it.bytes).ok().map(|it: CheckpointId| it.round)
            }
            Message::Missing(Object::NextCheckpoint(_)) => None,
            _ => return,
        };
        job.leads.entry(from).and_modify(|it| *it = named);
        job.awaited_leads.0.remove(&from);
    }

    /// Moves on, unless the driver has yet to take the last stretch. The peer's roots have `named` some peers,
    /// of which some are lasting contacts.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        own: &Ledger,
        named: impl Iterator<Item = (Contact, bool)>,
        skipped: Skipped,
    ) {
        let Some(wanted) = self.wanted.as_ref().filter(|_| self.done.is_none()) else { return };
        let job = self.job.get_or_insert_with(|| {
            let had_choice = wanted.end > skipped.of_necessity;
            let mut job = Job {
                stretches: VecDeque::new(),
                may_be_thinned: false,
                listers: VecDeque::new(),
                retained: 0,
                leads: BTreeMap::new(),
                awaited_leads: (BTreeSet::new(), cx.net.now),
                stage: Stage::Choosing,
                fetcher: Fetcher::for_past(),
                holders: Vec::new(),
                may_canvass: false,
                has_canvassed: false,
                seed: cx.net.rng.u64(..),
                solo: None,
                paused_until: cx.net.now,
                holder: skipped.holder.filter(|_| had_choice),
                is_patient: had_choice || self.insists,
                is_repeated: self.is_repeated,
                in_vain: PATIENCE * self.is_repeated.into(),
                counted_at: cx.net.now,
            };
            job.prepend(own, wanted);
            job.into()
        });
        let passed = cx.net.now.since(std::mem::replace(&mut job.counted_at, cx.net.now));
        job.in_vain += passed.min(PAUSE);
        if cx.net.now >= job.paused_until {
            let expected = job.enlist(cx, own, named);
            let sources = job.fetcher.sources().count();
            job.may_canvass = self.is_urgent && !job.has_canvassed && own.members() > sources + 1;
            if matches!(job.stage, Stage::Canvassing(None)) {
                self.canvassed = job.begin_canvass(own, cx.me, self.canvassed.unwrap_or(cx.me));
            }
            self.done = job.advance(cx, wanted, &expected);
        }
        cx.tick_soon();
    }
}

impl Job {
    /// Puts the stretches that a ledger names before the others.
    fn prepend(&mut self, ledger: &Ledger, wanted: &Range<Position>) {
        let all = Vec::from_iter(ledger.checkpoints());
        let is_wanted = |[start, end]: &[CheckpointId; 2]| {
            start.position.max(wanted.start) < end.position.min(wanted.end)
        };
        for stretch in all.windows(2).rev().map(|it| [it[0], it[1]]).filter(is_wanted) {
            self.stretches.push_front(stretch);
        }
        self.may_be_thinned = all.len() >= MAX_CHECKPOINTS
            && self.stretches.front().is_some_and(|it| it[0].round == Round(0));
        // The ledger's own list is no news.
        let is_lister = |it: &CheckpointId| it.round > Round(0) && it.round < ledger.head;
        self.listers = all.into_iter().filter(|it| self.may_be_thinned && is_lister(it)).collect();
        self.retained = 0;
    }

    /// Chooses the sources. Returns those that must deny a round before it counts as gone.
    fn enlist(
        &mut self,
        cx: &Context,
        own: &Ledger,
        named: impl Iterator<Item = (Contact, bool)>,
    ) -> Vec<PeerId> {
        let links = cx.net.links().map(|it| it.1).filter(|it| it.alive);
        let links = links.map(|it| (it.route.unwrap_or(unrouted(it.peer)), true, true));
        let strangers = neighbours::sample(own, cx.me, self.seed).take(STRANGERS);
        let named = named
            .map(|(it, is_lasting)| (it, false, is_lasting || own.roster.find(it.id).is_some()));
        let contact = |id| own.roster.find(id).map_or(unrouted(id), |(_, it)| it.contact);
        let holder = self.holder.map(|it| (contact(it), false, true));
        let holder = holder.into_iter().chain(self.holders.iter().map(|&it| (it, true, true)));
        let (mut sources, mut expected) = (Vec::<Source>::new(), Vec::new());
        for (contact, is_heard, is_expected) in
            links.chain(named).chain(holder).chain(strangers.map(|it| (it, false, false)))
        {
            expected.extend((is_expected && (is_heard || !self.is_repeated)).then_some(contact.id));
            if sources.iter().all(|it| it.contact.id != contact.id)
                && self.solo.is_none_or(|it| it == contact.id)
            {
                sources.push(Source { contact, head: Round(u64::MAX), is_heard });
            }
        }
        self.fetcher.enlist(sources);
        expected
    }

    /// Returns the records of a stretch once it has all, or none if nobody retains any more.
    fn advance(
        &mut self,
        cx: &mut Context,
        wanted: &Range<Position>,
        expected: &[PeerId],
    ) -> Option<Vec<Record>> {
        self.take_in(&mut cx.net);
        let Some(&[start, end]) = self.stretches.front() else { return Some(Vec::new()) };
        let needed = match &mut self.stage {
            Stage::Choosing => {
                let index = self.retained / 2;
                self.fetcher.cancel(|_| true);
                // Two denials say nothing of the rounds between them.
                self.fetcher.forget_what_they_lack();
                let lister = self.listers.front().copied().unwrap_or(end);
                if self.may_be_thinned {
                    self.ask_for_leads(&mut cx.net, lister.round);
                } else if index > 0 {
                    self.ask_for_leads(&mut cx.net, start.round - 1);
                }
                self.stage = match self.may_be_thinned {
                    true => Stage::Listing(Assembly::new(lister)),
                    false => Stage::Probing(index, Assembly::new(self.stretches[index][0])),
                };
                return None;
            }
            Stage::Canvassing(canvass) => {
                let holders = canvass.as_mut()?.advance(&mut cx.net)?;
                (self.holders, self.has_canvassed) = (holders, true);
                (self.retained, self.stage) = (0, Stage::Choosing);
                return None;
            }
            Stage::Probing(index @ 1.., it) if it.has_outline() => {
                (self.retained, self.stage) = (*index, Stage::Choosing);
                return None;
            }
            Stage::Listing(it) if let Some(ledger) = it.finish() => {
                self.stretches.pop_front();
                self.prepend(&ledger, &(wanted.start..wanted.end.min(end.position)));
                self.stage = Stage::Choosing;
                return None;
            }
            Stage::Probing(_, it) if let Some(ledger) = it.finish() => {
                self.fetcher.cancel(|_| true);
                self.stage = Stage::Replaying(Replay::from(Arc::new(ledger)));
                return None;
            }
            Stage::Listing(it) | Stage::Probing(_, it) => {
                let has_hope = !it.is_whole() && it.order(&mut cx.net, &mut self.fetcher);
                (!has_hope).then_some(it.id.round)
            }
            Stage::Replaying(_) => match self.replay(cx, end) {
                Ok(records) => return Some(records),
                Err(lacking) => lacking,
            },
        };
        self.fetcher.hedge(&mut cx.net);
        needed.into_iter().for_each(|round| self.on_unserved(cx.net.now, round, expected));
        None
    }

    /// Chooses the members to ask, by their keys from one on. Returns the last.
    fn begin_canvass(&mut self, own: &Ledger, me: PeerId, from: PeerId) -> Option<PeerId> {
        let earlier =
            own.roster.members_from(PeerId([0; 32])).take_while(|it| it.contact.id < from);
        let members = own.roster.members_from(from).chain(earlier).map(|it| it.contact);
        let is_new =
            |it: &Contact| it.id != me && self.fetcher.sources().all(|own| own.id != it.id);
        let asked = Vec::from_iter(members.filter(is_new).take(MAX_ASKED));
        let starts = self.stretches[0][0].round..=self.stretches[self.stretches.len() - 1][0].round;
        let last_asked = asked.last().map(|it| it.id);
        self.stage = Stage::Canvassing(Some(Canvass::new(starts, asked)));
        last_asked
    }

    fn ask_for_leads(&mut self, net: &mut Net, after: Round) {
        let next = Object::NextCheckpoint(after);
        self.leads.clear();
        for source in self.fetcher.sources() {
            self.leads.insert(source.id, None);
            net.ask(source, Message::Fetch(next, 0, 1));
        }
        self.awaited_leads = (self.leads.keys().copied().collect(), net.now + LEAD_WAIT);
    }

    fn take_in(&mut self, net: &mut Net) {
        while let Some((server, object, bytes)) = self.fetcher.collect(net) {
            let fits = match (object, &mut self.stage) {
                (Object::Sets(from, count), Stage::Replaying(it)) => {
                    it.rounds.take(server, from, count, &bytes)
                }
                (Object::Checkpoint(round, part), Stage::Listing(it) | Stage::Probing(_, it))
                    if round == it.id.round =>
                {
                    it.take(part, bytes)
                }
                _ => true,
            };
            if !fits {
                net.counters.dropped_forged += 1;
                self.fetcher.suspect(server);
            }
        }
    }

    /// Checks some rounds. Gives the stretch if that is whole, and else any round that no server can supply.
    fn replay(
        &mut self,
        cx: &mut Context,
        end: CheckpointId,
    ) -> Result<Vec<Record>, Option<Round>> {
        let Stage::Replaying(replay) = &mut self.stage else {
            unreachable!("the caller has looked")
        };
        let Replay { tip, rounds, records, guess } = &mut *replay;
        let (enough_us, mut is_astray) = (cx.notary.spent_us + TICK_US, false);
        while tip.head < end.round
            && cx.notary.spent_us < enough_us
            && !is_astray
            && let Some((server, checked)) =
                rounds.check_next((tip, None), &mut cx.notary, &cx.shared)
        {
            match checked {
                Ok(sealed) => {
                    records.push(Record::Block(cx.shared.apply(tip, sealed)));
                    (self.holder, self.in_vain, *guess) = (Some(server), Duration::ZERO, None);
                }
                Err(Unproved::OtherHistory) => is_astray = true,
                Err(Unproved::False) => {
                    cx.net.counters.dropped_forged += 1;
                    rounds.forget(|_, from| from == server);
                    self.fetcher.suspect(server);
                }
            }
        }
        if tip.own_id() == Some(end) {
            let (records, tip) = (std::mem::take(records), tip.clone());
            self.stretches.pop_front();
            (self.retained, self.solo, self.fetcher.failures) = (0, None, 0);
            self.has_canvassed = false;
            self.fetcher.cancel(|_| true);
            self.fetcher.forget_what_they_lack();
            self.stage = match self.stretches.front() {
                Some(next) if next[0] == end => Stage::Replaying(Replay::from(tip)),
                _ => Stage::Choosing,
            };
            return Ok(records);
        } else if is_astray || tip.head >= end.round {
            // A council that has ended has signed a second history, and nothing shows which server sent that.
            self.solo.into_iter().for_each(|it| self.fetcher.suspect(it));
            self.solo = self.fetcher.any_source(&mut cx.net).filter(|_| self.solo.is_none());
            self.stage = Stage::Choosing;
            return Err(None);
        }
        let next = tip.head + 1;
        self.fetcher.cancel(|it| matches!(it, Object::Sets(from, n) if from + n.into() <= next));
        rounds.order(&mut cx.net, &mut self.fetcher, (tip.head, end.round), |_| false);
        let has_hope = rounds.has(next)
            || self.fetcher.brings(next)
            || self.fetcher.can_supply(Object::Sets(next, 1));
        Err((!has_hope && !replay.guess_rest(end)).then_some(next))
    }

    /// No server is left for a round. If that is not because they lack it, it tries again, with other strangers.
    fn on_unserved(&mut self, now: Time, round: Round, expected: &[PeerId]) {
        let holder_denies = self.fetcher.is_denied(round, self.holder.as_slice(), false);
        let may_pass_over = self.in_vain >= PATIENCE || (!self.is_patient && holder_denies);
        let is_alone = self.is_repeated && expected.is_empty();
        if self.solo.take().is_some() {
            return self.stage = Stage::Choosing;
        } else if !is_alone && !self.fetcher.is_denied(round, expected, may_pass_over) {
            (self.fetcher, self.seed) = (self.fetcher.successor(), self.seed.wrapping_add(1));
            return self.paused_until = now + PAUSE;
        }
        let (silent, until) = &self.awaited_leads;
        let has_asked = matches!(self.stage, Stage::Probing(1.., _) | Stage::Listing(_));
        if has_asked && now < *until && expected.iter().any(|it| silent.contains(it)) {
            return;
        }
        if self.may_canvass {
            return self.stage = Stage::Canvassing(None);
        }
        let gone = match std::mem::replace(&mut self.stage, Stage::Choosing) {
            Stage::Listing(it) => {
                let lead = self.leads.values().flatten().filter(|&&lead| lead > it.id.round).min();
                self.listers.retain(|it| lead.is_some_and(|&lead| it.round >= lead));
                if !self.listers.is_empty() {
                    return;
                }
                // Logs also drop the checkpoint at the start of a quiet stretch.
                usize::from(self.stretches[0][1].round > Round(CHECKPOINT_ROUNDS))
            }
            Stage::Probing(index, _) => {
                // A lead may begin a stretch with no event, and its source have the next one too.
                let is_named = |it: &[CheckpointId; 2]| {
                    self.leads.values().flatten().any(|&lead| lead <= it[0].round)
                };
                let named = self.stretches.range(..index).position(is_named);
                if let Some(named) = named {
                    self.retained = named;
                }
                named.unwrap_or(index + 1)
            }
            Stage::Choosing | Stage::Canvassing(_) | Stage::Replaying(_) => 1,
        };
        self.stretches.drain(..gone);
        self.may_be_thinned = false;
        self.retained = self.retained.checked_sub(gone).unwrap_or(self.stretches.len());
    }
}
