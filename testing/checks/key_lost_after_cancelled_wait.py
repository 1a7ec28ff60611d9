#!/usr/bin/env python3
"""`seal` returns only once the key is on the synchronous standby, so a failover loses no key whose fact was saved.

If a commit's wait for the standby is cancelled, PostgreSQL reports success with a warning that the transaction
may not have been replicated. `seal` must then fail. The control leaves out the cancellation.
"""

import time
import uuid

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, make_synchronous, postgres, seal_command, small_cluster

STUCK = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def check() -> None:
    found = Findings()
    early, left, cancelled = uuid.uuid4(), uuid.uuid4(), uuid.uuid4()
    with small_cluster() as varve, postgres(**KEY_STORE_SETTINGS) as primary:
        primary.make_key_store()
        found.control(
            seal_command(varve, primary.keys_url, "init", "--grace-days", 7)[0] == 0, "the key store is set up"
        )
        with postgres(standby_of=primary) as standby, application(varve, primary.keys_url) as app:
            make_synchronous(primary)
            found.control(app.ask("save", early, "Ines Duarte") == "saved", "a name is saved while both servers run")

            standby.crash()
            app.tell("save", cancelled, "Tomas Lindqvist")
            for _ in range(80):
                if primary.ask(f"SELECT pg_cancel_backend(pid) {STUCK}"):
                    break
                time.sleep(0.05)
            outcome = app.hear()
            print(f"with its wait cancelled, the save says: {outcome}")
            waited = app.ask("save", left, "Wen Qiao")
            found.control(waited.startswith("failed"), "a save whose wait is left alone fails", waited)

            primary.crash()
            standby.start()
            standby.run("pg_ctl", "promote", "--wait")
            app.ask("use", standby.keys_url)
            shown = app.ask("show", early)
            found.control(shown == "clear: Ines Duarte", "the first name opens after the failover", shown)
            found.control(app.ask("show", left) == "absent", "the save that failed left no fact")
            shown = app.ask("show", cancelled)
            wanted = "clear: Tomas Lindqvist" if outcome == "saved" else "absent"
            found.expect(shown == wanted, "a name that was saved opens after the failover", shown)
    found.finish()


run(check)
