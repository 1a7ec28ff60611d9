#!/usr/bin/env python3
"""A peer that has acknowledged an attribute never calls it unknown in a read of the past."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

ROUNDS = 50


def check() -> None:
    findings = Findings()
    with cluster() as running:
        peer = running.peers()[0]
        peer.ok("transact", data=[attribute("claim/reserve", "long")])
        saved = peer.ok("transact", data=[{"db/id": "c", "claim/reserve": 100}])
        for record, waits in ((findings.control, True), (findings.expect, False)):
            wrong = []
            for i in range(ROUNDS):
                name = f"claim/extra-{waits}-{i}"
                t = peer.ok("transact", data=[attribute(name, "long")])["t"]
                basis = {"asOf": saved["t"]} | ({"minT": t} if waits else {})
                reply = post(peer, "pull", entity=saved["tempids"]["c"], pattern=["claim/reserve", name], **basis)
                if reply.result != {"claim/reserve": 100} and reply.status != 503:
                    wrong.append(str(reply))
            how = "with minT" if waits else "without minT"
            record(
                not wrong, f"the new attribute reads as absent, {how}", f"{len(wrong)} of {ROUNDS} do not: {wrong[:1]}"
            )
    findings.finish(f"{len(wrong)} of {ROUNDS} reads of the past were refused as invalid")


if __name__ == "__main__":
    run(check)
