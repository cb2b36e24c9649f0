#!/usr/bin/env python3
"""Runs a swarm, and moves every fourth peer to the same two cores once the world has formed.

Everything else keeps the other cores. Give it the whole command:

    bench/squeeze.py murmuration-lab swarm scenarios/skyreach.toml --peers 120 --genesis --program murmuration
"""

import contextlib
import os
import re
import subprocess
import sys
from pathlib import Path

SHARED_CORES = 2
ONE_IN = 4


def peers_of(swarm: int) -> list[int]:
    """The processes that a swarm has started, in the order of their ports."""
    tasks = Path(f"/proc/{swarm}/task").iterdir()
    children = [int(it) for task in tasks for it in (task / "children").read_text().split()]
    ports = {}
    for child in children:
        if port := re.search(r"--listen\0[^\0]*:(\d+)", Path(f"/proc/{child}/cmdline").read_text()):
            ports[child] = int(port[1])
    return sorted(ports, key=ports.__getitem__)


def main() -> int:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-SHARED_CORES])
    with subprocess.Popen(sys.argv[1:], stderr=subprocess.PIPE, text=True) as swarm:
        assert swarm.stderr
        for line in swarm.stderr:
            print(line, end="", file=sys.stderr)
            if line.endswith(" to join\n"):
                squeezed = peers_of(swarm.pid)[::ONE_IN]
                print(f"squeeze: {len(squeezed)} peers share {SHARED_CORES} cores", file=sys.stderr)
                for peer in squeezed:
                    for thread in os.listdir(f"/proc/{peer}/task"):
                        with contextlib.suppress(ProcessLookupError):
                            os.sched_setaffinity(int(thread), cores[-SHARED_CORES:])
    return swarm.returncode


if __name__ == "__main__":
    sys.exit(main())
