//! `murmuration lookup`.

use murmuration_cli::Fate;

use super::{Output, Peer};

#[derive(clap::Args)]
pub struct Args {
    /// The idempotency key, as it was given to this peer
    key: String,

    /// A position that was delivered before the key was first used
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    after: u64,

    #[command(flatten)]
    peer: Peer,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let fate = self.peer.client()?.look_up(&self.key, self.after).await?;
        let text = match &fate {
            Fate::Delivered(it) => &format!("delivered at position {} as {}", it.position, it.id),
            Fate::Pending => "pending: ask again once the peer is live, or in a second",
            Fate::Never => {
                "never: it has no event, and will have none unless it is published again"
            }
            Fate::Unknown => {
                "unknown: it could be in history that this peer lacks; try a later --after"
            }
        };
        Ok(output.print(&fate, text)?)
    }
}
