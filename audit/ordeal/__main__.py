"""Runs real daemons through faults under load, and checks what their clients saw against PROMISES.md."""

import argparse
import asyncio
import gc
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from pathlib import Path

sys.dont_write_bytecode = True

import checks
import chests  # noqa: F401, for its trial and checks
import contacts  # noqa: F401, for its trials
import councils  # noqa: F401, for its trials
import folders  # noqa: F401, for its trials
import gateways  # noqa: F401, for its trial and checks
import hubs  # noqa: F401, for its trials and checks
import leaps  # noqa: F401, for its trials and checks
import machines  # noqa: F401, for its trials
import medley  # noqa: F401, for its trial
import modules  # noqa: F401, for its trials
import moves  # noqa: F401, for its trials
import outsiders  # noqa: F401, for its trials
import owners  # noqa: F401, for its trials
import packages  # noqa: F401, for its trials
import pasts  # noqa: F401, for its trials
import plants
import power  # noqa: F401, for its trials
import pressure  # noqa: F401, for its trials
import record
import seats  # noqa: F401, for its trials
import sessions  # noqa: F401, for its trial and checks
import showdowns  # noqa: F401, for its trials
import skyreach  # noqa: F401, for its trials
import small_print  # noqa: F401, for its trials
import storms  # noqa: F401, for its trials
import tally  # noqa: F401, for its checks
import tempo  # noqa: F401, for its trials and checks
import visitors  # noqa: F401, for its trials and checks
from trials import TRIALS
from world import Stuck, World

# A trial has its own network, mounts and processes. When it ends, however that is, so do its daemons.
SANDBOX = "unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
LONGEST_S = 1000


def arguments():
    listing = "\n".join(f"  {name:16} {run.__doc__.splitlines()[0]}" for name, (run, *_) in TRIALS.items())
    parser = argparse.ArgumentParser(
        prog="ordeal",
        description=__doc__,
        epilog=f"trials:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("trials", nargs="*", metavar="TRIAL", help="the trials to run (default: all)")
    add("--seed", type=int, default=1, help="fixes victims, faults and traffic, but not scheduling")
    add("--repeat", type=int, default=1, help="run each trial with so many seeds in a row")
    add("--out", type=Path, help="where the records and the peers' logs go (default: a new temporary folder)")
    add("--scratch", type=Path, help="where the peers' folders go (default: the temporary folder)")
    add("--per-core", type=int, default=1, help="let so many trials share each core, which may make them late")
    add("--judge", type=Path, metavar="OUT", help="run nothing, and judge the records of an earlier run")
    add("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if unknown := set(args.trials) - set(TRIALS):
        parser.error(f"no such trial: {', '.join(unknown)}")
    args.binary = Path(os.environ.get("MURMURATION", "target/release/murmuration")).resolve()
    if not args.judge and not os.access(args.binary, os.X_OK):
        parser.error(f"{args.binary} is no program; build it, or set MURMURATION")
    return args


async def run_inside(args):
    """Runs one trial, in its sandbox."""
    for name in [name for name in os.environ if name.startswith("MURMURATION_")]:
        del os.environ[name]
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    recorder = record.Recorder(args.out / "record.jsonl")
    world = World(args.binary, args.scratch, args.out, recorder, f"{args.trials[0]} {args.seed}")
    try:
        await world.command("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_segs", 1)
        async with asyncio.timeout(LONGEST_S):
            try:
                await TRIALS[args.trials[0]][0](world)
            except Stuck:
                world.write("stuck")
            finally:
                await world.finish()
        world.write("finished")
    except Exception:
        world.write("misfire", text=traceback.format_exc())
    recorder.close()


def run_all(args, out):
    """Runs the trials side by side, each on cores of its own, and yields each one's folder as it ends."""
    seeds = range(args.seed, args.seed + args.repeat)
    waiting = [(name, seed) for seed in seeds for name in args.trials or TRIALS]
    waiting.sort(key=lambda it: -TRIALS[it[0]][1] * TRIALS[it[0]][2])
    load, running = Counter(dict.fromkeys(sorted(os.sched_getaffinity(0)), 0)), []
    try:
        while waiting or running:
            while waiting:
                cores = sorted(load, key=load.get)[: TRIALS[waiting[0][0]][1]]
                if load[cores[-1]] >= args.per_core:
                    break
                load.update(cores)
                name, seed = waiting.pop(0)
                folder, scratch = out / f"{name}-{seed}", tempfile.mkdtemp("", "ordeal-", args.scratch)
                folder.mkdir(parents=True)
                words = [sys.executable, Path(__file__).parent, name, "--inside", "--seed", seed]
                words += ["--out", folder, "--scratch", scratch]
                process = subprocess.Popen(
                    [*SANDBOX, *map(str, words)],
                    env={**os.environ, "MURMURATION": str(args.binary)},
                    preexec_fn=lambda: os.sched_setaffinity(0, cores),
                )
                running.append((process, cores, folder, scratch))
            time.sleep(0.2)
            for done in [it for it in running if it[0].poll() is not None]:
                running.remove(done)
                load.subtract(done[1])
                shutil.rmtree(done[3], ignore_errors=True)
                yield done[2]
    finally:
        for process, _, _, scratch in running:
            process.kill()
            process.wait()
            shutil.rmtree(scratch, ignore_errors=True)


def count(rows):
    kinds = Counter(row["k"] for row in rows)
    events = [row for row in rows if row["k"] == "item" and row["type"] == "event"]
    return Counter(
        processes=kinds["start"],
        calls=kinds["call"],
        lookups=kinds["lookup"],
        statuses=kinds["status"],
        events=len({row["id"] for row in events}),
        deliveries=len(events),
        faults=kinds["fault"] + kinds["disk"] - kinds["end"],
    )


def judge(folder):
    """Returns a trial's breaches by promise, its totals, and why it is void, if it is."""
    path = folder / "record.jsonl"
    rows = record.read(path) if path.exists() else []
    kinds = {row["k"]: row for row in rows}
    broken, void = {}, None
    try:
        broken = checks.judge(rows) if "world" in kinds else {}
    except Exception:
        void = traceback.format_exc()
    if "finished" not in kinds:
        void = kinds.get("misfire", {}).get("text", "it left no whole record")
    elif "stuck" in kinds and not (void or broken.keys() & checks.LIVENESS):
        void = "it stopped early, and no check says why"
    (folder / "breaches.json").write_text(json.dumps(broken, indent=1))
    return broken, count(rows), void


def main():
    args = arguments()
    if args.inside:
        asyncio.run(run_inside(args))
        gc.disable()  # A record has up to millions of rows, and no cycles.
        # Judging takes the trial's own cores, so that it neither disturbs nor delays another.
        (args.out / "verdict.json").write_text(json.dumps(judge(args.out)))
        return 0
    out = args.judge or args.out or Path(tempfile.mkdtemp("", "ordeal-records-"))
    print(f"Records are in {out}", flush=True)
    earlier = (it.parent for it in sorted(out.glob("*/record.jsonl")))
    is_chosen = lambda it: not args.trials or it.name.rpartition("-")[0] in args.trials
    folders = filter(is_chosen, earlier) if args.judge else run_all(args, out.resolve())
    where, totals, voids, judged = defaultdict(list), Counter(), [], []
    for folder in folders:
        is_judged = not args.judge and (folder / "verdict.json").exists()
        broken, counts, void = json.loads((folder / "verdict.json").read_text()) if is_judged else judge(folder)
        totals.update(counts)
        judged.append(folder)
        verdict = "VOID" if void else "BROKEN " + " ".join(broken) if broken else "kept"
        print(f"{folder.name:20} {counts['events']:6} events {counts['faults']:3} faults  {verdict}")
        for name, breaches in broken.items():
            where[name].append(folder.name)
            print(f"    {name} ({len(breaches)}): {breaches[0]}")
        if void:
            voids.append(folder.name)
            print("    " + void.strip().replace("\n", "\n    "))
        sys.stdout.flush()

    caught, missed, untried = plants.try_all([it for it in judged if it.name not in voids])
    print(f"\n{len(judged)} trials: " + ", ".join(f"{n:,} {name}" for name, n in totals.items()))
    print(f"Planted faults: {len(caught)} caught, {len(missed)} missed, {len(untried)} fit no record")
    missed += [] if args.trials else untried
    for name, (title, _) in checks.CHECKS.items():
        if name in where:
            print(f"BROKEN {name}, {title}: {' '.join(sorted(where[name]))}")
    if missed:
        print(f"NOT CAUGHT: {', '.join(missed)}")
    if voids:
        print(f"VOID: {' '.join(voids)}")
    if not (where or missed or voids):
        print("No promise was broken.")
    return 1 if where else 2 if missed or voids or not judged else 0


sys.exit(main())
