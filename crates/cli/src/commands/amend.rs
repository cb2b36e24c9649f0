//! `murmuration world set` and `settings`.

use anyhow::ensure;
use murmuration::{NamedContact, PeerId, Settings, SettingsChange};

use super::owner::Owner;
use super::{Output, Peer};

#[derive(clap::Args)]
pub struct Set {
    #[command(flatten)]
    owner: Owner,

    /// The most that one peer may publish, with signatures and headers
    #[arg(long, value_name = "BYTES")]
    publisher_bytes_per_s: Option<u32>,

    /// The most that all peers together may publish, counted the same way
    #[arg(long, value_name = "BYTES")]
    capacity_bytes_per_s: Option<u32>,

    /// Admit only certified players, for good. Members have a day to start again with a certificate
    #[arg(long)]
    certified: bool,

    /// Whether only members may publish
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    clients_read_only: Option<bool>,

    /// The share of the members that may lie, from 0 to 25
    #[arg(long, value_name = "PERCENT")]
    liars_percent: Option<u8>,

    /// The most members that vote at once
    #[arg(long, value_name = "N")]
    seats: Option<u16>,

    /// How many seats may come back with an old copy of their disks; with no number, the default
    #[arg(long, value_name = "N")]
    rollbacks: Option<Option<u8>>,

    /// How long a council sits, when there are more members than seats
    #[arg(long, value_name = "ROUNDS")]
    epoch_rounds: Option<u32>,

    /// The whole list, as KEY@HOST:PORT, which every peer then keeps in its world file; it may be empty
    #[arg(long, value_name = "CONTACT", num_args = 0.., value_delimiter = ',')]
    lasting_contacts: Option<Vec<NamedContact>>,

    /// The only peers that may vote, of which most must be members; this is changed by itself
    #[arg(long, value_name = "KEY", num_args = 1.., value_delimiter = ',')]
    voters: Vec<PeerId>,

    #[command(flatten)]
    peer: Peer,
}

impl Set {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let change = SettingsChange {
            publisher_bytes_per_s: self.publisher_bytes_per_s,
            capacity_bytes_per_s: self.capacity_bytes_per_s,
            certified: self.certified.then_some(true),
            clients_read_only: self.clients_read_only,
            liars_percent: self.liars_percent,
            seats: self.seats,
            rollbacks: self.rollbacks,
            epoch_rounds: self.epoch_rounds,
            lasting_contacts: self.lasting_contacts,
        };
        let (has_settings, has_voters) =
            (change != SettingsChange::default(), !self.voters.is_empty());
        ensure!(has_settings || has_voters, "name a setting to change; --help lists them");
        ensure!(!(has_settings && has_voters), "change --voters in a command of its own");
        let ((world, key), client) = (self.owner.load()?, self.peer.client()?);
        if has_voters {
            let present = client.voters().await?.try_into()?;
            client.enact(&key.name_voters(&world, &present, &self.voters)).await?;
            let voters = client.voters().await?;
            return Ok(output.print(&voters, super::members::describe(&voters))?);
        }
        let new = change.after(&client.settings().await?)?;
        client.enact(&key.amend(&world, new.clone())).await?;
        print(&new, output)
    }
}

pub fn print(settings: &Settings, output: Output) -> anyhow::Result<()> {
    Ok(output.print(settings, toml::to_string(settings)?.trim_end())?)
}
