// Two players claim one plot of a market, and both see the same owner. The rules are `market-rules.ts` of the
// package for Node.js. Build them into $MODULES/market-rules.wasm, and run this in an empty directory.

#define _POSIX_C_SOURCE 199309L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "murmuration.h"

static void check(MurmurationCode code) {
  if (code >= 0) return;
  fprintf(stderr, "%s\n", murmuration_error());
  exit(1);
}

// Requests and answers are JSON. A real game reads them with a JSON library.
static const char *ask(MurmurationPeer *peer, const char *verb, const char *request) {
  const char *answer;
  check(murmuration_game(peer, verb, request, &answer));
  return answer;
}

// Updates once a frame, until the news has these words.
static void await_news(MurmurationPeer *peer, const char *words) {
  while (!strstr(ask(peer, "call", "\"update\""), words)) nanosleep(&(struct timespec){.tv_nsec = 16000000}, NULL);
}

int main(void) {
  char module[4096], owners[2][128];
  snprintf(module, sizeof module, "%s/market-rules.wasm", getenv("MODULES") ? getenv("MODULES") : ".");
  MurmurationWorldSettings world = {.game = module, .presence = true};
  MurmurationOptions host = {.host = &world, .data_dir = "ann", .listen = "127.0.0.1:0"};
  MurmurationOptions guest = {.data_dir = "bob", .listen = "127.0.0.1:0"};
  MurmurationPeer *peers[2];
  check(murmuration_start(&host, &peers[0]));
  check(murmuration_ticket(peers[0], &guest.ticket));
  check(murmuration_start(&guest, &peers[1]));

  for (int it = 0; it < 2; it++) {
    ask(peers[it], "open", "{}");
    ask(peers[it], "call", "{\"play\": [\"claim\", 7]}");
  }
  for (int it = 0; it < 2; it++) {
    await_news(peers[it], "\"settled\"");
    snprintf(owners[it], sizeof owners[it], "%s", ask(peers[it], "call", "{\"get\": {\"path\": [\"land\", 7]}}"));
  }
  printf("Ann sees %s.\nBob sees %s.\n", owners[0], owners[1]);

  check(murmuration_leave(peers[1]));
  murmuration_free(peers[1]);
  murmuration_free(peers[0]);
  return strcmp(owners[0], owners[1]) != 0 || !strstr(owners[0], "value");
}
