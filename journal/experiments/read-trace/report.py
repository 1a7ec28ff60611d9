"""Sums up a folder that sample.py and Trace.java wrote."""

import collections
import re
import statistics
import sys
import time
from pathlib import Path

WAITS = {
    "NO_CARRIER": "runnable, with no carrier",
    "RUNNABLE": "on a carrier",
    "BLOCKED": "a lock",
    "HttpTarget": "the HTTP peer",
    "Progress.await": "its basis",
    "Relays.pause": "a back-off",
    "Relays.exchange": "a relay's reply",
    "Direct.": "the peer's own way to storage, opening or catching up",
    "RelayedDb.await": "storage",
    "RelayedDb.loadOne": "another read's fetch",
}


def wait(sample: str) -> str:
    return next((name for frame, name in WAITS.items() if frame in sample), sample)


folder = Path(sys.argv[1])
printed = (folder / "out").read_text()
known = set(re.findall(r"^KNOWN (\d+)", printed, re.M))
slots = collections.defaultdict(collections.Counter)
errors, waits, slow = collections.Counter(), collections.Counter(), collections.Counter()
for line in (folder / "cores").read_text().splitlines():
    kind, when, *rest = line.split("\t")
    slot = slots[int(float(when)) // 5]
    if kind == "C":
        slot["idle"], slot["steal"], slot["ticks"] = int(rest[3]) + int(rest[4]), int(rest[7]), sum(map(int, rest))
    else:
        slot["jit" if "Compiler" in rest[1] else "gc" if re.match("Z|G1|GC", rest[1]) else "work"] += int(rest[2]) / 1e9
        slot["queued"] += int(rest[3]) / 1e9
        if rest[0] == "harness" and rest[1].startswith("ForkJoinPool-1"):
            slot["carriers ran"] += int(rest[2]) / 1e9
            slot["carriers queued"] += int(rest[3]) / 1e9
feeds = collections.defaultdict(list)
for file in folder.glob("reads-*"):
    samples = collections.defaultdict(list)
    for line in file.read_text().splitlines()[:-1]:
        kind, *rest = line.split("\t")
        if kind == "V":
            slot = slots[int(rest[0]) // 5000]
            slot["lag"] = max(slot["lag"], int(rest[1]) / 1000)
        elif kind == "F" and rest[5] == "true" and rest[3].startswith("transactor"):
            feeds[int(rest[0]) // 5000, rest[2].split("-")[0] + " feed"].append(int(rest[1]))
        elif kind == "S":
            samples[rest[0]].append(wait(f"{rest[2]} {rest[3]}"))
        elif kind == "E":
            what, slot = rest[3].split(), slots[int(rest[1]) // 5000]
            if what[-1] in known or (not known and what[2] == "Newest" and rest[4] != "ok"):
                slot["failed"] += 1
                errors[what[0], what[2], re.sub(r"\d\d+", "N", rest[4])[:150]] += 1
                waits.update(samples[rest[0]])
            elif what[2] == "Newest":
                slot["slowest"] = max(slot["slowest"], int(rest[2]) / 1000)
                slow.update(samples[rest[0]])
            elif what[2] == "?" and rest[4].startswith("TIMEOUT"):
                waits.update(f"[inside {what[0]}] {sample}" for sample in samples[rest[0]])
for (at, column), millis in feeds.items():
    slots[at][column] = statistics.median(millis)
columns = "failed", "slowest", "lag", "relay feed", "transactor feed", "work", "jit", "gc", "queued", "carriers ran", "carriers queued"
print("time", *columns, "idle%", "steal%", sep=" | ")
rows = [m[1] + " " + m[2] for m in re.finditer(r"(\d\d:\d\d:\d\d).*?((?:Pausing|Cutting|Leaving|Reading thr).{,90})", printed)]
for at, slot in slots.items():
    before = slots.get(at - 1, slot)
    shares = (100 * (slot[k] - before[k]) // max(1, slot["ticks"] - before["ticks"]) for k in ("idle", "steal"))
    rows.append(time.strftime("%T", time.gmtime(at * 5)) + "".join(f"{v:7.1f}" for v in (*(slot[k] for k in columns), *shares)))
print(*sorted(rows), sep="\n")
for title, counts in ("Errors", errors), ("Waits of failed reads", waits), ("Waits of slow newest reads", slow):
    print(title, counts.total(), *(f"{n:7} {what}" for what, n in counts.most_common(12)), sep="\n")
