#!/usr/bin/env python3
"""Twenty clients that ask for checkpoints are not refused by indexers that let 64 wait.

Each asks for another t, and has one call open at a time. The control has four clients.
"""

from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, get, run, write
from varve import cluster

CALLS = 100


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running:
        (peer,) = running.peers()
        for n in range(CALLS):
            write(peer, [{"db/doc": str(n)}])

        def refused(clients: int, calls: int) -> list[str]:
            with ThreadPoolExecutor(clients) as pool:
                replies = pool.map(lambda t: get(peer, "checkpoint", asOf=t), range(calls))
                return [str(reply) for reply in replies if reply.status != 200]

        few = refused(4, 20)
        findings.control(not few, "four clients get every checkpoint", few[:1])
        many = refused(20, CALLS)
        findings.expect(not many, "so do twenty", many[:1])
    findings.finish(f"{len(many)} of {CALLS} checkpoints refused")


if __name__ == "__main__":
    run(main)
