"""Starts a node on a clock that a check can set."""

import os
import subprocess
from pathlib import Path

from storage_support import Nodes


def set_clock(file: Path, seconds: int) -> None:
    file.with_suffix(".next").write_text(f"{seconds:+d}\n")
    file.with_suffix(".next").replace(file)


def restart_with_clock(nodes: Nodes, name: str, clock: Path) -> None:
    """Needs libfaketime."""
    environment = os.environ | {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    nodes.kill(name)
    subprocess.run(
        ["bin/varve", "start", name, "--dir", nodes.folder], env=environment, check=True, capture_output=True
    )
    nodes.refresh()
