#!/usr/bin/env python3
"""Restoring the key store revives nobody (P299), and `cancel` enables a key only once no request stands.

Ann and Bob each have two requests to erase. With the synchronous standby down, Ann's first is cancelled, which fails.
The primary is backed up and lost, the standby takes over, and the cancel is run again, as the manual says. Later the
key store is restored from that backup. Ann's second request still stands. The control is Bob, who is cancelled once.
"""

import time
import uuid

from http_support import Findings, run
from privacy_support import sealing


def check() -> None:
    findings = Findings()
    with sealing(grace_days=0) as (_, _, keys, app):
        ann, bob = uuid.uuid4(), uuid.uuid4()
        standby = keys.backup("standby", "-R").start()
        keys.sql("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
        keys.sql("SELECT pg_reload_conf()")
        time.sleep(1)
        for person in (ann, bob):
            app.must("add", person, "Name")
            app.must("erase", person, "request-1", "u")
            app.must("erase", person, "request-2", "u")
        standby.stop("fast")
        failed = app("cancel", ann, "request-1", "u")
        findings.control(failed.startswith("ERROR UNAVAILABLE"), "the cancel fails without the standby", failed)
        backup = keys.backup("backup")
        keys.stop()
        standby.start().sql("SELECT pg_promote()")
        app.must("use", standby.url)
        for person in (ann, bob):
            app.must("cancel", person, "request-1", "u")
            findings.control(app("open", person) == "erased", "after the failover the second request stands")

        standby.stop()
        backup.start().sql("ALTER SYSTEM RESET synchronous_standby_names")
        backup.sql("SELECT pg_reload_conf()")
        time.sleep(1)
        app.must("use", backup.url)
        print("the sweep", app.must("sweep"))
        findings.control(app("open", bob) == "erased", "who was cancelled once stays erased")
        opened = app("open", ann)
        findings.expect(opened == "erased", "who was cancelled again stays erased", f"{opened}; {app('status', ann)}")
    findings.finish()


run(check)
