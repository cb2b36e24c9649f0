//! Gathers news and views into batches for the screen.

use std::collections::VecDeque;

use murmuration_module::State;

use crate::screen::Part;
use crate::{Cursor, GameError, News, Notice, View};

pub(super) const OTHER_HISTORY: GameError = GameError::NewsLost(
    "the cursor names news that this game has not had, such as news that the owner has given up",
);

#[derive(Default)]
pub(super) struct Feed {
    pub parts: VecDeque<Part>,
    /// How much of the world's news it has given.
    pub told: u64,
    /// A session that was opened after a cursor has this. It gives only what follows, and each piece once.
    pub last: Option<Cursor>,
    /// The state that the next changes are counted from.
    compared: Option<State>,
    /// That of this batch's last view. A game that has left the stream ends its batch with no other.
    shown: Option<State>,
    /// The last news with a cursor, or `Loaded`, has no view yet. That goes here.
    unviewed: Option<usize>,
}

impl Feed {
    pub fn new(after: Option<Cursor>) -> Self {
        Self { last: after, ..Self::default() }
    }

    /// Whether a state whose last news has this cursor is too late to go on from.
    pub fn would_skip(&self, cursor: Cursor) -> Result<bool, GameError> {
        match self.last {
            Some(last) if last.count == cursor.count && last != cursor => Err(OTHER_HISTORY),
            Some(last) if last.count > cursor.count && last.position() < cursor.position() => {
                Err(OTHER_HISTORY)
            }
            last => Ok(last.is_some_and(|it| it.count < cursor.count)),
        }
    }

    pub fn push(&mut self, news: News) {
        self.push_notice(Notice { news, cursor: None });
    }

    pub fn tell(&mut self, news: News, cursor: Option<Cursor>) -> Result<(), GameError> {
        if let (Some(cursor), Some(_)) = (cursor, self.last) {
            if !self.would_skip(cursor)? {
                return Ok(());
            }
            self.last = Some(cursor);
        }
        self.told += u64::from(cursor.is_some());
        self.push_notice(Notice { news, cursor });
        Ok(())
    }

    fn push_notice(&mut self, notice: Notice) {
        if matches!(notice.news, News::Loaded(_) | News::Patched(_)) {
            self.compared = None;
        }
        self.unviewed.get_or_insert(self.parts.len());
        self.parts.push_back(Part::News(notice));
    }

    /// Whether the state has been replaced, so that a view must come before any later news.
    pub fn needs_view(&self) -> bool {
        self.compared.is_none()
    }

    pub fn has_unviewed_news(&self) -> bool {
        self.unviewed.is_some()
    }

    /// The state as it is after the news since the last view.
    pub fn show(&mut self, view: View) {
        if self.compared.is_none() && view.replica.is_some() {
            self.compared = Some(view.state().clone());
        }
        self.shown = Some(view.state().clone());
        self.parts.insert(self.unviewed.take().unwrap_or(self.parts.len()), Part::View(view));
    }

    /// Ends a batch at this view.
    pub fn finish(&mut self, view: Option<View>) -> VecDeque<Part> {
        view.into_iter().for_each(|it| self.show(it));
        if let Some(state) = self.shown.take() {
            let changed = Vec::from_iter(self.compared.iter().flat_map(|it| state.changed(it)));
            if !changed.is_empty() {
                self.compared = Some(state);
                self.push(News::Changed(changed));
            }
        }
        self.unviewed = None;
        std::mem::take(&mut self.parts)
    }
}
