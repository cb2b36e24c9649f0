//! The modules that hold a world's rules: naming one at a founding, storing them, and fetching them from other peers.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_core::{BlobOffer, Identity};

use crate::disk::data_dir::DataDir;
use crate::disk::module_store::{ModuleStore, read_bounded};
use crate::disk::secret_file::{if_present, is_present, write_whole};
use crate::error::ModuleError;
use crate::game_files::game_files;
use crate::module_source::ModuleSource;
use crate::node::State;
use crate::order::Order;
use crate::sealed_snapshots::{ask, blocking};
use crate::world::ticket::recertify_host;
use crate::{FileError, Node, Options, Pending, StartError, Stopped, WORLD_FILE, World, WorldFile};

const OFFER_EVERY: Duration = Duration::from_millis(250);
/// A peer gives up on a module that was only offered after this long, since the owner may have gone with the only copy.
const OFFER_LIFE: Duration = Duration::from_secs(600);

impl WorldFile {
    /// Like [`create`](Self::create), for a world that plays by a module. A copy of that is saved as `PATH.wasm`,
    /// where the world's founder will find it.
    pub fn create_for_game(
        path: &Path,
        module: &[u8],
        adjust: impl FnOnce(&mut World),
    ) -> Result<Self, FileError> {
        let beside = path.with_added_extension("wasm");
        let found = if_present(read_bounded(&beside)).map_err(FileError::at(&beside))?;
        if found.is_some_and(|it| it != module) {
            return Err(FileError::Exists(beside));
        }
        let file = Self::create(path, |world| {
            adjust(world);
            world.set_module(blake3::hash(module).into());
        })?;
        write_whole(&beside, module, true).map(|()| file)
    }
}

/// Opens the store of a peer that is starting, and keeps its [game](Options::game) there. A world that nobody else can
/// have seen yet comes to name that. The caller holds the directory's lock, and has yet to claim it for the world.
pub(crate) fn open_store(
    options: &mut Options,
    dir: &DataDir,
    is_first_run: bool,
) -> Result<ModuleStore, StartError> {
    let (store, path) = (ModuleStore::open(&options.data_dir)?, options.world.path());
    let founds = options.found && is_first_run && options.world.founder.is_none();
    if let Some(module) = options.game.as_ref().map(ModuleSource::read).transpose()? {
        let hash = blake3::hash(&module).into();
        let is_private = path.as_ref().is_none_or(|it| *it == options.data_dir.join(WORLD_FILE));
        let held = held_as(&store, hash, &module)?;
        let mut founding = None;
        for &it in [&hash].into_iter().chain(&held) {
            let mut named = options.world.world.clone();
            named.set_module(it);
            if named == options.world.world || (path.is_none() && dir.has_been_in(&named)?) {
                (options.world.world, founding) = (named, Some(it));
                break;
            }
        }
        let is_new = founds && is_private && !is_present(&options.data_dir.join("world-id"))?;
        if founding.is_none() && is_new {
            options.world.set_module(hash)?;
            recertify_host(&options.world.world, &options.data_dir)?;
            founding = Some(hash);
        } else if founding.is_none() && held.is_empty() {
            return Err(ModuleError::NotTheWorlds.into());
        }
        if founding == Some(hash) || held.contains(&hash) {
            store.keep(&module)?;
        }
    }
    if let Some(hash) = options.world.world.module().filter(|_| options.found)
        && store.read(hash)?.is_none()
    {
        let beside = path.unwrap_or_default().with_added_extension("wasm");
        let module = if_present(read_bounded(&beside)).map_err(FileError::at(&beside))?;
        match module.filter(|it| blake3::hash(it) == hash) {
            Some(module) => _ = store.keep(&module)?,
            None if founds => return Err(ModuleError::NeededToFound.into()),
            None => {}
        }
    }
    Ok(store)
}

/// The stored modules that have these rules: this one, and those that other releases have built from the same files.
fn held_as(store: &ModuleStore, hash: [u8; 32], module: &[u8]) -> Result<Vec<[u8; 32]>, FileError> {
    let (files, mut held) = (game_files(module), Vec::new());
    for other in store.hashes() {
        if other == hash
            || (files.is_some() && store.read(other)?.is_some_and(|it| game_files(&it) == files))
        {
            held.push(other);
        }
    }
    Ok(held)
}

impl Node {
    /// Notes that a module runs the game, which therefore holds the ledger's version back no longer.
    #[doc(hidden)]
    pub fn note_module_game(&self) {
        // Without the file the next run only claims an earlier version until its game is ready.
        _ = std::fs::write(self.options().data_dir.join(crate::HAS_GAME), "module\n");
        self.state.module_signs.conclude(true);
        _ = self.orders.send(Order::ClaimNewest);
    }

    /// Stores a module durably, serves it to other peers and clients from then on, and gives its hash.
    pub fn keep_module(&self, bytes: impl Into<Bytes>) -> Pending<Result<[u8; 32], ModuleError>> {
        let (reply, answer) = self.state.pending();
        let (state, module) = (self.state.clone(), ModuleSource::Bytes(bytes.into()));
        self.state.runtime.spawn_blocking(move || {
            let is_running = state.stopped().map_or(Ok(()), |it| Err(it.into()));
            let bytes = is_running.and_then(|()| module.read());
            _ = reply.send(bytes.and_then(|it| Ok(state.module_store.keep(&it)?)));
        });
        answer
    }

    /// Has every peer fetch a module that this one [keeps](Self::keep_module), given the key of the world's owner.
    ///
    /// It answers once most voters have it on their disks, or in a large world most of a sample of 32. Until then, or
    /// until the answer is dropped, it keeps asking. Spread one module at a time.
    pub fn spread_module(
        &self,
        owner: &Identity,
        hash: [u8; 32],
    ) -> Pending<Result<(), ModuleError>> {
        self.spread_offer(BlobOffer::sign(self.world(), owner, hash))
    }

    /// The same, given only what the owner has signed.
    #[doc(hidden)]
    pub fn spread_offer(&self, offer: BlobOffer) -> Pending<Result<(), ModuleError>> {
        let (mut reply, answer) = self.state.pending();
        let state = self.state.clone();
        self.state.runtime.spawn(async move {
            tokio::select! {
                outcome = spread(&state, offer) => drop(reply.send(outcome)),
                () = reply.closed() => {}
            }
        });
        answer
    }

    /// The module with this hash, from the disk or else from any peers that have it. It is then stored and served.
    ///
    /// The search goes on until it succeeds or the answer is dropped. Ask only for a hash that the world's founding or
    /// its owner has named, since whatever has that hash is kept for good.
    pub fn fetch_module(&self, hash: [u8; 32]) -> Pending<Result<Bytes, Stopped>> {
        let (mut reply, answer) = self.state.pending();
        let state = self.state.clone();
        self.state.runtime.spawn(async move {
            tokio::select! {
                found = fetch(&state, hash) => drop(reply.send(found)),
                () = reply.closed() => {}
            }
        });
        answer
    }

    /// Fetches the founding's module even if no game asks for it, so that this peer can serve newcomers and clients.
    pub(crate) fn stock_module(&self) {
        let (state, hash) = (self.state.clone(), self.world().module());
        self.until_stopped(async move {
            if let Some(hash) = hash {
                _ = fetch(&state, hash).await;
            }
        });
    }
}

async fn fetch(state: &Arc<State>, hash: [u8; 32]) -> Result<Bytes, Stopped> {
    let stored = blocking(state, move |state| state.module_store.read(hash)).await?;
    if let Some(module) = stored.map_err(Stopped::unreadable)? {
        return Ok(module);
    }
    let module = ask(state, |reply| Order::FetchModule(hash, reply)).await?;
    crate::logging::info!(hash = hex::encode(hash), bytes = module.len(), "fetched a module");
    let copy = module.clone();
    if let Err(error) = blocking(state, move |state| state.module_store.keep(&copy)).await? {
        crate::logging::warn!(%error, "a fetched module was not kept");
    }
    Ok(module)
}

async fn spread(state: &State, offer: BlobOffer) -> Result<(), ModuleError> {
    offer.is_authentic(&state.world_file.world).then_some(()).ok_or(ModuleError::NotTheOwner)?;
    while !ask(state, |reply| Order::SpreadModule(offer.into(), reply)).await? {
        tokio::time::sleep(OFFER_EVERY).await;
    }
    Ok(())
}

pub(crate) async fn fetch_offered(state: Arc<State>, hash: [u8; 32]) {
    _ = tokio::time::timeout(OFFER_LIFE, fetch(&state, hash)).await;
}
