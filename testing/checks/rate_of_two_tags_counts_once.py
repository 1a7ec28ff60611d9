#!/usr/bin/env python3
"""A surcharge for each of a claim's tags counts once for each tag, or is `invalid`, also where their rates are equal.

Two claims have a reserve of 100, and three tags between them, each at a tenth. The surcharges are 30.
The control has the tag in `:with`.
"""

from decimal import Decimal

from http_support import Findings, many, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [attribute("claim/reserve", "bigdec"), many("claim/tags", "string")]
CLAIMS = [{"claim/reserve": "100", "claim/tags": tags} for tags in (["fire", "theft"], ["fire"])]
RATES = {
    "branches": '(or (and [(= ?tag "fire")] [(ground 0.1M) ?rate]) (and [(= ?tag "theft")] [(ground 0.1M) ?rate]))',
    "one branch": '(or (and [(!= ?tag "hail")] [(ground 0.1M) ?rate]) (and [(= ?tag "hail")] [(ground 0.2M) ?rate]))',
    "a map": '[(get {"fire" 0.1M "theft" 0.1M} ?tag) ?rate]',
    "a table": '[(ground [["fire" 0.1M] ["theft" 0.1M]]) [[?tag ?rate]]]',
}


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (_, peer):
        for name, rate in RATES.items():
            where = f"[?c :claim/reserve ?r] [?c :claim/tags ?tag] {rate} [(* ?r ?rate) ?x]"
            for kept, judge in (("?c ?tag", findings.control), ("?c", findings.expect)):
                reply = ask(peer, f"[:find (sum ?x) . :with {kept} :where {where}]")
                is_right = reply.status == 200 and Decimal(reply.result) == 30
                judge(is_right or (kept == "?c" and reply.code == "invalid"), f"{name}, with {kept}", reply)
    findings.finish()


run(check)
