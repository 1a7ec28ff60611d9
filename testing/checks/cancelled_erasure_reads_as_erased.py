#!/usr/bin/env python3
"""A subject whose erasure was cancelled never reads as erased (P292, P388), and `find` lists them (P295).

The key store is backed up during the grace. The erasure is then cancelled, and the person is put under a legal hold.
After the key store is restored, the key is there and Varve has all three steps. `open` may give the text or be
unavailable, but must not say "erased". The control is a person whose three steps all came after the backup.
"""

import uuid

from http_support import Findings, run
from privacy_support import sealing


def check() -> None:
    findings = Findings()
    with sealing(grace_days=7) as (_, _, keys, app):
        ann, bob = uuid.uuid4(), uuid.uuid4()
        app.must("add", ann, "Ann")
        app.must("add", bob, "Bob")
        app.must("erase", ann, "request-1", "u-2")
        backup = keys.backup("backup")
        app.must("erase", bob, "request-2", "u-2")
        for person, request in (ann, "request-1"), (bob, "request-2"):
            app.must("cancel", person, request, "u-2")
            app.must("hold", person, "matter-17", "u-1")
        findings.control(app("open", ann) == "clear Ann", "before the restore the cancelled person opens")
        keys.stop()
        app.must("use", backup.start().url)

        findings.control(
            (app("open", bob), app("find", "Bob")) == ("clear Bob", "1"), "an erasure and a cancel after the backup"
        )
        opened, found, sealed = app("open", ann), app("find", "Ann"), app("seal", ann, "Ann")
        findings.expect(opened != "erased", "the held person does not read as erased", opened)
        findings.expect(found != "0", "find lists the held person, or fails", found)
        findings.expect("is erased" not in sealed, "seal does not call the held person erased", sealed)
        app.must("sweep")
        print("after a sweep, an application that has read the person still gives:", app("open", ann))
        app.must("use", backup.url)
        findings.control(app("open", ann) == "clear Ann", "after a sweep the person opens")
    findings.finish(f"open gave {opened}, and find {found} entities")


run(check)
