//! Calling the roll, and holding a recovery against what that found.
//!
//! A recovery gives up all that follows its branch. It is therefore allowed only just after a roll call, and only if
//! no peer within reach has more, other than those that the owner has left out by name.

use std::time::Duration;

use crate::chain::change::Recovery;
use crate::chain::gate::Barred;
use crate::chain::histories::Histories;
use crate::chain::ledger::Ledger;
use crate::chain::recovery::Rejected;
use crate::context::Context;
use crate::members::roll_call;
use crate::net::Net;
use crate::net::links::unrouted;
use crate::net::poll::Poll;
use crate::params::FULL_MESH;
use crate::replica::Replica;
use crate::sync::catchup::Catchup;
use crate::timeouts;
use crate::types::{Contact, HistoryId, PeerId, Phase, Roll, Round, Time};
use crate::wire::{Message, Presence};

/// A roll call waits for a longer history that a peer claims, unless none of it has come for this long.
const FETCH_PATIENCE: Duration = Duration::from_secs(5);
/// It waits this long for witnesses to confirm that history, or a checkpoint to skip to. The rule of trust takes 20 s
/// to do without silent ones, and then allows 10 s for rivals.
const WITNESS_PATIENCE: Duration = Duration::from_secs(35);
/// It waits this long in all, which is less than the packages' timeout.
const LONGEST_WAIT: Duration = Duration::from_secs(45);
/// A recovery may follow the last question of a roll call by this much.
const FRESH: Duration = Duration::from_secs(10);
/// A peer that has turned this one away is taken to be running for this long, which outlasts the pause between dials.
const REFUSAL_LIFE: Duration = Duration::from_secs(60);
/// A live world asks its former members this often. A dial knocks for 2 s, and a recovery's two roll calls take over 4 s.
const FORMER_PAUSE: Duration = Duration::from_secs(3);
/// A small world that holds calls so many former members. Each has named an address that then gets a knock a second.
const REMEMBERED: usize = 32;

#[derive(Default)]
pub(crate) struct RollCalls {
    open: Option<Call>,
    last: Option<(Call, Roll)>,
    /// When the open one began, or else the last.
    began: Time,
    /// The driver waits for the open one.
    is_awaited: bool,
    /// Those that the driver's last call left out by name.
    ignored: Vec<PeerId>,
    /// When a replay last brought a round. Rounds that are sealed meanwhile do not show that more will come.
    fetched: Option<Time>,
    /// The last round that it has checked, and since when it has waited there for witnesses.
    unwitnessed: Option<(Round, Time)>,
    /// The last peer that turned this one away, why, and when.
    refusal: Option<(PeerId, Option<Barred>, Time)>,
    /// The last peers that have called the roll here or told of a recovery, and that its roster lacks. They may have joined since.
    strangers: Vec<PeerId>,
    /// The former members that it has seen in ledgers, latest first.
    former: Vec<Contact>,
    /// When the former members are next to be asked.
    former_due: Time,
}

/// One round of questions.
struct Call {
    poll: Poll<Presence>,
    began: Time,
    ended: Option<Time>,
}

impl Call {
    fn is_fresh(&self, now: Time) -> bool {
        self.ended.is_some_and(|then| now.since(then) <= FRESH)
    }
}

/// Whether a peer with this head has rounds that `ledger` lacks, and that no recovery in it has given up.
fn is_ahead(ledger: &Ledger, history: HistoryId, head: Round) -> bool {
    history >= ledger.history() && !ledger.leads_through(history, head)
}

impl RollCalls {
    fn new_call(&self, cx: &Context, own: &Ledger, catchup: &Catchup) -> Call {
        let ledger = catchup.proved(own);
        let mut others = catchup.informants(&cx.net, ledger.head);
        others.extend(self.forgotten(ledger).chain(self.strangers.iter().copied().map(unrouted)));
        Call { poll: roll_call::begin(ledger, cx.me, others), began: cx.net.now, ended: None }
    }

    /// The former members that this run has seen, and that the ledger no longer names.
    pub fn forgotten(&self, ledger: &Ledger) -> impl Iterator<Item = Contact> {
        self.former.iter().copied().filter(|it| ledger.roster.address(it.id).is_none())
    }

    /// Begins a roll call that the driver waits for, unless there is one.
    pub fn call(&mut self, cx: &Context, (own, catchup): (&Ledger, &Catchup)) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            (self.open, self.began) = (Some(self.new_call(cx, own, catchup)), cx.net.now);
        }
    }

    /// Treats these peers as gone from now on, and no others.
    pub fn ignore(&mut self, peers: &[PeerId]) {
        self.ignored = peers.to_vec();
    }

    /// Where everyone is linked to everyone, it costs little to know at all times who is missing.
    pub fn call_if_due(&mut self, cx: &Context, (own, catchup): (&Ledger, &Catchup)) {
        let net = &cx.net;
        if self.open.is_none()
            && net.spared.is_empty()
            && own.members() <= FULL_MESH
            && cx.is_stalled()
            && net.now.since(self.began) >= net.time_to_seal()
        {
            (self.open, self.began) = (Some(self.new_call(cx, own, catchup)), net.now);
        }
    }

    /// Puts the question to the former members that are not heard, if that is due and no voter before this one is heard.
    /// A folder that knows none of today's members then asks this peer in turn, before it recovers the world.
    pub fn call_former(&mut self, cx: &mut Context, ledger: &Ledger) {
        let net = &mut cx.net;
        if net.now < self.former_due {
            return;
        }
        self.former_due = net.now + FORMER_PAUSE;
        let seen = ledger.roster.former().iter().copied().chain(self.forgotten(ledger));
        let most = if ledger.members() <= FULL_MESH { REMEMBERED } else { 0 };
        self.former = seen.take(most).collect();
        let is_heard = |id| id == cx.me || net.find(id).is_some_and(|link| net[link].alive);
        let unheard = ledger.roster.former().iter().copied().filter(|it| !is_heard(it.id));
        let unheard = Vec::from_iter(unheard);
        let mut voters = ledger.roster.candidates().map(|(_, it)| it.contact.id);
        if !unheard.is_empty() && voters.find(|&id| is_heard(id)).is_none_or(|id| id == cx.me) {
            unheard.into_iter().for_each(|it| net.ask(it, Message::CallRoll));
        }
    }

    /// The result of the last roll call, whoever began it.
    pub fn last_roll(&self) -> Option<&Roll> {
        self.last.as_ref().map(|(_, roll)| roll)
    }

    /// The same, unless the driver waits for a later one.
    pub fn awaited_roll(&self) -> Option<&Roll> {
        self.last_roll().filter(|_| !self.is_awaited)
    }

    /// A replay has brought a round.
    pub fn on_replay(&mut self, now: Time) {
        self.fetched = Some(now);
    }

    pub fn on_refusal(&mut self, now: Time, by: PeerId, why: Option<Barred>) {
        if !self.ignored.contains(&by) {
            self.refusal = Some((by, why, now));
        }
    }

    /// A peer that seems missing only because it turns this one away, and its reason.
    pub fn refusal(&self, now: Time) -> Option<(PeerId, Option<Barred>)> {
        let (by, why, then) = self.refusal?;
        (now.since(then) < REFUSAL_LIFE && !self.ignored.contains(&by)).then_some((by, why))
    }

    /// Another peer has called the roll, or told of a recovery.
    pub fn on_call(&mut self, ledger: &Ledger, from: PeerId) {
        if ledger.roster.address(from).is_none() && !self.strangers.contains(&from) {
            self.strangers.insert(0, from);
            self.strangers.truncate(FULL_MESH);
        }
    }

    /// Takes an answer. One who is ahead is asked for its history.
    pub fn on_present(
        &mut self,
        cx: &mut Context,
        (ledger, catchup): (&Ledger, &mut Catchup),
        from: PeerId,
        presence: Presence,
    ) {
        let stranger = self.strangers.contains(&from).then(|| unrouted(from));
        if let Some(Call { poll, .. }) = &mut self.open
            && poll.on_answer(from, presence)
            && presence.head > ledger.head
            && let Some(contact) = ledger.roster.address(from).or(stranger)
        {
            catchup.call(&mut cx.net, &[contact]);
        }
    }

    /// The peer that has said that it is furthest ahead, of those that count.
    fn furthest(&self, call: &Call, ledger: &Ledger) -> Option<PeerId> {
        let counted = call.poll.answers().filter(|(peer, _)| !self.ignored.contains(&peer.id));
        let ahead = counted.filter(|(_, it)| is_ahead(ledger, it.history, it.head));
        ahead.max_by_key(|(_, it)| (it.history, it.head)).map(|(peer, _)| peer.id)
    }

    /// Moves the open roll call along.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        (catchup, histories): (&Catchup, &Histories),
        (presence, is_running): (Presence, bool),
    ) {
        let Some(mut call) = self.open.take() else { return };
        let (own, now) = (replica.ledger(), cx.net.now);
        let needs_witnesses = is_running && (catchup.is_holding(own) || catchup.is_skipping());
        self.unwitnessed.take_if(|it| !needs_witnesses || it.0 != catchup.tip(own));
        if needs_witnesses {
            self.unwitnessed.get_or_insert((catchup.tip(own), now));
        }
        if call.poll.advance(&mut cx.net) {
            call.ended.get_or_insert(now);
        }
        let has_time = now.since(self.began) < LONGEST_WAIT;
        if call.ended.is_none() || (has_time && self.expects_more(&cx.net, &call, replica, catchup))
        {
            self.open = Some(call);
            return;
        }
        // A replay has brought members that were not asked, and they may have a longer history still.
        let again = self.new_call(cx, own, catchup);
        let has_changed = self.fetched >= Some(call.began) || cx.is_stalled();
        if call.began.since(self.began) < LONGEST_WAIT
            && ((has_changed && !call.poll.covers(&again.poll)) || !call.is_fresh(now + FRESH / 2))
        {
            self.open = Some(again);
            return;
        }
        let known = (catchup.proved(own), histories);
        let roll = roll_call::count(&call.poll, known, (cx.me, presence), &self.ignored);
        (self.last, self.is_awaited) = (Some((call, roll)), false);
    }

    /// Whether a longer history may yet come, or has only just come.
    fn expects_more(&self, net: &Net, call: &Call, replica: &Replica, catchup: &Catchup) -> bool {
        let own = replica.ledger();
        let is_within = |wait, then| net.now.since(then) <= wait;
        // All the members that a newcomer knows may be gone.
        let is_behind = self.furthest(call, own).is_some()
            || catchup.is_holding(own)
            || (replica.head_elsewhere() > own.head && catchup.is_wary(own));
        let is_patient =
            is_within(FETCH_PATIENCE, self.began.max(self.fetched.unwrap_or_default()))
                || self.unwitnessed.is_some_and(|(_, since)| is_within(WITNESS_PATIENCE, since));
        // Until it holds again, it cannot tell whether the world has stopped where its replay did.
        let may_go_on = self.is_awaited
            && catchup.has_just_replayed(own)
            && self.fetched.is_some_and(|then| is_within(net.duration(timeouts::HOLD), then));
        (is_behind && is_patient) || may_go_on
    }

    /// Whether a recovery from `ledger` would give up only what is out of reach, or was left out by name.
    pub fn allow(
        &self,
        net: &Net,
        (ledger, phase): (&Ledger, Phase),
        terms: &Recovery,
    ) -> Result<(), Rejected> {
        let last = self.last.as_ref();
        let (call, roll) = last
            .filter(|(call, roll)| call.is_fresh(net.now) && roll.head == ledger.head)
            .ok_or(Rejected::NotHolding)?;
        let links = net.links().map(|(_, link)| link);
        let mut heard = links.filter(|it| {
            it.alive && it.heard > Some(call.began) && !self.ignored.contains(&it.peer)
        });
        let has_more = heard
            .clone()
            .find(|it| it.heartbeat.head > ledger.head && it.heartbeat.history >= ledger.history());
        if let Some(peer) = self.furthest(call, ledger).or(has_more.map(|it| it.peer)) {
            return Err(Rejected::PeerAhead(peer));
        }
        // A peer that is left out may claim rounds that never come.
        let is_misled = phase == Phase::CatchingUp && !self.ignored.is_empty();
        if !matches!(phase, Phase::Holding | Phase::Diverged) && !is_misled {
            return Err(Rejected::NotHolding);
        }
        // With these the council may have its quorum, and seal the next round at any moment.
        let dismissed = roll.survivors.iter().find(|it| terms.leaves_out(it)).map(|it| it.id);
        let unasked = heard.find(|link| roll.missing.iter().any(|it| it.id == link.peer));
        if let Some((by, _)) = self.refusal(net.now).filter(|it| call.poll.answer(it.0).is_none()) {
            return Err(Rejected::PeerRefuses(by));
        }
        let back = dismissed.or(unasked.map(|it| it.peer));
        back.map_or(Ok(()), |it| Err(Rejected::PeerBack(it)))
    }
}
