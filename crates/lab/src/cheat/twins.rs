//! One identity run twice, after Bano and others, "Twins: BFT Systems Made Robust" (OPODIS 2021).
//!
//! Both twins are the shipped peer, so between them they tell every lie that honest code can be
//! brought to tell: two votes in one step, a forgotten lock, two suggestions. Nobody has to think
//! of the lie first. Each twin speaks to one side of the world, and while a partition divides those
//! sides it hears only its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::{
    ClockJump, LogIndex, Output, Peer, PeerId, Record, RecoverError, Refused, Status, Ticket, Time,
};

use super::{Plot, counter};
use crate::scenario::Cheat;
use crate::schedule::{Action, Effect, Micros, Schedule};
use crate::sim::{Boot, Node};

/// When a partition holds, on the simulation's clock, and the peers that it cuts off.
pub struct Sides(Range<Micros>, BTreeSet<PeerId>);

/// Those of every partition in a schedule that starts at `origin`.
pub fn sides(schedule: &Schedule, ids: &[PeerId], origin: Micros) -> Vec<Sides> {
    let sides = schedule.steps.iter().filter_map(|step| match &step.action {
        Action::Begin(cut) if matches!(cut.effect, Effect::Cut { .. }) => {
            let end = schedule.marks[cut.id as usize].span.end;
            let peers = cut.peers.iter().map(|&peer| ids[peer as usize]).collect();
            Some(Sides(origin + step.at..origin + end, peers))
        }
        _ => None,
    });
    sides.collect()
}

pub struct Twins {
    plot: Arc<Plot>,
    /// The first has the machine's disk and game. The second keeps no log, and serves none.
    twins: [Peer; 2],
    appended: LogIndex,
    /// When it started, by its own timer and by the simulation's clock.
    started: (Time, Micros),
    now: Time,
    /// How many datagrams the second twin has sent to honest peers.
    deeds: u64,
}

impl Twins {
    pub fn new(plot: Arc<Plot>, boot: Boot) -> Result<Self, RecoverError> {
        let Boot { seed, now, at, .. } = boot;
        let second = Boot { seed: seed.map(|byte| !byte), ..boot.clone() };
        let mut twins = [boot.into_peer()?, second.into_peer()?];
        twins.iter_mut().for_each(Peer::be_liar);
        Ok(Self { plot, twins, appended: LogIndex(0), started: (now, at), now, deeds: 0 })
    }

    /// Which twin speaks to an honest peer, and whether only that one hears it.
    fn twin_of(&self, peer: PeerId) -> (usize, bool) {
        let now = self.started.1 + self.now.since(self.started.0).as_micros() as Micros;
        match self.plot.sides.iter().rfind(|Sides(span, _)| span.contains(&now)) {
            Some(Sides(_, cut_off)) => (cut_off.contains(&peer).into(), true),
            None => ((peer.0[0] % 2).into(), false),
        }
    }

    /// What may leave of a twin's output. Among twins, a first byte says which one speaks.
    fn let_out(&mut self, twin: usize, output: Output) -> Option<Output> {
        match output {
            Output::Send { to, route, datagram } if self.plot.twins.contains(&to) => {
                Some(Output::Send {
                    to,
                    route,
                    datagram: [&[twin as u8], &*datagram].concat().into(),
                })
            }
            Output::Send { to, .. } if self.twin_of(to).0 != twin => None,
            _ if twin == 0 => Some(output),
            Output::Send { .. } => {
                self.deeds += 1;
                Some(output)
            }
            Output::Append(_) => {
                self.appended = self.appended + 1;
                self.twins[1].handle_synced(self.now, self.appended);
                None
            }
            Output::Read(ticket, _) => {
                self.twins[1].handle_read(self.now, ticket, Vec::new());
                None
            }
            _ => None,
        }
    }
}

impl Node for Twins {
    fn broadcast(
        &mut self,
        now: Time,
        bytes: Bytes,
        key: Option<&[u8]>,
    ) -> Result<Ticket, Refused> {
        self.now = now;
        self.twins[0].broadcast(now, bytes, key)
    }

    fn handle_datagram(&mut self, now: Time, from: PeerId, bytes: &[u8]) {
        self.now = now;
        match (bytes, self.twin_of(from)) {
            ([twin, rest @ ..], _) if self.plot.twins.contains(&from) => {
                self.twins[usize::from(*twin)].handle_datagram(now, from, rest);
            }
            (_, (twin, true)) => self.twins[twin].handle_datagram(now, from, bytes),
            _ => self.twins.iter_mut().for_each(|twin| twin.handle_datagram(now, from, bytes)),
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        let due = self.twins.iter_mut().filter(|twin| twin.poll_timeout() <= now);
        due.for_each(|twin| twin.handle_timeout(now));
    }

    fn handle_synced(&mut self, now: Time, through: LogIndex) {
        self.now = now;
        self.twins[0].handle_synced(now, through);
    }

    fn handle_read(&mut self, now: Time, ticket: Ticket, records: Vec<Record>) {
        self.now = now;
        self.twins[0].handle_read(now, ticket, records);
    }

    fn leave(&mut self, now: Time) {
        self.now = now;
        self.twins[0].leave(now);
    }

    fn jump_clock(&mut self, now: Time, jump: ClockJump) {
        self.now = now;
        self.twins[0].jump_clock(now, jump);
    }

    fn poll_output(&mut self) -> Option<Output> {
        for twin in 0..2 {
            while let Some(output) = self.twins[twin].poll_output() {
                if let Some(output) = self.let_out(twin, output) {
                    return Some(output);
                }
            }
        }
        None
    }

    fn poll_timeout(&self) -> Time {
        self.twins[0].poll_timeout().min(self.twins[1].poll_timeout())
    }

    fn status(&self, now: Time) -> Status {
        self.twins[0].status(now)
    }

    fn peer(&self) -> Option<&Peer> {
        Some(&self.twins[0])
    }

    fn deeds(&self) -> BTreeMap<String, u64> {
        [(counter(Cheat::Twins), self.deeds)].into()
    }
}
