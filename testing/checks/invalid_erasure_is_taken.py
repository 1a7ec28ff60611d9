#!/usr/bin/env python3
"""A step that is refused as `invalid` is not taken, and does not stop the sweeps of others (P387, P389).

While a database imports dated transactions, `varve seal erase` either succeeds, or is refused and changes nothing.
The control is the same before any transaction has had a date.
"""

import uuid

from http_support import Findings, run
from privacy_support import SCHEMA, stores
from rights_support import saved
from varve import cli, cluster


def check() -> None:
    findings = Findings()
    with stores() as both, cluster("--importing") as running:
        keys, admin = both.key_store(), running.peers()[0]
        saved(admin, SCHEMA)
        with both.app(running, keys) as app:
            app.must("init", 0)
            ann, bob = uuid.uuid4(), uuid.uuid4()
            app.must("add", ann, "Ann")
            app.must("add", bob, "Bob")
            done = both.command(running, keys, "erase", bob, "request-8", "--user", "u-2")
            findings.control(
                done.returncode == 0 and app("sweep") == "destroyed 1", "an erasure before the first date", done.stderr
            )

            saved(admin, [["db/add", "db/tx", "db/txInstant", "2019-03-01T09:00:00Z"]])
            done = both.command(running, keys, "erase", ann, "request-9", "--user", "u-2")
            print("erase gave", done.returncode, done.stdout.strip(), done.stderr.strip()[:120])
            is_refused = "invalid:" in done.stderr or "forbidden:" in done.stderr
            opened, swept = app("open", ann), app("sweep")
            findings.expect(
                not is_refused or opened == "clear Ann", "a refused erasure leaves the person readable", opened
            )
            findings.expect(
                not is_refused or not swept.startswith("ERROR"), "a refused erasure does not stop sweeps", swept
            )
            cli("import", "--dir", running.folder, "--finish")
            swept = app("sweep")
            findings.expect(not is_refused or swept == "destroyed 0", "no later sweep destroys the key", swept)
    findings.finish()


run(check)
