//! Fetching a blob, such as a module of rules, among honest peers and liars.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use murmuration_core::pieces::BlobIndex;
use murmuration_core::wire::{Frame, Message, Object};
use murmuration_core::{BlobOffer, Phase};

use crate::village::{Village, identity};

const MODULE_BYTES: usize = 1_200_000;

impl Village {
    /// Gives some peers a blob, and returns it with its hash.
    fn give_blob(&mut self, peers: &[usize], bytes: usize) -> ([u8; 32], Bytes) {
        let mut blob = vec![0; bytes];
        Rng::with_seed(bytes as u64).fill(&mut blob);
        let (index, blob) = (BlobIndex::of(&blob).unwrap(), Bytes::from(blob));
        peers.iter().for_each(|&it| self.houses[it].blobs.push((index.clone(), blob.clone())));
        (index.hash(), blob)
    }

    fn ask_for_blob(&mut self, peers: impl IntoIterator<Item = usize>, hash: [u8; 32]) {
        peers.into_iter().for_each(|it| self.with(it, |peer, now| peer.fetch_blob(now, hash)));
    }

    /// Returns how many seconds it takes until all these have the blob, and no other.
    fn await_blob(&mut self, peers: impl Iterator<Item = usize> + Clone, blob: &Bytes) -> f64 {
        let tenths = (1..600).find(|_| {
            self.run(0.1);
            peers.clone().all(|it| !self.houses[it].blobs.is_empty())
        });
        let has_only_that =
            |it: usize| matches!(&self.houses[it].blobs[..], [(_, it)] if it == blob);
        assert!(tenths.is_some() && peers.clone().all(has_only_that));
        f64::from(tenths.unwrap()) / 10.0
    }

    /// Has a peer offer a blob for up to 10 s. Returns whether it was told that enough hold it.
    fn spreads(&mut self, peer: usize, offer: BlobOffer) -> bool {
        (0..40).any(|_| {
            self.run(0.25);
            self.with(peer, |peer, now| peer.spread_blob(now, offer))
        })
    }

    fn holders(&self) -> usize {
        self.houses.iter().filter(|it| !it.blobs.is_empty()).count()
    }

    /// Counts the bytes of blobs that each peer sends from now on.
    fn count_blob_bytes(&mut self) -> Rc<[Cell<usize>]> {
        let sent: Rc<[Cell<usize>]> = vec![Cell::new(0); self.houses.len()].into();
        let tally = sent.clone();
        self.forger = Some(Box::new(move |from, _, frame| {
            if let Frame::Message(Message::Chunk(it)) = frame {
                tally[from].set(tally[from].get() + it.bytes.len());
            }
        }));
        sent
    }
}

#[test]
fn a_patch_spreads_through_a_town_and_its_owner_sends_a_small_part() {
    let mut town = Village::on_strong_lines(100, 1, |_| {});
    town.settle();
    let (sent, (hash, blob)) = (town.count_blob_bytes(), town.give_blob(&[0], MODULE_BYTES));
    town.ask_for_blob(1..100, hash);
    let seconds = town.await_blob(1..100, &blob);
    let copies = |bytes: usize| bytes as f64 / MODULE_BYTES as f64;
    let (owners, all) = (copies(sent[0].get()), copies(sent.iter().map(Cell::get).sum()));
    assert!(
        seconds < 10.0 && owners < 10.0 && all < 150.0,
        "{seconds} s, {owners} and {all} copies"
    );
    assert!(town.accepts(5, "the world goes on"));
}

#[test]
#[should_panic(expected = "the module is late")]
fn known_issue_peers_that_start_together_are_live_before_they_have_the_founders_module() {
    let mut town = Village::on_strong_lines(20, 1, |it| {
        it.far = (0..20).map(|it| (it, Duration::from_millis(30))).collect()
    });
    let (hash, blob) = town.give_blob(&[0], MODULE_BYTES);
    town.ask_for_blob(1..20, hash);
    let is_live = |town: &mut Village| {
        town.run(0.1);
        (0..20).all(|it| town.with(it, |peer, now| peer.status(now).phase) == Phase::Live)
    };
    assert!((0..100).any(|_| is_live(&mut town)));
    let seconds = town.await_blob(1..20, &blob);
    assert!(seconds < 1.0, "the module is late, by {seconds} s");
}

#[test]
fn a_blob_that_one_peer_of_a_town_holds_is_found_by_one_that_is_no_neighbour() {
    let mut town = Village::on_strong_lines(100, 1, |_| {});
    town.settle();
    let links = town.with(99, |peer, now| peer.status(now).links);
    let is_linked = |it| links.iter().any(|link| link.peer == identity(it).id());
    let holders = Vec::from_iter((0..99).filter(|&it| !is_linked(it)).step_by(4));
    let (hash, blob) = town.give_blob(&holders, 5000);
    town.ask_for_blob([99], hash);
    town.await_blob(99..100, &blob);
}

#[test]
fn a_search_for_what_nobody_has_costs_little_and_succeeds_once_somebody_does() {
    let mut village = Village::of(4);
    let cost_of_a_minute = |village: &mut Village| {
        let before = village.houses[1].bytes_sent;
        village.run(60.0);
        village.houses[1].bytes_sent - before
    };
    let (idle, hash) = (cost_of_a_minute(&mut village), village.give_blob(&[], 70_000).0);
    village.ask_for_blob([1], hash);
    village.run(100.0);
    assert!(cost_of_a_minute(&mut village) < idle + 60 * 1000);
    let blob = village.give_blob(&[3], 70_000).1;
    assert!(village.await_blob(1..2, &blob) < 3.0);
}

#[test]
fn a_download_resumes_after_its_server_has_died_and_after_it_was_given_up() {
    let mut village = Village::of(5);
    let (sent, (hash, blob)) = (village.count_blob_bytes(), village.give_blob(&[0], 4 << 20));
    village.ask_for_blob([1], hash);
    while sent[0].get() < 3 << 20 {
        village.run(0.01);
    }
    village.cut_power(0);
    village.run(5.0);
    village.with(1, |peer, _| peer.give_up_blob(hash));
    village.give_blob(&[2], 4 << 20);
    village.run(3.0);
    assert_eq!(sent[2].get(), 0, "a search that was given up has gone on");
    village.ask_for_blob([1], hash);
    village.await_blob(1..2, &blob);
    assert!(sent[2].get() < 2 << 20, "{} bytes were sent again", sent[2].get());
}

#[test]
fn the_only_holder_is_asked_again_after_a_cut() {
    let mut village = Village::of(4);
    let (hash, blob) = village.give_blob(&[0], 4 << 20);
    village.ask_for_blob([1], hash);
    village.run(0.3);
    village.cut.extend([(0, 1), (1, 0)]);
    village.run(3.0);
    assert!(village.houses[1].blobs.is_empty());
    village.cut.clear();
    village.await_blob(1..2, &blob);
}

#[test]
fn any_blob_comes_whole_from_one_honest_peer_through_loss_and_any_lies_of_the_rest() {
    for seed in 0..48 {
        let (mut village, mut rng) = (Village::of(7), Rng::with_seed(seed));
        let bytes =
            [0, 1, 65_536, 65_537, rng.usize(..MODULE_BYTES), MODULE_BYTES][seed as usize % 6];
        let (hash, blob) = village.give_blob(&[0, 1, 2, 3, 4], bytes);
        let (lies, mut loss) = ([(); 5].map(|()| rng.u8(..5)), rng.fork());
        village.censor = Some(Box::new(move |_, _, _| loss.u8(..100) < 3));
        village.forger = Some(Box::new(move |from, _, frame| {
            let Frame::Message(message) = frame else { return };
            let (Message::Chunk(chunk), 1..5) = (&mut *message, from) else { return };
            let is_poll = matches!(chunk.object, Object::Blob(_, 0)) && chunk.index == 0;
            match lies[from] {
                // A false part, whose chunks agree with each other.
                0 => {
                    (chunk.index, chunk.count, chunk.bytes) = (0, 1, "false".into());
                    chunk.version = *blake3::hash(b"false").as_bytes().first_chunk().unwrap();
                }
                1 => chunk.bytes = vec![rng.u8(..); chunk.bytes.len()].into(),
                2 if !is_poll => *message = Message::Missing(chunk.object),
                3 if !is_poll => *message = Message::AskNeighbours,
                // It drips a true part, or one that has no end.
                4 if seed >= 24 && !is_poll && rng.u8(..) > 0 => *message = Message::AskNeighbours,
                4 if seed >= 24 => {}
                _ => (chunk.index, chunk.count) = (rng.u32(..30_000), 30_000),
            }
        }));
        village.ask_for_blob(5..7, hash);
        let seconds = village.await_blob(5..7, &blob);
        assert!(seconds < 20.0, "{seconds} s with the lies {lies:?}");
    }
}

#[test]
fn peers_that_order_a_blob_without_end_do_not_keep_it_from_another() {
    let mut village = Village::of(8);
    let (hash, blob) = village.give_blob(&[0], 300_000);
    village.ask_for_blob([7], hash);
    let name = *hash.first_chunk().unwrap();
    for turn in 0..3000 {
        let mut order = Vec::new();
        Frame::Message(Message::Fetch(Object::Blob(name, turn % 4), 0, u128::MAX))
            .write(&mut order);
        (1..7).for_each(|greedy| village.inject(greedy, 0, &order));
        village.run(0.011);
        if let [(_, fetched)] = &village.houses[7].blobs[..] {
            return assert!(*fetched == blob);
        }
    }
    panic!("it never came");
}

#[test]
fn an_offered_blob_counts_as_spread_only_once_most_voters_hold_it() {
    let mut village = Village::with_settings(8, |it| it.followers.extend(5..8));
    let hash = village.give_blob(&[7], 300_000).0;
    let offer = BlobOffer::sign(&village.world, &identity(255), hash);
    village.censor = Some(Box::new(|_, to, datagram| {
        let is_chunk = |it| matches!(it, Frame::Message(Message::Chunk(_)));
        to < 3 && Frame::parse(datagram).flatten().any(is_chunk)
    }));
    assert!(!village.spreads(7, offer) && village.holders() == 5);
    village.censor = None;
    assert!(village.spreads(7, offer) && village.holders() > 5);
}

#[test]
fn the_owners_offer_reaches_a_whole_town_and_nobody_elses_reaches_anyone() {
    let mut town = Village::on_strong_lines(100, 1, |_| {});
    town.settle();
    let (hash, blob) = town.give_blob(&[0], 100_000);
    assert!(!town.spreads(0, BlobOffer::sign(&town.world, &identity(0), hash)));
    assert!(town.houses.iter().all(|it| it.offered.is_empty()));
    assert!(town.spreads(0, BlobOffer::sign(&town.world, &identity(255), hash)));
    town.cut_power(0);
    town.await_blob(1..100, &blob);
}

#[test]
fn a_spread_among_two_is_never_confirmed_without_the_other() {
    let mut village = Village::of(2);
    village.isolate(&[0]);
    for number in 0..200 {
        let offer = BlobOffer::sign(&village.world, &identity(255), [number; 32]);
        assert!(!village.with(0, |peer, now| peer.spread_blob(now, offer)), "{number}");
    }
}
