//! World time, presence, rules and showdowns, on real peers through the public API.

mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use murmuration::*;
use tempfile::TempDir;
use waiting::{PATIENCE, answer, until};

fn new_world() -> WorldFile {
    let mut world = WorldFile::generate().0;
    world.world.round_ms = 20;
    world
}

fn options(world: &WorldFile, dir: &TempDir, join: Option<&Node>) -> Options {
    let mut options = Options::new(world.clone(), dir.path());
    options.listen = "127.0.0.1:0".parse().unwrap();
    options.found = join.is_none();
    options.join.extend(join.map(|node| node.status().contact.into()));
    options.publish_timeout = PATIENCE;
    options
}

fn enter(world: &WorldFile, dir: &TempDir, join: Option<&Node>) -> Node {
    let node = Node::start(options(world, dir, join)).unwrap();
    answer(node.live()).unwrap();
    until(|| node.status().council.seated);
    node
}

fn party<const N: usize>(world: &WorldFile) -> ([Node; N], [TempDir; N]) {
    let dirs = [(); N].map(|()| TempDir::new().unwrap());
    let host = enter(world, &dirs[0], None);
    let guest = |index| enter(world, &dirs[index], Some(&host));
    (std::array::from_fn(|index| if index == 0 { host.clone() } else { guest(index) }), dirs)
}

/// The next delivery that is the same at every peer.
#[track_caller]
fn next(stream: &mut Subscription) -> Delivery {
    loop {
        match stream.next_timeout(PATIENCE).unwrap().expect("it never came") {
            Delivery::Gap(Gap::Late { .. }) => {}
            delivery => return delivery,
        }
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A game that is woken every 7 ms from `start` to `end`. It returns all that it read.
fn play(node: &Node, start: Duration, end: Duration) -> Vec<Delivery> {
    let (mut stream, mut story, mut due) = (node.subscribe(Position(0)), Vec::new(), start);
    stream.wake_at(due);
    while due < end {
        let (before, delivery) = (stream.time(), next(&mut stream));
        assert!(stream.time() >= before, "time ran back");
        if let Delivery::Time(time) = delivery {
            assert_eq!((time, stream.time()), (due, due));
            due += Duration::from_millis(7);
            stream.wake_at(due);
        } else {
            assert!(stream.time() < due, "an event came before an earlier wake-up");
        }
        story.push(delivery);
    }
    story
}

#[test]
fn wake_ups_have_one_place_among_events_whether_read_live_or_from_the_log() {
    let world = new_world();
    let (nodes, dirs) = party::<3>(&world);
    let start = nodes[0].time();
    let end = start + seconds(3);
    let stories = std::thread::scope(|scope| {
        let games = nodes.each_ref().map(|node| scope.spawn(move || play(node, start, end)));
        // The last second is idle.
        for node in nodes.iter().cycle().take_while(|_| nodes[0].time() < start + seconds(2)) {
            drop(node.publish("move"));
            std::thread::sleep(Duration::from_millis(5));
        }
        games.map(|game| game.join().unwrap())
    });
    assert!(stories[0].iter().filter(|it| matches!(it, Delivery::Event(_))).count() > 20);
    assert!(stories.iter().all(|story| *story == stories[0]));

    // Alone, the peer holds, so it has only its log to tell the time by.
    nodes.iter().for_each(|node| node.stop().wait());
    let alone = Node::start(options(&world, &dirs[1], None)).unwrap();
    assert_eq!(play(&alone, start, end), stories[0]);
}

#[test]
fn time_stands_still_while_the_world_holds() {
    let world = new_world();
    let ([host, guest], dirs) = party(&world);
    guest.stop().wait();
    until(|| host.status().phase == Phase::Holding);
    let (held_at, mut stream) = (host.time(), host.subscribe(Position(0)));
    let due = held_at + Duration::from_millis(1);
    stream.wake_at(due);
    assert_eq!(stream.next_timeout(seconds(5)).unwrap(), None);

    let (back, _guest) = (Instant::now(), Node::start(options(&world, &dirs[1], None)).unwrap());
    assert_eq!(next(&mut stream), Delivery::Time(due));
    answer(host.live()).unwrap();
    // The rounds that were open when it stopped are all that the stall counts for.
    assert!(host.time() - held_at < back.elapsed() + seconds(1));
}

#[test]
fn the_stream_says_who_is_here_and_resumes_between_joins() {
    let mut world = new_world();
    world.world.presence = true;
    let ([host, ann, bob], dirs) = party(&world);
    let receipt = answer(bob.publish("hello")).unwrap();
    answer(bob.leave()).unwrap();
    let read = |node: &Node, after: u64| {
        let mut stream = node.subscribe(Position(after));
        Vec::from_iter((after + 1..=5).map(|position| {
            let (peer, joined) = match next(&mut stream) {
                Delivery::Presence(it) => (it.peer, Some(it.joined)),
                Delivery::Event(it) => (it.id.broadcaster, None),
                other => panic!("{other:?}"),
            };
            assert_eq!(stream.position(), Position(position));
            (peer, joined)
        }))
    };
    let [joined, left] = [Some(true), Some(false)];
    let story = [
        (host.id(), joined),
        (ann.id(), joined),
        (bob.id(), joined),
        (bob.id(), None),
        (bob.id(), left),
    ];
    assert_eq!((read(&host, 0), read(&ann, 0)), (story.to_vec(), story.to_vec()));
    assert_eq!(receipt.position, Position(4));
    assert_eq!(
        host.players(),
        Players { position: Position(5), ids: [host.id(), ann.id()].into() }
    );

    ann.stop().wait();
    assert_eq!(verify_log(dirs[1].path()).unwrap().through, Position(5));
    assert_eq!(read(&Node::start(options(&world, &dirs[1], None)).unwrap(), 2), story[2..]);
}

#[test]
fn a_game_with_other_rules_than_its_worlds_does_not_start() {
    let (mut world, dir) = (new_world(), TempDir::new().unwrap());
    world.world.rules = "skyreach 3".into();
    let mut options = options(&WorldFile::from_text(&world.to_text()).unwrap(), &dir, None);
    options.rules = Some("skyreach 2".into());
    let error = Node::start(options.clone()).unwrap_err();
    assert!(matches!(&error, StartError::OtherRules { world, .. } if world == "skyreach 3"));
    options.rules = Some("skyreach 3".into());
    let host = Node::start(options).unwrap();

    // Editing the file makes another world, which the host turns down.
    let edited = WorldFile::from_text(&world.to_text().replace("skyreach 3", "skyreach 2"));
    let dir = TempDir::new().unwrap();
    let guest = Node::start(self::options(&edited.unwrap(), &dir, Some(&host))).unwrap();
    assert!(matches!(answer(guest.stopped()), Stopped::WrongWorld(_)));
}

fn showdown(node: &Node, commit_in: u64, reveal_in: u64) -> Showdown {
    let (after, now) = (node.status().position, node.time());
    let (commit_by, reveal_by) = (now + seconds(commit_in), now + seconds(reveal_in));
    Showdown { name: "island 7".into(), after, commit_by, reveal_by, players: BTreeSet::new() }
}

#[test]
fn bids_stay_sealed_until_the_close_and_survive_a_restart() {
    let world = new_world();
    let ([host, ann, bob, cat, dan], dirs) = party(&world);
    let terms = showdown(&host, 4, 20);
    let watching = host.commit_reveal(&terms, None);
    let bids = [(&ann, "ann bids 70"), (&bob, "bob bids 80"), (&cat, "cat bids 90")];
    let [anns, ..] = bids.map(|(node, bid)| node.commit_reveal(&terms, Some(bid.as_bytes())));
    until(|| ann.status().position == Position(3));
    drop(ann.commit_reveal(&terms, Some(b"ann thinks again")));
    bob.stop().wait();
    // Bob's next run does not know his bid.
    let bob = enter(&world, &dirs[2], Some(&host));
    let bobs = bob.commit_reveal(&terms, None);

    let result = answer(watching).unwrap();
    let ids = [ann.id(), bob.id(), cat.id()];
    let values =
        ids.into_iter().zip(["ann bids 70", "bob bids 80", "cat bids 90"].map(Bytes::from));
    assert_eq!((&result.values, result.withheld.len()), (&BTreeMap::from_iter(values), 0));
    // Dan asks afterwards, and his bid is never published.
    let dans = dan.commit_reveal(&terms, Some(b"dan bids 91"));
    assert!([anns, bobs, dans].into_iter().all(|call| answer(call).unwrap() == result));

    let mut stream = host.subscribe(Position(0));
    stream.wake_at(terms.reveal_by);
    let mut is_closed = Vec::new();
    while let Delivery::Event(event) = next(&mut stream) {
        assert!(event.payload.starts_with(SHOWDOWN_PREFIX));
        assert!(!event.payload.windows(4).any(|part| part == b"bids"));
        is_closed.push(stream.time() >= terms.commit_by);
    }
    assert_eq!(is_closed, [false, false, false, true, true, true]);
}

#[test]
fn a_player_that_stops_after_committing_is_named_and_the_die_still_falls() {
    let ([host, ann, bob], _dirs) = party(&new_world());
    let terms = showdown(&host, 4, 8);
    let [hosts, anns, _] = [&host, &ann, &bob].map(|node| node.commit_reveal(&terms, Some(b"")));
    until(|| host.status().position == Position(3));
    bob.stop().wait();
    let result = answer(hosts).unwrap();
    assert!(host.time() >= terms.reveal_by);
    assert_eq!((result.values.len(), &result.withheld), (2, &[bob.id()].into()));
    assert!((1..=6).contains(&result.roll(6).unwrap()));
    assert_eq!(answer(anns).unwrap(), result);
}

#[test]
fn a_peer_that_lacks_part_of_a_showdown_gives_no_result() {
    let dir = TempDir::new().unwrap();
    let mut options = options(&new_world(), &dir, None);
    options.retention_bytes = 1 << 16;
    let (world, host) = (options.world.clone(), Node::start(options).unwrap());
    answer(host.live()).unwrap();
    let terms = showdown(&host, 2, 4);
    assert_eq!(answer(host.commit_reveal(&terms, Some(b"bid"))).unwrap().values.len(), 1);
    while host.stats().log.retained_after == Position(0) {
        drop(answer(host.publish(vec![0; MAX_PAYLOAD_BYTES])));
    }
    host.stop().wait();
    let host = enter(&world, &dir, None);
    let lost = answer(host.commit_reveal(&terms, None));
    assert!(matches!(lost, Err(ShowdownError::Lost(through)) if through > Position(2)), "{lost:?}");
}

#[test]
fn a_friend_that_quits_takes_no_time_from_a_showdown() {
    let world = new_world();
    let ([host, ann, bob], dirs) = party(&world);
    let (start, began) = (host.time(), Instant::now());
    let terms = showdown(&host, 4, 8);
    let bid = ann.commit_reveal(&terms, Some(b"70"));
    answer(bob.leave()).unwrap();
    answer(host.publish("move")).unwrap();
    assert!(host.time() < host.world().round() * host.status().round.0 as u32);
    // An idle world's time is up to one batch of rounds old.
    assert!(host.time() - start < began.elapsed() + seconds(1));
    assert_eq!(answer(bid).unwrap().values.len(), 1);

    let story = play(&host, start, terms.commit_by);
    [host, ann].iter().for_each(|node| node.stop().wait());
    let alone = Node::start(options(&world, &dirs[1], None)).unwrap();
    assert_eq!(play(&alone, start, terms.commit_by), story);
}
