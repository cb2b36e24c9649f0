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
        #[cfg(target_os = "linux")]
        self.become_owner(output)?;
        let repaired = murmuration::repair(&self.data)?;
        Ok(output.print(&repaired, describe(repaired))?)
    }

    /// Has root go on as the directory's owner, who could not open the files that root would make.
    #[cfg(target_os = "linux")]
    fn become_owner(&self, output: Output) -> std::io::Result<()> {
        use std::os::unix::fs::MetadataExt;
        use std::os::unix::process::CommandExt;

        let is_root = std::fs::metadata("/proc/self").is_ok_and(|it| it.uid() == 0);
        let log = self.data.join("log").metadata().ok();
        let Some(owner) = log.filter(|it| is_root && it.uid() != 0) else { return Ok(()) };
        // A service's user may be unable to follow the path to its own directory.
        std::env::set_current_dir(&self.data)?;
        let mut again = std::process::Command::new("/proc/self/exe");
        again.args(["repair", "--data", "."]).args(output.json.then_some("--json"));
        Err(again.uid(owner.uid()).gid(owner.gid()).exec())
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
    let how = if needs_contact {
        ", with a ticket or `run --join CONTACT` if most of the members that it knew have gone"
    } else {
        ""
    };
    format!(
        "{lost} Any ban or change of the settings or the voters in those rounds is gone too, and the \
         owner must repeat it. Start the peer again{how}."
    )
}
