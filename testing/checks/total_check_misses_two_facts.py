#!/usr/bin/env python3
"""A total is `invalid` unless `:with` has "whatever else tells two facts apart" (docs/guide/queries.md, Totals).

The manual names "the value of a many-valued attribute if a function takes it". That must hold too if the attribute is
an argument. In a history, a transaction retracts one value and asserts another, and a function may make one number
of those two facts as well.

Each query must give the total of all its facts, or be `invalid`. The controls are the same query with the attribute
written out, and with the missing variable in `:with`.
"""

from decimal import Decimal

from http_support import Findings, Reply, many, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/reserve", "bigdec"),
    many("claim/fees", "bigdec"),
]
OPENED = [{"claim/number": "C1", "claim/reserve": "800.00", "claim/fees": ["60.00", "70.00", "80.00"]}]
RAISED = [{"claim/number": "C1", "claim/reserve": "900.00"}]

CAPPED_FEES = "[:find (sum ?x) . :with ?c %s :in $ %s :where [?c %s ?fee] [(min ?fee 50.00M) ?x]]"
CAPPED_MOVES = "[:find (sum ?x) . :with ?c ?tx %s :where [?c :claim/reserve ?r ?tx ?added] [(min ?r 500.00M) ?x]]"


def gives(reply: Reply, wanted: int) -> bool:
    return reply.result is not None and Decimal(reply.result) == wanted


def check() -> None:
    findings = Findings()
    with database(SCHEMA, OPENED, RAISED) as (_, peer):
        written = ask(peer, CAPPED_FEES % ("", "", ":claim/fees"))
        findings.control(gives(written, 150) or written.code == "invalid", "the attribute written out", written)
        kept = ask(peer, CAPPED_FEES % ("?fee", "?a", "?a"), "claim/fees")
        findings.control(gives(kept, 150), "three fees that are capped at 50 make 150, with ?fee in :with", kept)
        for what, apart, inputs, arg in [
            ("an argument", "", "?a", "claim/fees"),
            ("one of a list", "?a", "[?a ...]", ["claim/fees"]),
        ]:
            reply = ask(peer, CAPPED_FEES % (apart, inputs, "?a"), arg)
            findings.expect(
                gives(reply, 150) or reply.code == "invalid", f"the attribute as {what}: 150, or invalid", reply
            )

        kept = ask(peer, CAPPED_MOVES % "?added", history=True)
        findings.control(gives(kept, 1500), "three facts of a history make 1500, with ?added in :with", kept)
        reply = ask(peer, CAPPED_MOVES % "", history=True)
        findings.expect(gives(reply, 1500) or reply.code == "invalid", "a history's facts: 1500, or invalid", reply)
    findings.finish()


run(check)
