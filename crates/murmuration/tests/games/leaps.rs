//! Real newcomers with an old ticket, which start at a snapshot and fetch the history before it afterwards.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use murmuration::*;

use crate::support::*;

pub fn add_stretch(ann: &Node) {
    let goal = ann.status().position + 5000;
    while ann.status().position < goal {
        let calls = Vec::from_iter((0..500u32).map(|it| ann.publish(it.to_string())));
        calls.into_iter().for_each(|it| drop(it.wait()));
    }
    pass_checkpoint(ann);
}

/// A host with some 20,000 events in several stretches, and a snapshot sealed after those. Gives its first ticket too.
pub fn aged_world(game: &Game) -> (Node, Ticket) {
    let path = game.dir.path().join("ann");
    let ann = game.run(
        Options::host(path, |world, me| {
            *world = World { owner: world.owner, ..game.world.world.clone() };
            world.voters = vec![me];
        })
        .unwrap(),
    );
    answer(ann.live()).unwrap();
    let ticket = ann.ticket();
    run_to(&ann, 100);
    for _ in 0..4 {
        add_stretch(&ann);
    }
    ann.put_snapshot(ann.place(), "the state").wait().unwrap();
    until(|| ann.status().sealed_snapshot.is_some());
    run_to(&ann, ann.status().round.0 + 100);
    (ann, ticket)
}

/// Reads through a position, and gives each item with its place.
pub fn read(node: &Node, after: Bookmark, through: Position) -> Vec<(Delivery, Bookmark)> {
    let (mut stream, mut items) = (node.subscribe(after), Vec::new());
    while stream.position() < through {
        items.push((next_item(&mut stream).unwrap(), stream.bookmark()));
    }
    items
}

#[test]
fn a_newcomer_that_has_leapt_gives_a_reader_every_event_across_any_restarts() {
    let game = fast_world(10);
    let (ann, ticket) = aged_world(&game);
    let end = ann.status().position;
    let all = read(&ann, Bookmark::default(), end);
    for seed in 0..3 {
        let (mut rng, path) =
            (fastrand::Rng::with_seed(seed), game.dir.path().join(format!("{seed}")));
        let (mut own, mut has_leapt) = (Vec::<(Delivery, Bookmark)>::new(), false);
        while own.len() < all.len() {
            let bob = game.run(Options::join(&ticket, &path).unwrap());
            let place = own.last().map(|it| it.1).unwrap_or_default();
            if rng.bool() {
                answer(bob.live()).unwrap();
                own.extend(read(&bob, place, end.min(place.position + rng.u64(..12_000))));
            }
            std::thread::sleep(Duration::from_millis(rng.u64(..100)));
            has_leapt |= path.join("log/past").exists();
            bob.stop().wait();
        }
        assert!(own == all && has_leapt, "seed {seed}");
    }
}

#[test]
fn with_a_fresh_ticket_a_reader_from_the_beginning_gets_a_gap_unless_its_peer_is_an_archive() {
    let game = fast_world(10);
    let (ann, _) = aged_world(&game);
    let (end, ticket) = (ann.status().position, ann.ticket());
    let join = |name, retention_bytes| {
        let mut options = Options::join(&ticket, game.dir.path().join(name)).unwrap();
        (options.listen, options.search_lan) = ("127.0.0.1:0".parse().unwrap(), false);
        (options.no_port_mapping, options.retention_bytes) = (true, retention_bytes);
        Node::start(options).unwrap()
    };
    let first = next_item(&mut join("bob", 1 << 30).subscribe(Position(0)));
    assert!(matches!(first, Ok(Delivery::Gap(Gap::Lost { .. }))), "{first:?}");
    assert!(
        read(&join("cat", 2 << 30), Bookmark::default(), end)
            == read(&ann, Bookmark::default(), end)
    );
}

#[test]
fn history_outlasts_the_only_peer_that_had_it_although_no_reader_has_asked() {
    let game = fast_world(10);
    let (ann, ticket) = aged_world(&game);
    let end = ann.status().position;
    let all = read(&ann, Bookmark::default(), end);
    let bob = game.run(Options::join(&ticket, game.dir.path().join("bob")).unwrap());
    assert_eq!(answer(bob.snapshot(Position(0))).unwrap().unwrap().bytes, "the state");
    let mut hasty = bob.subscribe(Position(0));
    hasty.prefer_snapshots();
    while !matches!(next_item(&mut hasty).unwrap(), Delivery::Gap(Gap::Lost { .. })) {
        assert!(hasty.position() < end, "it has replayed everything");
    }
    until(|| bob.stats().log.retained_after == Position(0));

    // A place in what was fetched afterwards is checked like any other.
    let middle = all[all.len() / 2].1;
    let false_place = Bookmark { checksum: middle.checksum.map(|it| !it), ..middle };
    assert!(matches!(next_item(&mut bob.subscribe(false_place)), Err(Stopped::GivenUp(_))));

    ann.stop().wait();
    assert!(read(&bob, Bookmark::default(), end) == all);
}

/// The events that a new reader gets after a place and through a position, between its gaps.
pub fn events(node: &Node, after: Bookmark, through: Position) -> Vec<Event> {
    let (mut stream, mut events) = (node.subscribe(after), Vec::new());
    stream.allow_gaps();
    while stream.position() < through {
        if let Delivery::Event(event) = next_item(&mut stream).unwrap() {
            events.extend((event.position <= through).then_some(event));
        }
    }
    events
}

/// Cat and Dan each have a part of what Bob has missed and the host has dropped. They are away when Bob comes back.
#[test]
fn a_lost_gap_is_never_final_and_a_reader_gets_what_its_holders_bring_back_in_any_order() {
    let mut game = fast_world(10);
    game.retention_bytes = 2 << 20;
    let (ann, _) = aged_world(&game);
    game.retention_bytes = 1 << 30;
    let age = |stretches| {
        for _ in 0..stretches {
            pass_checkpoint(&ann);
            ann.put_snapshot(ann.place(), "the state").wait().unwrap();
            run_to(&ann, ann.status().round.0 + 70);
        }
    };
    let visit = |name, stretches| {
        let options = Options::join(&ann.ticket(), game.dir.path().join(name)).unwrap();
        let node = game.run(options.clone());
        answer(node.live()).unwrap();
        age(1);
        let start = ann.status().checkpoint.unwrap().position;
        age(stretches);
        let end = ann.status().checkpoint.unwrap().position;
        let (own, place) = (events(&node, start.into(), end), node.place());
        node.stop().wait();
        until(|| (age(1), ann.stats().log.retained_after > place.position).1);
        (options, place, own)
    };
    let (options, place, _) = visit("bob", 0);
    let holders = [visit("cat", 1), visit("dan", 1)];
    let end = ann.status().position;
    let bob = game.run(options.clone());
    let mut known = events(&bob, place, end);
    bob.stop().wait();

    for (holder, _, own) in holders.iter().rev() {
        assert!(!own.is_empty() && own.iter().all(|it| !known.contains(it)));
        let (bob, holder) = (game.run(options.clone()), game.run(holder.clone()));
        answer(holder.live()).unwrap();
        answer(bob.live()).unwrap();
        let all = events(&bob, place, end);
        assert!(own.iter().chain(&known).all(|it| all.contains(it)));
        assert!(all.is_sorted_by(|a, b| a.position < b.position));
        known = all;
        [holder, bob].into_iter().for_each(|it| it.stop().wait());
    }
    assert!(options.data_dir.join("log/past/2").exists());
    assert!(events(&game.run(options), place, end) == known);
}

/// A host, and the folder of a stopped peer that has fetched all that it had skipped.
pub fn backfilled(game: &Game) -> (Node, Options) {
    let (ann, ticket) = aged_world(game);
    let options = Options::join(&ticket, game.dir.path().join("bob")).unwrap();
    let bob = game.run(options.clone());
    read(&bob, Bookmark::default(), ann.status().position);
    bob.stop().wait();
    (ann, options)
}

fn past_segments(options: &Options) -> Vec<PathBuf> {
    let files = fs::read_dir(options.data_dir.join("log/past")).unwrap();
    let mut segments = Vec::from_iter(files.map(|it| it.unwrap().path()));
    segments.sort();
    segments
}

#[test]
fn damage_to_the_end_of_fetched_history_leaves_the_rest_and_a_failing_disk_leaves_all() {
    let game = fast_world(10);
    let (ann, mut options) = backfilled(&game);
    let end = ann.status().position;
    let all = read(&ann, Bookmark::default(), end);
    let segments = past_segments(&options);

    // A folder in a file's place cannot be read.
    let unreadable = options.data_dir.join("log/past/0000009999.seg");
    fs::create_dir(&unreadable).unwrap();
    (options.listen, options.search_lan) = ("127.0.0.1:0".parse().unwrap(), false);
    options.no_port_mapping = true;
    assert!(Node::start(options.clone()).is_err());
    fs::remove_dir(&unreadable).unwrap();
    assert_eq!(past_segments(&options), segments);

    let last = segments.last().unwrap();
    let mut bytes = fs::read(last).unwrap();
    bytes[1000] ^= 1;
    fs::write(last, bytes).unwrap();
    let kept = fs::read(&segments[0]).unwrap();
    let bob = game.run(options.clone());
    assert!(fs::read(&segments[0]).is_ok_and(|it| it == kept), "it has dropped sound history");
    assert!(read(&bob, Bookmark::default(), end) == all);
}

#[test]
fn a_game_that_returns_with_a_full_log_keeps_what_it_has_missed_as_a_replay_would() {
    let mut game = fast_world(10);
    let (ann, ticket) = aged_world(&game);
    game.retention_bytes = 8 << 20;
    let options = Options::join(&ticket, game.dir.path().join("bob")).unwrap();
    let bob = game.run(options.clone());
    answer(bob.live()).unwrap();
    (0..8).for_each(|_| pass_checkpoint(&ann));
    let place = ann.place();
    until(|| bob.status().position >= place.position);
    bob.stop().wait();

    (0..4).for_each(|_| add_stretch(&ann));
    run_to(&ann, ann.status().round.0 + 100);
    ann.put_snapshot(ann.place(), "a later state").wait().unwrap();
    let end = ann.status().position;
    until(|| ann.status().sealed_snapshot.is_some_and(|it| it.position == end));
    run_to(&ann, ann.status().round.0 + 100);
    fs::write(options.data_dir.join(HAS_GAME), "a module").unwrap();
    let bob = game.run(options);
    until(|| bob.status().position >= end);
    until(|| bob.stats().log.missing.is_none());
    assert!(read(&bob, place, end) == read(&ann, place, end));
}
