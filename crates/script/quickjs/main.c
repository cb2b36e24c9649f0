// QuickJS as a module of rules. `init` runs the game's files, and `rule` calls the function that the prelude has given to `serve`.
//
// It includes QuickJS's own source, to read its call frames and its strings. `build` adds the calls of these hooks to that.

#include "quickjs.h"

static void note_throw(JSValueConst value);
static void note_syntax_error(const char *file, int line, int column);
static JSValue get_computed(JSValueConst object, JSValue key);
static int has_computed(JSValueConst object, JSAtom key);

#include "quickjs.c"

#include "host.h"

#include "decode.h"
#include "encode.h"
#include "entries.h"
#include "sources.h"

// A usual rule needs no more memory, and makes too little garbage to be worth a search for cycles.
enum { SPARE_BYTES = 1 << 20, SCRATCH_BYTES = 1 << 16, GARBAGE_BYTES = 8 << 20 };

static JSValue play = JS_UNDEFINED;

// A player may send "constructor" for a key, so `object[key]` and `key in object` find only what a plain object has itself.
// `object.toString()` works as ever.
static int has_computed(JSValueConst object, JSAtom key) {
    return is_plain(object) ? JS_GetOwnProperty(js, NULL, object, key) : JS_HasProperty(js, object, key);
}

static JSValue get_computed(JSValueConst object, JSValue key) {
    if (!is_plain(object)) return JS_GetPropertyValue(js, object, key);
    JSAtom atom = JS_ValueToAtom(js, key);
    JS_FreeValue(js, key);
    int has = atom ? has_computed(object, atom) : -1;
    JSValue value = has < 0 ? JS_EXCEPTION : has ? JS_GetProperty(js, object, atom) : JS_UNDEFINED;
    JS_FreeAtom(js, atom);
    return value;
}

// `src/prelude.ts` declares and describes these.
#define NATIVE(name) static JSValue native_##name(JSContext *js, JSValueConst self, int count, JSValueConst *arguments)

NATIVE(serve) {
    play = js_dup(arguments[0]);
    declared_tables = js_dup(arguments[1]);
    return JS_UNDEFINED;
}

NATIVE(open) { return js_dup(new_entries(arguments[0], JS_ATOM_NULL)->object); }

NATIVE(save) { return save(entries_of(arguments[0])) ? JS_UNDEFINED : JS_EXCEPTION; }

NATIVE(encode) {
    Encoder encoder = {.holder = JS_ToCString(js, arguments[1]), .max_depth = MAX_DEPTH};
    encoder.is_news = !strcmp(encoder.holder, "news");
    int start = scratch.length;
    JSValue text = encode(&encoder, arguments[0]) ? JS_NewStringLen(js, scratch.bytes + start, scratch.length - start) : JS_EXCEPTION;
    scratch.length = start;
    return text;
}

NATIVE(say) {
    size_t length;
    const char *text = JS_ToCStringLen(js, &length, arguments[1]);
    if (!text) return JS_EXCEPTION;
    host_say(JS_VALUE_GET_INT(arguments[0]), text, length);
    JS_FreeCString(js, text);
    return JS_UNDEFINED;
}

NATIVE(thrownFrom) { return JS_NewString(js, describe(thrown_from)); }

NATIVE(placeOf) { return JS_NewString(js, describe_function(arguments[0])); }

// The promises that were rejected while nothing listened to them.
static struct {
    JSValue promise;
    Place place;
} *rejections;
static int rejection_count;

static void note_rejection(JSContext *js, JSValueConst promise, JSValueConst reason, bool is_handled, void *unused) {
    if (is_handled) return;
    rejections = realloc(rejections, ++rejection_count * sizeof *rejections);
    rejections[rejection_count - 1].promise = js_dup(promise);
    rejections[rejection_count - 1].place = reason == thrown ? thrown_from : current_place();
}

NATIVE(throwUnheard) {
    for (int at = 0; at < rejection_count; at++) {
        JSPromiseData *it = JS_GetOpaque(rejections[at].promise, JS_CLASS_PROMISE);
        if (it->is_handled) continue;
        JS_Throw(js, js_dup(it->promise_result));
        thrown_from = rejections[at].place;
        return JS_EXCEPTION;
    }
    rejection_count = 0;
    return JS_UNDEFINED;
}

NATIVE(hasJobs) { return js_bool(JS_IsJobPending(js->rt)); }

NATIVE(hasInherited) { return js_bool(host_inherited(0, NULL, 0) >= 0); }

static const JSCFunctionListEntry natives[] = {
    JS_CFUNC_DEF("serve", 2, native_serve),     JS_CFUNC_DEF("open", 1, native_open),
    JS_CFUNC_DEF("save", 1, native_save),       JS_CFUNC_DEF("encode", 2, native_encode),
    JS_CFUNC_DEF("say", 2, native_say),         JS_CFUNC_DEF("thrownFrom", 0, native_thrownFrom),
    JS_CFUNC_DEF("hasJobs", 0, native_hasJobs), JS_CFUNC_DEF("hasInherited", 0, native_hasInherited),
    JS_CFUNC_DEF("placeOf", 1, native_placeOf), JS_CFUNC_DEF("throwUnheard", 0, native_throwUnheard),
};

static void fail(JSValue error) {
    const char *place = describe(thrown_from);
    const char *words = JS_ToCString(js, js_string_toWellFormed(js, error, 0, NULL));
    scratch.length = 0;
    append_text(words ? words : "it threw something that has no text");
    if (*place) append_byte(' '), append_text(place);
    host_say(SAY_FAILED, scratch.bytes, scratch.length);
}

static void make_context(void) {
    JSRuntime *runtime = JS_NewRuntime();
    // The host counts the stack.
    JS_SetMaxStackSize(runtime, 0);
    JS_SetHostPromiseRejectionTracker(runtime, note_rejection, NULL);
    JS_SetModuleLoaderFunc(runtime, keep_name, load_source, NULL);
    JS_NewClass(runtime, JS_NewClassID(runtime, &entries_class), &(JSClassDef){"Object", .exotic = &entries_methods});
    js = JS_NewContext(runtime);
    JSValue host = JS_NewObject(js);
    JS_SetPropertyFunctionList(js, host, natives, countof(natives));
    JS_SetPropertyStr(js, js->global_obj, "murmurationHost", host);
}

EXPORT(init) void init(void) {
    make_context();
    reserve(SCRATCH_BYTES);
    read_sources();
    JSValue result = compile(&sources[0]);
    if (!JS_IsException(result)) result = JS_EvalFunction(js, result);
    if (JS_IsException(result)) return fail(JS_GetException(js));
    for (JSContext *unused; JS_ExecutePendingJob(js->rt, &unused);) {}
    if (JS_PromiseState(js, result) == JS_PROMISE_REJECTED) return fail(JS_PromiseResult(js, result));
    if (JS_IsException(native_throwUnheard(js, JS_UNDEFINED, 0, NULL))) return fail(JS_GetException(js));
    if (JS_IsUndefined(play)) return fail(JS_NewString(js, "one of the game's files awaits something that never comes"));
    thrown = JS_UNINITIALIZED;
    thrown_from = (Place){0};
    JS_RunGC(js->rt);
    JS_SetGCThreshold(js->rt, js->rt->malloc_state.malloc_size + GARBAGE_BYTES);
    void *volatile spare = malloc(SPARE_BYTES);
    free(spare);
}

EXPORT(rule) void rule(void) {
    JSValue input = (RECEIVE(host_input(at, room)), decode(reserve(0))), *arguments;
    uint32_t count;
    if (!js_get_fast_array(js, input, &arguments, &count) || JS_IsException(JS_Call(js, play, JS_UNDEFINED, count, arguments))) {
        fail(JS_GetException(js));
    }
}

// The host calls this after a trap.
EXPORT(locate) void locate(void) {
    const char *place = js ? describe(current_place()) : "";
    if (*place) host_say(SAY_FAILED, place, strlen(place));
}
