#!/usr/bin/env python3
"""Readers of the log are answered or refused, and do not end their peer, whatever the size of a transaction.

docs/internals/memory.md and docs/reference/limits.md: reads and replies are refused before a peer's heap runs out. One transaction replaces
four documents of 4.1 million characters, which is within the limit of 32 MiB. Forty readers then ask for that page of the
log at once. With --facts, the transaction notes 990,000 numbers on `db/tx` instead.
The control is the same crowd on a small transaction, or with --facts on as many facts of an ordinary entity.
"""

import sys

from http_support import Findings, await_indexing, many, random_text, run, write
from memory_support import ANSWERS, at_once, machine, request
from storage_support import Nodes, alive
from varve import attribute, cluster

READERS = 40
SCHEMA = [attribute("doc/id", "long", unique="identity"), attribute("doc/body", "string"), many("job/rows", "long")]


def check() -> None:
    found = Findings()
    with machine("16g"), cluster("--storage", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        writer, reader = running.peers()

        def save(data):
            return write(writer, data).body["t"]

        def documents(length):
            return [{"doc/id": i, "doc/body": random_text(length)} for i in range(4)]

        def rows(entity):
            return [{"db/id": entity, "job/rows": list(range(990_000))}]

        save(SCHEMA)
        if "--facts" in sys.argv:
            usual, large = save(rows("job")), save(rows("db/tx"))
        else:
            usual, _, large = (save(documents(length)) for length in (10_000, 4_100_000, 4_100_000))
        await_indexing(running)
        for t, judge in ((usual, found.control), (large, found.expect)):
            outcomes = at_once(reader, [request(reader, f"log?from={t}&to={t}&timeoutMs=30000")] * READERS, 100)
            lives = alive(nodes.pid("peer-2")) and "OutOfMemoryError" not in nodes.log("peer-2")
            seen = [dict(outcomes), nodes.log("peer-2").splitlines()[-1]]
            judge(lives and set(outcomes) <= ANSWERS, f"the peer outlives {READERS} readers of transaction {t}", seen)
    found.finish()


if __name__ == "__main__":
    run(check)
