#!/usr/bin/env python3
"""No statement ends its peer: past SQL's share of the heap it gets 53200 (docs/guide/sql.md, "Limits and errors").

A caller who may only read asks for two running sums over 28,000 rows. The first row's number has 10,000 digits, which is
allowed, so every later sum is as long. The control has short numbers.
"""

from http_support import Findings, add_token, casualties, read_status, run
from wire_support import BROKEN, books


def statement(exponent: int) -> str:
    a, b = (f"sum(CASE g WHEN 1 THEN {n}e{exponent} ELSE {n}e-{exponent} END) OVER (ORDER BY g)" for n in (1, 2))
    return f"SELECT count(s) FROM (SELECT {a} < {b} AS s FROM generate_series(1, 28000) g) t"


def check() -> None:
    findings = Findings()
    with books() as db:
        sql = db.connect(add_token(db.running, "abe", "read"), patience_s=140)
        answer = sql.ask(statement(2))
        findings.control(
            answer.rows == [("28000",)] or answer.state == "53200",
            "with short numbers it is answered or refused",
            answer,
        )
        answer = sql.ask(statement(9999))
        findings.expect(answer.state != BROKEN, "with long numbers it is answered or refused", answer)
        lost = casualties(db.running)
        findings.expect(not lost and read_status(db.http) == 200, "the peer lives", f"lost: {lost}")
    findings.finish(f"nodes lost: {lost}")


run(check)
