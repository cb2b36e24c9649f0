//! `murmuration members`.

use murmuration_api::{MemberReport, VotersReport};

use super::{Output, Peer};

#[derive(clap::Args)]
pub struct Args {
    /// Begin with this key, or the start of one; a page has 50 members
    #[arg(long, value_name = "KEY", default_value = "")]
    from: String,

    /// List only those that vote or are named to
    #[arg(long)]
    voters: bool,

    #[command(flatten)]
    peer: Peer,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let client = self.peer.client()?;
        let (page, voters) =
            tokio::try_join!(client.members(&self.from, self.voters), client.voters())?;
        let heading = ["KEY", "ROLE", "STATE", "LAG", "LINE", "RELEASE", "GAME"].map(String::from);
        let rows = Vec::from_iter([heading].into_iter().chain(page.members.iter().map(row)));
        let width = |column: usize| rows.iter().map(|it| it[column].len()).max().unwrap_or(0);
        let line = |row: &[String; 7]| {
            let cells = row.iter().enumerate().map(|(at, it)| format!("{it:0$}  ", width(at)));
            String::from_iter(cells).trim_end().to_owned() + "\n"
        };
        let mut text = String::from_iter(rows.iter().map(line));
        text += "\nAll but the role is each member's own word. ";
        text += &describe(&voters);
        page.next.iter().for_each(|it| text += &format!("\nThe next page is --from {it}"));
        Ok(output.print(&page, text)?)
    }
}

/// Who may vote, in a sentence or two.
pub(super) fn describe(voters: &VotersReport) -> String {
    let named = Vec::from_iter(voters.named.iter().map(|it| format!("{it:.8}"))).join(", ");
    match (named.is_empty(), voters.handing_over) {
        (true, _) => "Any member may vote.".into(),
        (false, false) => format!("The named voters are {named}."),
        (false, true) => format!(
            "The named voters are {named}. The earlier ones vote on until more than half of these can, so keep them \
             running until `murmuration members` shows them as followers."
        ),
    }
}

fn word(value: impl serde::Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().replace('_', " ")
}

fn row(member: &MemberReport) -> [String; 7] {
    let standing = Some(word(member.standing)).filter(|it| it != "member");
    let role = [Some(word(member.role)), member.named.then(|| "named".into()), standing];
    let role = Vec::from_iter(role.into_iter().flatten()).join(", ");
    let [state, lag, uplink, release, game] = match &member.says {
        Some(it) => [
            word(it.state),
            format!("{} ms", it.lag_ms),
            format!("{:.1} Mbit/s", f64::from(it.uplink_bytes_per_s) / 125e3),
            format!("{}, ledger {}", it.version, it.ledger_version),
            it.game.map_or("none".into(), |it| {
                word(it.state) + &it.version.map(|it| format!(", version {it}")).unwrap_or_default()
            }),
        ],
        None => {
            [if member.silent { "silent" } else { "not asked" }, "", "", "", ""].map(String::from)
        }
    };
    let line = [Some(uplink), member.line.clone(), member.relayed.then(|| "relayed".into())];
    let line = Vec::from_iter(line.into_iter().flatten().filter(|it| !it.is_empty())).join(", ");
    [member.id.clone(), role, state, lag, line, release, game]
}
