// Writes JSON, and throws for any value that would not come back from it.

// The host takes no deeper value.
enum { MAX_DEPTH = 100 };

typedef struct {
    // What the value is for, such as "the state".
    const char *holder;
    // A state's keys are sorted, so that its bytes do not depend on the order in which rules have set them.
    bool sorts;
    // News is of one moment, so it may take a getter's value. Anything else comes back in a later rule.
    bool is_news;
    int depth, max_depth;
    JSAtom path[MAX_DEPTH + 3];
} Encoder;

static JSClassID entries_class;

static bool cannot_hold(Encoder *encoder, const char *what, const char *name) {
    enum { SHOWN_KEYS = 6, KEY_BYTES = 25 };
    char path[SHOWN_KEYS * KEY_BYTES + 8] = "", key[KEY_BYTES];
    for (int it = 0; it < encoder->depth && it < SHOWN_KEYS; it++) {
        strcat(path, it ? "." : " in ");
        strcat(path, JS_AtomGetStr(js, key, sizeof key, encoder->path[it]));
    }
    JS_ThrowTypeError(js, "%s cannot hold %s%s%s; use plain objects, arrays, strings, finite numbers, booleans and null", encoder->holder, what, name, path);
    return false;
}

static bool is_plain_text(JSString *text) { return !text->is_wide_char && plain_bytes(str8(text), text->len) == text->len; }

static void encode_string(JSString *text) {
    append_byte('"');
    int at = text->is_wide_char ? 0 : plain_bytes(str8(text), text->len);
    append(str8(text), at);
    while (at < text->len) {
        enum { RUN = 256, LONGEST_ESCAPE = 6 };
        char *out = reserve(RUN * LONGEST_ESCAPE + 1);
        for (int end = min_int(at + RUN, text->len); at < end;) {
            int point = text->is_wide_char ? string_getc(text, &at) : str8(text)[at++];
            if (point == '"' || point == '\\') *out++ = '\\', *out++ = point;
            else if (point >= ' ' && point < 0x80) *out++ = point;
            else if (point == '\n') *out++ = '\\', *out++ = 'n';
            else if (point < ' ' || is_surrogate(point)) out += sprintf(out, "\\u%04x", point);
            else out += utf8_encode((uint8_t *)out, point);
        }
        scratch.length = out - scratch.bytes;
    }
    append_byte('"');
}

static void encode_as_text(JSValueConst value, bool is_quoted) {
    JSValue text = JS_ToString(js, value);
    JSString *it = JS_VALUE_GET_STRING(text);
    is_quoted ? encode_string(it) : append(str8(it), it->len);
    JS_FreeValue(js, text);
}

// A quicker way for a number such as a price or a time. No two texts of up to 15 digits give one double, so it finds the shortest.
static bool encode_short_number(double number) {
    enum { MOST_PLACES = 6 };
    double size = fabs(number), scale = 1;
    for (int places = 0; places <= MOST_PLACES && size * scale < 1e15; places++, scale *= 10) {
        double digits = rint(size * scale);
        if (digits / scale != size) continue;
        char text[24], *end = text + sizeof text, *out = end;
        for (uint64_t rest = digits; rest || places >= 0; rest /= 10) {
            *--out = '0' + rest % 10;
            if (--places == 0) *--out = '.';
        }
        if (number < 0) *--out = '-';
        return append(out, end - out), true;
    }
    return false;
}

static bool is_symbol(JSAtom key) { return JS_AtomGetKind(js, key) != JS_ATOM_KIND_STRING; }

static bool is_plain(JSValueConst value) {
    if (!JS_IsObject(value)) return false;
    JSObject *it = JS_VALUE_GET_OBJ(value), *base = it->shape->proto;
    bool is_data = it->class_id == JS_CLASS_OBJECT || it->class_id == entries_class;
    return is_data && (!base || base == JS_VALUE_GET_OBJ(js->class_proto[JS_CLASS_OBJECT]));
}

// Whether a key is a whole number of 64 bits as JavaScript writes it, which is what a table numbers its rows by.
static bool is_whole(JSAtom key, int64_t *number) {
    if (__JS_AtomIsTaggedInt(key)) return *number = __JS_AtomToUInt32(key), true;
    JSString *text = js->rt->atom_array[key];
    if (text->is_wide_char || text->len == 0 || str8(text)[0] > '9') return false;
    const uint8_t *at = str8(text), *end = at + text->len;
    bool is_negative = *at == '-';
    at += is_negative;
    if (at == end || end - at > 19 || *at == '0') return false;
    uint64_t size = 0;
    for (; at < end; at++) {
        if (!is_digit(*at)) return false;
        size = 10 * size + (*at - '0');
    }
    *number = is_negative ? -size : size;
    return size <= (uint64_t)INT64_MAX + is_negative;
}

static int compare_keys(const void *left, const void *right, void *unused) {
    JSAtom a = ((const JSPropertyEnum *)left)->atom, b = ((const JSPropertyEnum *)right)->atom;
    int64_t first, second;
    bool is_a_whole = is_whole(a, &first), is_b_whole = is_whole(b, &second);
    if (is_a_whole || is_b_whole) return is_a_whole != is_b_whole ? is_b_whole - is_a_whole : (first > second) - (first < second);
    return js_string_compare(js->rt->atom_array[a], js->rt->atom_array[b]);
}

static const char *describe_function(JSValueConst function);

// Refuses a property that would not come back as it is: an accessor, or one that is not listed.
static bool require_data(Encoder *encoder, JSValueConst value) {
    JSObject *object = JS_VALUE_GET_OBJ(value);
    JSShapeProperty *all = get_shape_prop(object->shape);
    for (int at = object->class_id == JS_CLASS_ARRAY; at < object->shape->prop_count && !encoder->is_news; at++) {
        if ((all[at].flags & (JS_PROP_TMASK | JS_PROP_ENUMERABLE)) == JS_PROP_ENUMERABLE || !all[at].atom || is_symbol(all[at].atom)) continue;
        char name[ATOM_GET_STR_BUF_SIZE], words[ATOM_GET_STR_BUF_SIZE + 300];
        JSProperty *it = &object->prop[at];
        bool is_accessor = (all[at].flags & JS_PROP_TMASK) == JS_PROP_GETSET;
        JSObject *function = is_accessor ? it->u.getset.getter ?: it->u.getset.setter : NULL;
        const char *place = function ? describe_function(JS_MKPTR(JS_TAG_OBJECT, function)) : "";
        snprintf(words, sizeof words, *place ? "%s (%s)" : "%s", JS_AtomGetStr(js, name, sizeof name, all[at].atom), place);
        return cannot_hold(encoder, is_accessor ? "the getter or setter " : "the hidden property ", words);
    }
    return true;
}

// For an ordinary object this is only a quicker way.
static bool list_keys(JSValueConst object, JSPropertyEnum **keys, uint32_t *count) {
    if (JS_VALUE_GET_OBJ(object)->is_exotic) return JS_GetOwnPropertyNames(js, keys, count, object, JS_GPN_STRING_MASK) == 0;
    JSShape *shape = JS_VALUE_GET_OBJ(object)->shape;
    *keys = js_malloc(js, (shape->prop_count + 1) * sizeof **keys);
    *count = 0;
    for (JSShapeProperty *it = get_shape_prop(shape), *end = it + shape->prop_count; it < end; it++) {
        if (it->atom && it->flags & JS_PROP_ENUMERABLE) (*keys)[(*count)++].atom = JS_DupAtom(js, it->atom);
    }
    return true;
}

static bool encode(Encoder *encoder, JSValueConst value);

// Takes `value`.
static bool encode_member(Encoder *encoder, JSAtom key, JSValue value) {
    encoder->path[encoder->depth++] = key;
    bool is_done = !JS_IsException(value) && (is_symbol(key) ? cannot_hold(encoder, "a symbol for a key", "") : encode(encoder, value));
    encoder->depth--;
    JS_FreeValue(js, value);
    return is_done;
}

static bool encode_array(Encoder *encoder, JSValueConst array) {
    JSShape *shape = JS_VALUE_GET_OBJ(array)->shape;
    for (int it = 0; it < shape->prop_count; it++) {
        JSShapeProperty *named = &get_shape_prop(shape)[it];
        JSAtom key = named->atom;
        // What `String.match` adds to its array is not meant to be stored.
        bool is_of_match = key == JS_ATOM_index || key == JS_ATOM_input || key == JS_ATOM_groups || key == JS_ATOM_indices;
        if (key && named->flags & JS_PROP_ENUMERABLE && !__JS_AtomIsTaggedInt(key) && !is_of_match) {
            char name[ATOM_GET_STR_BUF_SIZE];
            return cannot_hold(encoder, "an array with the key ", JS_AtomGetStr(js, name, sizeof name, key));
        }
    }
    int64_t length;
    if (JS_GetLength(js, array, &length)) return false;
    append_byte('[');
    for (uint32_t at = 0; at < length; at++) {
        if (at) append_byte(',');
        if (!encode_member(encoder, __JS_AtomFromUInt32(at), JS_GetPropertyUint32(js, array, at))) return false;
    }
    append_byte(']');
    return true;
}

static void encode_key(JSAtom key) {
    if (!__JS_AtomIsTaggedInt(key)) return encode_string(js->rt->atom_array[key]);
    append_byte('"');
    scratch.length += u32toa(reserve(12), __JS_AtomToUInt32(key));
    append_byte('"');
}

static bool encode_object(Encoder *encoder, JSValueConst object) {
    JSPropertyEnum *keys;
    uint32_t count;
    if (!list_keys(object, &keys, &count)) return false;
    for (uint32_t it = 1; encoder->sorts && it < count; it++) {
        if (compare_keys(&keys[it - 1], &keys[it], NULL) < 0) continue;
        rqsort(keys, count, sizeof *keys, compare_keys, NULL);
        break;
    }
    append_byte('{');
    bool is_done = true, is_first = true;
    for (uint32_t it = 0; is_done && it < count; it++) {
        JSValue value = JS_GetProperty(js, object, keys[it].atom);
        if (JS_IsUndefined(value)) continue;
        if (!is_first) append_byte(',');
        is_first = false;
        encode_key(keys[it].atom);
        append_byte(':');
        is_done = encode_member(encoder, keys[it].atom, value);
    }
    append_byte('}');
    JS_FreePropertyEnum(js, keys, count);
    return is_done;
}

static bool encode_other_object(Encoder *encoder, JSValueConst value) {
    if (JS_IsFunction(js, value)) return cannot_hold(encoder, "a function", "");
    const char *name = JS_ToCString(js, JS_GetProperty(js, JS_GetProperty(js, value, JS_ATOM_constructor), JS_ATOM_name));
    return cannot_hold(encoder, "an instance of ", name ? name : "a class");
}

// Appends the value's JSON to `scratch`, or throws and gives false.
static bool encode(Encoder *encoder, JSValueConst value) {
    switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_INT:
        scratch.length += i32toa(reserve(12), JS_VALUE_GET_INT(value));
        return true;
    case JS_TAG_FLOAT64:
        if (!isfinite(JS_VALUE_GET_FLOAT64(value))) return cannot_hold(encoder, JS_ToCString(js, value), "");
        if (encode_short_number(JS_VALUE_GET_FLOAT64(value))) return true;
    case JS_TAG_BOOL:
    case JS_TAG_NULL:
        return encode_as_text(value, false), true;
    case JS_TAG_STRING:
        return encode_string(JS_VALUE_GET_STRING(value)), true;
    case JS_TAG_STRING_ROPE:
        return encode_as_text(value, true), true;
    case JS_TAG_UNDEFINED:
        return cannot_hold(encoder, "undefined, or a hole in an array,", "");
    case JS_TAG_SYMBOL:
        return cannot_hold(encoder, "a symbol", "");
    case JS_TAG_OBJECT:
        if (encoder->depth >= encoder->max_depth) return cannot_hold(encoder, "a value that contains itself, or nests too deeply,", "");
        JSObject *object = JS_VALUE_GET_OBJ(value);
        bool is_array = object->class_id == JS_CLASS_ARRAY;
        bool is_data = is_array ? encoder->is_news || object->shape->proto == JS_VALUE_GET_OBJ(js->class_proto[JS_CLASS_ARRAY]) : is_plain(value);
        if (!is_data) return encode_other_object(encoder, value);
        return require_data(encoder, value) && (is_array ? encode_array(encoder, value) : encode_object(encoder, value));
    default:
        return cannot_hold(encoder, "a BigInt", "");
    }
}
