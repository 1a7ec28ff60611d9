#!/usr/bin/env python3
"""A rule's whole number that is compared with a double becomes a double: money turns inexact, and an equal long is unequal."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

RULE = "[[(factor ?k) [(ground 3) ?k]]]"
SCORED = "[?c :claim/score ?s] [(< ?s ?k)]"
# The rest of the query, and its one answer.
CASES = {
    "a decimal times the number": ("[?c :claim/fee ?fee] [(* ?fee ?k) ?x]", "0.30"),
    "a long from get-else equals the number": ("[(get-else $ ?c :claim/visits 0) ?x] [(= ?x ?k)]", 3),
    "a function's result equals the number": ("[?c :claim/number ?n] [(count ?n) ?x] [(= ?x ?k)]", 3),
}


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        types = {"number": "string", "score": "double", "fee": "bigdec", "visits": "long"}
        peer.ok("transact", data=[attribute(f"claim/{name}", kind) for name, kind in types.items()])
        peer.ok("transact", data=[{"claim/number": "C-1", "claim/score": 0.5, "claim/fee": "0.10", "claim/visits": 3}])
        for what, (rest, wanted) in CASES.items():
            given = post(peer, "query", query=f"[:find [?x ...] :in $ ?k :where {SCORED} {rest}]", args=[3])
            findings.control(given.result == [wanted], f"as an argument, {what}", given)
            query = "[:find [?x ...] :in $ %% :where (factor ?k) %s %s]"
            alone = post(peer, "query", query=query % ("[?c :claim/score ?s] [(< ?s 3)]", rest), args=[RULE])
            findings.control(alone.result == [wanted], f"from a rule and not compared, {what}", alone)
            both = post(peer, "query", query=query % (SCORED, rest), args=[RULE])
            findings.expect(both.result == [wanted], f"from a rule and compared with a double, {what}", both)
    findings.finish()


if __name__ == "__main__":
    run(check)
