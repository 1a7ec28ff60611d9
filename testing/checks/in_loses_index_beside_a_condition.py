#!/usr/bin/env python3
"""`IN` finds rows through the index of a unique attribute (docs/guide/sql.md, "Tables"), whatever else WHERE asks.

There are 300,000 parties. The trigger is a second condition beside `code IN (1, 2)`, on a column with no index.
The controls are the IN alone, and `code = 1` beside the same condition. Each time is the least of seven.
"""

from http_support import Findings, run
from wire_support import books, save_parties


def check() -> None:
    findings = Findings()
    with books() as db:
        save_parties(db, 300_000)
        sql = db.connect()

        def least_s(condition: str, rows: int) -> float:
            answers = [sql.ask(f"SELECT name FROM party WHERE {condition}") for _ in range(7)]
            if any(answer.state or len(answer.rows) != rows for answer in answers):
                raise RuntimeError(f"{condition} gave {answers[-1]}")
            return min(answer.seconds for answer in answers)

        scan = least_s("name = 'Party 1'", 1)
        for judge, condition, rows in (
            (findings.control, "code IN (1, 2)", 2),
            (findings.control, "code = 1 AND name = 'Party 1'", 1),
            (findings.expect, "code IN (1, 2) AND name = 'Party 1'", 1),
            (findings.expect, "code IN (1, 2) AND name >= 'P'", 2),
            (findings.expect, "code IN (1, 2) AND name IS NULL", 0),
        ):
            took = least_s(condition, rows)
            judge(
                took < scan / 4,
                f"{condition} takes far less than a scan",
                f"{took:.3f} s, where a scan takes {scan:.3f} s",
            )
    findings.finish()


run(check)
