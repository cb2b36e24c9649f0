//! Fetching the [handovers](crate::chain::descent) from a pin, from several peers, and comparing what they prove.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::archive::{ARCHIVE_BYTES, Archive, Entry};
use crate::chain::council::Notary;
use crate::chain::descent::{Descent, Page, Pin, Step};
use crate::net::Net;
use crate::sync::download::{Download, Fate};
use crate::sync::fetch::MAX_PIECE_TIME;
use crate::types::codec::{pack, unpack};
use crate::types::{Contact, Hash, Mark, PeerId, Time, World};
use crate::wire::{Message, Object};

/// How many peers are asked at once.
pub(super) const MAX_PROVERS: usize = 6;
/// A prover is asked again this soon, for what trustees have signed since.
const REFRESH: Duration = Duration::from_secs(2);
/// Twice the largest honest page. It bounds the signatures that one tick checks.
const MAX_PAGE_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Descents {
    pin: Option<(Pin, Time)>,
    provers: BTreeMap<PeerId, Prover>,
    /// The steps that have held, by their trustees. Honest provers send the same ones, which are checked once.
    steps: BTreeMap<Hash, Entry>,
    /// How long the first whole descent took.
    first_took: Option<Duration>,
}

struct Prover {
    descent: Descent,
    download: Option<Download>,
    due: Time,
    /// Its last page held, and did not reach the end.
    is_under_way: bool,
    /// What its new steps have taken. Old trustees could sign a way with no end.
    bytes: usize,
}

impl Descents {
    pub fn is_idle(&self) -> bool {
        self.provers.values().all(|it| it.download.is_none() && !it.is_under_way)
    }

    /// Starts again unless it has this pin.
    pub fn start_from(&mut self, now: Time, pin: Pin) {
        if self.pin.is_none_or(|it| it.0 != pin) {
            *self = Self { pin: Some((pin, now)), ..Self::default() };
        }
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        if let Some(download) = self.provers.get_mut(&from).and_then(|it| it.download.as_mut()) {
            download.on_message(net, from, message);
        }
    }

    /// Checks the pages that have come, and asks the first few of these `peers` for more.
    pub fn advance(
        &mut self,
        net: &mut Net,
        (world, notary): (&World, &mut Notary),
        peers: &[Contact],
    ) {
        let Some((pin, began)) = self.pin else { return };
        let peers = &peers[..peers.len().min(MAX_PROVERS)];
        if self.provers.len() > 4 * MAX_PROVERS {
            self.provers.retain(|&id, _| peers.iter().any(|it| it.id == id));
            self.steps.clear();
        }
        for &peer in peers {
            let (download, due, is_under_way, bytes) = Default::default();
            let new = || Prover { descent: Descent::new(pin), download, due, is_under_way, bytes };
            let prover = self.provers.entry(peer.id).or_insert_with(new);
            if prover.download.is_none() && net.now >= prover.due && prover.bytes <= ARCHIVE_BYTES {
                let object = Object::Handovers(prover.descent.reached());
                prover.download = Some(Download::start(net, peer, object));
            }
        }
        for prover in self.provers.values_mut() {
            let Some(download) = &mut prover.download else { continue };
            let page: Option<Page> = match download.poll(net) {
                Fate::Pending if net.now.since(download.started) < MAX_PIECE_TIME => continue,
                Fate::Done(bytes) if bytes.len() <= MAX_PAGE_BYTES => unpack(&bytes).ok(),
                _ => None,
            };
            let is_known = |step: &Step| {
                self.steps.get(&step.trustees.mark().hash).is_some_and(|it| it.bytes == pack(step))
            };
            let page = page.filter(|it| prover.descent.take((world, notary), it, is_known).is_ok());
            let steps = page.map(|it| it.steps).unwrap_or_default();
            // Only the pin's name shows that the first step is true, so its warrant is taken only for a founding.
            let first = usize::from(prover.bytes > 0 || !matches!(pin, Pin::Founding(_)));
            for entry in steps.iter().skip(first).map(Entry::from) {
                prover.bytes += entry.bytes.len();
                self.steps.entry(entry.mark.hash).or_insert(entry);
            }
            prover.is_under_way = steps.len() > 1 && prover.descent.reach().is_none();
            let pause = if prover.is_under_way { Duration::ZERO } else { REFRESH };
            (prover.download, prover.due) = (None, net.now + pause);
        }
        if self.whole().next().is_some() {
            self.first_took.get_or_insert(net.now.since(began));
        }
    }

    fn whole(&self) -> impl Iterator<Item = &Descent> + Clone {
        self.provers.values().map(|it| &it.descent).filter(|it| it.reach().is_some())
    }

    /// The descent that goes furthest, unless another is its rival.
    pub fn best(&self) -> Option<&Descent> {
        self.whole().max_by_key(|it| it.reach()).filter(|_| !self.has_rivals())
    }

    /// What one peer has proved.
    pub fn of(&self, peer: PeerId) -> Option<&Descent> {
        self.provers.get(&peer).map(|it| &it.descent)
    }

    /// Whether some trustees have signed two ways.
    pub fn has_rivals(&self) -> bool {
        let best = self.whole().max_by_key(|it| it.reach());
        best.is_some_and(|best| self.provers.values().any(|it| it.descent.is_rival_of(best)))
    }

    /// Itself, if it has a descent with no rival, and every slower prover has had its time.
    pub fn settled(&self, now: Time) -> Option<&Self> {
        let is_late = |((_, began), took): ((Pin, Time), Duration)| {
            now.since(began) > 2 * took + MAX_PIECE_TIME
        };
        let have_had_time = self.pin.zip(self.first_took).is_some_and(is_late)
            || self.provers.values().all(|it| !it.is_under_way);
        (self.best().is_some() && have_had_time).then_some(self)
    }

    /// Gives an archive the steps that lead to trustees which are known to be true.
    pub fn save(&self, archive: &mut Archive, trustees: Mark) {
        let back = |it: &&Entry| self.steps.get(&it.after?);
        std::iter::successors(self.steps.get(&trustees.hash), back)
            .for_each(|it| archive.add(it.clone()));
    }
}
