//! A game on a member. Its engine has a thread of its own, so neither the screen nor a vote waits for a rule.

mod activation;
mod crossing;
mod link;
mod lookout;
mod onlooker;
mod repair;
mod retell;
mod reveals;
mod saver;
mod session;
mod signal;
mod tentative;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use murmuration::{HAS_GAME, Node, Stopped, Topic};
use murmuration_module::Module;

pub use self::activation::Activation;
use self::link::Member;
use self::onlooker::Showing;
pub use self::onlooker::{Onlooker, Sight};
pub(crate) use self::repair::Restarts;
pub use self::retell::Retelling;
pub use self::session::JsonSession;
pub(crate) use self::signal::Signal;
use crate::engine::{Engine, Manner, Order, Reached};
use crate::outbox::Outbox;
use crate::screen::Desk;
use crate::{GameError, Opening, lock};

/// A game that is behind leaves a batch this often: twice in a frame at 60 Hz.
const SLICE: Duration = Duration::from_millis(8);
/// How often it looks at its peer's status when nothing wakes it.
const TICK: Duration = Duration::from_millis(100);

/// What a session and its thread share.
pub(crate) struct Shared {
    desk: Arc<Desk>,
    /// It changes after a repair.
    node: Mutex<Node>,
    topic: Option<Topic>,
    /// How far an earlier session may have shown the game, if the peer can tell.
    shown: Option<Reached>,
    /// Once the outbox is open, whether the folder had had a session before.
    has_played: Mutex<Option<bool>>,
    /// Wakes the thread.
    work: Arc<Signal>,
    /// Wakes the screen.
    pub news: Arc<Signal>,
    is_closed: AtomicBool,
    /// The thread sets this before it stops its peer for a repair. Whoever passes on the new peer clears it.
    pub is_repairing: tokio::sync::watch::Sender<bool>,
    restarts: Arc<Restarts>,
    orders: mpsc::Sender<Order>,
}

impl Shared {
    fn node(&self) -> Node {
        lock(&self.node).clone()
    }

    /// Returns whether the folder had had a session before this one.
    fn open_outbox(&self) -> Result<bool, GameError> {
        let (node, mut has_played) = (self.node(), lock(&self.has_played));
        if has_played.is_none() {
            let folder = &node.options().data_dir;
            let was_marked = folder.join(HAS_GAME).exists();
            let mut outbox =
                Outbox::open(folder, node.id(), self.topic.as_ref(), self.work.clone().into())?;
            outbox.enter(&node.world_name(), folder)?;
            (*lock(&self.desk.player.outbox), *has_played) = (outbox, Some(was_marked));
        }
        Ok(*has_played == Some(true))
    }

    fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    /// Has the log keep what the game needs.
    fn mark_folder(&self) -> Result<(), GameError> {
        let path = self.node().options().data_dir.join(HAS_GAME);
        let marked = std::fs::File::options().append(true).create(true).open(&path);
        marked.map(drop).map_err(|it| GameError::Disk(format!("{}: {it}", path.display())))
    }

    /// Blocks until the world is known to have a module, or the owner activates one here. Until then it leaves the
    /// world's snapshots to whatever else takes them.
    fn lie_dormant(&self) -> Result<(), GameError> {
        let (mut found, waker) = (self.node().until_module(), Waker::from(self.work.clone()));
        loop {
            let seen = self.work.count();
            if self.is_closed() {
                return Err(Stopped::Shutdown.into());
            } else if lock(&self.has_played).is_some() {
                return Ok(());
            } else if let std::task::Poll::Ready(result) =
                found.poll_unpin(&mut Context::from_waker(&waker))
            {
                result?;
                self.open_outbox()?;
                return self.mark_folder();
            }
            self.work.wait(seen, Duration::from_secs(3600));
        }
    }

    fn run(
        self: &Arc<Self>,
        opening: &Opening,
        is_stepwise: bool,
        (orders, showing): (&mpsc::Receiver<Order>, &mut Showing),
    ) -> Result<(), GameError> {
        self.lie_dormant()?;
        let mut link = Member::new(self.clone(), self.open_outbox()?, opening);
        let manner =
            Manner { load: Module::load, has_one_topic: false, is_stepwise, predicts: true };
        let mut engine = Engine::new(self.desk.clone(), opening, manner);
        engine.shown = self.shown;
        let mut exports = None;
        while !self.is_closed() && lock(&self.desk.tray).ended.is_none() {
            let seen = self.work.count();
            let has_cursor = Some(opening.after.is_some() || lock(&self.desk.tray).held.is_some());
            if has_cursor > exports {
                exports = has_cursor;
                saver::note_export(&self.node(), exports == Some(true));
            }
            for order in orders.try_iter() {
                match futures_executor::block_on(self.node().keep_module(order.module.clone())) {
                    Ok(_) => engine.patch(order),
                    Err(error) => engine.refuse_patch(order.id, error.to_string()),
                }
            }
            let deadline = Instant::now() + SLICE;
            let has_more = engine.work(&mut link, || Instant::now() < deadline);
            if !lock(&self.desk.tray).batches.is_empty() {
                self.news.notify();
            }
            showing.review(&mut engine);
            if !has_more {
                self.work.wait(seen, TICK);
            }
        }
        link.close();
        Ok(())
    }
}
