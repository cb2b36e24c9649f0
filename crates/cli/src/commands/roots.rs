//! `murmuration roots`.

use std::path::PathBuf;

use murmuration::{CheckpointId, NamedContact, NewRoots, Ticket, WorldFile};
use serde_json::json;

use super::{Output, Peer};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("roots").required(true).multiple(true))]
pub struct Args {
    /// Peers to join through, in place of those that it has
    #[arg(value_name = "CONTACT", value_delimiter = ',', group = "roots")]
    contacts: Vec<NamedContact>,

    /// A checkpoint to start from, from `murmuration status --checkpoint` at a peer that you trust
    #[arg(long, value_name = "CHECKPOINT", group = "roots")]
    trust: Option<CheckpointId>,

    /// A newer copy of the world's file, whose lasting contacts replace those that it has
    #[arg(long, value_name = "FILE", group = "roots")]
    lasting_contacts_of: Option<PathBuf>,

    /// A fresh ticket, which has all three
    #[arg(long, group = "roots", conflicts_with_all = ["contacts", "trust", "lasting_contacts_of"])]
    // The parser of flags would repeat a bad one, with its secret.
    ticket: Option<String>,

    #[command(flatten)]
    peer: Peer,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let ticket = self.ticket.map(|text| text.parse::<Ticket>()).transpose()?;
        let file = self.lasting_contacts_of.as_deref().map(WorldFile::load).transpose()?;
        let mut roots = NewRoots {
            trust: self.trust,
            mark: None,
            expired: false,
            join: Some(self.contacts).filter(|contacts| !contacts.is_empty()),
            lasting_contacts: file.as_ref().map(|file| file.lasting_contacts.clone()),
        };
        let client = self.peer.client()?;
        if let Some(given) = ticket.as_ref().map(|it| &it.world).or(file.as_ref()) {
            let own: Ticket = client.ticket().await?.parse()?;
            anyhow::ensure!(
                own.world.agrees_with(given),
                "that is for another world, or another founding of it; ask for one from this peer's world"
            );
            if let Some(ticket) = &ticket {
                roots = ticket.roots();
                roots.lasting_contacts.take_if(|_| ticket.has_older_list_than(&own.world));
            }
        }
        client.set_roots(&roots).await?;
        let text = "The peer has taken them. `murmuration status` says how it gets on.";
        Ok(output.print(&json!({}), text)?)
    }
}
