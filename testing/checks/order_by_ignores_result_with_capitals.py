#!/usr/bin/env python3
"""A bare name in ORDER BY or DISTINCT ON means the result's column, also if it is a stored name with capitals.

docs/guide/sql.md: "A stored name needs no quotes for its capitals: `txInstant` and `"txInstant"` both work", and a query
gives PostgreSQL's rows or is refused. `SELECT paidAt::date ... ORDER BY paidAt` sorts by the day in PostgreSQL 15,
whether its column is paidat or "paidAt". The controls are the same queries with the name in quotes, and with a
column that has the same values and no capital.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books

PAYMENTS = [
    ("2024-03-01T09:00:00Z", "10.00"),
    ("2024-03-01T15:00:00Z", "900.00"),
    ("2024-03-02T09:00:00Z", "700.00"),
    ("2024-03-02T15:00:00Z", "20.00"),
]

# The rows are PostgreSQL 15's.
CASES = [
    (
        "the largest payment of each day",
        "SELECT DISTINCT ON ({0}) {0}::date, amount FROM payment ORDER BY {0}, amount DESC",
        [("2024-03-01", "900.00"), ("2024-03-02", "700.00")],
    ),
    (
        "the largest payment of the last day",
        "SELECT {0}::date, amount FROM payment ORDER BY {0} DESC, amount DESC LIMIT 1",
        [("2024-03-02", "700.00")],
    ),
]


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save(
            [
                attribute("payment/paidAt", "instant"),
                attribute("payment/paid", "instant"),
                attribute("payment/amount", "bigdec"),
            ]
        )
        db.save([{"payment/paidAt": at, "payment/paid": at, "payment/amount": amount} for at, amount in PAYMENTS])
        sql = db.connect()
        for what, query, rows in CASES:
            for name in ('"paidAt"', "paid"):
                answer = sql.ask(query.format(name))
                findings.control(answer.rows == rows, f"{what}, by {name}", answer)
            answer = sql.ask(query.format("paidAt"))
            is_refused = (answer.state or "")[:2] in ("0A", "42")
            findings.expect(answer.rows == rows or is_refused, f"{what}, by paidAt, is {rows} or refused", answer)
    findings.finish()


run(check)
