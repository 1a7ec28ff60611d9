#!/usr/bin/env python3
"""No read that a reader makes can hide itself from /v1/reads, break that call, or make it fatal."""

import time

from http_support import Findings, add_token, casualties, post, run
from varve import Cluster, Peer, attribute, cluster

STATUS_OF = "[:find ?s . :in $ ?n ?unused :where [?e :claim/number ?n] [?e :claim/status ?s]]"
ODD_VALUES = {
    'a map with the keys :a and "a"': '{:a 1 "a" 2}',
    "a list that is nested 198 deep": "[" * 198 + "]" * 198,
}
LARGE_READS = 150


def send_edn(peer: Peer, body: str) -> int:
    peer.connection.request("POST", "/v1/query", body.encode(), peer.headers | {"Content-Type": "application/edn"})
    reply = peer.connection.getresponse()
    reply.read()
    return reply.status


def readers(admin: Peer, **filters: object) -> list[str] | str:
    time.sleep(0.3)
    reply = post(admin, "reads", local=True, timeoutMs=30_000, **filters)
    return str(reply) if reply.result is None else [row.get("client") for row in reply.result]


def check_spellings(findings: Findings, running: Cluster, url: str, claim: int) -> None:
    admin = running.peers()[0]
    queries = {
        "plain": f"[:find ?s . :where [ {claim} :claim/status ?s]]",
        "newline": f"[:find ?s . :where [\n{claim} :claim/status ?s]]",
        "escape": r'[:find ?s . :where [?e :claim/number "\u0043-0"] [?e :claim/status ?s]]',
    }
    for name, query in queries.items():
        reply = post(Peer(url, add_token(running, name, "read")), "query", query=query)
        findings.control(reply.result == "open", f"the query spelled {name} reads the claim", reply)
        found = readers(admin, mentions=["C-0", claim], client=name)
        (findings.control if name == "plain" else findings.expect)(
            found == [name], f"a search for the claim finds the query spelled {name}", found
        )


def check_odd_values(findings: Findings, running: Cluster, url: str) -> None:
    admin, reader = running.peers()[0], Peer(url, add_token(running, "auditor", "read"))
    for number, (what, value) in enumerate(ODD_VALUES.items(), start=1):
        body = '{:query %s :args ["C-%d" %%s]}' % (STATUS_OF, number)
        send_edn(reader, body % "1")
        found = readers(admin, mentions=[f"C-{number}"], client="auditor")
        findings.control(found == ["auditor"], f"a plain read of C-{number} is found", found)
        status = send_edn(reader, body % value)
        found = readers(admin, mentions=[f"C-{number}"], client="auditor")
        what = f"it is still found after a read with {what}, which got {status}"
        findings.expect(isinstance(found, list) and "auditor" in found, what, found)


def check_large_reads(findings: Findings, running: Cluster, url: str) -> None:
    admin, reader = running.peers()[1], Peer(url, add_token(running, "report", "read"))
    query = "[:find ?n ?s :in $ [?n ...] :where [?e :claim/number ?n] [?e :claim/status ?s]]"
    numbers = [f"C-{n}" for n in range(100_000)]
    statuses = {post(reader, "query", query=query, args=[numbers], timeoutMs=30_000).status for _ in range(LARGE_READS)}
    findings.control(statuses == {200}, f"{LARGE_READS} reads of a list of 1 MB are answered", statuses)
    found = readers(admin, client="report")
    findings.expect(isinstance(found, list) and "report" in found, "a search with the default limit lists some", found)
    lost = casualties(running)
    findings.expect(not lost, "every node lives", lost)


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1) as running:
        first, second = (node["url"] for node in running.nodes("peer"))
        peer = running.peers()[0]
        peer.ok(
            "transact",
            data=[attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")],
        )
        claims = [{"db/id": f"c{n}", "claim/number": f"C-{n}", "claim/status": "open"} for n in range(3)]
        claim = peer.ok("transact", data=claims)["tempids"]["c0"]
        check_spellings(findings, running, first, claim)
        check_odd_values(findings, running, first)
        check_large_reads(findings, running, second)
    findings.finish()


if __name__ == "__main__":
    run(main)
