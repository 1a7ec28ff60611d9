#!/usr/bin/env python3
"""Slow clients of the log do not take all the room of other reads (C289).

Eight clients each read one transaction of 12 MB at about 100 kB a second. Meanwhile another counts four
documents, and pulls one of them. Only a query that is `overloaded` beside those clients counts as the bug.
"""

import socket
import threading
import time
from collections import Counter

from http_support import Findings, post, random_text, run, write
from memory_support import request
from reads_support import site
from varve import Peer, attribute

QUERY = "[:find (count ?e) :where [?e :doc/body ?b]]"
ANSWERED = {"query 200", "pull 200"}
REFUSED = "query overloaded"


def sample(peer: Peer, times: int) -> Counter[str]:
    seen: Counter[str] = Counter()
    for _ in range(times):
        for call, body in (("query", {"query": QUERY}), ("pull", {"entity": ["doc/id", 1], "pattern": "[*]"})):
            reply = post(peer, call, timeoutMs=30_000, **body)
            seen[f"{call} {reply.code or reply.status}"] += 1
        time.sleep(1)
    return seen


def crawl(link: socket.socket, stop: threading.Event) -> None:
    with link:
        while not stop.wait(0.1) and link.recv(10_000):
            pass


def check() -> None:
    found, stop = Findings(), threading.Event()
    with site() as nodes:
        peer = nodes.peer()
        write(peer, [attribute("doc/id", "long", unique="identity"), attribute("doc/body", "string")])
        t = write(peer, [{"doc/id": i, "doc/body": random_text(3_000_000)} for i in range(4)]).body["t"]
        before = sample(peer, 3)
        found.control(set(before) == ANSWERED, "reads pass with no slow client", before)
        statuses = set()
        for _ in range(8):
            link = socket.socket()
            link.settimeout(60)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            link.connect((peer.connection.host, peer.connection.port))
            link.sendall(request(peer, f"log?from={t}&to={t}"))
            statuses.add(link.recv(12)[9:].decode())
            threading.Thread(target=crawl, args=(link, stop), daemon=True).start()
        found.control(statuses - {"503"} == {"200"}, "slow clients get in or are refused", statuses)
        during = sample(peer, 40)
        stop.set()
        found.expect(REFUSED not in during, "no query is refused beside slow clients of the log", during)
        found.control(set(during) <= ANSWERED | {REFUSED}, "no read fails in another way", during)
        time.sleep(2)
        after = sample(peer, 3)
        found.control(set(after) == ANSWERED, "reads pass once the slow clients have gone", after)
    found.finish()


if __name__ == "__main__":
    run(check)
