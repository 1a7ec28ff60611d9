#!/usr/bin/env python3
"""A relay answers a crowd on different large claims, or refuses it, and does not exit. Nor do its peers.

"A node refuses work as overloaded before its heap runs out." Each read asks for one number of a claim that has
a hundred notes of 75 KB. A relay sizes its room by its latest fetches, so the crowd meets one that has fetched no large claim.
"""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, post, run
from large_claims_support import load_claims
from reads_support import Site, site

CLAIMS = 150
PEERS = 4
ANSWERS = {"right", "503 overloaded", "503 unavailable", "504 timeout"}


def crowd(running: Site, clients: int, seconds: float) -> tuple[bool, str]:
    outcomes: Counter[str] = Counter()
    end = time.monotonic() + seconds

    def read(seed: int) -> None:
        chance, peer = random.Random(seed), running.peer(f"peer-{seed % PEERS + 1}")
        while time.monotonic() < end:
            i = chance.randrange(CLAIMS)
            reply = post(peer, "pull", pattern=["claim/revision"], entity=["claim/number", f"C{i}"])
            outcomes["right" if reply.result == {"claim/revision": i} else f"{reply.status} {reply.code}"] += 1
            if not reply.status:
                return

    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(read, range(clients)))
    time.sleep(3)
    gone = [name for name, process in running.running.items() if process.poll() is not None]
    causes = [f"{name} exited: {running.log(name).strip().splitlines()[-1]}" for name in gone]
    return not gone and outcomes["right"] > 0 and set(outcomes) <= ANSWERS, f"{dict(outcomes)} {causes}"


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=PEERS, heaps={"relay": "1g"}) as running:
        load_claims(findings, running.peer(), CLAIMS, 75_000)
        time.sleep(8)
        holds, seen = crowd(running, 8, 4)
        findings.control(holds, "8 clients", seen)
        running.kill("relay-1")
        running.start("relay-1")
        findings.control(running.await_warm("relay-1") is not None, "the relay is warm again")
        time.sleep(12)
        holds, seen = crowd(running, 200, 10)
        findings.expect(holds, "200 clients", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
