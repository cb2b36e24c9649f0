// A client that hangs up does not end a program which leaves SIGPIPE as it is. Run it in an empty directory.

#define _POSIX_C_SOURCE 200809L
#include <arpa/inet.h>
#include <assert.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "murmuration.h"

#define HEALTH "GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"

static int ask(unsigned port, const char *requests) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  int client = socket(AF_INET, SOCK_STREAM, 0);
  assert(!connect(client, (struct sockaddr *)&address, sizeof address));
  send(client, requests, strlen(requests), MSG_NOSIGNAL);
  return client;
}

int main(void) {
  signal(SIGPIPE, SIG_DFL);
  MurmurationOptions options = {.data_dir = "host", .listen = "127.0.0.1:0", .host = &(MurmurationWorldSettings){0},
                                .no_port_mapping = true, .search_lan = MURMURATION_CHOICE_OFF};
  MurmurationPeer *peer;
  const char *url;
  unsigned port;
  assert(murmuration_start(&options, &peer) == MURMURATION_CODE_OK);
  assert(murmuration_serve_api(peer, NULL, &url) == MURMURATION_CODE_OK);
  assert(sscanf(url, "http://127.0.0.1:%u", &port) == 1);
  for (int round = 0; round < 200; round++) {
    close(ask(port, HEALTH HEALTH HEALTH));
    char answer[4];
    int patient = ask(port, HEALTH);
    assert(recv(patient, answer, sizeof answer, MSG_WAITALL) == sizeof answer && !memcmp(answer, "HTTP", sizeof answer));
    close(patient);
  }
  murmuration_free(peer);
}
