//! `murmuration repair`.

use std::path::PathBuf;

use murmuration::Repaired;

use super::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The data directory of a peer that is not running
    #[arg(long, value_name = "DIR", env = "MURMURATION_DATA")]
    data: PathBuf,
}

impl Args {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let repaired = murmuration::repair(&self.data)?;
        Ok(output.print(&repaired, describe(repaired))?)
    }
}

fn describe(repaired: Option<Repaired>) -> String {
    let Some(Repaired { stands, dropped, needs_contact }) = repaired else {
        return "This peer has heard of no recovery that gave up its history. Nothing was changed."
            .into();
    };
    let lost = match dropped {
        0 => "The rounds that were given up had no events.".into(),
        _ => format!(
            "Dropped {dropped} events after position {stands}. The game must go back to a state \
             from no later than that."
        ),
    };
    let how = if needs_contact { ", with a ticket or `run --join CONTACT`" } else { "" };
    format!(
        "{lost} Any ban or change of the settings in those rounds is gone too, and the owner must \
         repeat it. Start the peer again{how}."
    )
}
