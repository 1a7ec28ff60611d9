#!/usr/bin/env python3
"""A query at the newest basis includes every write that its peer has acknowledged (docs/reference/promises.md, 3).

A client prepares a statement and waits for its description, with Parse, Describe and Flush, as asyncpg's `prepare` does.
No transaction is open, and no query has run. A write is then acknowledged by the same peer. The client's next query must
show it, as PostgreSQL's does. The control prepares with Sync in the place of Flush.
"""

import time

from http_support import Findings, run
from varve import attribute
from wire_support import FLUSH, SYNC, bind, books, describe, execute, parse

COUNT = "SELECT count(*) FROM payment"


def check() -> None:
    findings, saved = Findings(), 0
    with books() as db:
        db.save([attribute("payment/n", "long")])
        for judge, how, ending, until in (
            (findings.control, "Sync", SYNC, b"Z"),
            (findings.expect, "Flush", FLUSH, b"TE"),
        ):
            for what, prepared, asked in (
                ("the prepared query", COUNT, bind(statement="s")),
                ("another query", "SELECT 1", parse(COUNT) + bind()),
            ):
                sql = db.connect()
                sql.exchange(parse(prepared, "s") + describe(b"S", "s") + ending, until)
                saved += 1
                t = db.save([{"payment/n": saved}])
                time.sleep(2)
                answer = sql.exchange(asked + execute() + SYNC)
                basis = sql.ask("SHOW varve.last_t").rows
                judge(
                    answer.rows == [(str(saved),)],
                    f"after a prepare that ends with {how}, {what} counts {saved}",
                    f"{answer}, at {basis}, where t = {t} was saved",
                )
    findings.finish()


run(check)
