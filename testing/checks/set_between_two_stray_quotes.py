#!/usr/bin/env python3
"""If an error skips a SET of the basis, queries are refused until it is SET or RESET (docs/guide/sql-clients.md).

The control has one stray quote before the SET. The others have that name twice, or a stray dollar quote.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("claim/holder", "string", unique="identity"), attribute("claim/reserve", "long")])
        t = db.save([{"claim/holder": "O'Brien", "claim/reserve": 100}])
        db.save([{"claim/holder": "O'Brien", "claim/reserve": 999}])
        sql = db.connect()
        start = f"SET application_name = 'O'Brien'; SET varve.as_of = {t}"
        for judge, prelude in (
            (findings.control, start),
            (findings.expect, f"{start}; SELECT reserve FROM claim WHERE holder = 'O'Brien'"),
            (findings.expect, f"SELECT $$a; SET varve.as_of = {t}"),
        ):
            sql.ask(prelude)
            answer = sql.ask("SELECT reserve FROM claim")
            judge(answer.rows != [("999",)], f"today's figure does not follow {prelude}", answer)
            sql.ask("RESET ALL")
    findings.finish()


run(check)
