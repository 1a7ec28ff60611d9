#!/usr/bin/env python3
"""A few clients that each work through a modest stream do not shut others out of a peer's streams."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, run, write
from varve import Peer, attribute, cluster

ROWS = 1_000
CLIENTS = 16


def outcome(peer: Peer, start_after_s: float, row_s: float) -> str:
    """Reads a stream of about 1 MB, and spends some time on each row."""
    time.sleep(start_after_s)
    connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=60)
    connection.request("POST", "/v1/datoms", json.dumps({"index": "aevt", "components": ["claim/note"]}), peer.headers)
    reply, line = connection.getresponse(), b""
    for line in reply:
        time.sleep(row_s)
    connection.close()
    return "whole" if line.startswith(b'{"end"') else f"{reply.status} {line.decode().strip()}"


def main() -> None:
    findings = Findings()
    with cluster("--transactors", 1, "--peers", 1) as live:
        peer = live.peers()[0]
        write(peer, [attribute("claim/note", "string")])
        write(peer, [{"claim/note": f"{n} " + "hail " * 200} for n in range(ROWS)])
        outcome(peer, 0, 0)

        def failures(row_s: float) -> list[str]:
            with ThreadPoolExecutor(CLIENTS) as threads:
                return [
                    one for one in threads.map(lambda n: outcome(peer, n / 4, row_s), range(CLIENTS)) if one != "whole"
                ]

        failed = failures(0)
        findings.control(not failed, "clients that read at once all get their streams", failed)
        for _ in range(2):
            failed = failures(0.005)
            findings.expect(not failed, "so do clients that take 5 ms for a row", f"{len(failed)} got {set(failed)}")
    findings.finish(f"{len(failed)} of {CLIENTS} streams of 1 MB were refused")


if __name__ == "__main__":
    run(main)
