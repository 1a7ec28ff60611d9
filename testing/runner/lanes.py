"""Runs lanes side by side, each on its own cores."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

LOGS = Path("target/test-logs")
# Only a lane that hangs comes near this.
TIME_LIMIT = ["timeout", "--verbose", "--kill-after=30", "40m"]
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# Nodes and servers leave their lane's process group, but inherit this variable.
MARK = "VARVE_TEST_LANE"
CLEAN_UP_SECONDS = 10


@dataclass(eq=False)
class Lane:
    name: str
    cores: int
    command: list[str]
    folder: Path = Path()
    after: str | None = None
    """The lane that must pass before this one starts."""
    online: bool = False
    """Whether it downloads, and so needs the machine's own network."""
    status: int | None = None
    seconds: float = 0

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"

    @property
    def mark(self) -> str:
        return f"{os.getpid()}/{self.name}"


def can_isolate() -> bool:
    return bool(shutil.which("unshare")) and not subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode


def start(lane: Lane, cores: list[int], isolate: bool) -> subprocess.Popen:
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    network = OWN_NETWORK if isolate and not lane.online else []
    with lane.log.open("w") as log:
        return subprocess.Popen(
            [*TIME_LIMIT, *pinned, *network, *lane.command],
            cwd=lane.folder,
            env=os.environ | {MARK: lane.mark},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )


def processes_of(lane: Lane) -> list[int]:
    found = []
    for file in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if f"{MARK}={lane.mark}".encode() in file.read_bytes().split(b"\0"):
                found.append(int(file.parent.name))
    return found


def kill_what_is_left(lane: Lane) -> None:
    for pid in processes_of(lane):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def run(lanes: list[Lane]) -> None:
    """Runs every lane to its end, and sets its status and time."""
    free = sorted(os.sched_getaffinity(0))
    allowed = len(free)
    isolate = can_isolate()
    if not isolate:
        print("The lanes share this machine's ports, since only root can give each a network of its own.")
    waiting = list(lanes)
    running: dict[Lane, tuple[subprocess.Popen, list[int], float]] = {}
    began = time.monotonic()
    try:
        while True:
            ready = {None} | {lane.name for lane in lanes if lane.status == 0}
            for lane in [lane for lane in waiting if lane.after in ready]:
                width = min(lane.cores, allowed)
                if width > len(free):
                    break  # Narrower lanes would otherwise keep a wide one waiting to the end.
                cores, free = free[:width], free[width:]
                running[lane] = start(lane, cores, isolate), cores, time.monotonic()
                waiting.remove(lane)
            if not running:
                return
            time.sleep(0.1)
            for lane, (process, cores, started) in list(running.items()):
                if process.poll() is not None:
                    lane.status, lane.seconds = process.returncode, time.monotonic() - started
                    free = sorted(free + cores)
                    del running[lane]
                    kill_what_is_left(lane)
                    verdict = "FAILED" if lane.status else "ok"
                    print(
                        f"{verdict:7}{lane.name:24}{lane.seconds:5.0f} s on {len(cores):2} cores, from {started - began:4.0f} s"
                    )
    finally:
        for process, _, _ in running.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGTERM)
        deadline = time.monotonic() + CLEAN_UP_SECONDS
        try:
            for process, _, _ in running.values():
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(deadline - time.monotonic())
        finally:
            for lane in running:
                kill_what_is_left(lane)
