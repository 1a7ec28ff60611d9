#!/usr/bin/env python3
"""Clients with a token that pipeline their requests get a reply to each, however many such clients there are."""

import contextlib
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, run, write
from varve import Peer, attribute, cluster

REQUESTS = 400


def replies(peer: Peer) -> int:
    """Sends about 90 KB of reads, while it takes the replies as they come."""
    body = json.dumps({"entity": ["claim/number", "C-1"], "pattern": ["*"], "sync": True})
    headers = peer.headers | {"Host": "varve", "Content-Length": len(body)}
    request = "POST /v1/pull HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n" + body
    with socket.create_connection((peer.connection.host, peer.connection.port), timeout=120) as line:

        def send() -> None:
            with contextlib.suppress(OSError):
                line.sendall(request.encode() * REQUESTS)
                line.shutdown(socket.SHUT_WR)

        threading.Thread(target=send).start()
        got = b""
        with contextlib.suppress(OSError):
            while more := line.recv(65_536):
                got += more
    return got.count(b"HTTP/1.1 ")


def main() -> None:
    findings = Findings()
    with cluster("--transactors", 1, "--peers", 1) as live:
        peer = live.peers()[0]
        write(peer, [attribute("claim/number", "string", unique="identity")])
        write(peer, [{"claim/number": "C-1"}])
        for clients, judge in ((32, findings.control), (150, findings.expect)):
            with ThreadPoolExecutor(clients) as threads:
                cut = [n for n in threads.map(replies, [peer] * clients) if n != REQUESTS]
            judge(
                not cut,
                f"{clients} clients get all {REQUESTS} replies",
                f"{len(cut)} were cut off, after {cut} replies",
            )
        log = (live.folder / "logs" / "peer-1.log").read_text()
        print(f"       warnings in the peer's log: {log.count('WARN')}")
    findings.finish(f"{len(cut)} of 150 connections were cut off")


if __name__ == "__main__":
    run(main)
