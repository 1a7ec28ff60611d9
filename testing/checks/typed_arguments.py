#!/usr/bin/env python3
"""An argument that is matched with an attribute has that attribute's type everywhere in the query.

JSON sends decimals, keywords and instants as strings. Once they are matched, they must be sorted,
compared and counted as the values that they matched, or else be refused.
"""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/reference", "string", unique="identity"),
    attribute("claim/reserve", "bigdec"),
    attribute("claim/status", "keyword"),
    attribute("claim/due", "instant"),
]
SMALL = {"claim/number": "small", "claim/reference": "R-1", "claim/reserve": "9.5", "claim/due": "2024-03-01T10:00:00Z"}
LARGE = {"claim/number": "large", "claim/reserve": "10.5", "claim/due": "2024-03-01T12:00:00Z"}
AMOUNTS = ["9.5", "10.5"]
RESERVES = "[?c :claim/reserve ?r] [?c :claim/number ?n]"
CASES = {
    "the largest of the amounts": (f"[:find (max ?r) . :in $ [?r ...] :where {RESERVES}]", [AMOUNTS], "10.5"),
    "the claim with the largest of the amounts": (
        f"[:find ?n . :in $ [?r ...] :where {RESERVES} :order-by [?r :desc]]",
        [AMOUNTS],
        "large",
    ),
    "the amounts above 10": (
        f"[:find [?n ...] :in $ [?r ...] ?least :where {RESERVES} [(> ?r ?least)]]",
        [AMOUNTS, "10"],
        ["large"],
    ),
    "the earlier of two instants with offsets": (
        "[:find ?n . :in $ [?due ...] :where [?c :claim/due ?due] [?c :claim/number ?n] :order-by ?due]",
        [["2024-03-01T11:00:00+01:00", "2024-03-01T07:00:00-05:00"]],
        "small",
    ),
    "the total of one claim that is named by both of its keys": (
        "[:find (sum ?r) . :with ?c :in $ [?c ...] :where [?c :claim/reserve ?r]]",
        [[["claim/number", "small"], ["claim/reference", "R-1"]]],
        "9.5",
    ),
    "a list of tuples joined with a decimal and a keyword": (
        f"[:find [?n ...] :in $ $rows :where [$rows ?r ?s] {RESERVES} [?c :claim/status ?s]]",
        [[["9.5", "status/open"]]],
        ["small"],
    ),
    "a grounded constant inside or-join": (
        "[:find [?n ...] :where [?c :claim/number ?n]"
        ' (or-join [?c] (and [(ground ["status/open"]) [?s ...]] [?c :claim/status ?s]))]',
        [],
        ["small"],
    ),
    "a count beside a collection that binds no variable": (
        "[:find (count ?c) . :in $ [_ ...] :where [?c :claim/reserve]]",
        [[1, 2, 3]],
        2,
    ),
}


def check() -> None:
    findings = Findings()
    with cluster() as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        peer.ok("transact", data=[SMALL | {"claim/status": "status/open"}, LARGE])

        reply = post(peer, "query", query=f"[:find [?n ...] :in $ [?r ...] :where {RESERVES}]", args=[AMOUNTS])
        findings.control(reply.result == ["large", "small"], "both strings match their decimals", reply)
        for what, (query, args, expected) in CASES.items():
            reply = post(peer, "query", query=query, args=args)
            findings.expect(
                reply.result == expected or reply.code == "invalid", f"{what} is {expected}, or refused", reply
            )
    findings.finish()


run(check)
