#!/usr/bin/env python3
"""While the key store's synchronous standby is down, sealing fails, but names that are saved still open.

A `seal` that gives up after 5 s must not leave its session on the primary for ever, or those take all of its
connections. The control opens a name with the standby down, before any `seal` has failed.
"""

import time
import uuid

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, make_synchronous, postgres, seal_command, small_cluster

CALLERS = 20
ROUNDS = 5


def check() -> None:
    found = Findings()
    person = uuid.uuid4()
    with small_cluster() as varve, postgres(**KEY_STORE_SETTINGS) as primary:
        primary.make_key_store()
        found.control(
            seal_command(varve, primary.keys_url, "init", "--grace-days", 7)[0] == 0, "the key store is set up"
        )
        pooled = primary.keys_url + "&ApplicationName=pooled"
        with postgres(standby_of=primary) as standby, application(varve, pooled) as app:
            make_synchronous(primary)
            app.ask("save", person, "Ines Duarte")
            standby.crash()
            shown = app.ask("show", person)
            found.control(shown == "clear: Ines Duarte", "a name opens with the standby down", shown)

            for _ in range(ROUNDS):
                print(app.ask("crowd", CALLERS)[:230])
            time.sleep(15)
            [(stuck,)] = primary.ask("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
            print(f"15 s after the last call, {stuck} abandoned sessions wait on the primary")
            app.ask("use", pooled)
            shown = app.ask("show", person)
            found.expect(shown == "clear: Ines Duarte", f"it opens after {CALLERS * ROUNDS} saves have failed", shown)
            count = app.ask("find", "Ines Duarte")
            found.expect(count == "1", "and it is found", count)
    found.finish(f"{stuck} sessions were left behind")


run(check)
