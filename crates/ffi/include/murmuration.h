// Murmuration for C: one peer inside your game, on threads of its own.
//
// Start a peer, publish whenever you like, and call murmuration_poll every frame until it returns
// MURMURATION_CODE_EMPTY. Nothing calls back, and only start, leave and free block.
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

// How a call went. After a negative one, `murmuration_error` says more.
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
  // A file, the data directory or the port cannot be used.
  MURMURATION_CODE_FAILED = -2,
  // The peer has stopped. Free it.
  MURMURATION_CODE_STOPPED = -3,
  // The library has a bug. Free the peer.
  MURMURATION_CODE_BUG = -4,
  // The owner's recovery gave up the events after the item's `position`, so your game's state is not
  // the world's. Free the peer, call `murmuration_repair`, go back to a state from no later than that
  // position, and start again.
  MURMURATION_CODE_GIVEN_UP = -5,
  // The world names other rules than the options do.
  MURMURATION_CODE_OTHER_RULES = -6,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MurmurationCode MurmurationCode;
#else
typedef int32_t MurmurationCode;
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
  // This stream lacks the `count` events up to `position`. Call `murmuration_load_snapshot`.
  MURMURATION_KIND_LOST_GAP,
  // The event that you published with `tag` has its place, at `position`.
  MURMURATION_KIND_ACCEPTED,
  // The call with `tag` had no effect, and never will. `data` is a sentence that says why.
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

// A running peer.
typedef struct MurmurationPeer MurmurationPeer;

// A new world's settings. Zero it, then set what you need.
typedef struct {
  // The game and the version of its rules, in at most 128 bytes. NULL names none.
  const char *rules;
  // The length of a round. 0 means 100, which suits the internet.
  uint32_t round_ms;
  // Put joins and leaves in the stream, each at a position of its own.
  bool presence;
} MurmurationWorldSettings;

// How to start a peer. Zero it, then set what you need.
typedef struct {
  // The path of the world's file.
  const char *world_file;
  // This peer's own directory, for its key and its log.
  const char *data_dir;
  // The rules that this game plays by, which must be those that the world names. NULL takes any.
  const char *rules;
  // The UDP address to use, as `IP:PORT`. NULL means any.
  const char *listen;
  // Contacts of peers in the world, with spaces between. A restart needs none.
  const char *join;
  // A member's `checkpoint`, to start from if this peer cannot follow the history. May be NULL.
  const char *trust;
  // The owner's certificate for this peer's key, if the world asks for one.
  const char *certificate;
  // How much log to keep. 0 means 1 GiB.
  uint64_t retention_bytes;
  // How much to carry for players behind NAT. 0 means nothing.
  uint64_t relay_bytes_per_s;
  // The last position that your saved game has applied. 0 is the very beginning.
  uint64_t after;
  // The `history` of the item that had that position, if `has_history` is set.
  uint64_t history;
  // Whether your saved game knows its history. If not, a data directory that is new, restored or
  // repaired refuses any position that a recovery has made ambiguous.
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
  // A place in the stream, counted from 1. It is the same at every peer.
  uint64_t position;
  // For an event or a lost gap, the history of that place. Save it with the position.
  uint64_t history;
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
} MurmurationItem;

// A peer's account of itself.
typedef struct {
  // What it is doing.
  MurmurationState state;
  // Its directory is a copy, and the world has not gone on with it yet.
  bool is_copy;
  // How many members it knows of, itself included.
  uint64_t members;
  // The last position that it delivered.
  uint64_t position;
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
} MurmurationStatus;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// What went wrong in this thread's last failed call, and what to do about it. It is never NULL,
// and is valid until this thread's next call.
const char *murmuration_error(void);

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

// Asks what became of an idempotency key, and publishes nothing. `after` is a position that was
// delivered before the key was first used, or 0. The answer comes later, as an item with your `tag`:
// `ACCEPTED`, `PENDING`, `NEVER`, or `UNKNOWN` if the peer has forgotten that far back or has stopped.
MurmurationCode murmuration_look_up(MurmurationPeer *peer,
                                    const char *idempotency_key,
                                    uint64_t after,
                                    uint64_t tag);

// Stores the game's state as it is after the event at `position`, for restarts and for newcomers.
// Every copy of the game must do so at the same positions, with the same bytes. The outcome comes
// later, as an item with your `tag`.
MurmurationCode murmuration_put_snapshot(MurmurationPeer *peer,
                                         uint64_t position,
                                         const uint8_t *state,
                                         size_t length,
                                         uint64_t tag);

// Asks for a snapshot at or after `at_least`: this peer's newest, or else one whose hash the
// world has sealed. No event is polled until the answer has been, which is `SNAPSHOT` or
// `NO_SNAPSHOT`. `SNAPSHOT` cancels all wake-ups and showdowns: ask again for those of its state.
MurmurationCode murmuration_load_snapshot(MurmurationPeer *peer, uint64_t at_least);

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

// Fills `*status` with what the peer is doing.
MurmurationCode murmuration_status(MurmurationPeer *peer, MurmurationStatus *status);

// Gives a running peer other contacts, with spaces between, or a checkpoint to trust. Either may be
// NULL, which keeps what the peer has.
MurmurationCode murmuration_set_roots(MurmurationPeer *peer, const char *join, const char *trust);

// Leaves the world gracefully, which takes up to 10 s. Call `murmuration_free` afterwards.
MurmurationCode murmuration_leave(MurmurationPeer *peer);

// Stops the peer, if it has not left, as a crash would. Its port and directory are then free.
// `peer` may be NULL.
void murmuration_free(MurmurationPeer *peer);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* MURMURATION_H */
