"""A cluster whose roles have cores of their own, and drivers that write to it at a set rate (java/WriteLoad.java)."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from host_support import jar, jdk, scratch
from varve import cli, give_up

CORES = sorted(os.sched_getaffinity(0))
HEAPS = {"storage": "768m", "transactor": "3g", "indexer": "1g", "relay": "1g", "peer": "416m"}


def pinned(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


class Rig:
    """`cores` gives each role or node its cores, and `rest` those of all else, drivers included."""

    def __init__(self, folder: Path, cores: dict[str, list[int]], java: dict[str, str], claims: int) -> None:
        self.folder, self.cores, self.java, self.claims = folder, cores, java, claims
        self.nodes = {node["name"]: node for node in json.loads((folder / "cluster.json").read_text())["nodes"]}
        self.processes: dict[str, subprocess.Popen[Any]] = {}
        self.drivers: dict[str, subprocess.Popen[str]] = {}
        self.seconds: dict[int, dict[str, list[dict[str, Any]]]] = defaultdict(lambda: defaultdict(list))
        self.classes = folder / "classes"
        self.began = int(time.time())
        self.used: tuple[Counter[str], float] = (Counter(), time.monotonic())
        (folder / "logs").mkdir(exist_ok=True)

    def cores_of(self, name: str) -> list[int]:
        return self.cores.get(name) or self.cores.get(name.split("-")[0]) or self.cores.get("rest") or CORES

    def start(self, *names: str) -> None:
        for name in names:
            role = name.split("-")[0]
            flags = f"{os.environ.get('VARVE_JAVA_OPTS', '')} -Xmx{HEAPS[role]} {self.java.get(role, '')}"
            line = [*pinned(self.cores_of(name)), "bin/varve", role, "--dir", str(self.folder), "--name", name]
            with open(self.folder / "logs" / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    line, env=os.environ | {"VARVE_JAVA_OPTS": flags}, stdout=log, stderr=log
                )

    def move(self, cores: dict[str, list[int]]) -> None:
        """Holds every running process to new cores."""
        self.cores = cores
        for name, process in [
            *self.processes.items(),
            *((f"driver-{name}", one) for name, one in self.drivers.items()),
        ]:
            for _ in range(2):  # A thread may start meanwhile.
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    with contextlib.suppress(OSError):
                        os.sched_setaffinity(int(thread), self.cores_of(name))

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def pause(self, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def named(self, role: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(role)]

    def get(self, name: str, path: str) -> str:
        connection = http.client.HTTPConnection(
            "127.0.0.1", int(self.nodes[name]["http"].rstrip("/").rpartition(":")[2]), timeout=3
        )
        try:
            connection.request("GET", path)
            return connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return ""
        finally:
            connection.close()

    def metrics(self, name: str) -> dict[str, float]:
        lines = [line.rsplit(" ", 1) for line in self.get(name, "/metrics").splitlines() if line.startswith("varve_")]
        return {key.removeprefix("varve_"): float(value) for key, value in lines}

    def writer(self) -> str:
        running = [name for name in self.named("transactor") if name in self.processes]
        for _ in range(60):
            for name in running:
                if self.metrics(name).get("active") == 1:
                    return name
            time.sleep(0.5)
        raise RuntimeError("no transactor writes")

    def log(self, name: str) -> str:
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")

    def takeovers(self) -> list[str]:
        lines = [
            line
            for name in self.named("transactor")
            for line in self.log(name).splitlines()
            if "takes over in epoch" in line
        ]
        return sorted(lines, key=lambda line: int(re.search(r"epoch (\d+)", line)[1]))

    def exited(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def usage(self) -> str:
        """Gives the cores that each kind of process has used since the last call, and what others took of ours."""
        used: Counter[str] = Counter()
        for name, process in [*self.processes.items(), *(("driver", one) for one in self.drivers.values())]:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
                used[name[0] + name[-1] if name.startswith("transactor") else name[:3]] += int(fields[11]) + int(
                    fields[12]
                )
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        busy = sum(sum(map(int, row[1:4] + row[6:9])) for row in rows if row[0] in {f"cpu{core}" for core in CORES})
        used["others"] = busy - sum(used.values())
        before, then = self.used
        self.used = (used, time.monotonic())
        return (
            "["
            + " ".join(f"{name}={(used[name] - before[name]) / 100 / (self.used[1] - then):.1f}" for name in used)
            + "]"
        )

    def _program(self, name: str, heap: str, *args: object) -> list[str]:
        flags = [
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+UseParallelGC",
            "-XX:ActiveProcessorCount=3",
            f"-Xmx{heap}",
            f"-Xms{heap}",
            "-XX:+PerfDisableSharedMem",
        ]
        return [
            *pinned(self.cores_of(name)),
            str(jdk() / "bin/java"),
            *flags,
            "-cp",
            f"{jar()}:{self.classes}",
            "WriteLoad",
            *map(str, args),
        ]

    def once(self, *args: object) -> str:
        done = subprocess.run(
            self._program("driver", "2g", args[0], self.folder, *args[1:]), capture_output=True, text=True, timeout=200
        )
        return done.stdout.strip() or f"FAILED: {done.stderr[-600:]}"

    def drive(self, names: list[str], connections: int, heap: str = "2g") -> None:
        for name in names:
            with open(self.folder / "logs" / f"{name}.log", "ab") as log:
                line = self._program(f"driver-{name}", heap, "drive", self.folder, name, connections, self.claims)
                self.drivers[name] = subprocess.Popen(
                    line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
                )
        for name in names:
            if json.loads(self.drivers[name].stdout.readline() or "{}").get("ready") != connections:
                raise RuntimeError(f"{name} did not connect: {self.log(name)[-300:]}")
            threading.Thread(target=self._listen, args=(self.drivers[name],), daemon=True).start()

    def _listen(self, driver: subprocess.Popen[str]) -> None:
        for line in driver.stdout:
            if line.startswith("{"):
                second = json.loads(line)
                at = second.pop("second")
                for kind, tally in second.items():
                    self.seconds[at][kind].append(tally | {"driver": driver.pid})

    def order(self, line: str, to: list[str] | None = None) -> None:
        for name in to or self.drivers:
            self.drivers[name].stdin.write(line + "\n")
            self.drivers[name].stdin.flush()

    def rate(self, kind: str, rate: float, to: list[str] | None = None) -> None:
        self.order(f"rate {kind} {rate / len(to or self.drivers)}", to)

    def tally(self, kind: str, first: int, last: int) -> dict[str, Any]:
        """Gives the counts a second from `first` to before `last`, with the worst second's waits and the last backlog."""
        counts: Counter[str] = Counter()
        waits: dict[str, list[list[int]]] = {"ok_ms": [], "refused_ms": []}
        pending: dict[int, int] = {}
        for second in range(first, last):
            for tally in list(self.seconds[second][kind]):
                pending[tally["driver"]] = tally["pending"]
                counts.update({what: n for what, n in tally.items() if what not in (*waits, "pending", "driver")})
                for what in waits:
                    waits[what] += [tally[what]] if tally[what] else []
        rates = {what: n / (last - first) for what, n in counts.items()}
        summary = {
            what: (
                sorted(one[0] for one in seen)[len(seen) // 2],
                max(one[1] for one in seen),
                max(one[2] for one in seen),
            )
            for what, seen in waits.items()
            if seen
        }
        return defaultdict(float, rates | summary | {"pending": sum(pending.values())})

    def line(self, first: int, last: int) -> str:
        kinds = sorted({kind for second in range(first, last) for kind in list(self.seconds[second])})

        def shown(value):
            return (
                f"{value:.0f}"
                if isinstance(value, float) and value >= 10
                else f"{value:.1f}"
                if isinstance(value, float)
                else str(value).replace(" ", "")
            )

        parts = [
            (kind, {what: value for what, value in self.tally(kind, first, last).items() if value}) for kind in kinds
        ]
        return " | ".join(
            f"{kind}: " + " ".join(f"{what}={shown(value)}" for what, value in tally.items())
            for kind, tally in parts
            if tally
        )

    def watch(self, seconds: int, label: str, every: int = 5, extra: Any = lambda: "") -> tuple[int, int]:
        """Lets some seconds pass, prints what the drivers saw, and gives those seconds' numbers."""
        first = int(time.time()) + 1
        for start in range(first, first + seconds, every):
            end = min(start + every, first + seconds)
            time.sleep(max(0, end + 0.4 - time.time()))
            print(f"{start - self.began:4} s {label}: {self.line(start, end)} {extra()}", flush=True)
        return first, first + seconds

    def audit(self) -> str:
        """Ends the drivers, and holds what they heard against the log."""
        self.order("quit")
        for driver in self.drivers.values():
            driver.wait(60)
        wrong = Counter()
        for kinds in self.seconds.values():
            for tallies in kinds.values():
                for tally in tallies:
                    wrong.update({what: n for what, n in tally.items() if what.startswith("WRONG")})
        return (f"WRONG {dict(wrong)}; " if wrong else "") + self.once("audit")

    def close(self) -> None:
        for process in [*self.drivers.values(), *self.processes.values()]:
            process.kill()
            process.wait()


@contextlib.contextmanager
def rig(
    cores: dict[str, list[int]], java: dict[str, str] | None = None, claims: int = 100_000, notes: int = 0, **roles: int
) -> Iterator[Rig]:
    roles = {"storage": 3, "transactors": 2, "indexers": 1, "relays": 1} | roles
    with scratch() as temporary:
        folder = temporary / "cluster"
        cli(
            "init",
            "--dir",
            folder,
            "--port",
            0,
            "--one-zone",
            *(f"--{role}={','.join(['127.0.0.1'] * n)}" for role, n in roles.items() if n),
        )
        made = Rig(folder, cores, java or {}, claims)
        try:
            made.start(*made.nodes)
            source = Path(__file__).resolve().parent / "java/WriteLoad.java"
            subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", made.classes, source], check=True)
            cli("create", "--dir", folder)
            filled = made.once("fill", claims, notes)
            if filled != "filled":
                give_up(f"could not fill the database: {filled}")
            made.usage()
            yield made
        finally:
            made.close()
            if keep := os.environ.get("KEEP_LOGS"):
                shutil.copytree(folder / "logs", keep, dirs_exist_ok=True)


def lean(transactor: str = "") -> dict[str, str]:
    """Gives flags with which the writer is as on four cores, and the other nodes spare ours."""
    quick = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
    return {
        "transactor": f"-XX:ActiveProcessorCount=4 {transactor}",
        "storage": quick,
        "indexer": quick,
        "relay": quick,
    }


def drained(made: Rig, kind: str, label: str, limit_s: int) -> int | None:
    """Gives the seconds until no write of a kind waits or is being sent again."""
    began = time.time()
    while time.time() - began < limit_s:
        _, end = made.watch(2, label)
        if made.seconds[end - 1][kind] and not made.tally(kind, end - 1, end)["pending"]:
            return round(time.time() - began)
    return None
