//! A game on a member, with moves and state as JSON.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration::{Node, OwnerKey, StartError, Stopped, Topic};
use murmuration_module::State;

use super::{Restarts, Shared, Showing};
use crate::mandate::Mandate;
use crate::member::activation::Activation;
use crate::outbox::Outbox;
use crate::player::Player;
use crate::prediction::FRAME_STEPS;
use crate::screen::Screen;
use crate::{Cursor, GameError, MoveId, News, Notice, Opening, View, lock};

/// A module's deepest calls need 2 MiB.
const STACK_BYTES: usize = 8 << 20;

/// One player's copy of a game, whose rules run on a thread of their own.
///
/// The state changes only within [`update`](Self::update) and the calls for the next news, so keep making one
/// of those. After an error from them the session has ended, and gives that error again.
pub struct JsonSession {
    pub(crate) screen: Screen,
    pub(crate) shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    process: u32,
}

impl JsonSession {
    /// The game on this peer. It goes on from its last snapshot, and sends what is left in its outbox.
    pub fn open(node: Node, opening: Opening) -> Result<Self, GameError> {
        Self::start(node, opening, true, Arc::default())
    }

    /// The same for a program that looks at the state only when it [is in step](Self::is_in_step). The rules then
    /// keep no state for each piece of news, which saves about a fifth of their time.
    pub fn open_in_batches(node: Node, opening: Opening) -> Result<Self, GameError> {
        Self::start(node, opening, false, Arc::default())
    }

    /// Whether the program has been given all the news that has led to the state.
    pub fn is_in_step(&self) -> bool {
        self.screen.is_between_batches()
    }

    /// Unless it `is_stepwise`, the state is in step with the news only after each update.
    pub(crate) fn start(
        node: Node,
        opening: Opening,
        is_stepwise: bool,
        restarts: Arc<Restarts>,
    ) -> Result<Self, GameError> {
        let player = Player::new(
            node.world(),
            (node.id(), node.certificate()),
            node.commitment_secret(),
            Outbox::default(),
        );
        let mut random = [0; 32];
        getrandom::fill(&mut random).expect("the operating system provides random bytes");
        let mut screen = Screen::new(player, &opening, random);
        let (has_played, work, news, is_closed, is_repairing) = Default::default();
        let shown = node.has_all_it_delivered().then(|| super::link::reached_by(&node));
        let (desk, node, topic) = (screen.desk.clone(), node.into(), opening.topic.clone());
        let (orders, inbox) = mpsc::channel();
        let shared = Arc::new(Shared {
            desk,
            node,
            topic,
            shown,
            has_played,
            work,
            news,
            is_closed,
            is_repairing,
            restarts,
            orders,
        });
        if !opening.is_daemon {
            shared.open_outbox()?;
            shared.mark_folder()?;
            screen.note_moves();
        }
        let (mut showing, own) = (Showing::new(shared.clone()), shared.clone());
        let run = move || {
            murmuration::block_sigpipe();
            let ran = catch_unwind(AssertUnwindSafe(|| {
                murmuration_module::with_default_floats(|| {
                    own.run(&opening, is_stepwise, (&inbox, &mut showing))
                })
            }));
            let error = ran.unwrap_or(Err(Stopped::Panicked.into())).err();
            let error = error.unwrap_or(Stopped::Shutdown.into());
            let why = lock(&own.desk.tray).ended.get_or_insert(error).clone();
            showing.end(Some(why).filter(|_| !own.is_closed()));
            own.news.notify();
        };
        let thread = std::thread::Builder::new()
            .name("murmuration-rules".into())
            .stack_size(STACK_BYTES)
            .spawn(run);
        let thread = thread.map_err(|it| GameError::Restart(StartError::Thread(it).into()))?;
        Ok(Self { screen, shared, thread: Some(thread), process: std::process::id() })
    }

    /// A forked process lacks the rules' thread, and would write over its parent's moves in the outbox.
    pub(crate) fn check_process(&self) -> Result<(), GameError> {
        let why = "a forked process can only read the final state of its parent's session";
        (self.process == std::process::id())
            .then_some(())
            .ok_or_else(|| GameError::bad_request(why))
    }

    /// The final state, as it is after the news that has been taken.
    pub fn view(&self) -> &View {
        &self.screen.view
    }

    /// The latest state of any of the game's topics. It may be ahead of the news.
    pub fn topic_view(&self, topic: &Topic) -> Option<View> {
        let game = lock(&self.shared.desk.tray).game.clone()?;
        let replica = game.replica(Some(topic)).filter(|it| it.topic.is_some())?.clone();
        let module = self.view().module.clone().filter(|it| it.id() == replica.module());
        Some(View {
            before_timers: game.before_timers(Some(topic)),
            replica: Some(replica),
            module,
            position: game.clock.position,
            rescued_at: game.clock.rescued_at,
            time: Duration::from_millis(game.time_ms),
            is_level: self.view().is_level,
        })
    }

    /// The state with the moves that are on their way, to draw.
    pub fn predicted(&mut self) -> &State {
        let state = self.screen.predicted(FRAME_STEPS);
        if lock(&self.shared.desk.tray).needs_guess {
            self.shared.work.notify();
        }
        state
    }

    /// Whether to predict other players' moves too, from when they arrive, and give [`News::Tentative`].
    ///
    /// That shows them in well under half of the time. It is off at first, because each such move is then run
    /// once for every round that it waits, and can be withdrawn. Turn it on if players watch each other move.
    /// See `journal/1302-tentative-moves.md`.
    pub fn show_tentative(&mut self, is_wanted: bool) {
        let mut tray = lock(&self.shared.desk.tray);
        (tray.wants_tentative, tray.wants_guesses) = (is_wanted, tray.wants_guesses || is_wanted);
        self.shared.work.notify();
    }

    /// Puts a move in the outbox. It will have exactly one turn, after this player's earlier moves, and
    /// [`News::Settled`] then says whether the rules took it.
    ///
    /// The move is in a file when this returns, so it outlasts the program. It outlasts a power cut once it is synced,
    /// which takes the disk at most two syncs, and it is not sent before then. [`flush`](Self::flush) waits for that.
    pub fn play(&mut self, json: Bytes) -> Result<MoveId, GameError> {
        self.shared.open_outbox()?;
        self.screen.play(json).inspect(|_| self.shared.work.notify())
    }

    /// Waits until every move so far is synced, so that not even a power cut loses it.
    pub fn flush(&mut self) -> Result<(), GameError> {
        lock(&self.shared.desk.player.outbox).flush()
    }

    /// Commits this player to a secret `value` in the open showdown of that name.
    pub fn commit(&mut self, name: &str, value: &[u8]) -> Result<(), GameError> {
        self.screen.commit(name, value, self.node().time()).inspect(|()| self.shared.work.notify())
    }

    /// Has the whole world play by another module. It is settled as a move is, once the game is ready or stuck. It is
    /// first tried on a copy, and if that fails nothing is published. It is not kept through a restart.
    pub fn activate(
        &mut self,
        owner: &OwnerKey,
        activation: Activation,
    ) -> Result<MoveId, GameError> {
        self.activate_accepting(owner, activation, &[])
    }

    /// The same, although the patch does the harms with these names. A refusal gives those, such as a field that it drops.
    pub fn activate_accepting(
        &mut self,
        owner: &OwnerKey,
        activation: Activation,
        accept: &[&str],
    ) -> Result<MoveId, GameError> {
        let accepted = accept.iter().map(|it| it.to_string()).collect();
        self.activate_as(Mandate::of_key(owner), activation, accepted)
    }

    #[doc(hidden)]
    pub fn activate_as(
        &mut self,
        mandate: Mandate,
        activation: Activation,
        accepted: Vec<String>,
    ) -> Result<MoveId, GameError> {
        self.screen.check_open()?;
        self.shared.activate(mandate, activation, accepted)
    }

    /// Takes the news that has come, up to what fits in a frame. Call it once a frame.
    pub fn update(&mut self) -> Result<Vec<News>, GameError> {
        Ok(self.notices()?.into_iter().map(|it| it.news).collect())
    }

    /// The same, with each one's cursor.
    pub fn notices(&mut self) -> Result<Vec<Notice>, GameError> {
        self.come_back();
        let notices = self.screen.update();
        if self.screen.has_more() && notices.is_ok() {
            self.shared.news.notify();
        }
        // The engine may have been waiting for room.
        notices.iter().filter(|it| !it.is_empty()).for_each(|_| self.shared.work.notify());
        notices
    }

    fn come_back(&mut self) {
        let has_outcomes = self.screen.handed_out.as_ref().is_some_and(|it| !it.is_empty());
        if self.screen.acknowledge() || has_outcomes {
            self.shared.work.notify();
        }
    }

    fn step(&mut self) -> Result<Option<News>, GameError> {
        self.screen.acknowledge_outcomes();
        if self.screen.is_between_batches() {
            self.come_back();
        }
        Ok(self.screen.next()?.map(|it| it.news))
    }

    /// Waits for the next news. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<News, GameError> {
        loop {
            let seen = self.shared.news.count();
            match self.step()? {
                Some(news) => return Ok(news),
                None => self.shared.news.changed(seen).await,
            }
        }
    }

    /// Blocks this thread until the next news, or for `timeout`.
    pub fn next_timeout(&mut self, timeout: Duration) -> Result<Option<News>, GameError> {
        let start = Instant::now();
        loop {
            let seen = self.shared.news.count();
            match (self.step()?, timeout.checked_sub(start.elapsed())) {
                (None, Some(left)) => {
                    self.shared.news.wait(seen, left.min(Duration::from_secs(3600)))
                }
                (news, _) => return Ok(news),
            }
        }
    }

    /// That of the last news with one. A session that is opened [after](Opening::after) it goes on with the next.
    pub fn cursor(&self) -> Cursor {
        self.screen.cursor
    }

    /// News counts as handled once the program comes back for more, and a later session may then not give it again.
    /// A program that handles news later says here how far it has got. Snapshots past that are not stored meanwhile.
    pub fn hold(&mut self, cursor: Option<Cursor>) {
        lock(&self.shared.desk.tray).held = cursor;
    }

    /// Has the next session report again the outcomes that the last call for news gave. Dropping a session counts
    /// those as handled, unless the thread panics, so call this first if the program has failed to handle them.
    pub fn keep_outcomes(&mut self) {
        self.screen.handed_out.iter_mut().for_each(Vec::clear);
    }

    /// The peer. After the owner's recovery, the session may have repaired it and started it again, so ask
    /// each time, and keep no older handle.
    pub fn node(&self) -> Node {
        self.shared.node()
    }

    /// This player's account.
    pub fn account(&self) -> &str {
        &self.shared.desk.player.account
    }

    /// Whether the rules know this key by that account.
    pub fn is_named(&self) -> bool {
        self.shared.is_named_in(self.view())
    }

    /// Whether the state has caught up with the world, and moves are being sent.
    pub fn is_ready(&self) -> bool {
        self.screen.is_ready
    }

    /// How many of the player's moves have yet to be settled.
    pub fn unsettled(&self) -> usize {
        self.screen.unsettled()
    }

    /// Ends the thread, which first finishes the rule or the repair that it is in, and frees the outbox.
    pub(crate) fn close(&mut self) {
        if self.check_process().is_err() {
            return std::mem::forget(self.thread.take());
        }
        self.shared.is_closed.store(true, Ordering::SeqCst);
        self.shared.work.notify();
        self.thread.take().into_iter().for_each(|it| _ = it.join());
        if !std::thread::panicking() {
            self.screen.acknowledge_outcomes();
        }
        let outbox = std::mem::take(&mut *lock(&self.shared.desk.player.outbox));
        outbox
            .close()
            .unwrap_or_else(|error| tracing::warn!(%error, "a power cut may lose the last moves"));
    }
}

impl Shared {
    pub(super) fn is_named_in(&self, view: &View) -> bool {
        view.replica
            .as_ref()
            .is_some_and(|it| self.desk.player.unshown_account(&it.record).is_none())
    }

    pub(super) fn activate(
        &self,
        mandate: Mandate,
        activation: Activation,
        accepted: Vec<String>,
    ) -> Result<MoveId, GameError> {
        let id = || self.open_outbox().map(|_| lock(&self.desk.player.outbox).spare_id());
        let order = activation.order((mandate, accepted), &self.desk.player.world, id)?;
        let id = order.id;
        self.orders.send(order).map_err(|_| Stopped::Shutdown)?;
        self.work.notify();
        Ok(id)
    }
}

impl Drop for JsonSession {
    fn drop(&mut self) {
        self.close();
    }
}
