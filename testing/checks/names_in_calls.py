#!/usr/bin/env python3
"""An ident or a lookup ref names the same entity in a call as in a data pattern, or the query is refused."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/parent", "ref"),
    attribute("claim/status", "ref"),
    attribute("claim/adjuster", "ref"),
    attribute("claim/paid", "long"),
    attribute("user/desk", "string", unique="identity"),
    attribute("payment/claim", "ref"),
    attribute("payment/sequence", "long"),
    attribute("payment/key", "tuple", tupleAttrs=["payment/claim", "payment/sequence"], unique="identity"),
    {"db/ident": "status/open"},
    {"db/ident": "status/closed"},
]
DATA = [
    {"db/id": "ann", "user/desk": "D-1"},
    {"db/id": "bob", "user/desk": "D-2"},
    {"db/id": "c", "claim/number": "C-1", "claim/paid": 1000, "claim/status": ":status/open", "claim/adjuster": "ann"},
    {
        "claim/number": "C-2",
        "claim/paid": 50,
        "claim/status": ":status/closed",
        "claim/adjuster": "bob",
        "claim/parent": "c",
    },
    {"payment/claim": "c", "payment/sequence": 1},
]
RULES = "[[(under ?a ?b) [(identity ?a) ?b]] [(under ?a ?b) [?m :claim/parent ?a] (under ?m ?b)]]"
OF_A_CLAIM = {
    "the total of a claim and those under it": (
        "[:find (sum ?paid) . :with ?d :in $ ?c % :where (under ?c ?d) [?d :claim/paid ?paid]]",
        [RULES],
        1050,
    ),
    "a claim's payments, by untuple": (
        "[:find [?n ...] :in $ ?c :where [_ :payment/key ?key] [(untuple ?key) [?c ?n]]]",
        [],
        [1],
    ),
    "a claim's children, by get-else": (
        "[:find [?n ...] :in $ ?c :where [?d :claim/number ?n] [(get-else $ ?d :claim/parent 0) ?c]]",
        [],
        ["C-2"],
    ),
}
THEN = "[:find [?n ...] :in {} $then :where [$then ?c :claim/number ?n] {}]"


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        saved = peer.ok("transact", data=DATA)
        ids, then = saved["tempids"], {"asOf": saved["t"]}

        def ask(record, what: str, query: str, args: list, truth: object) -> None:
            reply = post(peer, "query", query=query, args=args)
            may_refuse = record == findings.expect
            record(reply.result == truth or (may_refuse and reply.status == 400), f"{what} is {truth}", reply)

        for what, (query, more, truth) in OF_A_CLAIM.items():
            ask(findings.control, f"{what}, given by id,", query, [ids["c"], *more], truth)
            ask(findings.expect, f"{what}, given by lookup ref,", query, [["claim/number", "C-1"], *more], truth)

        for test, truth in (("=", ["C-1"]), ("!=", ["C-2"])):
            clauses = f"[$then ?c :claim/status ?s] [({test} ?s :status/open)]"
            ask(findings.control, f"status {test} open, with $ in :in,", THEN.format("$", clauses), [then], truth)
            ask(findings.expect, f"status {test} open, without $,", THEN.format("", clauses), [then], truth)

        # The two adjusters change desks. Whichever of them D-1 then means, an index must not change the answer.
        indexed_t = peer.ok("transact", data=[["db/add", ":claim/adjuster", "db/index", True]])["t"]
        peer.ok(
            "transact", data=[["db/add", ids["ann"], "user/desk", "D-2"], ["db/add", ids["bob"], "user/desk", "D-1"]]
        )
        query = '[:find [?c ...] :in $ $then :where [$then ?c :claim/adjuster ?u] [(= ?u [:user/desk "D-1"])]]'
        answers = [post(peer, "query", query=query, args=[{"asOf": t}]) for t in (saved["t"], indexed_t)]
        same = (answers[0].status, answers[0].result) == (answers[1].status, answers[1].result)
        findings.expect(same, "db/index does not change an answer", [str(answer) for answer in answers])
    findings.finish()


if __name__ == "__main__":
    run(check)
