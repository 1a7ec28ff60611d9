#!/usr/bin/env python3
"""Python's `datoms` gives every fact that its caller may see (docs/guide/python.md).

The trigger is a run of hidden facts that outlasts the call's timeout. The control has a longer timeout.
"""

import os
import subprocess
import sys

from http_support import Findings, run
from varve import attribute, cli, cluster

BATCHES = 150
BATCH_CLAIMS = 10_000
READER = """
import os, varve
connection = varve.connect(os.environ["URL"], token=os.environ["TOKEN"], retry_for=0, timeout=60)
try:
    print([fact.v for fact in connection.db(sync=True).datoms("aevt", "claim/region", timeout=int(os.environ["S"]))])
except varve.UnavailableError as error:
    print(error)
"""


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=[attribute("claim/region", "string")])
        for _ in range(BATCHES):
            peer.ok("transact", data=[{"claim/region": "south"}] * BATCH_CLAIMS, timeoutMs=60_000)
        peer.ok("transact", data=[{"claim/region": "north"}])
        cli("rights", "enable", "--dir", running.folder)
        rule = {"group": "north", "read": ["claim/*"], "where": ["claim/region", "north"]}
        peer.ok("transact", data=[["db/setPolicy", [rule]]])
        token = cli("token", "add", "ann", "--role", "read", "--group", "north", "--dir", running.folder).stdout
        env = os.environ | {"PYTHONPATH": "clients/python/src", "URL": running.nodes("peer")[0]["url"], "TOKEN": token}
        patient, hasty = (
            subprocess.check_output([sys.executable, "-Bc", READER], env=env | {"S": seconds}, text=True).strip()
            for seconds in ("60", "1")
        )
        findings.control(patient == "['north']", "with a timeout of 60 s the stream ends", patient)
        findings.expect(hasty == "['north']", "with a timeout of 1 s it does too", hasty)
    findings.finish()


if __name__ == "__main__":
    run(main)
