#!/usr/bin/env python3
"""Shows what a log's appends wait beside 256 MB of other writing on its disk: beside.py FOLDER."""

import multiprocessing
import os
import sys
import time
from pathlib import Path

FOLDER, KIB, MIB = Path(sys.argv[1]), 1 << 10, 1 << 20
FILES = [FOLDER / f"chunk-{number}" for number in range(8)]


def write(step: int, rest: int) -> None:
    content = os.urandom(step)
    for path in FILES:
        with path.open("wb", buffering=0) as file:
            for _ in range(32 * MIB // step):
                file.write(content)
                began = time.monotonic()
                os.fdatasync(file)
                time.sleep(rest * (time.monotonic() - began))


def delete(step: int, rest: int) -> None:
    for path in FILES:
        for size in range(32 * MIB - step, -1, -step):
            began = time.monotonic()
            os.truncate(path, size) if size else path.unlink()
            time.sleep(rest * (time.monotonic() - began))


def beside(work, *arguments) -> None:
    """An entry falls due each millisecond, and those that come during a sync share the next."""
    other, waits = multiprocessing.Process(target=work, args=arguments), []
    with (FOLDER / "log").open("wb", buffering=0) as log:
        other.start()
        due = time.monotonic()
        while other.is_alive():
            time.sleep(max(0, due - time.monotonic()))
            began = time.monotonic()
            log.write(b"x" * 1500)
            os.fdatasync(log)
            while due <= began:
                waits.append((time.monotonic() - due) * 1000)
                due += 0.001
    waits.sort()
    print(
        f"{work.__name__}{arguments}: {len(waits)} ms, p50 {waits[len(waits) // 2]:.1f},"
        f" p99 {waits[len(waits) * 99 // 100]:.1f}, longest {waits[-1]:.1f}, over 5 ms {sum(w > 5 for w in waits)}"
    )


for _ in range(3):
    beside(time.sleep, 1)
    for step, rest in (8 * MIB, 0), (4 * MIB, 2), (MIB, 0), (MIB, 2), (512 * KIB, 2), (256 * KIB, 2):
        beside(write, step, rest)
        beside(delete, *((2 * MIB, 2) if rest else (32 * MIB, 0)))
