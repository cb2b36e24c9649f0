//! Copies of the screen's news, for an onlooker.

use std::collections::VecDeque;

use super::Engine;
use crate::screen::Part;
use crate::{Cursor, News, Notice, View, Wait};

#[derive(Default)]
pub(super) struct Copies {
    /// With each `Loaded` goes the cursor after which all news will follow.
    news: Vec<(Notice, Cursor)>,
    view: View,
    has_more: bool,
    /// As [`Feed::last`](super::feed::Feed::last), at the last piece that was copied.
    last: Option<Cursor>,
    /// What it has last said.
    is_ready: bool,
}

const HELD_UP: &str = "the program that this peer is in has yet to take the game's news";

impl Copies {
    pub fn add(&mut self, parts: &VecDeque<Part>) {
        self.has_more = true;
        for part in parts {
            match part {
                Part::View(view) => self.view = view.clone(),
                Part::News(notice) => {
                    let start = self.view.start_of(&notice.news).max(self.last.unwrap_or_default());
                    self.last = self.last.map(|it| notice.cursor.unwrap_or(it));
                    self.news.push((notice.clone(), start));
                    if let News::Ready | News::Waiting(..) = notice.news {
                        self.is_ready = notice.news == News::Ready;
                    }
                }
                Part::FirstWaiting(_) => {}
            }
        }
    }
}

impl Engine {
    /// Begins to make copies, which start with how things stand, or ends that.
    pub fn make_copies(&mut self, is_wanted: bool) {
        let (view, last) = (self.view.clone(), self.feed.last);
        let loaded = view.module().map(|_| News::Loaded(view.position()));
        let wait = self.own_wait.clone().filter(|it| Some(it.0) == self.told_wait);
        let standing = match (self.told_wait, wait) {
            (_, Some((why, words))) => Some(News::Waiting(why, words)),
            (Some(why), None) => Some(News::Waiting(why, "its peer is not live".into())),
            (None, None) => self.sender.as_ref().map(|_| News::Ready),
        };
        let start = view.cursor().max(last.unwrap_or_default());
        let news =
            loaded.into_iter().chain(standing).map(|news| (Notice { news, cursor: None }, start));
        let is_ready = self.told_wait.is_none() && self.sender.is_some();
        self.copies = is_wanted.then(|| Copies {
            news: news.collect(),
            view,
            has_more: true,
            last,
            is_ready,
        });
    }

    /// The news that was copied since the last call, and the view that it has led to.
    pub fn take_copies(&mut self) -> Option<(Vec<(Notice, Cursor)>, View)> {
        let copies = self.copies.as_mut()?;
        // The program sees all in order, so only an onlooker can take a game that waits for it to be up to date.
        if self.sender.is_some() && copies.is_ready == self.is_held_up {
            let news = match self.is_held_up {
                true => News::Waiting(Wait::Joining, HELD_UP.into()),
                false => News::Ready,
            };
            copies.add(&[Part::News(Notice { news, cursor: None })].into());
        }
        std::mem::take(&mut copies.has_more).then_some(())?;
        Some((std::mem::take(&mut copies.news), copies.view.clone()))
    }

    /// What to tell other members of the game.
    pub fn profile(&self) -> murmuration::GameProfile {
        use murmuration::GameState;
        let state = match self.own_wait.as_ref().map(|it| it.0) {
            Some(Wait::Desync) => GameState::Desync,
            Some(Wait::Rules) => GameState::Rules,
            _ if self.sender.is_some() && !self.is_held_up => GameState::Ready,
            _ => GameState::Waiting,
        };
        let version = self.view.manifest().map(|it| it.version);
        murmuration::GameProfile { state, version, position: self.view.position() }
    }
}
