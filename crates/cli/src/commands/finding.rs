//! One line of what `doctor` prints.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Verdict {
    Ok,
    Warning,
    Problem,
}

#[derive(Debug, Serialize)]
pub(super) struct Finding {
    pub verdict: Verdict,
    pub subject: &'static str,
    pub message: String,
}

impl Verdict {
    pub(super) fn on(self, subject: &'static str, message: impl ToString) -> Finding {
        Finding { verdict: self, subject, message: message.to_string() }
    }
}
