#!/usr/bin/env python3
"""`FOR SYSTEM_TIME AS OF` takes a constant or a parameter, and the table has the columns that it had then (docs/guide/sql.md).

The same statements about one past moment are asked before and after the schema changes. The controls give the moment as
a constant. Each statement is parsed anew, as libpq's PQexecParams and JDBC do, so no old plan is in play.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books

BIGINT = 20


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("claim/number", "string"), attribute("claim/status", "string")])
        t = db.save([{"claim/number": "C-1", "claim/status": "open"}])
        sql = db.connect()

        def compare(judge, when: str, *lists: str) -> None:
            """It holds if any of the select lists gives the past row."""
            constant = sql.ask(f"SELECT {lists[0]} FROM claim FOR SYSTEM_TIME AS OF {t}")
            findings.control(
                [row[-1] for row in constant.rows] == ["open"], f"{when}, {lists[0]} as of a constant", constant
            )
            answers = [
                sql.ask(f"SELECT {each} FROM claim FOR SYSTEM_TIME AS OF $1", [str(t)], [BIGINT]) for each in lists
            ]
            judge(
                any(len(a.rows) == 1 and "open" in a.rows[0] for a in answers),
                f"{when}, {' or '.join(lists)} as of a parameter",
                "; ".join(map(str, answers)),
            )

        compare(findings.control, "before any change", "*")
        db.save([attribute("claim/reserve", "bigdec")])
        compare(findings.expect, "after a new attribute", "*")
        db.save([{"db/id": ":claim/status", "db/ident": "claim/state"}])
        compare(findings.expect, "after a rename", "status", "state")
    findings.finish()


run(check)
