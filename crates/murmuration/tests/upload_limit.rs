//! A real peer keeps its upload limit, down to nothing, by the bytes that leave its socket.
//!
//! Peers with no limit run beside it and must go over, which shows that the load is enough to tell.

mod waiting;

use std::time::{Duration, Instant};

use murmuration::*;
use tempfile::TempDir;
use waiting::{PATIENCE, answer, eventually, until};

/// What a peer may send beyond its limit: its votes, heartbeats and acknowledgements. Those come to
/// about 25 kB a second here, and a peer with no limit sends 400.
const OWN_BYTES_PER_S: u64 = 40_000;
/// The same while nobody publishes, when they come to less than half of this.
const IDLE_BYTES_PER_S: u64 = 25_000;

struct Town {
    world: WorldFile,
    folder: TempDir,
    peers: Vec<Node>,
}

impl Town {
    /// One peer for each limit, in bytes a second, all seated.
    fn of(limits: &[Option<u64>]) -> Self {
        let (world, folder) = (WorldFile::generate().0, TempDir::new().unwrap());
        let mut town = Self { world, folder, peers: Vec::new() };
        limits.iter().for_each(|&limit| town.add(limit, 0));
        until(|| town.peers.iter().all(|peer| peer.status().council.seated));
        town
    }

    fn add(&mut self, upload_limit: Option<u64>, contact: usize) {
        let dir = self.folder.path().join(self.peers.len().to_string());
        let mut options = Options::new(self.world.clone(), dir);
        options.listen = "127.0.0.1:0".parse().unwrap();
        options.found = self.peers.is_empty();
        options.join.extend(self.peers.get(contact).map(|node| node.status().contact.into()));
        (options.upload_limit, options.publish_timeout) = (upload_limit, PATIENCE);
        self.peers.push(Node::start(options).unwrap());
    }

    /// The bytes that each peer sends in a second, on average, while `work` is done.
    fn uploads(&mut self, work: impl FnOnce(&mut Self)) -> Vec<u64> {
        let sent = |node: &Node| node.stats().wire.bytes_sent;
        let (start, before) = (Instant::now(), Vec::from_iter(self.peers.iter().map(sent)));
        work(self);
        let rate = |(node, before)| (sent(node) - before) as f64 / start.elapsed().as_secs_f64();
        self.peers.iter().zip(before).map(|it| rate(it) as u64).collect()
    }

    /// The first two peers publish up to 200 kB a second, until every peer has had so many ticks' worth.
    fn trade(&self, ticks: usize) {
        let calls = Vec::from_iter((0..ticks).map(|tick| {
            std::thread::sleep(Duration::from_millis(10));
            self.peers[tick % 2].publish(vec![0; 2000])
        }));
        let last =
            calls.into_iter().filter_map(|call| answer(call).ok()).map(|it| it.position).max();
        until(|| self.peers.iter().all(|peer| Some(peer.status().position) >= last));
    }
}

#[track_caller]
fn assert_kept(limits: &[Option<u64>], uploads: &[u64], own: u64) {
    println!("limits {limits:?}, uploads {uploads:?}");
    for (limit, &upload) in limits.iter().zip(uploads) {
        assert!(limit.is_none_or(|limit| upload <= limit + own), "{uploads:?}");
    }
}

#[test]
fn a_peer_relays_no_more_than_its_limit_and_still_gets_every_event() {
    let limits = [None, None, None, None, Some(0), Some(50_000), Some(250_000)];
    let mut town = Town::of(&limits);
    let uploads = town.uploads(|town| town.trade(1500));
    assert_kept(&limits, &uploads, OWN_BYTES_PER_S);
    assert!(uploads[2].max(uploads[3]) > 2 * OWN_BYTES_PER_S, "nobody relayed: {uploads:?}");
}

#[test]
fn peers_keep_their_limits_when_only_the_publishers_have_none() {
    let limits = [[None; 2].as_slice(), &[Some(200_000); 5]].concat();
    let uploads = Town::of(&limits).uploads(|town| town.trade(1500));
    assert_kept(&limits, &uploads, OWN_BYTES_PER_S);
}

#[test]
fn a_peer_serves_a_newcomer_no_more_than_its_limit() {
    let limits = [None, None, Some(0), Some(50_000)];
    let mut town = Town::of(&limits);
    town.trade(500);
    let position = answer(town.peers[0].publish("the last move")).unwrap().position;
    for peer in &town.peers {
        until(|| peer.status().position == position);
        answer(peer.put_snapshot(position, vec![7; 16 << 20])).unwrap();
    }
    until(|| town.peers[0].status().sealed_snapshot.is_some());

    // Its only contact is the peer that gives nothing.
    let uploads = town.uploads(|town| {
        town.add(None, 2);
        answer(town.peers[4].live()).unwrap();
        eventually(|| answer(town.peers[4].snapshot(position)).unwrap());
    });
    assert_kept(&limits, &uploads, IDLE_BYTES_PER_S);
    assert!(uploads[0].max(uploads[1]) > 4 * OWN_BYTES_PER_S, "nobody served: {uploads:?}");
}
