#!/usr/bin/env python3
"""Restoring the key store revives nobody and lifts no hold (P299).

With the synchronous standby down, a cancel and a lift fail. The primary is backed up and lost, and the standby takes
over. The operator thinks again, and repeats the erasure and the hold, which succeed. The backup is then restored.
The controls repeat them under a new reference.
"""

import time
import uuid

from http_support import Findings, run
from privacy_support import sealing


def check() -> None:
    findings = Findings()
    with sealing(grace_days=7) as (_, _, keys, app):
        erased = {reference: uuid.uuid4() for reference in ("two", "one")}
        held = {reference: uuid.uuid4() for reference in ("two", "one")}
        standby = keys.backup("standby", "-R").start()
        keys.sql("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
        keys.sql("SELECT pg_reload_conf()")
        time.sleep(1)
        for step, people in (("erase", erased), ("hold", held)):
            for person in people.values():
                app.must("add", person, "Name")
                app.must(step, person, "one", "u")
        standby.stop("fast")
        for step, people in (("cancel", erased), ("lift", held)):
            for person in people.values():
                failed = app(step, person, "one", "u")
                findings.control(failed.startswith("ERROR UNAVAILABLE"), f"the {step} fails", failed)
        backup = keys.backup("backup")
        keys.stop()
        standby.start().sql("SELECT pg_promote()")
        app.must("use", standby.url)
        for step, people in (("erase", erased), ("hold", held)):
            for reference, person in people.items():
                print(step, reference, app.must(step, person, reference, "u"))
        app.must("sweep")
        standby.stop()
        backup.start().sql("ALTER SYSTEM RESET synchronous_standby_names")
        backup.sql("SELECT pg_reload_conf()")
        time.sleep(1)
        app.must("use", backup.url)
        app.must("sweep")
        for judge, reference in ((findings.control, "two"), (findings.expect, "one")):
            opened = app("open", erased[reference])
            judge(opened == "erased", f"who was erased again as {reference} stays erased", opened)
            answer = app("erase", held[reference], "request", "u")
            judge(answer.startswith("ERROR"), f"who was held again as {reference} cannot be erased", answer)
    findings.finish()


run(check)
