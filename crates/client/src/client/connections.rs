//! A client's connections: one gateway that *serves* it, and one that *stands by* and only names its head.
//!
//! One rule covers a gateway that dies, stalls, trickles or withholds. If the client waits for anything, or either
//! gateway has named a round that it lacks, and it gets no nearer within its patience, the two change places. A
//! false claim to be ahead thus earns only the duty to prove it.
//!
//! Both may die together, and then neither names a new round. So one that has missed three beats counts for nothing:
//! the client dials another, and moves to any that speaks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use murmuration_chain::params::{QUIET_BATCH, WINDOW};
use murmuration_chain::sum::Sum;
use murmuration_chain::tempo::FASTEST;
use murmuration_chain::types::{Round, Time};

use super::Output;
use super::directory::{Directory, Fault};
use crate::wire::{Frames, MAX_FETCHES, Object, Request, SILENCE, Standing, WINDOW_BYTES, frame};
use crate::{Address, ConnectionId};

/// With a beat and a round trip across the globe, a move takes under 2 s. It doubles once both gateways have
/// failed in a row, since the client's own line is then the likely cause.
const PATIENCE: Duration = Duration::from_millis(800);
const MOST_DOUBLINGS: u32 = 4;
/// While bytes come this fast, it doubles until it takes the largest round. It then also begins with those four
/// doublings if a move would start the replay afresh.
const FLOWING: (f64, u32) = (4096.0, 11);
/// Ten beats, or the time for a dial.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// A dial that takes longer is joined by another.
const DIAL_HEAD_START: Duration = Duration::from_millis(400);
const MAX_CONNECTIONS: usize = 6;
/// A client stops looking for a nearer gateway once its round trip is this short, as it is within a region.
const NEAR: Duration = Duration::from_millis(60);
/// Until then it tries another this often: so many at the first pace, and the rest at the second. A near one
/// has answered by the next try, and so many find a region with 7% of the gateways nine times in ten (journal 1481).
const SCOUTING: (u32, Duration, Duration) =
    (32, Duration::from_millis(200), Duration::from_secs(60));
/// A hub counts as this much farther, since its clients' packets would delay every member's rounds (journal 1881).
const HUBS_TOLL: Duration = Duration::from_millis(120);
/// A gateway names a round to a client of topics that is up to so many before its last head.
const CLAIMS_LAG: u64 = 3;
const KEEP_ALIVE: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    pub id: ConnectionId,
    pub address: Address,
    pub frames: Frames,
    pub heard: Time,
    pub received: u64,
    /// When the client said hello, and how long the answer took.
    pub greeted: Option<Time>,
    pub round_trip: Duration,
    /// That of its challenge.
    pub version: u32,
    pub standing: Standing,
    /// It is ready once it has named one.
    pub head: Option<Round>,
    pub last_proof: Option<Arc<Sum>>,
    pub asked: Vec<Object>,
    /// The reader's course when this gateway was told to follow.
    pub follows: Option<u64>,
    /// It was ready while the client's run still sealed rounds, so it has not started since from a backup.
    pub is_of_same_run: bool,
    /// Rounds after this one were sealed after it was ready.
    ready_by: Option<Round>,
    dialled: Time,
    acked: (u64, Time),
    strikes: u32,
    is_silent: bool,
}

impl Connection {
    fn distance(&self) -> Duration {
        self.round_trip + HUBS_TOLL * self.standing.is_hub.into()
    }
}

/// What a client needs of its gateway.
#[derive(Default)]
pub(super) struct Needs {
    pub objects: Vec<Object>,
    /// How to ask for the stream from where it has got to.
    pub follow: Option<Request>,
    /// This changes whenever the stream must be asked for anew.
    pub course: u64,
    /// The last round that is proved.
    pub head: Round,
    /// The last round that it has been sent, if only a later head can prove that.
    pub unproved: Round,
    /// It can hand out nothing until it gets something other than new rounds.
    pub is_waiting: bool,
    /// It has yet to check what it has been sent, and has no room for more.
    pub has_work: bool,
    pub is_full: bool,
}

/// A wait for the serving gateway.
struct Watch {
    since: Time,
    head: Round,
    goal: Round,
    /// What that had sent by then.
    received: u64,
}

pub(super) struct Connections {
    pub directory: Directory,
    all: Vec<Connection>,
    serving: Option<ConnectionId>,
    watch: Option<Watch>,
    /// How often the two have changed places since a wait last ended well.
    swaps: u32,
    dials: u64,
    /// How many gateways it has tried for being nearer, and when it may try the next.
    scouts: (u32, Time),
    pub moves: u64,
    pub last_fault: Option<(Address, Fault)>,
    pub outputs: VecDeque<Output>,
}

impl Connections {
    pub fn new(directory: Directory) -> Self {
        let (all, serving, watch, swaps, dials, scouts, moves, last_fault, outputs) =
            Default::default();
        Self { directory, all, serving, watch, swaps, dials, scouts, moves, last_fault, outputs }
    }

    pub fn get(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.all.iter_mut().find(|it| it.id == id)
    }

    pub fn ready(&self) -> impl Iterator<Item = &Connection> + Clone {
        self.all.iter().filter(|it| it.head.is_some())
    }

    pub fn server(&self) -> Option<&Connection> {
        self.all.iter().find(|it| Some(it.id) == self.serving)
    }

    pub fn standby(&self) -> Option<&Connection> {
        self.ready()
            .filter(|it| Some(it.id) != self.serving)
            .max_by_key(|it| (!it.is_silent, it.head))
    }

    pub fn send(&mut self, id: ConnectionId, request: &Request) {
        self.outputs.push_back(Output::Send(id, frame(request)));
    }

    fn close(&mut self, id: ConnectionId) -> Option<Address> {
        let index = self.all.iter().position(|it| it.id == id)?;
        self.outputs.push_back(Output::Close(id));
        if self.serving.take_if(|it| *it == id).is_some() {
            (self.watch, self.moves) = (None, self.moves + 1);
        }
        Some(self.all.remove(index).address)
    }

    pub fn close_all(&mut self) {
        self.outputs.extend(self.all.drain(..).map(|it| Output::Close(it.id)));
        (self.serving, self.watch) = (None, None);
    }

    /// The serving gateway has sent a round, or a head of one. An old one does not show that its run goes on.
    pub fn note_round(&mut self, round: Round) {
        let claim = self.server().and_then(|it| it.head).unwrap_or_default();
        for it in self.all.iter_mut().filter(|it| it.head.is_some()) {
            it.is_of_same_run |= round > *it.ready_by.get_or_insert(round.max(claim + CLAIMS_LAG));
        }
    }

    /// The client takes the run of this gateway, and knows of no other's.
    pub fn take_run_of(&mut self, id: ConnectionId) {
        self.all.iter_mut().for_each(|it| (it.is_of_same_run, it.ready_by) = (it.id == id, None));
    }

    pub fn leave(&mut self, now: Time, id: ConnectionId, fault: Fault) {
        let has_answered = self.get(id).is_some_and(|it| it.greeted.is_some());
        if let Some(address) = self.close(id) {
            self.directory.blame(now, &address, fault, has_answered);
            self.last_fault = Some((address, fault));
        }
    }

    /// The client itself has not run for a while, which is no gateway's fault.
    pub fn forgive(&mut self, now: Time) {
        self.all.iter_mut().for_each(|it| it.heard = now);
        self.watch = None;
    }

    /// Drops the silent and the stale, and dials until two are ready.
    pub fn keep_up(&mut self, now: Time, head: Round) {
        let faults = Vec::from_iter(self.all.iter().filter_map(|it| match it.head {
            _ if now.since(it.heard) > LONGEST_SILENCE => Some((it.id, Fault::Unreachable)),
            None if now.since(it.dialled) > 2 * LONGEST_SILENCE => Some((it.id, Fault::Stalled)),
            // A gateway that had no client of topics needs a moment to get signed heads.
            _ if now.since(it.dialled) < LONGEST_SILENCE => None,
            Some(its) if its + 4 * WINDOW < head && Some(it.id) != self.serving => {
                Some((it.id, Fault::Stalled))
            }
            _ => None,
        }));
        faults.into_iter().for_each(|(id, fault)| self.leave(now, id, fault));
        self.all.iter_mut().for_each(|it| it.is_silent = now.since(it.heard) > SILENCE);
        while self.ready().count() > 2
            && let others = self.ready().filter(|it| Some(it.id) != self.serving)
            && let Some(spare) = others.max_by_key(|it| (it.is_silent, it.strikes, it.distance()))
        {
            match spare.is_silent {
                true => self.leave(now, spare.id, Fault::Unreachable),
                false => _ = self.close(spare.id),
            }
        }
        let counts = |it: &&Connection| match it.head {
            Some(_) => !it.is_silent,
            None => now.since(it.dialled) < DIAL_HEAD_START,
        };
        while self.all.iter().filter(counts).count() < 2
            && self.all.len() < MAX_CONNECTIONS
            && let Some(address) =
                self.directory.pick(now, |address| self.all.iter().any(|it| it.address == *address))
        {
            self.dial(now, address);
        }
        self.serving = self.serving.or(self.standby().map(|it| it.id));
        if self.server().is_some_and(|it| it.is_silent)
            && let Some(id) = self.standby().filter(|it| !it.is_silent).map(|it| it.id)
        {
            self.watch = None;
            self.move_to(id);
        }
    }

    /// Moves to its standby if that is much nearer, and looks for nearer ones. Call it only while the client is live.
    pub fn draw_nearer(&mut self, now: Time, head: Round) {
        let Some(far) = self.server().map(Connection::distance).filter(|&it| it > NEAR) else {
            return;
        };
        let is_better = |it: &&Connection| {
            it.distance() < far * 2 / 3
                && it.head >= Some(head - QUIET_BATCH)
                && it.strikes == 0
                && it.is_of_same_run
                && !it.is_silent
                && self.directory.is_blameless(&it.address)
        };
        if let Some(id) = self.standby().filter(is_better).map(|it| it.id) {
            self.move_to(id);
        } else if now >= self.scouts.1
            && self.all.len() < MAX_CONNECTIONS
            && let Some(address) = self.directory.pick_untried()
        {
            let count = self.scouts.0 + 1;
            self.scouts = (count, now + if count < SCOUTING.0 { SCOUTING.1 } else { SCOUTING.2 });
            self.dial(now, address);
        }
    }

    /// Returns the gateway that has served it so far.
    fn move_to(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let old = self.serving.replace(id)?;
        self.moves += 1;
        self.send(old, &Request::StandBy);
        let old = self.get(old)?;
        old.follows = None;
        Some(old)
    }

    fn dial(&mut self, now: Time, address: Address) {
        self.dials += 1;
        self.directory.note_dial(&address);
        let id = ConnectionId(self.dials);
        self.outputs.push_back(Output::Dial(id, address.clone()));
        self.all.push(Connection {
            id,
            address,
            frames: Frames::default(),
            heard: now,
            received: 0,
            greeted: None,
            round_trip: Duration::ZERO,
            version: 0,
            standing: Standing::default(),
            head: None,
            last_proof: None,
            asked: Vec::new(),
            follows: None,
            is_of_same_run: false,
            ready_by: None,
            dialled: now,
            acked: (0, now),
            strikes: 0,
            is_silent: false,
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        let watch = self.watch.as_ref()?;
        let patience = |most| PATIENCE * (1 << (self.swaps / 2).min(most));
        let bytes = self.server().map_or(0, |it| it.received.saturating_sub(watch.received));
        let earned = Duration::from_secs_f64(bytes as f64 / FLOWING.0);
        let costs_replay = self.standby().is_some_and(|it| !it.is_of_same_run);
        let head_start = if costs_replay { 1 << MOST_DOUBLINGS } else { 1 };
        Some(watch.since + earned.clamp(patience(MOST_DOUBLINGS), patience(FLOWING.1) * head_start))
    }

    /// Applies the module's rule.
    pub fn watch(&mut self, now: Time, needs: &Needs, round: Duration) {
        let goal = self.ready().filter_map(|it| it.head).max().unwrap_or_default();
        let reached = needs.head.max(needs.unproved.min(goal));
        let has_reached = |goal| needs.head >= goal && !needs.is_waiting;
        if self.watch.take_if(|it| has_reached(it.goal)).is_some() {
            self.note_progress();
        }
        if self.deadline().is_some_and(|it| now >= it)
            && let Some(Watch { since, head, goal: old_goal, .. }) = self.watch.take()
        {
            // A small world may seal several rounds in a period.
            let periods = now.since(since).div_duration_f64(round);
            let passed =
                (goal.since(old_goal) as f64).clamp(periods, periods * f64::from(FASTEST + 1));
            if !needs.has_work && (reached.since(head) as f64) < 1.5 * passed {
                self.swap(now);
            }
        }
        if !has_reached(goal)
            && let Some(received) = self.server().map(|it| it.received)
        {
            self.watch.get_or_insert(Watch { since: now, head: reached, goal, received });
        }
    }

    /// The serving gateway has given what was waited for.
    pub fn note_progress(&mut self) {
        (self.watch, self.swaps) = (None, 0);
        self.serving.and_then(|id| self.get(id)).into_iter().for_each(|it| it.strikes = 0);
    }

    /// It has given what the client had before it started afresh. That leaves the client's patience as long as it is.
    pub fn note_repeat(&mut self) {
        self.watch = None;
    }

    fn swap(&mut self, now: Time) {
        let Some((new, claim)) =
            self.standby().filter(|it| !it.is_silent).map(|it| (it.id, it.head))
        else {
            return;
        };
        self.swaps += 1;
        let Some(server) = self.move_to(new) else { return };
        let old = server.id;
        // One that claims more than the other has failed by its own word. One that is in the middle of a message
        // may only have a slow client.
        let is_boaster = server.head > claim && server.frames.is_empty();
        server.strikes += if is_boaster { 3 } else { 1 };
        if server.strikes >= 3 {
            self.swaps -= u32::from(is_boaster);
            self.leave(now, old, Fault::Stalled);
        }
    }

    /// Asks the serving gateway for whatever it has not been asked yet, and acknowledges what has come.
    pub fn ask(&mut self, now: Time, needs: Needs) {
        let mut requests = Vec::new();
        for it in self.all.iter_mut().filter(|it| it.head.is_some()) {
            let bytes = if needs.is_full { it.acked.0 } else { it.received };
            if bytes >= it.acked.0 + WINDOW_BYTES / 8 || now.since(it.acked.1) >= KEEP_ALIVE {
                it.acked = (bytes, now);
                requests.push((it.id, Request::Ack(bytes)));
            }
        }
        requests.iter().for_each(|(id, request)| self.send(*id, request));
        let Some(id) = self.serving else { return };
        self.share_out(id, needs.objects);
        if let Some(follow) = needs.follow
            && self.get(id).is_some_and(|it| it.follows.replace(needs.course) != Some(needs.course))
        {
            self.send(id, &follow);
        }
    }

    /// Asks the `server` for some objects, and the standby for those parts of its snapshot that come last. The server
    /// takes those over once it has nothing else to send.
    fn share_out(&mut self, server: ConnectionId, objects: Vec<Object>) {
        let Some(standby) = self.standby().filter(|it| !it.is_silent) else {
            return self.fetch(server, objects);
        };
        let (id, holds) = (standby.id, standby.standing.snapshot);
        let is_shared = |it: &Object| it.in_snapshot().is_some_and(|it| Some(it.0) == holds);
        let (taken, open): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|it| is_shared(it) && standby.asked.contains(it));
        self.fetch(server, if open.is_empty() { taken } else { open.clone() });
        self.fetch(id, open.into_iter().skip(MAX_FETCHES).filter(is_shared));
    }

    /// Asks a gateway for those objects that it has not been asked for yet, as far as it has room.
    pub fn fetch(&mut self, id: ConnectionId, objects: impl IntoIterator<Item = Object>) {
        for object in objects {
            let has_room = |it: &&mut Connection| it.asked.len() < MAX_FETCHES;
            if let Some(it) = self.get(id).filter(has_room).filter(|it| !it.asked.contains(&object))
            {
                it.asked.push(object);
                self.send(id, &Request::Fetch(object));
            }
        }
    }
}
