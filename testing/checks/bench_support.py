"""Runs a scenario of bin/bench for a check. They are sized for 32 cores and 128 GiB.

The check's own arguments go to `bin/bench run`, such as --dir for a store that has been prepared.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from host_support import scratch
from varve import finish


def scenario(name: str, *flags: str, window_s: int = 10) -> tuple[str, dict[str, Any]]:
    """Returns what the run printed, and its report. Exits with 2 if it failed, or an answer was wrong."""
    with scratch() as folder:
        parser = argparse.ArgumentParser(allow_abbrev=False)
        parser.add_argument("--dir", type=Path, default=folder)
        parser.add_argument("--product", default=".", help="another checkout to drive")
        options, given = parser.parse_known_args()
        command = ["bin/bench", "--product", options.product, "run", name, *flags, *given, "--dir", options.dir]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        print(done.stdout, end="")
        if done.returncode:
            sys.exit(2)
        report = ["bin/bench", "report", "--out", options.dir / "results", "--window", str(window_s)]
        subprocess.run(report, stdout=subprocess.DEVNULL, check=True)
        return done.stdout, json.loads((options.dir / "results/report.json").read_text())


def failed(*stretches: dict[str, Any]) -> int:
    """Counts the reads that failed in some stretches of a report."""
    return sum(stretch["waits"][kind]["failed"] for stretch in stretches for kind in ("CLAIM", "DATALOG", "HISTORY"))


def p99(stretch: dict[str, Any]) -> float:
    """Returns that of whole claims, in ms."""
    return stretch["waits"]["CLAIM"]["p99Ms"]


def judge(verdicts: dict[str, bool]) -> None:
    """Prints each figure with whether it met its target, and ends the check."""
    for figure, holds in verdicts.items():
        print("held  " if holds else "MISSED", figure)
    finish(all(verdicts.values()), f"{sum(verdicts.values())} of {len(verdicts)} held")
