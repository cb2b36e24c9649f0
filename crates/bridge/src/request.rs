//! The calls that a package can make, and how their arguments become the library's.

use std::path::{Path, PathBuf};
use std::time::Duration;

use murmuration::{
    Bytes, Cause, Coded, ErrorCode, HistoryId, ModuleSource, NewRoots, Options, PeerId, Phase,
    Topic, WorldFile, WorldSettings, parse_voters,
};
pub(crate) use murmuration_api::{bad_request, parse};
use murmuration_game::{Module, run_script};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::{Place, Problem, RollReport, ShowdownCall};

/// One call. `Publish` and `PutSnapshot` also take the bytes that come with it.
#[derive(Deserialize)]
#[serde(tag = "call", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Request {
    CreateWorld {
        path: PathBuf,
        settings: Map<String, Value>,
    },
    Repair {
        data_dir: PathBuf,
    },
    Start {
        options: Start,
    },
    Status,
    Live,
    /// The peer's state, once it is not `last`.
    NextState {
        last: Option<(Phase, Cause)>,
    },
    ServeApi {
        address: String,
    },
    Ticket,
    Link,
    Publish {
        key: String,
        /// The package has just made the key up.
        #[serde(default)]
        is_key_new: bool,
        topic: Option<Topic>,
        /// For a retry, a position from before the key's first use.
        after: Option<u64>,
    },
    LookUp {
        key: String,
        after: u64,
    },
    /// The next items of a stream that the caller numbers. Its first read opens it after `after`.
    Read {
        stream: u64,
        after: Place,
        history: Option<HistoryId>,
        checksum: Option<u32>,
        #[serde(default)]
        allow_gaps: bool,
    },
    Forget {
        stream: u64,
    },
    PutSnapshot {
        place: Place,
        history: Option<HistoryId>,
        checksum: Option<u32>,
    },
    Snapshot {
        at_least: u64,
    },
    Players,
    CommitReveal {
        showdown: ShowdownCall,
    },
    SetRoots {
        roots: NewRoots,
    },
    Owner {
        order: crate::owner::OwnerCall,
    },
    CallRoll,
    Recover {
        roll: RollReport,
        owner_key: PathBuf,
    },
    /// Answers once the session should be updated again.
    GameChanged {
        seen: u64,
    },
    Suspend,
    Resume,
    Leave,
    Stop,
    Stopped,
}

/// [`Options`], with addresses and certificates as text.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Start {
    world: Option<PathBuf>,
    ticket: Option<String>,
    /// The settings of the world to host.
    host: Option<Map<String, Value>>,
    data_dir: PathBuf,
    rules: Option<String>,
    #[serde(default)]
    found: bool,
    #[serde(default)]
    join: Vec<String>,
    #[serde(default)]
    trust_folder: bool,
    counter_file: Option<PathBuf>,
    #[serde(default)]
    follow_only: bool,
    #[serde(default)]
    no_game: bool,
    trust: Option<String>,
    listen: Option<String>,
    advertise: Option<String>,
    public_name: Option<String>,
    #[serde(default)]
    no_port_mapping: bool,
    search_lan: Option<bool>,
    gateway: Option<String>,
    gateway_address: Option<String>,
    certificate: Option<String>,
    retention_bytes: Option<u64>,
    relay_bytes_per_s: Option<u64>,
}

impl Start {
    pub fn options(mut self) -> Result<Options, Problem> {
        let game = self.host.as_mut().map(|it| take_game(it, Some(&self.data_dir)));
        let game = game.transpose()?.flatten();
        let options = match (self.world, self.ticket, self.host) {
            (Some(world), None, None) => {
                Ok(Options::new(WorldFile::load(&world).map_err(Problem::of)?, self.data_dir))
            }
            (None, Some(ticket), None) => Options::join(&parse("ticket", &ticket)?, self.data_dir),
            (None, None, Some(settings)) => {
                let me = murmuration::peer_id(&self.data_dir).map_err(Problem::of)?;
                let mut settings = world_settings(settings, Some(me))?;
                settings.rules = settings.rules.or(self.rules.clone());
                Options::host(self.data_dir, |world, _| settings.apply(world))
            }
            (None, None, None) => Options::resume(self.data_dir),
            _ => return Err(bad_request("give only one of `world`, `ticket` and `host`")),
        };
        let mut options = options.map_err(Problem::of)?;
        (options.rules, options.game) = (self.rules, game.map(Into::into));
        options.found |= self.found;
        (options.trust_folder, options.counter_file) = (self.trust_folder, self.counter_file);
        for contact in &self.join {
            options.join.push(parse("join", contact)?);
        }
        options.follow_only = self.follow_only;
        options.no_game = self.no_game;
        options.trust = self.trust.map(|it| parse("trust", &it)).transpose()?.or(options.trust);
        options.listen = self.listen.map_or(Ok(options.listen), |it| parse("listen", &it))?;
        options.advertise = self.advertise.map(|it| parse("advertise", &it)).transpose()?;
        options.gateway = self.gateway.map(|it| parse("gateway", &it)).transpose()?;
        options.gateway_address =
            self.gateway_address.map(|it| parse("gateway_address", &it)).transpose()?;
        options.public_name = self.public_name;
        options.no_port_mapping = self.no_port_mapping;
        options.search_lan = self.search_lan.unwrap_or(options.search_lan);
        options.certificate = self.certificate.map(|it| parse("certificate", &it)).transpose()?;
        options.retention_bytes = self.retention_bytes.unwrap_or(options.retention_bytes);
        options.relay_bytes_per_s =
            self.relay_bytes_per_s.or(options.relay_bytes_per_s).filter(|&rate| rate > 0);
        // No connection is held open, so a call can stay pending for as long as its event does.
        options.publish_timeout = Duration::MAX;
        Ok(options)
    }
}

/// Writes a new world's file.
pub(crate) fn create_world(path: &Path, mut settings: Map<String, Value>) -> Result<(), Problem> {
    let (game, settings) = (take_game(&mut settings, None)?, world_settings(settings, None)?);
    let created = match game {
        Some(module) => WorldFile::create_for_game(path, &module, |world| settings.apply(world)),
        None => WorldFile::create(path, |world| settings.apply(world)),
    };
    created.map(drop).map_err(Problem::of)
}

/// Reads the module that a world's settings name, if they name one.
fn take_game(
    settings: &mut Map<String, Value>,
    data_dir: Option<&Path>,
) -> Result<Option<Bytes>, Problem> {
    let path =
        serde_json::from_value::<Option<PathBuf>>(settings.remove("game").unwrap_or_default());
    let path = path.map_err(|_| bad_request("`game` is the path of a module's file"))?;
    let module = path.map(|it| read_game(&it, data_dir)).transpose();
    module.map_err(|(code, words)| Problem::new(code, words))
}

/// Reads the module for a new world, or for the world in `data_dir`. If that has yet to run, this also tries the
/// rules' start, so that no world is founded in which nobody could play.
pub fn read_game(path: &Path, data_dir: Option<&Path>) -> Result<Bytes, (ErrorCode, String)> {
    let module = ModuleSource::from(path).read().map_err(|it| (it.code(), it.to_string()))?;
    if data_dir.is_none_or(|it| !it.join("world-id").exists()) {
        let unusable = |why| format!("cannot use {}: {why}", path.display());
        try_out(&module).map_err(|why| (ErrorCode::InvalidFile, unusable(why)))?;
    }
    Ok(module)
}

/// Loads a module, and runs its start.
pub fn try_out(module: &[u8]) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    // On the caller's thread, the allocator would give back the state's memory during one of its frames.
    let start = || run_script(Module::load, module, None, &[]).map(drop);
    let thread = std::thread::Builder::new().stack_size(8 << 20);
    let started = std::thread::scope(|it| thread.spawn_scoped(it, start).map(|it| it.join()))?;
    Ok(started.unwrap_or_else(|it| std::panic::resume_unwind(it))?)
}

fn world_settings(
    mut given: Map<String, Value>,
    host: Option<PeerId>,
) -> Result<WorldSettings, Problem> {
    let words = given.remove("voters").map(serde_json::from_value::<Vec<String>>);
    let words = words.transpose().map_err(bad_request)?;
    let voters = words.map(|it| parse_voters(it.iter().map(String::as_str), host));
    let voters = voters.transpose().map_err(bad_request)?;
    let explain = |error: serde_json::Error| {
        bad_request(error.to_string().replace("unknown field", "a world has no setting"))
    };
    Ok(WorldSettings { voters, ..serde_json::from_value(given.into()).map_err(explain)? })
}
