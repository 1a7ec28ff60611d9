#!/usr/bin/env python3
"""An error never follows a part of an answer (docs/guide/sql.md, "Limits and errors").

The last of 2,001 notes holds U+0000, which docs/guide/sql-clients.md says fails with 22021. In a second statement the
last row is over 16 MiB, which fails with 54000. Neither may send a row first. The control is a division by zero in the last row.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books

WIDE = ", ".join(["repeat('€', CASE n WHEN 2000 THEN 2000000 ELSE 40 END)"] * 3)


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("note/n", "long"), attribute("note/body", "string")])
        db.save([{"note/n": n, "note/body": "x" * 100} for n in range(2000)] + [{"note/n": 2000, "note/body": "a\0b"}])
        sql = db.connect()
        answer = sql.ask("SELECT repeat('x', 100), 1 / (2000 - n) FROM note ORDER BY n")
        findings.control(
            answer.state == "22012" and not answer.rows, "a division by zero in the last row sends no row", answer
        )
        for what, columns in (("U+0000 in the last row", "n, body"), ("a last row of over 16 MiB", WIDE)):
            answer = sql.ask(f"SELECT {columns} FROM note ORDER BY n")
            findings.expect(
                not (answer.state and answer.rows),
                f"{what} sends no part of the answer",
                f"{answer.state} after {len(answer.rows)} rows",
            )
    findings.finish()


run(check)
