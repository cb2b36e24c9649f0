//! What the simulator drives: any protocol behind the core's calls.

use std::collections::BTreeMap;

use bytes::Bytes;
use murmuration_core::{
    ClockJump, Config, Founder, LedgerVersion, LogIndex, Output, Peer, PeerId, Record,
    RecoverError, Refused, Shared, Status, Ticket, Time, World,
};

use super::processor::reported_work_us;
use crate::schedule::{Micros, PeerIx};

/// Makes the nodes of one simulation.
pub trait Protocol: Sync {
    /// The logs of a world that already has these members.
    fn genesis(
        &self,
        version: LedgerVersion,
        world: &World,
        members: &[Founder],
        seed: [u8; 32],
    ) -> Vec<Vec<Record>>;

    /// Starts a node, as [`Peer::new`] does.
    fn start(&self, boot: Boot) -> Result<Box<dyn Node>, RecoverError>;
}

/// What a node starts from.
#[derive(Clone)]
pub struct Boot {
    /// Its index in the schedule.
    pub peer: PeerIx,
    /// Its settings.
    pub config: Config,
    /// The last version of the ledger that it knows.
    pub newest: LedgerVersion,
    /// The memo that the simulated peers share.
    pub shared: Shared,
    /// Its log, from the last checkpoint on.
    pub recovered: Vec<Record>,
    /// Its entropy.
    pub seed: [u8; 32],
    /// Its timer's reading.
    pub now: Time,
    /// The simulation's time, which only a cheater may use.
    pub at: Micros,
    /// Whether its log is the world's genesis, and it has never run before.
    pub is_first_run: bool,
}

impl Boot {
    /// Starts the shipped peer.
    pub fn into_peer(self) -> Result<Peer, RecoverError> {
        let mut peer = Peer::knowing(
            self.newest,
            self.config,
            self.shared,
            self.recovered,
            self.seed,
            self.now,
        )?;
        if self.is_first_run {
            peer.assume_first_run();
        }
        Ok(peer)
    }
}

/// One running peer. Each method means what it means on [`Peer`].
#[expect(missing_docs, reason = "the methods are documented on `Peer`")]
pub trait Node: Send {
    fn broadcast(
        &mut self,
        now: Time,
        payload: Bytes,
        key: Option<&[u8]>,
    ) -> Result<Ticket, Refused>;
    fn handle_datagram(&mut self, now: Time, from: PeerId, bytes: &[u8]);
    fn handle_timeout(&mut self, now: Time);
    fn handle_synced(&mut self, now: Time, through: LogIndex);
    fn handle_read(&mut self, now: Time, ticket: Ticket, records: Vec<Record>);
    fn leave(&mut self, now: Time);
    fn jump_clock(&mut self, now: Time, jump: ClockJump);
    fn poll_output(&mut self) -> Option<Output>;
    fn poll_timeout(&self) -> Time;
    fn status(&self, now: Time) -> Status;

    /// See [`Peer::publish_first`].
    fn publish_first(&mut self, _: Time) -> bool {
        false
    }

    /// The shipped peer inside it, if there is one.
    fn peer(&self) -> Option<&Peer> {
        None
    }

    /// The same, for the calls that only the shipped peer has: those for snapshots.
    fn peer_mut(&mut self) -> Option<&mut Peer> {
        None
    }

    /// The processor time that it has used since it started, as far as that is to be charged.
    fn work_us(&self) -> Micros {
        self.peer().map_or(0, reported_work_us)
    }

    /// How often it has cheated, in each way.
    fn deeds(&self) -> BTreeMap<String, u64> {
        BTreeMap::new()
    }
}

/// Implements [`Node`] for a type that has all its methods already.
macro_rules! forward_node {
    ($peer:ty $(, $more:item)*) => {
        impl Node for $peer {
            $($more)*
            fn broadcast(
                &mut self,
                now: Time,
                payload: Bytes,
                key: Option<&[u8]>,
            ) -> Result<Ticket, Refused> {
                self.broadcast(now, payload, key)
            }
            fn handle_datagram(&mut self, now: Time, from: PeerId, bytes: &[u8]) {
                self.handle_datagram(now, from, bytes);
            }
            fn handle_timeout(&mut self, now: Time) {
                self.handle_timeout(now);
            }
            fn handle_synced(&mut self, now: Time, through: LogIndex) {
                self.handle_synced(now, through);
            }
            fn handle_read(&mut self, now: Time, ticket: Ticket, records: Vec<Record>) {
                self.handle_read(now, ticket, records);
            }
            fn leave(&mut self, now: Time) {
                self.leave(now);
            }
            fn jump_clock(&mut self, now: Time, jump: ClockJump) {
                self.jump_clock(now, jump);
            }
            fn poll_output(&mut self) -> Option<Output> {
                self.poll_output()
            }
            fn poll_timeout(&self) -> Time {
                self.poll_timeout()
            }
            fn status(&self, now: Time) -> Status {
                self.status(now)
            }
        }
    };
}

forward_node!(
    Peer,
    fn publish_first(&mut self, now: Time) -> bool {
        self.publish_first(now)
    },
    fn peer(&self) -> Option<&Peer> {
        Some(self)
    },
    fn peer_mut(&mut self) -> Option<&mut Peer> {
        Some(self)
    }
);

/// The protocol that players run.
pub struct Shipped;

impl Protocol for Shipped {
    fn genesis(
        &self,
        version: LedgerVersion,
        world: &World,
        members: &[Founder],
        seed: [u8; 32],
    ) -> Vec<Vec<Record>> {
        Peer::genesis_in(version, world, members, seed)
    }

    fn start(&self, boot: Boot) -> Result<Box<dyn Node>, RecoverError> {
        Ok(Box::new(boot.into_peer()?))
    }
}
