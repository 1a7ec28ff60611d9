#!/usr/bin/env python3
"""A parameter that the client gives no type gets PostgreSQL's, or the statement is refused (docs/guide/sql.md).

PostgreSQL types a parameter where it first meets it, and reads the select list before WHERE. So a cutoff that the
select list compares with an instant, or even casts to timestamptz, keeps its time of day when WHERE also compares it
with a date. And a rate that multiplies money stays exact. Strings go with no type from libpq, psycopg 3 and node-postgres.
The controls declare the type that PostgreSQL 15 infers.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books

TIMESTAMPTZ, NUMERIC = 1184, 1700
CLAIMS = [
    ("2024-05-19", "2024-05-19T12:00:00Z"),
    ("2024-05-20", "2024-05-20T09:00:00Z"),
    ("2024-05-20", "2024-05-20T23:00:00Z"),
]

# The rows are PostgreSQL 15's.
CASES = [
    (
        "SELECT count(*) FILTER (WHERE reported <= $1) FROM claim WHERE loss <= $1",
        "2024-05-20 17:00:00+00",
        TIMESTAMPTZ,
        [("2",)],
    ),
    (
        "SELECT $1::timestamptz, count(*) FROM claim WHERE loss < $1",
        "2024-05-20 17:00:00+00",
        TIMESTAMPTZ,
        [("2024-05-20 17:00:00+00", "3")],
    ),
    ("SELECT max(reserve * $1) FROM claim WHERE score > $1", "0.1", NUMERIC, [("1.450",)]),
]


def check() -> None:
    findings = Findings()
    with books() as db:
        kinds = {"loss": "date", "reported": "instant", "reserve": "bigdec", "score": "double"}
        db.save([attribute(f"claim/{name}", kind) for name, kind in kinds.items()])
        db.save(
            [
                {"claim/loss": day, "claim/reported": at, "claim/reserve": "14.50", "claim/score": 0.5}
                for day, at in CLAIMS
            ]
        )
        sql = db.connect()
        for query, value, oid, rows in CASES:
            answer = sql.ask(query, [value], [oid])
            findings.control(answer.rows == rows, f"with its type declared, {query}", answer)
            answer = sql.ask(query, [value])
            is_refused = (answer.state or "")[:2] in ("0A", "42")
            findings.expect(
                answer.rows == rows or is_refused,
                f"{query} is {rows} or refused",
                f"$1 got the OID {answer.parameters}: {answer}",
            )
    findings.finish()


run(check)
