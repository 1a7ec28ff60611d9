#!/usr/bin/env python3
"""A slow predicate holds up no other write, also beside a new entity's composite or unique ref, or when it refuses.

docs/internals/transactor.md lists the slow predicates that still hold up others: those under a policy's limits, and
those whose transaction changes the schema or describes itself. None of these transactions is of those kinds.

Each predicate takes 2 s. The control is the same claim without its payment, its policy or its tuple, and for a refusal
an entity that nobody else changes.
"""

from http_support import Findings, run, write
from varve import attribute, cluster
from writes_support import Other, timed, write_rules

SLOW_MS = 2000


def main() -> None:
    findings, stops = Findings(), []
    with write_rules(), cluster("--peers", 1) as running:
        (peer,) = running.peers()
        schema = [
            attribute("name", "string", unique="identity"),
            attribute("count", "long"),
            attribute("claim/effort", "long"),
            attribute("claim/score", "long") | {"db.attr/preds": "w/costly"},
            attribute("claim/policy", "ref", unique="value"),
            attribute("claim/limits", "tuple", tupleTypes=["long", "long"]),
            attribute("payment/claim", "ref"),
            attribute("payment/sequence", "long"),
            attribute("payment/id", "tuple", tupleAttrs=["payment/claim", "payment/sequence"], unique="identity"),
            {"db/ident": "claim/valid", "db.entity/preds": "w/review"},
        ]
        findings.control(write(peer, schema).status == 200, "the schema is saved")
        for _ in range(20):
            write(peer, [{"claim/effort": 0, "claim/score": 0, "db/ensure": "claim/valid"}])

        def beside(data: list) -> tuple[bool, str]:
            with Other(peer, lambda n: [{"name": "other", "count": n}]) as other:
                reply, seconds = timed(peer, data)
            seen = f"{reply} after {seconds:.1f} s; {other}"
            print(f"       {seen}", flush=True)
            stops.append(other.longest)
            return other.longest < SLOW_MS / 2000, seen

        ensured = {"db/id": "c", "claim/effort": SLOW_MS, "db/ensure": "claim/valid"}
        scored = {"db/id": "c", "claim/score": SLOW_MS}
        refused = {"name": "quiet", "claim/score": -SLOW_MS}
        payment = {"payment/claim": "c", "payment/sequence": 1}
        for what, data in (
            ("a slow spec", [ensured]),
            ("a slow attribute predicate", [scored]),
            ("a slow refusal", [refused]),
        ):
            holds, seen = beside(data)
            findings.control(holds, f"{what} on a lone claim holds up nobody", seen)
        for what, data in (
            ("a slow spec, on a new claim with its first payment,", [ensured, payment]),
            ("a slow attribute predicate, on a new claim with its first payment,", [scored, payment]),
            ("the same, on a claim with a unique ref to a new policy,", [scored | {"claim/policy": {"name": "P-1"}}]),
            ("the same, on a claim with a tuple of large numbers,", [scored | {"claim/limits": [10**9, 10**10]}]),
            ("a slow refusal of a change to an entity that another client changes too", [refused | {"name": "other"}]),
        ):
            holds, seen = beside(data)
            findings.expect(holds, f"{what} holds up nobody", seen)
    findings.finish(f"another write waited up to {max(stops):.1f} s")


if __name__ == "__main__":
    run(main)
