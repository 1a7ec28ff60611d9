#!/usr/bin/env python3
"""After db/retractEntity no fact refers to the entity, not even from a tuple.

A refusal is sound too, and so is a manual that names tuples where it describes the operation.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True

from http_support import Findings, many, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("party/name", "string", unique="identity"),
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/payee", "ref"),
    attribute("claim/key", "tuple", tupleAttrs=["claim/number", "claim/payee"]),
    many("claim/shares", "tuple", tupleTypes=["ref", "bigdec"]),
]


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        data = [
            {"db/id": "p", "party/name": "Acme"},
            {"claim/number": "C-1", "claim/payee": "p", "claim/shares": [["p", "0.40"]]},
        ]
        party = peer.ok("transact", data=data)["tempids"]["p"]
        reply = post(peer, "transact", data=[["db/retractEntity", party]])
        claim = peer.ok("pull", entity=["claim/number", "C-1"], pattern=["*"])["result"]
        refused = reply.status in (400, 409)
        findings.control(refused or "claim/payee" not in claim, "a plain ref is retracted", claim)
        findings.control(refused or party not in claim["claim/key"], "a composite loses the ref", claim)
        left = [share for share in claim.get("claim/shares", []) if party in share]
        manual = Path("docs/transactions.md").read_text().splitlines()
        stated = any("db/retractEntity" in line and "tuple" in line for line in manual)
        findings.expect(refused or stated or not left, "no tuple still refers to the party", claim)
    findings.finish()


if __name__ == "__main__":
    run(check)
