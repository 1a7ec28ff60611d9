#!/usr/bin/env python3
"""A rate that several tags pick counts once for each tag, or is `invalid` (docs/guide/queries.md, Totals), also where
the branches hand on an argument, or hold the tag themselves.

Two claims have a reserve of 100, and three tags between them, each at a tenth. The surcharges are 30.
The control has the tag in `:with`. Nor does another aggregate multiply a fee that a branch grounds.
"""

from decimal import Decimal

from http_support import Findings, many, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [attribute("claim/reserve", "bigdec"), many("claim/tags", "string")]
FEES = """[:find (sum ?x) (count ?tag) :with ?c :where [?c :claim/reserve ?r]
  (or (and [?c :claim/tags ?tag] [(< ?r 500)] [(ground 5) ?x])
      (and [?c :claim/tags ?tag] [(>= ?r 500)] [(ground 7) ?x]))]"""
CLAIMS = [{"claim/reserve": "100", "claim/tags": tags} for tags in (["fire", "theft"], ["fire"])]
TAG = "[?c :claim/tags ?tag]"
USUAL, HAIL = '[(!= ?tag "hail")]', '[(= ?tag "hail")]'
RULES = f"""[[(rate ?tag ?low ?high ?rate) {USUAL} [(identity ?low) ?rate]]
             [(rate ?tag ?low ?high ?rate) {HAIL} [(identity ?high) ?rate]]
             [(listed ?tag ?rate) [(ground ["fire" "theft"]) [?tag ...]] [(ground 0.1M) ?rate]]]"""
RATES = {
    "an argument in each branch": f"{TAG} (or-join [?tag ?low ?high ?rate]"
    f" (and {USUAL} [(ground ?low) ?rate]) (and {HAIL} [(ground ?high) ?rate]))",
    "an argument in each body": f"{TAG} (rate ?tag ?low ?high ?rate)",
    "a rule of one body": f"{TAG} (listed ?tag ?rate)",
    "the tag inside the branches": f"(or-join [?c SHOWN ?rate] (and {TAG} {USUAL} [(ground 0.1M) ?rate])"
    f" (and {TAG} {HAIL} [(ground 0.2M) ?rate]))",
}


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (_, peer):
        for name, rate in RATES.items():
            for shown, judge in (("?tag", findings.control), ("", findings.expect)):
                given = "[(ground 0.1M) ?low] [(ground 0.2M) ?high]" if "body" in name else ""
                inputs, args = ("", []) if given else ("?low ?high", ["0.1", "0.2"])
                where = f"[?c :claim/reserve ?r] {given} {rate.replace('SHOWN', shown)} [(* ?r ?rate) ?x]"
                reply = ask(peer, f"[:find (sum ?x) . :with ?c {shown} :in $ % {inputs} :where {where}]", RULES, *args)
                is_right = reply.status == 200 and Decimal(reply.result) == 30
                judge(is_right or (not shown and reply.code == "invalid"), f"{name}, with ?c {shown}", reply)
        reply = ask(peer, FEES)
        findings.expect(reply.code == "invalid" or reply.result[0][0] == 10, "a fee beside a count of tags", reply)
    findings.finish()


run(check)
