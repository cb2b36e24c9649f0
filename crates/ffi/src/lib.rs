//! Murmuration as a C library. `include/murmuration.h` is generated from this crate, and states
//! the rules for callers.

#![expect(unsafe_code, reason = "C passes raw pointers")]
#![expect(clippy::missing_safety_doc, reason = "the rules for all pointers head the header")]

mod boundary;
mod owner;
mod peer;
mod settings;
mod types;

use std::ffi::c_char;
use std::path::Path;
use std::time::Duration;

use boundary::{Failure, array, guard, optional_text, parse, required, text};
use murmuration::{
    ErrorCode, GivenUp, Node, OwnerKey, PeerId, Position, Stopped, World, WorldFile,
};
use murmuration_game::GameError;
use murmuration_game::shell::Slot;
use peer::Peer;
use types::{Code, Item, Kind, Options, Showdown, Status, WorldSettings};

/// What went wrong in this thread's last failed call, and what to do about it. It is never NULL,
/// and is valid until this thread's next call.
#[unsafe(no_mangle)]
pub extern "C" fn murmuration_error() -> *const c_char {
    boundary::last_error()
}

/// The same as a code. After `MURMURATION_CODE_STOPPED`, it says what stopped the peer.
#[unsafe(no_mangle)]
pub extern "C" fn murmuration_error_code() -> ErrorCode {
    boundary::last_error_code()
}

/// Writes the file of a new world to `path`, and its owner's key beside it. It never overwrites.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_world_new(path: *const c_char) -> Code {
    guard(|| {
        let path = Path::new(unsafe { text(path, "path") }?);
        WorldFile::create(path, |_| {}).map_err(Failure::failed)?;
        Ok(Code::Ok)
    })
}

/// The same, with settings.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_world_new_with(
    path: *const c_char,
    settings: *const WorldSettings,
) -> Code {
    guard(|| unsafe {
        let (given, path) =
            (required(settings.cast_mut(), "settings")?.as_ref(), text(path, "path")?);
        let (chosen, game) = (settings::world(given, None)?, settings::game(given, None)?);
        let adjust = |world: &mut World| chosen.apply(world);
        let created = match game {
            Some(module) => WorldFile::create_for_game(Path::new(path), &module, adjust),
            None => WorldFile::create(Path::new(path), adjust),
        };
        created.map_err(Failure::failed)?;
        Ok(Code::Ok)
    })
}

/// Drops from the `data_dir` of a stopped peer all that the owner's recovery gave up, so that it can
/// join again. It returns `MURMURATION_CODE_EMPTY`, and changes nothing, if there is no such thing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_repair(data_dir: *const c_char) -> Code {
    guard(|| {
        let repaired = murmuration::repair(Path::new(unsafe { text(data_dir, "data_dir") }?));
        Ok(repaired.map_err(Failure::failed)?.map_or(Code::Empty, |_| Code::Ok))
    })
}

/// Starts a peer, and sets `*peer` to it, or to NULL on failure. It returns once the log is
/// recovered; the peer then joins by itself.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_start(options: *const Options, peer: *mut *mut Peer) -> Code {
    guard(|| unsafe {
        required(peer, "peer")?.write(std::ptr::null_mut());
        let given = required(options.cast_mut(), "options")?.as_ref();
        let options = settings::options(given)?;
        let after = settings::place(given)?;
        peer.write(Box::into_raw(Box::new(Peer::start(options, after)?)));
        Ok(Code::Ok)
    })
}

/// Publishes `length` bytes. The outcome comes later, as an item with your `tag`. With an
/// `idempotency_key`, which may be NULL, a repeated call delivers the event once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_publish(
    peer: *mut Peer,
    payload: *const u8,
    length: usize,
    idempotency_key: *const c_char,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let key = optional_text(idempotency_key, "idempotency_key")?;
        required(peer, "peer")?.as_ref().publish(
            (None, array(payload, length, "payload")?),
            key,
            false,
            tag,
        );
        Ok(Code::Ok)
    })
}

/// The same, for the first call with a key that has never been used, such as a random one. A peer
/// that has just restarted can then refuse the event, where it would have answered "unknown".
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_publish_with_new_key(
    peer: *mut Peer,
    payload: *const u8,
    length: usize,
    idempotency_key: *const c_char,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let key = Some(text(idempotency_key, "idempotency_key")?);
        required(peer, "peer")?.as_ref().publish(
            (None, array(payload, length, "payload")?),
            key,
            true,
            tag,
        );
        Ok(Code::Ok)
    })
}

/// Either of those, for an event in a `topic`, which has 1 to 64 bytes or is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_publish_in(
    peer: *mut Peer,
    topic: *const c_char,
    payload: *const u8,
    length: usize,
    idempotency_key: *const c_char,
    is_key_new: bool,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let topic = optional_text(topic, "topic")?.map(|it| parse(it, "topic")).transpose()?;
        let key = optional_text(idempotency_key, "idempotency_key")?;
        let post = (topic, array(payload, length, "payload")?);
        required(peer, "peer")?.as_ref().publish(post, key, is_key_new, tag);
        Ok(Code::Ok)
    })
}

/// Says that the next call with this key is a retry, and that the first came `after` that position. If the peer has
/// forgotten that far back, the retry ends as `UNKNOWN` and makes no second event. Call it for a retry after a restart.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_recall_key(
    peer: *mut Peer,
    idempotency_key: *const c_char,
    after: u64,
) -> Code {
    guard(|| unsafe {
        let key = text(idempotency_key, "idempotency_key")?;
        required(peer, "peer")?.as_ref().node().recall_key(key.as_bytes(), Position(after));
        Ok(Code::Ok)
    })
}

/// Asks what became of an idempotency key, and publishes nothing. `after` is a position that was
/// delivered before the key was first used, or 0. The answer comes later, as an item with your `tag`:
/// `ACCEPTED`, `PENDING`, `NEVER`, or `UNKNOWN` if the peer has forgotten that far back or has stopped.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_look_up(
    peer: *mut Peer,
    idempotency_key: *const c_char,
    after: u64,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let key = text(idempotency_key, "idempotency_key")?;
        required(peer, "peer")?.as_ref().look_up(key, Position(after), tag);
        Ok(Code::Ok)
    })
}

/// Stores the game's state as it is after the event at `position`, for restarts and for newcomers.
/// Every copy of the game must do so at the same positions, with the same bytes. The state must be made
/// from this peer's stream, whose history it is taken to be in. The outcome comes later, as an item with
/// your `tag`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_put_snapshot(
    peer: *mut Peer,
    position: u64,
    state: *const u8,
    length: usize,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let state = array(state, length, "state")?;
        required(peer, "peer")?.as_ref().put_snapshot(Position(position), state, tag);
        Ok(Code::Ok)
    })
}

/// Asks for a snapshot at or after `at_least`: this peer's newest, or else one whose hash the
/// world has sealed. No event is polled until the answer has been, which is `SNAPSHOT` or
/// `NO_SNAPSHOT`, or else an error of the poll. `SNAPSHOT` cancels all wake-ups and showdowns: ask
/// again for those of its state.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_load_snapshot(peer: *mut Peer, at_least: u64) -> Code {
    guard(|| {
        unsafe { required(peer, "peer")?.as_ref() }.load_snapshot(Position(at_least));
        Ok(Code::Ok)
    })
}

/// Has the stream go on past each `LOST_GAP`, for a program that needs no whole history, or only publishes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_allow_gaps(peer: *mut Peer) -> Code {
    guard(|| {
        unsafe { required(peer, "peer")?.as_ref() }.allow_gaps();
        Ok(Code::Ok)
    })
}

/// Asks for one `TIME` item at a world time, even if nobody publishes. At every peer it comes after all
/// that is earlier, and before all that is not.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_wake_at(peer: *mut Peer, time_ms: u64) -> Code {
    guard(|| {
        unsafe { required(peer, "peer")?.as_ref() }.wake_at(Duration::from_millis(time_ms));
        Ok(Code::Ok)
    })
}

/// Follows a showdown, for dice and sealed bids. Every copy of the game calls this when its rules open
/// one. Unless `value` is NULL this peer also takes part, with up to 1,000 bytes; for a die, with none.
/// It may be called again, as when a player decides to bid. A player's first commitment counts, and any
/// call reveals it.
///
/// The result comes in the stream just before the `TIME` item for `reveal_by_ms`, as items with your
/// `tag`: any `REVEALED` and `WITHHELD`, then `SHOWDOWN_ENDED`; or else `SHOWDOWN_LOST` or `REFUSED`.
/// If the peer stops before it has the result, the stream ends there.
/// The showdown's own events start with the byte 0xff and "showdown". Skip them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_commit_reveal(
    peer: *mut Peer,
    showdown: *const Showdown,
    value: *const u8,
    length: usize,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let given = required(showdown.cast_mut(), "showdown")?.as_ref();
        let players = array(given.players, given.player_count * size_of::<PeerId>(), "players")?;
        let showdown = murmuration::Showdown {
            name: text(given.name, "name")?.into(),
            after: Position(given.after),
            commit_by: Duration::from_millis(given.commit_by_ms),
            reveal_by: Duration::from_millis(given.reveal_by_ms),
            players: players.as_chunks().0.iter().copied().map(PeerId).collect(),
        };
        let value = (!value.is_null()).then(|| array(value, length, "value")).transpose()?;
        showdown.check(value).map_err(|error| Failure::argument("showdown", error))?;
        required(peer, "peer")?.as_ref().commit_reveal(&showdown, value, tag);
        Ok(Code::Ok)
    })
}

/// Sets `*count` to how many players are in the world as of `*position`, and writes the public keys of
/// the first `capacity` to `ids`, 32 bytes each. That may be ahead of what you have polled, so show this
/// list, and let the game's rules go by `JOINED` and `LEFT` alone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_players(
    peer: *mut Peer,
    ids: *mut u8,
    capacity: usize,
    count: *mut usize,
    position: *mut u64,
) -> Code {
    guard(|| unsafe {
        let players = required(peer, "peer")?.as_ref().node().players();
        required(count, "count")?.write(players.ids.len());
        required(position, "position")?.write(players.position.0);
        for (index, id) in players.ids.iter().take(capacity).enumerate() {
            required(ids, "ids")?.cast::<[u8; 32]>().add(index).write(id.0);
        }
        Ok(Code::Ok)
    })
}

/// Asks who is there, who is needed, and what a recovery would lose. It changes nothing. The answer
/// comes in a few seconds, as a `ROLL` item with your `tag`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_call_roll(peer: *mut Peer, tag: u64) -> Code {
    guard(|| {
        unsafe { required(peer, "peer")?.as_ref() }.call_roll(tag);
        Ok(Code::Ok)
    })
}

/// Goes on without the members that were missing from the last `ROLL` polled, if the world still
/// holds there. It can lose accepted events, so first show the owner that item's `data`. The outcome
/// comes later, as an item with your `tag`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_recover(
    peer: *mut Peer,
    owner_key_file: *const c_char,
    tag: u64,
) -> Code {
    guard(|| unsafe {
        let key = OwnerKey::load(Path::new(text(owner_key_file, "owner_key_file")?));
        required(peer, "peer")?.as_ref().recover(&key.map_err(Failure::failed)?, tag)?;
        Ok(Code::Ok)
    })
}

/// Fills `*item` with the next thing that happened, or returns `MURMURATION_CODE_EMPTY`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_poll(peer: *mut Peer, item: *mut Item) -> Code {
    guard(|| unsafe {
        let item = required(item, "item")?;
        let peer = required(peer, "peer")?.as_ref();
        let next = boundary::with_thread_values(|| peer.poll());
        if let Err(Stopped::GivenUp(GivenUp { stands: position, .. }) | Stopped::Lost(position)) =
            &next
        {
            item.write(Item { position: position.0, ..Item::new(Kind::Refused) });
        }
        let Some(next) = next.map_err(Failure::stopped)? else { return Ok(Code::Empty) };
        item.write(next);
        Ok(Code::Ok)
    })
}

/// Hands over its seat in about 2 s, so that the others play on while this machine sleeps. The outcome comes
/// later, as an item with your `tag`. Whatever that is, the peer takes no event until `murmuration_resume`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_suspend(peer: *mut Peer, tag: u64) -> Code {
    guard(|| unsafe {
        let peer = required(peer, "peer")?.as_ref();
        peer.await_command(peer.node().suspend(), tag);
        Ok(Code::Ok)
    })
}

/// Has a suspended peer catch up and join again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_resume(peer: *mut Peer) -> Code {
    guard(|| unsafe {
        required(peer, "peer")?.as_ref().node().resume();
        Ok(Code::Ok)
    })
}

/// Sets `*ticket` to a string with which a friend can join. Share it as you would a password. It is valid
/// until this thread asks for another. The status says from where it can be used, in `reach`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_ticket(peer: *mut Peer, ticket: *mut *const c_char) -> Code {
    guard(|| unsafe {
        let text = required(peer, "peer")?.as_ref().node().ticket().to_string();
        required(ticket, "ticket")?.write(boundary::lend(&text));
        Ok(Code::Ok)
    })
}

/// Fills `*status` with what the peer is doing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_status(peer: *mut Peer, status: *mut Status) -> Code {
    guard(|| unsafe {
        let now = Status::of(&required(peer, "peer")?.as_ref().node());
        required(status, "status")?.write(now);
        Ok(Code::Ok)
    })
}

/// Gives a running peer other contacts, with spaces between, or a checkpoint to trust. Either may be
/// NULL, which keeps what the peer has.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_set_roots(
    peer: *mut Peer,
    join: *const c_char,
    trust: *const c_char,
) -> Code {
    guard(|| unsafe {
        let contacts = |all: &str| all.split_whitespace().map(|it| parse(it, "join")).collect();
        let join = optional_text(join, "join")?.map(contacts).transpose()?;
        let trust = optional_text(trust, "trust")?.map(|it| parse(it, "trust")).transpose()?;
        let roots = murmuration::NewRoots { join, trust, ..Default::default() };
        required(peer, "peer")?.as_ref().node().set_roots(roots);
        Ok(Code::Ok)
    })
}

/// Leaves the world gracefully, in about 2 s among friends and up to 10 s elsewhere. Call `murmuration_free` afterwards.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_leave(peer: *mut Peer) -> Code {
    guard(|| {
        let peer = unsafe { required(peer, "peer")?.as_ref() };
        peer.end(Node::leave).map_err(Failure::stopped)?;
        Ok(Code::Ok)
    })
}

/// Stops the peer at once, as a crash would, and returns when its port and directory are free. Another
/// thread may use this to cut `murmuration_leave` short. Call `murmuration_free` afterwards.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_stop(peer: *mut Peer) -> Code {
    guard(|| {
        unsafe { required(peer, "peer")?.as_ref() }.end(Node::stop);
        Ok(Code::Ok)
    })
}

/// A call of the game layer, which plays the world's module of rules. The request and `*answer` are JSON, and that is
/// valid until this thread's next call. `examples/market.c` is a whole game, and `crates/game/src/shell` has every call.
///
/// - The verb `open` begins a session, given `{}` or a `topic` and a cursor to resume `after`. `close` ends it.
/// - `call` takes `"update"` once a frame, which gives the news. It also takes `{"play": ["claim", 7]}`,
///   `{"get": {"path": ["land", 7], "predicted": true}}`, `rows`, `count`, `commit`, `activate` and `"hash"`.
/// - `script` plays some steps on a module with no network, and needs no `peer`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_game(
    peer: *mut Peer,
    verb: *const c_char,
    request: *const c_char,
    answer: *mut *const c_char,
) -> Code {
    guard(|| unsafe {
        let (verb, request, answer) =
            (text(verb, "verb")?, text(request, "request")?, required(answer, "answer")?);
        let json = match peer.as_ref() {
            Some(peer) => peer.game(verb, request),
            None => Slot::default().call(&None.into(), verb, request),
        };
        answer.write(boundary::lend(&json.map_err(|error| match error {
            GameError::Stopped(stopped) => Failure::stopped(stopped),
            error => Failure::failed(error),
        })?));
        Ok(Code::Ok)
    })
}

/// Stops the peer, if it has not left, as a crash would. Its port and directory are then free.
/// `peer` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn murmuration_free(peer: *mut Peer) {
    guard(|| {
        if !peer.is_null() {
            unsafe { Box::from_raw(peer) }.end(Node::stop);
        }
        Ok(Code::Ok)
    });
}
