//! Asking the other members who retains a stretch, before a reader is told that it is lost.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::net::Net;
use crate::types::codec::unpack;
use crate::types::{CheckpointId, Contact, PeerId, Round, Time};
use crate::wire::{Message, Object};

/// Each question may take a handshake, and every peer that has been away for too long asks. So a large world's members
/// are asked over several searches.
pub(super) const MAX_ASKED: usize = 256;
const AT_ONCE: usize = 32;
/// It asks each so many times, with this pause. The first may only open the connection.
const TRIES: (u8, Duration) = (4, Duration::from_millis(500));
/// It takes so many that have the first stretch's beginning, and as many that have a later one's.
const HOLDERS: usize = 6;

pub(super) struct Canvass {
    /// The rounds of the checkpoints that begin the wanted stretches.
    starts: RangeInclusive<Round>,
    unasked: Vec<Contact>,
    asked: BTreeMap<PeerId, Asked>,
}

struct Asked {
    contact: Contact,
    tries: u8,
    next_try: Time,
    /// Whether it has the first stretch's first round, once it has said.
    has_first: Option<bool>,
    /// Its next checkpoint after that, likewise. If it has none, that is past all.
    next: Option<Round>,
}

impl Asked {
    fn is_awaited(&self, now: Time) -> bool {
        (self.has_first.is_none() || self.next.is_none())
            && (self.tries < TRIES.0 || now < self.next_try)
    }
}

impl Canvass {
    pub fn new(starts: RangeInclusive<Round>, unasked: Vec<Contact>) -> Self {
        Self { starts, unasked, asked: BTreeMap::new() }
    }

    fn questions(&self) -> [Object; 2] {
        let start = *self.starts.start();
        [Object::Sets(start + 1, 1), Object::NextCheckpoint(start)]
    }

    pub fn on_message(&mut self, from: PeerId, message: &Message) {
        let [first, next] = self.questions();
        let Some(asked) = self.asked.get_mut(&from) else { return };
        let (object, bytes) = match message {
            Message::Chunk(it) => (it.object, Some(&it.bytes)),
            Message::Missing(it) => (*it, None),
            _ => return,
        };
        if object == first {
            asked.has_first = Some(bytes.is_some());
        } else if object == next {
            let named = bytes.and_then(|it| unpack::<CheckpointId>(it).ok());
            asked.next = Some(named.map_or(Round(u64::MAX), |it| it.round));
        }
    }

    /// Gives the likeliest holders once all have been asked.
    pub fn advance(&mut self, net: &mut Net) -> Option<Vec<Contact>> {
        let (now, questions) = (net.now, self.questions());
        let room = AT_ONCE - self.asked.values().filter(|it| it.is_awaited(now)).count();
        for contact in self.unasked.drain(..room.min(self.unasked.len())) {
            let asked = Asked { contact, tries: 0, next_try: now, has_first: None, next: None };
            self.asked.insert(contact.id, asked);
        }
        for it in self.asked.values_mut().filter(|it| it.is_awaited(now) && now >= it.next_try) {
            questions.iter().for_each(|&object| net.ask(it.contact, Message::Fetch(object, 0, 1)));
            (it.tries, it.next_try) = (it.tries + 1, now + TRIES.1);
        }
        self.asked.values().all(|it| !it.is_awaited(now)).then(|| self.holders())
    }

    /// One that has skipped the rest of a stretch names a later checkpoint than one that has it all.
    fn holders(&self) -> Vec<Contact> {
        let mut all = Vec::from_iter(self.asked.values());
        all.sort_by_key(|it| it.next.unwrap_or(Round(u64::MAX)));
        let (of_first, rest): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|it| it.has_first == Some(true));
        let of_later =
            rest.into_iter().filter(|it| it.next.is_some_and(|it| self.starts.contains(&it)));
        of_first
            .into_iter()
            .take(HOLDERS)
            .chain(of_later.take(HOLDERS))
            .map(|it| it.contact)
            .collect()
    }
}
