//! `murmuration world`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::value_parser;
use murmuration::{CouncilSettings, MAX_PAYLOAD_BYTES, World, WorldFile};
use murmuration_core::forecast::check_council;
use serde_json::json;

use super::{Output, owner};

/// Below this, the largest event with its signature and headers could never be admitted.
const MIN_BYTES_PER_S: i64 = 2 * MAX_PAYLOAD_BYTES as i64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the file that lets a peer into a new world, and the owner's key beside it
    New(New),
    /// Print a certificate for a player, to be saved as `certificate` in its data directory
    Certify(owner::Certify),
    /// Throw a player out, through any live peer
    Revoke(owner::Revoke),
    /// Carry on without the members that a holding world has lost for good
    Recover(owner::Recover),
}

#[derive(clap::Args)]
pub struct New {
    /// Where to write it; nothing is ever overwritten
    #[arg(long, value_name = "FILE")]
    out: PathBuf,

    /// The length of a round: 100 suits the internet, 10 a LAN [default: 100]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(5..=10_000))]
    round_ms: Option<u32>,

    /// The most that one peer may publish, with signatures and headers [default: 524288]
    #[arg(long, value_name = "BYTES", value_parser = value_parser!(u32).range(MIN_BYTES_PER_S..))]
    publisher_bytes_per_s: Option<u32>,

    /// The most that all peers together may publish, counted the same way [default: 1310720]
    #[arg(long, value_name = "BYTES", value_parser = value_parser!(u32).range(MIN_BYTES_PER_S..))]
    capacity_bytes_per_s: Option<u32>,

    /// Admit only players that the owner has certified, so that nobody can run many voters
    #[arg(long)]
    certified: bool,

    #[command(flatten)]
    council: Council,
}

/// The council's settings, as `world new` and `plan` take them.
#[derive(clap::Args)]
#[command(next_help_heading = "Council (`murmuration plan` prints what each choice costs)")]
pub struct Council {
    /// The share of the members that may lie, from 0 to 25 [default: 10]
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=25))]
    liars_percent: Option<u8>,

    /// The most members that vote at once [default: 2048, or 1024 with no liars]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u16).range(1..=CouncilSettings::MAX_SEATS.into()))]
    seats: Option<u16>,

    /// How many seats may come back from an outage with an old copy of their disks [default: 1]
    #[arg(long, value_name = "N")]
    rollbacks: Option<u8>,

    /// How long a council sits, when there are more members than seats [default: 640]
    #[arg(long, value_name = "ROUNDS")]
    epoch_rounds: Option<u32>,
}

impl Council {
    pub fn settings(&self) -> CouncilSettings {
        let usual = self.liars_percent.map(CouncilSettings::bearing).unwrap_or_default();
        CouncilSettings {
            seats: self.seats.unwrap_or(usual.seats),
            rollbacks: self.rollbacks.unwrap_or(usual.rollbacks),
            epoch_rounds: self.epoch_rounds.unwrap_or(usual.epoch_rounds),
            ..usual
        }
    }
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::New(new) => new.run(output),
            Self::Certify(certify) => certify.run(output),
            Self::Revoke(revoke) => revoke.run(output).await,
            Self::Recover(recover) => recover.run(output).await,
        }
    }
}

impl New {
    fn run(self, output: Output) -> anyhow::Result<()> {
        if let (Some(publisher), Some(capacity)) =
            (self.publisher_bytes_per_s, self.capacity_bytes_per_s)
        {
            ensure!(
                publisher <= capacity,
                "one publisher cannot have more than the world's capacity"
            );
        }
        check_council(self.council.settings()).map_err(anyhow::Error::msg)?;
        let file = WorldFile::create(&self.out, |world| self.adjust(world))?;
        let owner_key = WorldFile::owner_key_path(&self.out);
        let (out, key) = (self.out.display(), owner_key.display());
        let certify = if self.certified {
            format!(
                "Certify each peer, the first included, with:\n  \
                 key=$(murmuration id --data DIR)\n  \
                 murmuration world certify --world {out} --player $key > DIR/certificate\n"
            )
        } else {
            String::new()
        };
        output.print(
            &json!({ "id": hex::encode(file.world.id()), "world": self.out, "owner_key": owner_key }),
            format_args!(
                "Wrote {out}. Whoever holds it can join, so give it to your players alone.\n\
                 Wrote {key}, the owner's key. No peer needs it: move it offline.\n\n\
                 {certify}Start the first peer with:\n  murmuration run --world {out} --data DIR --found"
            ),
        )?;
        Ok(())
    }

    fn adjust(&self, world: &mut World) {
        world.certified = self.certified;
        world.council = self.council.settings();
        world.round_ms = self.round_ms.unwrap_or(world.round_ms);
        world.publisher_bytes_per_s =
            self.publisher_bytes_per_s.unwrap_or(world.publisher_bytes_per_s);
        world.capacity_bytes_per_s =
            self.capacity_bytes_per_s.unwrap_or(world.capacity_bytes_per_s);
    }
}
