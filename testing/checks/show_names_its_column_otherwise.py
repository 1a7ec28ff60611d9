#!/usr/bin/env python3
"""SHOW gives its column PostgreSQL's name, by which node-postgres and psycopg's dict_row key the value."""

from http_support import Findings, run
from key_store_support import SqlPort, postgres, small_cluster


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres() as server:
        both = SqlPort(varve).connect(), server.connect()
        for setting in "statement_timeout", "TimeZone", "TIME ZONE", "DateStyle":
            given, wanted = (each.execute(f"SHOW {setting}").description[0].name for each in both)
            note = found.control if setting == "statement_timeout" else found.expect
            note(given == wanted, f"SHOW {setting}", f"{given}, where PostgreSQL has {wanted}")
    found.finish()


run(check)
