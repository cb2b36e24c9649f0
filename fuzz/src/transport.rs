//! UDP packets at a relay and its two clients: a stranger's, and a member's, edited in flight.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use murmuration::lab::{self, Router};
use murmuration::{Contact, Options, PeerId, World};
use murmuration_core::Identity;

use crate::edit::{Blob, Edit, steps};

const HOSTS: u8 = 3;

#[derive(Arbitrary)]
enum Step<'a> {
    WaitMs(u16),
    /// A datagram from one host to another, which is reached directly or only through the relay.
    Send(u8, u8, bool, Blob<'a>),
    /// Any bytes from a host, on its authenticated link to the relay.
    TellRelay(u8, Blob<'a>),
    /// A packet from a stranger, padded to the size of a first packet or not.
    Stranger(u8, Blob<'a>, bool),
    /// An earlier packet again, from its sender or from elsewhere.
    Replay(u8, bool, Option<Edit<'a>>),
    Restart(u8),
}

struct Network {
    now: Instant,
    routers: Vec<Router>,
    overheard: Vec<(u8, u8, Vec<u8>)>,
}

pub fn packets(input: &[u8]) {
    let now = Instant::now();
    let routers = (0..HOSTS).map(|host| boot(now, host)).collect();
    let mut network = Network { now, routers, overheard: Vec::new() };
    for step in steps(input, 24) {
        network.take(step);
        network.settle();
    }
}

/// Host 0 is the relay. Beyond `HOSTS`, nobody listens.
fn address(host: u8) -> SocketAddr {
    ([127, 0, 0, 1], 7000 + u16::from(host)).into()
}

fn boot(now: Instant, host: u8) -> Router {
    let mut options = Options::new(lab::world_file(World::new(PeerId([1; 32])), [2; 32]), "");
    options.relay_bytes_per_s = (host == 0).then_some(1 << 20);
    Router::new(now, &options, [host; 32], address(host), None)
}

impl Network {
    fn router(&mut self, host: u8) -> &mut Router {
        &mut self.routers[usize::from(host % HOSTS)]
    }

    fn take(&mut self, step: Step) {
        let now = self.now;
        match step {
            Step::WaitMs(ms) => self.now += Duration::from_millis(ms.into()),
            Step::Send(from, to, directly, Blob(datagram)) => {
                let id = Identity::from_secret([to % HOSTS; 32]).id();
                let addr = address(if directly { to % HOSTS } else { HOSTS });
                let route = Contact { id, addr, relay: Some(address(0)) };
                self.router(from).send(now, id, Some(route), datagram.to_vec().into());
            }
            Step::TellRelay(from, Blob(bytes)) => {
                self.router(from).send_to_relay(now, address(0), bytes.to_vec().into());
            }
            Step::Stranger(to, Blob(packet), padded) => {
                let packet = [packet, &[0; 1200][..usize::from(padded) * 1200]].concat();
                self.router(to).receive(now, now, address(HOSTS), None, &packet);
            }
            Step::Replay(which, from_elsewhere, edit) => {
                let which = usize::from(which) % self.overheard.len().max(1);
                let Some((from, to, mut packet)) = self.overheard.get(which).cloned() else {
                    return;
                };
                if let Some(edit) = edit {
                    edit.apply(&mut packet);
                }
                let from = address(if from_elsewhere { HOSTS } else { from });
                self.router(to).receive(now, now, from, None, &packet);
            }
            Step::Restart(host) => *self.router(host) = boot(now, host % HOSTS),
        }
    }

    /// Gives the hosts enough round trips for a handshake inside a handshake.
    fn settle(&mut self) {
        for from in (0..HOSTS).cycle().take(6 * usize::from(HOSTS)) {
            self.now += Duration::from_millis(1);
            let now = self.now;
            if self.router(from).poll_timeout() <= now {
                self.router(from).handle_timeout(now);
            }
            while self.router(from).poll_incoming().is_some() {}
            while let Some((to, _, packet)) = self.router(from).poll_packet(now) {
                if let Some(to) = (0..HOSTS).find(|&host| address(host) == to) {
                    self.router(to).receive(now, now, address(from), None, &packet);
                    self.overheard.push((from, to, packet.to_vec()));
                }
            }
        }
    }
}
