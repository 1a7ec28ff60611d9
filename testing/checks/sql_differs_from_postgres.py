#!/usr/bin/env python3
"""SQL "gives the rows, column names and types that PostgreSQL 15 would give, or it is refused".

None of these four is among the manual's differences. The controls are the same calls with ordinary values.
"""

from http_support import Findings, run
from small_support import admin_token, postgres, psql, saved, small, sql_port
from varve import attribute

PAIRS = [
    ("right('abc', -1)", "right('abc', -2147483648)"),
    ("interval '1 microsecond' * 1001", "interval '00:00:00.000001' * 9007199254740993"),
    ("'5e-300'::float8", "'5e-324'::float8"),
]


def main() -> None:
    found = Findings()
    with postgres() as reference, small() as (running, peer):
        port, token = sql_port(running), admin_token(running)
        for pair in PAIRS:
            for value, judge in zip(pair, (found.control, found.expect)):
                want, got = reference.sql(f"SELECT {value}"), psql(port, f"SELECT {value}", token)
                judge(
                    got.returncode != 0 or got.stdout == want, value, f"{got.stdout!r}, where PostgreSQL has {want!r}"
                )
        saved(peer, [attribute("k/*from-t", "long"), attribute("plain/from-t", "long")])
        t = saved(peer, [{"k/*from-t": 777, "plain/from-t": 777}])["t"]
        for table, judge in (("plain", found.control), ("k", found.expect)):
            got = psql(port, f"SELECT _from_t FROM {table} FOR SYSTEM_TIME ALL", token)
            judge(got.stdout.strip() == str(t), f"_from_t of {table} is the transaction, {t}", got.stdout + got.stderr)
    found.finish()


if __name__ == "__main__":
    run(main)
