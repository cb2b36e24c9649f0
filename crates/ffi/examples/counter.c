// A shared total, with the whole snapshot loop. Run it in an empty directory.
// Ann plays and restarts from her snapshot, and Bob joins with her ticket. A real game has one Game.

#define _POSIX_C_SOURCE 199309L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "murmuration.h"

enum { SNAPSHOT_EVERY = 4 };  // the same in every copy; a real game takes one in thousands

typedef struct {
  MurmurationPeer *peer;
  uint8_t total;
  bool is_live;
  uint64_t needed;  // the oldest snapshot that will do
  int pause;        // frames until it is asked for again; nothing is applied meanwhile
} Game;

static MurmurationCode check(MurmurationCode code) {
  if (code >= 0) return code;
  fprintf(stderr, "error %d: %s\n", murmuration_error_code(), murmuration_error());
  exit(1);
}

static Game start(MurmurationOptions options) {
  Game game = {0};
  options.listen = "127.0.0.1:0";  // leave this out to play with other machines
  check(murmuration_start(&options, &game.peer));
  check(murmuration_load_snapshot(game.peer, 0));
  return game;
}

static void frame(Game *game) {
  MurmurationItem item;
  if (game->pause > 0 && --game->pause == 0) murmuration_load_snapshot(game->peer, game->needed);
  while (game->pause == 0 && check(murmuration_poll(game->peer, &item)) == MURMURATION_CODE_OK) {
    switch (item.kind) {
      case MURMURATION_KIND_EVENT:
        game->total += item.length == 3 && !memcmp(item.data, "add", 3);
        if (item.position % SNAPSHOT_EVERY == 0)
          murmuration_put_snapshot(game->peer, item.position, &game->total, 1, 0);
        break;
      case MURMURATION_KIND_LOST_GAP:
      case MURMURATION_KIND_DESYNC:
        murmuration_load_snapshot(game->peer, game->needed = item.position);
        break;
      case MURMURATION_KIND_SNAPSHOT: game->total = item.data[0]; break;
      case MURMURATION_KIND_NO_SNAPSHOT: game->pause = game->needed ? 60 : 0; break;
      case MURMURATION_KIND_STATE: game->is_live = item.state == MURMURATION_STATE_LIVE; break;
      default: break;
    }
  }
  nanosleep(&(struct timespec){.tv_nsec = 16000000}, NULL);
}

static void add_five(Game *game, int expected) {
  while (!game->is_live) frame(game);
  for (int i = 0; i < 5; i++) murmuration_publish(game->peer, (const uint8_t *)"add", 3, NULL, 0);
  while (game->total < expected) frame(game);
}

static void quit(Game *game) {
  check(murmuration_leave(game->peer));
  murmuration_free(game->peer);
}

int main(void) {
  Game ann = start((MurmurationOptions){.data_dir = "ann", .host = &(MurmurationWorldSettings){0}});
  add_five(&ann, 5);
  quit(&ann);

  ann = start((MurmurationOptions){.data_dir = "ann"});
  const char *ticket;
  check(murmuration_ticket(ann.peer, &ticket));
  Game bob = start((MurmurationOptions){.data_dir = "bob", .ticket = ticket});
  add_five(&bob, 10);
  while (ann.total < 10) frame(&ann);
  printf("Ann's total is %d, and Bob's is %d.\n", ann.total, bob.total);
  quit(&bob);
  quit(&ann);
  return ann.total != 10 || bob.total != 10;
}
