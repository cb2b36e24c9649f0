//! The layer with no network. `sim` runs whole engines, and a [`Device`] only the parts that have no link.

mod allowances;
mod bids;
mod chronicles;
mod contexts;
mod draws;
mod faults;
mod foresight;
mod limits;
mod patches;
mod recoveries;
mod rescues;
mod sim;
mod topics;
mod trials;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::*;
use murmuration_client::{Bookmark, Delivery, Item};
use murmuration_module::{LoadError, Module, ModuleId};
use serde_json::Value;

use crate::game::{Game, Progress};
use crate::library::Library;
use crate::outbox::Outbox;
use crate::player::{Player, Sender};
use crate::record::Record;
use crate::replica::{Note, Stage};
use crate::{News, lock};

/// The module of a JavaScript class with these members.
pub(crate) fn class(members: &str) -> Bytes {
    let file = tempfile::Builder::new().suffix(".js").tempfile().unwrap();
    let import = r#"import { Game, Illegal } from "murmuration-peer";"#;
    std::fs::write(&file, format!("{import} export default class extends Game {{ {members} }}"))
        .unwrap();
    murmuration_script::build(file.path()).unwrap().into()
}

/// The same JavaScript rules in a module that names another ABI.
pub(crate) fn of_abi(abi: u8, module: &Bytes) -> Bytes {
    let (mut file, words) = (module.to_vec(), b"abi: 2,");
    let at = file.windows(words.len()).rposition(|it| it == words).unwrap();
    file[at + 5] = b'0' + abi;
    file.into()
}

pub(crate) fn of_abi_1(module: &Bytes) -> Bytes {
    of_abi(1, module)
}

/// Loads each module once.
fn load(file: &[u8]) -> Result<Module, LoadError> {
    static LOADED: Mutex<BTreeMap<ModuleId, Result<Module, LoadError>>> =
        Mutex::new(BTreeMap::new());
    lock(&LOADED).entry(ModuleId::of(file)).or_insert_with(|| Module::load(file)).clone()
}

static OWNER: LazyLock<Identity> = LazyLock::new(|| Identity::from_secret([0; 32]));

fn event(
    position: Position,
    broadcaster: PeerId,
    topic: Option<Topic>,
    payload: Bytes,
) -> Delivery {
    let id = EventId { timestamp: Timestamp(position.0), broadcaster, sequence: 0 };
    Delivery::Event(Event { position, id, topic, payload })
}

fn read(state: &crate::State, path: &[&str]) -> Value {
    state.value_at(path).map_or(Value::Null, |it| serde_json::from_str(&it).unwrap())
}

/// A player and its game.
pub(crate) struct Device {
    pub player: Player,
    pub sender: Sender,
    pub game: Game,
    pub news: Vec<News>,
    pub history: u64,
    /// The numbers of the moves that were short of steps.
    deferred: Vec<(PeerId, u64)>,
}

/// All devices of a test share their instances, since there are thousands.
fn with_stage<T>(world: &World, notes: &mut Vec<Note>, work: impl FnOnce(&mut Stage) -> T) -> T {
    thread_local!(static LIBRARY: RefCell<Library> = Library::new(load).into());
    LIBRARY.with_borrow_mut(|library| {
        work(&mut Stage { world, recoveries: &[], topic: None, library, notes })
    })
}

impl Device {
    /// A game at the world's beginning.
    pub fn begin(module: &Bytes) -> Bytes {
        with_stage(&World::new(OWNER.id()), &mut Vec::new(), |stage| {
            let id = stage.library.add(module);
            Game::begin(stage, id, None, None).unwrap().unwrap().encode()
        })
    }

    pub fn new(key: u8, account: Option<&str>, outbox: Outbox, snapshot: &Bytes) -> Self {
        let (world, id) = (World::new(OWNER.id()), PeerId([key; 32]));
        let plain = || Certificate::sign(&world, &OWNER, id, Date(1), Duration::from_secs(10));
        let certificate = account.map(|it| plain().with_account(&world, &OWNER, it).unwrap());
        let player = Player::new(&world, (id, certificate), [key; 32], outbox);
        let (sender, news, history, deferred) = Default::default();
        Self { player, sender, game: Game::decode(snapshot).unwrap(), news, history, deferred }
    }

    pub fn outbox(&self) -> MutexGuard<'_, Outbox> {
        lock(&self.player.outbox)
    }

    pub fn record(&self) -> &Record {
        &self.game.replicas[0].record
    }

    pub fn read(&self, path: &[&str]) -> Value {
        read(&self.game.replicas[0].state, path)
    }

    pub fn position(&self) -> Position {
        self.game.clock.position
    }

    fn take(&mut self, time_ms: u64, position: Position, delivery: Delivery) {
        let place = Bookmark::new(position, HistoryId(self.history));
        let (item, mut notes) =
            (Item { delivery, time: Duration::from_millis(time_ms), place }, Vec::new());
        with_stage(&self.player.world, &mut notes, |stage| {
            while matches!(self.game.step(stage, &item).unwrap(), Progress::Fired) {}
        });
        for note in notes {
            match note {
                Note::News(news, _) => self.news.push(news),
                Note::Deferred(player, number) => self.deferred.push((player, number)),
                Note::Activated(..) => {}
            }
        }
    }

    pub fn apply(&mut self, broadcaster: PeerId, time_ms: u64, payload: Bytes) {
        let position = self.position() + 1;
        self.take(time_ms, position, event(position, broadcaster, None, payload));
    }

    fn wait_until(&mut self, time_ms: u64) {
        self.take(time_ms, self.position(), Delivery::Time(Duration::from_millis(time_ms)));
    }

    pub fn settle(&mut self) {
        let (turns, position) =
            (self.record().player(self.player.id).unwrap_or_default().turns, self.position());
        lock(&self.player.outbox).settle(&turns, position, &mut self.news);
    }

    pub fn send(&mut self, time: Duration) -> Vec<Bytes> {
        let events = self.sender.take(&self.player, &self.game.replicas[0].record, time);
        events.into_iter().map(|it| it.1).collect()
    }

    pub fn snapshot(&self) -> Bytes {
        self.game.encode()
    }

    /// Its record is left as if it had been inherited from a snapshot of the first edition.
    pub fn forget_runs(&mut self) {
        let mut player = self.record().player(self.player.id).unwrap_or_default();
        player.turns.forget_runs();
        std::sync::Arc::make_mut(&mut self.game.replicas[0])
            .record
            .put_player(self.player.id, &player);
    }
}
