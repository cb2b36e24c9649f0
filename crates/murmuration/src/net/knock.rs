//! The small exchange before every dial.
//!
//! QUIC's first packet is 1,200 bytes, and answering one costs a signature. So a dialler first
//! *knocks*, with proof that it has the invite, and dials only an address that answers. The answer
//! holds a *pass*, which is good for a few seconds and only from where the knock came. So a third
//! party never gets more than knocks, and a handshake always has a true source to be charged to.
//! All three packets have one size, so a forged source amplifies nothing.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use constant_time_eq::constant_time_eq;
use serde::{Deserialize, Serialize};

use super::credentials::{Code, Nonce, Purpose};
use crate::net::path::{Host, Path};
use crate::random;

/// The size of a knock, an answer or a refusal, without the IP and UDP headers.
pub const KNOCK_BYTES: usize = 56;
/// A pass outlasts the dial that it was given for.
const PASS_LIFE_S: u32 = 5;
/// A handshake takes about half a millisecond. In each second one host may start the first number
/// of them. Once the second number have started, only hosts that have had none may start one, up
/// to the third. So keeping an honest dialler out takes hundreds of hosts.
const HANDSHAKES_PER_HOST: u32 = 128;
const REPEATED_HANDSHAKES: u32 = 256;
const ALL_HANDSHAKES: u32 = 512;

/// The connection ID of a dial's first packet: when it was issued, a nonce, and a code.
pub type Pass = [u8; 16];

/// The first byte is the variant's number, and no QUIC packet of ours begins with one so small.
#[derive(Debug, Serialize, Deserialize)]
pub enum Greeting {
    /// Through a relay it also gives the sender's public IPv6 address, if that has one.
    Knock(Nonce, Code, Option<SocketAddr>),
    Answer {
        nonce: Nonce,
        code: Code,
        pass: Pass,
        /// Where the knock came from. Through a relay, it is the answerer's own IPv6 address.
        addr: Option<SocketAddr>,
    },
    /// The knock was for another world, version or key, or for a relay where there is none.
    Refusal(Nonce),
}

impl Greeting {
    pub fn encode(&self) -> Bytes {
        let mut bytes = vec![0; KNOCK_BYTES];
        postcard::to_slice(self, &mut bytes).expect("the longest greeting fits");
        bytes.into()
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        (packet.len() == KNOCK_BYTES).then(|| postcard::from_bytes(packet).ok())?
    }
}

/// Issues passes, checks them, and limits the handshakes that they start.
pub struct Passes {
    key: [u8; 32],
    start: Instant,
    /// The second that is being counted, and the handshakes started in it.
    second: u32,
    started: u32,
    started_by: HashMap<Host, u32>,
}

impl Passes {
    pub fn new(start: Instant) -> Self {
        Self { key: random(), start, second: 0, started: 0, started_by: HashMap::new() }
    }

    fn second(&self, now: Instant) -> u32 {
        (now - self.start).as_secs() as u32
    }

    pub fn issue(&self, now: Instant, knock: Nonce, path: Path, purpose: Purpose) -> Pass {
        let [a, b, c, d] = self.second(now).to_le_bytes();
        self.pass([a, b, c, d, knock[0], knock[1], knock[2], knock[3]], path, purpose)
    }

    fn pass(&self, head: [u8; 8], path: Path, purpose: Purpose) -> Pass {
        let mut hasher = KeyedHasher(blake3::Hasher::new_keyed(&self.key));
        (head, path, purpose).hash(&mut hasher);
        let code = hasher.finish().to_le_bytes();
        std::array::from_fn(|at| if at < 8 { head[at] } else { code[at - 8] })
    }

    /// Whether this peer lately issued the pass, for this path and purpose.
    pub fn is_good(&self, now: Instant, pass: &[u8], path: Path, purpose: Purpose) -> bool {
        pass.first_chunk::<8>().is_some_and(|&head @ [a, b, c, d, ..]| {
            self.second(now).wrapping_sub(u32::from_le_bytes([a, b, c, d])) <= PASS_LIFE_S
                && constant_time_eq(pass, &self.pass(head, path, purpose))
        })
    }

    /// Whether there is time for a handshake from `path`. If so, it is counted.
    pub fn has_time_for(&mut self, now: Instant, path: Path) -> bool {
        if self.second != self.second(now) {
            (self.second, self.started) = (self.second(now), 0);
            self.started_by.clear();
        }
        let own = self.started_by.get(&path.host()).copied().unwrap_or(0);
        // A relay can invent clients, so none of those counts as a new host.
        let is_new = own == 0 && matches!(path, Path::Direct(_));
        let limit = if is_new { ALL_HANDSHAKES } else { REPEATED_HANDSHAKES };
        let has_time = own < HANDSHAKES_PER_HOST && self.started < limit;
        if has_time {
            self.started += 1;
            self.started_by.insert(path.host(), own + 1);
        }
        has_time
    }
}

/// Feeds anything hashable to BLAKE3. A pass is checked only by the process that issued it, so the
/// bytes need not be the same on another platform.
struct KeyedHasher(blake3::Hasher);

impl Hasher for KeyedHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        let hash = self.0.finalize();
        u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}
