#!/usr/bin/env python3
"""An input is converted to the type that it meets, or is `invalid`, however deep it lies in an argument.

A date's text is taken out of nested lists by `first`. In the control it lies 6 deep.
"""

from http_support import Findings, post, run
from small_support import saved, small
from varve import attribute


def main() -> None:
    found = Findings()
    with small() as (_, peer):
        saved(peer, [attribute("claim/number", "string"), attribute("claim/loss-date", "date")])
        saved(peer, [{"claim/number": "C-1", "claim/loss-date": "2024-03-01"}])
        for depth, judge in ((6, found.control), (9, found.expect)):
            given: object = "2024-03-01"
            for _ in range(depth):
                given = [given]
            steps = " ".join(f"[(first ?x{n}) ?x{n + 1}]" for n in range(depth))
            query = f"[:find [?n ...] :in $ ?x0 :where {steps} [?c :claim/loss-date ?x{depth}] [?c :claim/number ?n]]"
            reply = post(peer, "query", query=query, args=[given], sync=True)
            judge(
                reply.result == ["C-1"] or reply.code == "invalid",
                f"a date that lies {depth} deep finds its claim",
                reply,
            )
    found.finish()


if __name__ == "__main__":
    run(main)
