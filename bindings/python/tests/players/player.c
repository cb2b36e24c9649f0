// `player TICKET` joins a bank and pays. After the patch, it prints the hash and the total.

#define _POSIX_C_SOURCE 199309L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "murmuration.h"

static MurmurationPeer *peer;

static const char *game(const char *verb, const char *request) {
  const char *answer;
  if (murmuration_game(peer, verb, request, &answer) >= 0) return answer;
  fprintf(stderr, "%s\n", murmuration_error());
  exit(1);
}

int main(int count, char **words) {
  MurmurationOptions options = {.ticket = words[count - 1], .data_dir = "c", .listen = "127.0.0.1:0"};
  if (murmuration_start(&options, &peer) < 0) return 1;
  game("open", "{}");
  game("call", "{\"play\": [\"pay\", 3]}");
  do {
    nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
    game("call", "\"update\"");
  } while (!strstr(game("call", "\"manifest\""), "\"version\":2"));
  printf("%s\n", game("call", "\"hash\""));
  printf("%s\n", game("call", "{\"get\": {\"path\": [\"total\"]}}"));
  murmuration_free(peer);
}
