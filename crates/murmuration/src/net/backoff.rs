//! How often a peer may knock at an address that does not answer.
//!
//! Any member can name any address, so this is what keeps a world from being aimed at a third
//! party. Unanswered knocks are counted for each pair of a host and a key, so that changing the
//! port gains nothing, and for each host, so that changing the key gains nothing either.
//!
//! The simulator uses this too, so it has no clock and its behaviour depends on no hash order.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::time::{Duration, Instant};

/// The pause after a first unanswered knock, which is about the longest round trip.
const FIRST_PAUSE_S: f64 = 0.3;
/// Each pause is this much longer than the last: 12 knocks in the first minute, and 22 in an hour.
const GROWTH: f64 = 1.5;
/// A contact that the player gave may simply not have started yet, so its pauses grow this many
/// times more slowly.
const GIVEN_PATIENCE: u32 = 8;
/// A host that has never answered gets this many knocks at once, and then as many as
/// [`HOST_PATIENCE`] keys would. So one member that names a host cannot use up its allowance.
const HOST_BURST: u32 = 8;
const HOST_PATIENCE: u32 = 3;
/// The pause at an address where the same key has answered before. It sets how soon a cut link heals.
const STEADY_PAUSE: Duration = Duration::from_millis(500);
/// An answer may show that the network is back, and then ends every pause. That happens once in a run for each of these,
/// if the pauses at the address that answers had grown so often: not at all, and for about 25 s and a minute.
const FRESH_STARTS: [u32; 3] = [0, 10, 12];
/// At least this many of the most recently used records are kept, and at most twice as many.
const RECORDS: usize = 8192;

/// Where a knock goes and whom it is for, at the three grains that are counted.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    host: u64,
    key_at_host: u64,
    key_at_port: u64,
    is_given: bool,
}

impl Target {
    fn patience(self) -> u32 {
        if self.is_given { GIVEN_PATIENCE } else { 1 }
    }
}

#[derive(Clone, Copy, Default)]
struct Record {
    next_knock: Option<Instant>,
    /// When a host's last knock was due, which may be after it was sent.
    borrowed: Option<Instant>,
    unanswered: u32,
    has_answered: bool,
}

impl Record {
    fn is_due(self, now: Instant) -> bool {
        self.next_knock.is_none_or(|next| next <= now)
    }

    fn after_knock(self, now: Instant, burst: u32, patience: u32) -> Self {
        let pause_s = self.unanswered.checked_sub(burst).map_or(0.0, |beyond_burst| {
            // Repeated multiplication gives the same result on every platform, and 48 steps are years.
            (0..(beyond_burst / patience).min(48)).fold(FIRST_PAUSE_S, |pause, _| pause * GROWTH)
        });
        let next_knock = Some(now + Duration::from_secs_f64(pause_s));
        Self { next_knock, unanswered: self.unanswered.saturating_add(1), ..self }
    }
}

/// One peer's record of where it has knocked.
#[derive(Default)]
pub struct Backoff<Hasher> {
    hasher: Hasher,
    recent: HashMap<u64, Record>,
    older: HashMap<u64, Record>,
    fresh_starts: usize,
}

impl<Hasher: BuildHasher> Backoff<Hasher> {
    /// Names a `key` at a `port` of a `host`. `is_given` says that the player named that address.
    pub fn target(&self, host: impl Hash, port: u16, key: impl Hash, is_given: bool) -> Target {
        let host = self.hasher.hash_one(host);
        let key_at_host = self.hasher.hash_one((host, key));
        let key_at_port = self.hasher.hash_one((key_at_host, port));
        // Knocks at a port that the key has left must not use up those of the port that was given.
        let key_at_host = if is_given { self.hasher.hash_one(key_at_port) } else { key_at_host };
        Target { host, key_at_host, key_at_port, is_given }
    }

    /// Whether a knock may be sent now. If so, it is counted.
    pub fn allows(&mut self, now: Instant, target: Target) -> bool {
        let exact = self.get(target.key_at_port);
        if exact.has_answered {
            let is_due = exact.is_due(now);
            if is_due {
                let next_knock = Some(now + STEADY_PAUSE);
                self.put(target.key_at_port, Record { next_knock, ..exact });
            }
            return is_due;
        }
        let (key, host) = (self.get(target.key_at_host), self.get(target.host));
        let host_counts = !host.has_answered && !target.is_given;
        // A key's first knock may take the host's next turn early, so keys that had theirs cannot keep it out.
        let may_borrow = key.unanswered == 0 && host.borrowed.is_none_or(|turn| turn <= now);
        if !key.is_due(now) || (host_counts && !host.is_due(now) && !may_borrow) {
            return false;
        }
        self.put(target.key_at_host, key.after_knock(now, 0, target.patience()));
        if host_counts {
            let turn = host.next_knock.map_or(now, |next| next.max(now));
            let host = Record { borrowed: Some(turn), ..host };
            self.put(target.host, host.after_knock(turn, HOST_BURST, HOST_PATIENCE));
        }
        true
    }

    /// Notes that the holder of the key has proved to be there.
    pub fn answered(&mut self, target: Target) {
        let growths = self.get(target.key_at_host).unanswered / target.patience();
        if FRESH_STARTS.get(self.fresh_starts).is_some_and(|&least| growths >= least) {
            if self.fresh_starts == 0 {
                (self.recent, self.older) = Default::default();
            }
            self.fresh_starts += 1;
            for record in self.recent.values_mut().chain(self.older.values_mut()) {
                (record.next_knock, record.unanswered) = (None, 0);
            }
        }
        let answered = Record { has_answered: true, ..Record::default() };
        self.put(target.host, answered);
        self.put(target.key_at_port, answered);
        self.recent.remove(&target.key_at_host);
        self.older.remove(&target.key_at_host);
    }

    /// Ends every pause. This allows no more knocks than a restart would, so only the peer's operator may cause it.
    pub fn start_over(&mut self, now: Instant) {
        for record in self.recent.values_mut().chain(self.older.values_mut()) {
            let (borrowed, has_answered) = (record.borrowed.and(Some(now)), record.has_answered);
            *record = Record { borrowed, has_answered, ..Record::default() };
        }
    }

    /// Whether a host has been knocked at, or has had a connection.
    pub fn has_met(&mut self, host: impl Hash) -> bool {
        let record = self.get(self.hasher.hash_one(host));
        record.has_answered || record.borrowed.is_some()
    }

    fn get(&mut self, name: u64) -> Record {
        if let Some(record) = self.older.remove(&name) {
            self.put(name, record);
        }
        self.recent.get(&name).copied().unwrap_or_default()
    }

    fn put(&mut self, name: u64, record: Record) {
        self.older.remove(&name);
        if self.recent.len() >= RECORDS {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(name, record);
    }
}

#[cfg(test)]
mod tests {
    use std::hash::RandomState;

    use super::*;

    /// A peer knocks at two members in vain for five minutes, and the first then answers. Says whether it may
    /// knock at the second within a second.
    fn is_quick_after_an_outage(has_a_local_link: bool) -> bool {
        let (mut backoff, start) = (Backoff::<RandomState>::default(), Instant::now());
        let [local, first, second] = [0, 1, 2].map(|it| backoff.target(it, 1, it, false));
        if has_a_local_link {
            backoff.answered(local);
        }
        for now in (0..300).map(|it| start + Duration::from_secs(it)) {
            [first, second].into_iter().for_each(|it| _ = backoff.allows(now, it));
        }
        backoff.answered(first);
        backoff.allows(start + Duration::from_secs(301), second)
    }

    #[test]
    fn a_peer_that_started_in_an_outage_knocks_everywhere_again_at_its_first_answer() {
        assert!(is_quick_after_an_outage(false));
    }

    #[test]
    fn so_does_one_that_had_a_link_on_its_own_network_during_the_outage() {
        assert!(is_quick_after_an_outage(true), "it waits");
    }

    #[test]
    #[should_panic(expected = "it waits")]
    fn known_issue_its_first_knock_after_the_outage_comes_within_half_a_minute() {
        let (mut backoff, start) = (Backoff::<RandomState>::default(), Instant::now());
        let member = backoff.target(0, 1, 0, false);
        let knocks = (0..330).filter(|&it| backoff.allows(start + Duration::from_secs(it), member));
        assert!(knocks.max() >= Some(300), "it waits");
    }

    #[test]
    fn members_that_answer_late_get_a_third_party_no_more_knocks_than_three_restarts_would() {
        let (mut backoff, start) = (Backoff::<RandomState>::default(), Instant::now());
        let (victim, mut knocks) = (backoff.target("victim", 1, 0, false), 0);
        for second in 0..3600 {
            let (now, liar) = (start + Duration::from_secs(second), second / 120);
            let liar = backoff.target(liar, 1, liar, false);
            backoff.allows(now, liar);
            if second % 120 == 119 {
                backoff.answered(liar);
            }
            knocks += u32::from(backoff.allows(now, victim));
        }
        assert!(knocks <= 4 * 22, "{knocks}");
    }
}
