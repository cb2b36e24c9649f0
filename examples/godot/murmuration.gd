# A world's game, played through the daemon that runs in `data_dir`. Add this node to the tree.
# It never blocks a frame, and finds the daemon again after a restart.
extends Node

# `state` has been replaced, so draw it all.
signal loaded()
# One entry of `state` has a new value, which is null if it is gone. `row` is null unless the field is a table.
signal changed(field, row, value)
# A line of `GET /v1/news`. Those with a cursor come once each, unless one of type "gap" says that some are lost.
signal news(line)

const PAUSE_S = 0.2
# The daemon answers a call within this, and a stream has a heartbeat every 5 s.
const PATIENCE_MS = 60000
# Reading the whole state is quicker than reading more entries than this, one by one.
const MOST_READS = 100

var data_dir: String
# The final state, as JSON gives it: every number is a float, and every row's name a string.
var state = {}

var _cursor = null
var _is_stale = true
var _stale_entries = {}
var _token: String


func _ready():
	_follow_news()
	_follow_state()


# Makes a move exactly once: `var outcome = yield(game.play(["claim", 7]), "completed")`.
# The outcome has `ok`, `reason` and `position`. If the daemon turns the call down, `ok` is false and it has an `error`.
# If the daemon has lost the outcome, `ok` is null.
func play(move):
	var key = "Idempotency-Key: " + Crypto.new().generate_random_bytes(16).hex_encode()
	return _decide("/v1/moves", move, [key])


# Commits to a secret value in a showdown, such as a sealed bid. The daemon reveals it in time.
func commit(showdown: String, value):
	return _decide("/v1/commitments", {"name": showdown, "value": value}, [])


func _decide(path: String, body, headers: Array):
	var answer = yield(_ask(HTTPClient.METHOD_POST, path, _json(body), headers), "completed")
	if answer.status >= 400:
		return {"ok": null if answer.status == 504 else false, "reason": answer.json.message, "error": answer.json.error}
	return answer.json if answer.json else {"ok": true}


# `JSON.print` would cut a float to six decimals.
func _json(value) -> String:
	var parts = PoolStringArray()
	match typeof(value):
		TYPE_REAL:
			return _decimal(value)
		TYPE_ARRAY, TYPE_REAL_ARRAY:
			for it in value:
				parts.append(_json(it))
			return "[%s]" % parts.join(",")
		TYPE_DICTIONARY:
			for key in value:
				parts.append("%s:%s" % [JSON.print(str(key)), _json(value[key])])
			return "{%s}" % parts.join(",")
	return JSON.print(value)


# The first 18 digits of a float, which name no other. Godot 3 has no way to print so many.
func _decimal(number: float) -> String:
	if is_nan(number) or is_inf(number):
		return "null"
	if number == floor(number) and abs(number) < 1e18:
		return str(int(number))
	var bytes = StreamPeerBuffer.new()
	bytes.put_double(abs(number))
	bytes.seek(0)
	var bits = bytes.get_64()
	var twos = int(max(bits >> 52, 1)) - 1075
	var whole = (bits & ((1 << 52) - 1)) | (int(bits >> 52 > 0) << 52)
	# To halve is to multiply by five and move the point. The lowest digit is the first.
	var digits = []
	for step in int(abs(twos)) + 1:
		var carry = whole if step == 0 else 0
		for at in digits.size():
			carry += digits[at] * (2 if twos > 0 else 5)
			digits[at] = carry % 10
			carry /= 10
		while carry > 0:
			digits.append(carry % 10)
			carry /= 10
	digits.invert()
	var text = PoolStringArray(digits).join("").left(18).rstrip("0")
	return "%s%se%d" % ["-" if number < 0 else "", text, int(min(twos, 0)) + digits.size() - text.length()]


func _follow_news():
	while true:
		var http = yield(_open(HTTPClient.METHOD_GET, "/v1/news?allow_gaps=true&after=%s" % _cursor) if _cursor else _pause(), "completed")
		if not http:
			continue
		var rest = PoolByteArray()
		while http.get_response_code() == 200:
			var chunk = yield(_read(http), "completed")
			if chunk == null:
				break
			rest.append_array(chunk)
			# A chunk may end within a character.
			var end = Array(rest).rfind(10)
			if end >= 0:
				for text in rest.subarray(0, end).get_string_from_utf8().split("\n", false):
					_take(parse_json(text))
				rest = rest.subarray(end + 1, -1) if end + 1 < rest.size() else PoolByteArray()
		yield(_pause(), "completed")


func _take(line: Dictionary):
	_cursor = line.get("cursor", _cursor)
	if line.type in ["loaded", "patched", "gap"]:
		_is_stale = true
	for entry in line.entries if line.type == "changed" else []:
		_stale_entries[JSON.print(entry)] = entry
	if line.type != "heartbeat":
		emit_signal("news", line)


func _follow_state():
	while true:
		if _is_stale or _stale_entries.size() > MOST_READS:
			_is_stale = false
			_stale_entries.clear()
			var answer = yield(_ask(HTTPClient.METHOD_GET, "/v1/state"), "completed")
			if answer.status != 200:
				push_error(answer.json.message)
				_is_stale = true
				yield(_pause(), "completed")
				continue
			state = answer.json.value
			_cursor = _cursor if _cursor else answer.json.cursor
			emit_signal("loaded")
		elif _stale_entries:
			var key = _stale_entries.keys()[0]
			var entry = _stale_entries[key]
			_stale_entries.erase(key)
			yield(_read_entry(entry[0], entry[1] if entry.size() > 1 else null), "completed")
		else:
			yield(get_tree(), "idle_frame")


func _read_entry(field: String, row):
	var path = ""
	for part in [field] if row == null else [field, row]:
		path += "/" + part.replace("~", "~0").replace("/", "~1")
	var answer = yield(_ask(HTTPClient.METHOD_GET, "/v1/state?path=" + path.percent_encode()), "completed")
	var holder = state if row == null else state.get(field)
	if not answer.status in [200, 404] or typeof(holder) != TYPE_DICTIONARY:
		_is_stale = true
		return
	var name = field if row == null else row
	if answer.status == 200:
		holder[name] = answer.json.value
	else:
		holder.erase(name)
	emit_signal("changed", field, row, holder.get(name))


# Repeats a request until it has a definite answer.
func _ask(method: int, path: String, body = "", headers = []):
	while true:
		var http = yield(_open(method, path, body, headers), "completed")
		var json = yield(_read_all(http), "completed") if http else null
		var status = http.get_response_code() if http else 0
		if status == 204 or (json and (not status in [429, 503, 504] or json.get("cause") == "lost")):
			return {"status": status, "json": json}
		yield(_pause(), "completed")


# Sends a request, and gives its connection once the answer has begun, or else null.
func _open(method: int, path: String, body = "", headers = []):
	var http = yield(_connect(), "completed")
	if http and http.request(method, path, headers + ["Authorization: Bearer " + _token], body) == OK:
		if yield(_is_answered(http), "completed"):
			return http
	yield(_pause(), "completed")


# Anyone on this machine can take the port of a daemon that is down, so what answers must prove that it has the token.
func _connect():
	yield(get_tree(), "idle_frame")
	_token = _text_of("api-token").strip_edges()
	var addresses = _text_of("addresses.json")
	if not _token or not addresses:
		return null
	var address = parse_json(addresses).api.rsplit(":", true, 1)
	var http = HTTPClient.new()
	http.connect_to_host(address[0].lstrip("[").rstrip("]"), int(address[1]))
	yield(_is_answered(http), "completed")
	if http.get_status() != HTTPClient.STATUS_CONNECTED:
		return null
	var challenge = Crypto.new().generate_random_bytes(16).hex_encode()
	http.request(HTTPClient.METHOD_GET, "/healthz", ["Murmuration-Challenge: " + challenge])
	if not yield(_is_answered(http), "completed"):
		return null
	var proof = http.get_response_headers_as_dictionary().get("murmuration-proof")
	while yield(_read(http), "completed") != null:
		pass
	var code = _hmac(_token.to_utf8(), ("peer %s %s" % [address[1], challenge]).to_utf8())
	var is_proved = proof == "%s %s" % [address[1], code.hex_encode()]
	return http if is_proved and http.get_status() == HTTPClient.STATUS_CONNECTED else null


func _is_answered(http: HTTPClient):
	var deadline = OS.get_ticks_msec() + PATIENCE_MS
	var waits = [HTTPClient.STATUS_CONNECTING, HTTPClient.STATUS_REQUESTING]
	while true:
		yield(get_tree(), "idle_frame")
		http.poll()
		if not http.get_status() in waits or OS.get_ticks_msec() > deadline:
			return http.has_response()


# The next bytes of an answer, or null at its end.
func _read(http: HTTPClient):
	var deadline = OS.get_ticks_msec() + PATIENCE_MS
	var bytes = PoolByteArray()
	while true:
		yield(get_tree(), "idle_frame")
		while http.get_status() == HTTPClient.STATUS_BODY:
			var chunk = http.read_response_body_chunk()
			if chunk.size() == 0:
				break
			bytes.append_array(chunk)
		if bytes.size() > 0:
			return bytes
		http.poll()
		if http.get_status() != HTTPClient.STATUS_BODY or OS.get_ticks_msec() > deadline:
			return null


# The JSON of an answer, or null if it was cut short.
func _read_all(http: HTTPClient):
	var bytes = PoolByteArray()
	var chunk = yield(_read(http), "completed")
	while chunk != null:
		bytes.append_array(chunk)
		chunk = yield(_read(http), "completed")
	var text = bytes.get_string_from_utf8()
	return parse_json(text) if text and not validate_json(text) else null


func _pause():
	yield(get_tree().create_timer(PAUSE_S), "timeout")


func _text_of(name: String) -> String:
	var file = File.new()
	return file.get_as_text() if file.open(data_dir.plus_file(name), File.READ) == OK else ""


# HMAC-SHA-256, which Godot 3.2 lacks.
func _hmac(key: PoolByteArray, message: PoolByteArray) -> PoolByteArray:
	key = key if key.size() <= 64 else _sha256(key)
	for pad in [0x36, 0x5c]:
		var block = PoolByteArray()
		for at in 64:
			block.append((key[at] if at < key.size() else 0) ^ pad)
		message = _sha256(block + message)
	return message


func _sha256(bytes: PoolByteArray) -> PoolByteArray:
	var context = HashingContext.new()
	context.start(HashingContext.HASH_SHA256)
	context.update(bytes)
	return context.finish()
