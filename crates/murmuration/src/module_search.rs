//! Finding out whether a world that was founded with no module has been given one.
//!
//! It has if a snapshot is a session's, or if the owner's activation follows the newest that is not. Only the log and
//! the snapshots say so. The file `no-module` just spares the next run from reading the same events again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use murmuration_core::Snapshot as Stored;
use tokio::sync::watch;

use crate::disk::data_dir::has_module_game;
use crate::module_signs::{Search, activation_in, is_owners, is_sessions_snapshot};
use crate::node::State;
use crate::sealed_snapshots::{blocking, fetch_sealed};
use crate::stream::feed::Cursor;
use crate::{Delivery, Gap, Node, Pending, Position, Stopped, lock};

const NOTE: &str = "no-module";
const NOTE_EVERY: Duration = Duration::from_secs(60);
/// A peer that waits for a module reads the new events this often. Readers get a few seconds' worth from memory.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The pause before it looks again for a snapshot that nobody has doubles from the first of these to the second.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

impl Node {
    /// Answers once the world is known to play by a module. This speaks for no game.
    #[doc(hidden)]
    pub fn until_module(&self) -> Pending<Result<(), Stopped>> {
        let ((mut reply, answer), state) = (self.state.pending(), self.state.clone());
        if state.module_signs.are_found() {
            _ = reply.send(Ok(()));
            return answer;
        }
        let stopped = self.stopped();
        self.state.runtime.spawn(async move {
            let outcome = tokio::select! {
                () = await_module(&state) => Ok(()),
                why = stopped => Err(why),
                () = reply.closed() => return,
            };
            _ = reply.send(outcome);
        });
        answer
    }

    /// Whether the world plays by a module, once anything has had the peer look.
    #[doc(hidden)]
    pub fn module_verdict(&self) -> watch::Receiver<Option<bool>> {
        self.state.module_signs.verdict.subscribe()
    }
}

async fn await_module(state: &Arc<State>) {
    let (mut pause, mut due) = (PAUSE.0, Instant::now());
    loop {
        let may_fetch = Instant::now() >= due;
        match look(state, may_fetch).await {
            Ok(Found::Module) => return,
            Ok(Found::TooLittle) if may_fetch => {
                (due, pause) = (Instant::now() + pause, PAUSE.1.min(2 * pause))
            }
            Ok(_) => {}
            Err(_) => tokio::time::sleep(PAUSE.0).await,
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Whether the world plays by a module, as far as this peer can find out now.
pub(crate) async fn has_module(state: &Arc<State>) -> Result<bool, Stopped> {
    if blocking(state, |it| has_module_game(&it.options.data_dir))
        .await?
        .map_err(Stopped::unreadable)?
    {
        return Ok(true);
    }
    let holds_none = state.snapshot_store.manifests().is_empty();
    Ok(look(state, holds_none).await? == Found::Module)
}

#[derive(PartialEq)]
enum Found {
    Module,
    NoModule,
    /// The log has a gap, and the agreed snapshot that would tell is not at hand.
    TooLittle,
}

async fn look(state: &Arc<State>, may_fetch: bool) -> Result<Found, Stopped> {
    let signs = &state.module_signs;
    let mut sealed = None;
    while !signs.are_found() {
        let mut guard = signs.search.lock().await;
        let mut search = match *guard {
            Some(search) => search,
            None => recall(state).await,
        };
        let own = state.snapshot_store.manifests().last().map(|it| it.offer());
        let is_useful = search.snapshot.is_none() || search.unseen.is_some();
        if let Some(own) = own.filter(|it| is_useful && Some(it.position) > search.snapshot) {
            let stored = blocking(state, move |it| it.snapshot_store.peek(|it| *it == own)).await?;
            stored.iter().for_each(|it| look_into(state, &mut search, it));
            search.snapshot = Some(own.position);
        }
        sealed.take().iter().for_each(|it| look_into(state, &mut search, it));
        read_on(state, &mut search).await?;
        if signs.are_found() {
            break;
        }
        note(state, &mut search).await?;
        *guard = Some(search);
        drop(guard);
        let newest = || lock(&state.peer).sealed_snapshots().last().map(|it| it.position);
        let Some(newest) =
            search.unseen.and_then(|_| newest()).filter(|&it| Some(it) > search.snapshot)
        else {
            signs.conclude(false);
            return Ok(Found::NoModule);
        };
        if may_fetch {
            sealed = fetch_sealed(state, newest, &|| true).await?;
        }
        if sealed.is_none() {
            return Ok(Found::TooLittle);
        }
    }
    Ok(Found::Module)
}

fn look_into(state: &State, search: &mut Search, Stored { position, bytes }: &Stored) {
    if is_sessions_snapshot(bytes) {
        return state.module_signs.conclude(true);
    }
    search.snapshot = search.snapshot.max(Some(*position));
    search.unseen.take_if(|it| *it <= *position);
    if search.cursor.position < *position {
        search.cursor = Cursor { position: *position, late_reports: 0 };
    }
}

/// Reads up to the log's present end, or to an activation.
async fn read_on(state: &Arc<State>, search: &mut Search) -> Result<(), Stopped> {
    let head = state.feed.borrow().head;
    while search.cursor.position < head && !state.module_signs.are_found() {
        let (batch, mut signatures) = (state.deliveries(search.cursor).await?, Vec::new());
        for (delivery, ..) in &batch {
            search.cursor.pass(delivery);
            match delivery {
                Delivery::Event(it) => signatures.extend(activation_in(&it.payload)),
                Delivery::Gap(Gap::Lost { through, .. }) => search.unseen = Some(*through),
                _ => {}
            }
        }
        // Any player can publish thousands, and the peer's own thread must not check those.
        let is_any = !signatures.is_empty();
        let check =
            move |state: &State| signatures.iter().any(|it| is_owners(&state.world_file.world, it));
        if is_any && blocking(state, check).await? {
            state.module_signs.conclude(true);
        } else if batch.is_empty() {
            break;
        }
    }
    Ok(())
}

/// What the file says of a search. Its place shows whether the log still has the same events.
async fn words_for(state: &State, search: &Search) -> Option<String> {
    let place = state.place_at(search.cursor.position).await.ok()?;
    let unseen = search.unseen.unwrap_or_default();
    place.checksum.map(|_| format!("{} {} {place}\n", place.position.0, unseen.0))
}

async fn recall(state: &Arc<State>) -> Search {
    let read = |state: &State| std::fs::read_to_string(state.options.data_dir.join(NOTE));
    let words = blocking(state, read).await.ok().and_then(Result::ok).unwrap_or_default();
    let mut numbers = words.split(' ').map(|it| Position(it.parse().unwrap_or_default()));
    let cursor = Cursor { position: numbers.next().unwrap_or_default(), late_reports: 0 };
    let unseen = numbers.next().filter(|&it| it > Position(0));
    let search = Search { cursor, unseen, ..Search::default() };
    let fits = !words.is_empty() && words_for(state, &search).await == Some(words);
    if fits { search } else { Search::default() }
}

/// That is not worth a sync, nor failing for.
async fn note(state: &Arc<State>, search: &mut Search) -> Result<(), Stopped> {
    if search.noted_at.is_none_or(|it| it.elapsed() >= NOTE_EVERY) {
        search.noted_at = Some(Instant::now());
        if let Some(words) = words_for(state, search).await {
            let path = state.options.data_dir.join(NOTE);
            _ = blocking(state, move |_| std::fs::write(path, words)).await?;
        }
    }
    Ok(())
}
