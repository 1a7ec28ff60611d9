#!/usr/bin/env python3
"""A silent key store fails after 5 s, also over TLS, which PostgreSQL's driver takes whenever a server offers it.

The control is the same pause with sslmode=disable.
"""

import shutil
import subprocess
import time
import uuid

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, postgres, seal_command, small_cluster
from varve import frozen


def check() -> None:
    found = Findings()
    person = uuid.uuid4()
    with small_cluster() as varve, postgres(**KEY_STORE_SETTINGS) as keys:
        make = "openssl req -new -x509 -nodes -subj /CN=localhost -keyout server.key -out server.crt"
        subprocess.run(make.split(), cwd=keys.folder, check=True, capture_output=True)
        (keys.folder / "server.key").chmod(0o600)
        if keys.user:
            shutil.chown(keys.folder / "server.key", keys.user)
        keys.set("ssl", "on")
        keys.make_key_store()
        seal_command(varve, keys.keys_url, "init", "--grace-days", 7)
        with application(varve, keys.keys_url) as app:
            app.ask("save", person, "Ines Duarte")

            def seconds_to_fail(name: str, options: str) -> float:
                app.ask("use", f"{keys.keys_url}&ApplicationName=pooled-{name}{options}")
                app.ask("find", "nobody")
                [(pid,)] = keys.ask(f"SELECT pid FROM pg_stat_activity WHERE application_name = 'pooled-{name}'")
                with frozen(pid):
                    start = time.monotonic()
                    assert app.ask("show", person).startswith("unavailable")
                    return time.monotonic() - start

            plain = seconds_to_fail("plain", "&sslmode=disable")
            found.control(plain < 7, "without TLS, opening fails in 5 s", plain)
            secure = seconds_to_fail("default", "")
            found.expect(secure < 7, "with the driver's defaults it does too", f"{secure:.1f} s")
    found.finish(f"{plain:.1f} s without TLS, and {secure:.1f} s with it")


run(check)
