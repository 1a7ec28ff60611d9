#!/usr/bin/env python3
"""`sweep` destroys no key whose grace is not over (P388), even after the key store is restored.

The grace is raised to 30 days after a backup, and a person is erased. The key store is restored, and swept as the
manual says. The erasure must still be open to `cancel`. The control restores a backup from after the change.
"""

import uuid

from http_support import Findings, run
from privacy_support import sealing


def check() -> None:
    findings = Findings()
    with sealing(grace_days=0) as (_, _, keys, app):
        ann = uuid.uuid4()
        app.must("add", ann, "Ann")
        before = keys.backup("before")
        app.must("init", 30)
        after = keys.backup("after")
        app.must("erase", ann, "request-9", "u-2")
        findings.control(app("sweep") == "destroyed 0", "a sweep within the grace destroys nothing")
        keys.stop()

        app.must("use", after.start().url)
        findings.control(app("sweep") == "destroyed 0", "nor does one after a restore from after the change")
        after.stop()

        app.must("use", before.start().url)
        swept = app("sweep")
        cancelled = app("cancel", ann, "request-9", "u-2")
        findings.expect(
            app("open", ann) == "clear Ann", "seconds into a grace of 30 days, the erasure can be cancelled", cancelled
        )
    findings.finish(f"the sweep after the restore gave '{swept[:60]}'")


run(check)
