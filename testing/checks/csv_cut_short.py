#!/usr/bin/env python3
"""A CSV answer that breaks off never looks whole, even over HTTP/1.0, which nginx speaks by default."""

import http.client
import json
import os
import signal
from collections.abc import Callable

from http_support import Findings, run, write
from varve import Cluster, attribute, cli, cluster

ROWS = 60_000
QUERY = "[:find ?number ?note :where [?c :claim/number ?number] [?c :claim/note ?note]]"
CHAIN = "[:find ?number (pull ?c [:claim/note {:claim/parent ...}]) :where [?c :claim/number ?number]]"


def load(live: Cluster) -> int:
    peer = live.peers()[0]
    write(peer, [attribute("claim/number", "string", unique="identity"), attribute("claim/note", "string")])
    write(peer, [attribute("claim/parent", "ref")])
    for first in range(0, ROWS, 5_000):
        claims = [
            {"claim/number": f"C-{n:05}", "claim/note": f"row-{n} " + "hail " * 80} for n in range(first, first + 5_000)
        ]
        assert write(peer, claims).status == 200
    # One claim in the middle is nested past the limit of a pull, so its row fails.
    chain = [{"db/id": f"p{n}", "claim/parent": f"p{n + 1}"} for n in range(250)]
    chain += [{"db/id": "p250", "claim/note": "last"}, {"claim/number": "C-30000", "claim/parent": "p0"}]
    return write(peer, chain).body["t"]


def fetch(live: Cluster, version: int, query: str, t: int, half_way: Callable[[], object]) -> int | None:
    """Returns the rows of a reply that HTTP calls complete and successful, or else None."""
    peer = live.peers()[0]
    connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=90)
    if version == 10:
        connection._http_vsn, connection._http_vsn_str = 10, "HTTP/1.0"
    body = {"query": query, "csv": True, "minT": t, "timeoutMs": 60_000}
    try:
        connection.request("POST", "/v1/query", json.dumps(body), peer.headers)
        reply = connection.getresponse()
        text = reply.read(1_000_000)
        half_way()
        text += reply.read()
        return text.count(b"row-") if reply.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def main() -> None:
    findings = Findings()
    short = 0
    with cluster() as live:
        t = load(live)
        rows = fetch(live, 11, QUERY, t, lambda: None)
        findings.control(rows == ROWS, "with no fault, HTTP/1.1 gives every row", rows)
        rows = fetch(live, 10, QUERY, t, lambda: None)
        findings.control(rows in (ROWS, None), "with no fault, HTTP/1.0 gives every row or is refused", rows)
        faults = {
            "a row fails": (CHAIN, lambda: None),
            "the peer is stopped": (QUERY, lambda: cli("down", "--dir", live.folder, "peer-1")),
            "the peer is killed": (QUERY, lambda: os.kill(live.nodes("peer")[0]["pid"], signal.SIGKILL)),
        }
        for name, (query, fault) in faults.items():
            for version, judge in ((11, findings.control), (10, findings.expect)):
                rows = fetch(live, version, query, t, fault)
                holds = judge(
                    rows in (ROWS, None),
                    f"HTTP/{version / 10}, {name}: whole or failed",
                    f"200, a clean end and {rows} rows of {ROWS}",
                )
                short += not holds
                cli("up", "--dir", live.folder)
    findings.finish(f"{short} answers were cut short and looked whole")


if __name__ == "__main__":
    run(main)
