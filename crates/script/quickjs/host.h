// The host's calls. `crates/module` describes them.

#define HOST(name) __attribute__((import_module("murmuration"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))

HOST(input) int host_input(void *at, int room);
HOST(get) int host_get(const void *key, int key_length, void *at, int room);
HOST(put) void host_put(const void *key, int key_length, const void *value, int length);
HOST(delete) void host_delete(const void *key, int key_length);
HOST(next) int host_next(const void *key, int key_length, int backwards, void *at, int room);
HOST(fields) int host_fields(void *at, int room);
HOST(inherited) int host_inherited(int offset, void *at, int room);
HOST(say) void host_say(int kind, const void *at, int length);

enum { SAY_FAILED = 3 };

// There is no clock, chance or file, so the seeds of QuickJS's hashes are fixed.
#define WASI(name) __imported_wasi_snapshot_preview1_##name
enum { WASI_BAD_FILE = 8 };
int WASI(clock_time_get)(int id, long long precision, int at) { return *(long long *)at = 0; }
int WASI(random_get)(int at, int length) { return memset((void *)at, 1, length), 0; }
int WASI(fd_write)(int file, int parts, int count, int written) { return WASI_BAD_FILE; }
int WASI(fd_close)(int file) { return WASI_BAD_FILE; }
int WASI(fd_fdstat_get)(int file, int at) { return WASI_BAD_FILE; }
int WASI(fd_seek)(int file, long long offset, int whence, int at) { return WASI_BAD_FILE; }

static JSContext *js;

// A stack of bytes. Its users keep offsets, since it moves as it grows, and set `length` back when they are done.
static struct {
    char *bytes;
    int length, room;
} scratch;

// No allocation is checked: the host traps a rule that has run out of memory.
static char *reserve(int length) {
    if (scratch.room - scratch.length < length) {
        scratch.room = scratch.length + length + scratch.room / 2;
        scratch.bytes = realloc(scratch.bytes, scratch.room);
    }
    return scratch.bytes + scratch.length;
}

static void append(const void *bytes, int length) {
    memcpy(reserve(length), bytes, length);
    scratch.length += length;
}

static void append_byte(char byte) {
    *reserve(1) = byte;
    scratch.length++;
}

static void append_text(const char *text) { append(text, strlen(text)); }

// Makes a call that fills `at` with up to `room` bytes, and gives its length. The bytes are just past the stack's top, before a zero.
#define RECEIVE(call)                                     \
    ({                                                    \
        int length = 0, room;                             \
        char *at;                                         \
        do {                                              \
            at = reserve(length + 1);                     \
            room = scratch.room - scratch.length - 1;     \
        } while ((length = (call)) > room);               \
        if (length >= 0) at[length] = 0;                  \
        length;                                           \
    })
