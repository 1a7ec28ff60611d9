#!/usr/bin/env python3
"""Two `member remove` commands at once: a node that is said to have left is no member of the log group."""

import contextlib
import json
import queue
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, note
from varve import attribute, cluster

ROUND_TRIP_S = 0.5
LEAVING = ["storage-4", "storage-5"]


def spawn(work, *args) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


class Operator:
    """A copy of the operator's folder, on a link that delays what it sends to storage."""

    def __init__(self, original: Path, folder: Path) -> None:
        self.folder, self.called = folder, threading.Event()
        shutil.copytree(original / "credentials", folder / "credentials")
        for file in filter(Path.is_file, original.iterdir()):
            shutil.copy(file, folder)
        listed = json.loads((folder / "cluster.json").read_text())
        for node in (node for node in listed["nodes"] if node["role"] == "storage"):
            server = socket.create_server(("127.0.0.1", 0))
            spawn(self.serve, server, int(node["address"].rpartition(":")[2]))
            node["address"] = f"127.0.0.1:{server.getsockname()[1]}"
        (folder / "cluster.json").write_text(json.dumps(listed))

    def serve(self, server: socket.socket, port: int) -> None:
        while True:
            near, _ = server.accept()
            self.called.set()
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", port))
                spawn(self.carry, near, far, ROUND_TRIP_S)
                spawn(self.carry, far, near, 0)

    @staticmethod
    def carry(source: socket.socket, sink: socket.socket, delay_s: float) -> None:
        held: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def deliver() -> None:
            with contextlib.suppress(OSError):
                for due, data in iter(held.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_WR)

        spawn(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                held.put((time.monotonic() + delay_s, data))
        held.put(None)

    def remove(self, name: str) -> subprocess.Popen[str]:
        """Starts the command, and holds it at its first call, so that a JVM's start does not decide the timing."""
        line = ["bin/varve", "member", "remove", name, "--dir", self.folder]
        command = subprocess.Popen(
            line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
        )
        self.called.wait(60)
        command.send_signal(signal.SIGSTOP)
        return command


def trial(nodes: Nodes, round_trips: float | None) -> tuple[list[str], list[str]]:
    """Gives those that have left but are members, and the members. With no lag, one command follows the other."""
    with tempfile.TemporaryDirectory() as scratch:
        commands = [Operator(nodes.folder, Path(scratch, name)).remove(name) for name in LEAVING]
        try:
            time.sleep(1.5)
            commands[0].send_signal(signal.SIGCONT)
            commands[0].wait(120) if round_trips is None else time.sleep(round_trips * ROUND_TRIP_S)
            commands[1].send_signal(signal.SIGCONT)
            said = [" ".join(command.communicate(timeout=120)[0].split()) for command in commands]
        finally:
            for command in commands:
                command.kill()
    log, _ = nodes.members()
    note(f"{round_trips} round trips apart: {said}. The log is on {log}")
    return [name for name, command in zip(LEAVING, commands) if command.returncode == 0 and name in log], log


def rejoin(nodes: Nodes, log: list[str]) -> None:
    """A node that has left has lost its certificate, so a new one takes its turn."""
    for place, name in enumerate(LEAVING):
        if name not in log:
            nodes.varve("down", name, check=False)
            LEAVING[place] = nodes.varve("member", "add", "--log").stdout.split()[-3]
    nodes.refresh()


def main() -> None:
    findings = Findings()
    with cluster("--storage", 5, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        peer = running.peers()[0]
        write(peer, [attribute("payment/n", "long")])
        kept, log = trial(nodes, None)
        findings.control(not kept and len(log) == 3, "one after the other, both leave", log)
        for round_trips in (3.5, 3, 4, 3.5, 2.5, 4.5):
            rejoin(nodes, log)
            findings.control(set(LEAVING) <= set(nodes.members()[0]), "both are members before the race")
            kept, log = trial(nodes, round_trips)
            if kept:
                break
        findings.expect(not kept, "a node that has left is no member", f"{kept} left, and the log is on {log}")
        if kept:
            nodes.kill(*LEAVING, "storage-1")

            def saves():
                return post(peer, "transact", data=[{"payment/n": 1}], key="one").status == 200

            findings.expect(
                seconds_until(saves, 15, 1) is not None, "writes go on with one of the other three down", "they stop"
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
