//! News as JSON.

use murmuration_module::{Entry, Verbatim};
use serde::de::IgnoredAny;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

use crate::screen::Screen;
use crate::vetting::vetted;
use crate::{MoveId, News, Notice, Outcome, Wait, millis};

pub(super) fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("news is plain data")
}

/// The answer to an update. `seen` is the signal's count before it.
pub(super) fn update(screen: &Screen, seen: u64, news: &[Notice]) -> String {
    #[derive(Serialize)]
    struct Update<'a> {
        seen: u64,
        position: u64,
        time_ms: u64,
        is_ready: bool,
        unsettled: usize,
        version: u32,
        cursor: String,
        news: &'a [Notice],
    }
    to_json(&Update {
        seen,
        position: screen.view.position().0,
        time_ms: millis(screen.view.time()),
        is_ready: screen.is_ready,
        unsettled: screen.unsettled(),
        version: screen.view.manifest().map_or(0, |it| it.version),
        cursor: screen.cursor.to_string(),
        news,
    })
}

impl Serialize for News {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        NewsReport::from(self).serialize(out)
    }
}

impl Serialize for Notice {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Report<'a> {
            #[serde(flatten)]
            news: NewsReport<'a>,
            #[serde(skip_serializing_if = "Option::is_none")]
            cursor: Option<String>,
        }
        Report { news: (&self.news).into(), cursor: self.cursor.map(|it| it.to_string()) }
            .serialize(out)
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
        position: u64,
    },
    Changed {
        entries: &'a [Entry],
    },
    Failed {
        value: &'a str,
    },
    Logged {
        value: &'a str,
    },
    Joined {
        account: &'a str,
    },
    Left {
        account: &'a str,
    },
    Told {
        value: Option<Verbatim<'a>>,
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
            News::Settled { id, json, outcome, position } => Self::Settled {
                id: *id,
                value: vetted(json),
                outcome: outcome.into(),
                position: position.0,
            },
            News::Changed(entries) => Self::Changed { entries },
            News::Failed(words) => Self::Failed { value: words },
            News::Logged(line) => Self::Logged { value: line },
            News::Presence { account, joined: true } => Self::Joined { account },
            News::Presence { account, joined: false } => Self::Left { account },
            News::Told(json) => Self::Told {
                value: str::from_utf8(json)
                    .ok()
                    .filter(|it| serde_json::from_str::<IgnoredAny>(it).is_ok())
                    .map(Verbatim),
            },
            News::Patched(version) => Self::Patched { value: *version },
            News::Loaded(position) => Self::Loaded { position: position.0 },
            News::Waiting(cause, words) => Self::Waiting { cause: *cause, value: words },
            News::Unsaved(words) => Self::Unsaved { value: words },
            News::Ready => Self::Ready,
        }
    }
}
