// Murmuration for C: one peer inside your game, on threads of its own.
//
// Start a peer, publish whenever you like, and call murmuration_poll every frame until it returns
// MURMURATION_CODE_EMPTY. Nothing calls back, and only start, leave, stop and free block.
//
// Strings are UTF-8 and end in NUL. The library copies what you pass in. A pointer that you pass is
// either valid or NULL; a NULL that is not allowed is an error, never a crash. Any thread may call,
// but not during or after murmuration_free. No Rust panic leaves the library.

#ifndef MURMURATION_H
#define MURMURATION_H

// Generated from crates/ffi. Update it with: UPDATE=1 cargo test -p murmuration-ffi

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// What went wrong, for programs. New codes are added at the end.
enum MurmurationErrorCode
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The call may yet take effect. Repeat a publish with the same key.
  MURMURATION_ERROR_CODE_UNKNOWN,
  // Murmuration has a bug. Please report it.
  MURMURATION_ERROR_CODE_BUG,
  // An argument cannot be used.
  MURMURATION_ERROR_CODE_BAD_REQUEST,
  // A file or a directory is missing.
  MURMURATION_ERROR_CODE_NOT_FOUND,
  // A file or a directory may not be used.
  MURMURATION_ERROR_CODE_PERMISSION_DENIED,
  // The file is there already, and was left as it is.
  MURMURATION_ERROR_CODE_EXISTS,
  // A file's contents are wrong.
  MURMURATION_ERROR_CODE_INVALID_FILE,
  // There is no room to write.
  MURMURATION_ERROR_CODE_DISK_FULL,
  // The disk failed in another way.
  MURMURATION_ERROR_CODE_DISK,
  // The log has changed since it was synced.
  MURMURATION_ERROR_CODE_LOG_DAMAGED,
  // Another version of the program wrote the log.
  MURMURATION_ERROR_CODE_LOG_VERSION,
  // Another peer holds the data directory.
  MURMURATION_ERROR_CODE_DIRECTORY_IN_USE,
  // Another program holds the port.
  MURMURATION_ERROR_CODE_ADDRESS_IN_USE,
  // The socket could not be opened at that address.
  MURMURATION_ERROR_CODE_ADDRESS_UNAVAILABLE,
  // The operating system would not start a thread.
  MURMURATION_ERROR_CODE_NO_THREADS,
  // The data directory belongs to another world.
  MURMURATION_ERROR_CODE_OTHER_WORLD,
  // The world names other rules than the game does.
  MURMURATION_ERROR_CODE_OTHER_RULES,
  // A new peer was given no way in.
  MURMURATION_ERROR_CODE_NOWHERE_TO_START,
  // The world has a founder already.
  MURMURATION_ERROR_CODE_ALREADY_FOUNDED,
  // The peer has left the world.
  MURMURATION_ERROR_CODE_LEFT,
  // The peer was stopped.
  MURMURATION_ERROR_CODE_SHUT_DOWN,
  // The contacts are in another world, or run another version.
  MURMURATION_ERROR_CODE_WRONG_WORLD,
  // This peer is banned, or the world does not honour its certificate.
  MURMURATION_ERROR_CODE_BARRED,
  // The owner's recovery gave up events that the game has read.
  MURMURATION_ERROR_CODE_GIVEN_UP,
  // The peer is not live yet.
  MURMURATION_ERROR_CODE_JOINING,
  // The peer is replaying what it missed.
  MURMURATION_ERROR_CODE_CATCHING_UP,
  // The peer has no quorum in reach.
  MURMURATION_ERROR_CODE_HOLDING,
  // The peer's history is not the world's.
  MURMURATION_ERROR_CODE_DIVERGED,
  // The peer is no longer running.
  MURMURATION_ERROR_CODE_STOPPED,
  // The peer is leaving the world.
  MURMURATION_ERROR_CODE_LEAVING,
  // The publisher is over its share. Try again after the given delay.
  MURMURATION_ERROR_CODE_BUSY,
  // The payload, snapshot or value is over its limit.
  MURMURATION_ERROR_CODE_TOO_LARGE,
  // The idempotency key was used for another payload.
  MURMURATION_ERROR_CODE_KEY_REUSED,
  // An earlier event of the same batch was refused.
  MURMURATION_ERROR_CODE_SKIPPED,
  // A snapshot's position is past what the peer has delivered.
  MURMURATION_ERROR_CODE_NOT_DELIVERED,
  // The game's state differs from the world's.
  MURMURATION_ERROR_CODE_DESYNC,
  // A stream or a showdown lacks events. Load a snapshot.
  MURMURATION_ERROR_CODE_LOST,
  // An owner's command needs a live peer.
  MURMURATION_ERROR_CODE_NOT_LIVE,
  // The peer is not holding where the roll call found it.
  MURMURATION_ERROR_CODE_NOT_HOLDING,
  // This needs a peer that votes.
  MURMURATION_ERROR_CODE_FOLLOWS_ONLY,
  // This needs a peer that has been a member.
  MURMURATION_ERROR_CODE_NO_HISTORY,
  // A place in the stream is in a history of which the peer's world has not heard.
  MURMURATION_ERROR_CODE_UNKNOWN_HISTORY,
  // A position can mean more than one event, after a recovery or a trusted start. Give its whole place.
  MURMURATION_ERROR_CODE_CHECKSUM_NEEDED,
  // The world has moved to a later version. Update the program.
  MURMURATION_ERROR_CODE_TOO_OLD,
  // This world takes no events from clients.
  MURMURATION_ERROR_CODE_READ_ONLY,
  // A client's event was not delivered in the rounds that it was signed for. Publish it again.
  MURMURATION_ERROR_CODE_EXPIRED,
  // The world has a module of rules, so its peers make their own snapshots.
  MURMURATION_ERROR_CODE_HAS_MODULE,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationErrorCode MurmurationErrorCode;
#else
typedef int32_t MurmurationErrorCode;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// How a call went. After a negative one, `murmuration_error_code` says what exactly went wrong, and
// `murmuration_error` has a sentence for people.
enum MurmurationCode
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // It worked.
  MURMURATION_CODE_OK = 0,
  // There is nothing to poll just now.
  MURMURATION_CODE_EMPTY = 1,
  // An argument is NULL or cannot be read. Nothing changed.
  MURMURATION_CODE_BAD_ARGUMENT = -1,
  // A file, the data directory, the port or the world cannot be used.
  MURMURATION_CODE_FAILED = -2,
  // The peer has stopped. Free it.
  MURMURATION_CODE_STOPPED = -3,
  // The library has a bug. Free the peer.
  MURMURATION_CODE_BUG = -4,
  // The owner's recovery gave up the events after the item's `position`, so your game's state is not
  // the world's. Free the peer, call `murmuration_repair`, go back to a state from no later than that
  // position, and start again.
  MURMURATION_CODE_GIVEN_UP = -5,
  // The stream lacks events up to the item's `position`, and goes no further. The peer runs on. Call
  // `murmuration_load_snapshot`, or `murmuration_allow_gaps`.
  MURMURATION_CODE_LOST = -6,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationCode MurmurationCode;
#else
typedef int32_t MurmurationCode;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// A switch whose default depends on the other options.
enum MurmurationChoice
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // As the option says.
  MURMURATION_CHOICE_DEFAULT,
  // On.
  MURMURATION_CHOICE_ON,
  // Off.
  MURMURATION_CHOICE_OFF,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationChoice MurmurationChoice;
#else
typedef int32_t MurmurationChoice;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What an item is.
enum MurmurationKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The next event in the order: `position`, `time_ms`, `timestamp`, `broadcaster` and `data`.
  MURMURATION_KIND_EVENT,
  // `count` events came too late. No peer delivers them, so the world is intact.
  MURMURATION_KIND_LATE_GAP,
  // This stream lacks the `count` events up to `position`. Call `murmuration_load_snapshot`, or the next poll
  // fails with `MURMURATION_CODE_LOST`.
  MURMURATION_KIND_LOST_GAP,
  // The event that you published with `tag` has its place, at `position`.
  MURMURATION_KIND_ACCEPTED,
  // The call with `tag` had no effect, and never will. `error` says why, and `data` is the same for people.
  MURMURATION_KIND_REFUSED,
  // The event with `tag` may still be delivered. Publish it again with the same key.
  MURMURATION_KIND_UNKNOWN,
  // The snapshot that you put with `tag`, at `position`, is on the disk.
  MURMURATION_KIND_SAVED,
  // `data` is the game's state at `position`. Load it: the next event follows on from it.
  MURMURATION_KIND_SNAPSHOT,
  // No such snapshot is sealed and within reach just now. The stream goes on after the last event
  // polled, so a lost gap or a desync comes again.
  MURMURATION_KIND_NO_SNAPSHOT,
  // The key that you looked up with `tag` is not settled yet. Ask again.
  MURMURATION_KIND_PENDING,
  // The key that you looked up with `tag` has no event, and gets none unless you publish it again.
  MURMURATION_KIND_NEVER,
  // The roll that you called with `tag`: `count` members are missing, and a recovery would keep
  // every event up to `position`. `data` tells the owner who they are, and what could be lost.
  MURMURATION_KIND_ROLL,
  // The recovery that you asked for with `tag` is on the disk, and the world goes on.
  MURMURATION_KIND_RECOVERED,
  // Your snapshot at `position` differs from the world's. Call `murmuration_load_snapshot` with it.
  MURMURATION_KIND_DESYNC,
  // The player in `broadcaster` joined, at `position` and `time_ms`. Only a world with `presence`
  // has these. Apply it as you would an event.
  MURMURATION_KIND_JOINED,
  // The same for a player that left, was evicted for silence, or was thrown out.
  MURMURATION_KIND_LEFT,
  // The world's time has reached `time_ms`, which you asked to be woken at or gave as a showdown's
  // `reveal_by_ms`. It takes no position, so save no state until an item has one.
  MURMURATION_KIND_TIME,
  // In the showdown with `tag`, the player in `broadcaster` revealed `data`.
  MURMURATION_KIND_REVEALED,
  // In the showdown with `tag`, the player in `broadcaster` committed and did not reveal.
  MURMURATION_KIND_WITHHELD,
  // The showdown with `tag` has ended. `data` is its random seed: 32 bytes, or none if nobody revealed.
  MURMURATION_KIND_SHOWDOWN_ENDED,
  // This peer lacks events of the showdown with `tag`. Call `murmuration_load_snapshot` with
  // `position` until it has one, and apply nothing meanwhile.
  MURMURATION_KIND_SHOWDOWN_LOST,
  // The peer is now in `state`, because of `cause`, and `data` is the same for people. This comes at the
  // start and after each change. It is no part of the order, so keep it out of the game's rules.
  MURMURATION_KIND_STATE,
  // The ban or the change of the settings with `tag` is sealed, or the suspension with `tag` is complete.
  MURMURATION_KIND_ENACTED,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationKind MurmurationKind;
#else
typedef int32_t MurmurationKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What a peer is doing.
enum MurmurationState
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Looking for the world, or waiting to be let in.
  MURMURATION_STATE_JOINING,
  // Replaying what it missed.
  MURMURATION_STATE_CATCHING_UP,
  // Publishing and delivering.
  MURMURATION_STATE_LIVE,
  // Cut off or outnumbered, and waiting rather than guessing.
  MURMURATION_STATE_HOLDING,
  // Its history is not the world's. It has stopped delivering.
  MURMURATION_STATE_DIVERGED,
  // It has left, was shut down or has failed. The reason says which.
  MURMURATION_STATE_STOPPED,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationState MurmurationState;
#else
typedef int32_t MurmurationState;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// Why a peer is doing what it is. Each variant's comment is also its sentence for people.
enum MurmurationCause
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // no contact has answered yet; check that one is running and can be reached
  MURMURATION_CAUSE_NO_ANSWER,
  // fetching the roster
  MURMURATION_CAUSE_FETCHING_ROSTER,
  // choosing where to start
  MURMURATION_CAUSE_CHOOSING_START,
  // following the world, and waiting for its place on the roster
  MURMURATION_CAUSE_AWAITING_PLACE,
  // following the world, and going off the roster to join again: its vote key is new, an earlier run began to leave, or it takes or gives up a seat of the named voters
  MURMURATION_CAUSE_REJOINING,
  // replaying rounds that it missed
  MURMURATION_CAUSE_REPLAYING,
  // sitting out the rounds that were open before it started
  MURMURATION_CAUSE_SITTING_OUT,
  // publishing and delivering
  MURMURATION_CAUSE_PUBLISHING,
  // publishing and delivering, and waiting for its seat on the council
  MURMURATION_CAUSE_AWAITING_SEAT,
  // delivering, but suspended for publishing over its share; check that no other program uses its key, and publish again in 3,000 rounds
  MURMURATION_CAUSE_SUSPENDED,
  // delivering, but nobody retains its latest idempotency keys; for up to ten minutes it publishes only events whose key is new, or that have none
  MURMURATION_CAUSE_KEYS_UNKNOWN,
  // delivering, and publishing little while the world is flooded
  MURMURATION_CAUSE_THROTTLED,
  // too few of its neighbours answer: it is cut off, or too much of the world is gone
  MURMURATION_CAUSE_OUTNUMBERED,
  // no round has been sealed for a while
  MURMURATION_CAUSE_STALLED,
  // the world has resumed, and is sealing the rounds that were open
  MURMURATION_CAUSE_RESUMING,
  // its folder is a copy or its log has lost its end to damage, so it cannot vouch for its votes; bring the other members back, or give it a contact; if no newer copy has run, or what that did may be lost, start it once with its folder trusted
  MURMURATION_CAUSE_FOLDER_IS_COPY,
  // a peer says that the world is ahead of its disk, which would then be an old copy; give it a contact, and a checkpoint to trust if that does not help; or start it once with its folder trusted if that peer is wrong or gone for good
  MURMURATION_CAUSE_FOLDER_IS_BEHIND,
  // the owner has recovered the world, and this peer needs the earlier recoveries to tell whether its history stands; if this lasts, give it a fresh contact
  MURMURATION_CAUSE_RECOVERIES_UNKNOWN,
  // no peer within reach has the checkpoint that it was given to trust, which may be too old or from another history; give it a fresh one
  MURMURATION_CAUSE_GIVEN_CHECKPOINT_GONE,
  // no peer within reach has served the checkpoint that it chose; it keeps trying, and takes fresh contacts or a checkpoint to trust
  MURMURATION_CAUSE_CHECKPOINT_NOT_SERVED,
  // peers say that the world is ahead, but none serves the rounds that it missed, and its world file lists no lasting contacts; give it a checkpoint to trust
  MURMURATION_CAUSE_NO_ROOT,
  // it needs a checkpoint to start from, or its replay confirmed, and most of the world's lasting contacts do not agree; wait, or give it a checkpoint to trust and a running contact, as a fresh ticket does
  MURMURATION_CAUSE_LASTING_CONTACTS_DISAGREE,
  // it needs a checkpoint to start from, or its replay confirmed, and too few of the world's lasting contacts have answered; wait, get a newer world file, or give it a checkpoint to trust and a running contact, as a fresh ticket does
  MURMURATION_CAUSE_LASTING_CONTACTS_SILENT,
  // its contacts do not agree on the world's history; give it a checkpoint to trust and a running contact, or other contacts
  MURMURATION_CAUSE_CONTACTS_DISAGREE,
  // it needs the word of more than half of its contacts, and too few have answered; give it only contacts that are running and have joined, or a checkpoint to trust and first a running contact, as a fresh ticket does
  MURMURATION_CAUSE_CONTACTS_SILENT,
  // it has seen proof of another history than its own, so more seats lied or went back to old disks than the world bears; a restart does not help; keep its data directory as evidence, and join again with a new one; or, if the world is to go on from this history, start it once with its folder trusted
  MURMURATION_CAUSE_CONFLICTING_PROOFS,
  // the owner recovered the world from a history that lacks this peer's last rounds; stop it, repair its data directory, and start it again
  MURMURATION_CAUSE_GIVEN_UP,
  // it has left the world, or was stopped
  MURMURATION_CAUSE_STOPPED,
  // its disk has not finished a write for a while, and nothing is delivered until it has; check the disk
  MURMURATION_CAUSE_DISK_STALLED,
  // it has one contact, whose word neither the world's founder nor proofs from the founding bear out; give it a second contact, a ticket, or a checkpoint to trust
  MURMURATION_CAUSE_LONE_CONTACT,
  // publishing and delivering, but rounds are sealed late, so calls may take over 40 rounds and it may soon hold; if this lasts, the world needs less load or longer rounds
  MURMURATION_CAUSE_DELAYED,
  // the world has moved to a later version than this program knows; update the program, and start it again with the same data directory
  MURMURATION_CAUSE_TOO_OLD,
  // its game has suspended it, so that its machine can sleep; resume it to play again
  MURMURATION_CAUSE_RESTING,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationCause MurmurationCause;
#else
typedef int32_t MurmurationCause;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// From where a peer can be dialled. Each variant's comment is also its sentence for people.
enum MurmurationReach
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // it has a public address, or was told one, so anyone can dial it unless a firewall is in the way
  MURMURATION_REACH_PUBLIC,
  // the router has opened its port, so anyone can dial it unless a firewall is in the way
  MURMURATION_REACH_PORT_OPENED,
  // only this machine can dial it, since it listens on a loopback address or has no network
  MURMURATION_REACH_THIS_MACHINE,
  // it is on a private network, and is no relay or may not ask its router for a port, so others find it through a peer that they can dial
  MURMURATION_REACH_NOT_ASKED,
  // only the local network can dial it, since no router answered; turn on UPnP there, or forward its UDP port and tell the peer its public address
  MURMURATION_REACH_NO_UPNP,
  // only the local network can dial it, since the router would not open a port; forward its UDP port there and tell the peer its public address
  MURMURATION_REACH_ROUTER_REFUSED,
  // only the local network can dial it, since the router is itself behind another, often the provider's; let a friend or a server host
  MURMURATION_REACH_DOUBLE_NAT,
  // its public name has no address, so the tickets that hold that name do not lead to it
  MURMURATION_REACH_NAME_NOT_FOUND,
  // it has a public name, but no router has opened its port, so others can dial it only if that port is forwarded by hand
  MURMURATION_REACH_NAME_ONLY,
  // only the local network can dial it, since the router says that it has no connection to the internet
  MURMURATION_REACH_ROUTER_OFFLINE,
  // its links fail, since its network refuses packets of full size; raise the MTU of the interface or the VPN to 1,280 or more
  MURMURATION_REACH_SMALL_MTU,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationReach MurmurationReach;
#else
typedef int32_t MurmurationReach;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// A running peer.
typedef struct MurmurationPeer MurmurationPeer;

// A new world's settings. Zero it, then set what you need.
typedef struct {
  // The game and the version of its rules, in at most 128 bytes. NULL names none.
  const char *rules;
  // The only peers that may vote, with spaces between: public keys in hex, or `host` in the options' `host`.
  // No other's vote is then waited for, and they alone decide what each round holds. NULL means everyone.
  const char *voters;
  // The length of a round. 0 means 100, which suits the internet.
  uint32_t round_ms;
  // Put joins and leaves in the stream, each at a position of its own.
  bool presence;
  // Admit only players that the owner has certified.
  bool certified;
  // The most that one peer may publish, with signatures and headers. 0 means 512 KiB.
  uint32_t publisher_bytes_per_s;
  // The most that all peers together may publish. 0 means 1.25 MiB.
  uint32_t capacity_bytes_per_s;
  // About how many rounds a council sits for. 0 means 640.
  uint32_t epoch_rounds;
  // The most members that sit at once. 0 means as many as `liars_percent` calls for.
  uint16_t seats;
  // The share of the members that may lie. 0 means 10, unless `has_liars_percent` is set.
  uint8_t liars_percent;
  // Whether to use a `liars_percent` of 0.
  bool has_liars_percent;
  // How many seats may come back with an old copy of their logs. With 0, unless `has_rollbacks` is set, a council of up to 9 waits for every seat after most were rebooted, and a larger one for over two thirds.
  uint8_t rollbacks;
  // Whether to use a `rollbacks` of 0.
  bool has_rollbacks;
  // The path of the world's module of rules, from `murmuration game build`. NULL means none.
  const char *game;
} MurmurationWorldSettings;

// How to start a peer. Zero it, then set `data_dir` and one of `host`, `ticket` and `world_file`. With none of
// the three, the peer comes back to the world that it has hosted, or joined with a ticket.
typedef struct {
  // Host the world in `data_dir`. If there is none, it is created with these settings. One that exists must have those that are set.
  const MurmurationWorldSettings *host;
  // Join with this, from a member's `murmuration_ticket`.
  const char *ticket;
  // The path of the world's file. A first run then needs `found` or `join`.
  const char *world_file;
  // This peer's own directory, for its key and its log.
  const char *data_dir;
  // The rules that this game plays by, which must be those that the world names. NULL takes any.
  const char *rules;
  // The UDP address to use, as `IP:PORT`. NULL means any.
  const char *listen;
  // The address that others should dial, when a forwarded port makes it differ from `listen`.
  const char *advertise;
  // A host name that leads to this peer's port, for its tickets and in place of `advertise`.
  const char *public_name;
  // A small file on another volume, by which to notice that `data_dir` was rolled back.
  const char *counter_file;
  // Look for the world's peers on the local network. By default a peer does, unless it has a `world_file`.
  MurmurationChoice search_lan;
  // Contacts of peers in the world, with spaces between. A restart needs none.
  const char *join;
  // A member's `checkpoint`, to start from if this peer cannot follow the history. May be NULL.
  const char *trust;
  // The owner's certificate for this peer's key, if the world asks for one.
  const char *certificate;
  // How much log to keep. 0 means 1 GiB.
  uint64_t retention_bytes;
  // How much to carry for players behind NAT. 0 means 20 Mbit/s at a host, and else nothing.
  uint64_t relay_bytes_per_s;
  // The `place` of the last item that your saved game has applied. NULL means the position in `after`.
  const char *place;
  // The last position that your saved game has applied, if it saved no `place`. 0 is the very beginning.
  uint64_t after;
  // The `history` of the item that had that position, if `has_history` is set.
  uint64_t history;
  // The `checksum` of that item, or 0. With it the stream ends as given up if the peer has other events
  // up to there, as after a restored backup.
  uint32_t checksum;
  // Whether your saved game knows its history. With neither that nor a checksum, a position that a
  // recovery has made ambiguous is refused.
  bool has_history;
  // Whether this is the world's first peer.
  bool found;
  // Take `data_dir` for the latest there is, although it is a copy. Set it for one start, after
  // a move. If a newer copy has run, events that it accepted can be lost.
  bool trust_folder;
  // Publish and deliver, but never sit on the council: for a weak line or machine.
  bool follow_only;
  // Never ask the home router to forward a port.
  bool no_port_mapping;
} MurmurationOptions;

// The terms of one commit and reveal. Every copy of the game must derive the same from its state.
typedef struct {
  // Tells it from others with the same terms.
  const char *name;
  // The position that opened it. Only what follows counts.
  uint64_t after;
  // A commitment counts if its world time is before this.
  uint64_t commit_by_ms;
  // A key counts if its world time is before this. The result comes at this time.
  uint64_t reveal_by_ms;
  // The public keys of those who may take part, 32 bytes each.
  const uint8_t *players;
  // How many there are. With 0, any member may.
  size_t player_count;
} MurmurationShowdown;

// Something that happened. Numbers that its kind does not name are zero.
typedef struct {
  // What it is.
  MurmurationKind kind;
  // Why a call was refused.
  MurmurationErrorCode error;
  // When a refused call has a fair chance. 0 means that waiting will not help.
  uint32_t retry_after_ms;
  // The peer's new state.
  MurmurationState state;
  // The cause of that state.
  MurmurationCause cause;
  // A position in the stream, counted from 1. It is the same at every peer.
  uint64_t position;
  // For an event, a join, a leave, a lost gap, a time, a snapshot or an accepted event, the opaque text that tells its
  // position from any other of that number. Save it with your state, and start with it as `place`.
  char place[64];
  // A part of that place.
  uint64_t history;
  // A part of that place.
  uint32_t checksum;
  // How many events a gap stands for.
  uint64_t count;
  // What you passed to the call that this answers.
  uint64_t tag;
  // World time: the length of the rounds so far.
  uint64_t time_ms;
  // Logical time, not the time of day.
  uint64_t timestamp;
  // The public key of the peer that published the event, or of the player that the item is about.
  uint8_t broadcaster[32];
  // `length` bytes with no NUL after them, valid until this peer's next poll.
  const uint8_t *data;
  // How many bytes `data` has.
  size_t length;
  // An event's topic, which is empty if it has none.
  char topic[72];
} MurmurationItem;

// A peer's account of itself.
typedef struct {
  // What it is doing.
  MurmurationState state;
  // Why.
  MurmurationCause cause;
  // From where others can dial it.
  MurmurationReach reach;
  // Its directory is a copy, and the world has not gone on with it yet.
  bool is_copy;
  // How many members it knows of, itself included.
  uint64_t members;
  // The last position that it delivered.
  uint64_t position;
  // The place of that position.
  char place[64];
  // The world's time, as far as it has delivered. Show it, but keep it out of the game's rules.
  uint64_t time_ms;
  // Its public key.
  uint8_t id[32];
  // What other peers put in `join`.
  char contact[256];
  // What other peers may put in `trust`. Empty until it has one.
  char checkpoint[256];
  // The rules that the world names, which may be empty.
  char rules[256];
  // Why it is in this state, for people. While it is holding, this names who is needed.
  char reason[1024];
  // `reach`, and what to do about it, for people.
  char reach_reason[256];
} MurmurationStatus;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// What went wrong in this thread's last failed call, and what to do about it. It is never NULL,
// and is valid until this thread's next call.
const char *murmuration_error(void);

// The same as a code. After `MURMURATION_CODE_STOPPED`, it says what stopped the peer.
MurmurationErrorCode murmuration_error_code(void);

// Writes the file of a new world to `path`, and its owner's key beside it. It never overwrites.
MurmurationCode murmuration_world_new(const char *path);

// The same, with settings.
MurmurationCode murmuration_world_new_with(const char *path,
                                           const MurmurationWorldSettings *settings);

// Drops from the `data_dir` of a stopped peer all that the owner's recovery gave up, so that it can
// join again. It returns `MURMURATION_CODE_EMPTY`, and changes nothing, if there is no such thing.
MurmurationCode murmuration_repair(const char *data_dir);

// Starts a peer, and sets `*peer` to it, or to NULL on failure. It returns once the log is
// recovered; the peer then joins by itself.
MurmurationCode murmuration_start(const MurmurationOptions *options, MurmurationPeer **peer);

// Publishes `length` bytes. The outcome comes later, as an item with your `tag`. With an
// `idempotency_key`, which may be NULL, a repeated call delivers the event once.
MurmurationCode murmuration_publish(MurmurationPeer *peer,
                                    const uint8_t *payload,
                                    size_t length,
                                    const char *idempotency_key,
                                    uint64_t tag);

// The same, for the first call with a key that has never been used, such as a random one. A peer
// that has just restarted can then refuse the event, where it would have answered "unknown".
MurmurationCode murmuration_publish_with_new_key(MurmurationPeer *peer,
                                                 const uint8_t *payload,
                                                 size_t length,
                                                 const char *idempotency_key,
                                                 uint64_t tag);

// Either of those, for an event in a `topic`, which has 1 to 64 bytes or is NULL.
MurmurationCode murmuration_publish_in(MurmurationPeer *peer,
                                       const char *topic,
                                       const uint8_t *payload,
                                       size_t length,
                                       const char *idempotency_key,
                                       bool is_key_new,
                                       uint64_t tag);

// Says that the next call with this key is a retry, and that the first came `after` that position. If the peer has
// forgotten that far back, the retry ends as `UNKNOWN` and makes no second event. Call it for a retry after a restart.
MurmurationCode murmuration_recall_key(MurmurationPeer *peer,
                                       const char *idempotency_key,
                                       uint64_t after);

// Asks what became of an idempotency key, and publishes nothing. `after` is a position that was
// delivered before the key was first used, or 0. The answer comes later, as an item with your `tag`:
// `ACCEPTED`, `PENDING`, `NEVER`, or `UNKNOWN` if the peer has forgotten that far back or has stopped.
MurmurationCode murmuration_look_up(MurmurationPeer *peer,
                                    const char *idempotency_key,
                                    uint64_t after,
                                    uint64_t tag);

// Stores the game's state as it is after the event at `position`, for restarts and for newcomers.
// Every copy of the game must do so at the same positions, with the same bytes. The state must be made
// from this peer's stream, whose history it is taken to be in. The outcome comes later, as an item with
// your `tag`.
MurmurationCode murmuration_put_snapshot(MurmurationPeer *peer,
                                         uint64_t position,
                                         const uint8_t *state,
                                         size_t length,
                                         uint64_t tag);

// Asks for a snapshot at or after `at_least`: this peer's newest, or else one whose hash the
// world has sealed. No event is polled until the answer has been, which is `SNAPSHOT` or
// `NO_SNAPSHOT`, or else an error of the poll. `SNAPSHOT` cancels all wake-ups and showdowns: ask
// again for those of its state.
MurmurationCode murmuration_load_snapshot(MurmurationPeer *peer, uint64_t at_least);

// Has the stream go on past each `LOST_GAP`, for a program that needs no whole history, or only publishes.
MurmurationCode murmuration_allow_gaps(MurmurationPeer *peer);

// Asks for one `TIME` item at a world time, even if nobody publishes. At every peer it comes after all
// that is earlier, and before all that is not.
MurmurationCode murmuration_wake_at(MurmurationPeer *peer,
                                    uint64_t time_ms);

// Follows a showdown, for dice and sealed bids. Every copy of the game calls this when its rules open
// one. Unless `value` is NULL this peer also takes part, with up to 1,000 bytes; for a die, with none.
// It may be called again, as when a player decides to bid. A player's first commitment counts, and any
// call reveals it.
//
// The result comes in the stream just before the `TIME` item for `reveal_by_ms`, as items with your
// `tag`: any `REVEALED` and `WITHHELD`, then `SHOWDOWN_ENDED`; or else `SHOWDOWN_LOST` or `REFUSED`.
// If the peer stops before it has the result, the stream ends there.
// The showdown's own events start with the byte 0xff and "showdown". Skip them.
MurmurationCode murmuration_commit_reveal(MurmurationPeer *peer,
                                          const MurmurationShowdown *showdown,
                                          const uint8_t *value,
                                          size_t length,
                                          uint64_t tag);

// Sets `*count` to how many players are in the world as of `*position`, and writes the public keys of
// the first `capacity` to `ids`, 32 bytes each. That may be ahead of what you have polled, so show this
// list, and let the game's rules go by `JOINED` and `LEFT` alone.
MurmurationCode murmuration_players(MurmurationPeer *peer,
                                    uint8_t *ids,
                                    size_t capacity,
                                    size_t *count,
                                    uint64_t *position);

// Asks who is there, who is needed, and what a recovery would lose. It changes nothing. The answer
// comes in a few seconds, as a `ROLL` item with your `tag`.
MurmurationCode murmuration_call_roll(MurmurationPeer *peer, uint64_t tag);

// Goes on without the members that were missing from the last `ROLL` polled, if the world still
// holds there. It can lose accepted events, so first show the owner that item's `data`. The outcome
// comes later, as an item with your `tag`.
MurmurationCode murmuration_recover(MurmurationPeer *peer,
                                    const char *owner_key_file,
                                    uint64_t tag);

// Fills `*item` with the next thing that happened, or returns `MURMURATION_CODE_EMPTY`.
MurmurationCode murmuration_poll(MurmurationPeer *peer, MurmurationItem *item);

// Hands over its seat in about 2 s, so that the others play on while this machine sleeps. The outcome comes
// later, as an item with your `tag`. Whatever that is, the peer takes no event until `murmuration_resume`.
MurmurationCode murmuration_suspend(MurmurationPeer *peer,
                                    uint64_t tag);

// Has a suspended peer catch up and join again.
MurmurationCode murmuration_resume(MurmurationPeer *peer);

// Sets `*ticket` to a string with which a friend can join. Share it as you would a password. It is valid
// until this thread asks for another. The status says from where it can be used, in `reach`.
MurmurationCode murmuration_ticket(MurmurationPeer *peer,
                                   const char **ticket);

// Fills `*status` with what the peer is doing.
MurmurationCode murmuration_status(MurmurationPeer *peer, MurmurationStatus *status);

// Gives a running peer other contacts, with spaces between, or a checkpoint to trust. Either may be
// NULL, which keeps what the peer has.
MurmurationCode murmuration_set_roots(MurmurationPeer *peer, const char *join, const char *trust);

// Leaves the world gracefully, in about 2 s among friends and up to 10 s elsewhere. Call `murmuration_free` afterwards.
MurmurationCode murmuration_leave(MurmurationPeer *peer);

// Stops the peer at once, as a crash would, and returns when its port and directory are free. Another
// thread may use this to cut `murmuration_leave` short. Call `murmuration_free` afterwards.
MurmurationCode murmuration_stop(MurmurationPeer *peer);

// A call of the game layer, which plays the world's module of rules. The request and `*answer` are JSON, and that is
// valid until this thread's next call. `examples/market.c` is a whole game, and `crates/game/src/shell` has every call.
//
// - The verb `open` begins a session, given `{}` or a `topic` and a cursor to resume `after`. `close` ends it.
// - `call` takes `"update"` once a frame, which gives the news. It also takes `{"play": ["claim", 7]}`,
//   `{"get": {"path": ["land", 7], "predicted": true}}`, `rows`, `count`, `commit`, `activate` and `"hash"`.
// - `script` plays some steps on a module with no network, and needs no `peer`.
MurmurationCode murmuration_game(MurmurationPeer *peer,
                                 const char *verb,
                                 const char *request,
                                 const char **answer);

// Stops the peer, if it has not left, as a crash would. Its port and directory are then free.
// `peer` may be NULL.
void murmuration_free(MurmurationPeer *peer);

// Sets `*id` to the public key of the peer in `data_dir`, in hex, and makes one if there is none. The owner
// needs it to certify that peer. It is valid until this thread asks for another string.
MurmurationCode murmuration_peer_id(const char *data_dir,
                                    const char **id);

// Sets `*certificate` to one that lets the key `player` in for 1 to 400 `days`, and lifts any ban. It names the
// player's `account`, unless that is NULL. The string is valid until this thread asks for another.
MurmurationCode murmuration_certify(const char *world_file,
                                    const char *owner_key_file,
                                    const char *player,
                                    uint32_t days,
                                    const char *account,
                                    const char **certificate);

// Bans the key `player`, which is in hex, and voids its certificates. The outcome comes later, as an item with your `tag`.
MurmurationCode murmuration_ban(MurmurationPeer *peer,
                                const char *owner_key_file,
                                const char *player,
                                uint64_t tag);

// Sets `*json` to an object with the settings that the owner can change. It is valid until this thread asks for
// another string.
MurmurationCode murmuration_settings(MurmurationPeer *peer,
                                     const char **json);

// Changes the settings that `json` names, as in `{"seats": 1024}`. The outcome comes later, as an item with your `tag`.
MurmurationCode murmuration_change_settings(MurmurationPeer *peer,
                                            const char *owner_key_file,
                                            const char *json,
                                            uint64_t tag);

// Names the only peers that may vote, by their keys with spaces between. The outcome comes later, as an item with your `tag`.
MurmurationCode murmuration_name_voters(MurmurationPeer *peer,
                                        const char *owner_key_file,
                                        const char *voters,
                                        uint64_t tag);

// Serves the HTTP API, the metrics and the status page until the peer stops, at an `address` or a port on loopback. NULL
// picks a free one there. Sets `*page_url`, which holds the token, and is valid until this thread asks for another string.
MurmurationCode murmuration_serve_api(MurmurationPeer *peer,
                                      const char *address,
                                      const char **page_url);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* MURMURATION_H */
