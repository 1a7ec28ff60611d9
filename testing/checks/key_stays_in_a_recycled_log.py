#!/usr/bin/env python3
"""A sweep that succeeds has taken the key out of the write-ahead log, which is neither archived nor replicated here.

A key store may run for a while with PostgreSQL's default wal_recycle = on, as a restored or promoted one may.
`seal` takes that. `sweep` refuses it, and succeeds once the setting is changed, although the files that were
recycled still hold keys. The control never has the setting on.
"""

import uuid

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, postgres, seal_command, small_cluster


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres(**KEY_STORE_SETTINGS) as keys:
        keys.make_key_store()
        seal_command(varve, keys.keys_url, "init", "--grace-days", 0)
        with application(varve, keys.keys_url) as app:

            def save_and_erase() -> bytes | None:
                person = uuid.uuid4()
                for _ in range(4):  # As archive_timeout or a day's writes would.
                    saved = app.ask("save", person, "Ines Duarte") == "saved"
                    keys.ask("SELECT pg_switch_wal()")
                keys.ask("CHECKPOINT")
                key = keys.key_of(person) if saved else None
                app.ask("erase", person, "request-1")
                return key

            key = save_and_erase()
            outcome = app.ask("sweep"), keys.files_with(key)
            found.control(outcome == ("destroyed 1", []), "with the setting off, the key leaves every file", outcome)

            keys.set("wal_recycle", "on")
            key = save_and_erase()
            print(f"the sweep says: {app.ask('sweep')}")
            keys.set("wal_recycle", "off")
            swept = app.ask("sweep")
            print(f"with that changed, it says: {swept}")
            files = keys.files_with(key) if key else []
            found.expect(swept.startswith("failed") or not files, "the key is in no file", files)
    found.finish()


run(check)
