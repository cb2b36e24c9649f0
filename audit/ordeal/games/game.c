// A game that does what its input says and prints what it is told. ../packages.py has the words.

#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "murmuration.h"

static MurmurationPeer *peer;
static _Atomic bool is_leaving;

static void must(MurmurationCode code) {
    if (code == MURMURATION_CODE_OK) return;
    fprintf(stderr, "%s\n", murmuration_error());
    _exit(2);
}

static void hex(const uint8_t *bytes, size_t length) {
    putchar(' ');
    while (length--) printf("%02x", *bytes++);
}

static void place(const char *kind, MurmurationItem *it) {
    printf("%s %" PRIu64 " %" PRIu64 " %" PRIu32 " %" PRIu64, kind, it->position, it->history, it->checksum, it->time_ms);
    hex(it->broadcaster, 32);
}

static void answer(const char *fate, MurmurationItem *it) { printf("%" PRIu64 " %s", it->tag, fate); }

static void *obey(void *unused) {
    static char line[40000];
    static uint8_t payload[20000];
    while (fgets(line, sizeof line, stdin) && strcmp(line, "leave\n")) {
        char *rest, *verb = strtok_r(line, " \n", &rest);
        uint64_t ref = strtoull(strtok_r(NULL, " \n", &rest), NULL, 10);
        char *key = strtok_r(NULL, " \n", &rest), *text = strtok_r(NULL, " \n", &rest);
        size_t length = 0;
        for (; text && *text; text += 2) payload[length++] = strtol((char[]){text[0], text[1], 0}, NULL, 16);
        if (strcmp(verb, "publish")) must(murmuration_look_up(peer, key, 0, ref));
        else must(murmuration_publish(peer, payload, length, strcmp(key, "-") ? key : NULL, ref));
    }
    is_leaving = true;
    must(murmuration_leave(peer));
    return unused;
}

int main(int count, char **words) {
    if (count != 8) return 2;
    MurmurationOptions options = {
        .world_file = words[1], .data_dir = words[2], .listen = words[3], .join = words[4], .no_port_mapping = true,
        .after = strtoull(words[5], NULL, 10), .history = strtoull(words[6], NULL, 10), .has_history = true,
        .checksum = strtoul(words[7], NULL, 10),
    };
    must(murmuration_start(&options, &peer));
    must(murmuration_allow_gaps(peer));
    pthread_t input;
    pthread_create(&input, NULL, obey, NULL);
    for (MurmurationItem it;;) {
        MurmurationCode code = murmuration_poll(peer, &it);
        if (code == MURMURATION_CODE_EMPTY) {
            usleep(16000);
            continue;
        }
        if (code == MURMURATION_CODE_GIVEN_UP) printf("given_up %" PRIu64 "\n", it.position), fflush(stdout);
        if (code == MURMURATION_CODE_GIVEN_UP || (code == MURMURATION_CODE_STOPPED && is_leaving)) break;
        must(code);
        switch (it.kind) {
        case MURMURATION_KIND_EVENT: place("event", &it), hex(it.data, it.length); break;
        case MURMURATION_KIND_JOINED: place("joined", &it); break;
        case MURMURATION_KIND_LEFT: place("left", &it); break;
        case MURMURATION_KIND_ACCEPTED: answer("delivered", &it), printf(" %" PRIu64, it.position); break;
        case MURMURATION_KIND_REFUSED: answer("refused", &it); break;
        case MURMURATION_KIND_UNKNOWN: answer("unknown", &it); break;
        case MURMURATION_KIND_PENDING: answer("pending", &it); break;
        case MURMURATION_KIND_NEVER: answer("never", &it); break;
        default: continue;
        }
        putchar('\n');
        fflush(stdout);
    }
    pthread_join(input, NULL);
    murmuration_free(peer);
}
