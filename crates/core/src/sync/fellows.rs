//! Newcomers that were given each other as contacts.
//!
//! Each would wait for the others' word. So each tells its callers whom it waits for in turn. If all of that leads only
//! to a peer's own contacts, its *fellows* can learn nothing that it cannot, and the word of **all** its other contacts
//! is enough. Journal 1260 has the argument.

use std::collections::BTreeMap;

use crate::sync::trust::{Origin, Roots};
use crate::types::{Contact, PeerId};

/// Bounds the newcomers that are remembered.
const MAX_FELLOWS: usize = 64;

/// The witnesses of each peer that has said that it has not joined.
#[derive(Default)]
pub(super) struct Fellows(BTreeMap<PeerId, Vec<PeerId>>);

impl Fellows {
    /// What a newcomer names first to a caller: its witnesses, and then itself, which no other peer names.
    pub fn declaration(me: Contact, roots: &Roots) -> Vec<Contact> {
        let contacts = roots.sole_witnesses();
        contacts.iter().copied().chain((!contacts.is_empty()).then_some(me)).collect()
    }

    /// Takes the peers that another has `named`.
    pub fn on_answer(&mut self, roots: &Roots, from: PeerId, named: &[Contact]) {
        self.0.remove(&from);
        let awaited = self.awaited(roots);
        self.0.retain(|id, _| awaited.contains(id));
        if let Some(end) = named.iter().position(|it| it.id == from)
            && awaited.contains(&from)
            && self.0.len() < MAX_FELLOWS
        {
            self.0.insert(from, named[..end].iter().map(|it| it.id).collect());
        }
    }

    /// Every peer that this one waits for, directly or through others.
    fn awaited(&self, roots: &Roots) -> Vec<PeerId> {
        let mut all = Vec::new();
        let mut unseen = Vec::from_iter(roots.sole_witnesses().iter().map(|it| it.id));
        while let Some(id) = unseen.pop() {
            if !all.contains(&id) {
                all.push(id);
                unseen.extend(self.0.get(&id).into_iter().flatten());
            }
        }
        all
    }

    /// The contacts whose word is not needed, if all others agree.
    pub fn excused(&self, me: PeerId, roots: &Roots, origin: Option<Origin>) -> Vec<PeerId> {
        let contacts = roots.sole_witnesses().iter().map(|it| it.id);
        let (fellows, others): (Vec<_>, Vec<_>) = contacts.partition(|it| self.0.contains_key(it));
        let are_enough = match others[..] {
            [] => false,
            // As for a lone contact.
            [only] => origin.is_none_or(|it| it.founder == Some(only)),
            _ => true,
        };
        let is_known = |id: &PeerId| *id == me || roots.names(*id) || self.0.contains_key(id);
        if are_enough && self.awaited(roots).iter().all(is_known) { fellows } else { Vec::new() }
    }
}
