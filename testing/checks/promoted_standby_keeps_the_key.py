#!/usr/bin/env python3
"""A sweep that succeeds leaves no copy of a destroyed key in the primary's files (P297).

Ann's key is destroyed by a sweep, and the standby then takes over. Its archive is failing, so it keeps its log. A sweep
on the new primary must fail or leave no copy. The control is Bob, whose key is destroyed after the failover.
"""

import time
import uuid

from http_support import Findings, run
from privacy_support import sealing


def check() -> None:
    findings = Findings()
    with sealing(grace_days=0) as (_, _, keys, app):
        ann, bob = uuid.uuid4(), uuid.uuid4()
        standby = keys.backup("standby", "-R")
        with open(standby.folder / "postgresql.conf", "a") as conf:
            conf.write("archive_mode=always\narchive_command='false'\n")
        standby.start()
        keys.sql("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
        keys.sql("SELECT pg_reload_conf()")
        time.sleep(1)
        for person in (ann, bob):
            app.must("add", person, "Name")
        key = bytes.fromhex(keys.sql(f"SELECT encode(wrapped, 'hex') FROM varve_seal.keys WHERE subject = '{ann}'"))
        app.must("erase", ann, "request-1", "u")
        app.must("sweep")
        findings.control(not keys.files_with(key), "the first primary has no copy")
        keys.stop()
        standby.sql("SELECT pg_promote()")
        standby.sql("CHECKPOINT")
        app.must("use", standby.url)
        swept, files = app("sweep"), standby.files_with(key)
        findings.expect(swept.startswith("ERROR") or not files, "a sweep fails or leaves no copy", f"{swept}; {files}")
        app.must("erase", bob, "request-2", "u")
        swept = app("sweep")
        findings.control("pg_wal" in swept, "a sweep that destroys a key sees the kept log", swept)
    findings.finish()


run(check)
