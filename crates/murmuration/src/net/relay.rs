//! What a relay and its clients say, and how much a relay carries.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::net::path::Tag;

/// The budget is handed out this often, which is also the longest burst that it allows.
const PERIOD: Duration = Duration::from_millis(250);
/// The most of the budget, in sixteenths, for what one host sends or is sent, and for what it sends to
/// any one other. Keys cost nothing, so hosts are counted. The second is less than the first, so a host
/// can neither fill another's share nor have it filled with answers.
const HOST_SHARE: u64 = 6;
const PAIR_SHARE: u64 = 4;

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

/// A sender and a receiver. `None` stands for any.
type Account = (Option<IpAddr>, Option<IpAddr>);

/// Keeps relaying within the uplink that its owner offered.
pub struct Budget {
    bytes_per_period: u64,
    /// What the line has room for. Hosts' shares do not shrink with it, or a slow line's would not hold a handshake.
    room_per_period: u64,
    period_start: Instant,
    spent: u64,
    spent_by: HashMap<Account, u64>,
    answered: HashSet<Tag>,
}

fn per_period(bytes_per_s: u64) -> u64 {
    (bytes_per_s as f64 * PERIOD.as_secs_f64()) as u64
}

impl Budget {
    pub fn new(now: Instant, bytes_per_s: u64) -> Self {
        Self {
            bytes_per_period: per_period(bytes_per_s),
            room_per_period: u64::MAX,
            period_start: now,
            spent: 0,
            spent_by: HashMap::new(),
            answered: HashSet::new(),
        }
    }

    /// Keeps within what the line has room for, too.
    pub fn fit(&mut self, bytes_per_s: u64) {
        self.room_per_period = per_period(bytes_per_s);
    }

    fn renew(&mut self, now: Instant) {
        if now - self.period_start >= PERIOD {
            self.period_start = now;
            self.spent = self.spent.saturating_sub(self.bytes_per_period);
            self.spent_by.clear();
            self.answered.clear();
        }
    }

    /// Whether the keep-alive of a client at `host` may be answered. One in each period may borrow from
    /// the next period, so that a full relay does not seem dead.
    pub fn answer(&mut self, now: Instant, (client, host): (Tag, IpAddr), bytes: u64) -> bool {
        self.renew(now);
        let accounts = [((Some(host), Some(host)), HOST_SHARE)];
        self.answered.insert(client) && self.charge(&accounts, 2 * self.bytes_per_period, bytes)
    }

    /// Whether a packet may be carried from one host to another.
    pub fn spend(&mut self, now: Instant, (from, to): (IpAddr, IpAddr), bytes: u64) -> bool {
        self.renew(now);
        let (from, to) = (Some(from), Some(to));
        let accounts =
            [((from, None), HOST_SHARE), ((None, to), HOST_SHARE), ((from, to), PAIR_SHARE)];
        self.charge(&accounts, self.bytes_per_period.min(self.room_per_period), bytes)
    }

    /// Charges all the accounts, if the bytes fit the share of each and leave the total within `most`.
    fn charge(&mut self, accounts: &[(Account, u64)], most: u64, bytes: u64) -> bool {
        let has_room = |(account, share): &(Account, u64)| {
            self.spent_by.get(account).unwrap_or(&0) + bytes <= self.bytes_per_period * share / 16
        };
        let fits = self.spent + bytes <= most && accounts.iter().all(has_room);
        if fits {
            self.spent += bytes;
            accounts.iter().for_each(|it| *self.spent_by.entry(it.0).or_default() += bytes);
        }
        fits
    }
}
