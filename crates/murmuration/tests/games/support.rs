//! A world of a few named players, and waits that fail if they last too long.

use std::time::{Duration, Instant};

use murmuration::*;
use tempfile::TempDir;

/// Only a broken peer takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
pub fn until(mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[track_caller]
pub fn answer<T>(mut pending: Pending<T>) -> T {
    let mut answer = None;
    until(|| (answer = pending.try_take(), answer.is_some()).1);
    answer.unwrap()
}

#[track_caller]
pub fn assert_gets_on(node: &Node) {
    let start = Instant::now();
    while node.status().phase != Phase::Live {
        let Status { phase, round, reason, .. } = node.status();
        assert!(
            start.elapsed().as_secs() < 40,
            "after 40 s it is {phase:?} at round {round}: {reason}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Repeats a set-up that must fit in a window of real time, and gives none if a busy machine missed that.
#[track_caller]
pub fn in_time<T>(mut set_up: impl FnMut() -> Option<T>) -> T {
    (0..5).find_map(|_| set_up()).expect("the machine is too slow for this story")
}

/// The next delivery that is the same at every peer.
#[track_caller]
pub fn next_item(stream: &mut Subscription) -> Result<Delivery, Stopped> {
    loop {
        match stream.next_timeout(PATIENCE)?.expect("it never came") {
            Delivery::Gap(Gap::Late { .. }) => {}
            delivery => return Ok(delivery),
        }
    }
}

/// The payload of the next event.
pub fn next(stream: &mut Subscription) -> Result<String, GivenUp> {
    loop {
        match stream.next_timeout(PATIENCE).map(Option::unwrap) {
            Ok(Delivery::Event(event)) => return Ok(String::from_utf8_lossy(&event.payload).into()),
            Ok(Delivery::Gap(Gap::Late { .. })) => {}
            Err(Stopped::GivenUp(given_up)) => return Err(given_up),
            other => panic!("{other:?}"),
        }
    }
}

pub struct Game {
    pub world: WorldFile,
    pub owner: OwnerKey,
    pub dir: TempDir,
    pub retention_bytes: u64,
}

impl Game {
    pub fn new(round_ms: u32) -> Self {
        let (mut world, owner) = WorldFile::generate();
        world.world.round_ms = round_ms;
        Self { world, owner, dir: TempDir::new().unwrap(), retention_bytes: 1 << 30 }
    }

    /// Ann is the founder.
    pub fn start(&self, name: &str, join: Option<&Node>) -> Node {
        let mut options = Options::new(self.world.clone(), self.dir.path().join(name));
        options.found = name == "ann";
        options.join.extend(join.map(|node| node.status().contact.into()));
        self.run(options)
    }

    pub fn run(&self, mut options: Options) -> Node {
        options.listen = "127.0.0.1:0".parse().unwrap();
        (options.search_lan, options.no_port_mapping) = (false, true);
        (options.publish_timeout, options.retention_bytes) = (PATIENCE, self.retention_bytes);
        Node::start(options).unwrap()
    }

    /// Ann and Bob, both seated, after one event.
    pub fn two(&self) -> (Node, Node) {
        let ann = self.start("ann", None);
        let bob = self.start("bob", Some(&ann));
        until(|| bob.status().council.seated);
        until(|| bob.publish("before").wait().is_ok());
        until(|| ann.status().position == Position(1));
        (ann, bob)
    }

    pub fn recover(&self, node: &Node) {
        until(|| node.recover(&self.owner, &node.call_roll().wait().unwrap()).wait().is_ok());
        answer(node.live()).unwrap();
    }

    pub fn enter(&self, name: &str, join: Option<&Node>) -> Node {
        let node = self.start(name, join);
        answer(node.live()).unwrap();
        until(|| node.status().council.seated);
        node
    }

    /// Bob goes on alone and publishes under the key "trade 7". Ann's later recovery gives that up.
    pub fn overrule_bob(&self) -> [Node; 2] {
        let ann = self.enter("ann", None);
        let bob = self.enter("bob", Some(&ann));
        ann.stop().wait();
        self.recover(&bob);
        answer(bob.publish_with_key("Bob buys ore", b"trade 7")).unwrap();
        bob.stop().wait();
        let ann = self.start("ann", None);
        self.recover(&ann);
        assert_eq!(answer(ann.publish("Ann buys ore")).unwrap().position, Position(1));
        let bob = self.start("bob", Some(&ann));
        until(|| bob.status().cause == Cause::GivenUp);
        [ann, bob]
    }

    pub fn go_on_alone(&self, node: &Node, events: &[&'static str]) {
        self.recover(node);
        for &event in events {
            node.publish(event).wait().unwrap();
        }
    }
}

pub fn publish(node: &Node, events: &[&'static str]) {
    events.iter().for_each(|&event| until(|| node.publish(event).wait().is_ok()));
}

pub fn run_to(node: &Node, round: u64) {
    while node.status().round < Round(round) {
        let before = node.status().round;
        until(|| node.status().round > before);
    }
}

/// A world whose publishers reach a checkpoint, which comes after each MiB, within a second.
pub fn fast_world(round_ms: u32) -> Game {
    let mut game = Game::new(round_ms);
    let world = &mut game.world.world;
    (world.publisher_bytes_per_s, world.capacity_bytes_per_s) = (4_000_000, 8_000_000);
    game
}

pub fn pass_checkpoint(node: &Node) {
    let old = node.status().checkpoint;
    let (mut sent, payload) = (0, vec![0; MAX_PAYLOAD_BYTES]);
    while sent < 1 << 20 {
        let calls = Vec::from_iter((0..8).map(|_| node.publish(payload.clone())));
        sent += payload.len() * calls.into_iter().filter_map(|it| it.wait().ok()).count();
    }
    until(|| node.status().checkpoint != old);
}
