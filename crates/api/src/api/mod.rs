//! The local HTTP API, as `docs/openapi.yaml` describes it.

mod cursor_file;
mod cursors;
mod downloads;
mod error;
mod fanout;
mod game;
mod guard;
mod line;
mod members;
mod memory;
mod metrics;
mod modules;
mod monitor;
mod owner;
mod page;
mod publish;
mod request;
mod rest;
mod roots;
mod rules;
mod signed;
mod snapshots;
mod socket;
mod status;
mod stream;

use std::fs::File;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::routing::{get, post, put};
use axum::{Router, middleware};
use murmuration::Node;
use tokio::runtime::Handle;

use self::cursor_file::CursorFile;
pub use self::cursor_file::check_cursors;
use self::error::ApiError;
use self::fanout::Fanout;
use self::guard::Guard;
use self::memory::Memory;
use self::monitor::Monitor;
use self::rules::Runner;
pub use self::rules::Screen;
use crate::server::{FAREWELL, Server, answer_on, dialable};
use crate::{Access, Addresses, data_dir};

/// Whose session the API shows.
pub enum Game {
    /// It has one of its own, and shows its news to this too.
    Own(Option<Screen>),
    /// It looks on at that of the program which has the peer.
    Programs,
}

/// What the handlers share.
pub struct Api {
    node: Node,
    guard: Arc<Guard>,
    cursors: CursorFile,
    socket_slots: Arc<tokio::sync::Semaphore>,
    snapshot_upload: tokio::sync::Mutex<()>,
    downloads: downloads::Downloads,
    memory: Memory,
    fanout: Fanout,
    followers: game::Followers,
    game: Runner,
    monitor: Monitor,
    is_daemon: bool,
}

type Shared = State<Arc<Api>>;

impl Api {
    /// `node` must be running, since its lock is what protects the API's files.
    pub fn open(node: Node, access: &Access, game: Game) -> anyhow::Result<Arc<Self>> {
        let data = &node.options().data_dir;
        let token = data_dir::read_or_create_token(&data.join(data_dir::TOKEN))?;
        let read_token = data_dir::read_or_create_token(&data.join(data_dir::READ_TOKEN))?;
        anyhow::ensure!(
            token != read_token,
            "{} must differ from {}; delete it to get a new one",
            data_dir::READ_TOKEN,
            data_dir::TOKEN
        );
        let cursors = CursorFile::open(data, &node.world_name())?;
        Ok(Arc::new(Self {
            is_daemon: matches!(game, Game::Own(_)),
            game: match game {
                Game::Own(screen) => Runner::start(&node, screen)?,
                Game::Programs => Runner::look_on(&node)?,
            },
            node,
            guard: Arc::new(Guard::new(&token, &read_token, access)?),
            cursors,
            socket_slots: Arc::new(tokio::sync::Semaphore::new(socket::MAX_SOCKETS)),
            snapshot_upload: Default::default(),
            downloads: Default::default(),
            memory: Memory::new(),
            fanout: Fanout::new(),
            followers: Default::default(),
            monitor: Monitor::new(),
        }))
    }

    /// Says in the data directory where it listens. That counts as current until the result is dropped.
    pub fn announce(&self, server: &Server) -> anyhow::Result<File> {
        let options = self.node.options();
        let world = options.world.path().and_then(|it| std::path::absolute(it).ok());
        let addresses = Addresses {
            api: dialable(server.address()?),
            contact: self.node.status().contact.to_string(),
            pid: std::process::id(),
            world: world.filter(|it| it.to_str().is_some()),
        };
        let current = addresses.write(&options.data_dir)?;
        tracing::info!(api = %addresses.api, contact = %addresses.contact, "started");
        Ok(current)
    }

    /// Serves, with `extra` behind the same token, until `stop` resolves.
    pub async fn serve<T: Send + 'static>(
        self: &Arc<Self>,
        server: Server,
        extra: Router,
        stop: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let api = self.clone();
        let stop = async move {
            let stopped = stop.await;
            // Another program may start the folder's next run at once.
            if api.is_daemon {
                Addresses::remove(&api.node.options().data_dir);
            }
            // The server no longer knows of a connection that has become a WebSocket.
            _ = tokio::time::timeout(FAREWELL, api.sockets_closed()).await;
            stopped
        };
        let router = self.router(extra, server.queries.runtime.clone());
        tokio::select! {
            stopped = server.serve(router, stop) => stopped,
            never = self.monitor.run(&self.node) => match never {},
        }
    }

    /// Waits until its own session has freed its outbox, which it does once its peer has stopped.
    pub async fn game_closed(&self) {
        self.game.closed().await;
    }

    fn router(self: &Arc<Self>, extra: Router, queries: Handle) -> Router {
        const OPENAPI: &str = include_str!("../../../../docs/openapi.yaml");
        Router::new()
            .route("/v1/status", get(status::status))
            .route("/v1/history", get(status::history))
            .route("/v1/stages", get(status::stages))
            .route("/v1/events", get(stream::events))
            .route("/v1/cursors", get(cursors::list))
            .route(
                "/v1/cursors/{name}",
                get(cursors::get).put(cursors::put).delete(cursors::delete),
            )
            .route("/v1/snapshot", get(snapshots::get))
            .route("/v1/snapshots/{position}", put(snapshots::put))
            .route("/v1/state", get(rules::state))
            .route("/v1/entries", get(rules::entries))
            .route("/v1/news", get(rules::news))
            .route("/v1/commitments", post(rules::commit))
            .route("/v1/activations", post(rules::activate))
            .route("/v1/modules/{hash}", post(modules::fetch))
            .route("/v1/players", get(game::players))
            .route("/v1/members", get(members::list))
            .route("/v1/voters", get(members::voters).post(owner::name_voters))
            .route("/v1/showdowns", post(game::commit_reveal))
            .route("/v1/ticket", get(roots::ticket))
            .route("/v1/roots", post(roots::set))
            .route("/v1/suspend", post(rest::suspend))
            .route("/v1/resume", post(rest::resume))
            .route("/v1/roll-call", post(owner::call_roll))
            .route("/v1/recovery", post(owner::recover))
            .route("/v1/settings", get(owner::settings).post(owner::amend))
            .route("/v1/bans", post(owner::ban))
            .route("/v1/commands", post(owner::enact))
            .route("/metrics", get(metrics::metrics))
            .route_layer(middleware::from_fn_with_state(queries, answer_on))
            // These stay on the thread that closes keys, so that none is closed between a call's check and its queue.
            .route("/v1/events", post(publish::one))
            .route("/v1/batch", post(publish::batch))
            .route("/v1/keys/{key}", get(publish::look_up))
            .route("/v1/socket", get(socket::upgrade))
            .route("/v1/moves", post(rules::play))
            .route("/healthz", get("ok\n"))
            .route("/openapi.yaml", get(([(CONTENT_TYPE, "application/yaml")], OPENAPI)))
            .route("/", get(async || page::page()))
            .with_state(self.clone())
            .merge(extra)
            .fallback(async |uri: Uri| {
                ApiError::not_found(format!("there is no {}; see /openapi.yaml", uri.path()))
            })
            .method_not_allowed_fallback(async || {
                let message = "this path takes other methods; see /openapi.yaml";
                ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
            })
            .layer(middleware::from_fn_with_state(self.guard.clone(), guard::require_token))
            .layer(self.guard.cors())
            .layer(middleware::from_fn_with_state(self.guard.clone(), guard::refuse_hostile_pages))
    }
}
