//! A screen in Rust, on a peer.

use std::sync::OnceLock;
use std::time::Duration;

use murmuration::{ModuleSource, Node, OwnerKey, Position};
use murmuration_module::State;
use murmuration_rules::{PeerId, Versions};

use crate::{Activation, Cursor, GameError, JsonSession, MoveId, News, Opening, View};

/// One player's view of a game, as the type `G`. The world's module runs the rules, and `G` only reads their state.
///
/// The state changes only within [`update`](Self::update) and the calls for the next news, so keep making one
/// of those. After an error from them the session has ended, and gives that error again. That includes a state
/// that `G` cannot read, as after a patch that this program does not know.
pub struct Session<G> {
    json: JsonSession,
    node: Node,
    /// The last final state that was read.
    known: G,
    /// The present one, unless it is still that. It is read when it is first asked for.
    newer: Option<OnceLock<Result<G, GameError>>>,
    /// What the present one is read from.
    source: State,
    predicted: Option<(State, G)>,
}

/// An engine keeps its session where any thread can reach it, as Bevy does a resource.
const _: () = {
    const fn is_a_resource<T: Send + Sync + 'static>() {}
    #[expect(dead_code, reason = "it only has to compile")]
    const fn session<G: Send + Sync + 'static>() {
        is_a_resource::<Session<G>>();
    }
};

impl<G: Versions> Session<G> {
    /// The game on this peer. It goes on from its last snapshot, and sends what is left in its outbox.
    pub fn new(node: Node) -> Result<Self, GameError> {
        Self::open(node, Opening::default())
    }

    /// The same in a topic, or with the news after a [cursor](Self::cursor).
    pub fn open(node: Node, opening: Opening) -> Result<Self, GameError> {
        let json = JsonSession::open(node.clone(), opening)?;
        Ok(Self {
            json,
            node,
            known: G::blank(),
            newer: None,
            source: State::default(),
            predicted: None,
        })
    }

    /// The final state, which is the same at every peer that has reached this [position](Self::position).
    ///
    /// The first call after a change reads the plain fields, and none of the tables.
    pub fn state(&self) -> &G {
        let read = self.newer.as_ref().map(|it| it.get_or_init(|| self.json.view().typed()));
        read.and_then(|it| it.as_ref().ok()).unwrap_or(&self.known)
    }

    /// The state with the moves that are on their way, to draw.
    pub fn predicted(&mut self) -> &G {
        let state = self.json.predicted().clone();
        self.predicted.take_if(|it| !it.0.store().is_same(state.store()));
        if self.predicted.is_none() && !state.store().is_same(self.source.store()) {
            self.predicted = self.json.view().type_of(&state).ok().map(|typed| (state, typed));
        }
        self.predicted.as_ref().map_or_else(|| self.state(), |it| &it.1)
    }

    /// The final state as JSON, with its hash and its module.
    pub fn view(&self) -> &View {
        self.json.view()
    }

    /// Whether to predict other players' moves too, from when they arrive, and give [`News::Tentative`].
    ///
    /// That shows them in well under half of the time. It is off at first, because each such move is then run
    /// once for every round that it waits, and can be withdrawn. Turn it on if players watch each other move.
    /// See `journal/1302-tentative-moves.md`.
    pub fn show_tentative(&mut self, is_wanted: bool) {
        self.json.show_tentative(is_wanted);
    }

    /// Puts a move in the outbox. It will have exactly one turn, after this player's earlier moves, and
    /// [`News::Settled`] then says whether the rules took it.
    pub fn play(&mut self, action: &G::Move) -> Result<MoveId, GameError> {
        self.json.play(G::move_as_json(action).map_err(GameError::BadRequest)?.into())
    }

    /// Waits until every move so far is synced, so that not even a power cut loses it.
    pub fn flush(&mut self) -> Result<(), GameError> {
        self.json.flush()
    }

    /// Commits this player to a secret `value` in the open [showdown](crate::Context::showdown) of that name.
    pub fn commit(&mut self, name: &str, value: &[u8]) -> Result<(), GameError> {
        self.json.commit(name, value)
    }

    /// Has the whole world play by a module, from one position on. It is settled as a move is.
    pub fn activate(
        &mut self,
        owner: &OwnerKey,
        module: impl Into<ModuleSource>,
    ) -> Result<MoveId, GameError> {
        let module = module.into().read().map_err(GameError::bad_request)?;
        self.json.activate(owner, Activation { module, rescue: false })
    }

    /// The same, although the patch does the harms with these names. A refusal gives those, such as a field that it drops.
    pub fn activate_accepting(
        &mut self,
        owner: &OwnerKey,
        activation: Activation,
        accept: &[&str],
    ) -> Result<MoveId, GameError> {
        self.json.activate_accepting(owner, activation, accept)
    }

    /// Activates a module in a game that is stuck. Every game goes back to where this one stuck, and plays all later moves on the module.
    pub fn rescue(
        &mut self,
        owner: &OwnerKey,
        module: impl Into<ModuleSource>,
    ) -> Result<MoveId, GameError> {
        let module = module.into().read().map_err(GameError::bad_request)?;
        self.json.activate(owner, Activation { module, rescue: true })
    }

    /// Takes what has come, and returns the news. Call it once a frame.
    pub fn update(&mut self) -> Result<Vec<News>, GameError> {
        self.check()?;
        let news = self.json.update()?;
        self.follow(&news);
        Ok(news)
    }

    /// Waits for the next news. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<News, GameError> {
        self.check()?;
        let news = self.json.next().await?;
        self.follow([&news]);
        Ok(news)
    }

    /// Blocks this thread until the next news, or for `timeout`.
    pub fn next_timeout(&mut self, timeout: Duration) -> Result<Option<News>, GameError> {
        self.check()?;
        let news = self.json.next_timeout(timeout)?;
        self.follow(&news);
        Ok(news)
    }

    /// Fails if the state could not be read.
    fn check(&self) -> Result<(), GameError> {
        // A game that is catching up may pass through earlier rules than the screen knows.
        let read = self.newer.as_ref().and_then(OnceLock::get).filter(|_| self.is_ready());
        read.and_then(|it| it.as_ref().err()).cloned().map_or(Ok(()), Err)
    }

    fn follow<'a>(&mut self, news: impl IntoIterator<Item = &'a News>) {
        let may_have_new_rules = news
            .into_iter()
            .any(|it| matches!(it, News::Loaded(_) | News::Patched(_) | News::Ready));
        self.node = self.json.node();
        let state = self.json.view().state();
        if may_have_new_rules || !state.store().is_same(self.source.store()) {
            self.source = state.clone();
            if let Some(Ok(known)) =
                self.newer.replace(OnceLock::new()).and_then(OnceLock::into_inner)
            {
                self.known = known;
            }
        }
        // A program that never looks is told too, before it makes moves that the rules have dropped.
        if may_have_new_rules {
            self.predicted = None;
            self.state();
        }
    }

    /// The last of the world's news that it has handed out. Open a session after it to get exactly the rest.
    pub fn cursor(&self) -> Cursor {
        self.json.cursor()
    }

    /// Has the next session report again the outcomes that the last call for news gave. Dropping a session counts
    /// those as handled, unless the thread panics, so call this first if the program has failed to handle them.
    pub fn keep_outcomes(&mut self) {
        self.json.keep_outcomes();
    }

    /// The peer. After the owner's recovery, the session may have repaired it and started it again, so ask
    /// each time, and keep no older handle.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// This player's [account](crate::Context::account).
    pub fn account(&self) -> &str {
        self.json.account()
    }

    /// This player's key, as [the rules see it](crate::Context::player).
    pub fn player(&self) -> PeerId {
        PeerId(self.node().id().0)
    }

    /// The last position that the state includes.
    pub fn position(&self) -> Position {
        self.view().position()
    }

    /// The world's time, as far as the state has got.
    pub fn time(&self) -> Duration {
        self.view().time()
    }

    /// Whether the state has caught up with the world, and moves are being sent.
    pub fn is_ready(&self) -> bool {
        self.json.is_ready()
    }

    /// How many moves are in the outbox.
    pub fn unsettled(&self) -> usize {
        self.json.unsettled()
    }
}
