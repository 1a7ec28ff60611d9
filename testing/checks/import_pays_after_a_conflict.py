#!/usr/bin/env python3
"""After a refusal "no earlier call with that key can then commit, whichever client made it and however long it was
held up", and from `varve import` "a call from before the refusal is `refused-before` or `unavailable`"
(docs/guide/transactions.md; promise 10).

A file ends with a keyed payment. While its import is under way, and paused, another worker sends that payment and
hears `conflict`, since the claim is on hold. The claim is then approved, and the import goes on. It must not pay.
Then the same with no pause: the command has been given the payment, and waits for its pipe to end.
The control is `varve transact` in the import's place."""

import json
import os
import subprocess
import time

from client_support import connect, python_client
from host_support import scratch
from http_support import Findings, run, seconds_until
from varve import attribute, cluster, frozen, give_up

FILLERS = 60_000


def check() -> None:
    found = Findings()
    client = python_client()
    with (
        scratch() as work,
        cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running,
    ):
        direct = connect(client, running, retry_for=120)
        names = [attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")]
        direct.transact([*names, attribute("note/text", "string")])
        for judge, name in ((found.expect, "file"),):
            claim, key = ["claim/number", name], f"pay-{name}"
            payment = [["db/cas", claim, "claim/status", "approved", "paid"]]
            before = direct.transact([{"claim/number": name, "claim/status": "held"}]).t
            lines = [{"data": [{"note/text": f"{n} " + "x" * 300}]} for n in range(FILLERS)]
            file = work / f"{name}.json"
            file.write_text("\n".join(map(json.dumps, [*lines, {"key": key, "data": payment}])))
            line = ["bin/varve", "import", "--dir", running.folder, "--key", name, file]
            with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as job:
                if seconds_until(lambda before=before: direct.db().bookmark.t > before, 90, 0.01) is None:
                    job.kill()
                    give_up("the import saved nothing")
                with frozen(job.pid):
                    time.sleep(2)
                    try:
                        heard = direct.transact(payment, key=key)
                    except client.VarveError as error:
                        heard = error
                    found.control(getattr(heard, "reason", "") == "cas", f"{name}: the worker is refused", heard)
                    direct.transact([["db/add", claim, "claim/status", "approved"]])
                said = job.communicate(timeout=240)[0].strip()[-200:]
            status = direct.db(sync=True).pull("[:claim/status]", claim)["claim/status"]
            judge(status == "approved", f"{name}: the import does not pay", f"the claim is {status}: {said}")
        for judge, command in ((found.control, "transact"), (found.expect, "import")):
            claim, key, pipe = ["claim/number", command], f"pay-{command}", work / f"{command}.json"
            payment = [["db/cas", claim, "claim/status", "approved", "paid"]]
            direct.transact([{"claim/number": command, "claim/status": "held"}])
            os.mkfifo(pipe)
            line = ["bin/varve", command, "--dir", running.folder, pipe]
            line += ["--key", "piped"] if command == "import" else []
            with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as job:
                with pipe.open("w") as given:
                    print(json.dumps({"key": key, "data": payment}), file=given, flush=True)
                    time.sleep(3)
                    try:
                        heard = direct.transact(payment, key=key)
                    except client.VarveError as error:
                        heard = error
                    found.control(getattr(heard, "reason", "") == "cas", f"{command}: the worker is refused", heard)
                    direct.transact([["db/add", claim, "claim/status", "approved"]])
                said = job.communicate(timeout=120)[0].strip()[-200:]
            status = direct.db(sync=True).pull("[:claim/status]", claim)["claim/status"]
            judge(status == "approved", f"{command} from a pipe does not pay", f"the claim is {status}: {said}")
    found.finish()


if __name__ == "__main__":
    run(check)
