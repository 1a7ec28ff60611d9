#!/usr/bin/env python3
"""The fault harness's failover trials pass with the whole cluster and its clients on two cores.

Starved cores may explain a call that fails or is late. They never explain a lost write or a wrong answer, so
the script then exits with 2, as it does if the cluster never started or its record was not audited.
"""

import os
import re
import subprocess
import sys

from host_support import scratch
from http_support import Findings, run

TRIALS = ("--trials", "3", "--writes", "1000", "--reads", "1000")
NOTHING_WRONG = re.compile(r"No promise was broken\.|BROKEN: \{KNOWN_BASIS_FAILED=\d+}")


def check() -> None:
    found = Findings()
    subprocess.run(["bin/faults", "--help"], check=True, capture_output=True)  # Builds, on every core.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with scratch() as folder:
        command = ["bin/faults", "failover", "--dir", folder / "cluster", *TRIALS]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as harness:
            try:
                printed = harness.communicate()[0]
            finally:
                harness.terminate()
    said = [line for line in printed.splitlines() if not line.startswith("\t") and " INFO " not in line]
    print(*said, sep="\n")
    accounted = any(NOTHING_WRONG.fullmatch(line) for line in said)
    if not accounted or "FAILED: WRONG" in printed:
        print("a write was lost, an answer was wrong, or the record was not audited")
        sys.exit(2)
    found.expect(harness.returncode == 0, "every trial passes", said[-3:])
    found.finish(f"the harness exited with {harness.returncode}")


if __name__ == "__main__":
    run(check)
