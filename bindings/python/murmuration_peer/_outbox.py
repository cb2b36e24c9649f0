"""The events that a client has yet to get accepted, and the batches that carry them.

Batches go out without waiting for answers, and each names the events before it, so the peer
takes them in order or not at all. Once one fails, those under way are awaited, and all that is left
goes again from its start.
"""

import base64
import json
import re
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException
from typing import Any

from ._keys import NumberedKeys
from ._types import Receipt, Refused, Unknown, parse

_MAX_EVENTS = 1000
_MAX_BYTES = 1 << 20
_MAX_KEY_BYTES = 128
_MAX_TOPIC_BYTES = 64
# Together these keep a steady flow going while an answer takes up to 1.3 s.
_MAX_FLIGHTS = 64
_PACE_S = 0.02
_PAUSE_S = 0.2
# A peer remembers a key for ten minutes. A retry that may be later says that its key is old.
_KEY_LIFE_S = 9 * 60
_MAX_UNKNOWN_KEYS = 65_536
_SKIPPED = 424
_BUSY = (429, 503)

_Result = dict[str, Any]
"""What a batch says of one event. Its `status` is 0 if the peer was not reached."""


class Silent(TimeoutError):
    """A peer that takes a connection and says nothing leaves a call in doubt, at whatever step."""


@dataclass
class _Call:
    payload: str
    key: str
    is_key_given: bool
    deadline: float
    topic: str | None
    after: int | None
    first_s: float
    """The date of the first call with its key."""
    outcome: "Future[Receipt]" = field(default_factory=Future)
    in_doubt: bool = False
    """Once one attempt may have landed, no later refusal can vouch for the whole call."""


@dataclass
class _Flight:
    calls: list[_Call]
    answer: HTTPConnection | _Result
    """Where it will come, or why none will."""
    give_up_at: float = 0.0


class Outbox:
    """Publishes in the order of its calls, on a thread that lasts while any is open."""

    def __init__(
        self,
        post: Callable[[bytes, float], HTTPConnection],
        explain: Callable[[], str],
        timeout: float,
    ) -> None:
        """`post` sends a batch that has a deadline, and does not wait for the answer."""
        self._post, self._explain, self._timeout = post, explain, timeout
        self._keys = NumberedKeys()
        self._lock = threading.Lock()
        self._queue: deque[_Call] = deque()
        self._is_sending = False
        self._unknown: dict[str, float] = {}
        """The same date for the keys whose calls have ended as unknown, oldest first."""
        self.open: dict[Future[Receipt], str] = {}
        """The keys of the calls that have not ended."""

    def add(
        self, payload: bytes, key: str | None, topic: str | None, after: int | None
    ) -> tuple[str, "Future[Receipt]"]:
        """Queues an event, and returns its key and its outcome."""
        text = base64.b64encode(payload).decode()
        with self._lock:
            deadline = time.monotonic() + self._timeout
            own_key = self._keys.next() if key is None else key
            first_s = self._unknown.get(own_key, time.time())
            call = _Call(text, own_key, key is not None, deadline, topic, after, first_s)
            if after is not None and not (type(after) is int and 0 <= after < 1 << 64):
                call.outcome.set_exception(Refused("bad_request", "`after` is a position"))
                return own_key, call.outcome
            if key is not None and not _is_portable(key):
                # The peer would turn down the whole batch.
                advice = f"1 to {_MAX_KEY_BYTES} bytes of UTF-8, with no space at either end"
                call.outcome.set_exception(Refused("bad_request", f"a key takes {advice}"))
                return key, call.outcome
            if topic is not None and not _is_topic(topic):
                advice = f"1 to {_MAX_TOPIC_BYTES} bytes of UTF-8, with no control character"
                call.outcome.set_exception(Refused("bad_request", f"a topic takes {advice}"))
                return own_key, call.outcome
            call.outcome.add_done_callback(self._keys.heed)
            self._queue.append(call)
            if not self._is_sending:
                threading.Thread(target=self._send_all, daemon=False).start()
                self._is_sending = True
        return call.key, call.outcome

    def _send_all(self) -> None:
        while True:
            failed = self._send_until_one_fails()
            again, pause = self._sort_out(failed)
            with self._lock:
                self._queue.extendleft(reversed(again))
                self._is_sending = bool(self._queue)
                if not self._is_sending:
                    return
            time.sleep(pause)

    def _send_until_one_fails(self) -> list[tuple[_Call, _Result]]:
        """Returns the calls that were not accepted, once no batch is under way."""
        flights: deque[_Flight] = deque()
        failed: list[tuple[_Call, _Result]] = []
        next_at = 0.0
        while flights or (self._queue and not failed):
            has_room = len(flights) < _MAX_FLIGHTS and time.monotonic() >= next_at
            is_due = self._queue and not failed and (has_room or not flights)
            if is_due and len(follows := _last_keys(flights)) <= _MAX_EVENTS:
                flights.append(self._launch(follows))
                next_at = time.monotonic() + _PACE_S
            if (results := _results(flights[0])) is not None:
                for call, result in zip(flights.popleft().calls, results, strict=True):
                    if result["status"] == 200:
                        self._unknown.pop(call.key, None)
                        call.outcome.set_result(parse(Receipt, result))
                    else:
                        failed.append((call, result))
        return failed

    def _launch(self, follows: list[str]) -> _Flight:
        calls = [self._queue.popleft()]
        size = len(calls[0].payload)
        while self._queue and len(calls) < _MAX_EVENTS:
            if (size := size + len(self._queue[0].payload)) > _MAX_BYTES:
                break
            calls.append(self._queue.popleft())
        events = [
            {
                "payload": it.payload,
                "topic": it.topic,
                "after": self._first_use(it),
                "idempotency_key": it.key,
                "idempotency_key_is_new": not (it.is_key_given or it.in_doubt),
            }
            for it in calls
        ]
        body = json.dumps({"events": events, "follows": follows}).encode()
        try:
            connection = self._post(body, calls[0].deadline)
        except Refused as refusal:
            return _Flight(calls, {"status": 401, "error": refusal.code, "message": str(refusal)})
        except (OSError, ValueError, HTTPException) as error:
            return _Flight(calls, _unreachable(error, may_have_landed=isinstance(error, Silent)))
        return _Flight(calls, connection, time.monotonic() + (connection.timeout or 0))

    def _first_use(self, call: _Call) -> int | None:
        """A position from before the first call with its key, if the peer may have forgotten that."""
        is_retry = call.in_doubt or call.key in self._unknown
        is_late = is_retry and time.time() - call.first_s > _KEY_LIFE_S
        return 0 if call.after is None and is_late else call.after

    def _sort_out(self, failed: list[tuple[_Call, _Result]]) -> tuple[list[_Call], float]:
        """Ends the calls that have failed for good. Returns the rest, and how long they wait."""
        again: list[_Call] = []
        now, pause, state = time.monotonic(), 0.0, ""
        obstacle: _Result | None = None
        for call, result in failed:
            status = result["status"]
            call.in_doubt |= status >= 500 and status not in _BUSY
            is_final = 400 <= status < 500 and status not in (_SKIPPED, *_BUSY)
            if status != _SKIPPED:
                obstacle = None if is_final else result
            elif obstacle:
                result = obstacle
            wait = result.get("retry_after_ms", _PAUSE_S * 1000) / 1000 if obstacle else 0.0
            is_down = result["error"] == "unreachable"
            if not is_final and now + wait <= call.deadline:
                again.append(call)
                pause = pause or wait
            elif call.in_doubt or (is_down and call.is_key_given):
                self._unknown[call.key] = call.first_s
                if len(self._unknown) > _MAX_UNKNOWN_KEYS:
                    del self._unknown[next(iter(self._unknown))]
                state = state or self._explain()
                message = f"the event is still pending: {state}; ask again with its key"
                call.outcome.set_exception(Unknown("unknown", message, call.key))
            else:
                retry_after = None if is_final else wait
                call.outcome.set_exception(Refused(result["error"], result["message"], retry_after))
        return again, pause


def _last_keys(flights: deque[_Flight]) -> list[str]:
    """A made-up key stands for all before it. A given one may have had its event long ago."""
    keys = []
    for call in (call for flight in reversed(flights) for call in reversed(flight.calls)):
        keys.append(call.key)
        if not call.is_key_given:
            break
    return keys


def _results(flight: _Flight) -> list[_Result] | None:
    """What became of a batch's events, unless its answer takes more than another moment."""
    connection, count = flight.answer, len(flight.calls)
    if isinstance(connection, dict):
        return [connection] * count
    try:
        if not _has_spoken(connection.sock) and time.monotonic() < flight.give_up_at:
            return None
        with closing(connection):
            if not _has_spoken(connection.sock):
                raise TimeoutError("it is silent")
            response = connection.getresponse()
            body = json.loads(response.read())
        if response.status != 200:
            body = {"results": [{**body, "status": response.status}] * count}
        results: list[_Result] = body["results"]
        if len(results) != count or not all(map(_is_result, results)):
            raise ValueError("what answered is not a Murmuration peer")
        return results
    except (OSError, HTTPException, ValueError, KeyError, TypeError) as error:
        connection.close()
        return [_unreachable(error, may_have_landed=True)] * count


def _has_spoken(link: socket.socket) -> bool:
    patience = link.gettimeout()
    link.settimeout(_PACE_S)
    try:
        link.recv(1, socket.MSG_PEEK)
        return True
    except TimeoutError:
        return False
    finally:
        link.settimeout(patience)


def _is_result(it: _Result) -> bool:
    names = ("id", "position") if it["status"] == 200 else ("error", "message")
    return isinstance(it["status"], int) and all(name in it for name in names)


def _is_portable(key: str) -> bool:
    data = key.encode(errors="replace")
    return 0 < len(data) <= _MAX_KEY_BYTES and data.decode() == key == key.strip(" \t")


def _is_topic(name: str) -> bool:
    is_text = re.fullmatch(r"[^\x00-\x1f\x7f-\x9f\ud800-\udfff]+", name) is not None
    return is_text and len(name.encode()) <= _MAX_TOPIC_BYTES


def _unreachable(error: Exception, *, may_have_landed: bool) -> _Result:
    message = f"is the peer running? {error}"
    return {"status": 504 if may_have_landed else 0, "error": "unreachable", "message": message}
