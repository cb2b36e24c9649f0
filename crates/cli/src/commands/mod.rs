//! The commands that finish and exit, and what they share.

mod amend;
mod diff;
pub mod doctor;
mod finding;
pub mod friends;
pub mod game;
pub mod id;
pub mod log;
pub mod lookup;
pub mod members;
pub mod migrate;
mod owner;
mod past;
pub mod plan;
pub mod publish;
pub mod repair;
mod replay;
pub mod roots;
pub mod status;
mod symptoms;
pub mod tail;
mod witness;
pub mod world;

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::bail;
use murmuration::{Coded, ErrorCode, FileError, StartError, Stopped};
use murmuration_cli::{Client, ClientError, LogFormat, PeerArgs, Problem, remedy};
use serde::Serialize;

/// Whether results are for people or for programs.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Starts a peer's log, in the same form as the results.
    pub fn init_logging(self, args: &mut PeerArgs) -> anyhow::Result<()> {
        if self.json {
            args.log_format = LogFormat::Json;
        }
        murmuration_cli::init_logging(args)
    }

    /// Prints one result, as a line of JSON or as `text`. A command whose output nobody reads still does its
    /// work, and its exit code tells how that went.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        self.offer(value, text).map(drop)
    }

    /// The same, for a command whose only work is its output. Returns whether that still has a reader.
    pub fn offer(self, value: &impl Serialize, text: impl Display) -> io::Result<bool> {
        let line = match self.json {
            true => murmuration_game::Line::from_json(serde_json::to_string(value)?).to_string(),
            false => text.to_string(),
        };
        write_out((line + "\n").as_bytes())
    }
}

/// Writes to standard output, and returns whether that still has a reader.
pub fn write_out(bytes: &[u8]) -> io::Result<bool> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        written => written.map(|()| true),
    }
}

/// A path as it must be typed in a command.
pub fn shell_word(path: &Path) -> String {
    let dotted = Path::new(".").join(path);
    let path = if path.as_os_str().as_encoded_bytes().starts_with(b"-") { &dotted } else { path };
    match path.to_str().map(shlex::try_quote) {
        Some(Ok(Cow::Borrowed(plain))) => plain.into(),
        _ if cfg!(windows) => format!("\"{}\"", path.display()),
        Some(Ok(quoted)) => quoted.into(),
        _ => format!("$'{}'", path.as_os_str().as_encoded_bytes().escape_ascii()),
    }
}

/// An error in the form that the API gives its own.
pub fn problem(error: &anyhow::Error) -> Problem {
    let library_code =
        code_of::<StartError>(error).or(code_of::<FileError>(error)).or(code_of::<Stopped>(error));
    let code = match error.downcast_ref() {
        Some(ClientError::Api { problem, .. }) => &problem.error,
        Some(ClientError::OtherToken(_)) => "unauthorized",
        Some(ClientError::NoAnswer(_)) => "no_answer",
        _ => &library_code.map_or("failed".into(), |code| code.to_string()),
    };
    let how = library_code.and_then(remedy).map(|how| format!(" ({how})")).unwrap_or_default();
    Problem::new(code, format!("{error:#}{how}"))
}

fn code_of<E: Coded + Send + Sync + 'static>(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().map(E::code)
}

/// Which running peer to talk to.
#[derive(clap::Args)]
#[command(next_help_heading = "Which peer")]
pub struct Peer {
    /// Its data directory, which holds its API's address and token
    #[arg(long, value_name = "DIR", env = "MURMURATION_DATA")]
    data: Option<PathBuf>,

    /// Its API's address, if not the one in the data directory
    #[arg(long, value_name = "ADDR", env = "MURMURATION_API")]
    api: Option<SocketAddr>,

    /// Its API's token, if not the one in the data directory; needs --api
    #[arg(long, env = "MURMURATION_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

impl Peer {
    fn client(&self) -> anyhow::Result<Client> {
        // Port 0 in a file shared with `run` means that the peer chose its own.
        match (&self.data, self.api.filter(|api| api.port() != 0), &self.token) {
            (_, Some(api), Some(token)) => Ok(Client::new(api, token)),
            (Some(dir), api, None) => Client::open(dir, api),
            _ => bail!("say which peer, with --data DIR or with both --api and --token"),
        }
    }
}
