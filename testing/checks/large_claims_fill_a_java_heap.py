#!/usr/bin/env python3
"""A Java peer with a heap of 416 MiB answers or refuses a pool of threads on large claims, and its heap does not run out.

"A node refuses work as overloaded before its heap runs out." There is no fault, and the relay holds every claim.
Each read asks for one number of a claim that has a hundred notes of 35 KB. The application keeps nothing.
"""

import time

from host_support import compiled, java, with_varve
from http_support import Findings, run
from large_claims_support import load_claims
from reads_support import site

CLAIMS = 100


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=1, heaps={"relay": "1800m"}) as running:
        load_claims(findings, running.peer(), CLAIMS, 35_000)
        time.sleep(3)
        classes = with_varve(compiled("LargeClaimCrowd", running.folder.parent))

        def crowd(threads: int, seconds: int) -> tuple[bool, str]:
            arguments = (running.folder, CLAIMS, threads, seconds)
            holds, lines = java(classes, "LargeClaimCrowd", *arguments, flags=("-Xmx416m",), timeout_s=60)
            return holds, lines[-1]

        holds, seen = crowd(16, 5)
        findings.control(holds, "16 threads", seen)
        for threads in 200, 400:
            holds, seen = crowd(threads, 12)
            findings.expect(holds, f"{threads} threads", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
