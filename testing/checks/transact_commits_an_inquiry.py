#!/usr/bin/env python3
"""`"attempt": -1` "never commits" (docs/guide/transactions.md). A file with that field is given to `varve transact`.
The control sends the same request over HTTP."""

import json

from host_support import scratch
from http_support import Findings, post, run
from small_support import rows, saved, small
from varve import attribute, cli

PAID = "[:find ?e :in $ ?by :where [?e :payment/by ?by]]"


def check() -> None:
    found = Findings()
    with scratch() as work, small() as (running, peer):
        saved(peer, [attribute("payment/by", "string")])
        reply = post(peer, "transact", key="http", attempt=-1, data=[{"payment/by": "http"}])
        found.control(not rows(peer, PAID, "http"), "over HTTP an inquiry saves nothing", reply)
        (work / "ask.json").write_text(json.dumps({"key": "cli", "attempt": -1, "data": [{"payment/by": "cli"}]}))
        done = cli("transact", "--dir", running.folder, work / "ask.json", check=False)
        found.expect(not rows(peer, PAID, "cli"), "nor through varve transact", done.stdout + done.stderr)
    found.finish()


if __name__ == "__main__":
    run(check)
