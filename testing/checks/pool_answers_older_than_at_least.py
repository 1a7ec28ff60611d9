#!/usr/bin/env python3
""" "A client that presents number t is never answered from an older basis" (the brief; promise 3). `varve.at_least` and
`minT` are "the oldest basis to accept" (docs/reference/http.md), so a read that gives one sees that write or is refused.

A HikariCP pool has its default settings. One borrower runs a report with `SET varve.as_of`, as docs/guide/sql.md does.
The next presents the t of its own write with `SET varve.at_least`. The control leaves the report out.
It needs HikariCP and PostgreSQL's JDBC driver in the local Maven repository."""

from pathlib import Path

from host_support import scratch
from http_support import Findings, run
from payment_support import PROGRAMS, application, compiled
from rights_support import saved
from varve import attribute, cluster, give_up

RESERVE = "SELECT reserve FROM claim WHERE number = 'C-1'"


def library(path: str) -> Path:
    jars = sorted((Path.home() / ".m2/repository" / path).glob("*/*[0-9].jar"))
    if not jars:
        give_up(f"Maven has not fetched {path}")
    return jars[-1]


def check() -> None:
    found = Findings()
    libraries = map(library, ("com/zaxxer/HikariCP", "org/postgresql/postgresql"))
    with scratch() as folder, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        class_path = compiled(PROGRAMS / "PooledReports.java", folder, *libraries)
        admin = running.peers()[0]
        saved(admin, [attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "bigdec")])
        quarter_end = saved(admin, [{"claim/number": "C-1", "claim/reserve": "4000.00"}])["instant"]
        t = saved(admin, [{"claim/number": "C-1", "claim/reserve": "18500.00"}])["t"]
        port = str(running.nodes("peer")[0]["sql"]).rpartition(":")[2]
        token = (running.folder / "token").read_text().strip()
        with application(class_path, "PooledReports", f"jdbc:postgresql://127.0.0.1:{port}/varve", token) as pool:

            def borrow(*statements: str) -> str:
                pool.tell(";".join(statements))
                return pool.hear()

            answer = borrow(f"SET varve.at_least = {t}", RESERVE)
            found.control(answer == "18500.00", "a borrower that presents its write sees it", answer)
            answer = borrow("RESET varve.at_least", f"SET varve.as_of = '{quarter_end}'", RESERVE)
            found.control(answer == "4000.00", "a report sees the past", answer)
            print(f"       the next borrower, which sets nothing, gets {borrow(RESERVE)}")
            answer = borrow(f"SET varve.at_least = {t}", RESERVE)
            holds = answer == "18500.00" or answer.startswith("refused")
            found.expect(holds, "the next borrower that presents its write sees it, or is refused", answer)
    found.finish()


if __name__ == "__main__":
    run(check)
