"""Keeps the program's stack and its signals from deciding how a rule ends."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]  # `signal` wraps it in enums, at 20 times the cost
import os
import re
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from types import FrameType
from typing import Any, TypeVar

from ._names import is_library

_T = TypeVar("_T")

_SPARE_FRAMES = 4000  # `copy.deepcopy` takes under ten for each level of a state
_INLINED = ("<listcomp>", "<setcomp>", "<dictcomp>")  # these have no frames from Python 3.12 on
_SIGNALS = sorted(_signal.valid_signals())
rules_lock = threading.RLock()
"""All threads share the recursion limit, and the constants that rules borrow."""
if hasattr(os, "register_at_fork"):  # a child would lack the thread that holds it
    os.register_at_fork(
        before=rules_lock.acquire,
        after_in_parent=rules_lock.release,
        after_in_child=rules_lock.release,
    )


def _depth() -> int:
    """How much of the recursion limit is in use. Python tells that only in this error."""
    try:
        sys.setrecursionlimit(1)
    except RecursionError as error:
        return int(re.findall(r"\d+", str(error))[1])
    raise AssertionError("a function runs at a depth of at least one")


def with_spare_stack(work: Callable[[], _T], frames: int = _SPARE_FRAMES) -> _T:
    """Runs `work` with at least so many frames left. Other threads forbid a lower limit."""
    with rules_lock:
        before = sys.getrecursionlimit()
        sys.setrecursionlimit(max(before, _depth() + frames))
        try:
            return work()
        finally:
            sys.setrecursionlimit(before)


def within_about(frames: int, rule: Callable[[], object]) -> None:
    """As `within_exactly` and quicker, but it may raise `RecursionError` too soon.

    Python's own count includes some calls in C, and fewer once it has optimised a function.
    """
    with rules_lock:
        if sys.getrecursionlimit() > frames:
            within_exactly(frames, rule)
        else:
            with_spare_stack(rule, frames - 1)  # `_depth` may count two more, and `rule` takes one


def within_exactly(frames: int, rule: Callable[[], object]) -> None:
    """Runs a rule, and raises `RecursionError` in it if it nests more than so many calls."""
    depths, debugger = {id(sys._getframe()): -2}, sys.gettrace()

    def on_call(frame: FrameType, event: Any, argument: Any) -> Any:
        depth = depths.get(id(frame.f_back), 0) + (frame.f_code.co_name not in _INLINED)
        depths[id(frame)] = depth
        # How deep a library goes depends on its caches.
        if depth > frames and not is_library(frame.f_globals.get("__name__")):
            raise RecursionError(f"a rule nests over {frames} calls, the game's `recursion_limit`")
        return debugger and debugger(frame, event, argument)

    sys.settrace(on_call)
    try:
        with_spare_stack(rule, 4 * frames + _SPARE_FRAMES)
    finally:
        sys.settrace(debugger)


class _Held:
    """Stands in for a signal's handler."""

    def __init__(self, handler: Any, come: dict[int, Any]) -> None:
        self.handler = handler
        self.come: dict[int, Any] | None = come

    def __call__(self, number: int, frame: FrameType | None) -> None:
        # A second Ctrl-C gets through, so that a rule which never ends can be stopped.
        if self.come is None or (number == _signal.SIGINT and number in self.come):
            try:
                self.handler(number, frame)
            except Exception as error:
                if self.come is None:
                    raise
                raise KeyboardInterrupt from error  # which no rule takes for its own failure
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
                _signal.signal(number, held[number])
        yield
    finally:
        with ExitStack() as handlers:
            for number, stand_in in held.items():
                handlers.callback(_release, number, stand_in, come)


def _release(number: int, stand_in: _Held, come: dict[int, Any]) -> None:
    stand_in.come = None
    _signal.signal(number, stand_in.handler)
    if number in come:
        stand_in.handler(number, come[number])
