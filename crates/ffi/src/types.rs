//! The plain data that crosses the border. Its comments become the header's.

use std::ffi::c_char;

use murmuration::{Bookmark, Cause, ErrorCode, Node, Phase, Reach};

/// How a call went. After a negative one, `murmuration_error_code` says what exactly went wrong, and
/// `murmuration_error` has a sentence for people.
#[repr(i32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// It worked.
    Ok = 0,
    /// There is nothing to poll just now.
    Empty = 1,
    /// An argument is NULL or cannot be read. Nothing changed.
    BadArgument = -1,
    /// A file, the data directory, the port or the world cannot be used.
    Failed = -2,
    /// The peer has stopped. Free it.
    Stopped = -3,
    /// The library has a bug. Free the peer.
    Bug = -4,
    /// The owner's recovery gave up the events after the item's `position`, so your game's state is not
    /// the world's. Free the peer, call `murmuration_repair`, go back to a state from no later than that
    /// position, and start again.
    GivenUp = -5,
    /// The stream lacks events up to the item's `position`, and goes no further. The peer runs on. Call
    /// `murmuration_load_snapshot`, or `murmuration_allow_gaps`.
    Lost = -6,
}

/// A new world's settings. Zero it, then set what you need.
#[repr(C)]
pub struct WorldSettings {
    /// The game and the version of its rules, in at most 128 bytes. NULL names none.
    pub rules: *const c_char,
    /// The only peers that may vote, with spaces between: public keys in hex, or `host` in the options' `host`.
    /// No other's vote is then waited for, and they alone decide what each round holds. NULL means everyone.
    pub voters: *const c_char,
    /// The length of a round. 0 means 100, which suits the internet.
    pub round_ms: u32,
    /// Put joins and leaves in the stream, each at a position of its own.
    pub presence: bool,
    /// Admit only players that the owner has certified.
    pub certified: bool,
    /// The most that one peer may publish, with signatures and headers. 0 means 512 KiB.
    pub publisher_bytes_per_s: u32,
    /// The most that all peers together may publish. 0 means 1.25 MiB.
    pub capacity_bytes_per_s: u32,
    /// About how many rounds a council sits for. 0 means 640.
    pub epoch_rounds: u32,
    /// The most members that sit at once. 0 means as many as `liars_percent` calls for.
    pub seats: u16,
    /// The share of the members that may lie. 0 means 10, unless `has_liars_percent` is set.
    pub liars_percent: u8,
    /// Whether to use a `liars_percent` of 0.
    pub has_liars_percent: bool,
    /// How many seats may come back with an old copy of their logs. With 0, unless `has_rollbacks` is set, a council of up to 9 waits for every seat after most were rebooted, and a larger one for over two thirds.
    pub rollbacks: u8,
    /// Whether to use a `rollbacks` of 0.
    pub has_rollbacks: bool,
}

/// A switch whose default depends on the other options.
#[repr(i32)]
#[derive(Clone, Copy)]
pub enum Choice {
    /// As the option says.
    Default,
    /// On.
    On,
    /// Off.
    Off,
}

impl Choice {
    pub(crate) fn or(self, default: bool) -> bool {
        match self {
            Self::Default => default,
            Self::On => true,
            Self::Off => false,
        }
    }
}

/// The terms of one commit and reveal. Every copy of the game must derive the same from its state.
#[repr(C)]
pub struct Showdown {
    /// Tells it from others with the same terms.
    pub name: *const c_char,
    /// The position that opened it. Only what follows counts.
    pub after: u64,
    /// A commitment counts if its world time is before this.
    pub commit_by_ms: u64,
    /// A key counts if its world time is before this. The result comes at this time.
    pub reveal_by_ms: u64,
    /// The public keys of those who may take part, 32 bytes each.
    pub players: *const u8,
    /// How many there are. With 0, any member may.
    pub player_count: usize,
}

/// How to start a peer. Zero it, then set `data_dir` and one of `host`, `ticket` and `world_file`. With none of
/// the three, the peer comes back to the world that it has hosted, or joined with a ticket.
#[repr(C)]
pub struct Options {
    /// Host the world in `data_dir`. If there is none, it is created with these settings. One that exists must have those that are set.
    pub host: *const WorldSettings,
    /// Join with this, from a member's `murmuration_ticket`.
    pub ticket: *const c_char,
    /// The path of the world's file. A first run then needs `found` or `join`.
    pub world_file: *const c_char,
    /// This peer's own directory, for its key and its log.
    pub data_dir: *const c_char,
    /// The rules that this game plays by, which must be those that the world names. NULL takes any.
    pub rules: *const c_char,
    /// The UDP address to use, as `IP:PORT`. NULL means any.
    pub listen: *const c_char,
    /// The address that others should dial, when a forwarded port makes it differ from `listen`.
    pub advertise: *const c_char,
    /// A host name that leads to this peer's port, for its tickets and in place of `advertise`.
    pub public_name: *const c_char,
    /// A small file on another volume, by which to notice that `data_dir` was rolled back.
    pub counter_file: *const c_char,
    /// Look for the world's peers on the local network. By default a peer does, unless it has a `world_file`.
    pub search_lan: Choice,
    /// Contacts of peers in the world, with spaces between. A restart needs none.
    pub join: *const c_char,
    /// A member's `checkpoint`, to start from if this peer cannot follow the history. May be NULL.
    pub trust: *const c_char,
    /// The owner's certificate for this peer's key, if the world asks for one.
    pub certificate: *const c_char,
    /// How much log to keep. 0 means 1 GiB.
    pub retention_bytes: u64,
    /// How much to carry for players behind NAT. 0 means 20 Mbit/s at a host, and else nothing.
    pub relay_bytes_per_s: u64,
    /// The `place` of the last item that your saved game has applied. NULL means the position in `after`.
    pub place: *const c_char,
    /// The last position that your saved game has applied, if it saved no `place`. 0 is the very beginning.
    pub after: u64,
    /// The `history` of the item that had that position, if `has_history` is set.
    pub history: u64,
    /// The `checksum` of that item, or 0. With it the stream ends as given up if the peer has other events
    /// up to there, as after a restored backup.
    pub checksum: u32,
    /// Whether your saved game knows its history. With neither that nor a checksum, a position that a
    /// recovery has made ambiguous is refused.
    pub has_history: bool,
    /// Whether this is the world's first peer.
    pub found: bool,
    /// Take `data_dir` for the latest there is, although it is a copy. Set it for one start, after
    /// a move. If a newer copy has run, events that it accepted can be lost.
    pub trust_folder: bool,
    /// Publish and deliver, but never sit on the council: for a weak line or machine.
    pub follow_only: bool,
    /// Never ask the home router to forward a port.
    pub no_port_mapping: bool,
}

/// What an item is.
#[repr(i32)]
#[derive(Clone, Copy)]
pub enum Kind {
    /// The next event in the order: `position`, `time_ms`, `timestamp`, `broadcaster` and `data`.
    Event,
    /// `count` events came too late. No peer delivers them, so the world is intact.
    LateGap,
    /// This stream lacks the `count` events up to `position`. Call `murmuration_load_snapshot`, or the next poll
    /// fails with `MURMURATION_CODE_LOST`.
    LostGap,
    /// The event that you published with `tag` has its place, at `position`.
    Accepted,
    /// The call with `tag` had no effect, and never will. `error` says why, and `data` is the same for people.
    Refused,
    /// The event with `tag` may still be delivered. Publish it again with the same key.
    Unknown,
    /// The snapshot that you put with `tag`, at `position`, is on the disk.
    Saved,
    /// `data` is the game's state at `position`. Load it: the next event follows on from it.
    Snapshot,
    /// No such snapshot is sealed and within reach just now. The stream goes on after the last event
    /// polled, so a lost gap or a desync comes again.
    NoSnapshot,
    /// The key that you looked up with `tag` is not settled yet. Ask again.
    Pending,
    /// The key that you looked up with `tag` has no event, and gets none unless you publish it again.
    Never,
    /// The roll that you called with `tag`: `count` members are missing, and a recovery would keep
    /// every event up to `position`. `data` tells the owner who they are, and what could be lost.
    Roll,
    /// The recovery that you asked for with `tag` is on the disk, and the world goes on.
    Recovered,
    /// Your snapshot at `position` differs from the world's. Call `murmuration_load_snapshot` with it.
    Desync,
    /// The player in `broadcaster` joined, at `position` and `time_ms`. Only a world with `presence`
    /// has these. Apply it as you would an event.
    Joined,
    /// The same for a player that left, was evicted for silence, or was thrown out.
    Left,
    /// The world's time has reached `time_ms`, which you asked to be woken at or gave as a showdown's
    /// `reveal_by_ms`. It takes no position, so save no state until an item has one.
    Time,
    /// In the showdown with `tag`, the player in `broadcaster` revealed `data`.
    Revealed,
    /// In the showdown with `tag`, the player in `broadcaster` committed and did not reveal.
    Withheld,
    /// The showdown with `tag` has ended. `data` is its random seed: 32 bytes, or none if nobody revealed.
    ShowdownEnded,
    /// This peer lacks events of the showdown with `tag`. Call `murmuration_load_snapshot` with
    /// `position` until it has one, and apply nothing meanwhile.
    ShowdownLost,
    /// The peer is now in `state`, because of `cause`, and `data` is the same for people. This comes at the
    /// start and after each change. It is no part of the order, so keep it out of the game's rules.
    State,
    /// The ban or the change of the settings with `tag` is sealed, or the suspension with `tag` is complete.
    Enacted,
}

/// Something that happened. Numbers that its kind does not name are zero.
#[repr(C)]
pub struct Item {
    /// What it is.
    pub kind: Kind,
    /// Why a call was refused.
    pub error: ErrorCode,
    /// When a refused call has a fair chance. 0 means that waiting will not help.
    pub retry_after_ms: u32,
    /// The peer's new state.
    pub state: State,
    /// The cause of that state.
    pub cause: Cause,
    /// A position in the stream, counted from 1. It is the same at every peer.
    pub position: u64,
    /// For an event, a join, a leave, a lost gap, a time, a snapshot or an accepted event, the opaque text that tells its
    /// position from any other of that number. Save it with your state, and start with it as `place`.
    pub place: [c_char; 64],
    /// A part of that place.
    pub history: u64,
    /// A part of that place.
    pub checksum: u32,
    /// How many events a gap stands for.
    pub count: u64,
    /// What you passed to the call that this answers.
    pub tag: u64,
    /// World time: the length of the rounds so far.
    pub time_ms: u64,
    /// Logical time, not the time of day.
    pub timestamp: u64,
    /// The public key of the peer that published the event, or of the player that the item is about.
    pub broadcaster: [u8; 32],
    /// `length` bytes with no NUL after them, valid until this peer's next poll.
    pub data: *const u8,
    /// How many bytes `data` has.
    pub length: usize,
    /// An event's topic, which is empty if it has none.
    pub topic: [c_char; 72],
}

/// What a peer is doing.
#[repr(i32)]
pub enum State {
    /// Looking for the world, or waiting to be let in.
    Joining,
    /// Replaying what it missed.
    CatchingUp,
    /// Publishing and delivering.
    Live,
    /// Cut off or outnumbered, and waiting rather than guessing.
    Holding,
    /// Its history is not the world's. It has stopped delivering.
    Diverged,
    /// It has left, was shut down or has failed. The reason says which.
    Stopped,
}

/// A peer's account of itself.
#[repr(C)]
pub struct Status {
    /// What it is doing.
    pub state: State,
    /// Why.
    pub cause: Cause,
    /// From where others can dial it.
    pub reach: Reach,
    /// Its directory is a copy, and the world has not gone on with it yet.
    pub is_copy: bool,
    /// How many members it knows of, itself included.
    pub members: u64,
    /// The last position that it delivered.
    pub position: u64,
    /// The place of that position.
    pub place: [c_char; 64],
    /// The world's time, as far as it has delivered. Show it, but keep it out of the game's rules.
    pub time_ms: u64,
    /// Its public key.
    pub id: [u8; 32],
    /// What other peers put in `join`.
    pub contact: [c_char; 256],
    /// What other peers may put in `trust`. Empty until it has one.
    pub checkpoint: [c_char; 256],
    /// The rules that the world names, which may be empty.
    pub rules: [c_char; 256],
    /// Why it is in this state, for people. While it is holding, this names who is needed.
    pub reason: [c_char; 1024],
    /// `reach`, and what to do about it, for people.
    pub reach_reason: [c_char; 256],
}

const _: () =
    assert!(murmuration::MAX_TOPIC_BYTES < 72, "an item has room for a topic and its NUL");
const _: () = assert!(Bookmark::MAX_TEXT_BYTES < 64, "an item has room for a place and its NUL");

impl Item {
    /// An item about a place in the stream.
    pub(crate) fn placed(kind: Kind, place: Bookmark) -> Self {
        Self {
            position: place.position.0,
            place: c_text(&place.to_string()),
            history: place.history.unwrap_or_default().0,
            checksum: place.checksum.unwrap_or(0),
            ..Self::new(kind)
        }
    }

    pub(crate) fn new(kind: Kind) -> Self {
        let (position, history, count, tag, time_ms, timestamp, broadcaster, data, length) =
            Default::default();
        let (error, retry_after_ms) = (ErrorCode::Unknown, 0);
        let (state, cause) = (State::Joining, Cause::NoAnswer);
        Self {
            kind,
            error,
            retry_after_ms,
            state,
            cause,
            position,
            place: [0; 64],
            history,
            checksum: 0,
            count,
            tag,
            time_ms,
            timestamp,
            broadcaster,
            data,
            length,
            topic: [0; 72],
        }
    }
}

impl From<Phase> for State {
    fn from(phase: Phase) -> Self {
        match phase {
            Phase::Joining => Self::Joining,
            Phase::CatchingUp => Self::CatchingUp,
            Phase::Live => Self::Live,
            Phase::Holding => Self::Holding,
            Phase::Diverged => Self::Diverged,
            Phase::Stopped => Self::Stopped,
        }
    }
}

impl Status {
    pub(crate) fn of(node: &Node) -> Self {
        let (status, place) = (node.status(), node.place());
        Self {
            state: status.phase.into(),
            cause: status.cause,
            reach: node.reach(),
            reach_reason: c_text(&node.reach().to_string()),
            is_copy: status.is_copy,
            members: status.members as u64,
            position: place.position.0,
            place: c_text(&place.to_string()),
            time_ms: node.time().as_millis() as u64,
            rules: c_text(&node.world().rules),
            id: status.contact.id.0,
            contact: c_text(&status.contact.to_string()),
            checkpoint: c_text(&status.checkpoint.map(|id| id.to_string()).unwrap_or_default()),
            reason: c_text(&status.reason),
        }
    }
}

/// As much of `text` as fits before a NUL.
pub(crate) fn c_text<const SIZE: usize>(text: &str) -> [c_char; SIZE] {
    let bytes = &text.as_bytes()[..text.floor_char_boundary(SIZE - 1)];
    std::array::from_fn(|index| bytes.get(index).map_or(0, |&byte| byte as c_char))
}
