#!/usr/bin/env python3
"""Times short synced writes at the end of a file, and over filler that was written in pieces: syncs.py FOLDER."""

import os
import statistics
import sys
import tempfile
import time

FILLER, WRITE, WRITES = 512 << 10, 900, 3000

for _ in range(3):
    files = {piece: tempfile.mkstemp(dir=sys.argv[1]) for piece in (0, 256 << 10, 16 << 10, 4096)}
    waits, ends = {piece: [] for piece in files}, dict.fromkeys(files, 0)
    for at in range(0, WRITE * WRITES, WRITE):
        for piece, (file, _) in files.items():
            began = time.monotonic()
            os.pwrite(file, b"x" * WRITE, at)
            if piece and at + WRITE > ends[piece]:
                ends[piece] = at + WRITE + FILLER
                for start in range(at + WRITE, ends[piece], piece):
                    os.pwrite(file, b"\xa5" * piece, start)
            os.fdatasync(file)
            waits[piece].append((time.monotonic() - began) * 1e6)
    for piece, (file, path) in files.items():
        print(f"{piece}: median {statistics.median(waits[piece]):.0f} µs, mean {statistics.mean(waits[piece]):.0f}")
        os.close(file)
        os.unlink(path)
