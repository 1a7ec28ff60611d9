#!/usr/bin/env python3
"""A CSV answer with one large row is sent or refused, and the peer lives.

docs/reference/limits.md: one row of a stream may take 64 MiB, and past that it is `too-large`.
docs/internals/memory.md: "A node refuses work as `overloaded` before its heap runs out."

A reader asks once for a pull of a claim with 30 notes of a million characters. The control asks for a JSON stream.
"""

import http.client
import json

from http_support import Findings, add_token, casualties, components, read_status, run, seconds_until, write
from varve import Peer, attribute, cluster

QUERY = "[:find (pull ?c [*]) :where [?c :claim/number]]"


def ask(peer: Peer, **fields: object) -> tuple[int, int]:
    """Gives the status, or 0 if there is no whole reply, and the size of the reply."""
    connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=100)
    try:
        connection.request(
            "POST", "/v1/query", json.dumps({"query": QUERY, "timeoutMs": 60_000, "sync": True} | fields), peer.headers
        )
        reply = connection.getresponse()
        return reply.status, len(reply.read())
    except (OSError, http.client.HTTPException):
        return 0, 0
    finally:
        connection.close()


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        (admin,) = running.peers()
        reader = Peer(running.nodes("peer")[0]["url"], add_token(running, "auditor", "read"))
        schema = [
            attribute("claim/number", "string", unique="identity"),
            components("claim/notes"),
            attribute("note/body", "string"),
        ]
        notes = [
            [{"claim/number": "C-1", "claim/notes": [{"note/body": f"{n} " + 'lorem "ipsum" – ' * 62_500}]}]
            for n in range(30)
        ]
        for data in [schema, *notes]:
            if (reply := write(admin, data)).status != 200:
                raise RuntimeError(f"a write of the set-up gave {reply}")
        seconds_until(lambda: read_status(reader) == 200, 20)

        status, size = ask(reader, stream=True)
        findings.control(
            status == 200 and size > 30e6 and not casualties(running), "the row comes as JSON", (status, size)
        )
        status, size = ask(reader, csv=True)
        lost = casualties(running)
        findings.expect(
            status in (200, 413, 503) and not lost,
            "as CSV it comes or is refused, and the peer lives",
            f"status {status}; lost {lost}",
        )
    findings.finish()


if __name__ == "__main__":
    run(main)
