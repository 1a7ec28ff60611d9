#!/usr/bin/env python3
"""A peer that reads storage answers a crowd on different large claims, or refuses it, and does not exit.

"With none left they read storage", and "a node refuses work as overloaded before its heap runs out".
Each read here asks for one number of a claim that has a hundred notes of 75 KB. The peer has its default heap.
"""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, post, run
from large_claims_support import load_claims
from reads_support import Site, site

CLAIMS = 50
ANSWERS = {"right", "503 overloaded", "503 unavailable", "504 timeout"}


def crowd(running: Site, clients: int, seconds: float) -> tuple[bool, str]:
    outcomes: Counter[str] = Counter()
    end = time.monotonic() + seconds

    def read(seed: int) -> None:
        chance = random.Random(seed)
        while time.monotonic() < end:
            i = chance.randrange(CLAIMS)
            reply = post(running.peer(), "pull", pattern=["claim/revision"], entity=["claim/number", f"C{i}"])
            outcomes["right" if reply.result == {"claim/revision": i} else f"{reply.status} {reply.code}"] += 1
            if not reply.status:
                return

    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(read, range(clients)))
    time.sleep(1)
    code = running.running["peer-1"].poll()
    last = running.log("peer-1").strip().splitlines()[-1]
    seen = f"{dict(outcomes)}" + ("" if code is None else f"; the peer exited with {code}: {last}")
    return code is None and outcomes["right"] > 0 and set(outcomes) <= ANSWERS, seen


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=2, heaps={"relay": "1800m"}) as running:
        load_claims(findings, running.peer("peer-2"), CLAIMS, 75_000)
        time.sleep(8)
        holds, seen = crowd(running, 48, 5)
        findings.control(holds, "48 clients, with the relay up", seen)
        running.kill("relay-1")
        holds, seen = crowd(running, 2, 3)
        findings.control(holds, "2 clients, with the relay down", seen)
        holds, seen = crowd(running, 48, 20)
        findings.expect(holds, "48 clients, with the relay down", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
