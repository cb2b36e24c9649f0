//! `murmuration host` and `murmuration join`: a peer with nothing to prepare.

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use axum::Router;
use clap::builder::BoolishValueParser;
use murmuration::{Node, Options, Ticket, WORLD_FILE};
use murmuration_cli::{Daemon, PeerArgs};
use serde_json::json;

use super::{Output, game, shell_word, world};

/// A guest's default data directory. The last word stands for the start of the world's ID.
const GUEST_DATA: &str = "murmuration-WORLD";

#[derive(clap::Args)]
#[command(mut_arg("data", |it| it.required(false).default_value("murmuration-host")))]
#[command(mut_arg("relay", |it| it.hide(true)))]
#[command(mut_arg("relay_mbit_s", |it| it.help("The most upload to use for relaying between guests [default: 20]")))]
pub struct Host {
    #[command(flatten)]
    peer: PeerArgs,

    /// The world's rules, from `murmuration game build`; guests fetch them, and a restart needs no --game
    #[arg(long, value_name = "FILE")]
    game: Option<PathBuf>,

    /// The URL of your game's web page, to print in front of the link
    #[arg(long, value_name = "URL", env = "MURMURATION_PAGE", help_heading = "Clients")]
    #[arg(value_parser = page)]
    page: Option<String>,

    #[command(flatten)]
    others: RunOnly,

    #[command(
        flatten,
        next_help_heading = "The world's settings, for the first run; later, `world set` changes most"
    )]
    settings: world::Settings,
}

/// Its ports are any that are free, so that a host and its guests can share a machine.
#[derive(clap::Args)]
#[command(mut_arg("data", |it| it.required(false).default_value(GUEST_DATA)))]
#[command(mut_arg("listen", |it| it.default_value("0.0.0.0:0")))]
#[command(mut_arg("api", |it| it.default_value("127.0.0.1:0")))]
pub struct Join {
    /// From `murmuration host`, or `murmuration status --ticket` at any member; to come back, --data is enough
    // It is parsed later, since an error here would print it.
    #[arg(env = "MURMURATION_TICKET", hide_env_values = true)]
    ticket: Option<String>,

    #[command(flatten)]
    peer: PeerArgs,

    #[command(flatten)]
    others: RunOnly,
}

/// The settings that only `run` follows. A file or a variable may give them, and they must not be passed over.
#[derive(clap::Args)]
struct RunOnly {
    #[arg(long, hide = true, env = "MURMURATION_WORLD")]
    world: Option<PathBuf>,
    #[arg(long, hide = true, env = "MURMURATION_FOUND", value_parser = BoolishValueParser::new())]
    found: bool,
    #[arg(long, hide = true, env = "MURMURATION_JOIN")]
    join: Vec<String>,
    #[arg(long, hide = true, env = "MURMURATION_TRUST")]
    trust: Option<String>,
}

impl RunOnly {
    /// The owner's commands take the file in `data` by the same variable, so that one may be named.
    fn refuse(&self, command: &str, data: &Path) -> anyhow::Result<()> {
        let own = std::path::absolute(data.join(WORLD_FILE)).ok();
        let given = [
            ("world", self.world.as_ref().is_some_and(|it| std::path::absolute(it).ok() != own)),
            ("found", self.found),
            ("join", !self.join.is_empty()),
            ("trust", self.trust.is_some()),
        ];
        let Some((name, _)) = given.iter().find(|it| it.1) else { return Ok(()) };
        bail!(
            "`{command}` does not follow the setting `{name}`; use `murmuration run`, or take it out of \
             the flags, --config and MURMURATION_{}",
            name.to_uppercase()
        )
    }
}

impl Host {
    pub async fn run(mut self, output: Output) -> anyhow::Result<()> {
        output.init_logging(&mut self.peer)?;
        self.others.refuse("host", &self.peer.data)?;
        self.peer.gateway.get_or_insert(true);
        let is_known = |module: &[u8]| {
            matches!(
                murmuration::stored_module(&self.peer.data, blake3::hash(module).into()),
                Ok(Some(_))
            )
        };
        let game = self.game.map(|it| game::read(&it, is_known)).transpose()?;
        let me = murmuration::peer_id(&self.peer.data)?;
        let settings = self.settings.chosen(self.peer.rules.clone(), Some(me))?;
        let daemon = Daemon::bind(&self.peer).await?;
        let mut options = Options::host(&self.peer.data, |world, _| settings.apply(world))?;
        options.game = game.map(Into::into);
        let node = Node::spawn(self.peer.apply(options)?).await?;
        let (ticket, reach, data) = (node.ticket().to_string(), node.reach(), &self.peer.data);
        let who = if node.world().certified {
            format!(
                "Each friend also needs a certificate. The friend sends you the key from `murmuration id --data DIR`,\n\
                 saves what this prints as DIR/certificate, and joins with that --data:\n\n  \
                 murmuration world certify --world {} --player KEY\n\nFriends join with this:",
                shell_word(&data.join(WORLD_FILE))
            )
        } else {
            "Friends join with this. It lets anyone in, so share it as you would a password.".into()
        };
        let page = self.page.map(|it| it + "#").unwrap_or_default();
        let link = node.link().map(|it| format!("{page}{it}"));
        let clients = link.as_ref().zip(node.gateway()).map_or(String::new(), |(link, address)| {
            format!(
                "Browsers and other clients join with this link, which makes nobody a member:\n\n  {link}\n\n\
                 They dial {address}, by UDP or TCP. --gateway=false turns that off.\n"
            )
        });
        announce(
            output,
            json!({ "ticket": ticket, "link": link, "reach": reach, "reach_reason": reach.to_string(), "data": data.to_string_lossy() }),
            format!(
                "{who}\n\n  murmuration join {ticket}\n\n{clients}This peer uses UDP port {}: {reach}.\n{}",
                node.local_addr().port(),
                next_steps(data)
            ),
        );
        daemon.serve(node, Router::new()).await
    }
}

impl Join {
    pub async fn run(mut self, output: Output) -> anyhow::Result<()> {
        output.init_logging(&mut self.peer)?;
        let ticket = self.ticket.map(|text| text.parse::<Ticket>()).transpose()?;
        let is_default = self.peer.data == Path::new(GUEST_DATA);
        ensure!(
            ticket.is_some() || !is_default,
            "give a ticket, or the --data of a peer that has joined"
        );
        if let Some(ticket) = ticket.as_ref().filter(|_| is_default) {
            self.peer.data =
                GUEST_DATA.replace("WORLD", &hex::encode(&ticket.world.world.id()[..4])).into();
        }
        self.others.refuse("join", &self.peer.data)?;
        let (daemon, data) = (Daemon::bind(&self.peer).await?, &self.peer.data);
        let options =
            ticket.map_or_else(|| Options::resume(data), |it| Options::join(&it, data))?;
        let node = Node::spawn(self.peer.apply(options)?).await?;
        announce(output, json!({ "data": data.to_string_lossy() }), next_steps(data));
        daemon.serve(node, Router::new()).await
    }
}

fn page(text: &str) -> Result<String, &'static str> {
    let is_url =
        ["http://", "https://"].iter().any(|it| text.starts_with(it)) && !text.contains('#');
    is_url.then(|| text.into()).ok_or("expected a URL like https://game.example/play, with no #")
}

/// Prints without waiting or failing. The world may need this peer's seat, and `status` can print the same later.
fn announce(output: Output, value: serde_json::Value, text: String) {
    std::thread::spawn(move || {
        if let Err(error) = output.print(&value, text) {
            tracing::warn!(%error, "cannot write to standard output");
        }
    });
}

fn next_steps(data: &Path) -> String {
    let data = shell_word(data);
    format!(
        "Ctrl-C quits, and the same command comes back. In another terminal, try:\n  \
         murmuration tail --data {data}\n  murmuration publish --data {data} hello"
    )
}
