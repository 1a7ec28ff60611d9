#!/usr/bin/env python3
"""A diff by a lookup ref ends at the whole of the entity that the lookup ref names: its holder, or else its last holder."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

NUMBER = ["claim/number", "C-1"]


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok(
            "transact",
            data=[attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")],
        )
        first = peer.ok("transact", data=[{"claim/number": "C-1", "claim/reserve": 100}])["t"]
        peer.ok("transact", data=[["db/retractEntity", NUMBER]])
        between = peer.ok("transact", data=[])["t"]
        second = peer.ok("transact", data=[{"db/id": "c", "claim/number": "C-1", "claim/reserve": 9000}])["tempids"][
            "c"
        ]

        def brought(start: int) -> dict:
            rows = peer.ok("diff", entity=NUMBER, **{"from": start})["result"]
            return {row["a"]: row["v"] for row in rows if row["added"] and row["e"] == second}

        seen = brought(first)
        findings.control(
            seen == {"claim/number": "C-1", "claim/reserve": 9000}, "a diff leads to the number's new holder", seen
        )
        peer.ok("transact", data=[["db/add", second, "claim/number", "C-2"]])
        whole = {"claim/number": "C-2", "claim/reserve": 9000}
        named = {row["e"] for row in peer.ok("history", entity=NUMBER)["result"]}
        findings.control(named == {second}, "once that claim is renumbered, the old number still names it", named)
        findings.control(brought(between) == whole, "a diff from a time with no holder leads to it", brought(between))
        findings.expect(brought(first) == whole, "a diff from the first holder's time leads to it", brought(first))
    findings.finish()


if __name__ == "__main__":
    run(check)
