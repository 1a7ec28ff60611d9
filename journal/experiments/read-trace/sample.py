"""Runs a command, and each second writes its threads' time on a core and waiting for one."""

import collections
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

command = subprocess.Popen(sys.argv[1:])
last = {}
with open(Path(os.environ["TRACE_DIR"], "cores"), "w", buffering=1) as out:
    while command.poll() is None:
        time.sleep(1)
        now = time.time()
        sums = collections.defaultdict(lambda: [0, 0])
        pids = [str(command.pid)]
        for pid in pids:
            with contextlib.suppress(OSError):
                words = Path("/proc", pid, "cmdline").read_text().split("\0")
                node = words[words.index("--name") + 1] if "--name" in words else "harness"
                for task in Path("/proc", pid, "task").iterdir():
                    with contextlib.suppress(OSError):
                        ran, waited, _ = map(int, (task / "schedstat").read_text().split())
                        name, ran0, waited0 = last.get(task) or ((task / "comm").read_text().strip(), 0, 0)
                        last[task] = name, ran, waited
                        sums[node, name][0] += ran - ran0
                        sums[node, name][1] += waited - waited0
            if pid == pids[0]:
                pids += subprocess.run(["pgrep", "-P", pid], capture_output=True, text=True, check=False).stdout.split()
        for (node, name), (ran, waited) in sums.items():
            print("T", now, node, name, ran, waited, sep="\t", file=out)
        mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ticks = [sum(int(row[i]) for row in rows if row[0] in mine) for i in range(1, 9)]
        print("C", now, *ticks, sep="\t", file=out)
sys.exit(command.returncode)
