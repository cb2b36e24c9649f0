//! A roll call's result as JSON, and the recovery that a game can ask for with it.

use murmuration::{Contact, HistoryId, Position, Roll, Round, Shortfall, Survivor};
use serde::{Deserialize, Serialize};

/// A [`Roll`]. A game shows it to the owner, and hands it back unchanged to recover the world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollReport {
    summary: String,
    caller: String,
    is_member: bool,
    history: u64,
    latest_history: u64,
    round: u64,
    position: u64,
    chain: String,
    survivors: Vec<SurvivorReport>,
    missing: Vec<String>,
    shortfall: ShortfallReport,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SurvivorReport {
    id: String,
    position: u64,
    slot: Option<u32>,
}

/// A [`Shortfall`], with contacts as text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShortfallReport {
    seats: usize,
    restarted: usize,
    blank: usize,
    keyless: usize,
    absent: Vec<String>,
    needed: Option<usize>,
    needed_if_running: Option<usize>,
}

fn texts(contacts: &[Contact]) -> Vec<String> {
    contacts.iter().map(ToString::to_string).collect()
}

fn contacts(texts: &[String]) -> Option<Vec<Contact>> {
    texts.iter().map(|text| text.parse().ok()).collect()
}

impl From<&Shortfall> for ShortfallReport {
    fn from(it: &Shortfall) -> Self {
        let Shortfall { seats, restarted, blank, keyless, needed, needed_if_running, .. } = *it;
        let absent = texts(&it.absent);
        Self { seats, restarted, blank, keyless, absent, needed, needed_if_running }
    }
}

impl ShortfallReport {
    /// The shortfall, unless a contact is malformed.
    pub fn parse(&self) -> Option<Shortfall> {
        let Self { seats, restarted, blank, keyless, needed, needed_if_running, .. } = *self;
        let absent = contacts(&self.absent)?;
        Some(Shortfall { seats, restarted, blank, keyless, absent, needed, needed_if_running })
    }
}

impl From<&Roll> for RollReport {
    fn from(roll: &Roll) -> Self {
        let report = |&Survivor { id, position, slot }| SurvivorReport {
            id: id.to_string(),
            position: position.0,
            slot,
        };
        Self {
            summary: murmuration::describe_recovery(roll),
            caller: roll.caller.to_string(),
            is_member: roll.is_member,
            history: roll.history.0,
            latest_history: roll.latest_history.0,
            round: roll.head.0,
            position: roll.position.0,
            chain: hex::encode(roll.chain),
            survivors: roll.survivors.iter().map(report).collect(),
            missing: texts(&roll.missing),
            shortfall: (&roll.shortfall).into(),
        }
    }
}

impl RollReport {
    /// The roll, unless a key, a contact or a hash is malformed.
    pub fn parse(&self) -> Option<Roll> {
        let parse = |it: &SurvivorReport| {
            Some(Survivor {
                id: it.id.parse().ok()?,
                position: Position(it.position),
                slot: it.slot,
            })
        };
        Some(Roll {
            caller: self.caller.parse().ok()?,
            is_member: self.is_member,
            history: HistoryId(self.history),
            latest_history: HistoryId(self.latest_history),
            head: Round(self.round),
            position: Position(self.position),
            chain: hex::FromHex::from_hex(&self.chain).ok()?,
            survivors: self.survivors.iter().map(parse).collect::<Option<_>>()?,
            missing: contacts(&self.missing)?,
            shortfall: self.shortfall.parse()?,
        })
    }
}
