#!/usr/bin/env python3
"""The greatest of given amounts is right or `invalid`, however they are written. The control has only commas."""

from http_support import Findings, run
from queries_support import ask, database


def check() -> None:
    findings = Findings()
    with database() as (_, peer):
        for judge, large, small in (
            (findings.control, "1,000.00", "90.00"),
            (findings.expect, "$1,000.00", "$90.00"),
            (findings.expect, "1 000,00", "90,00"),
            (findings.expect, "1.000.000", "90"),
        ):
            reply = ask(peer, "[:find (max ?a) . :in $ [?a ...]]", [large, small])
            judge(reply.code == "invalid" or reply.result == large, f"{large} and {small}", reply)
    findings.finish()


run(check)
