#!/usr/bin/env python3
"""A status's new name silently matches nothing in the past, where the name can only be an entity's."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

CASES = {
    "in a list of tuples that a constant picks from": (
        '[:find [?n ...] :in $ $groups :where [$groups "live" ?s] [?c :claim/status ?s] [?c :claim/number ?n]]',
        lambda name: [[["live", name]]],
    ),
    "compared with a get-else whose default is another argument": (
        "[:find [?n ...] :in $ ?default ?wanted :where [?c :claim/number ?n]"
        " [(get-else $ ?c :claim/status ?default) ?s] [(= ?s ?wanted)]]",
        lambda name: [":status/closed", name],
    ),
}


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        statuses = [{"db/ident": "status/open"}, {"db/ident": "status/closed"}]
        peer.ok("transact", data=[attribute("claim/number", "string"), attribute("claim/status", "ref"), *statuses])
        t = peer.ok("transact", data=[{"claim/number": "A", "claim/status": ":status/open"}, {"claim/number": "B"}])[
            "t"
        ]
        peer.ok("transact", data=[["db/add", ":status/open", "db/ident", "status/active"]])
        for what, (query, args) in CASES.items():
            now = post(peer, "query", query=query, args=args(":status/active"))
            findings.control(now.result == ["A"], f"the new name today, {what}", now)
            old = post(peer, "query", query=query, args=args(":status/open"), asOf=t)
            findings.control(old.result == ["A"], f"the old name in the past, {what}", old)
            new = post(peer, "query", query=query, args=args(":status/active"), asOf=t)
            # A refusal is no wrong answer.
            findings.expect(new.result == ["A"] or new.code == "invalid", f"the new name in the past, {what}", new)
    findings.finish()


if __name__ == "__main__":
    run(check)
