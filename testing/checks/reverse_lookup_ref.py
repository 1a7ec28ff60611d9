#!/usr/bin/env python3
"""A part that names its parent by a lookup ref goes to that parent, or is refused. It never gets invented parents."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, components, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    components("claim/payments"),
    attribute("payment/amount", "long"),
]
PARENTS = "[:find [?c ...] :in $ ?amount :where [?p :payment/amount ?amount] [?c :claim/payments ?p]]"


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        claim = peer.ok("transact", data=[{"db/id": "c", "claim/number": "C-1"}])["tempids"]["c"]

        def paid(amount: int, name: str) -> tuple[int, list[int]]:
            reply = post(peer, "transact", data=[{"payment/amount": amount, "claim/_payments": [name, "C-1"]}])
            return reply.status, peer.ok("query", query=PARENTS, args=[amount])["result"]

        sound = [(200, [claim]), (400, []), (409, [])]
        seen = paid(1, "claim/number")
        findings.control(seen == sound[0], "a payment goes to its claim", seen)
        seen = paid(2, "claim/numbr")
        findings.expect(seen in sound, f"a mistyped attribute gives no parent but {claim}", seen)

        peer.ok("transact", data=[["db/retract", ":claim/number", "db/unique"]])
        forward = post(
            peer, "transact", data=[{"db/id": ["claim/number", "C-1"], "claim/payments": [{"payment/amount": 3}]}]
        )
        findings.control(
            forward.status == 400, "once the number is not unique, a lookup ref as db/id is refused", forward
        )
        seen = paid(4, "claim/number")
        findings.expect(
            seen in sound, f"the first request, once the number is not unique, gives no parent but {claim}", seen
        )
        seen = paid(5, ":claim/number")
        findings.expect(seen in sound, "nor does it with a keyword, as in EDN", seen)
    findings.finish()


if __name__ == "__main__":
    run(check)
