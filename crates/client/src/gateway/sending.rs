//! Spending a gateway's budget: new rounds first, and then objects and old rounds, in equal turns.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::params::PACKET_OVERHEAD_BYTES;
use murmuration_chain::types::MAX_DATAGRAM_BYTES;

use super::store::Name;
use super::{Gateway, Guest, Output};
use crate::ConnectionId;

const MAX_READS: usize = 2;
/// A turn ends once it has sent this much, or dealt with so many rounds.
const TURN_BYTES: u64 = 16 << 10;
const TURN_STEPS: usize = 256;
/// What it charges for a round that has nothing for a client, so that no work is free.
const SKIPPED_ROUND_BYTES: usize = 4;
/// How soon it looks again, when a budget is spent.
const PACE: Duration = Duration::from_millis(5);

/// What so many bytes take with the transport's headers.
pub(super) fn on_the_line(bytes: usize) -> usize {
    bytes + bytes * PACKET_OVERHEAD_BYTES / MAX_DATAGRAM_BYTES
}

impl Gateway {
    pub(super) fn send(&mut self, id: ConnectionId, bytes: Bytes) {
        let shares_packet = matches!(self.outputs.back(), Some(&Output::Send(to, _)) if to == id);
        self.uplink.spend(
            on_the_line(bytes.len()) + if shares_packet { 0 } else { PACKET_OVERHEAD_BYTES },
        );
        self.stats.bytes_sent += bytes.len() as u64;
        self.guest(id).sent += bytes.len() as u64;
        self.outputs.push_back(Output::Send(id, bytes));
    }

    /// Gives a guest a place in the queue, if it waits for anything.
    pub(super) fn enqueue(&mut self, id: ConnectionId) {
        let guest = self.guests.get_mut(&id).expect("the caller has found it");
        if guest.waits(&self.heads) && !std::mem::replace(&mut guest.is_queued, true) {
            self.queue.push_back(id);
            self.send_at = self.send_at.or(Some(self.now));
        }
    }

    pub(super) fn send_what_is_due(&mut self) {
        if self.has_news {
            self.send_news();
        }
        let mut waiting = Vec::new();
        while self.uplink.has_tokens(self.now)
            && let Some(id) = self.queue.pop_front()
        {
            if self.take_turn(id) {
                self.guest(id).is_queued = false;
                self.enqueue(id);
            } else {
                waiting.push(id);
            }
        }
        waiting.into_iter().rev().for_each(|id| self.queue.push_front(id));
        let is_spent = !self.uplink.has_tokens(self.now) || !self.disk.has_tokens(self.now);
        let has_work = self.has_news || (is_spent && !self.queue.is_empty());
        self.send_at = has_work.then_some(self.now + PACE);
    }

    fn send_news(&mut self) {
        self.has_news = false;
        let followers = self.guests.iter().filter_map(|(&id, it)| Some((it.next?, id)));
        let mut due = Vec::from_iter(followers);
        due.sort_unstable();
        for (_, id) in due {
            while self.guests[&id].keeps_up(&self.heads) {
                if !self.uplink.has_tokens(self.now) {
                    self.has_news = true;
                    return;
                } else if !self.take_turn(id) {
                    break;
                }
            }
            self.send_signed_head(id);
            self.enqueue(id);
        }
    }

    /// Sends a guest some of what it waits for. Returns false if none of that has been read yet.
    fn take_turn(&mut self, id: ConnectionId) -> bool {
        let start = self.guest(id).sent;
        for step in 0..TURN_STEPS {
            let guest = self.guests.get_mut(&id).expect("the caller has found it");
            let Some(name) = guest.wish(&self.heads).filter(|_| guest.sent < start + TURN_BYTES)
            else {
                break;
            };
            let Some(entry) = self.store.get(name) else {
                // Reading now would let it go before those who have waited for the disk.
                if step > 0 {
                    break;
                }
                self.start_reading(name);
                return false;
            };
            let (is_news, bytes) = (guest.keeps_up(&self.heads), guest.serve(name, entry));
            guest.count_news(bytes.as_ref().filter(|_| is_news).map_or(0, |it| it.len()));
            match bytes {
                Some(bytes) => self.send(id, bytes),
                None => self.uplink.spend(SKIPPED_ROUND_BYTES),
            }
        }
        self.send_signed_head(id);
        true
    }

    fn send_signed_head(&mut self, id: ConnectionId) {
        let guest = self.guests.get_mut(&id).expect("the caller has found it");
        if let Some(bytes) = guest.take_signed_head(&self.heads) {
            guest.count_news(bytes.len());
            guest.news_bytes += PACKET_OVERHEAD_BYTES;
            self.send(id, bytes);
        }
    }

    /// Sends something to each guest that has said hello.
    pub(super) fn send_to_all(&mut self, bytes: impl Fn(&Self, &Guest) -> Bytes) {
        let known = self.guests.iter().filter(|(_, it)| it.player.is_some());
        let all = Vec::from_iter(known.map(|(&id, it)| (id, bytes(self, it))));
        all.into_iter().for_each(|(id, bytes)| self.send(id, bytes));
    }

    fn start_reading(&mut self, name: Name) {
        if self.reading.len() < MAX_READS
            && self.reading.iter().all(|it| it.want() != name.want())
            && self.disk.has_tokens(self.now)
        {
            self.reading.push(name);
            self.outputs.push_back(Output::Find(name.want()));
        }
    }
}
