#!/usr/bin/env python3
"""A list that a function passes on to attributes of two types is matched far more slowly than the two attributes apart."""

import sys
import time

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

CODES = [f"p{i}" for i in range(2000)]
QUERY = "[:find (count ?e) . :in $ ?p :where [(identity ?p) [?k ...]] %s]"
# The clauses, the same with one type, and the answer of both.
CASES = {
    "a string or a keyword": (
        "[?e :n/kind :k1] (or [?e :n/code ?k] [?e :n/kind ?k])",
        "[?e :n/kind :k1] (or [?e :n/code ?k] [?e :n/note ?k])",
        400,
    ),
    "any attribute": ("[?e :n/flag true] [?e ?a ?k]", "[?e :n/flag true] [?e :n/code ?k]", 5),
}


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        types = {"id": "long", "code": "string", "note": "string", "kind": "keyword", "flag": "boolean", "up": "ref"}
        peer.ok("transact", data=[attribute(f"n/{name}", kind) for name, kind in types.items()])
        for start in range(0, 20000, 5000):
            peer.ok(
                "transact",
                data=[
                    {"db/id": str(i), "n/id": i, "n/code": f"p{i}", "n/kind": f"k{i % 5}", "n/up": str(start)}
                    | ({"n/flag": True} if i % 400 == 0 else {})
                    for i in range(start, start + 5000)
                ],
            )
        for what, (two, one, wanted) in CASES.items():
            plain = post(peer, "query", query=QUERY % one, args=[CODES], timeoutMs=4000)
            findings.control(plain.result == wanted, f"one type in place of {what}", plain)
            began = time.monotonic()
            both = post(peer, "query", query=QUERY % two, args=[CODES], timeoutMs=4000)
            print(f"{what}: {time.monotonic() - began:.2f} s")
            findings.expect(both.result == wanted, f"{what}, within 4 s", both)
    findings.finish()


if __name__ == "__main__":
    run(check)
