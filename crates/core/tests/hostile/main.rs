//! One hostile member with valid keys, among honest peers that join, restart, hold, catch up and leave.
//!
//! No honest peer may panic, or take much memory. In a world that is large enough to bear a liar they
//! must also deliver one order, fetch no false snapshot, and all be live once the network has healed.
//!
//! To try other seeds: `HOSTILE_SEEDS=1000..2000 cargo test -p murmuration-core --test hostile`.

mod forge;
mod liar;
#[allow(dead_code, reason = "the stories use the rest")]
#[path = "../stories/village.rs"]
mod village;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use fastrand::Rng;
use murmuration_core::pieces::BlobIndex;
use murmuration_core::wire::{Frame, Message};
use murmuration_core::{
    Date, Manifest, OwnerCommand, Peer, PeerId, Phase, Position, Record, Recovery, Round, Snapshot,
    Time,
};

use crate::forge::Forge;
use crate::liar::Liar;
use crate::village::{Village, identity};

const SEEDS: Range<u64> = 0..16;
const LIAR: usize = 1;
/// After two peers have left, one in ten is still the liar.
const LARGE_WORLD: usize = 12;
/// Large enough for hubs that draft and trees that feed, even after two have left.
const TOWN: usize = 68;
const TOWN_SEEDS: Range<u64> = 0..2;
const MAX_LEAVERS: usize = 2;
/// The most that a peer may hold, and that all together may allocate in one step. They need far less.
const MAX_BYTES: i64 = 16 << 20;

struct Run {
    village: Village,
    liar: Liar,
    rng: Rng,
    stranger: PeerId,
    snapshot: Snapshot,
    leavers: Vec<usize>,
    /// How many drafts the liar has sent or been sent.
    drafts: usize,
}

/// A world in which the liar is a hub, for an even seed, or else a feeder.
fn town(seed: u64) -> Village {
    let role = if seed.is_multiple_of(2) { Peer::collects } else { Peer::feeds };
    let mut towns = (0..=255).map(|it| Village::on_strong_lines(TOWN, it ^ seed as u8, |_| {}));
    let mut town = towns.find(|it| it.houses[LIAR].peer.as_ref().is_some_and(role)).unwrap();
    town.settle();
    town
}

impl Run {
    fn new(seed: u64, size: usize) -> Self {
        let mut village = if size == TOWN { town(seed) } else { Village::of(size) };
        let mut rng = Rng::with_seed(seed);
        village.wiretap = Some(LIAR);
        let liar = Liar::new(Forge::new(rng.fork()), identity(LIAR), village.world.id());
        let snapshot = Snapshot { position: Position(1), bytes: vec![9; 300_000].into() };
        let mut run = Self {
            village,
            liar,
            rng,
            stranger: identity(254).id(),
            snapshot,
            leavers: Vec::new(),
            drafts: 0,
        };
        (0..size).for_each(|index| run.furnish(index));
        run
    }

    /// Does what a game does when its peer has started.
    fn furnish(&mut self, index: usize) {
        let house = &mut self.village.houses[index];
        (house.expired, house.snapshot) = (Some(Vec::new()), self.snapshot.bytes.clone());
        let manifests = Vec::from_iter(Manifest::of(&self.snapshot));
        self.village.with(index, |peer, _| peer.offer_snapshots(manifests));
        self.liar.peers = self.village.houses.len();
    }

    /// The honest peers that mean to stay.
    fn honest(&self) -> Vec<usize> {
        (0..self.village.houses.len())
            .filter(|it| *it != LIAR && !self.leavers.contains(it))
            .collect()
    }

    fn with(&mut self, index: usize, call: impl FnOnce(&mut Peer, Time)) {
        if self.village.houses[index].peer.is_some() {
            self.village.with(index, call);
        }
    }

    /// Weighs a peer by dropping it.
    fn stop(&mut self, index: usize) {
        let bytes = -allocation_counter::measure(|| self.village.cut_power(index)).bytes_current;
        assert!(bytes < MAX_BYTES, "peer {index} held {bytes} bytes");
    }

    fn restart(&mut self, index: usize) {
        self.stop(index);
        self.village.start(index, 0);
        self.furnish(index);
    }

    /// Runs for a round. The liar's datagrams take no time, and pass through any cut.
    fn run_round(&mut self) {
        let Self { village, liar, rng, stranger, drafts, .. } = self;
        for _ in 0..50 {
            let allocated = allocation_counter::measure(|| {
                for (to, datagram) in liar.outbox.drain(..) {
                    village.inject(LIAR, to, &datagram);
                    // Some of it comes from a key that is not on the roster, too.
                    if rng.u8(..32) == 0 && village.houses[to].peer.is_some() {
                        village.with(to, |it, now| it.handle_datagram(now, *stranger, &datagram));
                    }
                }
                village.run(0.002);
            });
            assert!(allocated.bytes_max < MAX_BYTES as u64, "one step took {allocated:?}");
            let Some(peer) = &village.houses[LIAR].peer else { continue };
            for (from, to, datagram) in village.tapped.drain(..) {
                let is_draft = |it: &Frame| matches!(it, Frame::Message(Message::Draft(_)));
                *drafts += Frame::parse(&datagram).flatten().filter(is_draft).count();
                match from {
                    LIAR => liar.on_outgoing(peer, to, &datagram),
                    _ => liar.on_incoming(peer, from, &datagram),
                }
            }
            liar.take_turn(peer, village.now);
        }
    }

    /// Puts one honest peer, or all, into another state for the lies to reach.
    fn disturb(&mut self) {
        let honest = self.honest();
        let index = honest[self.rng.usize(1..honest.len()).min(honest.len() - 1)];
        let all_run = honest.iter().all(|&it| self.village.houses[it].peer.is_some());
        match self.rng.u8(..14) {
            0 | 1 => self.restart(index),
            2 if all_run => self.stop(index),
            3 => {
                let newcomer = self.village.add(0);
                self.furnish(newcomer);
            }
            4 if all_run && self.leavers.len() < MAX_LEAVERS && honest.len() > 2 => {
                self.leavers.push(index);
                self.with(index, Peer::leave);
            }
            5 => self.village.isolate(&[index]),
            6 => self.village.isolate(&honest[..honest.len() / 2]),
            7 | 8 => self.heal(),
            // It gets no parcel but the liar's, so it must ask for the sealed sets.
            9 => {
                let is_ball = |it: Frame| matches!(it, Frame::Ball(..));
                self.village.censor = Some(Box::new(move |_, to, bytes| {
                    to == index && Frame::parse(bytes).flatten().any(is_ball)
                }));
            }
            10 => self.with(index, |peer, now| peer.fetch_snapshot(now, Position(0))),
            11 => self.with(index, |peer, now| _ = peer.call_roll(now)),
            // A recovery may give events up, so only the worlds that are not judged have any.
            12 if self.village.houses.len() < LARGE_WORLD => {
                self.with(index, |peer, now| _ = peer.call_roll(now));
                (0..30).for_each(|_| self.run_round());
                let world = self.village.world.clone();
                self.with(index, |peer, now| {
                    let sign = |roll| Recovery::sign(&world, &identity(255), roll, Date(now.0));
                    if let Some(recovery) = peer.roll().map(sign) {
                        _ = peer.enact(now, &OwnerCommand::Recovery(recovery));
                    }
                });
            }
            _ => {
                let checkpoint = self.village.houses[0].disk.iter().rev().find_map(|it| match it {
                    Record::Checkpoint(checkpoint) => Some(checkpoint.round()),
                    _ => None,
                });
                self.retain_from(checkpoint.unwrap_or_default());
            }
        }
        // The liar's victim hears only the liar.
        self.village.cut.retain(|&(from, to)| from != LIAR && to != LIAR);
    }

    fn retain_from(&mut self, round: Round) {
        self.village.houses.iter_mut().for_each(|house| house.retains_from = round);
    }

    fn heal(&mut self) {
        self.village.cut.clear();
        self.village.censor = None;
    }

    /// Whether within a minute all the honest are live and have had an event accepted, despite the lies.
    fn recovers(&mut self) -> bool {
        self.heal();
        self.retain_from(Round(0));
        let mut waiting = self.honest();
        for &index in &waiting {
            if self.village.houses[index].peer.is_none() {
                self.restart(index);
            }
            self.village.houses[index].answers.clear();
        }
        (0..60).any(|_| {
            waiting.iter().for_each(|&index| _ = self.village.publish(index, "again"));
            (0..10).for_each(|_| self.run_round());
            waiting.retain(|&it| !self.village.houses[it].answers.values().any(Option::is_some));
            waiting.is_empty()
                && self.honest().iter().all(|&it| self.village.phase(it) == Phase::Live)
        })
    }

    fn assert_nobody_is_misled(&self) {
        let mut order = BTreeMap::new();
        for (index, house) in self.village.houses.iter().enumerate().filter(|it| it.0 != LIAR) {
            for event in &house.events {
                assert_eq!(*order.entry(event.position).or_insert(event), event, "at peer {index}");
            }
            assert!(
                house.fetched.iter().flatten().all(|it| *it == self.snapshot),
                "a false snapshot"
            );
        }
    }
}

fn try_seed(seed: u64, size: usize) {
    let mut run = Run::new(seed, size);
    let bytes = [10, 10, 3000, 16_000][run.rng.usize(..4)];
    for _ in 0..if size == TOWN { 6 } else { 16 } {
        run.disturb();
        for _ in 0..run.rng.usize(5..25) {
            let publisher = run.rng.usize(..size);
            run.with(publisher, |peer, now| _ = peer.broadcast(now, vec![1; bytes].into(), None));
            run.run_round();
        }
    }
    if size >= LARGE_WORLD {
        let recovers = run.recovers();
        run.assert_nobody_is_misled();
        let peers = run.village.houses.iter().flat_map(|house| &house.peer);
        let statuses = peers.map(|peer| peer.status(run.village.now));
        assert!(recovers, "stuck: {:?}", Vec::from_iter(statuses.map(|it| (it.round, it.reason))));
    }
    assert!(size != TOWN || run.drafts > 0, "the hubs never drafted");
    (0..run.village.houses.len()).for_each(|index| run.stop(index));
}

/// Tries every fourth seed, so that four tests share the work.
fn try_seeds(offset: usize) {
    let size = |seed: u64| if seed.is_multiple_of(3) { LARGE_WORLD } else { 3 + seed as usize % 4 };
    try_each(seeds(SEEDS).skip(offset).step_by(4), size);
}

fn seeds(usual: Range<u64>) -> Range<u64> {
    let given = std::env::var("HOSTILE_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("give FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    given.unwrap_or(usual)
}

fn try_each(seeds: impl Iterator<Item = u64>, size: fn(u64) -> usize) {
    let fails = |&seed: &u64| catch_unwind(|| try_seed(seed, size(seed))).is_err();
    let failed = Vec::from_iter(seeds.filter(fails));
    assert!(failed.is_empty(), "the seeds {failed:?} failed");
}

#[test]
fn a_hostile_member_does_no_harm_0() {
    try_seeds(0);
}

#[test]
fn a_hostile_member_does_no_harm_1() {
    try_seeds(1);
}

#[test]
fn a_hostile_member_does_no_harm_2() {
    try_seeds(2);
}

#[test]
fn a_hostile_member_does_no_harm_3() {
    try_seeds(3);
}

#[test]
fn a_hostile_hub_does_no_harm() {
    try_each(seeds(TOWN_SEEDS).filter(|seed| seed % 2 == 0), |_| TOWN);
}

#[test]
fn a_hostile_feeder_does_no_harm() {
    try_each(seeds(TOWN_SEEDS).filter(|seed| seed % 2 == 1), |_| TOWN);
}

#[test]
fn a_hostile_member_that_has_a_blob_neither_spoils_it_nor_holds_it_up() {
    for seed in seeds(0..3) {
        let mut run = Run::new(seed, LARGE_WORLD);
        let blob = run.snapshot.bytes.clone();
        let index = BlobIndex::of(&blob).unwrap();
        for holder in [0, LIAR] {
            run.village.houses[holder].blobs.push((index.clone(), blob.clone()));
        }
        (2..LARGE_WORLD)
            .for_each(|it| run.with(it, |peer, now| peer.fetch_blob(now, index.hash())));
        (0..100).for_each(|_| run.run_round());
        for house in &run.village.houses {
            assert!(matches!(&house.blobs[..], [(_, it)] if *it == blob), "seed {seed}");
        }
        (0..LARGE_WORLD).for_each(|index| run.stop(index));
    }
}
