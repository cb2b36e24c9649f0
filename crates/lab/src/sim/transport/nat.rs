//! A home router, as Linux's is: it lets a packet in only from an address and port that it has
//! lately sent one to (RFC 4787's address- and port-dependent filtering).

use rustc_hash::FxHashMap;

use crate::schedule::{Micros, PeerIx};
use crate::sim::mail::Endpoint;

/// A router with random ports hands them out in turn from here. Nobody guesses them.
const FIRST_RANDOM_PORT: u16 = 1 << 15;
/// Stands for an address on a home's own network, which no packet from outside reaches.
pub const PRIVATE_PORT: u16 = u16::MAX;

/// One router's mappings.
pub struct Nat {
    /// The next port to hand out, unless it keeps the machine's own.
    next_port: Option<u16>,
    /// A mapping is forgotten when no packet has used it for this long.
    lifetime_us: Micros,
    /// For each far end: the port that it sees, and when the mapping expires.
    mappings: FxHashMap<(PeerIx, u16), (u16, Micros)>,
}

impl Nat {
    pub fn new(random_ports: bool, lifetime_us: Micros) -> Self {
        let next_port = random_ports.then_some(FIRST_RANDOM_PORT);
        Self { next_port, lifetime_us, mappings: FxHashMap::default() }
    }

    /// Passes a packet out from `own_port`, and returns the port that it seems to come from.
    pub fn pass_out(&mut self, now: Micros, own_port: u16, to: Endpoint) -> u16 {
        let (port, expires) = self.mappings.entry((to.peer, to.port)).or_default();
        if *expires <= now {
            *port = self.next_port.unwrap_or(own_port);
            let following =
                |port| if port + 1 < PRIVATE_PORT { port + 1 } else { FIRST_RANDOM_PORT };
            self.next_port = self.next_port.map(following);
        }
        *expires = now + self.lifetime_us;
        *port
    }

    /// Whether a packet for the outside port `to_port` is let in.
    pub fn pass_in(&mut self, now: Micros, from: Endpoint, to_port: u16) -> bool {
        let mapping = self.mappings.get_mut(&(from.peer, from.port));
        let mapping = mapping.filter(|(port, expires)| *port == to_port && now < *expires);
        mapping.map(|(_, expires)| *expires = now + self.lifetime_us).is_some()
    }

    /// Forgets the mappings that have expired by `now`.
    pub fn expire(&mut self, now: Micros) {
        self.mappings.retain(|_, (_, expires)| now < *expires);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: Endpoint = Endpoint { peer: 1, port: 1, run: 0 };
    const BOB: Endpoint = Endpoint { peer: 2, port: 1, run: 0 };

    #[test]
    fn only_those_that_were_sent_to_get_in_and_only_at_the_port_that_they_saw() {
        for random_ports in [false, true] {
            let mut nat = Nat::new(random_ports, 30);
            let for_ann = nat.pass_out(0, 7, ANN);
            assert!(nat.pass_in(1, ANN, for_ann));
            assert!(!nat.pass_in(1, BOB, for_ann));
            assert!(!nat.pass_in(1, Endpoint { port: 2, ..ANN }, for_ann));
            assert_eq!(nat.pass_out(2, 7, BOB) == for_ann, !random_ports);
            assert_eq!(nat.pass_in(3, BOB, for_ann), !random_ports);
        }
    }

    #[test]
    fn a_mapping_lasts_while_it_is_used_and_then_expires() {
        let mut nat = Nat::new(true, 30);
        let port = nat.pass_out(0, 7, ANN);
        assert!(nat.pass_in(29, ANN, port));
        assert_eq!(nat.pass_out(58, 7, ANN), port);
        assert!(!nat.pass_in(88, ANN, port));
        assert_ne!(nat.pass_out(89, 7, ANN), port);
    }
}
