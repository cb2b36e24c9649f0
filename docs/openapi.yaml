openapi: 3.1.0
info:
  title: Murmuration's local API
  version: "1"
  license: { name: MIT OR Apache-2.0, identifier: MIT OR Apache-2.0 }
  description: |
    How a game talks to the peer on its own machine. The peer serves this file at `/openapi.yaml`.

    Every request but `/healthz` carries `Authorization: Bearer TOKEN`, with the token from
    `DIR/api-token`, or is signed with that token as `/healthz` describes. The bearer token in
    `DIR/api-read-token` gets only the events, status, history, players, settings, snapshot, state, news and metrics.
    A browser's `EventSource` and `WebSocket` cannot set headers, so the two
    streams also take `?access_token=TOKEN`. `DIR/addresses.json` holds the address of a running
    peer, as `{"api": "IP:PORT", "contact": "...", "pid": 1, "world": "FILE"}`. The token survives restarts.

    Positions count events from 1 with no holes, and are the same at every peer. In a world made
    with `--presence`, they count joins and leaves too. Clients skip
    fields and item types that they do not know.
servers:
  - url: http://127.0.0.1:7701
security:
  - token: []

paths:
  /v1/status:
    get:
      operationId: status
      summary: What the peer is doing, and why
      responses:
        "200":
          description: The peer's account of itself.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /v1/history:
    get:
      operationId: history
      summary: A sample for each second of the last five minutes, as the status page plots them
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [samples]
                properties:
                  samples:
                    type: array
                    items: { $ref: "#/components/schemas/Sample" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /v1/stages:
    get:
      operationId: stages
      summary: How long each stage of a round has taken at this peer, and what slow rounds waited for
      description: |
        Counts since the start, of the rounds that had events. `docs/lab.md` lists the roles, stages and waits, which may change between releases.
      responses:
        "200":
          description: The counts.
          content:
            application/json:
              schema:
                type: object
                required: [times_ms, waits, states, prevotes]
                properties:
                  times_ms:
                    type: object
                    description: For each role and stage, how often each number of milliseconds was measured.
                  waits:
                    type: object
                    description: For each role, the number of rounds by what they waited for.
                  states:
                    type: object
                    description: How often an open round, even an empty one, was found in each state.
                  prevotes:
                    type: object
                    description: The peer's prevotes, by where their sets came from.
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /v1/events:
    post:
      operationId: publish
      summary: Publish one event
      description: |
        Answers once the event has its place in the order. After 429 or 503 neither this call nor an
        earlier one with its key will ever be delivered, and after any other 4xx this call will not. After 504 or a broken connection nobody knows yet: repeat the call at
        the same peer with the same `Idempotency-Key`, and the event is delivered once. A peer
        remembers a key for at least ten minutes of the world's time, even if it loses
        its log; while it has 131,072 such keys it refuses new ones as `busy`, but all the numbered keys of a run count as one. Keys belong to its identity. After a restart, until it has seen what became of its
        earlier calls, it answers 504 to a key that it does not know, and sends nothing, unless the
        call says that the key is new. Give `after` with a retry that may come later than ten minutes.
      parameters:
        - name: after
          in: query
          schema: { $ref: "#/components/schemas/FirstUse" }
        - name: topic
          in: query
          schema: { $ref: "#/components/schemas/Topic" }
        - name: Idempotency-Key
          in: header
          schema: { $ref: "#/components/schemas/IdempotencyKey" }
        - name: Idempotency-Key-Is-New
          in: header
          description: |
            `true` vouches that no earlier call with this key can have been taken, so a peer that is not
            live can answer 503. Never send it after a 504 or a broken connection.
          schema: { type: boolean }
      requestBody:
        description: The payload, as opaque bytes. At most 16,384; it may be empty.
        content:
          "*/*": {}
      responses:
        "200":
          description: Accepted.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: "`key_reused`: the key was used for another payload."
          content: &error
            application/json:
              schema: { $ref: "#/components/schemas/Error" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429":
          description: "`busy`: over this publisher's rate, or its share of a full world."
          headers: &retry_after
            Retry-After:
              description: Whole seconds. The body's `retry_after_ms` is finer.
              required: true
              schema: { type: integer }
          content: *error
        "503":
          description: "`joining`, `catching_up`, `holding`, `diverged`, `leaving` or `stopped`."
          headers: *retry_after
          content: *error
        "504":
          description: "`unknown`: the event may still be delivered."
          content: *error
    get:
      operationId: events
      summary: Follow the ordered stream
      description: |
        An endless stream of items. Give `after` or `cursor`. To resume, ask again with `after` set
        to the `place` of the last item that had one: nothing comes twice and
        nothing is skipped. History past retention is one `lost` gap. The stream then ends with the `refusal`
        `lost`, and asking again after the gap's place gets 409. Load a snapshot and resume after its place, or
        give `allow_gaps`. If the peer has not reached `after` yet, the stream waits. A slow reader never slows the peer.

        If the owner's recovery has given up an event that the reader has had, the stream ends with a `given_up` gap,
        and asking again gets 409. It also ends with that gap if the place is known to follow other events.
        If the peer is live for 15 s without hearing of the place's history, or reaches `after` and cannot
        tell which events it follows, the stream ends with a `refusal`, and asking again gets 409.
        It also ends with one if the log cannot be read for 60 s. If the peer stops, it ends with a heartbeat that says `stopped`.

        With `Accept: text/event-stream` the same items come as Server-Sent Events: `event` is the
        item's type, `data` its JSON and `id` its `place`, if it has one.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/History"
        - $ref: "#/components/parameters/Checksum"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Clock"
        - $ref: "#/components/parameters/AllowGaps"
        - name: Last-Event-ID
          in: header
          description: Overrides `after` and `cursor`. `EventSource` sends it when it reconnects.
          schema: { $ref: "#/components/schemas/Place" }
      security: [token: [], query_token: []]
      responses:
        "200":
          description: One item a line, or one item a Server-Sent Event.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Item" }
            text/event-stream:
              schema: { $ref: "#/components/schemas/Item" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": &given_up
          description: |
            `given_up`: the owner's recovery gave up the events after `stands`. `unknown_history`: this
            peer's world has not heard of that history. `checksum_needed`: a recovery or a trusted
            folder has made the position ambiguous, and it came with no checksum that this peer can compare.
            `lost`: the place is that of a `lost` gap, which ends at `through`.
          content: *error
        "429": { $ref: "#/components/responses/NoRoom" }
        "503": { $ref: "#/components/responses/CursorsUnknown" }

  /v1/batch:
    post:
      operationId: publishBatch
      summary: Publish several events, in order
      description: |
        Each event gets its own outcome; a batch is not atomic, and other publishers' events may
        come between. A batch stops at its first event that is not accepted, and the peer sends none
        after it. To keep their order, send them all again from that one on. Those that were not sent are
        `skipped`, except that one whose key has an event already gets that event's answer, and one whose
        key may have an event gets 504. No event with a key is refused ahead of a 504: it gets 504 too.
      requestBody:
        required: true
        description: At most 4 MiB.
        content:
          application/json:
            schema:
              type: object
              required: [events]
              properties:
                events:
                  type: array
                  maxItems: 1000
                  items:
                    allOf:
                      - $ref: "#/components/schemas/Publication"
                      - type: object
                        properties:
                          idempotency_key_is_new:
                            type: boolean
                            description: As the header `Idempotency-Key-Is-New`.
                follows:
                  type: array
                  maxItems: 1000
                  items: { $ref: "#/components/schemas/IdempotencyKey" }
                  description: |
                    Keys of earlier events that have yet to be answered. Unless each is accepted or on its way, this
                    batch stops before its first event. The last key of the batch before is enough, if it was new.
      responses:
        "200":
          description: One outcome for each event, in the same order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items: { $ref: "#/components/schemas/Outcome" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }

  /v1/keys/{key}:
    get:
      operationId: lookUpKey
      summary: Say what became of an idempotency key, without publishing
      description: |
        Ask the peer that the key was given to, or one with the same identity. The answer comes from
        sealed history, so it holds after a restart, a restored backup, a lost log or a `lost` gap.
        After `never`, a call with that key which had begun to arrive, on any connection, gets 504 and
        is not published. The same holds after a refusal.
      parameters:
        - name: key
          in: path
          required: true
          schema: { $ref: "#/components/schemas/IdempotencyKey" }
        - name: after
          in: query
          description: |
            Any position that was delivered before the key was first used. Without it, a peer that has
            forgotten any key answers `unknown` in place of `never`.
          schema: { type: integer, minimum: 0, default: 0 }
      responses:
        "200":
          description: The key's fate.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Fate" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503":
          description: "`stopped`: the peer is shutting down."
          content: *error

  /v1/socket:
    get:
      operationId: socket
      summary: Follow the stream and publish over one WebSocket
      description: |
        Each text message holds one JSON object. The peer sends the same items as `GET /v1/events`,
        if `after` or `cursor` is given. The client may send a `SocketPublication`, and gets a
        `SocketResult` with the same `ref`. Events are published in the order sent.
        A peer that stops answers the open calls, and then closes the socket with the code 1001.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/History"
        - $ref: "#/components/parameters/Checksum"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Clock"
        - $ref: "#/components/parameters/AllowGaps"
      security: [token: [], query_token: []]
      responses:
        "101": { description: The WebSocket is open. }
        "503": { $ref: "#/components/responses/CursorsUnknown" }
        "429":
          description: "`busy`: a peer serves at most 64 WebSockets, or its memory for them is used up."
          headers: *retry_after
          content: *error
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": *given_up

  /v1/cursors:
    get:
      operationId: listCursors
      summary: Every named cursor
      responses:
        "200":
          description: Sorted by name.
          content:
            application/json:
              schema:
                type: object
                required: [cursors]
                properties:
                  cursors:
                    type: array
                    items: { $ref: "#/components/schemas/Cursor" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/CursorsUnknown" }

  /v1/cursors/{name}:
    parameters:
      - name: name
        in: path
        required: true
        schema: { $ref: "#/components/schemas/CursorName" }
    get:
      operationId: getCursor
      summary: Read a cursor
      responses:
        "200": &cursor
          description: The cursor as it is on disk.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Cursor" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404":
          description: "`not_found`, with the `generation` for the commit that creates it."
          content: *error
        "503": { $ref: "#/components/responses/CursorsUnknown" }
    put:
      operationId: commitCursor
      summary: Record durably how far a consumer has got
      description: |
        A commit is a compare-and-set. Give the `generation` that came when the consumer read the cursor,
        or with the answer to its last commit. Then 200 means that the cursor is at this place, and
        `cursor_moved` that it was deleted, went back, or is further on. A repeated call does no harm.

        The peer refuses a place that it cannot vouch for, as a stream would. A cursor goes back only from a
        place that was given up. To start over from any other, delete it.
        The cursors of another world in the same folder are ignored.
        A cursor does not hold back retention. A peer keeps at most 256.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Give `place`, or else `position` with its history and checksum.
              required: [generation]
              properties:
                place: { $ref: "#/components/schemas/Place" }
                history: { type: [integer, "null"], description: That of the item with this position. }
                checksum: { type: [integer, "null"], description: The same. }
                generation: { $ref: "#/components/schemas/Generation" }
                position: { $ref: "#/components/schemas/Position" }
      responses:
        "200": *cursor
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: "`not_delivered`: the peer has not reached that position. `cursor_moved`. `given_up`. `unknown_history`. `checksum_needed`. `too_many_cursors`."
          content: *error
        "413": { $ref: "#/components/responses/TooLarge" }
        "507": { $ref: "#/components/responses/Disk" }
        "503": { $ref: "#/components/responses/CursorsUnknown" }
    delete:
      operationId: deleteCursor
      summary: Forget a cursor
      description: Its name begins a new generation, so no commit that is on its way brings it back.
      parameters:
        - name: generation
          in: query
          description: Leave the cursor alone if it has another one, so that a deletion which comes late removes no later commit.
          schema: { $ref: "#/components/schemas/Generation" }
      responses:
        "204": { description: "It is gone, or never was." }
        "400": { $ref: "#/components/responses/BadRequest" }
        "507": { $ref: "#/components/responses/Disk" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/CursorsUnknown" }

  /v1/snapshots/{position}:
    put:
      operationId: putSnapshot
      summary: Hand the peer the game's state after the event at a position
      description: |
        The peer keeps four, durably, for this game's next start and for newcomers. Peers compare
        hashes, so every copy of the game must snapshot at the same positions, such as each
        10,000th, and encode the same state as the same bytes.
      parameters:
        - name: position
          in: path
          required: true
          description: The `place` of the last item that it includes, or else that item's position.
          schema: { $ref: "#/components/schemas/Place" }
        - $ref: "#/components/parameters/History"
        - $ref: "#/components/parameters/Checksum"
      requestBody:
        description: The state, as opaque bytes. At most 256 MiB.
        content:
          "*/*": {}
      responses:
        "200":
          description: Stored.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Snapshot" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: |
            `not_delivered`: the peer has not reached that position. `lost`: it is a lost gap's place. `desync`: it was stored, but the
            game's state has differed from the world's; get a snapshot and go on from there.
            `given_up`, `unknown_history`, `checksum_needed`: the state is not known to be of the history that stands.
            `has_module`: the world has a module of rules, so its peers make their own snapshots.
          content: *error
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/NoRoom" }
        "503":
          description: "`stopped`."
          headers: *retry_after
          content: *error
        "507": { $ref: "#/components/responses/Disk" }

  /v1/snapshot:
    get:
      operationId: getSnapshot
      summary: Get the game's own newest snapshot, or else one whose hash the world has sealed
      description: |
        Call it when the game starts, and after a `lost` gap. Load the snapshot, then follow the
        stream after its place. After a desync it is always a sealed one.

        The call speaks for the peer's game, so it ends its desync and a declaration of `--no-game`.
        With the read-only token, or in a world with a module of rules, it changes nothing.
      parameters:
        - name: at_least
          in: query
          description: The oldest position that will do. After a `lost` gap, its `through`.
          schema: { $ref: "#/components/schemas/Position" }
        - name: at_most
          in: query
          description: In a world with a module, the newest position that will do. The peer then gives only one that it holds.
          schema: { $ref: "#/components/schemas/Position" }
      responses:
        "200":
          description: The game's own bytes.
          headers:
            Murmuration-Position:
              description: The last event that it includes.
              required: true
              schema: { $ref: "#/components/schemas/Position" }
            Murmuration-Place:
              description: The place to resume after.
              required: true
              schema: { $ref: "#/components/schemas/Place" }
            Murmuration-Checksum:
              description: A part of that place.
              schema: { $ref: "#/components/schemas/Checksum" }
          content:
            application/octet-stream: {}
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404":
          description: "`no_snapshot`: none is sealed, or no peer within reach holds it. Ask again."
          content: *error
        "409":
          description: "`given_up`: all four that it keeps are of given-up events. Repair the peer, and ask again."
          content: *error
        "429": { $ref: "#/components/responses/NoRoom" }
        "503":
          description: "`fetching`: it has taken 5 s and goes on; the message has its progress. `disk`: its file could not be read just now. `stopped`."
          headers: *retry_after
          content: *error

  /v1/moves:
    post:
      operationId: play
      summary: Make a move in the world's game
      description: |
        Answers once the move has had its turn, and `/v1/state` includes it. A move is an event, so its errors and
        keys are those of `POST /v1/events`: after 504 or a broken connection, repeat the call with the same
        `Idempotency-Key`, and the move has one turn. In a game with topics, it is made in the one that `/v1/state` shows.
        A move that the allowances put off is made again as a new event, up to 20 times, and the answer is that of the last.
      parameters:
        - name: after
          in: query
          schema: { $ref: "#/components/schemas/FirstUse" }
        - name: Idempotency-Key
          in: header
          schema: { $ref: "#/components/schemas/IdempotencyKey" }
        - name: Idempotency-Key-Is-New
          in: header
          schema: { type: boolean }
      requestBody:
        description: The move's JSON, such as `["claim", 7]`. At most 16,384 bytes.
        required: true
        content:
          application/json: {}
      responses:
        "200":
          description: It has had its turn, whether or not the rules took it.
          content: &turn
            application/json:
              schema: { $ref: "#/components/schemas/Turn" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: "`no_game`, `key_reused`."
          content: *error
        "413": { $ref: "#/components/responses/TooLarge" }
        "429":
          description: "`busy`."
          headers: *retry_after
          content: *error
        "503": { $ref: "#/components/responses/GameWaits" }
        "504":
          description: "`unknown`: the move may have its turn, or has had it with an outcome that the peer has yet to compute. With the `cause` `lost`, the peer has skipped or lost that outcome, and a repeat will not help."
          content: *error

  /v1/state:
    get:
      operationId: state
      summary: Read the game's final state, or a part of it
      parameters:
        - name: path
          in: query
          description: Fields, rows, members and indices with `/` between them, as in `land/7/owner`. Write `~1` for a `/` in a name, and `~0` for a `~`.
          schema: { type: string }
        - name: after
          in: query
          description: With a table's path, only the rows after this one.
          schema: { type: string }
        - name: limit
          in: query
          description: With a table's path, at most so many rows.
          schema: { $ref: "#/components/schemas/Count" }
      responses:
        "200":
          description: All of it is of one moment.
          content:
            application/json:
              schema:
                type: object
                required: [position, hash, current_hash, time_ms, cursor, value]
                properties:
                  position: { $ref: "#/components/schemas/Position" }
                  hash: { type: string, description: "Of the whole state as this position left it. It is the same at every peer." }
                  current_hash: { type: string, description: "The same, with the timers that have fired since that position, as `value` has them." }
                  time_ms: { $ref: "#/components/schemas/WorldTime" }
                  cursor:
                    $ref: "#/components/schemas/NewsCursor"
                    description: Follow `/v1/news` after this to hear of every later change.
                  value: { description: A table is an object. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404":
          description: "`not_found`: the state has nothing at that path."
          content: *error
        "409": { $ref: "#/components/responses/NoGame" }
        "429": { $ref: "#/components/responses/NoRoom" }
        "503": { $ref: "#/components/responses/GameWaits" }

  /v1/entries:
    get:
      operationId: entries
      summary: List one level of the game's state, 50 entries at a time, as the status page does
      parameters:
        - { name: path, in: query, description: As in `/v1/state`., schema: { type: string } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
      responses:
        "200":
          description: Each `text` is JSON, cut off with `…` after 200 bytes in an entry, and after 64 KiB by itself.
          content:
            application/json:
              schema:
                type: object
                required: [position, entries, next, text]
                properties:
                  position: { $ref: "#/components/schemas/Position" }
                  entries:
                    type: array
                    items:
                      type: object
                      required: [name, rows, text]
                      properties:
                        name: { type: string }
                        rows: { type: [integer, "null"], description: A table has these in place of a text. }
                        text: { type: [string, "null"] }
                  next: { type: [string, "null"] }
                  text: { type: [string, "null"], description: "The value at the path, if that has no parts." }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { description: "`not_found`: the state has nothing at that path.", content: *error }
        "409": { $ref: "#/components/responses/NoGame" }
        "429": { $ref: "#/components/responses/NoRoom" }
        "503": { $ref: "#/components/responses/GameWaits" }

  /v1/news:
    get:
      operationId: news
      summary: Follow the game's news
      description: |
        An endless stream of JSON lines, which `docs/game-layer.md` lists. `changed` names the entries to read again,
        and after `loaded` or `patched` any may have changed. A `heartbeat` comes after 5 s of silence.

        To resume, at any peer, ask again with `after` set to the last `cursor`. That stream begins with `loaded`, and no line with a cursor comes twice. A peer
        keeps ten minutes or 16 MiB of news, and after a restart that of its last few snapshots. If it lacks some that follows the cursor, or a recovery
        or a rescue has given the cursor up, the stream says `{"type": "gap", "reason": "lost"}` and ends. Read `/v1/state`, and resume after its `cursor`.
      parameters:
        - $ref: "#/components/parameters/AllowGaps"
        - name: after
          in: query
          description: 0 is the very beginning. Without it, the stream has only what comes from now on.
          schema: { $ref: "#/components/schemas/NewsCursor" }
      responses:
        "200":
          description: It ends only at a gap, or if the game or the peer stops.
          content:
            application/x-ndjson: {}
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/NoGame" }
        "429": { $ref: "#/components/responses/NoRoom" }
        "503": { $ref: "#/components/responses/GameWaits" }

  /v1/commitments:
    post:
      operationId: commit
      summary: Commit to a secret value in a showdown that the game's rules have opened
      description: The peer stores the commitment, and reveals it in time even after a restart. A second one does nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, value]
              properties:
                name: { type: string }
                value: { description: "Any JSON of up to 1,000 bytes. Rules in Rust get its text." }
      responses:
        "204": { description: It is stored. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/NoGame" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "503": { $ref: "#/components/responses/GameWaits" }
        "504":
          description: "`unknown`: the game stopped meanwhile."
          content: *error

  /v1/activations:
    post:
      operationId: activate
      summary: Have the world play by another module, as its owner
      description: |
        Give one of `owner_key`, `request` and `signed`. Send the key only to a peer of your own. `murmuration game activate`
        sends a `request`, signs the `draft` that it gets, and sends that as `signed`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [module]
              properties:
                module: { type: string, contentEncoding: base64, description: The file from `murmuration game build`. }
                owner_key: { type: string, description: The text of the owner's key file. }
                request: { type: string, contentEncoding: base64 }
                signed: { type: string, contentEncoding: base64 }
                accept: { type: array, items: { type: string }, description: The names of the harms that a refusal has listed. }
                rescue: { type: boolean, description: "For a game that is stuck. The module takes effect where it stuck, and all later moves are played on it." }
      responses:
        "200":
          description: It has had its turn. If `ok` is false, the world keeps its rules, unless the reason lists topics that took the patch.
          content:
            application/json:
              schema:
                oneOf:
                  - { $ref: "#/components/schemas/Turn" }
                  - { type: object, required: [draft], properties: { draft: { type: string, contentEncoding: base64 } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/NoGame" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "503": { $ref: "#/components/responses/GameWaits" }
        "504":
          description: "`unknown`: it has not had its turn in five minutes, and may yet."
          content: *error

  /v1/players:
    get:
      operationId: players
      summary: Who is in the world
      description: |
        The list may be ahead of the game's stream. Show it, and let the game's rules go by `presence`
        items alone.
      responses:
        "200":
          description: In a world with presence, what the joins and leaves up to `position` add up to.
          content:
            application/json:
              schema:
                type: object
                required: [position, ids]
                properties:
                  position: { $ref: "#/components/schemas/Position" }
                  ids: { $ref: "#/components/schemas/PeerIds" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /v1/showdowns:
    post:
      operationId: commitReveal
      summary: Commit and reveal, for dice and sealed bids
      description: |
        Every copy of the game calls this with the same terms when its rules open a showdown, and applies
        the result when its stream reaches `reveal_by_ms`. The answer comes by then, so set no timeout.
        With a `value`, this peer also takes part: it publishes the value encrypted, and the key once
        `commit_by_ms` is sealed. It goes on if the connection breaks.

        The call may be repeated, and must be after the peer restarts. A player's first commitment counts,
        and any call reveals it. The showdown's own events start with the byte 0xff and `showdown`; skip
        them. `docs/rules.md` has the limits.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, after, commit_by_ms, reveal_by_ms]
              properties:
                name: { type: string, description: Tells it from others with the same terms. }
                after: { type: integer, minimum: 0, description: The position that opened it. }
                commit_by_ms: { $ref: "#/components/schemas/WorldTime" }
                reveal_by_ms: { $ref: "#/components/schemas/WorldTime" }
                players:
                  $ref: "#/components/schemas/PeerIds"
                  description: Who may take part. Without it, any member may.
                value:
                  $ref: "#/components/schemas/Payload"
                  description: At most 1,000 bytes. For a die, empty.
      responses:
        "200":
          description: The result, which is the same at every peer.
          content:
            application/json:
              schema:
                type: object
                required: [values, withheld, seed]
                properties:
                  values:
                    description: By player, what each committed to and revealed in time.
                    type: object
                    additionalProperties: { $ref: "#/components/schemas/Payload" }
                  withheld:
                    $ref: "#/components/schemas/PeerIds"
                    description: Those who committed and did not reveal.
                  seed:
                    description: 32 random bytes, or null if nobody revealed.
                    oneOf: [$ref: "#/components/schemas/Payload", type: "null"]
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: "`lost`: the peer lacks some of its events; load a snapshot from `through` on. `given_up`."
          content: *error
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/NoRoom" }
        "503":
          description: "`stopped`."
          headers: *retry_after
          content: *error

  /v1/ticket:
    get:
      operationId: ticket
      summary: A string with which a friend can join
      description: It holds the world's invite, so share it as you would a password.
      responses:
        "200":
          description: The ticket.
          content:
            application/json:
              schema:
                type: object
                required: [ticket]
                properties:
                  ticket: { type: string }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /v1/roots:
    post:
      operationId: setRoots
      summary: Give the peer a checkpoint to trust, or other contacts
      description: >-
        A peer that needs one of these says so in its status. Each field that is set replaces what the
        peer had, until it stops. Contacts are written KEY@HOST:PORT.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                trust: { type: [string, "null"], description: "A `checkpoint` from the status of a peer that you trust." }
                mark: { type: [string, "null"], description: "The mark of the ticket that `trust` is from. `murmuration roots --ticket` sends it." }
                expired: { type: boolean, description: "That ticket is over 30 days old, which is the period of trust." }
                join: { type: [array, "null"], items: { type: string } }
                lasting_contacts: { type: [array, "null"], items: { type: string } }
      responses:
        "204":
          description: The peer has taken them.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }

  /v1/modules/{hash}:
    post:
      operationId: fetchModule
      summary: Have the peer fetch and keep a module that it has skipped, as `game replay` does
      parameters:
        - { name: hash, in: path, required: true, schema: { type: string, pattern: "^[0-9a-f]{64}$" } }
      responses:
        "204":
          description: The peer has it.
        "400": { description: "`bad_request`: that is no hash.", content: *error }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { description: "`not_found`: no peer has sent it in 30 s.", content: *error }
        "503": { description: The peer has stopped., content: *error }

  /v1/suspend:
    post:
      operationId: suspend
      summary: Hand over this peer's seat, so that its machine can sleep
      description: Whatever the answer, the peer refuses events as `holding` until it is resumed. Its streams stay open.
      responses:
        "204":
          description: Nobody who plays on needs it any longer.
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { description: "`holding`: it has not handed over its seat in 200 rounds and 20 s, or was resumed.", content: *error }

  /v1/resume:
    post:
      operationId: resume
      summary: Have a suspended peer catch up and join again
      responses:
        "204":
          description: It has begun to, or was not suspended.
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /v1/roll-call:
    post:
      operationId: callRoll
      summary: Find out who is there, who is needed, and what a recovery would lose
      description: |
        The peer asks every member, and fetches the longest history that anyone proves. Asking takes
        2 s, and 10 ms more for each member that does not answer. Fetching adds up to 45 s.
      parameters:
        - name: ignore
          in: query
          description: |
            The keys of peers to treat as gone although they answer, with commas between them. Until the
            next roll call, a recovery may give up what only they have.
          schema: { type: string }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Roll" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: "`no_history`: it has yet to learn the roster. `not_holding`: it has diverged."
          content: *error
        "504":
          description: "`unknown`: the peer stopped meanwhile."
          content: *error

  /v1/recovery:
    post:
      operationId: recover
      summary: Go on without the members that were missing from a roll call
      description: |
        **This can lose accepted events**, so first show the owner the roll's `summary`. The peer uses
        the key once, and does not keep it. To keep the key from the peer altogether, use
        `murmuration world recover`, which signs by itself.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [roll, owner_key]
              properties:
                roll: { $ref: "#/components/schemas/Roll" }
                owner_key: { type: string, description: The contents of the owner's key file. }
      responses:
        "204":
          description: The recovery is on this peer's disk, and the world goes on.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: |
            Nothing changed. `not_holding`: the world has moved since the roll call, or that was
            another peer's, or one of the missing is back, or a peer that answers has a longer history.
            The peer calls the roll again to find out. `follows_only`: this peer has no vote key. `no_history`: it has no log.
          content: *error
        "413":
          description: "`too_large`. If `Content-Length` says so, the answer comes at once, and with no `100 Continue`."
          content: *error
        "504":
          description: "`unknown`: the peer stopped meanwhile."
          content: *error

  /v1/settings:
    get:
      operationId: getSettings
      summary: The settings that the owner can change, as far as this peer has followed its world
      responses:
        "200":
          description: The settings.
          content: &settings
            application/json:
              schema:
                type: object
                properties:
                  revision: { type: integer, description: How many times the owner has changed them. }
                allOf: [{ $ref: "#/components/schemas/Settings" }]
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
    post:
      operationId: changeSettings
      summary: Change some of the world's settings
      description: |
        Those that are left out stay as they are. The peer uses the key once, and does not keep it.
        `murmuration world set` signs by itself instead.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [settings, owner_key]
              properties:
                settings: { $ref: "#/components/schemas/Settings" }
                owner_key: { type: string, description: The contents of the owner's key file. }
      responses:
        "200":
          description: The change is sealed, and these are the settings now.
          content: *settings
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { description: "`too_large`.", content: *error }
        "503": { description: "`not_live`. Nothing changed.", content: *error }
        "504": { description: "`unknown`. It may yet be sealed, so read the settings.", content: *error }

  /v1/members:
    get:
      operationId: members
      summary: List a page of the members, in the order of their keys
      description: |
        The peer asks each member on the page for its own word, and waits up to 2 s for a silent one. An answer stands
        for 3 s. At most 100 members are asked in that time, and a call that has waited 6 s for its turn lists the rest unasked.
      parameters:
        - { name: from, in: query, description: "The least key, or its start.", schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 50, default: 50 } }
        - { name: only_voters, in: query, description: Only those that vote or are named to., schema: { type: boolean } }
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [members, next]
                properties:
                  members: { type: array, items: { $ref: "#/components/schemas/Member" } }
                  next: { type: [string, "null"], description: The `from` of the next page. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { description: "`stopped`.", content: *error }

  /v1/voters:
    get:
      operationId: voters
      summary: Who may vote, as far as this peer has followed its world
      responses:
        "200":
          description: The voters.
          content: &voters
            application/json:
              schema:
                type: object
                required: [named, revision, handing_over]
                properties:
                  named: { $ref: "#/components/schemas/PeerIds", description: "If there are none, any member may vote." }
                  revision: { type: integer, description: How many times the owner has changed them. }
                  handing_over: { type: boolean, description: "Others vote on, since too few of the named can yet." }
                  history: { $ref: "#/components/schemas/History" }
                  period: { type: integer, description: "The world's time in units of `round_ms`, by which a signed change expires." }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
    post:
      operationId: nameVoters
      summary: Name the only peers that may vote
      description: More than half of them must be members. `murmuration world set --voters` keeps the key from the peer.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [voters, owner_key]
              properties:
                voters: { $ref: "#/components/schemas/PeerIds", minItems: 1, maxItems: 28 }
                owner_key: { type: string, description: The contents of the owner's key file. }
      responses:
        "200": { description: The change is sealed., content: *voters }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { description: "`too_large`.", content: *error }
        "503": { description: "`not_live`. Nothing changed.", content: *error }
        "504": { description: "`unknown`. It can take effect for a minute of the world's time.", content: *error }

  /v1/bans:
    post:
      operationId: ban
      summary: Ban a key, and void its certificates
      description: A certificate that is signed later lifts the ban. `murmuration world ban` keeps the key from the peer.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [player, owner_key]
              properties:
                player: { type: string, description: "Its public key, which is the `broadcaster` of its events." }
                owner_key: { type: string, description: The contents of the owner's key file. }
      responses:
        "204":
          description: The ban is sealed.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { description: "`too_large`.", content: *error }
        "503": { description: "`not_live`. Nothing changed.", content: *error }
        "504": { description: "`unknown`. Try again.", content: *error }

  /v1/commands:
    post:
      operationId: enactCommand
      summary: Put a signed revocation, change of the settings or the voters, or recovery into effect
      description: It must be signed by the world's owner. Sending one twice does no harm.
      requestBody:
        required: true
        content:
          text/plain:
            schema: { type: string, pattern: "^murmuration-command-1:" }
      responses:
        "204":
          description: This peer's history holds it.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: A recovery is refused, as in `/v1/recovery`.
          content: *error
        "503":
          description: "`not_live`: a revocation or a change of the settings, at a peer that cannot publish."
          content: *error
        "504":
          description: "`unknown`: it has not taken effect within 30 s, and still may."
          content: *error

  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain: {}
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /healthz:
    get:
      operationId: health
      summary: Whether the process is running
      description: |
        It says nothing of the peer's state; `/v1/status` does.

        Anyone on the machine can listen on the port of a peer that is down. So a client should start
        each connection with a challenge, and send the token on that connection only if the proof is right.
        Any other path answers a challenge too, even as it refuses the request.

        A process at another port can pass the challenge on to the peer, as a tunnel does. A client that cannot rule
        that out should keep the token, and sign the request: `Authorization: Murmuration NONCE DIGEST CODE`. `DIGEST` is
        the SHA-256 of the body, and `CODE` the HMAC-SHA256 of `request NONCE DIGEST METHOD PATH?QUERY` under the token, both in
        lowercase hexadecimal. For each of `idempotency-key`, `idempotency-key-is-new` and `last-event-id` that the request has,
        in that order, a line feed and `name:value` are added to that text.
      security: []
      parameters:
        - name: Murmuration-Challenge
          in: header
          description: Random text that was never used before.
          schema: { type: string }
      responses:
        "200":
          description: "`ok`."
          headers:
            Murmuration-Proof:
              description: |
                If there was a challenge: `PORT CODE`. `PORT` is the one that the peer listens on, and `CODE` is
                the HMAC-SHA256 of `peer PORT CHALLENGE` under the token, in lowercase hexadecimal.
              schema: { type: string }
            Murmuration-Nonce:
              description: If there was a challenge, the `NONCE` for one signed request to this run of the peer.
              schema: { type: string }
          content:
            text/plain: {}
        "403": { $ref: "#/components/responses/Forbidden" }

  /openapi.yaml:
    get:
      operationId: openapi
      summary: This description
      responses:
        "200":
          description: This file.
          content:
            application/yaml: {}
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /:
    get:
      operationId: statusPage
      summary: The status page
      description: |
        The page itself holds no data. Without a token it comes with status 401, takes the token
        from the address (`/#token=TOKEN`) or asks for it, and then calls the API.
      responses:
        "200": &page
          description: The page.
          content:
            text/html: {}
        "401": *page
        "403": { $ref: "#/components/responses/Forbidden" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
    query_token: { type: apiKey, in: query, name: access_token }

  parameters:
    After:
      name: after
      in: query
      description: Start with the event after this place or position. 0 is the very beginning.
      schema: { $ref: "#/components/schemas/Place" }
    History:
      name: history
      in: query
      description: With a position in place of a `place`, the `history` of the item that had it.
      schema: { $ref: "#/components/schemas/History" }
    Checksum:
      name: checksum
      in: query
      description: Likewise its `checksum`. 0 means none.
      schema: { $ref: "#/components/schemas/Checksum" }
    Clock:
      name: clock
      in: query
      description: Send a `time` item whenever the world's time has moved and there is nothing else to send.
      schema: { type: boolean, default: false }
    AllowGaps:
      name: allow_gaps
      in: query
      description: Go on past `lost` gaps, for a reader that needs no whole history.
      schema: { type: boolean, default: false }
    Cursor:
      name: cursor
      in: query
      description: Start after this cursor's position. If there is no such cursor, after `after`, or 0.
      schema: { $ref: "#/components/schemas/CursorName" }

  responses:
    BadRequest:
      description: "`bad_request`: the message says what is wrong."
      content: *error
    Unauthorized:
      description: "`unauthorized`: the token is missing or wrong."
      content: *error
    Forbidden:
      description: "`forbidden`: the `Host` or `Origin` may belong to a hostile web page."
      content: *error
    CursorsUnknown:
      description: "`joining`: a peer with no log, whose world file is from before the founding, cannot tell yet whether its cursors are of its world."
      headers: *retry_after
      content: *error
    NoRoom:
      description: "`busy`: the peer's memory for streams, sockets, showdowns and snapshots is used up."
      headers: *retry_after
      content: *error
    NoGame:
      description: "`no_game`: the world has no module of rules, or the program that has the peer has no session open. `given_up`: repair the peer."
      content: *error
    GameWaits:
      description: "`game_waits`: the game has not caught up within 10 s, and the message says why. Any other code is of what stopped the game or the peer."
      headers: *retry_after
      content: *error
    Disk:
      description: "`disk`: the change could not be written."
      content: *error
    TooLarge:
      description: "`too_large`."
      content: *error

  schemas:
    Settings:
      type: object
      description: docs/owner.md explains each.
      properties:
        publisher_bytes_per_s: { type: integer }
        capacity_bytes_per_s: { type: integer }
        certified: { type: boolean, description: It can only be turned on. }
        clients_read_only: { type: boolean, description: Whether only members may publish. }
        seats: { type: integer }
        liars_percent: { type: integer }
        rollbacks: { type: [integer, "null"], description: Null is the default. }
        epoch_rounds: { type: integer }
        lasting_contacts:
          type: [array, "null"]
          items: { type: string }
          description: The whole list. Until the owner sets it, it is null, and each peer goes by its world file.
    Position: { type: integer, minimum: 0 }
    Count: { type: integer, minimum: 0 }
    PeerId: { type: string, pattern: "^[0-9a-f]{64}$" }
    PeerIds: { type: array, items: { $ref: "#/components/schemas/PeerId" } }
    WorldTime:
      type: integer
      minimum: 0
      description: The length of the world's rounds so far. It stands still while the world holds.
    EventId: { type: string, pattern: "^[0-9]+-[0-9a-f]{64}-[0-9]+$" }
    Payload: { type: string, contentEncoding: base64, description: "Standard base64, padded." }
    Topic:
      type: string
      minLength: 1
      maxLength: 64
      description: Up to 64 bytes of UTF-8, with no control character. A client can take only some topics.

    IdempotencyKey:
      type: string
      minLength: 1
      maxLength: 128
      description: |
        UTF-8, also in a header, with no space at either end. A key of the form `seq.RUN.N`, with 32 random
        hexadecimal digits and a decimal count, is numbered: a peer takes any amount of those. It keeps the
        receipts of the latest 131,072, and answers 504 to a retry of an earlier one, which it never sends again.
    Place:
      type: string
      pattern: "^[0-9A-Za-z@:._~-]{1,63}$"
      description: |
        Opaque, and safe in a URL. It tells a position from any other of that number, at any peer. A bare position
        is taken for a place too, wherever it can mean only one event.
    Checksum:
      type: integer
      minimum: 0
      maximum: 4294967295
      description: Of all the events up to a place. It tells orders apart that no recovery does, as after a restored backup.
    History:
      type: integer
      minimum: 0
      description: 0 until the owner recovers the world, and then a number that grows with the date of the latest recovery.
    CursorName: { type: string, pattern: "^[A-Za-z0-9._-]{1,64}$" }
    State:
      type: string
      enum: [joining, catching_up, live, holding, diverged, stopped]

    Error:
      type: object
      required: [error, message]
      properties:
        error: { type: string, description: "A stable code for programs, from `docs/errors.md`." }
        message: { type: string, description: What happened and what to do about it. }
        retry_after_ms: { $ref: "#/components/schemas/Count" }
        cause: { type: string, description: "With `stopped`, the code of what stopped the peer. With a move's `unknown`, it may be `lost`." }
        stands: { $ref: "#/components/schemas/Position" }
        generation: { $ref: "#/components/schemas/Generation" }
        through: { type: integer, minimum: 0, description: "With `lost`, the position from which on a snapshot makes up for it. With a ban's `bad_request`, the date through which it must be signed, in milliseconds since 1970." }

    Receipt:
      type: object
      required: [id, position, place]
      properties:
        place: { $ref: "#/components/schemas/Place" }
        id: { $ref: "#/components/schemas/EventId" }
        position: { $ref: "#/components/schemas/Position" }

    Turn:
      type: object
      required: [ok, reason, position]
      properties:
        ok: { type: boolean, description: "Whether the rules took it." }
        reason: { type: [string, "null"], description: Why not. }
        position: { $ref: "#/components/schemas/Position" }
        id: { $ref: "#/components/schemas/EventId" }

    NewsCursor: { type: string, description: Names one piece of a world's news. It is the same at every peer. }

    Game:
      type: object
      required: [state, reason, module, version, position, hash, rescued_at, recoveries, entries, bytes, failures, last_failure]
      properties:
        state: { enum: [ready, joining, holding, gap, desync, recovery, rules, stopped] }
        reason: { type: string, description: "Why, in a sentence for people." }
        module: { type: [string, "null"], description: The hash of the module that it plays by. }
        version: { type: [integer, "null"], description: The version of that module's rules. }
        position: { $ref: "#/components/schemas/Position" }
        hash: { type: [string, "null"], description: As in `/v1/state`. }
        rescued_at: { type: integer, description: "The position of the owner's last rescue, or zero." }
        recoveries:
          type: array
          description: The recoveries of the history that stands, the oldest first.
          items:
            type: object
            required: [history, position, time_ms]
            properties:
              history: { type: integer, description: The history that it began. }
              position: { type: integer, description: The last position that it kept. }
              time_ms: { type: [integer, "null"], description: "The world's time then, unless an earlier release made it." }
        entries: { type: integer, description: The fields and rows of the state. }
        bytes: { type: integer, description: Their size. }
        failures: { type: integer, description: The rules that have failed since the peer started. }
        last_failure: { type: [string, "null"], description: The cause and the place of the last. }

    FirstUse:
      type: integer
      minimum: 0
      description: |
        For a retry, a position that was delivered before its key was first used. If the peer has forgotten that far
        back, it answers 504 and makes no second event.
    Publication:
      type: object
      required: [payload]
      properties:
        topic: { $ref: "#/components/schemas/Topic" }
        payload: { $ref: "#/components/schemas/Payload" }
        idempotency_key: { $ref: "#/components/schemas/IdempotencyKey" }
        after: { $ref: "#/components/schemas/FirstUse" }

    Fate:
      type: object
      required: [fate]
      properties:
        fate:
          enum: [delivered, pending, never, unknown]
          description: |
            `delivered`: its event has this `id`, `position` and `place`. `pending`: its event is on its way, or
            the peer has yet to see the rounds that could hold it; ask again. `never`: it has no event,
            and will have none unless it is published again. `unknown`: its event could be in history
            that the peer has forgotten, that nobody retains, or that a recovery gave up.
        id: { type: string }
        position: { type: integer, minimum: 1 }
        place: { $ref: "#/components/schemas/Place" }

    Outcome:
      description: What `POST /v1/events` would have answered, with its `status`. `skipped` is 424.
      type: object
      required: [status]
      properties:
        status: { type: integer }
      oneOf:
        - $ref: "#/components/schemas/Receipt"
        - $ref: "#/components/schemas/Error"

    SocketPublication:
      allOf:
        - $ref: "#/components/schemas/Publication"
        - type: object
          required: [type, ref]
          properties:
            type: { const: publish }
            ref: { type: integer, minimum: 0, description: The client's own number for this call. }

    SocketResult:
      allOf:
        - $ref: "#/components/schemas/Outcome"
        - type: object
          required: [type, ref]
          properties:
            type: { const: result }
            ref: { type: [integer, "null"], description: Null only if the message had no readable `ref`. }

    Item:
      oneOf:
        - $ref: "#/components/schemas/Event"
        - $ref: "#/components/schemas/Gap"
        - $ref: "#/components/schemas/Presence"
        - $ref: "#/components/schemas/Time"
        - $ref: "#/components/schemas/Desync"
        - $ref: "#/components/schemas/Heartbeat"
        - $ref: "#/components/schemas/Refusal"

    Event:
      type: object
      required: [type, position, place, history, checksum, id, timestamp, time_ms, broadcaster, payload]
      properties:
        type: { const: event }
        place: { $ref: "#/components/schemas/Place" }
        checksum: { $ref: "#/components/schemas/Checksum" }
        history: { $ref: "#/components/schemas/History" }
        position: { $ref: "#/components/schemas/Position" }
        id: { $ref: "#/components/schemas/EventId" }
        timestamp: { type: integer, minimum: 0, description: "Logical time, not the time of day." }
        time_ms: { $ref: "#/components/schemas/WorldTime" }
        broadcaster: { $ref: "#/components/schemas/PeerId" }
        topic: { $ref: "#/components/schemas/Topic" }
        payload: { $ref: "#/components/schemas/Payload" }

    Gap:
      type: object
      required: [type]
      properties:
        type: { const: gap }
      oneOf:
        - $ref: "#/components/schemas/Late"
        - $ref: "#/components/schemas/Lost"
        - $ref: "#/components/schemas/GivenUp"

    Late:
      description: Events came after their place had passed. No peer delivers them; the world is intact.
      type: object
      required: [reason, after, count, message]
      properties:
        reason: { const: late }
        after: { $ref: "#/components/schemas/Position" }
        count: { $ref: "#/components/schemas/Count" }
        message: { type: string }

    Lost:
      description: This stream lacks positions `after + 1` to `through`, which others delivered.
      type: object
      required: [reason, after, through, place, history, checksum, message]
      properties:
        reason: { const: lost }
        place: { $ref: "#/components/schemas/Place" }
        after: { $ref: "#/components/schemas/Position" }
        through: { $ref: "#/components/schemas/Position" }
        history: { $ref: "#/components/schemas/History" }
        checksum: { $ref: "#/components/schemas/Checksum" }
        message: { type: string }

    GivenUp:
      description: The owner's recovery or a restored backup gave up the events after `stands`. This is the stream's last item.
      type: object
      required: [reason, stands, message]
      properties:
        reason: { const: given_up }
        stands: { $ref: "#/components/schemas/Position" }
        message: { type: string }

    Presence:
      description: A player joined or left. Only a world made with `--presence` has these.
      type: object
      required: [type, position, place, history, checksum, timestamp, time_ms, peer, joined]
      properties:
        type: { const: presence }
        timestamp: { type: integer, minimum: 0, description: "Logical time." }
        place: { $ref: "#/components/schemas/Place" }
        checksum: { $ref: "#/components/schemas/Checksum" }
        position: { $ref: "#/components/schemas/Position" }
        history: { $ref: "#/components/schemas/History" }
        time_ms: { $ref: "#/components/schemas/WorldTime" }
        peer: { $ref: "#/components/schemas/PeerId" }
        joined: { type: boolean }

    Time:
      description: |
        Nothing with an earlier `time_ms` will follow. Which of these come differs from peer to peer. To
        wake at one place everywhere, run each timer just before the first item of any type whose `time_ms`
        has reached it, and give it its own time.
      type: object
      required: [type, time_ms, place]
      properties:
        type: { const: time }
        place: { $ref: "#/components/schemas/Place" }
        time_ms: { $ref: "#/components/schemas/WorldTime" }

    Desync:
      description: |
        The game's snapshot at `position` differs from the one that the world has sealed, or from that of as many
        other games. Ask for a snapshot from there on until there is one, load it, and open a new stream after it. A stream says this once, wherever it is.
      type: object
      required: [type, position, message]
      properties:
        type: { const: desync }
        position: { $ref: "#/components/schemas/Position" }
        message: { type: string }

    Heartbeat:
      description: >-
        Sent when the peer's state or its cause changes, and after 5 s of silence, so that a reader can
        tell a quiet world from a dead peer.
      type: object
      required: [type, state, cause]
      properties:
        type: { const: heartbeat }
        cause: { $ref: "#/components/schemas/Cause" }
        state: { $ref: "#/components/schemas/State" }

    Refusal:
      description: The stream's last item, if it ends while the peer runs on and nothing was given up.
      type: object
      required: [type, error, message]
      properties:
        type: { const: refusal }
        error: { type: string, description: "`lost`, `checksum_needed`, `unknown_history` or `disk`." }
        through: { $ref: "#/components/schemas/Count" }
        message: { type: string }
        retry_after_ms: { $ref: "#/components/schemas/Count" }

    Cursor:
      type: object
      required: [name, position, place, generation]
      properties:
        place: { $ref: "#/components/schemas/Place" }
        name: { $ref: "#/components/schemas/CursorName" }
        position: { $ref: "#/components/schemas/Position" }
        history: { type: [integer, "null"] }
        checksum: { $ref: "#/components/schemas/Checksum" }
        generation: { $ref: "#/components/schemas/Generation" }

    Generation:
      type: integer
      minimum: 0
      description: Changes whenever the cursor is deleted or goes back.

    Snapshot:
      type: object
      required: [position, bytes, hash]
      properties:
        position: { $ref: "#/components/schemas/Position" }
        bytes: { type: integer }
        hash: { type: string, pattern: "^[0-9a-f]{64}$", description: What peers compare. }

    Cause:
      description: Why a peer is in its state. `docs/errors.md` says what to do about each.
      enum: [no_answer, fetching_roster, choosing_start, awaiting_place, rejoining, replaying, sitting_out,
        publishing, awaiting_seat, suspended, keys_unknown, throttled, outnumbered, stalled, resuming,
        folder_is_copy, folder_is_behind, recoveries_unknown, given_checkpoint_gone,
        checkpoint_not_served, no_root, lasting_contacts_disagree, lasting_contacts_silent,
        contacts_disagree, contacts_silent, conflicting_proofs, given_up, stopped, disk_stalled, lone_contact, too_old, resting,
        delayed]

    Status:
      type: object
      required: [state, cause, reason, reach, reach_reason,
        is_copy, contact, members, council, shortfall, checkpoint, position, place,
        retained_after, retained_bytes, round, rounds_behind, round_ms, time_ms, rules, clock_error_us,
        uplink_bytes_per_s, links, gaps, snapshots, sealed_snapshot, desync, game, totals, uptime_s, version]
      properties:
        state: { $ref: "#/components/schemas/State" }
        cause: { $ref: "#/components/schemas/Cause" }
        reason: { type: string, description: "Why, in a sentence for people." }
        reach:
          description: From where others can dial it.
          enum: [public, port_opened, this_machine, not_asked, no_upnp, router_refused, double_nat, name_not_found, name_only, router_offline, small_mtu]
        reach_reason: { type: string, description: "The same, and what to do about it, for people." }
        is_copy:
          type: boolean
          description: Its data directory is a copy, and the world has not gone on with it yet.
        contact: { type: string, description: What `--join` takes. }
        members: { type: integer, description: This peer included. }
        council: { $ref: "#/components/schemas/Council" }
        shortfall:
          description: |
            Who is needed, while it is holding. A peer with more than 48 members knows only after a
            roll call.
          oneOf: [$ref: "#/components/schemas/Shortfall", type: "null"]
        checkpoint: { type: [string, "null"], description: "The latest, as `--trust` takes it." }
        position: { type: integer, description: The last one delivered. }
        place: { $ref: "#/components/schemas/Place" }
        history: { $ref: "#/components/schemas/History" }
        ledger_version: { type: integer, description: "The version of the world's rules. It rises once enough members run a release with a later one." }
        stands_through:
          type: [integer, "null"]
          description: If a recovery has given up the end of its log, the last position that stands.
        retained_after: { type: integer, description: The log holds all that follows this position. }
        unfetched:
          type: [object, "null"]
          description: The next events that it has skipped and has yet to fetch.
          required: [after, through]
          properties: { after: { type: integer }, through: { type: integer } }
        snapshot_progress:
          type: [object, "null"]
          description: How much it has of a snapshot that it is fetching.
          required: [bytes, total_bytes]
          properties: { bytes: { type: integer }, total_bytes: { type: integer } }
        retained_bytes: { type: integer }
        round: { type: integer, description: The last one delivered. }
        rounds_behind: { type: integer, description: "How far its links have delivered beyond that, in periods of `round_ms`." }
        round_ms: { type: integer }
        time_ms: { $ref: "#/components/schemas/WorldTime" }
        rules: { type: string, description: "The rules that the world names, which may be empty." }
        clock_error_us: { type: integer, description: Its logical clock's lead over its links'. }
        uplink_bytes_per_s: { type: integer, description: What it believes its uplink can carry. }
        links:
          type: array
          items:
            type: object
            required: [peer, round_trip_ms, alive]
            properties:
              peer: { $ref: "#/components/schemas/PeerId" }
              round_trip_ms: { type: [number, "null"] }
              alive: { type: boolean }
        gaps:
          description: The last few that its streams reported, oldest first.
          type: array
          items:
            oneOf: [$ref: "#/components/schemas/Late", $ref: "#/components/schemas/Lost"]
        snapshots:
          description: Those that it holds, oldest first.
          type: array
          items: { $ref: "#/components/schemas/Snapshot" }
        sealed_snapshot:
          description: The newest whose hash the world has sealed.
          oneOf: [$ref: "#/components/schemas/Snapshot", type: "null"]
        game:
          description: The game that it runs, if the world has a module of rules.
          oneOf: [$ref: "#/components/schemas/Game", type: "null"]
        desync:
          description: Set while the game's last snapshot that could be compared differs from the sealed one, or from that of as many other games.
          oneOf:
            - type: "null"
            - type: object
              required: [own, sealed, is_settled, message]
              properties:
                own: { $ref: "#/components/schemas/Snapshot" }
                sealed: { $ref: "#/components/schemas/Snapshot" }
                is_settled:
                  description: False while the games are split. `sealed` is then only what other games reported, and there is none to load.
                  type: boolean
                message: { type: string }
        totals:
          description: Counts since the start. `/metrics` explains each.
          type: object
          additionalProperties: { type: integer }
        uptime_s: { type: integer }
        version: { type: string }

    Roll:
      type: object
      required: [summary, caller, is_member, history, latest_history, round, position, chain, survivors, missing, shortfall]
      properties:
        summary: { type: string, description: "What a recovery would do and lose, for people." }
        caller: { $ref: "#/components/schemas/PeerId" }
        is_member: { type: boolean, description: Whether the caller is on the roster. }
        history: { type: integer, description: The history that the caller is in. }
        latest_history: { type: integer, description: "The latest that it has heard of. If that is another, a recovery gives it up." }
        round: { type: integer, description: The last of the caller's history. }
        position: { type: integer, description: "A recovery keeps every event up to here." }
        chain: { type: string, description: The hash of that history. }
        survivors:
          description: The others that answered.
          type: array
          items:
            type: object
            required: [id, position, slot]
            properties:
              id: { $ref: "#/components/schemas/PeerId" }
              position: { type: integer, description: How far it says that its history goes. }
              slot: { type: [integer, "null"], description: "Its place; null if it must join again." }
        missing:
          description: The contacts of the members that did not answer.
          type: array
          items: { type: string }
        shortfall: { $ref: "#/components/schemas/Shortfall" }

    Member:
      type: object
      required: [id, role, standing, named, relayed, line, silent, says]
      additionalProperties: false
      properties:
        id: { $ref: "#/components/schemas/PeerId" }
        role: { enum: [hub, feeder, seat, voter, follower], description: The first of these that it is. A voter may be drawn for a seat. }
        standing: { enum: [joining, member, suspected, leaving, evicted] }
        named: { type: boolean, description: The owner has named it as a voter. }
        relayed: { type: boolean }
        line: { enum: [weak, ordinary, strong, null], description: The class that it has declared. A world of up to 48 has none. }
        silent: { type: boolean }
        says:
          type: [object, "null"]
          description: Its own word, which nobody checks.
          additionalProperties: false
          properties:
            state: { $ref: "#/components/schemas/State" }
            lag_ms: { type: integer, description: "How far it is behind this peer, in the world's time." }
            positions_behind: { type: integer }
            uplink_bytes_per_s: { type: integer, description: As it has measured or guessed that. }
            version: { type: string, description: Its release. }
            ledger_version: { type: integer, description: The last that it knows. }
            game:
              type: [object, "null"]
              properties:
                state: { enum: [ready, waiting, desync, rules] }
                version: { type: [integer, "null"], description: Of the rules that it has got to. }
                position: { $ref: "#/components/schemas/Position" }
    Shortfall:
      type: object
      required: [seats, restarted, blank, keyless, absent, needed, needed_if_running]
      properties:
        seats: { type: integer, description: The size of the next round's council. }
        restarted: { type: integer, description: "Seats that answered and have restarted." }
        blank: { type: integer, description: "Those that lost their logs. They count only if all vote." }
        keyless: { type: integer, description: Those that lost their vote keys. They never count. }
        absent:
          description: The contacts of the seats that did not answer.
          type: array
          items: { type: string }
        needed:
          description: How many of those must start again with their logs. Null if all are too few.
          type: [integer, "null"]
        needed_if_running:
          description: How many would do if they are still running, and were only cut off.
          type: [integer, "null"]

    Council:
      description: The members that vote on the next round. All is zero until the peer has the roster.
      type: object
      required: [seats, liars, quorum, grown_quorum, seated, liars_percent, equivocators]
      additionalProperties: false
      properties:
        seats: { type: integer }
        liars: { type: integer, description: How many seats may lie. }
        quorum: { type: integer, description: How many seal a round. }
        grown_quorum: { type: integer, description: The same if some of them have just restarted. }
        seated: { type: boolean, description: Whether this peer has a seat. }
        liars_percent: { type: integer, description: The share of liars that the world is set to bear. }
        equivocators:
          description: The members that signed two conflicting proofs, if that is why it is `diverged`.
          type: array
          items: { $ref: "#/components/schemas/PeerId" }

    Sample:
      description: Bytes, `accepted` and `accepted_total_ms` are totals since the start.
      type: object
      required: [uptime_ms, state, position, bytes_sent, bytes_received, accepted,
        accepted_total_ms, accepted_slowest_ms, median_round_trip_ms]
      properties:
        uptime_ms: { type: integer }
        state: { $ref: "#/components/schemas/State" }
        position: { $ref: "#/components/schemas/Position" }
        bytes_sent: { type: integer }
        bytes_received: { type: integer }
        accepted: { type: integer, description: Events accepted through this API. }
        accepted_total_ms: { type: number, description: The sum of their latencies. }
        accepted_slowest_ms: { type: number, description: The largest since the last sample. }
        median_round_trip_ms: { type: [number, "null"] }
