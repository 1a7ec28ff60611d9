#!/usr/bin/env python3
"""Streams whose clients are slow to take a large row are served or refused, and the peer lives.

docs/reference/limits.md allows 8 long streams, and a client's pause of 30 s.
docs/internals/memory.md: "A node refuses work as `overloaded` before its heap runs out."

Eight clients in turn ask for one row of 8 MB, and each reads its start. In the control each reads all of it.
"""

import http.client
import json

from http_support import Findings, await_indexing, casualties, components, run, write
from varve import Peer, attribute, cluster

QUERY = "[:find (pull ?p [{:policy/items [[:item/units :as :n]]}]) :where [?p :policy/number]]"


def ask_in_turn(peer: Peer, reads_all: bool) -> list[int]:
    """Gives each status, or 0 where there was no reply."""
    body = json.dumps({"query": QUERY, "stream": True, "timeoutMs": 60_000, "maxBytes": 80 << 20})
    statuses, kept = [], []
    for _ in range(8):
        connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=100)
        try:
            connection.request("POST", "/v1/query", body, peer.headers)
            reply = connection.getresponse()
            reply.read(None if reads_all else 100)
            kept.append((connection, reply))
            statuses.append(reply.status)
        except (OSError, http.client.HTTPException):
            statuses.append(0)
    return statuses


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        (peer,) = running.peers()
        schema = [
            attribute("policy/number", "string", unique="identity"),
            components("policy/items"),
            attribute("item/units", "long"),
        ]
        items = [{"policy/number": "P-1", "policy/items": [{"item/units": 200 + n % 800} for n in range(100_000)]}]
        for data in [schema, *[items] * 8]:
            if (reply := write(peer, data)).status != 200:
                raise RuntimeError(f"a write of the set-up gave {reply}")
        await_indexing(running)

        statuses = ask_in_turn(peer, reads_all=True)
        findings.control(statuses == [200] * 8 and not casualties(running), "eight quick readers get the row", statuses)
        statuses = ask_in_turn(peer, reads_all=False)
        lost = casualties(running)
        findings.expect(
            0 not in statuses and not lost,
            "eight slow ones are served or refused, and the peer lives",
            f"{statuses}; lost {lost}",
        )
    findings.finish()


if __name__ == "__main__":
    run(main)
