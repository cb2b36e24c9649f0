//! Putting one question to several peers, and asking the silent again.

use std::time::Duration;

use crate::net::Net;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// Long enough for a handshake and an answer from the other side of the world.
const ASK_AGAIN: Duration = Duration::from_millis(700);
/// How often a silent peer is asked.
const ASKS: u8 = 3;
/// Most questions need a dial, and a transport has room for only so many at once.
const BATCH: usize = 32;
const BATCH_GAP: Duration = Duration::from_millis(100);

pub(crate) struct Poll<T> {
    question: Message,
    asked: Vec<(Contact, Option<T>)>,
    /// Where the next batch begins, and when.
    next: usize,
    ask_at: Time,
    asks_left: u8,
}

impl<T> Poll<T> {
    pub fn new(question: Message, peers: impl Iterator<Item = Contact>) -> Self {
        let mut asked = Vec::from_iter(peers.map(|peer| (peer, None)));
        asked.sort_by_key(|(peer, _)| peer.id);
        asked.dedup_by_key(|(peer, _)| peer.id);
        Self { question, asked, next: 0, ask_at: Time(0), asks_left: ASKS }
    }

    fn place(&self, id: PeerId) -> Option<usize> {
        self.asked.binary_search_by_key(&id, |(peer, _)| peer.id).ok()
    }

    /// Takes an answer, if it is the first of a peer that was asked. Returns whether it was.
    pub fn on_answer(&mut self, from: PeerId, answer: T) -> bool {
        let unanswered = self.place(from).filter(|&place| self.asked[place].1.is_none());
        unanswered.map(|place| self.asked[place].1 = Some(answer)).is_some()
    }

    pub fn answer(&self, from: PeerId) -> Option<&T> {
        self.asked[self.place(from)?].1.as_ref()
    }

    /// Asks the silent, when that is due. Returns whether the poll is over.
    pub fn advance(&mut self, net: &mut Net) -> bool {
        let due = net.now >= self.ask_at;
        if self.silent() == 0 || (due && self.asks_left == 0) {
            return true;
        }
        if due {
            let rest = self.asked.iter().enumerate().skip(self.next);
            let mut silent = rest.filter(|(_, (_, answer))| answer.is_none());
            for (_, &(peer, _)) in silent.by_ref().take(BATCH) {
                net.ask(peer, self.question.clone());
            }
            (self.next, self.ask_at, self.asks_left) = match silent.next() {
                Some((next, _)) => (next, net.now + BATCH_GAP, self.asks_left),
                None => (0, net.now + ASK_AGAIN, self.asks_left - 1),
            };
        }
        false
    }

    /// Whether it asks everyone that another does.
    pub fn covers(&self, other: &Self) -> bool {
        other.asked.iter().all(|(peer, _)| self.place(peer.id).is_some())
    }

    pub fn silent(&self) -> usize {
        self.asked.len() - self.answers().count()
    }

    pub fn answers(&self) -> impl Iterator<Item = (Contact, &T)> {
        self.asked.iter().filter_map(|(peer, answer)| Some((*peer, answer.as_ref()?)))
    }
}
