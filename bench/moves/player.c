// A player of `run.py`: `player TICKET FOLDER LISTEN ADVERTISE`. It updates once a millisecond.

#define _POSIX_C_SOURCE 199309L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "murmuration.h"

static MurmurationPeer *peer;

static void check(MurmurationCode code) {
  if (code >= 0) return;
  fprintf(stderr, "%s\n", murmuration_error());
  exit(1);
}

static const char *ask(const char *verb, const char *request) {
  const char *answer;
  check(murmuration_game(peer, verb, request, &answer));
  return answer;
}

static void await_update(const char *words) {
  while (!strstr(ask("call", "\"update\""), words)) nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
}

static double now_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int count, char **words) {
  if (count != 5) return 2;
  MurmurationOptions options = {.ticket = words[1], .data_dir = words[2], .listen = words[3], .advertise = words[4]};
  check(murmuration_start(&options, &peer));
  ask("open", "{}");
  await_update("\"is_ready\":true");
  setvbuf(stdout, NULL, _IOLBF, 0);
  puts("ready");
  while (getchar() != EOF) {
    double start = now_ms();
    ask("call", "{\"play\": [\"buy\", 7, false]}");
    await_update("\"settled\"");
    printf("%f\n", now_ms() - start);
  }
}
