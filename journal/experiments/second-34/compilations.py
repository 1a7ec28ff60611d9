"""Reads a driver's -XX:+LogCompilation file: compilations.py FILE FROM_SECOND TO_SECOND.

Prints the traps that threw compiled code away, the long compilations, and milliseconds by owner.
"""

import re
import sys
from collections import Counter
from pathlib import Path

log = Path(sys.argv[1]).read_text(errors="replace")
first, last = float(sys.argv[2]), float(sys.argv[3])
events: list[tuple[float, str]] = []
totals: Counter[str] = Counter()


def fields(text: str) -> dict[str, str]:
    return dict(re.findall(r"(\w+)='([^']*)'", text))


def short(method: str) -> str:
    holder, name = method.split()[:2]
    return f"{holder.split('/')[0].rsplit('.', 1)[-1]}.{name}"


def owner(task: dict[str, str]) -> str:
    if "level" in task:
        return "quick"
    if re.match(r"dev\.varve\.(bench|oracle)|org\.HdrHistogram", task["method"]):
        return "driver"
    return "Varve" if task["method"].startswith("dev.varve") else "JDK"


for trap in re.finditer(r"<uncommon_trap (thread[^>]*)>(.*?)</uncommon_trap>", log, re.S):
    frames = " < ".join(map(short, re.findall(r"method='([^']*)'", trap[2])))
    events.append((float(fields(trap[1])["stamp"]), f"trap in {frames}"))
for found in re.finditer(r"<task (compile_id[^>]*)>.*?<task_done ([^>]*)>", log, re.S):
    task = fields(found[1])
    began = float(task["stamp"])
    ms = round(1000 * (float(fields(found[2])["stamp"]) - began))
    totals[owner(task)] += ms if first <= began < last else 0
    if ms >= 40:
        events.append((began, f"{ms} ms for {short(task['method'])}"))
for second, what in sorted(set(events)):
    if first <= second < last:
        print(f"{second:7.1f} {what}")
print(dict(totals))
