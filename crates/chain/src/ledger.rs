//! What every peer knows alike after a round, and the one rule that takes it to the next.
//!
//! [`Ledger::apply`] is a pure function of the ledger and a sealed set. It settles everything that
//! a set leaves open: first-in-first-out order, two versions of one parcel, rate limits and changes
//! to the roster. Sealed rounds form a hash chain, so equal chains mean equal histories.

mod accounts;
mod amendments;
mod authentic;
mod bans;
mod clients;
mod encoding;
mod foresight;
mod founding;
mod handovers;
mod sequel;
#[cfg(test)]
mod tests;
mod time;
mod topics;
mod trust;
mod voters;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

pub use self::accounts::{Account, Limits, USAGE_ROUNDS, Usage};
pub use self::authentic::{Authentic, clients_events_in};
pub use self::foresight::Foreseen;
pub use self::sequel::Ending;
use self::voters::Namings;
use crate::block::{Block, chained, counting};
use crate::carried::carried_in;
use crate::change::{Change, Line, Recovery, Slot, Work};
use crate::clients::Clients;
use crate::council::{Council, Term};
use crate::draw::Succession;
use crate::gate::Gate;
use crate::keys::RecentKeys;
use crate::numbering::Numbering;
use crate::params::{FEEDER_FOLLOWERS, LEAST_FEEDERS, QUIET_BATCH, WINDOW};
use crate::parcel::{HELLO_INDEX, Header, Item, Parcel, ParcelSet, Scope};
use crate::receipts::ReceiptChecksums;
use crate::recovery::{Countersigned, Enacted, OWNER};
use crate::roster::{FalseKey, Member, Roster};
use crate::shares::Shares;
use crate::small_councils::SmallCouncils;
use crate::snapshots::Snapshots;
use crate::sum::{Anchor, Statement};
use crate::tempo::{Tempo, Wishes};
use crate::topics::{SIGNING_ROUNDS, TopicChain};
use crate::trusteeship::Trusteeship;
use crate::types::codec::{pack, prefix};
use crate::types::snapshot::outline;
use crate::types::{
    Amendment, CheckpointId, Date, Founding, Hash, HistoryId, LedgerVersion, Malformed, PeerId,
    Position, Round, Scheme,
};
use crate::version::Versions;

/// Certificates expire and checkpoints are written only at multiples of this.
const MILESTONE_ROUNDS: u64 = 2 * WINDOW;
/// How many of those that a recovery dismisses are remembered. One that hears of it tells the rest.
const MAX_DISMISSED: usize = 32;
/// How many checkpoints a ledger can name: at least an hour's, at the reference workload.
pub const MAX_CHECKPOINTS: usize = 1024;
/// A member may say hello once in this many rounds. No rate limit or suspension stops it otherwise.
const HELLO_ROUNDS: u64 = WINDOW / 2;
/// What sponsoring a false vote key, or carrying a forged event, adds to a publisher's usage. By default that voids its parcels for
/// 200 rounds, so a thousand liars cost each peer 6% of a core.
const FALSE_KEY_BYTES: usize = 1 << 30;
/// A checkpoint is due after this many rounds, or this many bytes for each member. A member takes
/// about 160 bytes of a checkpoint, so they add at most a third to the log.
pub const CHECKPOINT_ROUNDS: u64 = 4096;
const CHECKPOINT_BYTES_PER_MEMBER: u64 = 512;
const MIN_CHECKPOINT_BYTES: u64 = 1 << 20;

/// Up to this many seats, a leaver is spared the wait for its last rounds. More would leave too often.
const FRIENDS: usize = 8;

/// `ledger/encoding.rs` says which fields each version stores.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub versions: Versions,
    pub world: Hash,
    /// Drawn at the founding.
    nonce: [u8; 16],
    pub limits: Limits,
    numbering: Numbering,
    /// [`World::voters`](crate::types::World::voters), or the last that the owner has named since.
    voters: Arc<Vec<PeerId>>,
    /// From version 3.
    namings: Namings,
    /// The last round applied.
    pub head: Round,
    pub position: Position,
    /// World time at the end of the head, in whole periods.
    pub time: u64,
    /// Clocks jump to this round, and the rounds before it that are yet to be applied take no world time.
    pub hurry_to: Round,
    /// From version 3.
    pub tempo: Tempo,
    pub wishes: Wishes,
    /// The last round that had parcels, and room for more.
    pub heard: Round,
    /// The bytes of all parcels ever sealed, but for those that hold only a trustee's signature.
    pub bytes: u64,
    /// `head`, `position` and `bytes` at the last checkpoint.
    pub checkpoint: (Round, Position, u64),
    pub roster: Arc<Roster>,
    pub gate: Gate,
    pub shares: Shares,
    pub keys: RecentKeys,
    pub clients: Clients,
    /// From version 2.
    pub receipt_checksums: ReceiptChecksums,
    pub topics: TopicChain,
    pub snapshots: Snapshots,
    /// Every recovery in this history, oldest first.
    pub recoveries: Arc<Vec<Enacted>>,
    pub small_councils: Arc<SmallCouncils>,
    pub trusteeship: Arc<Trusteeship>,
    /// The start of the chain after the last round with an event, which is that position's checksum. From version 1.
    pub last_event: Option<[u8; 4]>,
    accounts: Vec<Account>,
    /// The hash of all history up to `head`.
    pub chain: Hash,
    /// The term of the next round, and the one after. Every open round is in one of them.
    terms: [Term; 2],
    pub succession: Succession,
    /// The first head from which every council that is fixed has had the same seats, keys and quorum.
    pub council_since: Round,
    /// The checkpoints before `head`, oldest first. The founding's stays for good.
    checkpoints: Arc<VecDeque<CheckpointId>>,
    /// The owner's last change of the settings.
    pub amendment: Option<Arc<Amendment>>,
    /// What the next round's chain builds on: the chain, or at a checkpoint a hash of this whole
    /// ledger. Peers whose ledgers differed would thus soon vote on different chains, and stop.
    pub base: Hash,
}

impl Ledger {
    /// Checks a decoded ledger far enough that using it cannot panic, and indexes it.
    pub fn validated(mut self) -> Result<Self, Malformed> {
        Arc::make_mut(&mut self.roster).index()?;
        self.index_councils()?;
        self.gate.follow(self.version());
        let sound = self.head.0.max(self.position.0 >> 16).max(self.bytes >> 20) < 1 << 40
            && self.time.max(self.hurry_to.0).max(self.heard.0) < 1 << 40
            && self.tempo.early <= self.head.0
            && self.tempo.last_early <= self.head
            && self.amendment.iter().all(|it| it.is_authentic(&self.world, self.gate.owner))
            && self.has_sound_naming()
            && self.checkpoints.len() <= MAX_CHECKPOINTS
            && self.trusteeship.is_sound()
            && self.is_checkpoint();
        self.base = self.fingerprint();
        sound.then_some(self).ok_or(Malformed)
    }

    fn index_councils(&mut self) -> Result<(), Malformed> {
        for term in &mut self.terms {
            Arc::make_mut(&mut term.council).index(&self.roster)?;
        }
        self.index_versions();
        self.succession.index(&self.roster)
    }

    fn index_versions(&mut self) {
        for (term, ahead) in self.terms.iter_mut().zip([1, 1 + WINDOW]) {
            let version = self.versions.of(Round(self.head.0.saturating_add(ahead)));
            *term = Term::new(term.anchor, term.council.clone(), version);
        }
    }

    fn last_recovery(&self) -> Option<&Countersigned> {
        self.recoveries.last().map(|last| &last.recovery)
    }

    /// When the owner last recovered the world.
    fn recovered(&self) -> Option<Date> {
        self.last_recovery().map(|last| Date(last.terms.history.0))
    }

    /// The version whose rules made this ledger, or are applying a round to it. [`Versions::of`] gives an open round's.
    pub fn version(&self) -> LedgerVersion {
        self.versions.current()
    }

    /// The history that it is in.
    pub fn history(&self) -> HistoryId {
        self.last_recovery().map_or(HistoryId::default(), |last| last.terms.history)
    }

    /// Whether this round of a history is in this ledger's past.
    pub fn leads_through(&self, history: HistoryId, round: Round) -> bool {
        let branches = self.recoveries.iter().map(|it| &it.recovery.terms);
        let mut ends =
            branches.map(|it| (it.previous, it.after)).chain([(self.history(), self.head)]);
        ends.any(|(own, last)| own == history && round <= last)
    }

    /// What parcels are signed for: the world and its last recovery. One from a history that the owner
    /// gave up thus counts in no other.
    pub fn generation(&self) -> Hash {
        self.generation_after(self.recovered())
    }

    fn generation_after(&self, recovered: Option<Date>) -> Hash {
        let since = |date: Date| blake3::keyed_hash(&self.world, &date.0.to_le_bytes()).into();
        recovered.map_or(self.world, since)
    }

    /// What the parcels of an open round are signed for.
    pub fn scope(&self, round: Round) -> Scope {
        self.scope_at(Anchor { recovered: self.recovered(), ..self.term(round).anchor })
    }

    /// The same for a round with this anchor. A false checkpoint can give its own two terms any anchors,
    /// but those are before the fence of a peer that took it.
    pub fn scope_at(&self, anchor: Anchor) -> Scope {
        let generation = self.generation_after(anchor.recovered);
        let mut history = generation;
        history.iter_mut().zip(anchor.chain).for_each(|(byte, other)| *byte ^= other);
        Scope { generation, history }
    }

    /// Whether every peer writes a checkpoint now.
    pub fn is_checkpoint(&self) -> bool {
        self.checkpoint.0 == self.head
    }

    /// Whether it shows that a past round was no checkpoint. A full list may have been thinned out.
    pub fn had_no_checkpoint_at(&self, round: Round) -> bool {
        round <= self.head
            && self.checkpoints.len() < MAX_CHECKPOINTS
            && self.checkpoints().all(|it| it.round != round)
    }

    /// The checkpoints that it remembers, oldest first. There is always one.
    pub fn checkpoints(&self) -> impl DoubleEndedIterator<Item = CheckpointId> + Clone {
        self.checkpoints.iter().copied().chain(self.own_id())
    }

    /// The founding that it says it is of. Only the first checkpoint proves that.
    pub fn founding(&self) -> Founding {
        Founding(prefix(&self.checkpoints().next().expect("there is always one").hash))
    }

    /// Its own name, if it is a checkpoint.
    pub fn own_id(&self) -> Option<CheckpointId> {
        let (round, position, hash) = (self.head, self.position, self.base);
        self.is_checkpoint().then_some(CheckpointId { round, position, hash })
    }

    /// The term of a round in `head + 1 ..= head + WINDOW`.
    pub fn term(&self, round: Round) -> &Term {
        self.whole_term(round).at(round)
    }

    /// The term of a vote whose first round is open. Its hubs are those that drafted the last.
    pub fn term_of(&self, vote: &Statement) -> &Term {
        self.whole_term(vote.round).at(vote.last_round())
    }

    /// The [shifts](Council::shifts) of an open round's council, whichever's turn it is.
    pub fn shifts_in(&self, round: Round) -> impl Iterator<Item = &Council> {
        self.whole_term(round).council.shifts()
    }

    fn whole_term(&self, round: Round) -> &Term {
        assert!(self.head < round && round <= self.head + WINDOW, "only open rounds have terms");
        &self.terms[usize::from((round.0 - 1) / WINDOW > self.head.0 / WINDOW)]
    }

    /// The anchor that so many empty `rounds` lead to, from a later checkpoint with no new recovery.
    pub fn anchor_after(&self, checkpoint: &CheckpointId, rounds: u64) -> Anchor {
        let empty = ParcelSet::from(Vec::new());
        let chain = (0..rounds).fold(checkpoint.hash, |base, _| chained(&base, &empty));
        Anchor { chain: prefix(&chain), recovered: self.recovered() }
    }

    /// Whether a member is a feeder of a council that sits or is to come.
    pub fn is_feeder(&self, member: PeerId) -> bool {
        self.councils().any(|council| council.is_feeder(member))
    }

    /// Whether a member sits on such a council.
    pub fn has_seat(&self, member: PeerId) -> bool {
        self.councils().any(|council| council.seat_of(member).is_some())
    }

    /// Whether a member may be a feeder's child. Its lot decides, so liars cannot take all those places, and
    /// a new council leaves the rest of the trees as they are.
    pub fn may_follow_feeders(&self, member: PeerId) -> bool {
        let feeders = self.terms[1].council.feeders().len().max(LEAST_FEEDERS);
        let places = (FEEDER_FOLLOWERS * feeders) as u64;
        // In so small a world all the strong lines may be hubs and feeders.
        let has_room_for_all = self.roster.listed() as u64 <= places / 2;
        self.roster.find(member).is_some_and(|(_, it)| {
            (it.line == Line::Strong || has_room_for_all)
                && it.lot() / (u64::MAX / self.roster.listed() as u64) < places
        })
    }

    /// The last round in which a seat with this head may vote. A council that is smaller than its
    /// predecessor's quorum waits until all that one's rounds are sealed. A seat of it that loses its log
    /// meanwhile thus knows that it has not voted yet, and may be the only seat.
    pub fn votes_through(&self) -> Round {
        let [sitting, next] = self.terms.each_ref().map(|term| term.council.thresholds());
        let end_of_term = Round((self.head.0 + 1).next_multiple_of(WINDOW));
        if next.seats < sitting.quorum() { end_of_term } else { self.head + WINDOW }
    }

    /// The round after the leavers' last, and after the first batch without them, if clocks are to jump
    /// there. Where liars are borne, one could use that to hurry the rounds in which an accused must answer.
    fn end_of_leaves(&self) -> Option<Round> {
        let council = self.terms[0].council.thresholds();
        let is_small = council.seats <= FRIENDS && self.roster.candidates().nth(FRIENDS).is_none();
        let gone = self.roster.leavers_gone_from().filter(|_| is_small && council.liars == 0);
        gone.map(|round| round + QUIET_BATCH)
    }

    /// The councils that are fixed, in the order in which they sit.
    pub fn councils(&self) -> impl Iterator<Item = &Arc<Council>> + Clone {
        self.terms.iter().map(|term| &term.council).chain(&self.succession.successors)
    }

    /// Each of those once for each of its [shifts](Council::shifts).
    pub fn shifts(&self) -> impl Iterator<Item = &Council> + Clone {
        self.councils().flat_map(|it| it.shifts())
    }

    /// The end of a term, after which only the council that sits has sealed rounds.
    pub fn settled(&self) -> Round {
        self.council_since.min(Round(self.head.0 / WINDOW * WINDOW))
    }

    /// How many members there will be once every sealed change has taken effect.
    pub fn members(&self) -> usize {
        self.roster.staying()
    }

    pub fn account(&self, slot: Slot) -> Account {
        self.accounts.get(slot.0 as usize).copied().unwrap_or_default()
    }

    /// Every member's usage.
    pub fn usages(&self) -> impl Iterator<Item = (Slot, u64)> {
        (0..).map(Slot).zip(self.accounts.iter().map(|account| account.usage.at(self.period())))
    }

    /// A parcel of the next round, with its author. Its signature is not checked.
    pub fn parse(&self, bytes: Bytes) -> Option<Arc<Parcel>> {
        let slot = Header::peek(&bytes).ok()?.name.slot;
        if slot == OWNER {
            return Some(Countersigned::try_from(bytes).ok()?.parcel);
        }
        Parcel::parse(self.roster.active(slot, self.head + 1)?.contact.id, bytes).ok().map(Arc::new)
    }

    fn account_mut(&mut self, slot: Slot) -> &mut Account {
        let index = slot.0 as usize;
        self.accounts.resize(self.accounts.len().max(index + 1), Account::default());
        &mut self.accounts[index]
    }

    /// Whether the owner has decided that the next round is `set`, which then needs no proof.
    pub fn is_dictated(&self, set: &ParcelSet) -> bool {
        self.recovery_in(set).is_some() || (self.is_recovering() && set.parcels().is_empty())
    }

    /// Whether the next round is one of those that a recovery declares empty.
    pub fn is_recovering(&self) -> bool {
        self.last_recovery().is_some_and(|last| self.head < last.through())
    }

    /// Delivers the next round, which was sealed with `set`.
    pub fn apply(&mut self, set: Arc<ParcelSet>, scheme: Scheme) -> Block {
        self.apply_knowing(set, scheme, &Authentic::default())
    }

    pub(crate) fn apply_knowing(
        &mut self,
        set: Arc<ParcelSet>,
        scheme: Scheme,
        known: &Authentic,
    ) -> Block {
        let (round, after) = (self.head + 1, self.position);
        if let Some(id) = self.own_id() {
            let checkpoints = Arc::make_mut(&mut self.checkpoints);
            if checkpoints.len() >= MAX_CHECKPOINTS {
                // One in the middle of a stretch with no events goes before the second oldest.
                let mut threes = checkpoints.make_contiguous().windows(3);
                let quiet = threes.position(|it| it[0].position == it[2].position);
                checkpoints.remove(quiet.unwrap_or_default() + 1);
            }
            checkpoints.push_back(id);
        }
        if self.version() == LedgerVersion::V3 && self.versions.of(round) == LedgerVersion::V4 {
            self.gate.note_forgotten();
        }
        self.versions.begin(round);
        self.gate.follow(self.version());
        #[cfg(feature = "lab")]
        if self.version() == LedgerVersion::NEXT {
            self.numbering = Numbering::EventsAndPresence;
        }
        let (mut tempo, lasts) = self.tempo_after(&set);
        if round >= self.hurry_to && tempo.last_early < round {
            self.gate.pass_round();
        }
        if let Some(recovery) = self.recovery_in(&set) {
            self.recover(recovery, scheme);
        }
        self.chain = chained(&self.base, &set);
        let skips = (round.0.saturating_sub(self.time), self.time_taken(&mut tempo, lasts));
        let presence =
            if self.numbering.has_presence() { self.roster.announce(round) } else { Vec::new() };
        let mut work = Work::default();
        let mut counted: Vec<bool> =
            set.parcels().iter().map(|it| self.count(round, it, scheme, &mut work)).collect();
        let mut carried = carried_in(&counting(&set, &counted));
        counted.extend(self.judge(&carried, known));
        let mut verdicts = counted[set.parcels().len()..].iter();
        carried.retain(|_| verdicts.next() == Some(&true));
        self.shares.settle((round, lasts), &set, self.limits.capacity_per_round);
        let mut block =
            Block::assemble_with(round, after, presence, (set.clone(), counted), &carried);
        (block.skips, block.chain) = (skips, self.chain);
        self.index_topics(&block);
        (self.head, self.time, self.tempo) = (round, block.time().end, tempo);
        self.heard = if set.is_empty_or_full() { self.heard } else { round };
        self.remember_keys(&block, &carried);
        self.position = block.through();
        if self.position > after && self.version() >= LedgerVersion::V1 {
            self.last_event = self.chain.first_chunk().copied();
        }
        self.bytes += set.parcels().iter().map(|parcel| parcel.bytes.len() as u64).sum::<u64>();
        self.bytes -= work.trustees_bytes;
        self.snapshots.count(&self.terms[0].council, self.period(), self.position, self.version());

        if is_milestone(round) && self.gate.heeds_the_owner() {
            self.count_clocks();
            self.gate.pass_milestone();
        }
        if is_milestone(round) && self.gate.may_bar_members() {
            Arc::make_mut(&mut self.roster).dismiss_barred(&self.gate, round);
        }
        if self.roster.is_untidy(round) {
            Arc::make_mut(&mut self.roster).tidy(round);
        }
        if round.0.is_multiple_of(WINDOW) {
            self.end_term();
        }
        self.review_tempo();
        if is_milestone(round) {
            self.pass_milestone();
        }
        self.base = if self.is_checkpoint() { self.fingerprint() } else { self.chain };
        block
    }

    /// Whether a recovery goes on from exactly this history.
    pub fn fits(&self, recovery: &Recovery) -> bool {
        (recovery.previous, recovery.after, recovery.position, recovery.chain)
            == (self.history(), self.head, self.position, prefix(&self.chain))
    }

    /// The owner's recovery of this history, if that is what `set` is.
    pub fn recovery_in(&self, set: &ParcelSet) -> Option<Countersigned> {
        let recovery = Countersigned::of(set)?;
        (self.fits(&recovery.terms) && recovery.is_authentic(&self.world, self.gate.owner))
            .then_some(recovery)
    }

    /// Seats the peer that countersigned a recovery, and dismisses all but that and the survivors.
    fn recover(&mut self, recovery: Countersigned, scheme: Scheme) {
        let (round, Countersigned { terms, application, .. }) = (self.head + 1, &recovery);
        _ = self.change(round, OWNER, &Change::Join(application.clone()), scheme);
        let roster = Arc::make_mut(&mut self.roster);
        roster.reinstate(application);
        let goes = |slot, it: &Member| it.contact.id != terms.peer && !terms.keeps(slot);
        let going = Vec::from_iter(roster.members().filter(|&(slot, it)| goes(slot, it)));
        let spread = going.iter().step_by(going.len().div_ceil(MAX_DISMISSED).max(1));
        let dismissed = spread.map(|(_, member)| member.contact);
        let dismissed = dismissed.chain(roster.former().iter().copied()).collect();
        roster.dismiss_all(round, goes);
        self.succession.forget_evictions(roster);
        Arc::make_mut(&mut self.small_councils).on_recovery();
        self.seat_trustee_of(&recovery);
        self.index_councils().expect("every seat still has a vote key");
        Arc::make_mut(&mut self.recoveries).push(Enacted { recovery, dismissed });
    }

    /// Evicts the silent, and fixes the council of the term after next.
    fn end_term(&mut self) {
        self.succession.version = self.version();
        if self.version() >= LedgerVersion::V1 {
            self.succession.hub_lot.begin(self.terms[1].council.seed);
        }
        // Nobody could answer an accusation in the rounds that a recovery declared empty.
        let could_answer = self.last_recovery().is_none_or(|it| it.through() < self.head);
        // Nor in those that clocks jumped over, or that ended early.
        let hurried = self.hurry_to.max(self.tempo.last_early);
        let could_answer = could_answer && hurried + WINDOW <= self.head;
        let roster = Arc::make_mut(&mut self.roster);
        let (council, when) = (&self.terms[0].council, (self.head, self.heard));
        let seats = (council.slots(), council.len().saturating_sub(council.thresholds().quorum()));
        let evicted = if could_answer { roster.evict(when, seats) } else { 0 };
        self.succession.put_off(self.tempo.early_in_term());
        self.hand_over();
        self.succession.nominated_liars = self.nominated_liars();
        let roster = &self.roster;
        self.succession.count(roster, self.tempo.end_term(self.head), evicted);
        let council = self.succession.next(roster, &self.terms[1].council, self.head, &self.chain);
        let is_new = !council.checks_like(&self.terms[1].council);
        // The anchors of a recovery's own terms differ too, even if the same seats sit on.
        if is_new || self.terms[1].anchor.recovered != self.recovered() {
            self.council_since = self.head + WINDOW;
        }
        let small_councils = Arc::make_mut(&mut self.small_councils);
        small_councils.on_council((self.head, &self.chain), (&council, is_new), &self.roster);
        self.terms.rotate_left(1);
        let anchor = Anchor { chain: prefix(&self.chain), recovered: self.recovered() };
        self.terms[1] = Term::new(anchor, council, self.version());
        self.propose_to_trustees();
        let councils = self.terms.iter().map(|it| &it.council).chain(&self.succession.successors);
        self.versions.end_term(
            (self.head, self.tempo.period_of(self.head)),
            &self.roster,
            councils,
        );
        self.index_versions();
    }

    /// Whether a sealed parcel's events count. One that follows a missing parcel, repeats a sequence
    /// number or passes the rate limit is void; an honest publisher then stamps its events again.
    fn count(&mut self, round: Round, parcel: &Parcel, scheme: Scheme, work: &mut Work) -> bool {
        let (name, slot) = (parcel.header.name, parcel.header.name.slot);
        if parcel.header.round != round || self.roster.active(slot, round).is_none() {
            return false;
        }
        if self.roster.is_accused(slot) {
            Arc::make_mut(&mut self.roster).acquit(slot);
        }
        if name.index == HELLO_INDEX {
            self.account_mut(slot).next_hello = round + HELLO_ROUNDS;
            self.note_trust(parcel);
        }
        if !name.is_ordinary()
            || self.shares.is_suspended(slot, round)
            || self.names_topic_too_soon(parcel)
        {
            return false;
        }
        let (limit, period) = (self.limits.usage(), self.tempo.period_of(round));
        let account = self.account_mut(slot);
        account.usage.add(period, parcel.bytes.len());
        if parcel.header.sequence != account.sequence || account.usage.at(period) > limit {
            return false;
        }
        account.sequence = account.sequence.wrapping_add(1);
        for item in parcel.items() {
            match item {
                // A peer that has yet to be updated cannot read it.
                Item::Change(change) if change.since() > self.version() => {}
                Item::Change(Change::Speaks(newest)) => self.versions.note(slot, newest),
                Item::Change(Change::Tempo(tempo)) => self.wishes.note(slot, tempo),
                Item::Change(Change::End(_)) => {}
                Item::Change(Change::SignHeads) => {
                    self.topics.signed_until = round + SIGNING_ROUNDS
                }
                Item::Change(Change::Today(clock)) => self.note_clock(parcel.author, clock),
                Item::Change(Change::Endorse(it)) => self.endorse(parcel, *it, scheme, work),
                Item::Change(Change::Snapshot(report)) => {
                    self.snapshots.report(parcel.author, report)
                }
                // Every peer spends a millisecond on each such key, and an honest sponsor checks it first.
                Item::Change(change) => {
                    if work.allows(slot, &change)
                        && self.change(round, slot, &change, scheme).is_err()
                    {
                        self.account_mut(slot).usage.add(period, FALSE_KEY_BYTES);
                        return false;
                    }
                }
                Item::Event(..) | Item::Piece(_) | Item::Topic(_) => {}
                Item::Carried(_) | Item::CarriedPiece(_) => {}
            }
        }
        true
    }

    fn change(
        &mut self,
        round: Round,
        author: Slot,
        change: &Change,
        scheme: Scheme,
    ) -> Result<(), FalseKey> {
        if let Some(it) = change.application()
            && it.vote_key.is_some()
            && !(self.may_join_as_voter(it.contact.id) || author == OWNER)
        {
            return Ok(());
        }
        match change {
            Change::Amend(amendment) => self.amend(amendment),
            Change::Name(naming) => self.name_voters(naming),
            Change::Revoke(ban) if self.spend_if_void(ban) => return Ok(()),
            _ => {}
        }
        let (rules, when) = ((&self.world, &mut self.gate, scheme), (round, &self.chain));
        if let Some(new) = Arc::make_mut(&mut self.roster).apply(rules, when, author, change)? {
            *self.account_mut(new) = Account::default();
            self.shares.forget(new);
            self.wishes.note(new, 0);
            self.versions.note(new, LedgerVersion::V0);
        }
        if let (Change::Abdicate(abdication), Some(member)) = (change, self.roster.member(author)) {
            Arc::make_mut(&mut self.small_councils).on_abdication(member.contact.id, **abdication);
        }
        if let (Change::Resign(word), Some(member)) = (change, self.roster.member(author)) {
            Arc::make_mut(&mut self.trusteeship).on_resignation(
                (&self.world, scheme),
                member,
                **word,
            )?;
        }
        // Members with no vote are outside the bound on liars, so they must not move the clock.
        if matches!(change, Change::LeaveSoon) && self.roster.has_vote_key(author) {
            self.hurry_to = self.hurry_to.max(self.end_of_leaves().unwrap_or_default());
        }
        Ok(())
    }

    fn pass_milestone(&mut self) {
        self.keys.trim(self.time, self.roster.staying());
        let due =
            CHECKPOINT_BYTES_PER_MEMBER * self.roster.staying() as u64 + 3 * self.clients.bytes();
        if self.head.since(self.checkpoint.0) >= CHECKPOINT_ROUNDS
            || self.bytes.saturating_sub(self.checkpoint.2) >= due.max(MIN_CHECKPOINT_BYTES)
        {
            self.checkpoint = (self.head, self.position, self.bytes);
        }
    }

    fn fingerprint(&self) -> Hash {
        blake3::hash(&outline(&pack(self))).into()
    }
}

fn is_milestone(round: Round) -> bool {
    round.0.is_multiple_of(MILESTONE_ROUNDS)
}
