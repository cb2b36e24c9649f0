#!/usr/bin/env python3
"""Keeps a game's whole past in SQLite, and answers who owned a plot yesterday.

    ledger.py export DB DIR         adds what the peer in DIR has played since the last export
    ledger.py owner DB PLOT [HOURS] says who owned a plot so many hours of world time ago

Each line is stored in one transaction with its cursor, so an export can be killed at any moment.
It plays `plots.js`, but only `owner` knows that. MURMURATION names the program, if it is not on the path.
"""

import json
import os
import sqlite3
import subprocess
import sys

SCHEMA = """
CREATE TABLE IF NOT EXISTS lines (
    cursor TEXT UNIQUE, position INTEGER, time_ms INTEGER, type TEXT,
    field TEXT, row TEXT, value TEXT, line TEXT
);
CREATE INDEX IF NOT EXISTS entries ON lines (field, row, time_ms);
"""
LINES_PER_COMMIT = 200


def export(db: sqlite3.Connection, data: str) -> int:
    last = db.execute("SELECT cursor FROM lines ORDER BY rowid DESC LIMIT 1").fetchone()
    program = os.environ.get("MURMURATION", "murmuration")
    command = [program, "game", "replay", "--data", data, "--after", last[0] if last else "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, encoding="utf-8") as replay, db:
        assert replay.stdout
        # A replay that is killed may leave half a line.
        for count, text in enumerate((it for it in replay.stdout if it.endswith("\n")), 1):
            line = json.loads(text)
            field, row = [*line.get("entries", [[None]])[0], None][:2]
            value = json.dumps(line["value"]) if "value" in line else None
            start = [line[it] for it in ("cursor", "position", "time_ms", "type")]
            db.execute(
                "INSERT INTO lines VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
                [*start, field, row, value, text],
            )
            if count % LINES_PER_COMMIT == 0:
                db.commit()
    return replay.returncode


def owner(db: sqlite3.Connection, plot: str, hours: float) -> str:
    found = db.execute(
        """SELECT json_extract(value, '$.owner') FROM lines
        WHERE field = 'land' AND row = ? AND time_ms <= (SELECT max(time_ms) FROM lines) - ?
        ORDER BY time_ms DESC, rowid DESC LIMIT 1""",
        [plot, hours * 3_600_000],
    ).fetchone()
    return str(found and found[0] or "nobody")


def main(arguments: list[str]) -> int | str | None:
    if len(arguments) not in (3, 4) or arguments[0] not in ("export", "owner"):
        return __doc__
    db = sqlite3.connect(arguments[1])
    db.executescript(SCHEMA)
    if arguments[0] == "export":
        return export(db, arguments[2])
    print(owner(db, arguments[2], float(arguments[3]) if arguments[3:] else 24))
    return None


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
