//! A game's own state at a position, passed to peers that lack the history before it.
//!
//! Only a game can compute its state, so the chain cannot vouch for a snapshot. Instead every game
//! hands its peer the same bytes at the same positions, and a peer that needs one asks a random
//! sample of the roster what they hold. It believes a hash that more of them name than liars could
//! ([`Survey`]), and then takes pieces from any of them, each checked against that hash.

use bytes::Bytes;

use crate::chain::ledger::Ledger;
use crate::io::output::Output;
use crate::net::Net;
use crate::sync::fetch::{Fetcher, Source};
use crate::sync::survey::Survey;
use crate::types::snapshot::hash;
use crate::types::{Contact, Manifest, Offer, PeerId, Position, Round, Snapshot};
use crate::wire::{Message, Object};

/// The most pieces that are under way at once. A guess.
const MAX_DOWNLOADS: usize = 8;

/// One request for a snapshot. It ends with an [`Output::Snapshot`].
pub(crate) struct Search {
    at_least: Position,
    survey: Option<Survey>,
    /// It outlives its servers, so that others can finish what they began.
    assembly: Option<Assembly>,
}

struct Assembly {
    offer: Offer,
    manifest: Option<Manifest>,
    bytes: Vec<u8>,
    /// The pieces that have yet to come.
    lacking: Vec<u16>,
    received_bytes: usize,
    /// Its servers are those who vouched for the offer.
    fetcher: Fetcher,
    /// How many pieces may be under way: one more after each, and half when the downlink queues.
    /// A fixed number delays the live stream on a narrow downlink (journal 90).
    width: usize,
}

impl Search {
    pub fn new(at_least: Position) -> Self {
        Self { at_least, survey: None, assembly: None }
    }

    /// The bytes received, and the bytes in all.
    pub fn progress(&self) -> Option<(usize, usize)> {
        self.assembly.as_ref().map(|assembly| (assembly.received_bytes, assembly.bytes.len()))
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        if let Some(survey) = &mut self.survey {
            survey.on_message(from, message);
        }
        if let Some(assembly) = &mut self.assembly {
            assembly.fetcher.on_message(net, from, message);
        }
    }

    /// Moves the search along, and gives it back unless it has ended.
    pub fn advance(mut self, net: &mut Net, ledger: &Ledger, me: PeerId) -> Option<Self> {
        if let Some(assembly) = &mut self.assembly {
            assembly.collect(net);
            if assembly.received_bytes == assembly.bytes.len() {
                let bytes = std::mem::take(&mut assembly.bytes).into();
                net.counters.snapshots_fetched += 1;
                net.outputs.push_back(Output::Snapshot(Some(Snapshot {
                    position: assembly.offer.position,
                    bytes,
                })));
                return None;
            }
            assembly.order(net);
            if assembly.fetcher.objects().next().is_some() {
                return Some(self);
            }
        }
        let mut survey = self.survey.take().unwrap_or_else(|| Survey::of_roster(net, ledger, me));
        let over = survey.poll.advance(net);
        let begun = self.assembly.as_ref().filter(|it| it.received_bytes > 0).map(|it| it.offer);
        let agreed = survey.agreed(self.at_least, over);
        match agreed.max_by_key(|&(offer, _)| (Some(offer) == begun, offer)) {
            Some((offer, servers)) => {
                self.assembly.take_if(|assembly| assembly.offer != offer);
                self.assembly.get_or_insert_with(|| Assembly::new(offer)).enlist(net, servers);
            }
            None if !over => self.survey = Some(survey),
            None if survey.is_conclusive() => {
                net.outputs.push_back(Output::Snapshot(None));
                return None;
            }
            None => {}
        }
        Some(self)
    }
}

impl Assembly {
    fn new(offer: Offer) -> Self {
        Self {
            offer,
            manifest: None,
            bytes: vec![0; offer.bytes as usize],
            lacking: (0..offer.pieces() as u16).collect(),
            received_bytes: 0,
            fetcher: Fetcher::default(),
            width: 2,
        }
    }

    /// Starts afresh with these servers, in an order of its own so that askers spread their load.
    fn enlist(&mut self, net: &mut Net, mut servers: Vec<Contact>) {
        net.rng.shuffle(&mut servers);
        let source = |contact| Source { contact, head: Round(0), is_heard: true };
        self.fetcher = Fetcher::default();
        self.fetcher.enlist(servers.into_iter().map(source).collect());
    }

    /// Takes in the pieces that have come, and drops each server that sent a false one.
    fn collect(&mut self, net: &mut Net) {
        while let Some((server, object, bytes)) = self.fetcher.collect(net) {
            if self.take(object, &bytes).is_none() {
                net.counters.dropped_forged += 1;
                self.fetcher.suspect(server);
            } else if net.uplink.downlink_queues {
                self.width = self.width.div_ceil(2);
            } else {
                self.width = MAX_DOWNLOADS.min(self.width + 1);
            }
        }
    }

    /// `None` if the bytes are false.
    fn take(&mut self, object: Object, bytes: &Bytes) -> Option<()> {
        let Object::Piece(_, index) = object else {
            self.manifest = Some(Manifest::checked(self.offer, bytes)?);
            return Some(());
        };
        let (place, expected) =
            (self.offer.piece(index)?, self.manifest.as_ref()?.pieces[usize::from(index)]);
        (place.len() == bytes.len() && hash(bytes) == expected).then(|| {
            self.bytes[place].copy_from_slice(bytes);
            self.received_bytes += bytes.len();
            self.lacking.retain(|&other| other != index);
        })
    }

    /// Asks for the manifest, and once that is here for the first few pieces that are lacking.
    fn order(&mut self, net: &mut Net) {
        let name = self.offer.name();
        let mut wanted = match self.manifest {
            None => vec![Object::Manifest(name)],
            Some(_) => self.lacking.iter().map(|&index| Object::Piece(name, index)).collect(),
        };
        wanted.retain(|&object| self.fetcher.objects().all(|ordered| ordered != object));
        let room = self.width.saturating_sub(self.fetcher.objects().count());
        for object in wanted.into_iter().take(room) {
            self.fetcher.order(net, object);
        }
    }
}
