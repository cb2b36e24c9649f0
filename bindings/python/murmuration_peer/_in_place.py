"""Makes `mine += stored` change `mine`, as it would if both were built-in lists or sets.

Python calls the right side's `__radd__` for that, just as for `mine + stored`. Only the caller's
current instruction tells the two apart.
"""

from __future__ import annotations

import sys
from typing import Any

from ._changes import borrowers, running


def _instruction(depth: int) -> bytes:
    frame = sys._getframe(depth + 1)
    return frame.f_code.co_code[frame.f_lasti : frame.f_lasti + 2]


class _Probe:
    """Learns those instructions, which differ between versions of Python."""

    def __ror__(self, seen: Any) -> Any:
        return (*seen, _instruction(1))

    __radd__ = __rand__ = __rsub__ = __rxor__ = __ror__


_assignments: Any = ()
_assignments += _Probe()
_assignments |= _Probe()
_assignments &= _Probe()
_assignments -= _Probe()
_assignments ^= _Probe()


def assigned_view(left: Any, kinds: tuple[type, ...]) -> Any:
    """For a reflected operator: a view of its left side, if a rule is changing that in place."""
    if running.changes is None or type(left) not in kinds or _instruction(2) not in _assignments:
        return None
    # It may be a constant, so it is put back. Its parts are not borrowed, so it has its own key.
    if -id(left) not in running.loans:
        running.loans[-id(left)] = borrowers[type(left)](left)
    return running.loans[-id(left)][0]
