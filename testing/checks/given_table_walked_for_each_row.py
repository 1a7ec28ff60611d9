#!/usr/bin/env python3
"""Looking a row up in a given map, set or list of tuples takes about the same time however large that is.

docs/guide/reports.md: a report's "time grows about in step with the facts that it reads". There are 30,000 claims, and
an argument that names 15,000 of them. Each query counts the other 15,000, and has 15 s.

The control gives the same claims as a list of tuples whose first column is the claim's number.
"""

import time

from http_support import Findings, post, run
from queries_support import database
from varve import attribute

CLAIMS, BATCH = 30_000, 10_000
LIMIT_MS = 15_000
SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/currency", "string")]
NAMED = [f"C{n}" for n in range(0, CLAIMS, 2)]
OTHERS = "[:find (count ?c) . :in $ %s :where [?c :claim/number ?n] [?c :claim/currency ?cur] %s]"


def check() -> None:
    findings = Findings()
    loads = [
        [{"claim/number": f"C{n}", "claim/currency": "USD"} for n in range(start, start + BATCH)]
        for start in range(0, CLAIMS, BATCH)
    ]
    with database(SCHEMA, *loads) as (_, peer):
        for judge, what, inputs, clauses, arg in [
            (
                findings.control,
                "tuples of number and currency",
                "$t",
                "(not [$t ?n ?cur])",
                [[n, "USD"] for n in NAMED],
            ),
            (findings.expect, "tuples of currency and number", "$t", "(not [$t ?cur ?n])", [["USD", n] for n in NAMED]),
            (findings.expect, "get in a map", "?m", "[(get ?m ?n 0) ?x] [(zero? ?x)]", dict.fromkeys(NAMED, 1)),
            (findings.expect, "contains? in a list", "?s", "(not [(contains? ?s ?n)])", NAMED),
        ]:
            start = time.monotonic()
            reply = post(peer, "query", query=OTHERS % (inputs, clauses), args=[arg], timeoutMs=LIMIT_MS)
            judge(reply.result == CLAIMS - len(NAMED), f"{what}, after {time.monotonic() - start:.1f} s", reply)
    findings.finish()


run(check)
