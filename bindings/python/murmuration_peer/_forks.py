"""Has a forked process, such as a worker of `multiprocessing`, let go of peers' locks and ports."""

import contextlib
import os
import threading
from collections.abc import Iterable

from . import _native

_forking = threading.local()


def _files(descriptors: Iterable[int]) -> dict[int, object]:
    """What each open descriptor refers to, so that its duplicates can be told."""
    files: dict[int, object] = {}
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            status = os.fstat(descriptor)
            files[descriptor] = (status.st_dev, status.st_ino) if status.st_ino else descriptor
    return files


def _before() -> None:
    # The child cannot ask, since a thread that it lacks may hold the list's lock.
    _forking.held = set(_files(_native.held_descriptors()).values())


def _in_child() -> None:
    if not _forking.held:
        return
    with open(os.devnull) as nothing:
        for descriptor, file in _files(map(int, os.listdir("/dev/fd"))).items():
            if file in _forking.held:
                # The number stays taken, since its owner may yet close it.
                os.dup2(nothing.fileno(), descriptor, inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before, after_in_child=_in_child)
