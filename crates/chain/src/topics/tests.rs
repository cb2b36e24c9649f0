use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::*;
use crate::block::Block;
use crate::council::Notary;
use crate::handover::{Trustee, Trustees};
use crate::types::codec::{pack, unpack};
use crate::types::*;

fn topic(number: u64) -> Topic {
    format!("island {number}").parse().unwrap()
}

fn topics(numbers: &[u64]) -> Topics {
    Topics::new(numbers.iter().copied().map(topic)).unwrap()
}

fn trustees() -> Arc<Trustees> {
    let trustee = |it| Trustee::new(PeerId([it; 32]), &Scheme::Insecure.key(&VoteSecret([it; 32])));
    Arc::new(Trustees::first(Round(0), HistoryId(0), [1; 32], (0..5).map(trustee).collect()))
}

/// Rounds of up to `most` events each, in as many topics and in none.
fn history(rounds: u64, most: u64) -> Vec<Block> {
    let (mut rng, mut after) = (fastrand::Rng::with_seed(most), Position(0));
    let block = |round: u64| {
        let count = rng.u64(..=most);
        let event = |sequence| Event {
            position: after + sequence + 1,
            id: EventId {
                timestamp: Timestamp(round << 8 | 7),
                broadcaster: PeerId([9; 32]),
                sequence,
            },
            topic: Some(topic(rng.u64(..most))).filter(|_| rng.u8(..8) > 0),
            payload: vec![rng.u8(..); 3].into(),
        };
        let mut block = Block::new(Round(round), after, (0..count).map(event).collect());
        (block.keys, after) = ((0..count).map(Some).collect(), block.through());
        block
    };
    (1..=rounds).map(block).collect()
}

fn head_of(blocks: &[Block]) -> Head {
    let tip = blocks.iter().filter_map(Index::of).fold(Tip::default(), |tip, it| tip.after(&it));
    Head { end: RoundEnd::of(blocks.last().unwrap()), tip, snapshot: None }
}

/// Each vote is a place, and whose secret signs for it.
fn signed(head: Head, votes: &[(u16, u8)], forgers: &mut Vec<u16>) -> Option<SignedHead> {
    let (mut notary, mut tally) = (Notary::new([0; 32], Scheme::Insecure), HeadTally::default());
    votes.iter().find_map(|&(place, secret)| {
        let vote = head.sign(&mut notary, (&trustees(), place), &VoteSecret([secret; 32]));
        tally.add(&mut notary, &trustees(), vote, forgers)
    })
}

fn sent(blocks: &[Block], topics: &Topics) -> (Vec<Slice>, SignedHead) {
    let slices = blocks.iter().filter_map(Index::of).map(|it| it.slice(topics)).collect();
    (slices, signed(head_of(blocks), &[(0, 0), (2, 2), (4, 4)], &mut Vec::new()).unwrap())
}

fn reader(topics: &Topics, tip: Tip, after: Position) -> Result<TopicReader, Malformed> {
    TopicReader::new([0; 32], Scheme::Insecure, trustees(), topics.clone(), tip, after)
}

fn read(
    mut reader: TopicReader,
    (slices, head): &(Vec<Slice>, SignedHead),
) -> Result<Vec<Event>, Malformed> {
    slices.iter().try_for_each(|it| reader.take_slice(it))?;
    Ok(reader.take_head(head)?.into_iter().flat_map(|it| it.events).map(|it| it.0).collect())
}

fn from_the_start(topics: &Topics) -> TopicReader {
    reader(topics, Tip::default(), Position(0)).unwrap()
}

fn events_in(blocks: &[Block], topics: &Topics) -> Vec<Event> {
    let all = blocks.iter().flat_map(Block::events);
    all.filter(|it| it.topic.iter().any(|it| topics.contains(it))).cloned().collect()
}

#[test]
fn a_reader_gets_exactly_the_events_of_its_topics() {
    for blocks in [1, 2, 5, 200].map(|most| history(30, most)) {
        for topics in [&[][..], &[0], &[999], &[0, 1, 3, 999], &Vec::from_iter(0..64)].map(topics) {
            let events = read(from_the_start(&topics), &sent(&blocks, &topics));
            assert_eq!(events, Ok(events_in(&blocks, &topics)));
        }
    }
}

#[test]
fn a_gateway_can_leave_out_no_round_and_no_topic_and_can_start_no_later() {
    let (blocks, own) = (history(12, 6), topics(&[0, 1]));
    let (honest, partial) = (sent(&blocks, &own), sent(&blocks, &topics(&[0])));
    assert!(read(from_the_start(&own), &partial).is_err());
    assert!(read(from_the_start(&own), &sent(&blocks, &topics(&[]))).is_err());
    for at in 0..honest.0.len() {
        let mut short = honest.clone();
        short.0.remove(at);
        assert!(read(from_the_start(&own), &short).is_err());
    }
    // A round's only topic is passed off as another.
    let lone = history(4, 1);
    assert!(read(from_the_start(&topics(&[0])), &sent(&lone, &topics(&[1]))).is_err());

    let (tip, rest) = (head_of(&blocks[..6]).tip, (sent(&blocks[6..], &own).0, honest.1));
    assert!(reader(&own, tip, Position(tip.end.position.0 - 1)).is_err());
    let events = read(reader(&own, tip, tip.end.position).unwrap(), &rest);
    assert_eq!(events, Ok(events_in(&blocks[6..], &own)));
    let mut backdated = tip;
    backdated.end.position = Position(0);
    assert!(read(reader(&own, backdated, Position(0)).unwrap(), &rest).is_err());
}

#[test]
fn no_flipped_bit_changes_what_a_reader_gives_out() {
    let (blocks, own) = (history(4, 6), topics(&[0, 1, 2]));
    let (bytes, truth) = (pack(&sent(&blocks, &own)), events_in(&blocks, &own));
    assert!(!truth.is_empty());
    for bit in 0..8 * bytes.len() {
        let mut bytes = bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let events = unpack(&bytes).and_then(|it| read(from_the_start(&own), &it));
        assert!(events.is_err() || events.as_ref() == Ok(&truth), "{bit}");
    }
}

#[test]
fn a_head_takes_most_trustees_and_a_forger_cannot_spoil_it() {
    let (head, mut forgers) = (head_of(&history(3, 6)), Vec::new());
    assert_eq!(signed(head, &[(0, 0), (1, 1), (1, 1), (9, 9)], &mut forgers), None);
    assert!(signed(head, &[(0, 0), (1, 7), (2, 2), (3, 3)], &mut forgers).is_some());
    assert_eq!(forgers, [1]);
}

#[test]
fn a_client_reads_only_the_table_and_its_own_sections_of_a_snapshot() {
    let section = |it| (topic(it), Bytes::from(vec![it as u8; 1000 * it as usize]));
    let sections = Sections { topics: (0..100).map(section).collect(), rest: "the bank".into() };
    let bytes = sections.join();
    assert_eq!(Sections::split(&bytes), sections);
    assert!(bytes.starts_with(b"murmuration-sections-1 000001577\n0 island 0\n1000 island 1\n"));
    let select = |bytes: &Bytes| {
        let offer = Offer { position: Position(1), bytes: bytes.len() as u32, hash: [0; 32] };
        let mut fetched = 0;
        let read = |range| Some(bytes.slice(range)).inspect(|it| fetched += it.len());
        (select_sections(&offer, &topics(&[0, 99, 999]), read).unwrap(), fetched)
    };
    assert_eq!(select(&bytes), (BTreeMap::from([0, 99].map(section)), 33 + 1577 + 99_000));

    for plain in [Bytes::new(), vec![7; 100].into(), bytes.slice(..30), bytes.slice(..5000)] {
        assert_eq!(Sections::split(&plain), Sections { rest: plain.clone(), ..Default::default() });
        assert!(select(&plain).0.is_empty());
    }
}
