#!/usr/bin/env python3
"""Records what a machine spends its time on, and tabulates such records by role.

hosts.sh ADDRESS watch           on each host: records until it is killed, in $VARVE_WORK/logs/usage.jsonl
usage.py table FOLDER FROM TO    on copies of those files, between two instants
"""

import collections
import json
import math
import os
import re
import sys
import time
from contextlib import suppress
from pathlib import Path

import density

EVERY_S = 10
MAIN = re.compile(r"\0dev\.varve\.\w+\.(?:Main|Bench)\0(?:floor\0)?(\w+)\0")
METRIC = re.compile(r"^varve_(\S+) (\S+)$", re.MULTILINE)


class Threads:
    """Adds up how long threads have run and have waited for a core. One that has ended counts as last seen."""

    def __init__(self) -> None:
        self.names: dict[str, str] = {}
        self.seen: dict[str, list[int]] = {}
        self.totals: collections.Counter = collections.Counter()

    def read(self, pid: str, role: str) -> None:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                if thread not in self.names:
                    name = text(f"/proc/{pid}/task/{thread}/comm").strip()
                    self.names[thread] = re.sub(r"(?<!C)\d+", "", name)
                now = [int(ns) for ns in text(f"/proc/{pid}/task/{thread}/schedstat").split()[:2]]
                for what, ns, before in zip(("ran", "queued"), now, self.seen.get(thread, (0, 0)), strict=True):
                    self.totals[f"{what}/{role}/{self.names[thread]}"] += (ns - before) / 1e9
                self.seen[thread] = now
        fields = text(f"/proc/{pid}/stat").rsplit(")", 1)[1].split()
        now = [int(ticks) for ticks in fields[11:13]]
        for what, ticks, before in zip(("user", "kernel"), now, self.seen.get(f"p{pid}", (0, 0)), strict=True):
            self.totals[f"{what}/{role}"] += (ticks - before) / density.TICKS_PER_S
        self.seen[f"p{pid}"] = now


def text(path: str) -> str:
    with open(path, "rb", buffering=0) as file:
        return file.read().decode(errors="replace")


def machine_totals(work: Path) -> dict[str, float]:
    user, nice, system, idle, disk, irq, softirq, stolen = map(int, text("/proc/stat").split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "idle": idle, "iowait": disk, "stolen": stolen}
    totals = {kind: count / density.TICKS_PER_S for kind, count in ticks.items()}
    for resource in ("cpu", "io", "memory"):
        totals[f"stalled/{resource}"] = int(text(f"/proc/pressure/{resource}").split()[4][6:]) / 1e6
    device = work.stat().st_dev
    disk = list(map(int, text(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").split()))
    totals |= {"disk/reads": disk[0], "disk/read": disk[2] * 512, "disk/written": disk[6] * 512}
    totals["disk/busy"] = disk[9] / 1000
    for name, *counts in (line.split() for line in text("/proc/net/dev").splitlines()[2:]):
        if int(counts[0]):
            totals |= {f"in/{name[:-1]}": int(counts[0]), f"out/{name[:-1]}": int(counts[8])}
            totals[f"packets/{name[:-1]}"] = int(counts[1]) + int(counts[9])
    return totals


def record(address: str) -> None:
    work, threads = Path(os.environ["VARVE_WORK"]), Threads()
    with open(work / "logs/usage.jsonl", "a", buffering=1) as out:
        while True:
            time.sleep(EVERY_S - time.time() % EVERY_S)
            line = {"at": round(time.time(), 2), "address": address, "cores": density.CORES}
            totals, running = machine_totals(work), set()
            for pid in filter(str.isdigit, os.listdir("/proc")):
                with suppress(OSError):
                    command = text(f"/proc/{pid}/cmdline")
                    if (role := MAIN.search(command)) and str(work) in command:
                        threads.read(pid, role[1])
                        running |= set(command.split("\0")) if "\0floor\0" not in command else set()
            totals |= {key: round(seconds, 3) for key, seconds in threads.totals.items()}
            line["freeMiB"] = int(text("/proc/meminfo").split("MemAvailable:")[1].split()[0]) >> 10
            line["metrics"] = {
                name: float(value)
                for node in density.Host(address, "").nodes
                if node["name"] in running
                for name, value in METRIC.findall(density.get(node, "/metrics"))
                if "_bucket" not in name
            }
            print(json.dumps(line | {"totals": totals}, separators=(",", ":")), file=out)


def rates(file: Path, first: float, last: float) -> collections.Counter:
    """Returns how fast each of one machine's totals grew between two moments, for each second."""
    lines = [line for line in map(json.loads, file.read_text().splitlines()) if first - 1 <= line["at"] <= last + 1]
    if len(lines) < 2:
        return collections.Counter()
    before, after = lines[0], lines[-1]
    seconds = after["at"] - before["at"]
    grown = {key: (total - before["totals"].get(key, 0)) / seconds for key, total in after["totals"].items()}
    return collections.Counter(grown | {"cores": after["cores"]})


def total(rate: collections.Counter, pattern: str) -> float:
    return sum(amount for key, amount in rate.items() if re.match(pattern, key))


def role_lines(role: str, machines: list[collections.Counter]) -> list[str]:
    rate: collections.Counter = collections.Counter()
    for machine in machines:
        rate.update(machine)
    jvms = total(rate, "user/|kernel/")
    shares = {
        "computing": total(rate, "user/"),
        "of it compiling": total(rate, r"ran/\w+/C[12] "),
        "of it collecting": total(rate, r"ran/\w+/(Z|G1 |GC |VM Thread)"),
        "in the kernel": total(rate, "kernel/"),
        "outside the JVMs": rate["busy"] - jvms,
        "stolen": rate["stolen"],
        "idle for the disk": rate["iowait"],
        "idle": rate["idle"],
    }

    def spread(of) -> str:
        ordered = sorted(map(of, machines))
        return " / ".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:.0f}" for share in (0.5, 0.9, 1))

    def traffic(machine: collections.Counter, way: str) -> float:
        return max((it for key, it in machine.items() if re.match(f"{way}/(?!lo$)", key)), default=0) / 1e6

    threads = [(key[4:], ran) for key, ran in rate.most_common() if key.startswith("ran/")][:8]
    return [
        f"{role}: {len(machines)} machines, {rate['cores']} cores",
        "  % of cores: " + ", ".join(f"{name} {100 * share / rate['cores']:.1f}" for name, share in shares.items()),
        f"  half / 90% / last machine: busy % {spread(lambda it: 100 * it['busy'] / it['cores'])};"
        f" stolen % {spread(lambda it: 100 * it['stolen'] / it['cores'])};"
        f" % with a thread waiting for a core {spread(lambda it: 100 * it['stalled/cpu'])};"
        f" disk busy % {spread(lambda it: 100 * it['disk/busy'])}",
        f"  MB/s: in {spread(lambda it: traffic(it, 'in'))}; out {spread(lambda it: traffic(it, 'out'))};"
        f" read {spread(lambda it: it['disk/read'] / 1e6)}; written {spread(lambda it: it['disk/written'] / 1e6)}",
        "  cores running + waiting for one: "
        + ", ".join(f"{name.split('/')[1]} {ran:.2f}+{rate['queued/' + name]:.2f}" for name, ran in threads),
    ]


def table(folder: Path, first: float, last: float) -> None:
    """Groups the machines by the kind of process that ran most on each, and by their cores."""
    roles = collections.defaultdict(list)
    for file in sorted(folder.rglob("usage.jsonl")):
        rate = rates(file, first, last)
        if running := [key[5:] for key, used in rate.most_common() if key.startswith("user/") and used]:
            roles[running[0], rate["cores"]].append(rate)
    for (role, _), machines in sorted(roles.items()):
        print(*role_lines(role, machines), sep="\n")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", address]:
            record(address)
        case ["table", folder, *instants] if len(instants) == 2:
            table(Path(folder), *map(density.epoch_seconds, instants))
        case _:
            sys.exit(__doc__)
