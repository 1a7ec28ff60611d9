#!/usr/bin/env python3
"""No statement ends its peer: past SQL's share of the heap it is refused (docs/guide/sql.md, "Limits and errors").

A caller who may only read sends one statement of 300 KB, well within the limit of 1 MiB. It gives a column a long name,
and lists that column 1,600 times. The control has a short name.
"""

from http_support import Findings, add_token, casualties, read_status, run
from wire_support import BROKEN, books


def statement(name_length: int) -> str:
    return f"SELECT {', '.join(['*'] * 1600)} FROM (SELECT 1 AS {'a' * name_length}) t"


def check() -> None:
    findings = Findings()
    with books() as db:
        sql = db.connect(add_token(db.running, "abe", "read"))
        answer = sql.ask(statement(30))
        findings.control(len(answer.rows) == 1, "with a short name it is answered", answer)
        answer = sql.ask(statement(300_000))
        findings.expect(answer.state != BROKEN, "with a long name it is answered or refused", answer)
        lost = casualties(db.running)
        findings.expect(not lost and read_status(db.http) == 200, "the peer lives", f"lost: {lost}")
    findings.finish(f"nodes lost: {lost}")


run(check)
