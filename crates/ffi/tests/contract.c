// What the header promises, checked from C. Run it in an empty directory.

#define _POSIX_C_SOURCE 199309L
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "murmuration.h"

static void nap(void) { nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL); }

static MurmurationPeer *start_live(MurmurationOptions options) {
  MurmurationPeer *peer;
  MurmurationStatus status;
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_OK);
  while (!murmuration_status(peer, &status) && status.state != MURMURATION_STATE_LIVE) nap();
  while (!murmuration_status(peer, &status) &&
         (status.cause == MURMURATION_CAUSE_AWAITING_SEAT || status.cause == MURMURATION_CAUSE_DELAYED))
    nap();
  return peer;
}

static MurmurationItem next(MurmurationPeer *peer, MurmurationKind kind) {
  for (MurmurationItem item;; nap()) {
    MurmurationCode code = murmuration_poll(peer, &item);
    assert(code >= 0);
    if (code == MURMURATION_CODE_OK && item.kind == kind) return item;
  }
}

// The receipt of the first event.
static MurmurationItem first;

static void bad_arguments_are_errors(MurmurationOptions options, MurmurationPeer *running) {
  MurmurationPeer *peer = running;
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_FAILED && !peer);
  assert(murmuration_error_code() == MURMURATION_ERROR_CODE_DIRECTORY_IN_USE);
  options.join = "nobody";
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(strstr(murmuration_error(), "join"));
  options.join = NULL, options.place = "the end";
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_BAD_ARGUMENT);
  options.place = "2", options.after = 1;
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_start(NULL, &peer) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_start(&options, NULL) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_world_new("\xff") == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_publish(NULL, NULL, 0, NULL, 0) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_publish(running, NULL, 1, NULL, 0) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_poll(running, NULL) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_status(running, NULL) == MURMURATION_CODE_BAD_ARGUMENT);
  assert(murmuration_leave(NULL) == MURMURATION_CODE_BAD_ARGUMENT);
  murmuration_free(NULL);
}

static void outcomes_carry_their_tags(MurmurationPeer *peer) {
  static const uint8_t huge[20000];
  murmuration_publish(peer, huge, sizeof huge, NULL, 7);
  MurmurationItem item = next(peer, MURMURATION_KIND_REFUSED);
  assert(item.tag == 7 && item.length > 0);
  assert(item.error == MURMURATION_ERROR_CODE_TOO_LARGE && item.retry_after_ms == 0);
  for (uint64_t tag = 8; tag <= 9; tag++) {
    murmuration_publish(peer, (const uint8_t *)"first", 5, "same key", tag);
    first = item = next(peer, MURMURATION_KIND_ACCEPTED);
    assert(item.tag == tag && item.position == 1);
  }
  assert(murmuration_publish_in(peer, "", NULL, 0, NULL, false, 10) == MURMURATION_CODE_BAD_ARGUMENT);
  murmuration_publish_in(peer, "ore", (const uint8_t *)"a\0b", 3, NULL, false, 10);
  assert(next(peer, MURMURATION_KIND_ACCEPTED).position == 2);
}

static void the_stream_follows_on_from_a_snapshot(MurmurationPeer *peer) {
  murmuration_put_snapshot(peer, 99, (const uint8_t *)"future", 6, 11);
  assert(next(peer, MURMURATION_KIND_REFUSED).tag == 11);
  murmuration_put_snapshot(peer, 1, (const uint8_t *)"state", 5, 12);
  assert(next(peer, MURMURATION_KIND_SAVED).tag == 12);

  murmuration_load_snapshot(peer, 1);
  MurmurationItem item = next(peer, MURMURATION_KIND_SNAPSHOT);
  assert(item.position == 1 && item.length == 5 && !memcmp(item.data, "state", 5));
  assert(!strcmp(item.place, first.place));
  murmuration_load_snapshot(peer, 2);
  next(peer, MURMURATION_KIND_NO_SNAPSHOT);
  item = next(peer, MURMURATION_KIND_EVENT);
  assert(item.position == 2 && !strcmp(item.topic, "ore"));
}

static void the_owner_goes_on_without_a_friend(MurmurationPeer *peer) {
  MurmurationStatus status;
  const char *key = "world.toml.owner-key";
  assert(murmuration_recover(peer, key, 20) == MURMURATION_CODE_FAILED);
  murmuration_status(peer, &status);
  murmuration_free(start_live((MurmurationOptions){
      .world_file = "world.toml", .data_dir = "bob", .listen = "127.0.0.1:0", .join = status.contact}));
  while (!murmuration_status(peer, &status) && !strstr(status.reason, "needs 1 of these")) nap();

  murmuration_call_roll(peer, 21);
  MurmurationItem item = next(peer, MURMURATION_KIND_ROLL);
  assert(item.tag == 21 && item.count == 1 && item.position == 2 && item.length > 0);
  assert(murmuration_recover(peer, key, 22) == MURMURATION_CODE_OK);
  assert(next(peer, MURMURATION_KIND_RECOVERED).tag == 22);
  while (!murmuration_status(peer, &status) && status.state != MURMURATION_STATE_LIVE) nap();
  assert(status.members == 1);
}

/* The friend's folder is recovered too, and later, so the history of `peer` is given up. */
static void a_game_whose_history_is_given_up_is_told(MurmurationPeer *peer, MurmurationOptions options) {
  MurmurationStatus status;
  MurmurationItem item;
  MurmurationPeer *bob;
  murmuration_publish(peer, (const uint8_t *)"mine", 4, NULL, 30);
  item = next(peer, MURMURATION_KIND_EVENT);
  assert(!murmuration_status(peer, &status) && !strcmp(status.place, item.place));
  options.after = item.position, options.history = item.history, options.has_history = true;
  assert(murmuration_leave(peer) == MURMURATION_CODE_OK);
  while (murmuration_poll(peer, &item) == MURMURATION_CODE_OK) continue;
  assert(murmuration_poll(peer, &item) == MURMURATION_CODE_STOPPED);
  murmuration_free(peer);
  assert(murmuration_repair("data") == MURMURATION_CODE_EMPTY);

  MurmurationOptions his = {.world_file = "world.toml", .data_dir = "bob", .listen = "127.0.0.1:0"};
  assert(murmuration_start(&his, &bob) == MURMURATION_CODE_OK);
  while (!murmuration_status(bob, &status) && !strstr(status.reason, "needs 1 of these")) nap();
  murmuration_call_roll(bob, 31);
  next(bob, MURMURATION_KIND_ROLL);
  murmuration_recover(bob, "world.toml.owner-key", 32);
  next(bob, MURMURATION_KIND_RECOVERED);
  murmuration_status(bob, &status);
  options.join = status.contact;
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_OK);
  while (murmuration_poll(peer, &item) != MURMURATION_CODE_GIVEN_UP) nap();
  assert(item.position == 2 && strstr(murmuration_error(), "repair"));
  murmuration_free(peer);
  assert(murmuration_repair("data") == MURMURATION_CODE_OK);
  murmuration_free(bob);
}

// The next item, late gaps and changes of state aside.
static MurmurationItem any(MurmurationPeer *peer) {
  for (MurmurationItem item;; nap()) {
    MurmurationCode code = murmuration_poll(peer, &item);
    assert(code >= 0);
    bool is_local = item.kind == MURMURATION_KIND_LATE_GAP || item.kind == MURMURATION_KIND_STATE;
    if (code == MURMURATION_CODE_OK && !is_local) return item;
  }
}

static void a_game_has_rules_players_a_clock_and_sealed_bids(void) {
  MurmurationWorldSettings settings = {.rules = "chess 2", .round_ms = 20, .presence = true};
  MurmurationOptions options = {.world_file = "game.toml", .data_dir = "game", .rules = "chess 1",
                                .listen = "127.0.0.1:0", .found = true};
  MurmurationPeer *peer;
  assert(murmuration_world_new_with(options.world_file, &settings) == MURMURATION_CODE_OK);
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_FAILED);
  assert(murmuration_error_code() == MURMURATION_ERROR_CODE_OTHER_RULES);
  options.rules = "chess 2";
  peer = start_live(options);

  MurmurationItem item = any(peer);
  MurmurationStatus status;
  murmuration_status(peer, &status);
  assert(item.kind == MURMURATION_KIND_JOINED && item.position == 1);
  assert(!memcmp(item.broadcaster, status.id, 32) && !strcmp(status.rules, "chess 2"));
  uint8_t id[32];
  size_t count;
  uint64_t position;
  assert(murmuration_players(peer, id, 1, &count, &position) == MURMURATION_CODE_OK);
  assert(count == 1 && position == 1 && !memcmp(id, status.id, 32));

  MurmurationShowdown terms = {.name = "lot", .after = 1, .players = id, .player_count = 1};
  assert(murmuration_commit_reveal(peer, &terms, NULL, 0, 5) == MURMURATION_CODE_BAD_ARGUMENT);
  terms.commit_by_ms = status.time_ms + 2000, terms.reveal_by_ms = status.time_ms + 4000;
  murmuration_commit_reveal(peer, &terms, (const uint8_t *)"70", 2, 5);
  murmuration_wake_at(peer, terms.commit_by_ms);
  // A snapshot that is not found cancels nothing.
  murmuration_load_snapshot(peer, 0);
  assert(any(peer).kind == MURMURATION_KIND_NO_SNAPSHOT);
  assert(any(peer).kind == MURMURATION_KIND_EVENT);
  item = any(peer);
  assert(item.kind == MURMURATION_KIND_TIME && item.time_ms == terms.commit_by_ms);
  item = any(peer);
  assert(item.kind == MURMURATION_KIND_EVENT && item.time_ms >= terms.commit_by_ms);
  item = any(peer);
  assert(item.kind == MURMURATION_KIND_REVEALED && item.tag == 5);
  assert(item.length == 2 && !memcmp(item.data, "70", 2) && !memcmp(item.broadcaster, id, 32));
  item = any(peer);
  assert(item.kind == MURMURATION_KIND_SHOWDOWN_ENDED && item.length == 32);
  item = any(peer);
  assert(item.kind == MURMURATION_KIND_TIME && item.time_ms == terms.reveal_by_ms);
  murmuration_free(peer);
}

// Polls until an error, and requires that nothing came but states.
static MurmurationCode only_states(MurmurationPeer *peer) {
  for (MurmurationItem item;; nap()) {
    MurmurationCode code = murmuration_poll(peer, &item);
    if (code < 0) return code;
    assert(code == MURMURATION_CODE_EMPTY || item.kind == MURMURATION_KIND_STATE);
  }
}

static MurmurationPeer *start_alone(const char *folder) {
  static const MurmurationWorldSettings settings = {.round_ms = 20};
  return start_live((MurmurationOptions){
      .data_dir = folder, .listen = "127.0.0.1:0", .host = &settings, .no_port_mapping = true,
      .search_lan = MURMURATION_CHOICE_OFF});
}

static void a_showdown_that_a_stop_cuts_short_ends_the_stream(void) {
  MurmurationPeer *peer = start_alone("late");
  MurmurationStatus status;
  murmuration_publish(peer, (const uint8_t *)"roll", 4, NULL, 1);
  MurmurationItem roll = next(peer, MURMURATION_KIND_EVENT);
  next(peer, MURMURATION_KIND_ACCEPTED);
  MurmurationShowdown die = {
      .name = "die", .after = 1, .commit_by_ms = roll.time_ms + 200, .reveal_by_ms = roll.time_ms + 400};
  while (!murmuration_status(peer, &status) && status.time_ms <= die.reveal_by_ms) nap();
  murmuration_publish(peer, (const uint8_t *)"later", 5, NULL, 2);
  while (!murmuration_status(peer, &status) && status.position < 2) nap();
  murmuration_leave(peer);

  murmuration_commit_reveal(peer, &die, NULL, 0, 3);
  MurmurationItem item;
  for (MurmurationCode code; (code = murmuration_poll(peer, &item)) != MURMURATION_CODE_STOPPED; nap())
    assert(code == MURMURATION_CODE_EMPTY || item.kind == MURMURATION_KIND_STATE || item.tag == 2);
  assert(only_states(peer) == MURMURATION_CODE_STOPPED);
  murmuration_free(peer);
}

static void a_load_that_fails_is_reported_although_a_state_waits(void) {
  MurmurationPeer *peer = start_alone("unread");
  murmuration_publish(peer, (const uint8_t *)"one", 3, NULL, 1);
  next(peer, MURMURATION_KIND_EVENT);
  murmuration_put_snapshot(peer, 1, (const uint8_t *)"state", 5, 2);
  next(peer, MURMURATION_KIND_SAVED);
  murmuration_leave(peer);
  murmuration_free(peer);

  peer = start_alone("unread");
  assert(!system("for it in unread/snapshots/*; do rm $it && mkdir $it; done"));
  murmuration_load_snapshot(peer, 0);
  for (int naps = 0; naps < 100; naps++) nap();
  assert(only_states(peer) == MURMURATION_CODE_STOPPED);
  assert(murmuration_error_code() == MURMURATION_ERROR_CODE_DISK);

  murmuration_leave(peer);
  murmuration_load_snapshot(peer, 0);
  for (int polls = 0; polls < 2; polls++) assert(only_states(peer) == MURMURATION_CODE_STOPPED);
  murmuration_free(peer);
}

static void a_host_has_settings_and_a_guest_hears_of_its_states(void) {
  MurmurationWorldSettings settings = {.voters = "host", .round_ms = 20, .epoch_rounds = 64, .has_liars_percent = true};
  MurmurationOptions options = {.data_dir = "host", .listen = "127.0.0.1:0", .advertise = "127.0.0.9:9"};
  MurmurationPeer *host, *guest;
  assert(murmuration_start(&options, &host) == MURMURATION_CODE_FAILED);
  assert(murmuration_error_code() == MURMURATION_ERROR_CODE_NOT_FOUND);
  options.host = &settings;
  host = start_live(options);
  MurmurationStatus status;
  murmuration_status(host, &status);
  assert(strstr(status.contact, "@127.0.0.9:9") && status.reach == MURMURATION_REACH_PUBLIC);
  char text[2000] = {0};
  FILE *file = fopen("host/world.toml", "r");
  assert(fread(text, 1, sizeof text - 1, file) && !fclose(file));
  assert(strstr(text, "voters = "));
  assert(strstr(text, "epoch_rounds = 64") && strstr(text, "liars_percent = 0"));

  MurmurationPeer *other;
  options.host = &(MurmurationWorldSettings){.rollbacks = 2};
  assert(murmuration_start(&options, &other) == MURMURATION_CODE_FAILED);
  assert(murmuration_error_code() == MURMURATION_ERROR_CODE_OTHER_WORLD);

  // Nobody is at the address in this ticket.
  options = (MurmurationOptions){.data_dir = "guest", .listen = "127.0.0.1:0"};
  assert(murmuration_ticket(host, &options.ticket) == MURMURATION_CODE_OK);
  assert(murmuration_start(&options, &guest) == MURMURATION_CODE_OK);
  MurmurationItem item = next(guest, MURMURATION_KIND_STATE);
  assert(item.state == MURMURATION_STATE_JOINING && item.cause == MURMURATION_CAUSE_NO_ANSWER);
  murmuration_publish(guest, NULL, 0, NULL, 1);
  item = next(guest, MURMURATION_KIND_REFUSED);
  assert(item.error == MURMURATION_ERROR_CODE_JOINING && item.retry_after_ms == 1000);
  murmuration_stop(guest);
  assert(next(guest, MURMURATION_KIND_STATE).state == MURMURATION_STATE_STOPPED);
  assert(murmuration_poll(guest, &item) == MURMURATION_CODE_STOPPED);
  assert(murmuration_error_code() == MURMURATION_ERROR_CODE_SHUT_DOWN);
  murmuration_free(guest);
  murmuration_free(host);
}

static MurmurationPeer *outlives_main;

static void a_poll_works_after_main(void) {
  const char *ticket;
  murmuration_publish(outlives_main, (const uint8_t *)"bye", 3, NULL, 1);
  MurmurationItem item = next(outlives_main, MURMURATION_KIND_EVENT);
  assert(item.length == 3 && !memcmp(item.data, "bye", 3));
  murmuration_put_snapshot(outlives_main, item.position, (const uint8_t *)"last", 4, 2);
  assert(next(outlives_main, MURMURATION_KIND_SAVED).tag == 2);
  murmuration_load_snapshot(outlives_main, item.position);
  assert(!memcmp(next(outlives_main, MURMURATION_KIND_SNAPSHOT).data, "last", 4));
  assert(murmuration_ticket(outlives_main, &ticket) == MURMURATION_CODE_OK && *ticket);
  assert(murmuration_leave(outlives_main) == MURMURATION_CODE_OK);
  murmuration_free(outlives_main);
}

int main(void) {
  a_host_has_settings_and_a_guest_hears_of_its_states();
  a_game_has_rules_players_a_clock_and_sealed_bids();
  a_showdown_that_a_stop_cuts_short_ends_the_stream();
  a_load_that_fails_is_reported_although_a_state_waits();
  MurmurationOptions options = {
      .world_file = "world.toml", .data_dir = "data", .listen = "127.0.0.1:0", .found = true};
  assert(murmuration_world_new(options.world_file) == MURMURATION_CODE_OK);
  MurmurationPeer *peer = start_live(options);
  bad_arguments_are_errors(options, peer);
  outcomes_carry_their_tags(peer);
  murmuration_free(peer);

  MurmurationOptions resuming = options;
  resuming.place = first.place;
  peer = start_live(resuming);
  MurmurationItem item = next(peer, MURMURATION_KIND_EVENT);
  assert(item.position == 2 && item.length == 3 && !memcmp(item.data, "a\0b", 3));
  the_stream_follows_on_from_a_snapshot(peer);
  the_owner_goes_on_without_a_friend(peer);
  a_game_whose_history_is_given_up_is_told(peer, options);

  outlives_main = start_alone("exit");
  atexit(a_poll_works_after_main);
}
