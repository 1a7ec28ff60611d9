#!/usr/bin/env python3
"""After a refused SET of the basis, queries are refused until it is SET or RESET (docs/guide/sql-clients.md).

Here a query of the same message fails, which undoes or skips the SET, or the setting's name is a parameter.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")])
        t = db.save([{"claim/number": "C-1", "claim/reserve": 100}])
        db.save([{"claim/number": "C-1", "claim/reserve": 999}])
        sql = db.connect()
        for judge, prelude in (
            (findings.control, f"SET varve.as_of = {t}; SELECT 1"),
            (findings.expect, f"SET varve.as_of = {t}; SELECT nope"),
            (findings.expect, f"SELECT nope; SET varve.as_of = {t}"),
        ):
            sql.ask(prelude)
            answer = sql.ask("SELECT reserve FROM claim")
            judge(answer.rows != [("999",)], f"today's figure does not follow {prelude}", answer)
            sql.ask("RESET ALL")
        sql.ask("SELECT set_config($1, $2, false)", ["varve.as_of", str(t)])
        answer = sql.ask("SELECT reserve FROM claim")
        findings.expect(answer.rows != [("999",)], "today's figure does not follow a refused set_config", answer)
    findings.finish()


run(check)
