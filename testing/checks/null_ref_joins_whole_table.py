#!/usr/bin/env python3
"""A join on `_id` finds rows through the index (docs/guide/sql.md, "Tables"), also when the ref is NULL, which finds none.

There are 300,000 parties. Two claims are joined to their claimants. The trigger is that those two have no claimant.
The control is two that have one.
"""

from http_support import Findings, run
from varve import attribute
from wire_support import books, save_parties

JOIN = "SELECT c.number, p.name FROM claim c LEFT JOIN party p ON p._id = c.claimant WHERE c.number IN ({}) ORDER BY 1"


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("claim/number", "string", unique="identity"), attribute("claim/claimant", "ref")])
        save_parties(db, 300_000)
        db.save(
            [{"claim/number": f"C-{n}", "claim/claimant": ["party/code", n]} for n in (1, 2)]
            + [{"claim/number": f"N-{n}"} for n in (1, 2)]
        )
        sql = db.connect()
        answer = sql.ask(JOIN.format("'C-1', 'C-2'"))
        findings.control(
            answer.rows == [("C-1", "Party 1"), ("C-2", "Party 2")], "two claims with claimants are joined", answer
        )
        answer = sql.ask(JOIN.format("'N-1', 'N-2'"))
        findings.expect(answer.rows == [("N-1", None), ("N-2", None)], "two claims with no claimant are joined", answer)

        def least_s(query: str) -> float:
            return min(sql.ask(query).seconds for _ in range(7))

        scan, indexed, one = (
            least_s("SELECT count(name) FROM party"),
            least_s(JOIN.format("'C-1'")),
            least_s(JOIN.format("'N-1'")),
        )
        findings.control(
            indexed < scan / 4, "a look-up takes far less than a scan", f"{indexed:.3f} s and {scan:.3f} s"
        )
        findings.expect(
            one < scan / 4,
            "so does one claim with no claimant",
            f"{one:.3f} s, where a scan of the parties takes {scan:.3f} s",
        )
    findings.finish()


run(check)
