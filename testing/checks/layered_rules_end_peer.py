#!/usr/bin/env python3
"""Rules in a chain, each used once, cost about as much as they are long. Asking them does not end the peer.

The rules pass what is left of a loss down the layers of a cover. No rule is recursive, none uses the next twice, and none
gives its caller anything, so the manual's warning about "many layers" does not apply. The database has three claims.

1. With 16 layers the query must be answered under the default limits. The control has 4 layers.
2. With 12 layers the query is answered. A program asks it for one claim after another, with the claim's number in the
   text. The peer must outlive 150 such queries, one at a time. It may refuse them. The control passes the number as an
   argument, so that there is one text.
"""

import time

from http_support import BROKEN, Findings, casualties, post, run
from queries_support import database
from varve import attribute

SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/loss", "bigdec")]
CLAIMS = [{"claim/number": f"C{n}", "claim/loss": f"{n + 1}500.00"} for n in range(3)]
QUERIES = 150
LONGEST_S = 150


def rules(layers: int) -> str:
    bodies = [
        f"[(covered{n} ?loss) [(<= ?loss 1000)]]"
        f"[(covered{n} ?loss) [(- ?loss 1000) ?rest] [(pos? ?rest)] (covered{n + 1} ?rest)]"
        for n in range(layers)
    ]
    return f"[{''.join(bodies)} [(covered{layers} ?loss) [(<= ?loss 0)]]]"


def covered(inputs: str, number: str) -> str:
    return f"[:find (count ?c) . :in $ % {inputs} :where [?c :claim/number {number}] [?c :claim/loss ?l] (covered0 ?l)]"


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (running, peer):
        for layers, judge in [(4, findings.control), (16, findings.expect)]:
            start = time.monotonic()
            reply = post(peer, "query", query=covered("", "_"), args=[rules(layers)])
            judge(reply.result == 3, f"{layers} layers are answered", f"{reply} after {time.monotonic() - start:.1f} s")

        replies = [
            post(peer, "query", query=covered("?n", "?n"), args=[rules(12), f"C{n}"], timeoutMs=30_000)
            for n in range(QUERIES)
        ]
        findings.control(
            replies[0].result == 1 and replies[-1].status == 200, f"{QUERIES} queries of one text", replies[-1]
        )

        end, asked = time.monotonic() + LONGEST_S, 0
        while asked < QUERIES and time.monotonic() < end:
            reply = post(peer, "query", query=covered("", f'"C{asked}"'), args=[rules(12)], timeoutMs=30_000)
            asked += 1
            if reply.status == BROKEN:
                break
        lost = casualties(running)
        findings.expect(not lost, "every node outlives queries of different texts", f"{lost} ended at query {asked}")
    findings.finish()


run(check)
