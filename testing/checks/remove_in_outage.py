#!/usr/bin/env python3
"""`member remove`, begun during a short outage of the operator's link, fails or takes just that node out of the log group."""

import contextlib
import json
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, said
from varve import attribute, cli, cluster


def spawn(work, *args) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def remove(nodes: Nodes, name: str, outage_s: float) -> subprocess.CompletedProcess[str]:
    """Runs the command on a link that drops connections to storage for so long after the first."""
    calls: list[float] = []

    def serve(server: socket.socket, port: int) -> None:
        while True:
            near, _ = server.accept()
            calls.append(time.monotonic())
            if calls[-1] - calls[0] < outage_s:
                near.close()
                continue
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", port))
                spawn(carry, near, far)
                spawn(carry, far, near)

    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        shutil.copytree(nodes.folder / "credentials", folder / "credentials")
        for file in filter(Path.is_file, nodes.folder.iterdir()):
            shutil.copy(file, folder)
        listed = json.loads((folder / "cluster.json").read_text())
        for node in (node for node in listed["nodes"] if node["role"] == "storage"):
            server = socket.create_server(("127.0.0.1", 0))
            spawn(serve, server, int(node["address"].rpartition(":")[2]))
            node["address"] = f"127.0.0.1:{server.getsockname()[1]}"
        (folder / "cluster.json").write_text(json.dumps(listed))
        return cli("member", "remove", name, "--dir", folder, check=False)


def main() -> None:
    findings = Findings()
    with cluster("--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        peer = running.peers()[0]
        write(peer, [attribute("payment/n", "long")])
        nodes.varve("member", "add", "--log", "--name", "storage-4")
        done = remove(nodes, "storage-4", 0)
        log, _ = nodes.members()
        findings.control(
            done.returncode == 0 and len(log) == 3, "with no outage the node leaves", f"{log}. {said(done)}"
        )

        nodes.varve("member", "add", "--log", "--name", "storage-5")
        done = remove(nodes, "storage-1", 2)
        log, _ = nodes.members()
        findings.expect(
            "storage-5" in log,
            "after an outage of 2 s, no other member is dropped",
            f"the log is on {log}. {said(done)}",
        )

        if len(log) < 4:  # A node that has left has lost its certificate, so a new one joins.
            nodes.varve("member", "add", "--log")
        done = remove(nodes, "storage-5", 2)
        log, _ = nodes.members()
        findings.expect(
            done.returncode != 0 or "storage-5" not in log,
            "after an outage of 2 s, a node that has left is no member",
            f"the log is on {log}. {said(done)}",
        )
        if done.returncode == 0:
            nodes.refresh()
            nodes.varve("down", "storage-5")
            nodes.kill("storage-2")

            def saves():
                return post(peer, "transact", data=[{"payment/n": 1}], key="one").status == 200

            findings.expect(
                seconds_until(saves, 15, 1) is not None, "writes go on with one of the other three down", "they stop"
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
