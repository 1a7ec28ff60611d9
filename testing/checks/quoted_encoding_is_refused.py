#!/usr/bin/env python3
"""A client may spell UTF8 in any way that PostgreSQL takes, which passes over all but letters and digits.

asyncpg sends 'utf-8' with its quotes in every first message. Here libpq sends the same.
"""

from http_support import Findings, run
from key_store_support import SqlPort, postgres, psycopg, small_cluster


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres() as server:

        def refusal(target: object, encoding: str) -> str:
            try:
                target.connect(client_encoding=encoding).close()
                return ""
            except psycopg.OperationalError as error:
                return str(error).rsplit("FATAL:", 1)[-1]

        port = SqlPort(varve)
        found.control(not refusal(port, "utf-8"), "Varve takes utf-8")
        found.control(not refusal(server, "'utf-8'"), "PostgreSQL takes it in quotes")
        said = refusal(port, "'utf-8'")
        found.expect(not said, "so does Varve", said)
    found.finish()


run(check)
