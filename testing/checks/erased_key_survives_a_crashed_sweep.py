#!/usr/bin/env python3
"""A sweep that succeeds has taken the key out of PostgreSQL's files, and later backups lack it (P297).

That holds even if PostgreSQL crashed during an earlier sweep. Here it crashes while a sweep destroys the key of
one person. Other people are erased afterwards. Their sweep must remove their keys from the data directory, or fail.
The control is the same without the crash.
"""

import os
import signal
import time
import uuid

from http_support import Findings, run, seconds_until
from privacy_support import App, Postgres, sealing

PEOPLE = 60
CRASHES = 5


def neighbours(keys: Postgres, app: App, table: int) -> list[str]:
    """Saves people whose keys share one of the store's tables, so that a few stand for a large store."""
    same = f"satisfies_hash_partition('varve_seal.keys'::regclass, 32, {table}, u)"
    people = keys.sql(
        f"SELECT u FROM (SELECT gen_random_uuid() u FROM generate_series(1, 9000)) s WHERE {same} LIMIT {PEOPLE}"
    ).split()
    for person in people:
        app.must("add", person, f"Name {uuid.uuid4()}")
    return people


def key_of(keys: Postgres, person: str) -> bytes:
    return bytes.fromhex(keys.sql(f"SELECT encode(wrapped, 'hex') FROM varve_seal.keys WHERE subject = '{person}'"))


def crash_during_a_sweep(keys: Postgres, app: App) -> str:
    """Kills the server's processes as soon as the sweep has written a new table file."""
    folder = keys.folder / "base" / keys.sql("SELECT oid FROM pg_database WHERE datname = 'keys'")
    postmaster = int((keys.folder / "postmaster.pid").read_text().split()[0])
    newest = max(int(name) for name in os.listdir(folder) if name.isdigit())
    app.program.tell("sweep")
    end = time.monotonic() + 10
    while time.monotonic() < end:
        if any((folder / str(n)).exists() and (folder / str(n)).stat().st_size for n in range(newest + 1, newest + 4)):
            break
    with open(f"/proc/{postmaster}/task/{postmaster}/children") as listed:
        children = [int(pid) for pid in listed.read().split()]
    for pid in [*sorted(children, reverse=True), postmaster]:
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
    answer = app.program.hear()
    seconds_until(lambda: not os.path.exists(f"/proc/{postmaster}"), 10)
    (keys.folder / "postmaster.pid").unlink(missing_ok=True)
    keys.start()
    return answer


def erase_later(keys: Postgres, app: App, person: str, backup: str) -> tuple[str, list[str], list[str]]:
    secret = key_of(keys, person)
    assert len(secret) > 64 and keys.files_with(secret)
    app.must("erase", person, "request-2", "u-2")
    swept = app("sweep")
    app("sweep")
    return swept, keys.files_with(secret), keys.backup(backup).files_with(secret)


def check() -> None:
    findings = Findings()
    with sealing(grace_days=0) as (_, _, keys, app):
        people = neighbours(keys, app, 3)
        app.must("erase", people.pop(), "request-1", "u-2")
        app.must("sweep")
        swept, live, backed_up = erase_later(keys, app, people.pop(), "control")
        findings.control(
            swept == "destroyed 1" and not live and not backed_up,
            "with no crash, the key is in no file",
            (swept, live, backed_up),
        )

        for crashes in range(1, CRASHES + 1):
            app.must("erase", people.pop(), "request-1", "u-2")
            print(
                f"crash {crashes}: the sweep gave {crash_during_a_sweep(keys, app)[:70]}, and the next {app('sweep')[:70]}"
            )
            swept, live, backed_up = erase_later(keys, app, people.pop(), f"after-{crashes}")
            if live or backed_up:
                break
        failed = swept.startswith("ERROR")
        findings.expect(
            failed or not live, f"after a sweep that said '{swept}', the key is in no file of the server", live
        )
        findings.expect(failed or not backed_up, "a backup that is taken after that sweep lacks the key", backed_up)
    findings.finish(
        f"after {crashes} crashes the destroyed key is in {len(live)} files, and in {len(backed_up)} of a new backup"
    )


run(check)
