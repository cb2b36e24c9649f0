//! Lets a peer's API, and other members' lists, see the game of its first open session.

use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use murmuration::Node;

use super::{Shared, TICK};
use crate::engine::Engine;
use crate::{Activation, Cursor, GameError, Mandate, MoveId, Notice, View, lock};

/// What an [`Onlooker`] is shown.
pub enum Sight {
    /// A session has opened, or was open already.
    Opened,
    /// Its game has moved on.
    Played {
        /// With each `Loaded` goes the cursor after which all news will follow.
        news: Vec<(Notice, Cursor)>,
        /// What that has led to.
        view: View,
        /// Whether the rules know the player by its account.
        is_named: bool,
    },
    /// It was closed, or has failed.
    Ended(Option<GameError>),
}

type Show = dyn Fn(Sight) + Send + Sync;

/// Where a peer's onlooker and its sessions meet. Sights are shown under its lock, and so in order.
#[derive(Default)]
pub(super) struct Window(Mutex<Panes>);

#[derive(Default)]
struct Panes {
    show: Option<Weak<Show>>,
    /// Counts the onlookers.
    serial: u64,
    session: Weak<Shared>,
}

impl Panes {
    fn show(&self) -> Option<Arc<Show>> {
        self.show.as_ref()?.upgrade()
    }

    /// Makes a session the one that is shown, unless another is. Returns whether it is.
    fn claim(&mut self, session: &Arc<Shared>) -> bool {
        if self.session.strong_count() == 0 {
            self.session = Arc::downgrade(session);
            self.show().into_iter().for_each(|show| show(Sight::Opened));
        }
        self.session.as_ptr() == Arc::as_ptr(session)
    }
}

/// Sees the game of a peer's first open session, for as long as it lasts. It takes the place of any other.
pub struct Onlooker {
    window: Arc<Window>,
    _show: Arc<Show>,
}

impl Onlooker {
    /// The game waits for each call of `show`.
    pub fn new(node: &Node, show: impl Fn(Sight) + Send + Sync + 'static) -> Self {
        let (window, show): (Arc<Window>, Arc<Show>) = (node.companion(), Arc::new(show));
        let mut panes = lock(&window.0);
        (panes.show, panes.serial) = (Some(Arc::downgrade(&show)), panes.serial + 1);
        if let Some(session) = panes.session.upgrade() {
            show(Sight::Opened);
            session.work.notify();
        }
        drop(panes);
        Self { window, _show: show }
    }

    /// Gives the session's [`activate`](crate::JsonSession::activate), of whose outcome the program hears too. This
    /// waits for `show`, and the result does not, so call that under any lock that `show` takes.
    pub fn activator(
        &self,
    ) -> impl FnOnce(Mandate, Activation, Vec<String>) -> Result<MoveId, GameError> {
        let session = lock(&self.window.0).session.upgrade();
        move |mandate, activation, accepted| {
            session.ok_or(GameError::InUse)?.activate(mandate, activation, accepted)
        }
    }
}

/// A session's side of the window.
pub(super) struct Showing {
    window: Arc<Window>,
    session: Arc<Shared>,
    /// The onlooker for which the engine makes copies.
    serial: Option<u64>,
    described: Option<Instant>,
}

impl Showing {
    pub fn new(session: Arc<Shared>) -> Self {
        let window: Arc<Window> = session.node().companion();
        lock(&window.0).claim(&session);
        Self { window, session, serial: None, described: None }
    }

    /// Call this after each piece of the engine's work.
    pub fn review(&mut self, engine: &mut Engine) {
        let mut panes = lock(&self.window.0);
        if !panes.claim(&self.session) {
            return;
        }
        let show = panes.show();
        let serial = show.as_ref().map(|_| panes.serial);
        if std::mem::replace(&mut self.serial, serial) != serial {
            engine.make_copies(serial.is_some());
        }
        if let Some((show, (news, view))) = show.zip(engine.take_copies()) {
            show(Sight::Played { is_named: self.session.is_named_in(&view), news, view });
        }
        drop(panes);
        if self.described.is_none_or(|it| it.elapsed() >= TICK) {
            self.described = Some(Instant::now());
            self.session.node().describe_game(Some(engine.profile()));
        }
    }

    pub fn end(self, why: Option<GameError>) {
        let mut panes = lock(&self.window.0);
        if panes.session.as_ptr() == Arc::as_ptr(&self.session) {
            panes.session = Weak::new();
            self.session.node().describe_game(None);
            panes.show().into_iter().for_each(|show| show(Sight::Ended(why.clone())));
        }
    }
}
