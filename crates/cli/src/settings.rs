//! What `murmuration run`, `host` and `join` can be told.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use axum::http::HeaderValue;
use clap::builder::BoolishValueParser;
use clap::{Args, ValueEnum, value_parser};
use murmuration::{Address, CheckpointId, NamedContact, Options, WorldFile};
use murmuration_api::{Access, origin};

/// What `--relay` carries at most, unless it is told: 100 Mbit/s.
const RELAY_BYTES_PER_S: u64 = 12_500_000;

/// A peer's world, its way in, and its settings.
#[derive(Args, Clone, Debug)]
pub struct RunArgs {
    /// The file from `murmuration world new`
    #[arg(long, value_name = "FILE", env = "MURMURATION_WORLD")]
    pub world: PathBuf,

    /// Start a new world with this peer alone in it, and mark the world's file as founded; ignored on a restart
    #[arg(long, env = "MURMURATION_FOUND", value_parser = BoolishValueParser::new())]
    #[arg(conflicts_with = "join")]
    pub found: bool,

    /// Join through these peers, as `murmuration status` prints them, or as KEY@HOST:PORT; in a world
    /// with no lasting contacts, more than half of them must be running
    #[arg(long, value_name = "CONTACT", env = "MURMURATION_JOIN")]
    #[arg(num_args = 1.., value_delimiter = ',')]
    pub join: Vec<NamedContact>,

    /// Start from this checkpoint if the history cannot be followed from this peer's own log; take it
    /// from `murmuration status --checkpoint` at a peer that you trust
    #[arg(long, value_name = "CHECKPOINT", env = "MURMURATION_TRUST")]
    pub trust: Option<CheckpointId>,

    /// The rest.
    #[command(flatten)]
    pub peer: PeerArgs,
}

/// The settings that `run`, `host` and `join` share.
#[derive(Args, Clone, Debug)]
pub struct PeerArgs {
    /// Where this peer keeps its key, log and API token
    #[arg(long, value_name = "DIR", env = "MURMURATION_DATA")]
    pub data: PathBuf,

    /// The rules that your game plays by; the peer does not start if the world names others
    #[arg(long, value_name = "TEXT", env = "MURMURATION_RULES")]
    pub rules: Option<String>,

    /// The UDP address for other peers; port 0 picks a free one
    #[arg(long, value_name = "ADDR", env = "MURMURATION_LISTEN", default_value = "0.0.0.0:7700")]
    pub listen: SocketAddr,

    /// The address that others should dial, if a router forwards a port to --listen
    #[arg(long, value_name = "ADDR", env = "MURMURATION_ADVERTISE")]
    pub advertise: Option<SocketAddr>,

    /// A host name that leads to this peer's port, for its tickets and in place of --advertise
    #[arg(long, value_name = "HOST", env = "MURMURATION_PUBLIC_NAME")]
    pub public_name: Option<String>,

    /// Never ask the home router to forward a port (by PCP, NAT-PMP or UPnP)
    #[arg(long, env = "MURMURATION_NO_PORT_MAPPING", value_parser = BoolishValueParser::new())]
    pub no_port_mapping: bool,

    /// Look for the world's peers on the local network [default: only for `host` and `join`]
    #[arg(long, value_name = "BOOL", env = "MURMURATION_SEARCH_LAN", value_parser = BoolishValueParser::new())]
    pub search_lan: Option<bool>,

    /// Relay for members behind home routers; others must be able to dial this peer
    #[arg(long, env = "MURMURATION_RELAY", value_parser = BoolishValueParser::new())]
    pub relay: bool,

    /// The most upload that --relay may use; one machine gets three eighths of it at most [default: 100]
    #[arg(long, value_name = "MBIT", env = "MURMURATION_RELAY_MBIT_S")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub relay_mbit_s: Option<u32>,

    /// Publish and deliver, but never sit on the council: for a weak line or machine
    #[arg(long, env = "MURMURATION_FOLLOW_ONLY", value_parser = BoolishValueParser::new())]
    pub follow_only: bool,

    /// In a world with no module, declare that no game runs here; where the voters do, most other members decide which snapshot is sealed
    #[arg(long, env = "MURMURATION_NO_GAME", value_parser = BoolishValueParser::new())]
    pub no_game: bool,

    /// The most that this peer should upload for others, on average; the default is half of its line
    #[arg(long, value_name = "KBIT_S", env = "MURMURATION_UPLOAD_KBIT_S")]
    pub upload_kbit_s: Option<u32>,

    /// Take --data for the latest there is, although it is a copy: for one start, after a move
    ///
    /// If a newer copy has run, events that it accepted can be lost, and its world can split.
    #[arg(long, env = "MURMURATION_TRUST_FOLDER", value_parser = BoolishValueParser::new())]
    pub trust_folder: bool,

    /// A small file on another volume, by which to notice that --data was rolled back to a snapshot
    #[arg(long, value_name = "FILE", env = "MURMURATION_COUNTER_FILE")]
    pub counter_file: Option<PathBuf>,

    /// How much history to keep on disk; up to twice this, plus what lies between two checkpoints
    #[arg(long, value_name = "MIB", env = "MURMURATION_RETENTION_MIB", default_value_t = 1024)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub retention_mib: u32,

    /// Keep all history, for `game replay`, from now until DIR/archive is deleted
    #[arg(long, env = "MURMURATION_ARCHIVE", value_parser = BoolishValueParser::new())]
    pub archive: bool,

    /// Serve clients, such as browsers, that have a link [default: only for `host`]
    #[arg(long, value_name = "BOOL", env = "MURMURATION_GATEWAY", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true", help_heading = "Clients")]
    pub gateway: Option<bool>,

    /// The UDP and TCP address for clients, which implies --gateway [default: that of --listen, with a free port that is kept]
    #[arg(long, value_name = "ADDR", env = "MURMURATION_GATEWAY_LISTEN", help_heading = "Clients")]
    pub gateway_listen: Option<SocketAddr>,

    /// What clients should dial, which implies --gateway: HOST:PORT if a router forwards that, or a proxy's `wss://` URL
    #[arg(
        long,
        value_name = "ADDRESS",
        env = "MURMURATION_GATEWAY_ADVERTISE",
        help_heading = "Clients"
    )]
    pub gateway_advertise: Option<Address>,

    /// The TCP address of the HTTP API; port 0 picks a free one, written to DIR/addresses.json
    #[arg(long, value_name = "ADDR", env = "MURMURATION_API", default_value = "127.0.0.1:7701")]
    #[arg(help_heading = "API")]
    pub api: SocketAddr,

    /// How long a publish may wait before it is answered "not known yet"
    #[arg(
        long,
        value_name = "MS",
        env = "MURMURATION_PUBLISH_TIMEOUT_MS",
        default_value_t = 10_000
    )]
    #[arg(help_heading = "API")]
    pub publish_timeout_ms: u32,

    /// Let pages from this origin, such as `https://game.example`, call the API with the token
    #[arg(long, value_name = "ORIGIN", env = "MURMURATION_ALLOW_ORIGIN", value_delimiter = ',')]
    #[arg(value_parser = origin, help_heading = "API")]
    pub allow_origin: Vec<HeaderValue>,

    /// Answer to this host name as well as to IP addresses and localhost
    #[arg(long, value_name = "NAME", env = "MURMURATION_ALLOW_HOST", value_delimiter = ',')]
    #[arg(help_heading = "API")]
    pub allow_host: Vec<String>,

    /// What to log, as a level or a filter such as murmuration=debug
    #[arg(long, value_name = "FILTER", env = "MURMURATION_LOG", help_heading = "Logging")]
    #[arg(default_value = "error,murmuration=info")]
    pub log: String,

    /// How to write log lines, which go to standard error
    #[arg(long, value_name = "FORMAT", env = "MURMURATION_LOG_FORMAT", help_heading = "Logging")]
    #[arg(value_enum, default_value_t = LogFormat::Text)]
    pub log_format: LogFormat,
}

/// How log lines are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum LogFormat {
    /// For people
    Text,
    /// One JSON object a line
    Json,
}

impl RunArgs {
    /// Reads the world file, and gives what the library needs to start this peer.
    pub fn options(&self) -> anyhow::Result<Options> {
        let mut options = Options::new(WorldFile::load(&self.world)?, &self.peer.data);
        (options.found, options.join, options.trust) = (self.found, self.join.clone(), self.trust);
        self.peer.apply(options)
    }
}

impl PeerArgs {
    pub(crate) fn access(&self) -> Access {
        let mut access = Access::at(self.api);
        (access.hosts, access.origins) = (self.allow_host.clone(), self.allow_origin.clone());
        access
    }

    pub(crate) fn archives(&self) -> bool {
        self.archive || crate::Archive::of(&self.data).exists()
    }

    /// Adds these settings to options that say which world to be in.
    pub fn apply(&self, mut options: Options) -> anyhow::Result<Options> {
        options.rules = self.rules.clone();
        options.listen = self.listen;
        options.advertise = self.advertise;
        options.public_name = self.public_name.clone();
        options.no_port_mapping = self.no_port_mapping;
        options.search_lan = self.search_lan.unwrap_or(options.search_lan);
        let usual = options.relay_bytes_per_s.or(self.relay.then_some(RELAY_BYTES_PER_S));
        let chosen = self.relay_mbit_s.map(|mbit_s| u64::from(mbit_s) * 125_000);
        ensure!(
            usual.is_some() || chosen.is_none(),
            "--relay-mbit-s limits a relay; add --relay, or leave it out"
        );
        options.relay_bytes_per_s = chosen.or(usual);
        let is_implied = self.gateway_listen.is_some() || self.gateway_advertise.is_some();
        let addr = self.gateway_listen.unwrap_or((self.listen.ip(), 0).into());
        options.gateway = self.gateway.unwrap_or(is_implied).then_some(addr);
        options.gateway_address = self.gateway_advertise.clone();
        options.trust_folder = self.trust_folder;
        options.counter_file = self.counter_file.clone();
        options.upload_limit = self.upload_kbit_s.map(|kbit_s| u64::from(kbit_s) * 125);
        options.follow_only = self.follow_only;
        let has_module = options.game.is_some() || options.world.world.module().is_some();
        options.no_game = self.no_game && !has_module;
        let retention_mib = if self.archives() { u32::MAX } else { self.retention_mib };
        options.retention_bytes = u64::from(retention_mib) << 20;
        options.publish_timeout = Duration::from_millis(self.publish_timeout_ms.into());
        Ok(options)
    }
}
