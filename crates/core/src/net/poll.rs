//! Putting one question to several peers, and asking the silent again.

use std::time::Duration;

use crate::net::Net;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// Long enough for a handshake and an answer from the other side of the world.
const ASK_AGAIN: Duration = Duration::from_millis(700);
/// How often a silent peer is asked.
const ASKS: u8 = 3;

pub(crate) struct Poll<T> {
    question: Message,
    asked: Vec<(Contact, Option<T>)>,
    ask_at: Time,
    asks_left: u8,
}

impl<T> Poll<T> {
    pub fn new(question: Message, peers: impl Iterator<Item = Contact>) -> Self {
        let mut asked = Vec::from_iter(peers.map(|peer| (peer, None)));
        asked.sort_by_key(|(peer, _)| peer.id);
        asked.dedup_by_key(|(peer, _)| peer.id);
        Self { question, asked, ask_at: Time(0), asks_left: ASKS }
    }

    /// Takes an answer, if it is the first of a peer that was asked.
    pub fn on_answer(&mut self, from: PeerId, answer: T) {
        if let Some((_, known)) = self.asked.iter_mut().find(|(peer, _)| peer.id == from) {
            known.get_or_insert(answer);
        }
    }

    /// Asks the silent, when that is due. Returns whether the poll is over.
    pub fn advance(&mut self, net: &mut Net) -> bool {
        let due = net.now >= self.ask_at;
        if self.silent() == 0 || (due && self.asks_left == 0) {
            return true;
        }
        if due {
            (self.ask_at, self.asks_left) = (net.now + ASK_AGAIN, self.asks_left - 1);
            for &(peer, _) in self.asked.iter().filter(|(_, answer)| answer.is_none()) {
                net.ask(peer, self.question.clone());
            }
        }
        false
    }

    pub fn asked(&self) -> usize {
        self.asked.len()
    }

    pub fn silent(&self) -> usize {
        self.asked.len() - self.answers().count()
    }

    pub fn answers(&self) -> impl Iterator<Item = (Contact, &T)> {
        self.asked.iter().filter_map(|(peer, answer)| Some((*peer, answer.as_ref()?)))
    }
}
