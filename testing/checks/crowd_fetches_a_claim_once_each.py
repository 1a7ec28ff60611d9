#!/usr/bin/env python3
"""Readers who want one large claim at the same moment share its fetch, and are all answered.

That was so since C37, and is in 0.6.0. It must hold as of a date too, and when the relay takes over 100 ms.
A design that fetches the claim once for each of the peer's turns would pass.
"""

import signal
import threading
import time

from http_support import Findings, components, post, random_text, run
from memory_support import at_once, request
from reads_support import site
from varve import attribute

READERS = 1_500
NOTES, BATCH = 32_000, 4_000
CLAIM_BYTES = 7e6
MOST_COPIES = 100
SCHEMA = [
    attribute("claim/number", "long", unique="identity"),
    attribute("claim/status", "string"),
    components("claim/notes"),
    attribute("note/body", "string"),
]


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=2, heaps={"relay": "1800m"}) as running:
        reader, writer = running.peer("peer-1"), running.peer("peer-2")
        writer.ok("transact", data=SCHEMA)
        ids = []
        for number in range(3):
            claim = {"db/id": "claim", "claim/number": number, "claim/status": "open"}
            for _ in range(0, NOTES, BATCH):
                notes = [{"note/body": random_text(200)} for _ in range(BATCH)]
                saved = writer.ok("transact", data=[claim | {"claim/notes": notes}])
            ids.append(saved["tempids"]["claim"])
        last = writer.ok("transact", data=[{"claim/number": 9, "claim/status": "open"}])
        time.sleep(5)
        for entity in ids:  # The relay now has each claim in memory, and the reader has none.
            post(writer, "pull", entity=entity, pattern=["claim/status"])
        at_once(reader, [request(reader, "pull", entity=["claim/number", 9], pattern=["claim/status"])] * READERS)

        def crowd(entity: object, as_of: object, pause_s: float) -> tuple[bool, str]:
            time.sleep(3)
            before = running.metrics("peer-1").get("network_received_bytes_total", 0)
            if pause_s:
                running.signal("relay-1", signal.SIGSTOP)
                threading.Timer(pause_s, running.signal, ("relay-1", signal.SIGCONT)).start()
            start = time.monotonic()
            outcomes = at_once(
                reader, [request(reader, "pull", entity=entity, pattern=["claim/status"], asOf=as_of)] * READERS
            )
            took = time.monotonic() - start
            received = running.metrics("peer-1").get("network_received_bytes_total", 0) - before
            seen = f"{dict(outcomes)} in {took:.1f} s, and {received / 1e6:,.0f} MB received"
            return set(outcomes) == {"200"} and received < MOST_COPIES * CLAIM_BYTES, seen

        post(reader, "pull", entity=ids[0], pattern=["claim/status"])
        holds, seen = crowd(ids[0], last["instant"], 0.5)
        findings.control(holds, f"as of a date and with a pause, after one reader has had the claim: {seen}", seen)
        holds, seen = crowd(ids[1], last["instant"], 0)
        findings.expect(holds, "as of a date, with no fault", seen)
        holds, seen = crowd(ids[2], last["t"], 0.5)
        findings.expect(holds, "as of a number, while the relay pauses for half a second", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
