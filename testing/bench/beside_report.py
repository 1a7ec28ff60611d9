#!/usr/bin/env python3
"""Times claim reads on a peer, alone and then beside one loss run after another.

beside_report.py DIR TURNS PORT…   takes turns on each peer of a cluster that reports.py has loaded
"""

import http.client
import json
import random
import re
import socket
import statistics
import sys
import time
from itertools import takewhile
from multiprocessing import Pipe, Pool, Process
from multiprocessing.connection import Connection
from pathlib import Path

from reports import REPORTS, claim_number

CLAIMS = 3_000
CLIENTS = 8
READS_A_SECOND = 400
ALONE_S = 20
BESIDE_S = 40
LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)


def read(port: int, token: str, seconds: float) -> list[float]:
    """Pulls whole claims at random moments. It uses a bare socket, to add little to each time."""
    draw = random.Random()
    waits = []
    with socket.create_connection(("127.0.0.1", port)) as peer, peer.makefile("rb") as replies:
        due = time.monotonic()
        end = due + seconds
        while (due := due + draw.expovariate(READS_A_SECOND / CLIENTS)) < end:
            entity = ["claim/number", claim_number(draw.randrange(CLAIMS) * 61)]
            body = json.dumps({"entity": entity, "pattern": ["*"]})
            request = (
                f"POST /v1/pull HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n"
                f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
            )
            # A read that the one before has held up is timed from when it was due.
            start = due
            if (early := due - time.monotonic()) > 0:
                time.sleep(early)
                start = time.monotonic()
            peer.sendall(request.encode())
            head = b"".join(takewhile(bytes.strip, replies))
            length = LENGTH.search(head)
            reply = replies.read(int(length[1])) if length else head
            waits.append(time.monotonic() - start)
            if entity[1].encode() not in reply or b"claim/status" not in reply:
                raise ValueError(reply)
    return waits


def report(port: int, token: str, times: Connection) -> None:
    body = json.dumps({"query": REPORTS["loss-run"][0], "csv": True, "timeoutMs": 600_000})
    while True:
        start = time.monotonic()
        peer = http.client.HTTPConnection("127.0.0.1", port)
        peer.request("POST", "/v1/query", body, {"Authorization": f"Bearer {token}"})
        reply = peer.getresponse()
        if reply.status != http.HTTPStatus.OK:
            raise ValueError(reply.read())
        while reply.read(1 << 20):
            pass
        times.send(round(time.monotonic() - start, 1))


def p50_and_p99(port: int, token: str, seconds: float) -> tuple[float, float]:
    with Pool(CLIENTS) as clients:
        each = clients.starmap(read, [(port, token, seconds)] * CLIENTS, 1)
    cuts = statistics.quantiles((wait * 1000 for waits in each for wait in waits), n=100)
    return cuts[49], cuts[98]


def turn(port: int, token: str) -> None:
    alone = p50_and_p99(port, token, ALONE_S)
    times, sent = Pipe(duplex=False)
    reporter = Process(target=report, args=(port, token, sent))
    reporter.start()
    beside = p50_and_p99(port, token, BESIDE_S)
    if not reporter.is_alive():
        sys.exit("the loss run failed")
    reporter.terminate()
    seconds = []
    while times.poll():
        seconds.append(times.recv())
    print(
        f"{port}: p50 and p99 {alone[0]:.2f} and {alone[1]:.2f} ms alone,",
        f"{beside[0]:.2f} and {beside[1]:.2f} beside: {beside[1] / alone[1]:.2f} times.",
        f"Loss runs took {seconds} s",
        flush=True,
    )


if __name__ == "__main__":
    match sys.argv[1:]:
        case [folder, turns, *ports] if ports:
            for _ in range(int(turns)):
                for number in ports:
                    turn(int(number), Path(folder, "token").read_text().strip())
        case _:
            sys.exit(__doc__)
