#!/usr/bin/env python3
"""Slow writes that repeat a fact of one entity, and so do not change it, hold up no other write that repeats it.

Four clients each make a new claim with a predicate of 3 s, and describe its policy by a nested map. Another sends
claims of 10 KB with that map and no predicate. In the control the map has only the policy's key.
"""

import sys

sys.dont_write_bytecode = True

from concurrent.futures import ThreadPoolExecutor  # noqa: E402

from http_support import Findings, post, random_text, run, write  # noqa: E402
from varve import attribute, cluster  # noqa: E402
from writes_support import Other, write_rules  # noqa: E402


def main() -> None:
    found = Findings()
    with write_rules(), cluster("--peers", 1) as running:
        (peer,) = running.peers()
        schema = [
            attribute("name", "string", unique="identity"),
            attribute("text", "string"),
            attribute("claim/policy", "ref"),
            attribute("score", "long") | {"db.attr/preds": "w/costly"},
        ]
        found.control(write(peer, schema).status == 200, "the schema is saved")
        described = {"name": "P-1", "text": "motor"}
        write(peer, [described])
        for _ in range(100):
            write(peer, [{"score": 0}])

        def beside(policy: dict) -> tuple[bool, str, str]:
            slow = [{"score": 3000, "claim/policy": policy}]
            with Other(peer, lambda _: [{"text": random_text(10_000), "claim/policy": policy}]) as other:
                with ThreadPoolExecutor(4) as pool:
                    list(pool.map(lambda _: post(peer, "transact", data=slow, timeoutMs=60_000), range(4)))
            return other.longest < 1.5 and not other.failed, f"4 slow writes with {policy} hold up nobody", str(other)

        found.control(*beside({"name": "P-1"}))
        found.expect(*beside(described))
    found.finish()


run(main)
