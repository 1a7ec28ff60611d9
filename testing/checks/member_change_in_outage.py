#!/usr/bin/env python3
"""`member replace`, begun during a short outage of the operator's link, never retires the only copy of the log."""

import contextlib
import json
import socket
import subprocess
import threading
import time

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, said
from varve import attribute, cluster


def spawn(work, *args) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def replace(nodes: Nodes, old: str, new: str, outage_s: float) -> subprocess.CompletedProcess[str]:
    """Runs the command on a link that drops connections to storage for so long after the first."""
    calls: list[float] = []

    def serve(server: socket.socket, port: int) -> None:
        while True:
            near, _ = server.accept()
            calls.append(time.monotonic())
            try:
                if calls[-1] - calls[0] < outage_s:
                    raise ConnectionError
                far = socket.create_connection(("127.0.0.1", port))
                spawn(carry, near, far)
                spawn(carry, far, near)
            except OSError:
                near.close()

    # The nodes are running and have read the file, so only the command takes this way.
    file = nodes.folder / "cluster.json"
    original = file.read_text()
    listed = json.loads(original)
    for node in (node for node in listed["nodes"] if node["role"] == "storage"):
        server = socket.create_server(("127.0.0.1", 0))
        spawn(serve, server, int(node["address"].rpartition(":")[2]))
        node["address"] = f"127.0.0.1:{server.getsockname()[1]}"
    file.write_text(json.dumps(listed))
    try:
        return nodes.varve("member", "replace", old, "--name", new, check=False)
    finally:
        file.write_text(original)


def list_spare(nodes: Nodes, name: str) -> None:
    nodes.varve("credentials", name, "--role", "storage", "--host", "127.0.0.1")
    file = nodes.folder / "cluster.json"
    listed = json.loads(file.read_text())
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        address, http = (f"127.0.0.1:{server.getsockname()[1]}" for server in (one, other))
    founder = next(node for node in listed["nodes"] if node["role"] == "storage")
    listed["nodes"].append(founder | {"name": name, "address": address, "http": http, "log": False, "segments": False})
    file.write_text(json.dumps(listed))


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        peer = running.peers()[0]
        write(peer, [attribute("payment/n", "long")])
        nodes.varve("down")
        for name in ("storage-2", "storage-3"):  # An heir is listed and running, and has no duties yet.
            list_spare(nodes, name)
        nodes.varve("up")

        done = replace(nodes, "storage-1", "storage-2", 0)
        findings.control(nodes.members()[0] == ["storage-2"], "with no outage the log moves", said(done))
        saved = write(peer, [{"payment/n": 1}])
        findings.control(saved.status == 200, "a write is acknowledged", saved)

        done = replace(nodes, "storage-2", "storage-3", 2)
        print("      ", said(done))

        def saves():
            return post(peer, "transact", data=[{"payment/n": 2}], key="two").status == 200

        findings.expect(seconds_until(saves, 15, 1) is not None, "after an outage of 2 s, writes go on", said(done))
        nodes.varve("down")
        verified = nodes.varve("verify", check=False)
        findings.expect(verified.returncode == 0, "the nodes that remain hold the database", said(verified))
    findings.finish()


if __name__ == "__main__":
    run(main)
