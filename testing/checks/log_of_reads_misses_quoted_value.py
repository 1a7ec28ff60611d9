#!/usr/bin/env python3
"""`mentions` finds the reads that asked for a value (docs/operating/security.md, "Who read what"), over SQL as over HTTP.

A reader asks what was paid to O'Brien. SQL has to write that as 'O''Brien'. The controls are a name with no apostrophe,
the same name as a parameter, and the same question over HTTP.
"""

from http_support import Findings, add_token, post, run
from varve import Peer, attribute
from wire_support import books

TOTAL = "SELECT sum(amount) FROM payment WHERE payee = "


def check() -> None:
    findings = Findings()
    with books() as db:
        db.save([attribute("payment/payee", "string"), attribute("payment/amount", "bigdec")])
        db.save([{"payment/payee": name, "payment/amount": "1250.50"} for name in ("O'Brien", "Smith")])

        def reader(name: str) -> tuple[str, str]:
            token = add_token(db.running, name, "read")
            db.connect(token).close()
            return name, token

        def is_found(client: str, value: str) -> bool:
            return bool(post(db.http, "reads", client=client, mentions=[value]).result)

        for judge, (name, token), value, query, values in (
            (findings.control, reader("plain"), "Smith", TOTAL + "'Smith'", None),
            (findings.control, reader("parameter"), "O'Brien", TOTAL + "$1", ["O'Brien"]),
            (findings.expect, reader("quoted"), "O'Brien", TOTAL + "'O''Brien'", None),
        ):
            answer = db.connect(token).ask(query, values)
            findings.control(answer.rows == [("1250.50",)], f"{query} is answered", answer)
            judge(is_found(name, value), f"a search for {value} finds {query}", "no read was found")
        name, token = reader("http")
        datalog = '[:find (sum ?a) :with ?p :where [?p :payment/payee "O\'Brien"] [?p :payment/amount ?a]]'
        post(Peer(db.node["url"], token), "query", query=datalog)
        findings.control(is_found(name, "O'Brien"), "a search finds the same question over HTTP")
    findings.finish()


run(check)
