#!/usr/bin/env python3
"""A recursive rule that tests a few entities runs first, lists all that lies below, and is refused."""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

UNITS, BATCH, HEADS, EVERY = 100_000, 10_000, 8, 2_000
RULES = "[[(under ?a ?b) [?a :unit/above ?b]] [(under ?a ?b) [?a :unit/above ?m] (under ?m ?b)]]"


def unit(i: int, first: int) -> dict:
    """Units up to 1 are a chain of heads, and below 1 each has four."""
    above = i - 1 if i <= 1 else (i + 2) // 4
    made = {"db/id": f"u{i}", "unit/id": i}
    if i > 1 - HEADS:
        made["unit/above"] = f"u{above}" if above >= first else ["unit/id", above]
    return made | ({"unit/flag": True} if i > 0 and i % EVERY == 0 else {})


def check() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        schema = [attribute("unit/id", "long") | {"db/unique": "identity"}, attribute("unit/above", "ref")]
        peer.ok("transact", data=[*schema, attribute("unit/flag", "boolean") | {"db/index": True}])
        heads = list(range(1 - HEADS, 1))
        peer.ok("transact", data=[unit(i, heads[0]) for i in heads])
        for first in range(1, UNITS, BATCH):
            peer.ok("transact", data=[unit(i, first) for i in range(first, first + BATCH)], timeoutMs=60_000)
        wanted = [[head, UNITS // EVERY] for head in heads]
        flagged = post(peer, "query", query="[:find [?a ...] :where [?a :unit/flag true]]").result
        query = "[:find ?n (count ?a) :in $ %% [?n ...] %s :where [?b :unit/id ?n] %s (under ?a ?b)]"
        given = post(peer, "query", query=query % ("[?a ...]", ""), args=[RULES, heads, flagged], timeoutMs=60_000)
        findings.control(given.result == wanted, "the flagged units as an argument", given)
        found = post(peer, "query", query=query % ("", "[?a :unit/flag true]"), args=[RULES, heads], timeoutMs=60_000)
        findings.expect(found.result == wanted, "the flagged units from their index", found)
    findings.finish()


if __name__ == "__main__":
    run(check)
