#!/usr/bin/env python3
"""A sweep succeeds while no older transaction is open, also beside a standby with hot_standby_feedback = on.

Such a standby reports its horizon only every 10 s, and a sweep waits 2.5 s. The control has the setting off.
"""

import uuid

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, make_synchronous, postgres, seal_command, small_cluster

SWEEPS = 4


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres(**KEY_STORE_SETTINGS) as primary:
        primary.make_key_store()
        seal_command(varve, primary.keys_url, "init", "--grace-days", 0)
        with application(varve, primary.keys_url) as app:
            for feedback, note in ("off", found.control), ("on", found.expect):
                with postgres(standby_of=primary, hot_standby_feedback=feedback):
                    make_synchronous(primary)
                    failures = []
                    for _ in range(SWEEPS):
                        person = uuid.uuid4()
                        app.ask("save", person, "Ines Duarte")
                        app.ask("erase", person, "request-1")
                        if not (swept := app.ask("sweep")).startswith("destroyed"):
                            failures.append(swept)
                    note(
                        not failures,
                        f"every sweep succeeds beside an idle standby, with feedback {feedback}",
                        failures[:1],
                    )
                    primary.set("synchronous_standby_names", "")
    found.finish(f"{len(failures)} of {SWEEPS} sweeps failed")


run(check)
