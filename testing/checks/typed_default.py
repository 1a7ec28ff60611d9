#!/usr/bin/env python3
"""An argument that stands in for an attribute's value, or goes into its tuple, has that attribute's type or is refused."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("claim/number", "string"),
    attribute("claim/status", "keyword"),
    attribute("claim/reserve", "long"),
    attribute("claim/key", "tuple", tupleAttrs=["claim/number", "claim/status"]),
]
CLAIMS = [
    {"claim/number": "C-1", "claim/status": "status/open", "claim/reserve": 100},
    {"claim/number": "C-2", "claim/reserve": 600},
]
DEFAULTED = "[?c :claim/reserve ?r] [(get-else $ ?c :claim/status GIVEN) ?s]"
CASES = {
    "the totals by status": (":find ?s (sum ?r) :with ?c", DEFAULTED, [["status/open", 700]]),
    "the total of the open claims": (":find (sum ?r) . :with ?c", DEFAULTED + " [(= ?s :status/open)]", 700),
    "the claim with a key": (
        ":find ?r .",
        '[(tuple "C-1" GIVEN) ?key] [?c :claim/key ?key] [?c :claim/reserve ?r]',
        100,
    ),
}


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        peer.ok("transact", data=CLAIMS)
        for what, (find, where, truth) in CASES.items():
            reply = post(peer, "query", query=f"[{find} :where {where.replace('GIVEN', ':status/open')}]")
            findings.control(reply.result == truth, f"{what}, with the keyword in the query: {truth}", reply)
            query = f"[{find} :in $ ?given :where {where.replace('GIVEN', '?given')}]"
            reply = post(peer, "query", query=query, args=["status/open"])
            findings.expect(
                reply.result == truth or reply.status == 400, f"{what}, with it as an argument: {truth}", reply
            )
    findings.finish()


if __name__ == "__main__":
    run(check)
