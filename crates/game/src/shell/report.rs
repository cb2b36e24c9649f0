//! News as JSON.

use serde::Serialize;
use serde_json::value::RawValue;

use super::vetting::vetted;
use crate::player::Player;
use crate::{MoveId, News, Outcome, Wait};

#[derive(Serialize)]
pub(super) struct Update<'a> {
    /// The signal's count before the work.
    pub seen: u64,
    pub position: u64,
    pub time_ms: u64,
    pub is_ready: bool,
    pub unsettled: usize,
    pub news: Vec<NewsReport<'a>>,
}

impl<'a> Update<'a> {
    pub fn json(
        player: &Player,
        (seen, time_ms, is_ready): (u64, u64, bool),
        news: &'a [News],
    ) -> String {
        let (position, unsettled) = (player.position().0, player.unsettled());
        let update = Self {
            seen,
            position,
            time_ms,
            is_ready,
            unsettled,
            news: news.iter().map(Into::into).collect(),
        };
        serde_json::to_string(&update).expect("news is plain data")
    }
}

#[derive(Serialize)]
pub(super) struct OutcomeReport<'a> {
    /// It is null if the outcome is forgotten.
    ok: Option<bool>,
    reason: Option<&'a str>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum NewsReport<'a> {
    Move {
        position: u64,
        event: String,
        account: &'a str,
        value: Option<&'a RawValue>,
        outcome: OutcomeReport<'a>,
    },
    Tentative {
        event: String,
        account: &'a str,
        value: Option<&'a RawValue>,
    },
    Withdrawn {
        event: String,
    },
    Settled {
        id: MoveId,
        value: Option<&'a RawValue>,
        outcome: OutcomeReport<'a>,
    },
    Joined {
        account: &'a str,
    },
    Left {
        account: &'a str,
    },
    Told {
        value: Option<&'a RawValue>,
    },
    Patched {
        value: u32,
    },
    Loaded {
        position: u64,
    },
    Unsaved {
        value: &'a str,
    },
    Waiting {
        cause: Wait,
        value: &'a str,
    },
    Ready,
}

impl<'a> From<&'a Outcome> for OutcomeReport<'a> {
    fn from(outcome: &'a Outcome) -> Self {
        match outcome {
            Outcome::Taken => Self { ok: Some(true), reason: None },
            Outcome::Illegal(reason) => Self { ok: Some(false), reason: Some(reason) },
            Outcome::Forgotten => Self { ok: None, reason: Some("the outcome is no longer known") },
        }
    }
}

impl<'a> From<&'a News> for NewsReport<'a> {
    fn from(news: &'a News) -> Self {
        match news {
            News::Move { position, account, json, outcome, event } => Self::Move {
                position: position.0,
                event: event.to_string(),
                account,
                value: vetted(json),
                outcome: outcome.into(),
            },
            News::Tentative { event, account, json } => {
                Self::Tentative { event: event.to_string(), account, value: vetted(json) }
            }
            News::Withdrawn(event) => Self::Withdrawn { event: event.to_string() },
            News::Settled { id, json, outcome } => {
                Self::Settled { id: *id, value: vetted(json), outcome: outcome.into() }
            }
            News::Presence { account, joined: true } => Self::Joined { account },
            News::Presence { account, joined: false } => Self::Left { account },
            News::Told(json) => Self::Told { value: serde_json::from_slice(json).ok() },
            News::Patched(version) => Self::Patched { value: *version },
            News::Loaded(position) => Self::Loaded { position: position.0 },
            News::Waiting(cause, words) => Self::Waiting { cause: *cause, value: words },
            News::Unsaved(words) => Self::Unsaved { value: words },
            News::Ready => Self::Ready,
        }
    }
}
