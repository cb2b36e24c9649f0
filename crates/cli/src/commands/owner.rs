//! `murmuration world certify`, `revoke` and `recover`: what needs the owner's key.
//!
//! The key is read by this command alone. A peer is only ever given what was signed.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::value_parser;
use murmuration::{
    Date, MAX_CERTIFICATE_LIFE, OwnerKey, PeerId, Phase, Roll, World, WorldFile, describe_recovery,
    lacks_named_voters,
};
use murmuration_cli::{Client, ClientError, Problem, RollReport};
use serde_json::json;

use super::{Output, Peer};

const DAY_S: u64 = 24 * 3600;
/// A peer is live within a few rounds of its recovery.
const GOING_LIVE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(super) struct Owner {
    /// The file from `murmuration world new`
    #[arg(long, value_name = "FILE", env = "MURMURATION_WORLD")]
    world: PathBuf,

    /// The owner's key [default: the world file's name, with .owner-key]
    #[arg(long, value_name = "FILE")]
    owner_key: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Certify {
    #[command(flatten)]
    owner: Owner,

    /// The player's key, as `murmuration id` prints it
    #[arg(long, value_name = "KEY")]
    player: PeerId,

    /// How long the certificate lasts
    #[arg(long, default_value_t = 90)]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_CERTIFICATE_LIFE.as_secs() / DAY_S))]
    days: u64,

    /// The player's account, which the game's rules can read; one account may have several keys
    #[arg(long, value_name = "NAME")]
    account: Option<String>,
}

#[derive(clap::Args)]
pub struct Revoke {
    #[command(flatten)]
    owner: Owner,

    /// The player's key, which is also the broadcaster in its events' IDs
    #[arg(long, value_name = "KEY")]
    player: PeerId,

    /// Only print the signed revocation, to be carried to any peer's POST /v1/commands
    #[arg(long)]
    print: bool,

    /// Also void certificates that are dated up to then, in milliseconds since 1970; only --print needs this
    #[arg(long, value_name = "DATE")]
    through_ms: Option<u64>,

    #[command(flatten)]
    peer: Peer,
}

#[derive(clap::Args)]
pub struct Recover {
    #[command(flatten)]
    owner: Owner,

    /// Treat these peers as gone although they answer, and give up whatever only they have
    #[arg(long, value_name = "KEY", value_delimiter = ',')]
    ignore: Vec<PeerId>,

    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    peer: Peer,
}

impl Owner {
    pub(super) fn load(&self) -> anyhow::Result<(World, OwnerKey)> {
        let world = WorldFile::load(&self.world)?.world;
        let path = self.owner_key.clone().unwrap_or_else(|| WorldFile::owner_key_path(&self.world));
        let key = OwnerKey::load(&path).context("this needs the owner's key; pass --owner-key")?;
        ensure!(key.identity().id() == world.owner, "{} is another world's key", path.display());
        Ok((world, key))
    }
}

impl Certify {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let (world, key) = self.owner.load()?;
        let life = Duration::from_secs(self.days * DAY_S);
        let certificate =
            key.certify_account(&world, self.player, life, self.account.as_deref())?;
        let expires_ms = certificate.validity.expires.0;
        let value = json!({ "certificate": certificate.to_string(), "expires_ms": expires_ms });
        Ok(output.print(&value, certificate)?)
    }
}

impl Revoke {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (world, key) = self.owner.load()?;
        let sign = |through_ms| key.revoke_through(&world, self.player, Date(through_ms));
        let command = sign(self.through_ms.unwrap_or_default());
        if self.print {
            return Ok(output.print(&json!({ "command": command.to_string() }), command)?);
        }
        let client = self.peer.client()?;
        match client.enact(&command).await {
            Err(ClientError::Api { problem: Problem { through: Some(date), .. }, .. }) => {
                client.enact(&sign(date)).await?;
                eprintln!(
                    "The player's certificate is dated ahead of this machine's clock. Only one that is dated \
                     after it, {date} ms since 1970, lifts this ban."
                );
            }
            outcome => outcome?,
        }
        let text = "Banned. The player is off the roster in 32 rounds, and cut off within 128.";
        Ok(output.print(&json!({ "revoked": self.player.to_string() }), text)?)
    }
}

impl Recover {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (world, key) = self.owner.load()?;
        let client = self.peer.client().context("first start a peer that has been a member")?;
        let mut roll = self.call_roll(&client).await?;
        output.print(&RollReport::from(&roll), describe_recovery(&roll))?;
        if !self.yes {
            eprint!("\nType \"recover\" to go ahead: ");
            io::stderr().flush()?;
            let answer = tokio::task::spawn_blocking(|| io::stdin().lines().next()).await?;
            let confirmed = answer.transpose()?.is_some_and(|line| line.trim() == "recover");
            ensure!(confirmed, "nothing was changed; confirm, or pass --yes");
            // That may have taken a while, and members may have come or gone.
            let again = self.call_roll(&client).await?;
            ensure!(again.position == roll.position, "the history has grown; run this again");
            roll = again;
        }
        client.enact(&key.recover(&world, &roll)).await?;
        let mut text = format!("Recovered after position {}.", roll.position);
        let failed = "the world is recovered, but no named voter is left to make its game's random numbers; \
                      name one with `murmuration world set --voters`";
        if name_voter_if_none_is_left(&client, (&world, &key), &roll).await.context(failed)? {
            text += " No named voter was left, so this peer is now the only one.";
        }
        Ok(output.print(&json!({ "recovered_after": roll.position.0 }), text)?)
    }

    async fn call_roll(&self, client: &Client) -> anyhow::Result<Roll> {
        eprintln!("Calling the roll...");
        let roll = client.call_roll_without(&self.ignore).await?;
        let state = client.status().await?.state;
        ensure!(state != Phase::Live, "this peer is live; only a world that is holding needs this");
        Ok(roll)
    }
}

/// Only named voters make a game's random numbers. Returns whether the recovered peer had to be named.
async fn name_voter_if_none_is_left(
    client: &Client,
    (world, key): (&World, &OwnerKey),
    roll: &Roll,
) -> anyhow::Result<bool> {
    let voters = async || anyhow::Ok(murmuration::Voters::try_from(client.voters().await?)?);
    if client.status().await?.game.is_none() || !lacks_named_voters(roll, &voters().await?.named) {
        return Ok(false);
    }
    let began = Instant::now();
    while client.status().await?.state != Phase::Live && began.elapsed() < GOING_LIVE {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    client.enact(&key.name_voters(world, &voters().await?, &[roll.caller])).await?;
    Ok(true)
}
