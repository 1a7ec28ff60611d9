"""What the checks of storage nodes share: stopping single nodes, their figures, and their folders."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from http_support import seconds_until, status
from varve import Cluster, cli


class Nodes:
    """The processes of one local cluster."""

    def __init__(self, running: Cluster) -> None:
        self.cluster = running
        self.folder = running.folder
        self.paused: set[int] = set()
        self.refresh()

    def __enter__(self) -> "Nodes":
        return self

    def __exit__(self, *_: object) -> None:
        for pid in self.paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def refresh(self) -> None:
        self.known = {node["name"]: node for node in status(self.cluster)["nodes"]}

    def varve(self, *args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return cli(*args, "--dir", self.folder, check=check)

    def pid(self, name: str) -> int:
        return self.known[name]["pid"]

    def pause(self, name: str) -> None:
        self.paused.add(self.pid(name))
        os.kill(self.pid(name), signal.SIGSTOP)

    def resume(self, name: str) -> None:
        os.kill(self.pid(name), signal.SIGCONT)
        self.paused.discard(self.pid(name))

    def kill(self, *names: str) -> None:
        for name in names:
            os.kill(self.pid(name), signal.SIGKILL)
            self.paused.discard(self.pid(name))
        for name in names:
            seconds_until(lambda: not alive(self.pid(name)), 20, 0.05)

    def start(self, *names: str) -> None:
        for name in names:
            self.varve("start", name)
        self.refresh()

    def put_back(self, name: str, copy: Path | None) -> None:
        """Gives a stopped node an earlier copy of its disk, or an empty one."""
        shutil.rmtree(self.folder / name)
        if copy:
            shutil.copytree(copy, self.folder / name)

    def get(self, name: str, path: str) -> str:
        connection = http.client.HTTPConnection(urlsplit(self.known[name]["url"]).netloc, timeout=3)
        try:
            connection.request("GET", path)
            return connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return ""
        finally:
            connection.close()

    def health(self, name: str) -> dict[str, Any]:
        return json.loads(self.get(name, "/health") or "{}")

    def metric(self, name: str, metric: str) -> float | None:
        for line in self.get(name, "/metrics").splitlines():
            if line.startswith((f"varve_{metric} ", f"varve_{metric}{{")):
                return float(line.split()[-1])
        return None

    def members(self) -> tuple[list[str], list[str]]:
        """Gives the names in the log group, and those of the keepers."""
        log, _, keepers = self.varve("member", "list", check=False).stdout.partition("SEGMENTS")

        def names(text):
            return [line.split()[0] for line in text.splitlines() if line.startswith("storage-")]

        return names(log), names(keepers)

    def log(self, name: str) -> str:
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")


def alive(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def said(done: subprocess.CompletedProcess[str]) -> str:
    return f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())[-300:]}"


def note(text: str, start: float = time.monotonic()) -> None:
    print(f"       {time.monotonic() - start:4.0f} s  {text}", flush=True)


def cut_short(nodes: Nodes, *args: object, at: str, then: Callable[[], None] = lambda: None) -> bool:
    """Runs a command until it has printed some words, then calls `then` and kills the command."""
    line = ["bin/varve", *map(str, args), "--dir", str(nodes.folder)]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
        try:
            reached = any(at in printed for printed in command.stdout)
            if reached:
                then()
            return reached
        finally:
            command.kill()


def enter_own_mounts() -> None:
    """Runs this script again in a mount namespace of its own."""
    if "VARVE_CHECK_OWN_MOUNTS" not in os.environ:
        cli("--help")  # A build comes first.
        os.environ["VARVE_CHECK_OWN_MOUNTS"] = "1"
        user = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        os.execvp("unshare", ["unshare", *user, "--mount", sys.executable, *sys.argv])


@contextlib.contextmanager
def small_disks(nodes: Nodes, names: tuple[str, ...], mib: int) -> Iterator[None]:
    """Moves each of some storage nodes to a file system of its own, with the cluster stopped."""
    nodes.varve("down")
    try:
        for name in names:
            folder, aside = nodes.folder / name, nodes.folder / f"{name}.moved"
            folder.rename(aside)
            folder.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "none", folder], check=True)
            shutil.copytree(aside, folder, dirs_exist_ok=True)
        nodes.varve("up")
        nodes.refresh()
        yield
    finally:
        nodes.varve("down", check=False)
        for name in names:
            subprocess.run(["umount", "--lazy", nodes.folder / name], capture_output=True)
