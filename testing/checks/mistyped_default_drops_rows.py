#!/usr/bin/env python3
"""A default that is meant as a date or an amount, and does not fit, is `invalid`. It never just loses its rows.

Claim C1 is closed, and C2 is still open and has no deductible. `get-else` gives an open claim a late end, as
programmers do for a period. If that default is a near miss, such as an instant for a date, the open claim must
still be in the answer, or the query be `invalid`.

docs/guide/queries.md also says of a default that does not fit: "A function that binds a result, a total and a pull
refuse it". `min`, `max` and `compare` are such functions.

The control is each query with a default that fits.
"""

from http_support import Findings, run
from queries_support import ask, claims, database
from varve import attribute

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/loss", "date"),
    attribute("claim/closedOn", "date"),
    attribute("claim/closedAt", "instant"),
    attribute("claim/deductible", "bigdec"),
]
CLAIMS = [
    {
        "claim/number": "C1",
        "claim/loss": "2024-01-31",
        "claim/closedOn": "2024-09-01",
        "claim/closedAt": "2024-09-01T12:00:00Z",
        "claim/deductible": "25.00",
    },
    {"claim/number": "C2", "claim/loss": "2024-02-29"},
]
ALL = ["C1", "C2"]

# What it is, the clauses with a place for the default, one that fits, and one that does not.
WRITTEN = [
    (
        "the claims that were open at an instant",
        '[(get-else $ ?c :claim/closedAt %s) ?end] [(> ?end "2024-06-30T00:00:00Z")]',
        '"9999-12-31T00:00:00Z"',
        '"9999-12-31"',
    ),
    (
        "the claims that were open on a day",
        '[(get-else $ ?c :claim/closedOn %s) ?end] [(> ?end "2024-06-30")]',
        '#date "9999-12-31"',
        '#inst "9999-12-31"',
    ),
    (
        "min binds each claim's end of exposure",
        '[(get-else $ ?c :claim/closedOn %s) ?end] [(min ?end "2024-06-30") ?until]',
        '"9999-12-31"',
        '"open"',
    ),
    ("max binds each claim's deductible", "[(get-else $ ?c :claim/deductible %s) ?d] [(max ?d 10) ?x]", "0", '"n/a"'),
    ("compare binds a sign", "[(get-else $ ?c :claim/deductible %s) ?d] [(compare ?d 10) ?x]", "0", '"n/a"'),
]
GIVEN = claims("?today", "[?c :claim/loss ?loss] [(get-else $ ?c :claim/closedOn ?today) ?end] [(>= ?end ?loss)]")


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (_, peer):
        for what, clauses, fits, misfit in WRITTEN:
            reply = ask(peer, claims("", clauses % fits))
            findings.control(reply.result == ALL, f"{what}, with the default {fits}", reply)
            reply = ask(peer, claims("", clauses % misfit))
            findings.expect(reply.result == ALL or reply.code == "invalid", f"{what}, with the default {misfit}", reply)
        reply = ask(peer, GIVEN, "2024-06-30")
        findings.control(reply.result == ALL, "the default is the argument 2024-06-30", reply)
        for misfit in ["2024-06-30T00:00:00Z", "2024-06-31"]:
            reply = ask(peer, GIVEN, misfit)
            findings.expect(
                reply.result == ALL or reply.code == "invalid", f"the default is the argument {misfit}", reply
            )
    findings.finish()


run(check)
