#!/usr/bin/env python3
"""Nodes that all restart during a short jump of the machine's clock spoil no later date."""

import os
import time
from datetime import datetime
from pathlib import Path

from host_support import scratch
from http_support import run, write
from varve import cli, cluster, finish

YEAR_S = 365 * 86_400
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def set_clock(path: Path, seconds: int) -> None:
    path.with_suffix(".next").write_text(f"{seconds:+d}\n")
    path.with_suffix(".next").replace(path)


def main() -> None:
    if not FAKETIME:
        finish(False, "libfaketime is not installed")
    cli("--help")
    with scratch() as files, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        cli("down", "--dir", running.folder)
        clock = files / "machine.clock"
        set_clock(clock, YEAR_S)
        own_clock = {
            "LD_PRELOAD": str(FAKETIME),
            "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        os.environ.update(own_clock)
        for node in ("storage-1", "transactor-1"):
            cli("start", "--dir", running.folder, node)
        for name in own_clock:
            del os.environ[name]
        time.sleep(8)
        set_clock(clock, 0)
        cli("up", "--dir", running.folder)
        saved = write(running.peers()[0], [{"db/doc": "after the jump"}])
        ahead_s = datetime.fromisoformat(saved.body["instant"]).timestamp() - time.time()
    finish(abs(ahead_s) < 10, f"a write after the jump is dated {ahead_s:.0f} s ahead")


if __name__ == "__main__":
    run(main)
