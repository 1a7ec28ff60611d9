#!/usr/bin/env python3
"""A whole number in a given tuple takes the type of its decimal slot in a comparison, as it does in a data pattern."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SCHEMA = [attribute("layer/name", "string"), attribute("layer/limit", "tuple", tupleTypes=["string", "bigdec"])]
LAYERS = {"low": "50", "middle": "100", "high": "200"}
TRUTH = {"=": ["middle"], "!=": ["high", "low"], "<=": ["low", "middle"], ">": ["high"]}
QUERY = "[:find [?n ...] :in $ ?given :where [?e :layer/name ?n] {}]"


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        peer.ok(
            "transact", data=[{"layer/name": name, "layer/limit": ["USD", limit]} for name, limit in LAYERS.items()]
        )
        reply = post(peer, "query", query=QUERY.format("[?e :layer/limit ?given]"), args=[["USD", 100]])
        findings.control(reply.result == ["middle"], "a data pattern matches the number 100", reply)
        for test, truth in TRUTH.items():
            query = QUERY.format(f"[?e :layer/limit ?limit] [({test} ?limit ?given)]")
            reply = post(peer, "query", query=query, args=[["USD", "100"]])
            findings.control(reply.result == truth, f'{test} ["USD", "100"] gives {truth}', reply)
            reply = post(peer, "query", query=query, args=[["USD", 100]])
            findings.expect(reply.result == truth or reply.status == 400, f'{test} ["USD", 100] gives {truth}', reply)
    findings.finish()


if __name__ == "__main__":
    run(check)
