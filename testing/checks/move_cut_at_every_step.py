#!/usr/bin/env python3
"""Every write that a cluster acknowledges during the manual's move arrives, or a command fails.

The steps are read from docs/operating/operations.md, and a client writes throughout. Each command is killed in turn.
The operator then goes on with the next, which must fail, or calls the move off and later starts again from the top.
In the last try one member is on an old disk, and something starts the old cluster after every step.
The nodes run in the foreground, as services do. With `--up` they are started by `varve up`.
"""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path

from backup_support import commit, copy_operators_files
from host_support import Deployment, scratch
from http_support import Findings, post, run, seconds_until
from operator_support import NUMBERS, SCHEMA, new_identity, running
from storage_support import note, said
from varve import Peer, cli

MANUAL = Path("docs/operating/operations.md").read_text().partition("## Moving to a larger cluster")[2]
AS_SERVICES = "--up" not in sys.argv


class Move:
    """The old cluster, its client, and the manual's steps."""

    def __init__(self, work: Path, services: Deployment) -> None:
        self.old, self.new, self.services = services.folder, work / "D2", services
        self.places = {"D": self.old, "D/retired": self.old / "retired", "B": work / "B", "D2": self.new}
        self.saved: set[int] = set()
        roles = (f"--{role}=127.0.0.1" for role in ("transactors", "indexers", "peers"))
        cli("init", "--dir", self.old, "--port", 0, "--storage=127.0.0.1,127.0.0.1,127.0.0.1", *roles)
        nodes = json.loads((self.old / "cluster.json").read_text())["nodes"]
        self.names = [node["name"] for node in nodes]
        (self.url,) = (f"http://{node['http']}" for node in nodes if node["role"] == "peer")
        self.token = (self.old / "token").read_text().strip()

    def line(self, verb: str) -> list[str]:
        (words,) = re.findall(rf"(?m)^((?:varve )?{verb} [^#\n]+)", MANUAL)
        line = [str(self.places.get(word, word)) for word in words.replace("varve", "bin/varve").split()]
        return line + ["--port", "0"] * (verb == "restore")

    def step(self, verb: str) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(self.line(verb), capture_output=True, text=True)
        note(f"{verb}: {said(done)}")
        return done

    def cut(self, verb: str, when: Callable[[], bool]) -> None:
        with subprocess.Popen(self.line(verb), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            seconds_until(lambda: when() or command.poll() is not None, 120, 0.002)
            command.kill()
        note(f"{verb} was cut: exit {command.returncode}")

    def start(self) -> None:
        if AS_SERVICES:
            self.services.start(*self.names)
        else:
            cli("up", "--dir", self.old)

    def stop_services(self) -> None:
        for name in sorted(self.services.running, key=lambda name: name.startswith("storage")):
            process = self.services.running.pop(name)
            process.terminate()
            process.wait()

    def call_off(self) -> bool:
        (self.old / "retired").unlink()
        self.start()
        return self.takes_writes()

    def takes_writes(self) -> bool:
        before = len(self.saved)
        return seconds_until(lambda: len(self.saved) > before + 5, 180) is not None

    def stays_down(self) -> bool:
        lines = (["up"], ["start", "storage-1"], ["storage", "--name", "storage-1"])
        return all("retired" in cli(*line, "--dir", self.old, check=False).stderr for line in lines)

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        done = threading.Event()

        def application() -> None:
            n = 0
            while not done.wait(0.1):
                n += 1
                if post(Peer(self.url, self.token), "transact", data=[{"doc/n": n}], timeoutMs=2_000).status == 200:
                    self.saved.add(n)

        client = threading.Thread(target=application)
        client.start()
        try:
            yield
        finally:
            done.set()
            client.join()


def stop(move: Move, found: Findings) -> None:
    move.step("touch")
    if AS_SERVICES:
        found.expect("storage-1" in move.step("down").stderr, "down names the services that still run")
        move.stop_services()
    found.control(move.step("down").returncode == 0, "the old cluster stops")


def cut_each_step(move: Move, work: Path, found: Findings) -> None:
    found.control(move.step("backup").returncode == 0 and move.takes_writes(), "an earlier backup is made under writes")
    move.step("touch")
    move.cut("down", lambda: post(Peer(move.url, move.token), "query", query=NUMBERS).status != 200)
    found.expect(move.step("backup").returncode != 0, "a retired cluster is not backed up while it runs")
    found.expect(move.step("restore").returncode != 0, "nor is it restored")

    stop(move, found)
    shutil.copytree(move.old / "storage-2", work / "old-disk")
    pieces = set((work / "B" / "pieces").iterdir())
    move.cut("backup", lambda: set((work / "B" / "pieces").iterdir()) != pieces)
    move.cut("restore", (move.new / "cluster.json").exists)
    found.control(move.step("backup").returncode == 0, "the backup can be run again")
    move.cut("restore", (move.new / "storage-1" / "segments").exists)
    found.control(move.call_off(), "the move is called off, and writes go on")


def last_try(move: Move, work: Path, found: Findings) -> tuple[str, str, str]:
    """Returns the new identity, a token that a copy of the directory added, and a date of the downtime."""
    copy_operators_files(move.old, work / "copy")
    token = cli("token", "add", "payments", "--role", "write", "--dir", work / "copy").stdout.strip()
    stop(move, found)
    date = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    shutil.rmtree(move.old / "storage-2")
    shutil.move(work / "old-disk", move.old / "storage-2")
    found.expect(move.step("restore").returncode != 0, "the backup of the first try is refused")
    for verb in ("backup", "restore"):
        found.expect(move.stays_down(), f"the old cluster does not start before the {verb}")
        done = move.step(verb)
        found.control(done.returncode == 0, f"the {verb} succeeds", said(done))
    found.expect(move.stays_down(), "nor after the move")
    return new_identity(done), token, date


def main() -> None:
    found = Findings()
    with scratch() as work, Deployment(work / "D") as services:
        move = Move(work, services)
        try:
            move.start()
            if AS_SERVICES:
                cli("create", "--dir", move.old)
            found.control(commit(Peer(move.url, move.token), SCHEMA).status == 200, "the old cluster takes a schema")
            with move.writing():
                cut_each_step(move, work, found)
                db, token, date = last_try(move, work, found)
            with running(move.new) as peer:
                theirs = Peer(f"http://{peer.connection.host}:{peer.connection.port}", token)
                now, then = (
                    post(peer, "query", query=NUMBERS, db=db, **basis) for basis in ({"sync": True}, {"asOf": date})
                )
                found.expect(post(theirs, "query", query=NUMBERS, db=db).status == 200, "the copy's token works")
        finally:
            for folder in (move.old, move.new):
                cli("down", "--dir", folder, check=False)
    lost = move.saved - set(now.result or [])
    found.expect(not lost, "every acknowledged write has arrived", sorted(lost))
    found.expect(then.status == 200 and set(then.result) == set(now.result), "a date of the downtime can be read", then)
    found.finish(f"{len(lost)} of {len(move.saved)} acknowledged writes lost")


if __name__ == "__main__":
    run(main)
