#!/usr/bin/env python3
"""A retraction or a guard that names its entity by a mistaken string is carried out or refused.

An ident without its colon, or an id in quotes, is a tempid. An assertion of it as a value is refused.
A retraction must not be acknowledged with nothing done, and db/unchangedSince must not let a stale write pass.
"""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, many, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/reserve", "long"),
    many("claim/flags", "ref"),
    {"db/ident": "flag/fraud"},
]


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)

        def filed(number: str) -> tuple[int, int]:
            claim = {"db/id": "c", "claim/number": number, "claim/reserve": 1000, "claim/flags": [":flag/fraud"]}
            reply = peer.ok("transact", data=[claim])
            return reply["tempids"]["c"], reply["t"]

        def read(claim: int) -> dict:
            return peer.ok("pull", entity=claim, pattern=["*"])["result"] or {}

        for record, flag, name in ((findings.control, ":flag/fraud", int), (findings.expect, "flag/fraud", str)):
            right = name is int

            claim, _ = filed(f"flagged {flag}")
            reply = post(peer, "transact", data=[["db/retract", claim, "claim/flags", flag]])
            done = reply.status == 200 and "claim/flags" not in read(claim)
            record(
                done or (not right and reply.status == 400),
                f"a retraction of the value {flag!r}",
                (reply.status, read(claim)),
            )

            claim, _ = filed(f"deleted {flag}")
            reply = post(peer, "transact", data=[["db/retractEntity", name(claim)]])
            done = reply.status == 200 and not read(claim)
            record(
                done or (not right and reply.status == 400),
                f"db/retractEntity of {name(claim)!r}",
                (reply.status, read(claim)),
            )

            claim, seen_t = filed(f"guarded {flag}")
            peer.ok("transact", data=[["db/add", claim, "claim/reserve", 9000]])
            stale = [["db/unchangedSince", name(claim), seen_t], ["db/add", claim, "claim/reserve", 1100]]
            reply = post(peer, "transact", data=stale)
            refused = reply.status in (400, 409) and read(claim)["claim/reserve"] == 9000
            record(refused, f"a stale write behind db/unchangedSince of {name(claim)!r}", (reply.status, read(claim)))

        # Varve itself hands out such strings, though docs/http.md says that entity ids stay numbers.
        claim, _ = filed("listed")
        pattern = ["db/id", ["db/id", "as", "id"]]
        row = peer.ok("pull", entity=claim, pattern=pattern, longsAsStrings=True)["result"]
        findings.control(row["db/id"] == claim, "with longsAsStrings, db/id is a number", row)
        findings.expect(row["id"] == claim, "with longsAsStrings, db/id under another name is a number", row)
    findings.finish()


if __name__ == "__main__":
    run(check)
