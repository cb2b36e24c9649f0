// Reads JSON that the host has checked, in far fewer steps than QuickJS's parser, which it leaves the rare tokens to.

#define EACH_BYTE(value) (0x0101010101010101ull * (value))

// How many of these bytes, from the first on, are ASCII that JSON needs no escape for. It may read seven bytes past them.
static int plain_bytes(const uint8_t *bytes, int length) {
    for (int at = 0; at < length; at += 8) {
        uint64_t word = get_u64(bytes + at), ones = EACH_BYTE(1);
        uint64_t others = (word | (word - EACH_BYTE(' ')) | ((word ^ EACH_BYTE('"')) - ones) | ((word ^ EACH_BYTE('\\')) - ones)) & EACH_BYTE(0x80);
        if (others) return min_int(at + ctz64(others) / 8, length);
    }
    return length;
}

static char *past_spaces(char *at) {
    while ((uint8_t)*at <= ' ') at++;
    return at;
}

static JSValue decode_token(char **at, char *end) {
    char next = *end;
    *end = 0;
    JSValue value = JS_ParseJSON(js, *at, end - *at, "JSON");
    *end = next;
    *at = end;
    return value;
}

static JSValue decode_string(char **at) {
    char *text = *at + 1, *end = text + plain_bytes((uint8_t *)text, INT_MAX - 8);
    if (*end == '"') return *at = end + 1, js_new_string8_len(js, text, end - text);
    while (*end != '"') end += *end == '\\' ? 2 : 1;
    return decode_token(at, end + 1);
}

static JSAtom decode_key(char **at) {
    char *text = *at + 1;
    int length = plain_bytes((uint8_t *)text, INT_MAX - 8);
    if (text[length] == '"') return *at = text + length + 1, JS_NewAtomLen(js, text, length);
    return JS_NewAtomStr(js, JS_VALUE_GET_STRING(decode_string(at)));
}

// A double holds any whole number of so many digits, and its quotient by a power of ten is then rounded as a parser would.
enum { SAFE_DIGITS = 15 };

static JSValue decode_number(char **at) {
    bool is_negative = **at == '-';
    char *end = *at + is_negative, *last = end + SAFE_DIGITS;
    int64_t digits = 0, scale = 1;
    while (is_digit(*end) && end < last) digits = 10 * digits + *end++ - '0';
    if (*end == '.') {
        for (end++; is_digit(*end) && end <= last; scale *= 10) digits = 10 * digits + *end++ - '0';
    }
    char *digits_end = end;
    while (is_digit(*end) || *end == '.' || *end == '-' || *end == '+' || (*end | ' ') == 'e') end++;
    const char *start = *at;
    *at = end;
    // QuickJS's JSON parser would call the C library's `strtod`, which takes 470,000 steps for 1e300.
    if (end != digits_end) return js_number(js_atod(start, NULL, 10, 0, &(JSATODTempMem){0}));
    return scale == 1 && !is_negative ? js_int64(digits) : js_number((is_negative ? -1.0 : 1.0) * digits / scale);
}

// Steps over the bracket or comma at `at`, and says whether a member follows. If none does, it steps over the closing bracket.
static bool has_member(char **at) {
    char *next = past_spaces(*at);
    if (*next != ']' && *next != '}') next = past_spaces(next + 1);
    bool is_end = *next == ']' || *next == '}';
    *at = next + is_end;
    return !is_end;
}

// Steps over one value.
static JSValue decode_next(char **at) {
    JSValue all;
    switch (*(*at = past_spaces(*at))) {
    case '"':
        return decode_string(at);
    case 't':
        return *at += strlen("true"), JS_TRUE;
    case 'f':
        return *at += strlen("false"), JS_FALSE;
    case 'n':
        return *at += strlen("null"), JS_NULL;
    case '[':
        all = JS_NewArray(js);
        while (has_member(at)) add_fast_array_element(js, JS_VALUE_GET_OBJ(all), decode_next(at), 0);
        return all;
    case '{':
        all = JS_NewObject(js);
        while (has_member(at)) {
            JSAtom key = decode_key(at);
            *at = past_spaces(*at) + 1;
            JSValue value = decode_next(at);
            JSObject *object = JS_VALUE_GET_OBJ(all);
            JSProperty *property;
            if (!find_own_property(&property, object, key)) property = add_property(js, object, key, JS_PROP_C_W_E);
            property->u.value = value;
            JS_FreeAtom(js, key);
        }
        return all;
    default:
        return decode_number(at);
    }
}

// The text must have a zero after it.
static JSValue decode(char *json) { return decode_next(&json); }
