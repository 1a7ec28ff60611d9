#!/usr/bin/env python3
"""A damaged key does not stop a `find` of a text that its subject never had.

The trigger is that the key is damaged before a sweep has seen its value. In the control, a sweep comes first.
"""

import uuid

from http_support import Findings, run
from privacy_support import sealing

DAMAGE = "UPDATE varve_seal.keys SET wrapped = set_bit(wrapped, 400, 1 - get_bit(wrapped, 400)) WHERE subject = '%s'"


def check() -> None:
    findings = Findings()
    with sealing(grace_days=7) as (_, _, keys, app):
        ann, cy = uuid.uuid4(), uuid.uuid4()
        app.must("add", ann, "Ann")
        app.must("add", uuid.uuid4(), "Bo")
        app.must("sweep")
        keys.sql(DAMAGE % ann)
        findings.control(app("find", "Bo") == "1", "a key that is damaged after a sweep stops no other find")
        app.must("add", cy, "Cy")
        keys.sql(DAMAGE % cy)
        found = app("find", "Bo")
        findings.expect(found == "1", "nor does one that is damaged before it", found)
    findings.finish()


run(check)
