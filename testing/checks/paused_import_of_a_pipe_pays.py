#!/usr/bin/env python3
"""A payment that was in an import's pipe before its key's refusal is not saved (promise 10), though the import was
paused while it waited for input. The control is not paused."""

import json
import subprocess
import time

from http_support import Findings, post, run, seconds_until, write
from queries_support import database
from varve import attribute, frozen, give_up

SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")]


def check() -> None:
    found = Findings()
    with database(SCHEMA) as (running, peer):

        def status(number: str) -> str | None:
            query = f'[:find ?s . :where [?c :claim/number "{number}"] [?c :claim/status ?s]]'
            return post(peer, "query", query=query, sync=True).result

        for judge, name in (found.control, "unpaused"), (found.expect, "paused"):
            key = f"pay-{name}"
            payment = [["db/cas", ["claim/number", name], "claim/status", "approved", "paid"]]
            write(peer, [{"claim/number": name, "claim/status": "held"}])

            def refuse_and_approve(name: str = name, key: str = key, payment: list = payment) -> None:
                time.sleep(1)
                heard = post(peer, "transact", data=payment, key=key)
                found.control(heard.code == "conflict", f"{name}: the worker hears a conflict", heard)
                write(peer, [{"claim/number": name, "claim/status": "approved"}])

            line = ["bin/varve", "import", "--dir", running.folder, "--any-order", "--key", name, "-"]
            with subprocess.Popen(line, stdin=subprocess.PIPE, text=True, bufsize=1) as job:
                print(json.dumps({"data": [{"claim/number": f"first-{name}", "claim/status": "new"}]}), file=job.stdin)
                if seconds_until(lambda name=name: bool(status(f"first-{name}")), 90) is None:
                    job.kill()
                    give_up("the import saved nothing")
                if name == "paused":
                    with frozen(job.pid):
                        time.sleep(0.3)
                        print(json.dumps({"key": key, "data": payment}), file=job.stdin)
                        refuse_and_approve()
                else:
                    print(json.dumps({"key": key, "data": payment}), file=job.stdin)
                    time.sleep(2)
                    refuse_and_approve()
                job.communicate(timeout=120)
            judge(status(name) == "approved", f"{name}: the import does not pay", f"exit {job.returncode}")
    found.finish()


run(check)
