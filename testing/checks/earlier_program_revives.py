#!/usr/bin/env python3
"""While applications are upgraded one by one, an erased person stays erased and a grace is kept.

VARVE_070 names a built 0.7.0, which makes the key store. Today's release then takes steps, and one `sweep` is still run
by 0.7.0, which may refuse the store. Ann has two requests, of which one is cancelled. Di was erased under a grace of 30
days, which was then shortened. The controls are the same questions before that sweep.
"""

import os
import subprocess
import uuid
from pathlib import Path

from host_support import jdk
from http_support import Findings, run
from privacy_support import SCHEMA, App, stores
from rights_support import Program, saved
from varve import cluster


def check() -> None:
    findings = Findings()
    jar = Path(os.environ["VARVE_070"]) / "target/builds/current/varve.jar"
    with stores() as both, cluster() as running:
        keys = both.key_store()
        saved(running.peers()[0], SCHEMA)
        line = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx1g", "-cp", f"{both.classes}:{jar}"]
        line += ["ErasingApp", running.folder, both.master]
        with (
            subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process,
            both.app(running, keys) as new,
        ):
            old = App(Program(process))
            old.must("use", keys.url)
            old.must("init", 30)
            ann, di = uuid.uuid4(), uuid.uuid4()
            for person in (ann, di):
                old.must("add", person, "Name")
            for step, request in ("erase", "request-1"), ("erase", "request-2"), ("cancel", "request-1"):
                new.must(step, ann, request, "u")
            findings.control(not old("open", ann).startswith("clear"), "0.7.0 does not open Ann before its sweep")
            new.must("erase", di, "request-3", "u")
            new.must("init", 0)
            findings.control(new("sweep") == "destroyed 0", "today's sweep keeps the longer grace")
            print("the sweep of 0.7.0:", old("sweep"), "; today's:", new("sweep"))
            old.must("use", keys.url)
            findings.control(new("open", ann) == "erased", "today's release reads Ann as erased")
            opened = old("open", ann)
            findings.expect(not opened.startswith("clear"), "0.7.0 does not open Ann, even after today's sweep", opened)
            cancelled = new("cancel", di, "request-3", "u")
            findings.expect(not cancelled.startswith("ERROR"), "Di's erasure can be cancelled", cancelled)
    findings.finish()


run(check)
