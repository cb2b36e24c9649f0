"""Idempotency keys for the events that a game gives none."""

import itertools
import os
import uuid
from collections.abc import Iterator
from concurrent.futures import Future

from ._types import Receipt, Refused


class NumberedKeys:
    """Keys of the form `seq.RUN.N`, of which a peer takes any amount. Threads may share it."""

    def __init__(self) -> None:
        self._runs: dict[int, tuple[str, Iterator[int]]] = {}

    def next(self) -> str:
        # A forked child must not repeat its parent's keys.
        process = os.getpid()
        if process not in (runs := self._runs):
            self._runs = runs = {process: (uuid.uuid4().hex, itertools.count())}
        run, numbers = runs[process]
        return f"seq.{run}.{next(numbers)}"

    def heed(self, call: "Future[Receipt]") -> None:
        """Begins a new run if a key was used before, as in a program that is resumed with old memory."""
        error = None if call.cancelled() else call.exception()
        if isinstance(error, Refused) and error.code == "key_reused":
            self._runs = {}
