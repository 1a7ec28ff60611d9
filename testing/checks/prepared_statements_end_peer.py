#!/usr/bin/env python3
"""All connections' prepared statements take 16 MiB at most, and are refused past that (docs/guide/sql-clients.md, "Limits").

A caller who may only read prepares up to 1,000 short statements on each of 16 connections, and runs none. The trigger is
that each has 1,664 columns. The control's have one.
"""

from http_support import Findings, add_token, casualties, read_status, run
from wire_support import SYNC, books, parse

CONNECTIONS = 16


def statement(*repeats: int) -> str:
    query = "SELECT 1"
    for count in repeats:
        query = f"SELECT {','.join('*' * count)} FROM({query})t"
    return query


def check() -> None:
    findings = Findings()
    with books() as db:
        token = add_token(db.running, "abe", "read")
        for judge, columns, query in (
            (findings.control, 1, statement(1, 1, 1)),
            (findings.expect, 1664, statement(8, 13, 16)),
        ):
            clients, state, sent = [db.connect(token, patience_s=60) for _ in range(CONNECTIONS)], None, 0
            while not state and sent < CONNECTIONS * 1000:
                batch = b"".join(parse(query, str(sent % 1000 + n)) for n in range(100))
                state, sent = clients[sent // 1000].exchange(batch + SYNC).state, sent + 100
            lost = casualties(db.running)
            is_well = not lost and state in (None, "53200", "54000") and read_status(db.http) == 200
            judge(
                is_well,
                f"the peer outlives statements of {columns} columns",
                f"{state} after about {sent}; lost: {lost}",
            )
            for client in clients:
                client.close()
    findings.finish(f"nodes lost: {lost}")


run(check)
