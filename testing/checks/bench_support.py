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
