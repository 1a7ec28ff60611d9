#!/usr/bin/env python3
"""A value that repeats for another aggregate's rows is `invalid` (docs/guide/queries.md, Totals).

One claim has a reserve of 100 at its region's rate of 2, and its policy has two holders in that region. The total is
200 however many they are. The control has the same rule without its second body, which matches nothing.
"""

from decimal import Decimal

from http_support import Findings, many, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [attribute(name, "string") for name in ("claim/status", "policy/region", "party/region", "party/name")]
SCHEMA += [attribute("claim/reserve", "bigdec"), attribute("claim/policy", "ref"), many("policy/holders", "ref")]
DATA = [
    *({"db/id": name, "party/name": name, "party/region": "north"} for name in ("ann", "bob")),
    {"db/id": "policy", "policy/region": "north", "policy/holders": ["ann", "bob"]},
    {"claim/status": "open", "claim/reserve": "100", "claim/policy": "policy"},
]
OPEN = """[(exposure ?c ?name ?x) [?c :claim/status "open"] [?c :claim/reserve ?r] [?c :claim/policy ?policy]
  [?policy :policy/region ?region] [?policy :policy/holders ?h] [?h :party/region ?region] [?h :party/name ?name]
  [(ground [["north" 2M] ["south" 3M]]) [[?region ?rate]]] [(* ?r ?rate) ?x]]"""
CLOSED = '[(exposure ?c ?name ?x) [?c :claim/status "closed"] [?c :claim/reserve ?x] [(ground "nobody") ?name]]'
QUERY = "[:find (sum ?x) (count-distinct ?name) :with ?c :in $ % :where (exposure ?c ?name ?x)]"


def check() -> None:
    findings = Findings()
    with database(SCHEMA, DATA) as (_, peer):
        for judge, what, rules in (findings.control, "one body", OPEN), (findings.expect, "two bodies", OPEN + CLOSED):
            reply = ask(peer, QUERY, f"[{rules}]")
            is_refused = reply.code == "invalid" and "would count" in str(reply)
            judge(is_refused or (reply.status == 200 and Decimal(reply.result[0][0]) == 200), what, reply)
    findings.finish()


run(check)
