"""Idempotency keys for the events that a game gives none."""

import itertools
import os
import uuid
from collections.abc import Iterator


class NumberedKeys:
    """Keys of the form `seq.RUN.N`, of which a peer takes any amount. Threads may share it."""

    def __init__(self) -> None:
        self._runs: dict[int, tuple[str, Iterator[int]]] = {}

    def next(self) -> str:
        # A forked child must not repeat its parent's keys.
        process = os.getpid()
        if process not in self._runs:
            self._runs = {process: (uuid.uuid4().hex, itertools.count())}
        run, numbers = self._runs[process]
        return f"seq.{run}.{next(numbers)}"
