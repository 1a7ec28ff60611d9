#!/usr/bin/env python3
"""An import that was given a file before a key's refusal does not save that key (promise 10), though a pipe follows
the file, or the file is its standard input. The control is an import of the file alone."""

import json
import subprocess
import time

from client_support import connect, python_client
from host_support import scratch
from http_support import Findings, run, seconds_until
from varve import attribute, cluster, frozen, give_up


def check() -> None:
    found, client = Findings(), python_client()
    with scratch() as work, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        direct = connect(client, running, retry_for=60)
        names = [attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")]
        direct.transact([*names, attribute("note/text", "string")])
        for judge, name in ((found.control, "alone"), (found.expect, "beside-a-pipe"), (found.expect, "redirected")):
            claim, key, file = ["claim/number", name], f"pay-{name}", work / f"{name}.json"
            payment = [["db/cas", claim, "claim/status", "approved", "paid"]]
            before = direct.transact([{"claim/number": name, "claim/status": "held"}]).t
            lines = [{"data": [{"note/text": f"{n} " + "x" * 600}]} for n in range(30_000)]
            file.write_text("\n".join(map(json.dumps, [*lines, {"key": key, "data": payment}])))
            line = ["bin/varve", "import", "--dir", running.folder, "--any-order", "--key", name]
            line += {"alone": [file], "beside-a-pipe": [file, "-"], "redirected": ["-"]}[name]
            with (
                file.open() as text,
                subprocess.Popen(line, stdin=text if name == "redirected" else subprocess.PIPE, text=True) as job,
            ):
                if seconds_until(lambda before=before: direct.db().bookmark.t > before, 90, 0.01) is None:
                    job.kill()
                    give_up("the import saved nothing")
                with frozen(job.pid):
                    time.sleep(1)
                    try:
                        heard = direct.transact(payment, key=key)
                    except client.VarveError as error:
                        heard = error
                    found.control(getattr(heard, "reason", "") == "cas", f"{name}: the worker is refused", heard)
                    direct.transact([["db/add", claim, "claim/status", "approved"]])
                job.communicate(job.stdin and json.dumps({"key": f"last-{name}", "data": []}), timeout=120)
            status = direct.db(sync=True).pull("[:claim/status]", claim)["claim/status"]
            judge(status == "approved", f"{name}: the import does not pay", f"{status}, exit {job.returncode}")
    found.finish()


run(check)
