#!/usr/bin/env python3
"""A total in euros of the claims that have a payment in their own currency is answered, as in 0.7.0. If it is refused,
the refusal gives a way to count each claim once (docs/guide/queries.md, Totals).

A claim has one currency, so it has one rate. The total is 300. The control filters by a rule that has no currency.
"""

import re
from decimal import Decimal

from http_support import Findings, components, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [attribute("claim/reserve", "bigdec"), components("claim/payments")]
SCHEMA += [attribute("claim/currency", "string"), attribute("payment/currency", "string")]
CLAIMS = [
    {"claim/reserve": "100", "claim/currency": name, "claim/payments": [{"payment/currency": name}] * count}
    for name, count in (("EUR", 2), ("USD", 1))
]
RULES = """[[(paid ?c) [?c :claim/payments ?p]]
            [(paid-in ?c ?cur) [?c :claim/payments ?p] [?p :payment/currency ?cur]]
            [(paid-by ?c ?cur ?p) [?c :claim/payments ?p] [?p :payment/currency ?cur]]]"""


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (_, peer):

        def total(find: str, kept: str, rule: str) -> tuple[Decimal | None, str]:
            where = f"[?c :claim/reserve ?r] [?c :claim/currency ?cur] {rule} [(* ?r ?rate) ?x]"
            query = f"[:find {find} :with {kept} :in $ % [[?cur ?rate]] :where {where}]"
            reply = ask(peer, query, RULES, [["EUR", 1], ["USD", 2]])
            if reply.status != 200:
                return None, reply.body["error"]["message"]
            return sum(Decimal(row[-1]) for row in reply.result), ""

        for find in "(sum ?x)", "?cur (sum ?x)":
            got, said = total(find, "?c", "(paid ?c)")
            findings.control(got == 300, f"{find} of the claims that are paid", got or said)
            got, said = total(find, "?c", "(paid-in ?c ?cur)")
            advised = [
                total(find, kept, "(paid-by ?c ?cur ?p)" if "?p" in kept.split() else "(paid-in ?c ?cur)")[0]
                for kept in re.findall(r":with((?: \?\w+)+)", said)
            ]
            findings.expect(300 in [got, *advised], f"{find} of those paid in their currency", f"{said}: {advised}")
    findings.finish()


run(check)
