#!/usr/bin/env python3
"""A read with `with` as of t gives one answer for ever.

docs/reference/promises.md, 2: "A read as of t ... gives the same answer on every peer, forever."

The read tries a new claim on a fixed past basis. Between two askings somebody saves an unrelated new claim.
In the control that write changes an existing claim instead.
"""

from http_support import Findings, post, run, write
from varve import attribute, cluster

TRIED = [{"claim/number": "what-if", "claim/reserve": 900}]
QUERY = "[:find ?c :where [?c :claim/reserve 900]]"


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1) as running:
        (peer,) = running.peers()

        def saved(data: list) -> int:
            reply = write(peer, data)
            if reply.status != 200:
                raise RuntimeError(f"{data} gave {reply}")
            return reply.body["t"]

        saved([attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")])
        t = saved([{"claim/number": f"C-{n}", "claim/reserve": n} for n in range(3)])

        def answers() -> list:
            past = {"asOf": t, "with": TRIED, "sync": True}
            pulled = post(peer, "pull", entity=["claim/number", "what-if"], pattern=["*"], **past)
            return [pulled.result, post(peer, "query", query=QUERY, **past).result]

        for judge, number in (findings.control, "C-0"), (findings.expect, "C-new"):
            before = answers()
            saved([{"claim/number": number, "claim/reserve": 77}])
            after = answers()
            judge(all(before) and before == after, f"the answers as of {t} stay", f"{before}, and then {after}")
    findings.finish()


if __name__ == "__main__":
    run(main)
