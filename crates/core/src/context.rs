//! What every part of a peer works with: who the peer is, its network, its log and its alarm.

use std::time::Duration;

use crate::chain::council::Notary;
use crate::chain::memo::Shared;
use crate::council::timing::Timing;
use crate::io::durable::Log;
use crate::net::Net;
use crate::net::rate_limit::RateLimits;
use crate::params::IDLE_HEARTBEAT_ROUNDS;
use crate::stages::Stopwatch;
use crate::store::record::Record;
use crate::timeouts;
use crate::types::{Identity, LedgerVersion, PeerId, Round, Ticket, Time, World};

/// How often one peer may have a small message answered. Honest peers stay far below it.
pub(crate) const REPLY_COST: Duration = Duration::from_millis(10);

/// The peer lends this to one part at a time. All draw from `net.rng`, so the order of calls decides a run.
pub(crate) struct Context {
    /// As it was founded. The ledger has the settings that stand.
    pub world: World,
    /// The last version of the ledger that this peer knows.
    pub newest: LedgerVersion,
    /// It claims to know none after this one.
    pub claimed: Option<LedgerVersion>,
    /// Whether it asks for rounds to [end early](crate::chain::tempo).
    pub ends_early: bool,
    /// Whether it has a gateway, whether that has any client, and whether one of those cannot keep up.
    pub is_gateway: bool,
    pub has_clients: bool,
    pub has_slow_client: bool,
    pub identity: Identity,
    /// The vote secret of a peer that its world does not name as a voter.
    pub spare_vote_secret: Option<crate::types::VoteSecret>,
    pub me: PeerId,
    pub shared: Shared,
    /// Chooses this peer's private neighbours.
    pub sample_seed: u64,
    pub net: Net,
    pub timing: Timing,
    pub rate_limits: RateLimits,
    pub log: Log,
    pub notary: Notary,
    pub ticks: Ticks,
    pub progress: Progress,
    pub stopwatch: Stopwatch,
    tickets: u64,
}

impl Context {
    /// `random` gives a fresh number for each purpose.
    pub fn new(
        world: World,
        identity: Identity,
        shared: Shared,
        now: Time,
        random: impl Fn(&str) -> u64,
    ) -> Self {
        Self {
            me: identity.id(),
            sample_seed: random("murmuration neighbours"),
            net: Net::new(now, world.round(), random("murmuration dice")),
            timing: Timing::default(),
            rate_limits: RateLimits::new(),
            log: Log::default(),
            notary: Notary::new(world.id(), shared.scheme),
            ticks: Ticks { alarm: now, next: now, last: now, next_upkeep: now, busy_until: now },
            progress: Progress { started: now, last: now, advanced: None },
            stopwatch: Stopwatch::default(),
            tickets: 0,
            newest: LedgerVersion::NEWEST,
            claimed: None,
            ends_early: false,
            is_gateway: false,
            has_clients: false,
            has_slow_client: false,
            world,
            identity,
            spare_vote_secret: None,
            shared,
        }
    }

    pub fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    pub fn append(&mut self, record: Record) {
        self.log.append(&mut self.net.outputs, record);
    }

    /// Has the next tick come as soon after the last as ticks may.
    pub fn tick_soon(&mut self) {
        self.ticks.by((self.ticks.last + self.net.tick()).max(self.net.now));
    }

    /// Begins a tick at this `head`, with rounds `unsealed`, and notes how late it is.
    pub fn begin_tick(&mut self, head: Round, unsealed: u64) {
        let (late, apart) = self.ticks.begin(&self.net);
        if self.net.now >= self.ticks.alarm {
            self.net.budget.note_alarm(self.net.now.since(self.ticks.alarm), apart);
        }
        let is_very_late = late > self.net.duration(timeouts::VERY_LATE_TICK);
        self.net.budget.note_tick((late, apart), is_very_late, (head, unsealed));
    }

    /// Brings the upkeep forward.
    pub fn hurry(&mut self) {
        (self.ticks.next, self.ticks.next_upkeep) = (self.net.now, self.net.now);
    }

    /// Whether the world has lately had events.
    pub fn is_busy(&self) -> bool {
        self.net.now < self.ticks.busy_until
    }

    pub fn is_stalled(&self) -> bool {
        self.progress.is_stalled(&self.net)
    }
}

/// When the peer next does what is due.
pub(crate) struct Ticks {
    next: Time,
    /// What `next` was when the last tick ended. Inputs bring that forward, and may have waited out a rest.
    alarm: Time,
    last: Time,
    next_upkeep: Time,
    /// The world counts as busy until then.
    busy_until: Time,
}

impl Ticks {
    pub fn next(&self) -> Time {
        self.next
    }

    /// Has a tick come no later than this.
    pub fn by(&mut self, due: Time) {
        self.next = self.next.min(due);
    }

    /// Begins a tick. Returns how late that is, and how long after the last.
    fn begin(&mut self, net: &Net) -> (Duration, Duration) {
        let delays = (net.now.since(self.next), net.now.since(self.last));
        (self.last, self.next) = (net.now, net.now + net.round);
        delays
    }

    /// Ends a tick.
    pub fn end(&mut self) {
        self.alarm = self.next;
    }

    /// Whether this tick does the upkeep, as one in each round does.
    pub fn take_upkeep(&mut self, net: &Net) -> bool {
        let is_due = net.now >= self.next_upkeep;
        if is_due {
            self.next_upkeep = net.now + net.round;
        }
        is_due
    }

    /// Has the next tick do the upkeep, unless one has only just been done.
    pub fn hasten_upkeep(&mut self, net: &Net) {
        if self.next_upkeep.since(net.now) < net.round * 9 / 10 {
            self.next_upkeep = self.next_upkeep.min(net.now);
        }
    }

    /// Has a tick come for the next upkeep.
    pub fn await_upkeep(&mut self) {
        self.by(self.next_upkeep);
    }

    pub fn note_traffic(&mut self, net: &Net) {
        self.busy_until = self.busy_until.max(net.now + net.round * IDLE_HEARTBEAT_ROUNDS);
    }
}

/// How the head has been moving.
pub(crate) struct Progress {
    started: Time,
    last: Time,
    advanced: Option<Time>,
}

impl Progress {
    /// When this run began.
    pub fn started(&self) -> Time {
        self.started
    }

    /// When the head last moved, or had no reason to.
    pub fn last(&self) -> Time {
        self.last
    }

    /// When the head last moved in this run.
    pub fn advanced(&self) -> Option<Time> {
        self.advanced
    }

    pub fn note_advance(&mut self, now: Time) {
        (self.last, self.advanced) = (now, Some(now));
    }

    /// The head has no reason to move yet.
    pub fn excuse(&mut self, now: Time) {
        self.last = now;
    }

    /// Whether the next round is long overdue.
    pub fn is_stalled(&self, net: &Net) -> bool {
        net.now.since(self.last) >= net.time_to_seal()
    }
}
