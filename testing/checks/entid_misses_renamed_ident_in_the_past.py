#!/usr/bin/env python3
"""An ident or attribute "that was renamed since has both names" in a read of the past (docs/guide/queries.md).

So `entid` of today's name, as a constant or an argument, finds the entity that a pattern finds by that name. It may
be `invalid`, but it must not give an empty answer. The manual and several refusals tell users to call `entid`.

The controls are the same name in a pattern as of the same t, the old name in `entid`, and the new name in `entid` today.
"""

from http_support import Findings, run
from queries_support import ask, claims, database
from varve import attribute

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/stage", "ref"),
    attribute("claim/estimate", "bigdec"),
    {"db/ident": "stage/new"},
]
CLAIMS = [{"claim/number": "C1", "claim/stage": ":stage/new", "claim/estimate": "100.00"}]
RENAMES = [
    {"db/id": ":stage/new", "db/ident": "stage/reported"},
    {"db/id": ":claim/estimate", "db/ident": "claim/reserve"},
]
BASIS = 2

# What it is, the old name, the new name, and the clauses that use ?e.
CASES = [
    ("a stage", ":stage/new", ":stage/reported", "[?c :claim/stage ?e]"),
    ("a stage in any attribute", ":stage/new", ":stage/reported", "[?c _ ?e]"),
    ("an attribute", ":claim/estimate", ":claim/reserve", "[?c ?e]"),
]


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS, RENAMES) as (_, peer):
        reply = ask(peer, claims("", "[?c :claim/stage :stage/reported] [?c :claim/reserve]"), asOf=BASIS)
        findings.control(reply.result == ["C1"], "patterns find the claim by the new names", reply)
        for what, old, new, clauses in CASES:
            given = claims("?name", f"[(entid $ ?name) ?e] {clauses}")
            reply = ask(peer, given, old, asOf=BASIS)
            findings.control(reply.result == ["C1"], f"{what} by its old name, as of {BASIS}", reply)
            reply = ask(peer, given, new)
            findings.control(reply.result == ["C1"], f"{what} by its new name, today", reply)
            for how, reply in [
                ("an argument", ask(peer, given, new, asOf=BASIS)),
                ("a constant", ask(peer, claims("", f"[(entid $ {new}) ?e] {clauses}"), asOf=BASIS)),
            ]:
                holds = reply.result == ["C1"] or reply.code == "invalid"
                findings.expect(holds, f"{what} by its new name as {how}, as of {BASIS}", reply)
    findings.finish()


run(check)
