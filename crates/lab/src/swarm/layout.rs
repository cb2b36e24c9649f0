//! Which machine runs each peer, and where the peer listens.
//!
//! All of it follows from the schedule and the list of hosts, so machines need not tell each other.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, ensure};
use murmuration_core::{Contact, Identity, PeerId};

use super::{Shaping, namespace};
use crate::history::Runner;
use crate::schedule::{PeerIx, Schedule};

/// Ports stay below this, clear of the range from which the kernel picks its own.
const PORT_LIMIT: u16 = 16_384;

/// The machines of a run, and the present address of every peer.
#[derive(Clone, Debug)]
pub struct Layout {
    hosts: Vec<IpAddr>,
    machine: u32,
    first_port: u16,
    shaping: Shaping,
    /// Each peer's machine.
    placement: Vec<u32>,
    ids: Vec<PeerId>,
    ports: Vec<u16>,
    /// The last port that each machine has handed out.
    last_ports: Vec<u16>,
}

impl Layout {
    /// Deals the peers out to the `hosts`, of which the `runner` is one.
    pub fn new(
        schedule: &Schedule,
        runner: &Runner,
        hosts: Vec<IpAddr>,
        first_port: u16,
        shaping: Shaping,
    ) -> anyhow::Result<Self> {
        let (machine, placement) = (runner.machine, runner.placement(schedule)?);
        ensure!(machine < runner.machines, "--machine must be less than the number of hosts");
        let ids: Vec<_> =
            schedule.peers.iter().map(|plan| Identity::from_secret(plan.secret).id()).collect();
        let (ports, last_ports) = (vec![0; ids.len()], vec![first_port; hosts.len()]);
        let mut layout =
            Self { hosts, machine, first_port, shaping, placement, ids, ports, last_ports };
        (0..schedule.peers.len() as PeerIx).try_for_each(|peer| layout.move_peer(peer))?;
        Ok(layout)
    }

    /// This machine's index.
    pub fn machine(&self) -> u32 {
        self.machine
    }

    /// Every machine's real address.
    pub fn hosts(&self) -> &[IpAddr] {
        &self.hosts
    }

    /// Whether this machine runs the peer.
    pub fn is_local(&self, peer: PeerIx) -> bool {
        self.placement[peer as usize] == self.machine
    }

    /// The real address of the machine that runs the peer.
    pub fn host(&self, peer: PeerIx) -> IpAddr {
        self.hosts[self.placement[peer as usize] as usize]
    }

    /// The first peer of each machine that has any. That machine's clients are in its region.
    pub fn first_peers(&self) -> impl Iterator<Item = PeerIx> {
        let first = |machine| self.placement.iter().position(|&it| it == machine);
        (0..self.hosts.len() as u32).filter_map(first).map(|it| it as PeerIx)
    }

    /// Where the first machine tells the time.
    pub fn time_teller(&self) -> SocketAddr {
        SocketAddr::new(self.hosts[0], self.first_port)
    }

    /// Where this machine's router hears from the other machines, if there are any.
    pub fn tunnel(&self) -> Option<SocketAddr> {
        let host = self.hosts[self.machine as usize];
        (self.hosts.len() > 1).then(|| SocketAddr::new(host, self.first_port + 1))
    }

    /// How to reach the peer at present.
    pub fn contact(&self, peer: PeerIx) -> Contact {
        let ip = match self.shaping {
            Shaping::Scenario => namespace::address_of(peer).into(),
            Shaping::Outside => self.host(peer),
        };
        let addr = SocketAddr::new(ip, self.ports[peer as usize]);
        Contact { id: self.ids[peer as usize], addr, relay: None }
    }

    /// Gives the peer an address that was never used. Every machine must make the same moves.
    pub fn move_peer(&mut self, peer: PeerIx) -> anyhow::Result<()> {
        let last = &mut self.last_ports[self.placement[peer as usize] as usize];
        *last = last.checked_add(1).filter(|port| *port < PORT_LIMIT).with_context(|| {
            format!("the ports below {PORT_LIMIT} have run out; lower --first-port or add hosts")
        })?;
        self.ports[peer as usize] = *last;
        Ok(())
    }
}
