//! Whether any peer that stays has the state of one that leaves.
//!
//! The leaver asks its links for the outlines of the last sealed snapshots, as a download would.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::params::FULL_MESH;
use crate::types::{Offer, PeerId, Time};
use crate::wire::{Message, Object};

/// A game that lags has one of the last so many, and computes the rest.
const RECENT: usize = 3;
/// A game may get one while the leave goes on.
const ASK_EVERY: Duration = Duration::from_millis(250);
/// It waits no longer for the answers.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Heirs {
    began: Time,
    next_question: Time,
    /// The outlines that it has asked for, newest last.
    asked: Vec<Object>,
    /// Whether each peer that has answered has one.
    answers: BTreeMap<PeerId, bool>,
}

impl Heirs {
    pub fn new(now: Time) -> Self {
        Self { began: now, next_question: now, asked: Vec::new(), answers: BTreeMap::new() }
    }

    pub fn on_message(&mut self, from: PeerId, message: &Message) {
        match message {
            Message::Chunk(it) if self.asked.contains(&it.object) => {
                self.answers.insert(from, true);
            }
            Message::Missing(it) if self.asked.last() == Some(it) => {
                self.answers.entry(from).or_default();
            }
            _ => {}
        }
    }

    /// Whether others stay and none has a state, while this peer `holds` one. There is no answer until they have had
    /// time for theirs. In a large world it has too few of them as links to tell.
    pub fn are_lacking(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        holds: impl FnMut(&Offer) -> bool,
    ) -> Option<bool> {
        let sealed = &ledger.snapshots.sealed;
        let recent = &sealed[sealed.len().saturating_sub(RECENT)..];
        let stays = |peer| {
            ledger.roster.find(peer).is_some_and(|(_, it)| it.until.is_none())
                && net.find(peer).is_none_or(|it| !net[it].heartbeat.flags.leaving)
        };
        let answers = || self.answers.iter().filter(|it| stays(*it.0)).map(|it| *it.1);
        if ledger.members() > FULL_MESH || !recent.iter().any(holds) || answers().any(|it| it) {
            return Some(false);
        }
        let has_denial = answers().next().is_some();
        let heard = net.links().map(|it| it.1).filter(|it| it.alive && stays(it.peer));
        let heard = Vec::from_iter(heard.map(|it| it.peer));
        if net.now >= self.next_question {
            self.next_question = net.now + ASK_EVERY;
            self.asked = recent.iter().map(|it| Object::Snapshot(it.name(), 0)).collect();
            for &peer in &heard {
                net.send_messages(
                    peer,
                    None,
                    self.asked.iter().map(|&it| Message::Fetch(it, 0, 1)),
                );
            }
        }
        let has_all = heard.iter().all(|it| self.answers.contains_key(it));
        (has_all || net.now.since(self.began) >= PATIENCE).then_some(has_denial)
    }
}
