#!/usr/bin/env python3
"""Usage: slices.py NS PID...  Gives the threads of these drivers that make reads a time slice. 0 is the default."""

import ctypes
import struct
import sys
from pathlib import Path

SCHED_SETATTR = 314  # On x86-64.
libc = ctypes.CDLL(None)
attr = struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, int(sys.argv[1]), 0, 0)
for pid in sys.argv[2:]:
    for task in Path(f"/proc/{pid}/task").iterdir():
        if (task / "comm").read_text() == "driver\n":
            libc.syscall(SCHED_SETATTR, int(task.name), attr, 0)
