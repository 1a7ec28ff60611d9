#!/usr/bin/env python3
"""A peer that gets SIGTERM finishes the calls that it has begun, if they end within its 20 s.

Each call waits for a date that is some seconds ahead, and has a time limit of 30 s. A stream is read
slowly. A refusal with a status would be right too, but not a closed connection.
"""

import http.client
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from http_support import BROKEN, Findings, post, random_text, run, seconds_until, write
from storage_support import Nodes, alive
from varve import Peer, attribute, cluster

ROWS = 400


def read(peer: Peer, seconds: int) -> tuple[bool, str]:
    start, date = time.monotonic(), datetime.now(UTC) + timedelta(seconds=seconds)
    reply = post(
        peer, "query", query="[:find (count ?e) . :where [?e :note/body]]", asOf=date.isoformat(), timeoutMs=30_000
    )
    return reply.status != BROKEN, f"{reply} after {time.monotonic() - start:.1f} s"


def stream(peer: Peer, seconds: int) -> tuple[bool, str]:
    connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=60)
    connection.request("POST", "/v1/datoms", json.dumps({"index": "aevt", "components": ["note/body"]}), peer.headers)
    reply, lines, last = connection.getresponse(), 0, b""
    try:
        for last in reply:
            lines += 1
            time.sleep(seconds / ROWS)
    except (OSError, http.client.HTTPException):
        pass
    return last.startswith(b'{"end"'), f"{lines} lines of {ROWS + 2}"


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("note/body", "string")])
        for _ in range(ROWS // 50):
            write(peer, [{"note/body": random_text(100_000)} for _ in range(50)])

        def calls(seconds: int, stop: bool) -> list[tuple[bool, str]]:
            with ThreadPoolExecutor() as threads:
                begun = [threads.submit(call, peer, seconds) for call in (read, stream)]
                time.sleep(1)
                if stop:
                    os.kill(nodes.pid("peer-1"), signal.SIGTERM)
                results = [call.result() for call in begun]
            if stop:
                seconds_until(lambda: not alive(nodes.pid("peer-1")), 40)
                nodes.start("peer-1")
            return results

        for holds, seen in calls(12, stop=False):
            findings.control(holds, "a call of 12 s, with no signal", seen)
        for holds, seen in calls(3, stop=True):
            findings.control(holds, "a call of 3 s, with SIGTERM", seen)
        for what, (holds, seen) in zip(("read", "stream"), calls(12, stop=True)):
            findings.expect(holds, f"a {what} of 12 s, with SIGTERM", seen)
    findings.finish(f"{len(findings.wrong)} of 2 calls were cut off")


if __name__ == "__main__":
    run(main)
