#!/usr/bin/env python3
"""turn.py BENCH PRODUCT DIR SECONDS HALVED [FLAG...]: one run of the full load, in under 2,000 characters.

The reading peers have their cores for SECONDS, and then half of them for HALVED more, of which the first ten are left out.
"""

import contextlib
import datetime
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

bench, product, folder = sys.argv[1], sys.argv[2], Path(sys.argv[3])
seconds, halved = int(sys.argv[4]), int(sys.argv[5])
results = Path(sys.argv[sys.argv.index("--out") + 1]) if "--out" in sys.argv else folder / "results"
log, began = folder / "turn.log", time.time()
command = [bench, "--product", product]


def readers(writers: int) -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = re.search(rf"\0--out={results}\0--index=(\d+)\0", (process / "cmdline").read_text())
            if words and int(words[1]) >= writers:
                found.append(process)
    return found


def halve(writers: int) -> str:
    processes = readers(writers)
    cores = sorted(os.sched_getaffinity(int(processes[0].name)))
    for process in processes * 2:
        for task in (process / "task").iterdir():
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(task.name), cores[: len(cores) // 2])
    return f"{len(processes)} peers on {len(cores) // 2} cores"


def stretch(first: int, last: int) -> str:
    flags = ["report", "--out", results, f"--from={first}", f"--to={last}"]
    text = subprocess.run(command + flags, capture_output=True, text=True, check=False).stdout
    report = json.loads((results / f"report_{first}_{last}.json").read_text())
    lines = [f"== {first} to {last} s. failed/p50/p99/p99.9:"]
    for kind in ("CLAIM", "OWN_WRITE", "DATALOG", "HISTORY", "COMMIT"):
        waits = report["whole"]["waits"][kind]
        figures = "/".join(f"{waits[key]:.3g}" for key in ("p50Ms", "p99Ms", "p999Ms"))
        lines[0] += f" {kind.lower()} {waits['failed']}/{figures}"
    lines[0] += f" max {waits['maxMs']:.0f}"
    for kind in ("CLAIM", "COMMIT"):
        lines.append(f"{kind} p99s " + " ".join(f"{it['waits'][kind]['p99Ms']:.3g}" for it in report["windows"]))
    kept = "Peer us|Driver us" + ("" if first else "|  mostly|Heap|  us in")
    return "\n".join(lines + re.findall(rf"^(?:{kept}).*", text, re.MULTILINE))


with log.open("w") as output:
    # An overload of one times the reads makes the run's own costs those of the seconds before it.
    timing = ["--seconds", str(seconds + halved), "--overload", f"{seconds}:{halved}:1", "--dir", folder]
    run = subprocess.Popen([*command, "run", "full", *sys.argv[6:], *timing], stdout=output, stderr=output)
    while run.poll() is None and "driving for" not in log.read_text():
        time.sleep(1)
    if run.poll() is not None:
        sys.exit(log.read_text()[-1900:])
    plan = json.loads((results / "plan.json").read_text())
    timed = plan["startMicros"] / 1e6 + plan["stages"][0]["seconds"]
    time.sleep(timed + seconds - time.time())
    confined = halve(plan["writers"])
    status = run.wait()
ending = "A peer's comp|Relay us|Cores:|Audit passed$|THE AUDIT|NODES DIED|INCOMPLETE|Wrong answers|No commits from|\\d.* of .*: "
print(*re.findall(rf"^(?:{ending}).*", log.read_text(), re.MULTILINE)[-9:], sep="\n")
slow = []
for file in (folder / "cluster/logs").glob("*.log"):
    for at, line in re.findall(
        r"^(\S+Z) WARN +(.*(?:slowly|to write and sync|for the writer).*)", file.read_text(), re.M
    ):
        if (second := datetime.datetime.fromisoformat(at).timestamp() - timed) >= 0:
            slow.append((max(map(int, re.findall(r"(\d+) ms", line)), default=0), f"{second:.0f} s: {line[:170]}"))
print(*(line for _, line in sorted(slow)[-2:]), sep="\n")
print(*re.findall(r"at most \d+ MiB", log.read_text()), end=" ")
print(f"before {timed - began:.0f} s, after {time.time() - timed - seconds - halved:.0f} s")
print(confined, stretch(seconds + 10, seconds + halved), stretch(0, seconds), sep="\n")
sys.exit(status)
