//! The thread that has the daemon's session. It takes the news, and posts what requests read on a board.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use murmuration::{Bytes, Node, Position};
use murmuration_game::{
    Activation, Cursor, GameError, JsonSession, Line, Mandate, MoveId, News, Notice, Opening,
    Outcome, Outcomes, Retelling, View, Wait,
};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;
use tracing::{debug, error, info, warn};

use super::feed::Feed;
use crate::GameReport;

/// Requests get their turn after about this many pieces of news.
const MOST_AT_ONCE: usize = 512;
/// Some events move the game on and make no news, such as one that shows an account.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Any player may be able to make a rule fail, so not each failure is logged.
const WARN_EVERY: Duration = Duration::from_secs(10);

/// What a program that embeds the daemon does with each piece of news, and the state just after it.
pub type Screen = Arc<dyn Fn(&News, &View) + Send + Sync>;

pub(super) type Reply<T> = oneshot::Sender<Result<T, GameError>>;

pub(super) enum Order {
    Commit(String, Vec<u8>, Reply<()>),
    Activate(Box<(Mandate, Activation, Vec<String>)>, Reply<(Outcome, Position)>),
}

/// The game, as far as it has got.
#[derive(Default)]
pub(super) struct Board {
    pub view: View,
    pub feed: Feed,
    /// Every move up to this position has had its turn.
    pub passed: Position,
    /// Why the state is not up to date, unless it is.
    pub waiting: Option<(Wait, String)>,
    /// Whether the rules would count a move for this peer's account.
    pub is_named: bool,
    pub ended: Option<GameError>,
    failures: u64,
    last_failure: Option<String>,
}

/// A piece of news for the board, with its line.
pub(super) struct Posting {
    notice: Notice,
    /// If it is `Loaded`, all news after this will follow.
    start: Cursor,
    line: Bytes,
}

impl Posting {
    pub fn new(notice: Notice, start: Cursor) -> Self {
        Self { line: Line::of(&notice).into(), notice, start }
    }
}

impl Board {
    pub fn starting() -> Self {
        Self { waiting: Some((Wait::Joining, "the game is starting".into())), ..Self::default() }
    }

    /// Takes news, and the view that it has led to. Returns what it has settled.
    pub fn take(
        &mut self,
        batch: Vec<Posting>,
        view: View,
        is_named: bool,
    ) -> Vec<(MoveId, Outcome, Position)> {
        let (now, mut settled) = (Instant::now(), Vec::new());
        (self.passed, self.view, self.is_named) = (view.position(), view, is_named);
        for Posting { notice: Notice { news, cursor }, start, line } in batch {
            if let Some(words) = failure(&news) {
                (self.failures, self.last_failure) = (self.failures + 1, Some(words.into()));
            }
            match news {
                News::Loaded(_) => {
                    self.feed.restart(start);
                    continue;
                }
                News::Settled { id, outcome, position, .. } => {
                    settled.push((id, outcome, position));
                    continue;
                }
                // A program's session may have these, which are no part of the API's stream.
                News::Tentative { .. } | News::Withdrawn(_) => continue,
                News::Waiting(cause, words) => self.waiting = Some((cause, words)),
                News::Ready => self.waiting = None,
                _ => {}
            }
            self.feed.push(cursor.unwrap_or(self.feed.cursor()), line, now);
        }
        settled
    }
}

/// The daemon's session, which closes when this is dropped.
pub(crate) struct Runner {
    pub(super) board: watch::Receiver<Board>,
    pub(super) orders: mpsc::Sender<Order>,
    /// Each is noted before the board has its news.
    pub(super) outcomes: Arc<Outcomes>,
    /// Whether the world has a module, once the peer has looked.
    verdict: watch::Receiver<Option<bool>>,
    /// Its folder has a module, which the world may have been given later.
    has_kept_one: bool,
}

impl Runner {
    pub fn start(node: &Node, screen: Option<Screen>) -> std::io::Result<Self> {
        let (post, board) = watch::channel(Board::starting());
        let (orders, queue) = mpsc::channel(16);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let open = if screen.is_some() { JsonSession::open } else { JsonSession::open_in_batches };
        let (outcomes, resumed_at) = (Outcomes::of(node), Some(node.place().position));
        let opened = open(node.clone(), Opening { is_daemon: true, ..Opening::default() });
        std::thread::Builder::new().name("murmuration-news".into()).spawn(move || {
            let outcome = opened.and_then(|session| {
                let (activations, warned, retold) = Default::default();
                let desk = Desk {
                    session,
                    post: &post,
                    screen,
                    outcomes,
                    activations,
                    warned,
                    resumed_at,
                    retold,
                };
                runtime.block_on(desk.run(queue))
            });
            if let Err(why) = outcome {
                if !matches!(why, GameError::Stopped(_) | GameError::InUse) {
                    error!("the game has stopped, and the peer goes on without it: {why}");
                }
                post.send_modify(|board| board.ended = Some(why));
            }
        })?;
        Ok(Self::new(node, board, orders))
    }

    pub(super) fn new(
        node: &Node,
        board: watch::Receiver<Board>,
        orders: mpsc::Sender<Order>,
    ) -> Self {
        let verdict = node.module_verdict();
        let has_kept_one = murmuration::has_modules(&node.options().data_dir);
        Self { board, orders, outcomes: Outcomes::of(node), verdict, has_kept_one }
    }

    /// Whether the world plays by a module, as far as this peer knows.
    pub fn has_module(&self) -> bool {
        let board = self.board.borrow();
        let is_unsure = self.has_kept_one && !matches!(board.waiting, Some((Wait::Rules, _)));
        self.verdict.borrow().unwrap_or(is_unsure) || board.view.module().is_some()
    }

    /// Waits until the session has freed its outbox, which it does once its peer has stopped.
    pub async fn closed(&self) {
        _ = self.board.clone().wait_for(|_| false).await;
    }

    /// The same as [`report`](Self::report), with the hash. The first of a large state takes long.
    pub async fn report_with_hash(&self) -> Option<GameReport> {
        let (report, view) = self.report()?;
        let hash = move || view.module().map(|_| hex::encode(view.hash()));
        Some(GameReport { hash: tokio::task::spawn_blocking(hash).await.ok()?, ..report })
    }

    /// There is none in a world with no module, or with no session to show.
    pub fn report(&self) -> Option<(GameReport, View)> {
        let has_module = self.has_module();
        let board = self.board.borrow();
        let (state, reason) = match (&board.ended, &board.waiting) {
            (Some(GameError::InUse), _) => return None,
            _ if !has_module => return None,
            (Some(why), _) => ("stopped".into(), why.to_string()),
            (None, Some((cause, words))) => (name_of(*cause), words.clone()),
            (None, None) => ("ready".into(), "the state is up to date".into()),
        };
        let (view, failures, last_failure) =
            (board.view.clone(), board.failures, board.last_failure.clone());
        drop(board);
        let report = GameReport {
            state,
            reason,
            module: view.module().map(|it| it.to_string()),
            version: view.manifest().map(|it| it.version),
            position: view.position().0,
            hash: None,
            rescued_at: view.rescued_at().0,
            recoveries: Vec::new(),
            entries: view.state().store().len() as u64,
            bytes: view.state().store().bytes(),
            failures,
            last_failure,
        };
        Some((report, view))
    }
}

fn name_of(cause: Wait) -> String {
    serde_json::json!(cause).as_str().unwrap_or_default().into()
}

fn has_cursor(news: &News) -> bool {
    use News::*;
    matches!(news, Move { .. } | Presence { .. } | Told(_) | Failed(_) | Patched(_))
}

fn failure(news: &News) -> Option<&str> {
    match news {
        News::Move { outcome, .. } => outcome.failure(),
        News::Failed(words) => Some(words),
        _ => None,
    }
}

/// Gathers the news before the snapshot that a session has just loaded, on a thread of its own. If that cannot start, the
/// answer is an error. It also notes the outcomes of the peer's own moves, which the folder may lack.
fn retell(session: &JsonSession, outcomes: Arc<Outcomes>) -> oneshot::Receiver<Option<Feed>> {
    let (reply, answer) = oneshot::channel();
    let (node, view) = (session.node(), session.view().clone());
    let (me, retelling) = (node.id(), Retelling::before(node, &view));
    let begin = |start| {
        let mut feed = Feed::default();
        feed.restart(start);
        (feed, Vec::new())
    };
    let add = move |(feed, own): &mut (Feed, Vec<News>), notice: Notice| {
        feed.push(notice.cursor.unwrap_or(feed.cursor()), Line::of(&notice).into(), Instant::now());
        if matches!(notice.news, News::Move { event, .. } if event.broadcaster == me) {
            own.push(notice.news);
        }
    };
    let run = move || {
        let (feed, own) = retelling.gather(begin, add).unzip();
        own.iter().flatten().for_each(|it| outcomes.note(it, &view));
        _ = reply.send(feed);
    };
    _ = std::thread::Builder::new().name("murmuration-retell".into()).spawn(run);
    answer
}

struct Desk<'a> {
    session: JsonSession,
    post: &'a watch::Sender<Board>,
    screen: Option<Screen>,
    outcomes: Arc<Outcomes>,
    activations: Vec<(MoveId, Reply<(Outcome, Position)>)>,
    warned: Option<Instant>,
    /// How far the peer had got before it started, until the game has loaded a state.
    resumed_at: Option<Position>,
    retold: Option<oneshot::Receiver<Option<Feed>>>,
}

impl Desk<'_> {
    async fn run(mut self, mut orders: mpsc::Receiver<Order>) -> Result<(), GameError> {
        loop {
            let has_state = self.session.view().module().is_some();
            tokio::select! {
                order = orders.recv() => match order {
                    Some(order) => self.obey(order),
                    None => return Ok(()),
                },
                news = self.session.next() => self.take(Some(news?))?,
                Some(earlier) = OptionFuture::from(self.retold.as_mut()) => {
                    self.retold = None;
                    self.post.send_modify(|board| board.feed.prepend(earlier.ok().flatten()));
                }
                () = sleep(LOOK_EVERY), if has_state => self.take(None)?,
            }
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Commit(name, value, reply) => _ = reply.send(self.session.commit(&name, &value)),
            Order::Activate(order, reply) => {
                match self.session.activate_as(order.0, order.1, order.2) {
                    Ok(id) => {
                        // A draft is never settled.
                        self.activations.retain(|it| !it.1.is_closed());
                        self.activations.push((id, reply));
                    }
                    Err(why) => _ = reply.send(Err(why)),
                }
            }
        }
    }

    /// Posts this news and all that is ready with it at once, so that the state is never ahead of the feed.
    fn take(&mut self, first: Option<News>) -> Result<(), GameError> {
        let mut next =
            first.map_or_else(|| self.session.next_timeout(Duration::ZERO), |it| Ok(Some(it)));
        let (mut batch, mut retelling) = (Vec::new(), None);
        while let Ok(Some(news)) = next {
            self.screen.iter().for_each(|show| show(&news, self.session.view()));
            self.log(&news);
            if let News::Loaded(position) = news {
                // An earlier run may have told what this snapshot covers.
                retelling = (self.resumed_at.take() >= Some(position))
                    .then(|| retell(&self.session, self.outcomes.clone()));
            }
            self.outcomes.note(&news, self.session.view());
            let (cursor, start) = (self.session.cursor(), self.session.view().start_of(&news));
            batch.push(Posting::new(
                Notice { cursor: has_cursor(&news).then_some(cursor), news },
                start,
            ));
            next = match batch.len() < MOST_AT_ONCE || !self.session.is_in_step() {
                true => self.session.next_timeout(Duration::ZERO),
                false => Ok(None),
            };
        }
        let Self { session, post, .. } = self;
        let (view, is_named) = (session.view().clone(), session.is_named());
        let mut settled = Vec::new();
        post.send_modify(|board| {
            settled = board.take(batch, view, is_named);
            retelling.iter().for_each(|_| board.feed.await_earlier());
        });
        self.retold = retelling.or(self.retold.take());
        for (id, outcome, position) in settled {
            if let Some((_, reply)) = self.activations.extract_if(.., |it| it.0 == id).next() {
                _ = reply.send(Ok((outcome, position)));
            }
        }
        next.map(drop)
    }

    fn log(&mut self, news: &News) {
        if let Some(words) = failure(news)
            && self.warned.is_none_or(|it| it.elapsed() >= WARN_EVERY)
        {
            self.warned = Some(Instant::now());
            warn!(?words, "a rule failed, and changed nothing");
        }
        match news {
            News::Logged(line) => debug!(?line, "a rule logged"),
            News::Patched(version) => info!(version, "the world's rules were patched"),
            News::Unsaved(why) => warn!("a snapshot of the game was not written: {why}"),
            News::Waiting(Wait::Desync, words) => error!("the game waits: {words}"),
            News::Waiting(Wait::Gap | Wait::Rules, words) => info!("the game waits: {words}"),
            _ => {}
        }
    }
}
