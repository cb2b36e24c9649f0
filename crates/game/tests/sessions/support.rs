//! A world of a few named players, and waits that fail if they last too long.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use murmuration::{Contact, Node, Options, OwnerKey, WorldFile};
use murmuration_game::*;
use tempfile::TempDir;

use crate::bank::{Bank, Move};

pub static BANK: LazyLock<Vec<u8>> = LazyLock::new(|| test_games::module("bank"));
pub static BANK2: LazyLock<Vec<u8>> = LazyLock::new(|| test_games::module("bank2"));

pub struct World {
    pub file: WorldFile,
    pub owner: OwnerKey,
    pub dir: TempDir,
}

/// A session, and all that it has said.
pub struct Player<G = Bank> {
    pub game: Session<G>,
    pub news: Vec<News>,
    pub error: Option<GameError>,
}

impl World {
    pub fn new() -> Self {
        let (mut file, owner) = WorldFile::generate();
        file.world.round_ms = 20;
        file.world.set_module(blake3::hash(&BANK).into());
        Self { file, owner, dir: TempDir::new().unwrap() }
    }

    /// A world that goes on whichever guests are away.
    pub fn hosted() -> Self {
        let mut world = Self::new();
        world.file.world.voters =
            vec![murmuration::peer_id(&world.dir.path().join("ann")).unwrap()];
        world
    }

    /// A hosted world whose logs turn over in seconds.
    pub fn busy() -> Self {
        let mut world = Self::hosted();
        (world.file.world.publisher_bytes_per_s, world.file.world.capacity_bytes_per_s) =
            (4_000_000, 8_000_000);
        world
    }

    pub fn start<G: Versions>(&self, name: &str, contact: Option<&Node>) -> Player<G> {
        Player::new(Node::start(self.options(name, contact)).unwrap())
    }

    /// In a certified world, every peer is a device of hers.
    pub fn options(&self, name: &str, contact: Option<&Node>) -> Options {
        let contact = contact.map(|it| it.status().contact);
        let mut options = options(&self.file, self.dir.path(), name, contact);
        options.game = options.found.then(|| BANK.clone().into());
        if self.file.world.certified {
            let (key, life) =
                (murmuration::peer_id(&options.data_dir).unwrap(), Duration::from_secs(3600));
            options.certificate =
                Some(self.owner.certify_account(&self.file.world, key, life, Some("Ann")).unwrap());
        }
        options
    }
}

/// Ann is the founder.
pub fn options(world: &WorldFile, dir: &Path, name: &str, contact: Option<Contact>) -> Options {
    let mut options = Options::new(world.clone(), dir.join(name));
    (options.listen, options.no_port_mapping) = (([127, 0, 0, 1], 0).into(), true);
    (options.found, options.retention_bytes) = (name == "ann", 4 << 20);
    options.join.extend(contact.map(Into::into));
    options
}

impl<G: Versions> Player<G> {
    pub fn new(node: Node) -> Self {
        Self { game: Session::new(node).unwrap(), news: Vec::new(), error: None }
    }

    pub fn update(&mut self) {
        match self.game.update() {
            Ok(news) => self.news.extend(news),
            Err(error) => self.error = Some(error),
        }
    }

    pub fn node(&self) -> &Node {
        self.game.node()
    }

    pub fn account(&self) -> String {
        self.node().id().to_string()
    }

    pub fn outcomes(&self) -> Vec<Outcome> {
        let settled = |news: &News| match news {
            News::Settled { outcome, .. } => Some(outcome.clone()),
            _ => None,
        };
        self.news.iter().filter_map(settled).collect()
    }

    pub fn has_waited_for(&self, why: Wait) -> bool {
        self.news.iter().any(|it| matches!(it, News::Waiting(cause, _) if *cause == why))
    }

    /// What to print when a wait fails.
    pub fn plight(&self) -> String {
        let (node, news) = (self.node(), &self.news[self.news.len().saturating_sub(6)..]);
        let (position, log) = (self.game.position(), node.stats().log);
        format!("{:?}", (&self.error, position, news, node.snapshots(), log, node.status()))
    }

    pub fn crash(self) {
        self.node().stop().wait();
    }
}

impl Player {
    pub fn pay(&mut self, coins: impl IntoIterator<Item = u32>) {
        coins.into_iter().for_each(|it| _ = self.game.play(&Move::Pay(it)).unwrap());
    }
}

#[track_caller]
pub fn patiently(mut check: impl FnMut() -> Result<(), String>) {
    let start = Instant::now();
    while let Err(state) = check() {
        assert!(start.elapsed() < Duration::from_secs(90), "it never happened: {state}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Updates the players until the condition holds.
macro_rules! until {
    ($($player:ident),* => $condition:expr) => {
        $crate::support::patiently(|| {
            $($player.update();)*
            $condition.then_some(()).ok_or_else(|| <[String]>::join(&[$($player.plight()),*], "\n"))
        })
    };
}
pub(crate) use until;

/// It runs first (`.config/nextest.toml`), or every test that plays one of these would wait for the same build.
#[test]
fn the_games_in_rust_build_into_modules() {
    for name in ["bank", "bank2", "odd", "purses", "stored"] {
        assert!(test_games::module(name).starts_with(b"\0asm"), "{name}");
    }
}
