//! The list of members, and the named voters.

use murmuration::{
    Answer, Duty, GameProfile, HistoryId, Line, Listed, Members, ParseError, PeerId, Phase,
    Standing, Voters,
};
use serde::{Deserialize, Serialize};

/// A page of the members, in the order of their keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MembersReport {
    /// The page.
    pub members: Vec<MemberReport>,
    /// The `from` of the next page, if there is one.
    pub next: Option<String>,
}

/// One member, as the ledger has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberReport {
    /// Its public key.
    pub id: String,
    /// The most that it does for the world.
    pub role: Duty,
    /// Its place on the roster.
    pub standing: Standing,
    /// Whether the owner has named it as a voter.
    pub named: bool,
    /// Whether others reach it through a relay.
    pub relayed: bool,
    /// `weak`, `ordinary` or `strong`, as it has declared. A world of up to 48 has no use for that.
    pub line: Option<String>,
    /// It was asked, and has not answered in 2 s.
    pub silent: bool,
    /// Its own word, which nobody checks.
    pub says: Option<SaidReport>,
}

/// What a member says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaidReport {
    /// What it is doing.
    pub state: Phase,
    /// By how much of the world's time it is behind the peer that asked.
    pub lag_ms: u64,
    /// The same in positions.
    pub positions_behind: u64,
    /// Its uplink, as it has measured or guessed that.
    pub uplink_bytes_per_s: u32,
    /// Its release of Murmuration.
    pub version: String,
    /// The last version of the ledger that it knows.
    pub ledger_version: u16,
    /// Its game, if it runs a module of rules.
    pub game: Option<GameProfile>,
}

impl From<Members> for MembersReport {
    fn from(Members { members, next }: Members) -> Self {
        let members = members.into_iter().map(Into::into).collect();
        Self { members, next: next.map(|it| it.to_string()) }
    }
}

impl From<Listed> for MemberReport {
    fn from(Listed { contact, duty, standing, is_named, line, answer }: Listed) -> Self {
        let says = match answer {
            Answer::Given { profile, lag, positions_behind } => Some(SaidReport {
                state: profile.phase,
                lag_ms: lag.as_millis() as u64,
                positions_behind,
                uplink_bytes_per_s: profile.uplink_bytes_per_s,
                version: profile.release.map(|it| it.to_string()).join("."),
                ledger_version: profile.newest.0,
                game: profile.game,
            }),
            Answer::Awaited | Answer::Silent => None,
        };
        let line = line.map(|it| match it {
            Line::Weak => "weak",
            Line::Ordinary => "ordinary",
            Line::Strong => "strong",
        });
        Self {
            id: contact.id.to_string(),
            role: duty,
            standing,
            named: is_named,
            relayed: !contact.can_be_dialled(),
            line: line.map(Into::into),
            silent: answer == Answer::Silent,
            says,
        }
    }
}

/// Who may vote. See [`Voters`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VotersReport {
    /// The keys of the only peers that may. If there are none, any member may.
    pub named: Vec<String>,
    /// How many times the owner has changed that.
    pub revision: u32,
    /// Whether others vote on, because too few of the named can vote yet.
    pub handing_over: bool,
    history: u64,
    period: u64,
}

impl From<Voters> for VotersReport {
    fn from(Voters { named, revision, is_handing_over, history, time, .. }: Voters) -> Self {
        let named = named.iter().map(PeerId::to_string).collect();
        Self { named, revision, handing_over: is_handing_over, history: history.0, period: time }
    }
}

impl TryFrom<VotersReport> for Voters {
    type Error = ParseError;

    fn try_from(it: VotersReport) -> Result<Self, ParseError> {
        Ok(Self {
            named: it.named.iter().map(|it| it.parse()).collect::<Result<_, _>>()?,
            revision: it.revision,
            is_handing_over: it.handing_over,
            history: HistoryId(it.history),
            time: it.period,
            naming: None,
        })
    }
}
