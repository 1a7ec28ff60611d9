#!/usr/bin/env python3
"""SQL takes a quarter of a peer's heap at most, and is refused past that (docs/guide/sql.md, "Limits and errors").

One entity has 30 texts of 4 million characters, which are within the limit on a value. Eight connections that may only read
count the rows of its table, at once. Then one statement joins a table with one such text to itself 120 times.
The controls are the same with short texts.
"""

from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, add_token, await_indexing, casualties, run
from varve import attribute, cli
from wire_support import BROKEN, Books, books

COLUMNS, READERS, JOINS = 30, 8, 120


def self_join(table: str) -> str:
    return f"SELECT count(*) FROM {table} d0 " + " ".join(
        f"JOIN {table} d{n} ON d{n}._id = d{n - 1}._id AND length(d{n}.body) > 0" for n in range(1, JOINS)
    )


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("doc/key", "string", unique="identity")])
        for size, length in (("short", 40), ("long", 4_000_000)):
            db.save(
                [attribute(f"{size}_form/part{n}", "string") for n in range(COLUMNS)]
                + [attribute(f"{size}_note/body", "string")]
            )
            for n in range(COLUMNS):
                db.save([{"doc/key": size, f"{size}_form/part{n}": "x" * length}])
            db.save([{f"{size}_note/body": "y" * length}])
        await_indexing(db.running, 10)
        token = add_token(db.running, "abe", "read")
        for judge, size in ((findings.control, "short"), (findings.expect, "long")):
            for what, queries in (
                (f"{READERS} counts at once", [f"SELECT count(*) FROM {size}_form"] * READERS),
                ("one self-join", [self_join(f"{size}_note")]),
            ):
                clients = [db.connect(token) for _ in queries]
                with ThreadPoolExecutor(len(queries)) as pool:
                    answers = list(pool.map(lambda client, query: client.ask(query), clients, queries))
                lost = casualties(db.running)
                outcomes = [answer.state or answer.rows for answer in answers]
                judge(
                    not lost and BROKEN not in outcomes,
                    f"with {size} texts, the peer outlives {what}",
                    f"lost: {lost}; {outcomes}",
                )
                if lost:
                    cli("up", "--dir", db.running.folder)
                    db = Books(db.running)
    findings.finish()


run(check)
