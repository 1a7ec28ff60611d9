#!/usr/bin/env python3
"""To use a refused key again "from Java, Python, `varve transact` or `varve import`, just send it again"
(docs/guide/transactions.md). The trigger is that the peer is still of the release in VARVE_EARLIER (0.7.0), as in a
rolling upgrade. In the control it is of this one."""

import subprocess
import time

from client_support import connect, python_client
from host_support import scratch
from http_support import Findings, run
from storage_support import Nodes
from upgrade_support import earlier_release
from varve import attribute, cluster


def check() -> None:
    found = Findings()
    client = python_client()
    with scratch() as work, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        direct = connect(client, running)
        direct.transact([attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")])
        for judge, name in ((found.control, "new"), (found.expect, "earlier")):
            if name == "earlier":
                Nodes(running).kill("peer-1")
                line = [earlier_release(work) / "bin/varve", "start", "peer-1", "--dir", running.folder]
                subprocess.run(line, check=True, capture_output=True)
            payment, heard = [["db/cas", ["claim/number", name], "claim/status", "approved", "paid"]], []
            for status in ("held", "approved", "approved"):
                direct.transact([{"claim/number": name, "claim/status": status}])
                try:
                    heard.append(direct.transact(payment, key=name).t)
                except client.VarveError as error:
                    heard.append(error)
                time.sleep(1)
            judge(isinstance(heard[-1], int), f"the approved claim is paid through the {name} peer", heard)
    found.finish()


if __name__ == "__main__":
    run(check)
