#!/usr/bin/env python3
"""A parameter of the type char(n), as JDBC sends for Types.CHAR, gives PostgreSQL's rows, or is refused.

PostgreSQL drops such a value's trailing blanks when it meets text. The control sends it as varchar.
"""

from http_support import Findings, run
from key_store_support import Program, SqlPort, postgres, small_cluster
from varve import attribute


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres() as server, Program("JdbcClient") as jdbc:
        peer = varve.peers()[0]
        peer.ok("transact", data=[attribute("claim/number", "string", unique="identity")])
        peer.ok("transact", data=[{"claim/number": "C-1"}, {"claim/number": "C-2"}])
        server.ask("CREATE TABLE claim AS SELECT unnest(ARRAY['C-1', 'C-2']) number")

        def both(query: str, parameter: str) -> list[str]:
            return [jdbc.ask("connect", url) and jdbc.ask(query, parameter) for url in (SqlPort(varve).url, server.url)]

        for query in "SELECT number FROM claim WHERE number = ?", "SELECT count(*) FROM claim WHERE number <> ?":
            given, wanted = both(query, "text:C-1     ")
            found.control(given == wanted, f"{query}, with a varchar", given)
            given, wanted = both(query, "char:C-1     ")
            holds = given == wanted or not given.startswith("[")
            found.expect(holds, f"{query}, with a char(8)", f"{given}, where PostgreSQL has {wanted}")
    found.finish()


run(check)
