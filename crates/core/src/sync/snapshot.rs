//! A game's own state at a position, passed to peers that lack the history before it.
//!
//! Only a game can compute its state, so the chain cannot vouch for a snapshot. Instead every game
//! hands its peer the same bytes at the same positions, and a peer that needs one asks a random
//! sample of the roster what they hold. It believes a hash that more of them name than liars could
//! ([`Survey`]), and then takes pieces from any of them, each checked against that hash.
//!
//! Getting a snapshot: a survey, then its pieces from those who vouched for it.

use std::time::Duration;

use bytes::Bytes;

use crate::chain::ledger::Ledger;
use crate::io::output::Output;
use crate::net::Net;
use crate::sync::download::{Download, Fate};
use crate::sync::survey::Survey;
use crate::types::snapshot::hash;
use crate::types::{Contact, Manifest, Offer, PeerId, Position, Snapshot, Time};
use crate::wire::{Message, Object};

const MAX_DOWNLOADS: usize = 8;
/// A second download fills the round trip that the first spends asking.
const DOWNLOADS_PER_SERVER: usize = 2;
/// A piece takes 4 s on half of a 1 Mbit/s uplink. A server that drips is dropped after this long.
const PIECE_TIME: Duration = Duration::from_secs(20);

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
    /// The pieces that are neither here nor on their way.
    lacking: Vec<u16>,
    received_bytes: usize,
    /// Those who vouched, less those who have failed.
    servers: Vec<Contact>,
    downloads: Vec<(Time, Download)>,
    /// How many downloads may run: one more after each piece, and half when they queue.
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
        for (_, download) in self.assembly.iter_mut().flat_map(|assembly| &mut assembly.downloads) {
            download.on_message(net, from, message);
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
            if !assembly.downloads.is_empty() {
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
                self.assembly.get_or_insert_with(|| Assembly::new(offer)).servers = servers;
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
            lacking: (0..offer.pieces() as u16).rev().collect(),
            received_bytes: 0,
            servers: Vec::new(),
            downloads: Vec::new(),
            width: 2,
        }
    }

    /// Takes in the downloads that have ended, and drops each server that did not deliver.
    fn collect(&mut self, net: &mut Net) {
        for (deadline, mut download) in std::mem::take(&mut self.downloads) {
            match download.poll(net) {
                Fate::Pending if net.now < deadline => self.downloads.push((deadline, download)),
                Fate::Done(bytes) if self.take(download.object, &bytes).is_some() => {
                    self.width = if net.uplink.downlink_queues {
                        self.width.div_ceil(2)
                    } else {
                        MAX_DOWNLOADS.min(self.width + 1)
                    };
                }
                fate => {
                    net.counters.dropped_forged += u64::from(matches!(fate, Fate::Done(_)));
                    self.servers.retain(|server| *server != download.server);
                    if let Object::Piece(_, index) = download.object {
                        self.lacking.push(index);
                    }
                }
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
        })
    }

    fn order(&mut self, net: &mut Net) {
        let width = if self.manifest.is_some() { self.width } else { 1 };
        while self.downloads.len() < width
            && let Some(server) = self.idlest_server(net)
            && let Some(object) = self.next_object()
        {
            self.downloads.push((net.now + PIECE_TIME, Download::start(net, server, object)));
        }
    }

    fn next_object(&mut self) -> Option<Object> {
        let name = self.offer.name();
        Some(if self.manifest.is_some() {
            Object::Piece(name, self.lacking.pop()?)
        } else {
            Object::Manifest(name)
        })
    }

    fn idlest_server(&mut self, net: &mut Net) -> Option<Contact> {
        net.rng.shuffle(&mut self.servers);
        let load =
            |server: &Contact| self.downloads.iter().filter(|(_, it)| it.server == *server).count();
        self.servers
            .iter()
            .copied()
            .min_by_key(load)
            .filter(|server| load(server) < DOWNLOADS_PER_SERVER)
    }
}
