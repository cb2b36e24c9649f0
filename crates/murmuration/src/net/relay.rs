//! What a relay and its clients say, and how much a relay carries.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration_chain::types::Time;
use murmuration_chain::types::bucket::{Bucket, Buckets};
use serde::{Deserialize, Serialize};

use crate::net::path::Tag;

/// The longest burst that the budget allows, and the shortest time between two answers to one client.
const BURST: Duration = Duration::from_millis(250);
/// The most of the budget for what one host sends or is sent, and for what it sends to
/// any one other. Keys cost nothing, so hosts are counted. The second is less than the first, so a host
/// can neither fill another's share nor have it filled with answers.
const HOST_SHARE: f64 = 3.0 / 8.0;
const PAIR_SHARE: f64 = 1.0 / 4.0;

/// One datagram on the link between a relay and a client.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    /// From a client, to keep its router open. The relay sends it back.
    KeepAlive,
    /// A knock or a QUIC packet. On the way in it names the client that it is for, and on the way out the
    /// client that it is from.
    Envelope([u8; 8], &'a [u8]),
}

impl<'a> Message<'a> {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("messages always encode").into()
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Keeps relaying within the uplink that its owner offered.
pub struct Budget {
    start: Instant,
    offered: Bucket,
    /// What the line has room for. Hosts' shares do not shrink with it, or a slow line's would not hold a handshake.
    line: Bucket,
    senders: Buckets<IpAddr>,
    receivers: Buckets<IpAddr>,
    pairs: Buckets<(IpAddr, IpAddr)>,
    /// Answers to keep-alives: their bytes for each host, and their number for each client.
    answered_hosts: Buckets<IpAddr>,
    answered_clients: Buckets<Tag>,
}

impl Budget {
    pub fn new(now: Instant, bytes_per_s: u64) -> Self {
        let per_s = bytes_per_s as f64;
        let share = || Buckets::new(HOST_SHARE * per_s, BURST);
        Self {
            start: now,
            offered: Bucket::new(per_s, BURST),
            line: Bucket::new(per_s, BURST),
            senders: share(),
            receivers: share(),
            pairs: Buckets::new(PAIR_SHARE * per_s, BURST),
            answered_hosts: share(),
            answered_clients: Buckets::new(1.0 / BURST.as_secs_f64(), BURST),
        }
    }

    /// Keeps within what the line has room for, too.
    pub fn fit(&mut self, bytes_per_s: u64) {
        self.line.per_s = bytes_per_s as f64;
    }

    /// Whether the keep-alive of a client at `host` may be answered. Answers may run into debt by one
    /// burst, so that a full relay does not seem dead.
    pub fn answer(&mut self, now: Instant, (client, host): (Tag, IpAddr), bytes: usize) -> bool {
        let now = self.time(now);
        let (answers, own) =
            (self.answered_clients.of(now, client), self.answered_hosts.of(now, host));
        let room = (self.offered.refill(now) + self.offered.size()).min(own.tokens(now));
        let fits = answers.tokens(now) >= 1.0 && bytes as f64 <= room;
        if fits {
            answers.spend(1);
            self.line.refill(now);
            [own, &mut self.offered, &mut self.line].into_iter().for_each(|it| it.spend(bytes));
            self.line.cap_debt(Duration::ZERO);
        }
        fits
    }

    /// Whether a packet may be carried from one host to another. It is charged only if so.
    pub fn spend(&mut self, now: Instant, (from, to): (IpAddr, IpAddr), bytes: usize) -> bool {
        let now = self.time(now);
        let mut buckets = [
            &mut self.offered,
            &mut self.line,
            self.senders.of(now, from),
            self.receivers.of(now, to),
            self.pairs.of(now, (from, to)),
        ];
        // The packet's size does not matter, or small ones would starve large ones.
        let fits = buckets.iter_mut().all(|it| it.has_tokens(now));
        if fits {
            buckets.into_iter().for_each(|it| it.spend(bytes));
        }
        fits
    }

    fn time(&self, now: Instant) -> Time {
        Time(0) + (now - self.start)
    }
}
