#!/usr/bin/env python3
"""Shows how long a log's syncs wait while other files on its disk are written or deleted: neighbours.py FOLDER."""

import os
import sys
import threading
import time
from pathlib import Path

FOLDER, MIB = Path(sys.argv[1]), 1 << 20
FILES = [FOLDER / f"chunk-{number}" for number in range(10)]


def write(step: int) -> None:
    content = os.urandom(step)
    for path in FILES:
        with path.open("wb", buffering=0) as file:
            for _ in range(32 * MIB // step):
                file.write(content)
                os.fdatasync(file)


def delete(step: int, rest: int) -> None:
    for path in FILES:
        for size in range(32 * MIB - step, -1, -step):
            began = time.monotonic()
            os.truncate(path, size) if size else path.unlink()
            time.sleep(rest * (time.monotonic() - began))


def beside(name: str, work, *arguments) -> None:
    other, waits = threading.Thread(target=work, args=arguments), []
    other.start()
    with (FOLDER / "log").open("wb", buffering=0) as log:
        while other.is_alive():
            began = time.monotonic()
            os.pwrite(log.fileno(), b"x" * 1000, 0)
            os.fdatasync(log)
            waits.append((time.monotonic() - began) * 1000)
    pairs = max(map(sum, zip(waits, [*waits[1:], 0], strict=True)))
    print(f"{name}: {len(waits)} syncs in {sum(waits):.0f} ms, the longest {max(waits):.0f}, two in a row {pairs:.0f}")


for _ in range(3):
    beside("idle", time.sleep, 1)
    beside("writing by 8 MiB", write, 8 * MIB)
    beside("deleting at once", delete, 32 * MIB, 0)
    beside("writing by 1 MiB", write, MIB)
    beside("deleting by 2 MiB, with rests", delete, 2 * MIB, 3)
