#!/usr/bin/env python3
"""Shows what a log's appends wait while a file on its disk is written or deleted: beside.py FOLDER."""

import multiprocessing
import os
import sys
import time
from pathlib import Path

FOLDER, MIB = Path(sys.argv[1]), 1 << 20
FILE, SIZE = FOLDER / "large", 512 * MIB


def write(step: int, rest: int) -> None:
    content = os.urandom(step)
    with FILE.open("wb", buffering=0) as file:
        for _ in range(SIZE // step):
            began = time.monotonic()
            file.write(content)
            os.fdatasync(file)
            time.sleep(rest * (time.monotonic() - began))


def delete(step: int, rest: int) -> None:
    with FILE.open("r+b", buffering=0) as file:
        FILE.unlink()
        for size in range(SIZE - step, -1, -step):
            began = time.monotonic()
            file.truncate(size)
            os.fdatasync(file)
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
    beside(write, 8 * MIB, 0)
    beside(delete, SIZE, 0)
    beside(write, MIB, 2)
    beside(delete, 2 * MIB, 2)
