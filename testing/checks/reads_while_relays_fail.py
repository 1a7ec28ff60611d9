#!/usr/bin/env python3
"""No read at a known basis fails while the fault harness hurts only relays and the writer.

It exits with 1 if such reads failed and nothing else did. A lost write, a wrong answer or any other failure gives 2.
"""

import re
import subprocess
import sys

from host_support import scratch
from http_support import run

ROUNDS = ("--spare-storage", "--rounds", "4", "--writes", "700", "--reads", "1000")
FAILED_READS = re.compile(r"^BROKEN: \{KNOWN_BASIS_FAILED=\d+}$", re.MULTILINE)


def check() -> None:
    with scratch() as folder:
        command = ["bin/faults", "run", "--dir", folder / "cluster", *ROUNDS]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as harness:
            try:
                printed = harness.communicate()[0]
            finally:
                harness.terminate()
    print(printed, end="")
    if harness.returncode != 0:
        sys.exit(1 if FAILED_READS.search(printed) and "\nFAILED: " not in printed else 2)


if __name__ == "__main__":
    run(check)
