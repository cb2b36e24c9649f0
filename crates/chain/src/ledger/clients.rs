//! Which of the clients' events in a round's parcels count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{Authentic, FALSE_KEY_BYTES, Ledger};
use crate::block::Block;
use crate::carried::Carried;
use crate::client_event::{self, ClientEvent, Key, Terms, Void};
use crate::clients::{Name, name};
use crate::params::WINDOW;
use crate::types::{Hash, LedgerVersion, MEMBERS_PREFIX, PeerId, Receipt, Refused, all_signed};

impl Ledger {
    /// What clients' events are signed for.
    pub fn client_scope(&self) -> Hash {
        client_event::scope(&self.world, self.founding())
    }

    /// Whether clients have signed all these events, and the owner their certificates.
    pub fn are_signed<'a>(&self, events: impl IntoIterator<Item = &'a ClientEvent>) -> bool {
        let (scope, owner) = (self.client_scope(), self.gate.owner);
        let claims = |event: &ClientEvent| {
            let certified = event.certificate.map(|it| it.claim(&self.world, owner));
            certified.into_iter().chain([event.claim(&scope)])
        };
        all_signed(events.into_iter().flat_map(claims))
    }

    /// Whether an open round could deliver a client's event, if that is signed, new and in its turn.
    pub fn admits(&self, event: &ClientEvent) -> Result<(), Void> {
        let Terms { history, key, from, until, .. } = event.terms;
        let unless = |holds: bool, why| holds.then_some(()).ok_or(why);
        unless(self.version() >= LedgerVersion::V1, Void::Unsupported)?;
        unless(!self.amendment.iter().any(|it| it.settings.clients_read_only), Void::ReadOnly)?;
        unless(self.roster.find(event.client).is_none(), Void::Member)?;
        let is_reserved = event.post.payload.starts_with(MEMBERS_PREFIX);
        unless(!is_reserved || self.version() < LedgerVersion::V3, Void::Reserved)?;
        self.gate.admits_client(event.client, event.certificate.map(|it| it.validity))?;
        unless(self.clients.remembers(key, from), Void::Forgotten)?;
        unless(!self.clients.is_spent(event.client, key), Void::Forgotten)?;
        let is_open = from <= self.head + WINDOW && self.head < until;
        unless(history == self.history() && is_open, Void::Expired)
    }

    /// What became of a client's event, if the ledger remembers one with its key.
    pub fn answer(&self, event: &ClientEvent) -> Option<Result<Receipt, Refused>> {
        let (receipt, first) = self.clients.receipt(event.client, event.terms.key)?;
        Some((first == event.post.fingerprint()).then_some(receipt).ok_or(Refused::KeyReused))
    }

    /// Whether the event that a client's event follows has been delivered.
    pub fn is_in_turn(&self, event: &ClientEvent) -> bool {
        event.terms.follows.is_none_or(|key| self.clients.receipt(event.client, key).is_some())
    }

    /// Says for each of the next round's carried events whether it counts.
    pub(super) fn judge(&mut self, carried: &[Carried], known: &Authentic) -> Vec<bool> {
        let has_no_forgery = carried.is_empty() || known.covers(self, carried);
        let (mut verdicts, mut new) = (Vec::new(), BTreeSet::new());
        for own in carried.chunk_by(|a, b| a.gateway == b.gateway) {
            // An honest gateway has checked them, and a forgery has every peer check the round twice.
            let is_honest = has_no_forgery || known.covers(self, own);
            if !is_honest {
                let period = self.tempo.period_of(self.head + 1);
                self.account_mut(own[0].gateway).usage.add(period, FALSE_KEY_BYTES);
            }
            verdicts.extend(own.iter().map(|it| is_honest && self.counts(&it.event, &mut new)));
        }
        verdicts
    }

    /// Whether a signed event counts, after the `new` ones of its round.
    fn counts(&mut self, event: &ClientEvent, new: &mut BTreeSet<Name>) -> bool {
        let &ClientEvent { client, terms: Terms { key, follows, from, .. }, .. } = event;
        let own = name(client, key);
        let counts = self.admits(event).is_ok()
            && from <= self.head + 1
            && !new.contains(&own)
            && self.clients.receipt(client, key).is_none()
            && (follows.is_some_and(|it| new.contains(&name(client, it)))
                || self.is_in_turn(event))
            && self.clients.has_room_for(key)
            && self.clients.charge(client, event.bytes.len() as u64, self.limits.usage())
            && new.insert(own);
        if counts && self.version() >= LedgerVersion::V2 {
            new.extend(event.terms.alias().map(|it| name(client, it)));
        }
        if let Some(certificate) = event.certificate.filter(|_| counts)
            && self.version() >= LedgerVersion::V2
        {
            self.gate.note_certificate(client, certificate.validity.issued);
        }
        counts
    }

    /// Remembers the keys of a block's events, of which the `carried` ones are clients'.
    pub(super) fn remember_keys(&mut self, block: &Block, carried: &[Carried]) {
        let mut keys = BTreeMap::<PeerId, VecDeque<Terms>>::new();
        for Carried { event, .. } in carried {
            keys.entry(event.client).or_default().push_back(event.terms);
        }
        self.keys.add(block, |publisher| !keys.contains_key(publisher));
        let life = self.keys.life();
        let (now, is_v2) = ((self.head, self.time), self.version() >= LedgerVersion::V2);
        let mut has_chosen_key = false;
        for (event, key) in block.events().iter().zip(block.keys.iter()) {
            let terms = keys.get_mut(&event.id.broadcaster).and_then(VecDeque::pop_front);
            has_chosen_key |= terms.map_or(key.is_some(), |it| matches!(it.key, Key::Chosen(_)));
            let alias = terms.filter(|_| is_v2).and_then(|it| it.alias());
            for key in terms.map(|it| it.key).into_iter().chain(alias) {
                self.clients.add(event, key, now, life);
            }
        }
        // A round that clocks jumped over pays in full, as it did before any could end early.
        let lasts = if self.tempo.early > 0 { block.skips.1 } else { Default::default() };
        self.clients.pass_round(
            self.time,
            life,
            lasts.share_of(self.limits.bytes_per_round.into()),
            self.version(),
        );
        if has_chosen_key && is_v2 {
            self.receipt_checksums.add(block);
        }
        // Keys are forgotten in batches, and so a little late.
        self.receipt_checksums.forget_before(self.time.saturating_sub(life + life / 8));
    }
}
