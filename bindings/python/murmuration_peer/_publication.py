"""An event between the call that published it and its place in the order."""

import asyncio
import time
import warnings
from collections.abc import Callable, Generator
from concurrent import futures
from typing import Any, Literal

from ._types import Receipt, StillPending, Unknown


class Publication:
    """An event on its way. Look at `state` each frame, wait for `result()`, or `await` it.

    It stays pending while the world cannot agree, as when too many players have dropped out.
    """

    def __init__(
        self, key: str, outcome: "futures.Future[Receipt]", explain: Callable[[], str]
    ) -> None:
        self.key = key
        """Publishing the same payload under this key again cannot make a second event."""
        self._outcome = outcome
        self._explain = explain
        self._since = time.monotonic()
        self._watch = _Watch()
        outcome.add_done_callback(self._watch.note)

    @property
    def state(self) -> Literal["pending", "accepted", "refused", "unknown"]:
        """Where it stands. Never blocks."""
        self._watch.seen = True
        if not self._outcome.done():
            return "pending"
        error = self._outcome.exception()
        return "accepted" if not error else "unknown" if isinstance(error, Unknown) else "refused"

    @property
    def reason(self) -> str:
        """Why it is in that state, in a sentence for people."""
        if self.state == "pending":
            return f"pending for {time.monotonic() - self._since:.1f} s: {self._explain()}"
        error = self._outcome.exception()
        return str(error) if error else f"accepted at position {self._outcome.result().position}"

    def result(self, timeout: float | None = None) -> Receipt:
        """Waits for the event's place in the order, or raises `Refused` or `Unknown`.

        After `timeout` seconds it raises `StillPending`. The event stays on its way.
        """
        self._watch.seen = True
        try:
            return self._outcome.result(timeout)
        except futures.TimeoutError:
            raise StillPending("pending", f"the event is {self.reason}") from None

    def __await__(self) -> Generator[Any, None, Receipt]:
        self._watch.seen = True
        # Whoever gives up waiting must not cancel the outcome for others.
        return asyncio.shield(asyncio.wrap_future(self._outcome)).__await__()

    def __repr__(self) -> str:
        return f"<Publication {self.state}>"


class _Watch:
    """Warns of a failure that nobody looked at, as asyncio does for a task."""

    seen = False
    error: BaseException | None = None

    def note(self, outcome: "futures.Future[Receipt]") -> None:
        self.error = outcome.exception()

    def __del__(self) -> None:
        if self.error and not self.seen:
            warnings.warn(f"a publish failed unnoticed: {self.error}", RuntimeWarning, 1)
