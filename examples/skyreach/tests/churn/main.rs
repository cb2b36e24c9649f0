//! Skyreach on real peers, sockets and disks, while players come, go and lose power.

mod disk;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use murmuration::seam::Seams;
use murmuration::{
    CheckpointId, Contact, Delivery, EventId, Gap, MAX_PAYLOAD_BYTES, Node, Options, Position,
    WorldFile,
};
use murmuration_game::{GameError, News, SNAPSHOT_STEP, Session, Wait};
use skyreach::{Bot, Economy, MODULE};
use tempfile::TempDir;
use tokio::task::JoinHandle;

/// What the players have claimed about each position. The first claim stands.
#[derive(Default)]
struct Claims {
    hashes: BTreeMap<Position, blake3::Hash>,
    events: BTreeMap<Position, EventId>,
    compared: u64,
    contradictions: Vec<String>,
}

impl Claims {
    fn hash(&mut self, at: Position, hash: blake3::Hash) {
        self.compared += u64::from(self.hashes.contains_key(&at));
        if *self.hashes.entry(at).or_insert(hash) != hash {
            self.contradictions.push(format!("two world hashes at {at}"));
        }
    }

    /// From a stream or from a receipt, so an accepted event that is then lost shows here.
    fn event(&mut self, at: Position, id: EventId) {
        if *self.events.entry(at).or_insert(id) != id {
            self.contradictions.push(format!("two events at {at}"));
        }
    }
}

#[derive(Default)]
struct Progress {
    position: AtomicU64,
    /// Whether it lacked history. Only another peer's snapshot can then get it going.
    used_a_snapshot: AtomicBool,
    /// Its bot makes no moves for now.
    gives_way: AtomicBool,
}

struct Player {
    node: Node,
    powered: Arc<AtomicBool>,
    progress: Arc<Progress>,
    game: JoinHandle<GameError>,
}

struct World {
    file: WorldFile,
    folder: TempDir,
    claims: Arc<Mutex<Claims>>,
    contacts: BTreeMap<u8, Contact>,
    players: BTreeMap<u8, Player>,
}

impl World {
    fn new() -> Self {
        let (mut file, _) = WorldFile::generate();
        file.world.round_ms = 50;
        file.world.set_module(blake3::hash(MODULE).into());
        let (claims, contacts, players) = Default::default();
        Self { file, folder: TempDir::new().unwrap(), claims, contacts, players }
    }

    /// A newcomer joins through those who are playing. Anyone else has only its directory.
    async fn start(&mut self, name: u8) {
        let playing = self.players.keys().map(|name| self.contacts[name]).collect();
        self.start_with(name, (playing, None)).await
    }

    /// A newcomer has these contacts, and perhaps a checkpoint.
    async fn start_with(&mut self, name: u8, invitation: (Vec<Contact>, Option<CheckpointId>)) {
        let mut options =
            Options::new(self.file.clone(), self.folder.path().join(name.to_string()));
        options.retention_bytes = 4 << 20;
        options.found = self.contacts.is_empty();
        options.game = options.found.then(|| MODULE.into());
        options.listen = ([127, 0, 0, 1], 0).into();
        match self.contacts.get(&name) {
            Some(contact) => options.listen = contact.addr,
            None => {
                options.join = invitation.0.into_iter().map(Into::into).collect();
                options.trust = invitation.1;
            }
        }
        let powered = Arc::new(AtomicBool::new(true));
        let plug = powered.clone();
        let disk = Box::new(move |disk| Box::new(disk::Volatile::new(disk, plug)) as _);
        let node = Node::spawn_with(options, Seams { disk: Some(disk), ..Seams::default() });
        let (node, progress) = (node.await.unwrap(), Arc::<Progress>::default());
        let game = tokio::spawn(play(node.clone(), self.claims.clone(), progress.clone()));
        self.contacts.insert(name, node.status().contact);
        self.players.insert(name, Player { node, powered, progress, game });
    }

    async fn cut_power(&mut self, names: &[u8]) {
        let players: Vec<_> = names.iter().map(|name| self.players.remove(name).unwrap()).collect();
        players.iter().for_each(|player| player.powered.store(false, SeqCst));
        // Long enough for most to be caught in the middle of a write.
        tokio::time::sleep(Duration::from_millis(50)).await;
        for player in players {
            player.node.stop().await;
        }
    }

    /// Waits until all are live, and have played `events` beyond anything claimed so far.
    async fn play_on(&self, events: u64, when: &str) {
        let start = Instant::now();
        let goal = self.claims.lock().unwrap().events.keys().last().map_or(0, |at| at.0) + events;
        for (name, Player { node, progress, game, .. }) in &self.players {
            while progress.position.load(SeqCst) < goal
                || node.status().phase != murmuration::Phase::Live
            {
                let stuck = game.is_finished() || start.elapsed() > Duration::from_secs(120);
                let at = progress.position.load(SeqCst);
                assert!(!stuck, "{when}, player {name} is stuck at {at}: {:?}", node.status());
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        assert_eq!(self.claims.lock().unwrap().contradictions, [""; 0], "{when}");
        println!("{when}: all reached {goal} in {:.1?}", start.elapsed());
    }

    /// A short history is replayed whole. This makes one that is past retention.
    ///
    /// On a starved machine a bot's moves can take its peer's whole ration, so it then gives way (journal 1700).
    async fn grow_old(&self) {
        let players = self.players.values().map(|it| (it.node.clone(), it.progress.clone()));
        let writers = players.map(|(node, progress)| async move {
            for _ in 0..16 {
                let calls = [(); 5].map(|()| node.publish(vec![0; MAX_PAYLOAD_BYTES]));
                for call in calls {
                    let mut outcome = call.await;
                    let since = Instant::now();
                    while outcome.is_err() {
                        progress.gives_way.fetch_or(since.elapsed().as_secs() >= 3, SeqCst);
                        tokio::time::sleep(Duration::from_millis(100)).await;
                        outcome = node.publish(vec![0; MAX_PAYLOAD_BYTES]).await;
                    }
                }
            }
        });
        let writing = tokio::task::JoinSet::from_iter(writers).join_all();
        tokio::time::timeout(Duration::from_secs(120), writing).await.unwrap();
        self.players.values().for_each(|it| it.progress.gives_way.store(false, SeqCst));
    }

    /// A game goes to a snapshot at once. A plain reader is told of the gap only once its peer has asked for those events.
    async fn assert_used_a_snapshot(&self, name: u8) {
        let start = Instant::now();
        while !self.players[&name].progress.used_a_snapshot.load(SeqCst) {
            assert!(start.elapsed() < Duration::from_secs(120), "player {name} has had no gap");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        println!("player {name} had its gap after {:.1?} more", start.elapsed());
    }
}

/// One player's game and bot. It claims the world hash after every single event.
async fn play(node: Node, claims: Arc<Mutex<Claims>>, progress: Arc<Progress>) -> GameError {
    let own_newest = node.snapshots().last().map_or(Position(0), |it| it.position);
    let mut game = Session::<Economy>::new(node.clone()).unwrap();
    let mut bot = Bot::new(game.player(), fastrand::u64(..));
    let mut stream = node.subscribe(own_newest);
    stream.allow_gaps();
    let mut moves = tokio::time::interval(Duration::from_millis(20));
    loop {
        let news = tokio::select! {
            news = game.next() => news,
            Ok(delivery) = stream.next() => {
                match delivery {
                    Delivery::Event(event) => claims.lock().unwrap().event(event.position, event.id),
                    Delivery::Gap(Gap::Lost { .. }) => progress.used_a_snapshot.store(true, SeqCst),
                    _ => {}
                }
                continue;
            }
            _ = moves.tick() => {
                if progress.gives_way.load(SeqCst) {
                    continue;
                }
                let action = bot.choose(game.state());
                let (call, claims) = (node.publish(serde_json::to_vec(&action).unwrap()), claims.clone());
                tokio::spawn(async move {
                    call.await.map(|receipt| claims.lock().unwrap().event(receipt.position, receipt.id))
                });
                // Those have receipts. These go through the outbox.
                if fastrand::u8(..4) == 0 {
                    drop(game.play(&bot.choose(game.state())));
                }
                continue;
            }
        };
        match news {
            Ok(News::Move { position, event, .. }) => claims.lock().unwrap().event(position, event),
            Ok(News::Loaded(_)) => {}
            Ok(News::Waiting(why, words)) => {
                assert_ne!(why, Wait::Desync, "{words}");
                continue;
            }
            Ok(_) => continue,
            Err(over) => return over,
        }
        let (position, hash) = (game.position(), game.view().hash().into());
        claims.lock().unwrap().hash(position, hash);
        progress.position.store(position.0, SeqCst);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_world_hash_matches_under_churn_and_power_loss() {
    let mut world = World::new();
    for name in 0..6 {
        world.start(name).await;
    }
    world.play_on(SNAPSHOT_STEP, "at the start").await;
    // A newcomer is live before it sits, and until then the founder is the whole council.
    let start = Instant::now();
    while world.players.values().any(|player| !player.node.status().council.seated) {
        assert!(start.elapsed() < Duration::from_secs(120), "a player never got its seat");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    world.file.lasting_contacts = [3, 4, 5].map(|name| world.contacts[&name].into()).into();
    let invitation = (vec![world.contacts[&1]], world.players[&1].node.status().checkpoint);

    world.cut_power(&[0]).await;
    world.play_on(200, "without the founder").await;
    world.grow_old().await;
    world.play_on(SNAPSHOT_STEP, "past retention").await;

    world.start(0).await;
    world.start(6).await;
    let leaving = world.players.remove(&1).unwrap().node.leave();
    world.play_on(200, "with a newcomer, a leaver and the founder back").await;
    leaving.await.unwrap();
    world.assert_used_a_snapshot(0).await;
    world.assert_used_a_snapshot(6).await;

    world.start_with(8, invitation).await;
    world.play_on(200, "with a newcomer whose inviter and checkpoint are gone").await;
    world.assert_used_a_snapshot(8).await;

    world.players.remove(&2).unwrap().node.stop().await;
    world.cut_power(&[3]).await;
    world.start(2).await;
    world.start(3).await;
    world.play_on(200, "after a crash and a power cut").await;

    let everyone: Vec<_> = world.players.keys().copied().collect();
    world.cut_power(&everyone).await;
    for name in everyone {
        world.start(name).await;
    }
    world.start(7).await;
    world.play_on(200, "after all lost power at once").await;
    world.assert_used_a_snapshot(7).await;
    world.play_on(200, "with every reader past its gap").await;

    let claims = world.claims.lock().unwrap();
    println!("{} hashes compared at {} positions", claims.compared, claims.hashes.len());
    assert!(claims.compared > 3 * claims.hashes.len() as u64);
}
