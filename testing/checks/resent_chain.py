#!/usr/bin/env python3
"""A transaction that names the key of an earlier arrival is applied after it, even if that key is resent."""

from host_support import compiled, java, scratch, with_varve
from http_support import Findings, run
from varve import cluster

SIZES = ((10, 10), (2_000, 200), (10_000, 2_000))  # The facts in A and in B.


def main() -> None:
    findings = Findings()
    total = rounds = 0
    with scratch() as files, cluster("--peers", 1, "--transactors", 1) as running:
        classes = with_varve(compiled("ResentChain", files))
        for first, second in SIZES:
            ran, lines = java(classes, "ResentChain", running.folder, first, second, timeout_s=80)
            if not findings.control(ran, f"the program runs with {first} and {second} facts", lines[-1]):
                continue
            plain, resent, count = map(int, lines[-1].split())
            findings.control(plain == 0, "A, then B: no false conflict", lines[0])
            findings.expect(
                resent == 0, "A, then B, then A again: no false conflict", f"{resent} of {count}; {lines[0]}"
            )
            total, rounds = total + resent, rounds + count
    findings.finish(f"{total} of {rounds} chained transactions got a false conflict")


if __name__ == "__main__":
    run(main)
