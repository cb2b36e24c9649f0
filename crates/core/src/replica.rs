//! A peer's copy of the world: the ledger, the rounds that are open after it, and the clock that ends them.
//!
//! Other parts fill the open rounds. Only this one moves the head or the clock.

mod ends;
mod lone;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::chain::block::Block;
use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::marks::Marks;
use crate::chain::proof::Sealed;
use crate::context::Context;
use crate::council::round::OpenRound;
use crate::council::window::Window;
use crate::forecheck::Forecheck;
use crate::net::Net;
use crate::net::clock::Clock;
use crate::params::{JOIN_US, SIGNATURE_US, WINDOW};
use crate::types::{PeerId, Round, Time};

pub(crate) struct Replica {
    ledger: Arc<Ledger>,
    marks: Marks,
    window: Window,
    clock: Clock,
    /// The head that most of its neighbours claim, if that is past its own.
    head_elsewhere: Round,
    /// How many rounds they say have ever ended early.
    early_elsewhere: u64,
    /// When it found itself over a window behind that, unless it has come back to within half of one.
    fell_behind: Option<Time>,
    /// The last round that ended while it was holding.
    held_through: Round,
    /// When the last sealed round with parcels ended.
    last_busy_end: Time,
    lone: Lone,
    forecheck: Forecheck,
}

/// What a [lone] voter paces its votes by.
#[derive(Default)]
struct Lone {
    patient_until: Time,
    /// The latest rounds whose ends the guests learn from this peer, and when it first sent them one.
    announced: VecDeque<(Round, Time)>,
}

impl Replica {
    /// Begins at a checkpoint, with nothing in any open round.
    pub fn new(cx: &mut Context, ledger: Arc<Ledger>) -> Self {
        let net = &mut cx.net;
        Self {
            marks: Marks::default(),
            window: Window::new(net, &ledger, cx.me),
            clock: Clock::new(net.now, net.round, (ledger.head + 1, ledger.tempo.early)),
            head_elsewhere: ledger.head,
            early_elsewhere: 0,
            fell_behind: None,
            held_through: Round(0),
            last_busy_end: Time(0),
            lone: Lone::default(),
            forecheck: Forecheck::default(),
            ledger,
        }
    }

    /// Gives up every open round.
    pub fn abandon(mut self, net: &mut Net) {
        self.window.rounds_mut().for_each(|open| open.pool.abandon(net));
    }

    pub fn ledger(&self) -> &Arc<Ledger> {
        &self.ledger
    }

    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    pub fn head_elsewhere(&self) -> Round {
        self.head_elsewhere
    }

    /// How many periods the neighbours are past a round that this peer has applied.
    pub fn periods_behind(&self, round: Round) -> u64 {
        let early = self.early_elsewhere.saturating_sub(self.ledger.tempo.early);
        self.head_elsewhere.since(round).saturating_sub(early)
    }

    pub fn fell_behind(&self) -> Option<Time> {
        self.fell_behind
    }

    pub fn held_through(&self) -> Round {
        self.held_through
    }

    /// Whether it has held, and has sealed less than a window of rounds since.
    pub fn has_just_resumed(&self) -> bool {
        self.held_through > Round(0) && self.ledger.head < self.held_through + WINDOW
    }

    /// The open rounds to work on, with what may only be read meanwhile.
    pub fn split(&mut self) -> (&Arc<Ledger>, &Clock, &mut Window) {
        (&self.ledger, &self.clock, &mut self.window)
    }

    pub fn open_mut(&mut self, round: Round) -> Option<&mut OpenRound> {
        self.window.open_mut(round)
    }

    /// Whether a round is open, and a member is one of the hubs that admit its parcels.
    pub fn is_hub(&self, member: PeerId, round: Round) -> bool {
        let council = self.window.open(round).map(|_| &self.ledger.term(round).council);
        council.is_some_and(|council| council.has_ingress() && council.is_hub(member))
    }

    /// A member's slot in an open round.
    pub fn slot(&self, member: PeerId, round: Round) -> Option<Slot> {
        self.ledger.roster.find(member).filter(|(_, it)| it.is_active(round)).map(|(slot, _)| slot)
    }

    /// Applies the next round, and lets `settle` see its block before the window slides. Returns what that
    /// returns, and how many events this peer had for the round that were left out.
    pub fn advance<T>(
        &mut self,
        cx: &mut Context,
        round: Sealed,
        settle: impl FnOnce(&mut Context, &Self, &Arc<Block>) -> T,
    ) -> (T, u64) {
        let term = self.ledger.term(self.ledger.head + 1).clone();
        let listed = self.ledger.roster.listed();
        let block = cx.shared.apply_knowing(&mut self.ledger, round, self.forecheck.authentic());
        if !block.is_empty() {
            self.last_busy_end = self.clock.end_of(block.round());
        }
        let (carried, tried) = (block.carried(), self.forecheck.tried());
        self.forecheck = Forecheck::after(&cx.net, carried);
        let settled = settle(cx, self, &block);
        self.marks.note(&self.ledger);
        let left_out = self.window.slide(&mut cx.net, &self.ledger, block, term);
        self.plan_ends(cx);
        let spared = tried.saturating_sub(left_out as usize);
        cx.notary.spent_us += SIGNATURE_US * carried.saturating_sub(spared) as u64;
        let joins = self.ledger.roster.listed().saturating_sub(listed);
        cx.notary.spent_us += JOIN_US * joins as u64;
        (settled, left_out)
    }

    /// When it would next [`check_ahead`](Self::check_ahead).
    pub fn next_check(&self) -> Option<Time> {
        self.forecheck.due()
    }

    /// Checks a few of the clients' events of the next round, if that is due.
    pub fn check_ahead(&mut self, cx: &mut Context) {
        self.forecheck.work(cx, &self.ledger, &self.window.next().pool);
    }

    /// Takes what the neighbours say of the world's head.
    pub fn note_lag(&mut self, (head, early): (Round, u64), fell_behind: Option<Time>) {
        (self.head_elsewhere, self.early_elsewhere, self.fell_behind) = (head, early, fell_behind);
    }

    /// The peer is holding, and so goes on until the rounds that have ended by now are sealed.
    pub fn hold(&mut self, now: Time) {
        self.held_through = self.clock.read(now).0 - 1;
    }

    /// Starts the clock after the last round in which the recovered log has a vote.
    pub fn resume_clock(&mut self, net: &Net) {
        let early = self.ledger.tempo.early;
        self.clock = Clock::new(net.now, net.round, (self.window.last_voted() + 1, early));
    }

    /// Keeps the clock within the window.
    pub fn settle_clock(&mut self, now: Time) {
        self.clock.settle(now, self.ledger.head, self.ledger.hurry_to);
    }

    /// Steers the clock by the neighbours' offsets. A world with a tempo needs it as exact as its paths allow.
    pub fn steer_clock(&mut self, now: Time, offsets: impl Iterator<Item = i64>, path: Duration) {
        self.clock.steer(now, offsets, (self.ledger.pace() > 0).then_some(path / 8));
        self.settle_clock(now);
    }

    #[cfg(feature = "lab")]
    pub fn jump_clock(&mut self, now: Time, jump: crate::net::clock::ClockJump) {
        self.clock.jump(now, jump);
    }

    #[cfg(feature = "lab")]
    pub fn forget_marks(&mut self, next: Round) {
        self.marks.forgotten = next;
    }
}
