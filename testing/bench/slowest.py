#!/usr/bin/env python3
"""Runs `bin/bench run` with these arguments, and says what went on during the slowest 1% of commits and whole claims.

Each cell is a circumstance's share of the slowest 1%, its share of all, and the p99 in ms of the requests without it.
It needs NumPy, `ss`, and `--dir` with a store. With `--again` it only prints the last run's table.
"""

import argparse
import json
import os
import pickle
import re
import struct
import subprocess
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np

CLAIM, COMMIT = 1, 1 << 12
KINDS = {"own write": 1 << 2, "by date": 1 << 3, "by t": 1 << 4, "new here": 1 << 5}
RECORD_BYTES = {1: 12, 2: 12, 4: 16, 5: 16, 6: 8, 7: 0, 8: 4, 9: 13}
BACKGROUND = {"collects": "Z", "compiles": "C[12] ", "has a task": "relay-.-(db|rel|seg|fil|run)"}
MB = 1 << 20


def watch(folder: Path, flags: list[str]) -> int:
    """Samples each process's processor time and writing, and has each JVM log its pauses."""
    logs = folder / "slowest"
    logs.mkdir(parents=True, exist_ok=True)
    for old in logs.iterdir():
        old.unlink()
    options = f"{os.environ.get('VARVE_JAVA_OPTS', '')} -Xlog:async -Xlog:safepoint:file={logs}/%p.log:timemillis"
    run = subprocess.Popen(["bin/bench", "run", *flags, "--dir", folder], env=os.environ | {"VARVE_JAVA_OPTS": options})
    device = folder.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    pids, cores, threads, relays, series, listed = {}, {}, {}, {}, defaultdict(list), 0
    ran = defaultdict(dict)

    def follow_relays() -> None:
        while True:
            time.sleep(10)
            relays.update(relays_in_use(folder, dict(pids)))

    threading.Thread(target=follow_relays, daemon=True).start()
    while run.poll() is None:
        now = time.time() * 1000
        if now - listed > 2000:
            listed = now
            pids |= children(run.pid)
            threads = background_threads(pids)
        for path, key in threads.items():
            with suppress(OSError):
                ran[key][path] = int(path.read_bytes().split()[0]) / 1e6
        for key, each in ran.items():
            series[key].append((now, sum(each.values())))
        for name, pid in pids.items():
            with suppress(OSError):
                series["cpu", name].append((now, time.clock_gettime(~pid << 3 | 2) * 1000))
                if not name.startswith("driver"):
                    series["wrote", name].append((now, int(Path(f"/proc/{pid}/io").read_text().split()[11])))
                if "driver-0" in pids and name not in cores:
                    cores[name] = frozenset(os.sched_getaffinity(pid))
                    if name == "indexer-1":
                        # Nobody waits for these cores. The spare one may take the disk's interrupts.
                        os.sched_setaffinity(0, cores[name])
        series["freed", "disk"].append((now, int(disk.read_text().split()[13]) * 512))
        series["stolen", "host"].append((now, int(Path("/proc/stat").read_text().split(maxsplit=9)[8]) * 10))
        time.sleep(0.01)
    (logs / "samples").write_bytes(
        pickle.dumps((pids, cores, relays, {key: np.array(it) for key, it in series.items()}))
    )
    return run.returncode


def children(parent: int) -> dict[str, int]:
    found = {}
    for thread in Path(f"/proc/{parent}/task").glob("*/children"):
        with suppress(OSError):
            for pid in thread.read_text().split():
                command = Path(f"/proc/{pid}/cmdline").read_text()
                if name := re.search(r"/java\0.*--(?:name=([\w-]+)|index=(\d+))", command):
                    found[name[1] or f"driver-{name[2]}"] = int(pid)
    return found


def background_threads(pids: dict[str, int]) -> dict[Path, tuple[str, str]]:
    found = {}
    for relay in (name for name in pids if name.startswith("relay")):
        with suppress(OSError):
            for thread in Path(f"/proc/{pids[relay]}/task").iterdir():
                name = (thread / "comm").read_text()
                found |= {thread / "schedstat": (job, relay) for job, its in BACKGROUND.items() if re.match(its, name)}
    return found


def relays_in_use(folder: Path, pids: dict[str, int]) -> dict[str, str]:
    """Returns the relay that has sent the most to each driver, once that is a megabyte."""
    names, received = {pid: name for name, pid in pids.items()}, []
    for node in json.loads((folder / "cluster/cluster.json").read_text())["nodes"]:
        if node["role"] == "relay":
            sockets = subprocess.check_output(["ss", "-tnpiOH", "dst", node["address"]], text=True)
            for pid, count in re.findall(r"pid=(\d+).*bytes_received:(\d+)", sockets):
                received.append((int(count), names.get(int(pid), ""), node["name"]))
    return {driver: relay for count, driver, relay in sorted(received) if count > MB}


def waits(folder: Path) -> tuple[float, np.ndarray]:
    """Returns when timing began, and each timed request's driver, millisecond, measures and wait in microseconds."""
    rows, first = [], 0
    for path in (folder / "results").glob("*.tally"):
        data, at = path.read_bytes(), 0
        start, driver = struct.unpack_from(">qi", data, 1)
        while at + 13 <= len(data):
            kind = data[at]
            if kind == 2:
                row = struct.unpack_from(">iii", data, at + 1)
                first = min(first, row[0])
                if row[0] >= 0 and row[1] & (CLAIM | COMMIT):
                    rows.append((driver, *row))
            at += 1 + (7 + struct.unpack_from(">H", data, at + 6)[0] if kind == 3 else RECORD_BYTES[kind])
    return start / 1000 - round(first, -3), np.array(rows)


class Timeline:
    """Says for each millisecond of the timed run whether something was going on."""

    def __init__(self, folder: Path, start: float, length: int):
        self.logs, self.start = folder / "slowest", start
        self.pids, self.cores, self.relays, self.series = pickle.loads((self.logs / "samples").read_bytes())
        self.times = start + np.arange(length)

    def named(self, prefix: str) -> list[str]:
        return sorted(name for name in self.pids if name.startswith(prefix))

    def growth(self, what: str, names: list[str], window: int) -> np.ndarray:
        return sum(
            np.interp(self.times + window / 2, *samples) - np.interp(self.times - window / 2, *samples)
            for samples in (self.series[what, name].T for name in names)
        )

    def full(self, name: str) -> np.ndarray:
        sharing = [other for other, cores in self.cores.items() if cores == self.cores[name]]
        return self.growth("cpu", sharing, 20) > 0.85 * 20 * len(self.cores[name])

    def paused(self, names: list[str]) -> np.ndarray:
        during = np.zeros(len(self.times), bool)
        for name in names:
            log = (self.logs / f"{self.pids[name]}.log").read_text()
            for at, nanos in re.findall(r"\[(\d+)ms\] Safepoint .*Total: (\d{7,}) ns", log):
                end = int(int(at) - self.start)
                during[max(0, end - int(nanos) // 10**6) : max(0, end + 1)] = True
        return during


def explain(folder: Path) -> None:
    start, rows = waits(folder)
    drivers, due, measures, micros = rows.T
    line = Timeline(folder, start, due.max() + 10)
    writers = [f"driver-{index}" for index in np.unique(drivers[measures & COMMIT != 0])]
    readers = [name for name in line.named("driver") if name not in writers and name in line.relays]

    def met(during: np.ndarray) -> np.ndarray:
        # The same span for every request, or the slow ones would meet more of everything.
        return during[due] | during[due + 2]

    def own(circumstance) -> np.ndarray:
        return np.any([met(circumstance(name)) & (drivers == int(name[7:])) for name in readers], axis=0)

    both = {
        "writing peer paused": met(line.paused(writers)),
        "node paused": met(line.paused(line.named("relay") + line.named("storage") + line.named("transactor"))),
        "stolen": met(line.growth("stolen", ["host"], 40) > 40),
    } | {
        f"{role} writes": met(line.growth("wrote", line.named(role), 60) > least)
        for role, least in (("relay", MB / 2), ("transactor", MB / 2), ("storage", 5 * MB))
    }
    commits = {f"{role} full": met(line.full(f"{role}-1")) for role in ("storage", "transactor")} | {
        "writing peers full": met(line.full(writers[0])),
        "deleting": met(line.growth("freed", ["disk"], 40) > MB),
    }
    claims = {kind: measures & bit != 0 for kind, bit in KINDS.items()} | {
        "its peer paused": own(lambda name: line.paused([name])),
        "its peer busy": own(lambda name: line.growth("cpu", [name], 100) > 60),
        "its relay full": own(lambda name: line.full(line.relays[name])),
        "peers full": met(line.full(readers[0])),
    }
    for job in BACKGROUND:
        claims[f"its relay {job}"] = own(lambda name, job=job: line.growth(job, [line.relays[name]], 20) > 5)
    for title, bit, circumstances in ("Commits", COMMIT, both | commits), ("Claims", CLAIM, claims | both):
        chosen = measures & bit != 0
        ms = micros[chosen] / 1000
        slow = ms >= np.percentile(ms, 99)
        cells = [
            f"{name} {100 * among[slow].mean():.0f}/{100 * among.mean():.2g} {np.percentile(ms[~among], 99):.1f}"
            for name, among in ((name, it[chosen]) for name, it in circumstances.items())
            if among[slow].mean() >= 0.02 and not among.all()
        ]
        figures = " ".join(f"{it:.1f}" for it in np.percentile(ms, [50, 99, 99.9, 100]))
        worst = [name for name, it in circumstances.items() if it[chosen][ms.argmax()]]
        print(f"{title} p50 p99 p99.9 max {figures}: {'; '.join(cells)}. Worst: {', '.join(worst)}")
    through = np.array([line.relays.get(f"driver-{index}") for index in range(drivers.max() + 1)])[drivers]
    each = (micros[(through == relay) & (measures & CLAIM != 0)] / 1000 for relay in line.named("relay"))
    print("Claims' p99 by relay:", *(f"{np.percentile(ms, 99):.1f} of {len(ms)}" for ms in each if len(ms)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--again", action="store_true")
    given, others = parser.parse_known_args()
    code = 0 if given.again else watch(given.dir.resolve(), others)
    explain(given.dir)
    sys.exit(code)
