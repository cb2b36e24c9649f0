"""Keeps what a signal's handler raises, as Ctrl-C does, from cutting a step of a session short."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]  # `signal` wraps it in enums, at 20 times the cost
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from types import FrameType
from typing import Any

from ._native import set_python_handler

_SIGNALS = sorted(_signal.valid_signals())


class _Held:
    """Stands in for a signal's handler."""

    def __init__(self, handler: Any, come: dict[int, Any]) -> None:
        self.handler = handler
        self.come: dict[int, Any] | None = come

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if self.come is None:
            self.handler(number, frame)
        else:
            self.come[number] = frame


@contextmanager
def signals_held() -> Iterator[None]:
    """Runs the handlers of any signals after the block, so that what they raise is no part of it."""
    come: dict[int, Any] = {}
    held: dict[int, _Held] = {}
    try:
        for number in _SIGNALS if threading.current_thread() is threading.main_thread() else ():
            handler = _signal.getsignal(number)
            if callable(handler):
                held[number] = _Held(handler, come)
                set_python_handler(number, held[number])
        yield
    finally:
        with ExitStack() as handlers:
            for number, stand_in in held.items():
                handlers.callback(_release, number, stand_in, come)


def _release(number: int, stand_in: _Held, come: dict[int, Any]) -> None:
    stand_in.come = None
    set_python_handler(number, stand_in.handler)
    if number in come:
        stand_in.handler(number, come[number])
