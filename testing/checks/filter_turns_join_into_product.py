#!/usr/bin/env python3
"""A join by value, with a filter on the joined entity, takes about as long as the join without the filter.

docs/guide/reports.md: a report's "time grows about in step with the facts that it reads". There are 60,000 payments,
each with a reference, a method and an amount. No attribute is indexed. A bank's statement has 4,000 references, which
are an argument or are stored. The query finds their payments, and the trigger keeps only the cheques, or the large ones.

Each query has 20 s. The controls are the join without the filter, and the same filter written so that it cannot run first.
"""

import time

from http_support import Findings, many, post, run
from queries_support import database
from varve import attribute

PAYMENTS, LINES, BATCH = 60_000, 4_000, 5_000
LIMIT_MS = 20_000
SCHEMA = [
    attribute("payment/reference", "string"),
    attribute("payment/method", "keyword"),
    attribute("payment/amount", "bigdec"),
    attribute("statement/number", "string", unique="identity"),
    many("statement/references", "string"),
]
MATCHED = range(0, PAYMENTS, PAYMENTS // LINES)
STORED = """[:find (count ?p) . :where [?s :statement/number "S1"] [?s :statement/references ?ref]
                                      [?p :payment/reference ?ref] %s]"""
GIVEN = "[:find (count ?p) . :in $ [?ref ...] :where [?p :payment/reference ?ref] %s]"


def payment(n: int) -> dict[str, object]:
    return {
        "payment/reference": f"INV{n}",
        "payment/method": "cheque" if n % 2 else "transfer",
        "payment/amount": n % 1000,
    }


def check() -> None:
    findings = Findings()
    loads = [[payment(n) for n in range(start, start + BATCH)] for start in range(0, PAYMENTS, BATCH)]
    references = [f"INV{n}" for n in MATCHED]
    cheques, large = sum(n % 2 for n in MATCHED), sum(n % 1000 > 500 for n in MATCHED)
    hidden = "[(get-else $ ?p :payment/method :none) ?m] [(= ?m :cheque)]"
    cheque, over = "[?p :payment/method :cheque]", "[?p :payment/amount ?a] [(> ?a 500)]"
    with database(SCHEMA, *loads, [{"statement/number": "S1", "statement/references": references}]) as (_, peer):
        for judge, what, query, args, wanted in [
            (findings.control, "the join alone", GIVEN % "", [references], LINES),
            (findings.control, "the filter by get-else", GIVEN % hidden, [references], cheques),
            (findings.expect, "a filter on the method", GIVEN % cheque, [references], cheques),
            (findings.expect, "a filter on the amount", GIVEN % over, [references], large),
            (findings.expect, "a filter on the method, with stored references", STORED % cheque, [], cheques),
        ]:
            start = time.monotonic()
            reply = post(peer, "query", query=query, args=args, timeoutMs=LIMIT_MS)
            judge(reply.result == wanted, f"{what} finds {wanted}, after {time.monotonic() - start:.1f} s", reply)
    findings.finish()


run(check)
