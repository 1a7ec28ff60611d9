#!/usr/bin/env python3
"""Usage: tail.py RESULTS MS...  Prints whole claims' p99 between each two of these timed milliseconds."""

import struct
import sys
from itertools import pairwise
from pathlib import Path

WAITED, FAILED = 2, 3
LENGTHS = {1: 12, WAITED: 12, 4: 16, 5: 16, 6: 8, 7: 0, 8: 4, 9: 13}


def claims(tally: bytes):
    at = 0
    while at < len(tally):
        kind = tally[at]
        if kind == WAITED:
            millis, measures, micros = struct.unpack_from(">iii", tally, at + 1)
            if measures & 1:
                yield millis, micros / 1000
        at += 1 + (7 + struct.unpack_from(">h", tally, at + 6)[0] if kind == FAILED else LENGTHS[kind])


waits = [claim for path in Path(sys.argv[1]).glob("*.tally") for claim in claims(path.read_bytes())]
for start, end in pairwise(map(int, sys.argv[2:])):
    some = sorted(ms for millis, ms in waits if start <= millis < end)
    print(f"{start}:{some[len(some) * 99 // 100]:.1f}", end=" ")
print()
