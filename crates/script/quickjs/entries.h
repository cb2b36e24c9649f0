// The state and its tables, as objects whose properties are the host's entries.
//
// An entry is read when a rule first touches it. When the rule ends, each of those is encoded again, and written if it differs.
// Nothing is freed, since the host resets the memory before the next rule.

typedef struct Entries Entries;

typedef struct {
    JSAtom key;
    // What the host has, unless `length` is -1.
    char *stored;
    int length;
    // It is uninitialized until it is parsed, and undefined if there is none.
    JSValue value;
    // The rows, if the host has a table here.
    Entries *rows;
} Entry;

struct Entries {
    JSValue object;
    // The table's field, or none for the state itself.
    JSAtom table;
    Entry *touched;
    int count, room;
    // A hash table of twice `room` slots, each one more than an index of `touched`.
    int *slots;
};

// The fields that the game declares as tables, as an object's keys.
static JSValue declared_tables;

static Entries *new_entries(JSValueConst prototype, JSAtom table) {
    Entries *it = calloc(1, sizeof *it);
    it->object = JS_NewObjectProtoClass(js, prototype, entries_class);
    it->table = table;
    JS_SetOpaque(it->object, it);
    return it;
}

static Entries *entries_of(JSValueConst object) { return JS_VALUE_GET_OBJ(object)->u.opaque; }

// Appends a name as UTF-8. It gives false if the name has half of a surrogate pair.
static bool append_name(JSAtom name) {
    if (__JS_AtomIsTaggedInt(name)) return scratch.length += u32toa(reserve(12), __JS_AtomToUInt32(name)), true;
    JSString *text = js->rt->atom_array[name];
    if (is_plain_text(text)) return append(str8(text), text->len), true;
    uint8_t *out = (uint8_t *)reserve(3 * text->len);
    for (int at = 0; at < text->len;) {
        int point = text->is_wide_char ? string_getc(text, &at) : str8(text)[at++];
        if (point < 0x80) *out++ = point;
        else if (is_surrogate(point)) return false;
        else out += utf8_encode(out, point);
    }
    scratch.length = (char *)out - scratch.bytes;
    return true;
}

// Appends the host's key for an entry. It gives false if no entry can have that name.
static bool append_key(JSAtom table, JSAtom name) {
    int start = scratch.length;
    if (is_symbol(name)) return false;
    if (table) append_name(table), append_byte(0);
    if (!append_name(name)) return false;
    return table || (scratch.length > start && !memchr(scratch.bytes + start, 0, scratch.length - start));
}

static int *slot_of(Entries *all, JSAtom key) {
    uint32_t mask = 2 * all->room - 1, at = key * 0x9E3779B1u >> 8;
    while (all->slots[at & mask] && all->touched[all->slots[at & mask] - 1].key != key) at++;
    return &all->slots[at & mask];
}

static void make_room(Entries *all) {
    all->room = all->room ? 2 * all->room : 8;
    all->touched = realloc(all->touched, all->room * sizeof(Entry));
    free(all->slots);
    all->slots = calloc(2 * all->room, sizeof(int));
    for (int it = 0; it < all->count; it++) *slot_of(all, all->touched[it].key) = it + 1;
}

// The pointer holds until another entry is touched.
static Entry *touch(Entries *all, JSAtom key) {
    if (all->count == all->room) make_room(all);
    int *slot = slot_of(all, key), start = scratch.length;
    if (*slot) return &all->touched[*slot - 1];
    Entry *entry = &all->touched[all->count];
    *slot = ++all->count;
    *entry = (Entry){.key = JS_DupAtom(js, key), .length = -1, .value = JS_UNDEFINED};
    if (append_key(all->table, key)) entry->length = RECEIVE(host_get(scratch.bytes + start, scratch.length - start, at, room));
    if (entry->length == 0) {
        entry->rows = new_entries(js->class_proto[JS_CLASS_OBJECT], key);
        entry->value = js_dup(entry->rows->object);
    } else if (entry->length > 0) {
        entry->stored = memcpy(malloc(entry->length + 1), reserve(0), entry->length + 1);
        entry->value = JS_UNINITIALIZED;
    }
    scratch.length = start;
    return entry;
}

static int get_entry(JSContext *js, JSPropertyDescriptor *found, JSValueConst object, JSAtom key) {
    Entry *entry = touch(entries_of(object), key);
    if (JS_IsUndefined(entry->value)) return false;
    if (!found) return true;
    if (JS_IsUninitialized(entry->value)) entry->value = decode(entry->stored);
    *found = (JSPropertyDescriptor){JS_PROP_C_W_E, js_dup(entry->value), JS_UNDEFINED, JS_UNDEFINED};
    return true;
}

static int set_entry(JSValueConst object, JSAtom key, JSValueConst value) {
    Entry *entry = touch(entries_of(object), key);
    set_value(js, &entry->value, js_dup(value));
    return true;
}

static int delete_entry(JSContext *js, JSValueConst object, JSAtom key) { return set_entry(object, key, JS_UNDEFINED); }

static int define_entry(JSContext *js, JSValueConst object, JSAtom key, JSValueConst value, JSValueConst get, JSValueConst set, int flags) {
    if (flags & JS_PROP_HAS_VALUE) return set_entry(object, key, value);
    JS_ThrowTypeError(js, "a field or a row can only be assigned or deleted");
    return -1;
}

// Has the host add and drop the entries that this rule has, so that it can list them in order.
static void share_keys(Entries *all) {
    for (Entry *it = all->touched; it < all->touched + all->count; it++) {
        int start = scratch.length;
        bool is_gone = JS_IsUndefined(it->value);
        // A table's own entry stays until the rule ends, since its rows may still be read.
        bool is_table = !all->table && JS_HasProperty(js, declared_tables, it->key);
        if (is_gone != (it->length < 0) && !it->rows && append_key(all->table, it->key)) {
            it->stored = "null";
            it->length = is_gone ? -1 : is_table ? 0 : strlen(it->stored);
            if (is_gone) host_delete(scratch.bytes + start, scratch.length - start);
            else host_put(scratch.bytes + start, scratch.length - start, it->stored, it->length);
        }
        scratch.length = start;
    }
}

static JSValue row_names(JSAtom table) {
    JSValue names = JS_NewArray(js);
    int start = scratch.length;
    append_name(table);
    int prefix = scratch.length - start + 1;
    for (uint32_t count = 0;; count++) {
        int length = RECEIVE(host_next(scratch.bytes + start, scratch.length - start, false, at, room));
        if (length < 0) break;
        memmove(scratch.bytes + start, reserve(0), length);
        scratch.length = start + length;
        JS_SetPropertyUint32(js, names, count, JS_NewStringLen(js, scratch.bytes + start + prefix, length - prefix));
    }
    scratch.length = start;
    return names;
}

static int list_entries(JSContext *js, JSPropertyEnum **keys, uint32_t *count, JSValueConst object) {
    Entries *all = entries_of(object);
    share_keys(all);
    JSValue names = all->table ? row_names(all->table) : (RECEIVE(host_fields(at, room)), decode(reserve(0))), *each;
    if (!js_get_fast_array(js, names, &each, count)) return -1;
    *keys = js_mallocz(js, (*count + 1) * sizeof **keys);
    for (uint32_t it = 0; it < *count; it++) (*keys)[it].atom = JS_ValueToAtom(js, each[it]);
    JS_FreeValue(js, names);
    return 0;
}

static JSClassExoticMethods entries_methods = {get_entry, list_entries, delete_entry, define_entry};

// A write that waits in `scratch`, before its key and its value. All are encoded before any is made, since a value may hold a table.
typedef struct {
    int key_length, length;
} __attribute__((packed)) Write;

// Queues a write unless the host has that value. Undefined deletes the entry, and uninitialized makes it a table.
static bool queue(JSAtom table, JSAtom key, JSValueConst value, const char *stored, int stored_length) {
    Encoder encoder;
    encoder.holder = "the state", encoder.sorts = true, encoder.is_news = false, encoder.path[0] = table;
    encoder.depth = table != JS_ATOM_NULL, encoder.max_depth = MAX_DEPTH + encoder.depth + 1;
    int start = scratch.length;
    append(&(Write){0}, sizeof(Write));
    if (!append_key(table, key)) {
        char name[ATOM_GET_STR_BUF_SIZE];
        JS_ThrowTypeError(js, "\"%s\" cannot name a %s; use well-formed text", JS_AtomGetStr(js, name, sizeof name, key), table ? "row" : "field");
        return false;
    }
    int value_start = scratch.length;
    if (!JS_IsUndefined(value) && !JS_IsUninitialized(value) && !encode_member(&encoder, key, js_dup(value))) return false;
    int length = JS_IsUndefined(value) ? -1 : scratch.length - value_start;
    *(Write *)(scratch.bytes + start) = (Write){value_start - start - sizeof(Write), length};
    if (length > 0 && length == stored_length && !memcmp(stored, scratch.bytes + value_start, length)) scratch.length = start;
    return true;
}

static bool queue_new_table(JSAtom table, JSValueConst value) {
    JSPropertyEnum *keys;
    uint32_t count;
    if (!is_plain(value)) {
        char name[ATOM_GET_STR_BUF_SIZE];
        JS_ThrowTypeError(js, "%s is a table, so it must stay a plain object", JS_AtomGetStr(js, name, sizeof name, table));
        return false;
    }
    Encoder encoder;
    encoder.holder = "the state", encoder.is_news = false, encoder.path[0] = table, encoder.depth = 1;
    if (!require_data(&encoder, value) || !list_keys(value, &keys, &count)) return false;
    queue(JS_ATOM_NULL, table, JS_UNDEFINED, NULL, -1);
    queue(JS_ATOM_NULL, table, JS_UNINITIALIZED, NULL, -1);
    for (uint32_t it = 0; it < count; it++) {
        JSValue row = JS_GetProperty(js, value, keys[it].atom);
        if (!queue(table, keys[it].atom, row, NULL, -1)) return false;
    }
    return true;
}

static bool queue_changes(Entries *all) {
    for (int at = 0; at < all->count; at++) {
        Entry it = all->touched[at];
        if (JS_IsUninitialized(it.value) || (JS_IsUndefined(it.value) && it.length < 0)) continue;
        bool is_done = it.rows && it.value == it.rows->object                       ? queue_changes(it.rows)
                       : !all->table && JS_HasProperty(js, declared_tables, it.key) ? queue_new_table(it.key, it.value)
                                                                                    : queue(all->table, it.key, it.value, it.stored, it.length);
        if (!is_done) return false;
    }
    return true;
}

static bool save(Entries *state) {
    int start = scratch.length;
    if (!queue_changes(state)) return false;
    for (char *at = scratch.bytes + start; at < scratch.bytes + scratch.length;) {
        Write it = *(Write *)at;
        char *key = at + sizeof it;
        it.length < 0 ? host_delete(key, it.key_length) : host_put(key, it.key_length, key + it.key_length, it.length);
        at = key + it.key_length + max_int(it.length, 0);
    }
    scratch.length = start;
    return true;
}
