#!/usr/bin/env python3
"""With `stream`, `datoms`, `history` and `log`, "no row is lost or repeated" (docs/guide/python.md). So one that has
raised `UnavailableError`, and is asked again once a peer is back, gives the rest or raises again. It does not end as
if it were whole. Java's iterators keep that rule.

The trigger is an outage of the only peer that outlasts `retry_for`. The control has one that is shorter."""

import itertools
import threading

from client_support import connect, python_client
from http_support import Findings, run
from storage_support import Nodes
from varve import attribute, cluster

NOTES = 30_000


def check() -> None:
    found = Findings()
    client = python_client()
    with cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running, Nodes(running) as nodes:
        setup = connect(client, running, timeout=60)
        setup.transact(
            [
                attribute("claim/number", "string", unique="identity"),
                attribute("claim/notes", "string", cardinality="many"),
            ]
        )
        for first in range(0, NOTES, 3000):
            setup.transact(
                [{"claim/number": "C-1", "claim/notes": [f"{n} {'x' * 500}" for n in range(first, first + 3000)]}]
            )
        reads = {
            "history": lambda db: db.history(("claim/number", "C-1")),
            "log": lambda db: db.log(1),
            "datoms": lambda db: db.datoms("aevt", "claim/notes"),
            "stream": lambda db: db.stream("[:find ?n :where [_ :claim/notes ?n]]"),
        }
        whole = {name: len(list(read(setup))) for name, read in reads.items()}
        for judge, retry_for in ((found.control, 90), (found.expect, 1)):
            db = connect(client, running, retry_for=retry_for, timeout=20).db()
            begun = {name: read(db) for name, read in reads.items()}
            rows = {name: list(itertools.islice(each, 1)) for name, each in begun.items()}

            def go_on(name: str) -> bool:
                """Tells whether the rows have ended with no error."""
                try:
                    for row in begun[name]:
                        rows[name].append(row)
                    return True
                except Exception:
                    return False

            nodes.kill("peer-1")
            restart = threading.Thread(target=nodes.start, args=("peer-1",))
            if judge == found.expect:
                found.control(not any([go_on(name) for name in reads]), "each read raises during the long outage")
            restart.start()
            if judge == found.expect:
                restart.join()
            for name in reads:
                ended = go_on(name)
                holds = len(rows[name]) == whole[name] if ended else judge == found.expect
                judge(
                    holds,
                    f"{name} does not end short",
                    f"it ended with no error after {len(rows[name])} of {whole[name]} rows",
                )
            restart.join()
    found.finish()


if __name__ == "__main__":
    run(check)
