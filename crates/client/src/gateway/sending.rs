//! Spending a gateway's budget: new rounds first, and then objects and old rounds, in equal turns.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::params::{PACKET_OVERHEAD_BYTES, WINDOW};
use murmuration_chain::types::{MAX_DATAGRAM_BYTES, Round};

use super::store::{Entry, Name};
use super::{Gateway, Guest, Output};
use crate::ConnectionId;
use crate::wire::{Reply, WINDOW_BYTES, frame};

const MAX_READS: usize = 2;
/// A turn ends once it has sent this much.
const TURN_BYTES: u64 = 16 << 10;
/// How soon it looks again, when a budget is spent.
const PACE: Duration = Duration::from_millis(5);

/// What so many bytes take with the transport's headers.
pub(super) fn on_the_line(bytes: usize) -> usize {
    bytes + bytes * PACKET_OVERHEAD_BYTES / MAX_DATAGRAM_BYTES
}

impl Guest {
    /// What it should be sent next, if it can take any more.
    fn wish(&self, head: Round) -> Option<Name> {
        let round = self.next.filter(|&it| it <= head).map(Name::Round);
        let wish = self.fetches.front().copied().map(Name::Object).or(round);
        wish.filter(|_| self.sent - self.acked < WINDOW_BYTES)
    }

    fn keeps_up(&self, head: Round) -> bool {
        matches!(self.wish(head), Some(Name::Round(it)) if it > self.newest && head.since(it) < WINDOW)
    }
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

    pub(super) fn send_to_all(&mut self, bytes: &Bytes) {
        let known = self.guests.iter().filter(|(_, it)| it.player.is_some());
        Vec::from_iter(known.map(|(&id, _)| id))
            .into_iter()
            .for_each(|id| self.send(id, bytes.clone()));
    }

    /// Gives a guest a place in the queue, if it waits for anything.
    pub(super) fn enqueue(&mut self, id: ConnectionId) {
        let (head, guest) = (self.head, self.guest(id));
        if guest.wish(head).is_some() && !std::mem::replace(&mut guest.is_queued, true) {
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
        let mut due = Vec::from_iter(followers.filter(|it| it.0 <= self.head));
        due.sort_unstable();
        for (_, id) in due {
            while self.guests[&id].keeps_up(self.head) {
                if !self.uplink.has_tokens(self.now) {
                    self.has_news = true;
                    return;
                } else if !self.take_turn(id) {
                    break;
                }
            }
            self.enqueue(id);
        }
    }

    /// Sends a guest some of what it waits for. Returns false if none of that has been read yet.
    fn take_turn(&mut self, id: ConnectionId) -> bool {
        let start = self.guest(id).sent;
        while let Some(guest) = self.guests.get_mut(&id).filter(|it| it.sent < start + TURN_BYTES)
            && let Some(name) = guest.wish(self.head)
        {
            let bytes = match (name, self.store.get(name)) {
                (_, None) => {
                    // Reading now would let it go before those who have waited for the disk.
                    let has_sent = guest.sent > start;
                    if !has_sent {
                        self.start_reading(name);
                    }
                    return has_sent;
                }
                (Name::Round(round), Some(Entry::Round(it))) => {
                    (guest.next, guest.newest) = (Some(round + 1), guest.newest.max(round));
                    let is_sequel = std::mem::replace(&mut guest.has_proof, true);
                    if is_sequel { it.sequel.clone() } else { it.frame.clone() }
                }
                (Name::Round(round), Some(_)) => {
                    guest.next = None;
                    frame(&Reply::Lacks(round))
                }
                (Name::Object(object), Some(entry)) => {
                    guest.fetches.pop_front();
                    match entry {
                        Entry::Object(it) => it.clone(),
                        _ => frame(&Reply::Object(object, None)),
                    }
                }
            };
            self.send(id, bytes);
        }
        true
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
