#!/usr/bin/env python3
"""A sweep that succeeds has taken the key out of the write-ahead log, which is neither archived nor replicated here.

PostgreSQL 17 added summarize_wal, for incremental backups. A checkpoint then keeps the log that has no summary yet.
The control has the setting off. PG_BIN must name the programs of PostgreSQL 17 or later, such as conda-forge's.
"""

import uuid

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, postgres, seal_command, small_cluster
from varve import give_up


def check() -> None:
    found = Findings()
    with postgres(**KEY_STORE_SETTINGS) as keys:
        if not keys.ask("SELECT 1 FROM pg_settings WHERE name = 'summarize_wal'"):
            give_up("could not run: PG_BIN must name the programs of PostgreSQL 17 or later")
        keys.make_key_store()
        with small_cluster() as varve:
            seal_command(varve, keys.keys_url, "init", "--grace-days", 0)
            with application(varve, keys.keys_url) as app:

                def erase() -> tuple[str, list[str], bytes]:
                    person = uuid.uuid4()
                    app.ask("save", person, "Ines Duarte")
                    key = keys.key_of(person)
                    keys.ask("CHECKPOINT")
                    app.ask("erase", person, "request-1")
                    return app.ask("sweep"), keys.files_with(key), key

                swept, files, _ = erase()
                found.control(
                    (swept, files) == ("destroyed 1", []), "with the setting off, the key leaves every file", files
                )
                keys.set("summarize_wal", "on")
                swept, files, key = erase()
                found.expect(
                    swept.startswith("failed") or not files, "with it on, it does too", f"{swept}, but {files}"
                )
                print(f"after one more sweep ({app.ask('sweep')}): {keys.files_with(key)}")
    found.finish()


run(check)
