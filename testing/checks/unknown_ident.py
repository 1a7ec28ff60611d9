#!/usr/bin/env python3
"""A query that names an ident is answered for that ident's entity, or is refused. It is never silently about nothing."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("claim/status", "ref"),
    attribute("claim/reserve", "long"),
    {"db/ident": "status/open"},
    {"db/ident": "status/closed"},
]
TOTAL = "[:find (sum ?r) . :with ?c :where [?c :claim/{} ?r] {}]"


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        claims = [
            {"claim/status": ":status/open", "claim/reserve": 100},
            {"claim/status": ":status/closed", "claim/reserve": 9000},
        ]
        quarter_end = peer.ok("transact", data=claims)["t"]

        def total(clause: str, reserve: str = "reserve", **basis):
            return post(peer, "query", query=TOTAL.format(reserve, clause), **basis)

        reply = total("(not [?c :claim/status :status/closed])")
        findings.control(reply.result == 100, "the claims that are not closed hold 100", reply)
        reply = total("(not [?c :claim/staus :status/closed])")
        findings.control(reply.status == 400, "a mistyped attribute is refused", reply)
        reply = total("(not [?c :claim/status :status/clsoed])")
        findings.expect(reply.status == 400, "a mistyped ident is refused", reply)

        renames = [
            ["db/add", ":status/closed", "db/ident", "status/settled"],
            ["db/add", ":claim/reserve", "db/ident", "claim/estimate"],
        ]
        past = {"asOf": quarter_end, "minT": peer.ok("transact", data=renames)["t"]}
        reply = total("(not [?c :claim/status :status/closed])", "estimate", **past)
        findings.control(reply.result == 100, "an attribute's new name reads the past", reply)
        reply = total("(not [?c :claim/status :status/settled])")
        findings.control(reply.result == 100, "an ident's new name reads the present", reply)
        for clause, truth in (
            ("(not [?c :claim/status :status/settled])", 100),
            ("[?c :claim/status :status/settled]", 9000),
        ):
            reply = total(clause, "estimate", **past)
            findings.expect(
                reply.result == truth or reply.status == 400, f"before the rename, {clause} gives {truth}", reply
            )
    findings.finish()


if __name__ == "__main__":
    run(check)
