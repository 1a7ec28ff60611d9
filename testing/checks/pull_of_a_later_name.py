#!/usr/bin/env python3
"""An answer as of t gains a row once a name is given, if the query pulls the argument that holds the name."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

QUERY = "[:find ?n %s :in $ [?s ...] :where [?c :claim/number ?n] [?c ?a ?v] [(= ?v ?s)]]"


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        statuses = [{"db/ident": "status/open"}, {"db/ident": "status/closed"}]
        peer.ok("transact", data=[attribute("claim/number", "string"), attribute("claim/status", "ref"), *statuses])
        claims = [
            {"claim/number": "A", "claim/status": ":status/open"},
            {"claim/number": "B", "claim/status": ":status/closed"},
        ]
        t = peer.ok("transact", data=claims)["t"]

        def ask(column: str):
            return post(peer, "query", query=QUERY % column, args=[[":status/open", ":status/settled"]], asOf=t)

        plain, pulled = ask("?s"), ask("(pull ?s [:db/ident])")
        peer.ok("transact", data=[["db/add", ":status/closed", "db/ident", "status/settled"]])
        again = ask("?s")
        findings.control(
            plain.code == "invalid" or again.result == plain.result, "with no pull the answer stays", again
        )
        again = ask("(pull ?s [:db/ident])")
        # A refusal is no answer.
        findings.expect(
            pulled.code == "invalid" or again.result == pulled.result, f"the answer stays {pulled.result}", again
        )
    findings.finish()


if __name__ == "__main__":
    run(check)
