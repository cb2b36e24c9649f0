// The game's files, as `src/section.rs` packs them, and the line that a rule has reached.

typedef struct {
    // From this line and column of the code on, it comes from `source_line` of the game's file.
    uint32_t line, column, source_line;
} __attribute__((packed)) Mapping;

typedef struct {
    const char *name, *code;
    JSAtom atom;
    const Mapping *mappings;
    uint32_t code_length, mapping_count;
} Source;

static Source *sources;
static int source_count;

static const char *take_part(const char **at, uint32_t *length) {
    const char *part = *at + sizeof *length;
    *length = get_u32((const uint8_t *)*at);
    *at = part + *length + 1;
    return part;
}

static void read_sources(void) {
    int length = host_input(NULL, 0);
    char *section = malloc(length);
    host_input(section, length);
    for (const char *at = section; at < section + length;) {
        sources = realloc(sources, ++source_count * sizeof *sources);
        Source *it = &sources[source_count - 1];
        uint32_t size;
        it->name = take_part(&at, &size);
        it->atom = JS_NewAtom(js, it->name);
        it->code = take_part(&at, &it->code_length);
        it->mappings = (const Mapping *)take_part(&at, &size);
        it->mapping_count = size / sizeof(Mapping);
    }
}

static JSValue compile(const Source *it) {
    return JS_Eval(js, it->code, it->code_length, it->name, JS_EVAL_TYPE_MODULE | JS_EVAL_FLAG_COMPILE_ONLY);
}

// The builder has replaced each import's path by the file's name.
static char *keep_name(JSContext *js, const char *importer, const char *name, void *unused) { return js_strdup(js, name); }

static JSModuleDef *load_source(JSContext *js, const char *name, void *unused) {
    for (int it = 0; it < source_count; it++) {
        if (strcmp(sources[it].name, name)) continue;
        JSValue module = compile(&sources[it]);
        return JS_IsException(module) ? NULL : JS_VALUE_GET_PTR(module);
    }
    JS_ThrowReferenceError(js, "%s is not among the game's files", name);
    return NULL;
}

typedef struct {
    const Source *source;
    // An offset of a function's bytecode, or else a line and a column of the code.
    JSFunctionBytecode *function;
    uint32_t offset;
    int line, column;
} Place;

// The innermost call in one of the game's own files, which are those with mappings.
static Place current_place(void) {
    for (JSStackFrame *frame = js->rt->current_stack_frame; frame; frame = frame->prev_frame) {
        JSFunctionBytecode *function = JS_GetFunctionBytecode(frame->cur_func);
        for (const Source *it = sources; function && it < sources + source_count; it++) {
            if (it->atom != function->filename || !it->mapping_count) continue;
            uint32_t offset = frame->cur_pc - function->byte_code_buf - 1;
            return (Place){it, function, offset < function->byte_code_len ? offset : 0};
        }
    }
    return (Place){0};
}

// Writes "at FILE:LINE", and allocates nothing, since a trap may have interrupted the allocator.
static const char *describe(Place place) {
    static char words[256];
    if (!place.source) return "";
    int column = place.column, line = place.function ? find_line_num(js, place.function, place.offset, &column) : place.line;
    const Mapping *all = place.source->mappings;
    uint32_t low = 0, high = place.source->mapping_count;
    while (high - low > 1) {
        uint32_t middle = (low + high) / 2;
        bool is_later = all[middle].line > line || (all[middle].line == line && all[middle].column > column);
        *(is_later ? &high : &low) = middle;
    }
    snprintf(words, sizeof words, "at %.200s:%u", place.source->name, all[low].source_line);
    return words;
}

// Where a function of the game's begins, or nothing.
static const char *describe_function(JSValueConst value) {
    JSFunctionBytecode *function = JS_GetFunctionBytecode(value);
    for (const Source *it = sources; function && it < sources + source_count; it++) {
        if (it->atom == function->filename && it->mapping_count) return describe((Place){it, .line = function->line_num, .column = INT_MAX});
    }
    return "";
}

// The last value that was thrown, and from where. A `finally` block throws it again, which does not count.
static JSValue thrown = JS_UNINITIALIZED;
static Place thrown_from;

static void note_throw(JSValueConst value) {
    if (!js || JS_IsUninitialized(value) || value == thrown) return;
    JS_FreeValue(js, thrown);
    thrown = js_dup(value);
    thrown_from = current_place();
}

// The builder takes some syntax that QuickJS lacks.
static void note_syntax_error(const char *file, int line, int column) {
    for (const Source *it = sources; it < sources + source_count; it++) {
        if (it->mapping_count && !strcmp(it->name, file)) thrown_from = (Place){it, .line = line, .column = column};
    }
}
