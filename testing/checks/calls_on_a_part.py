#!/usr/bin/env python3
"""One call voids a claim with its payment, and another call or a swap changes that payment. They contradict."""

import os
import sys

sys.dont_write_bytecode = True

from host_support import compiled, scratch  # noqa: E402
from http_support import Findings, components, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SERVICES = {"dev.varve.tx.TxFunction": "ClaimRules$Discard\nClaimRules$Raise"}
CHANGES = {
    "a call": lambda payment: ["payment/raise", payment, 50],
    "a swap": lambda payment: ["db/cas", payment, "payment/amount", 600, 650],
}


def check() -> None:
    findings = Findings()
    with scratch() as folder:
        os.environ["VARVE_CLASSPATH"] = str(compiled("ClaimRules", folder, SERVICES))
        with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
            peer = running.peers()[0]
            peer.ok("transact", data=[components("claim/payments"), attribute("payment/amount", "long")])
            for how, change in CHANGES.items():
                for record, voided in ((findings.control, "payment"), (findings.expect, "claim")):
                    claim = {"db/id": "claim", "claim/payments": [{"db/id": "payment", "payment/amount": 600}]}
                    ids = peer.ok("transact", data=[claim])["tempids"]
                    reply = post(peer, "transact", data=[["any/void", ids[voided]], change(ids["payment"])])
                    left = peer.ok("pull", entity=ids["payment"], pattern=["payment/amount", "claim/_payments"])[
                        "result"
                    ]
                    what = f"a call that voids the {voided} contradicts {how} that raises the payment"
                    record(reply.status == 409, what, f"status {reply.status}, and the payment is {left}")
    findings.finish()


if __name__ == "__main__":
    run(check)
