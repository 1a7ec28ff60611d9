#!/usr/bin/env python3
"""The manual's move on one machine loses no write if the nodes run in the foreground, as they do under systemd.

docs/operating/operations.md, "Moving to a larger cluster": "No transaction is lost", and "Writes wait for the last
backup and the restore". A client goes on writing while the manual's commands run. Either one of them fails, or the new
cluster has every write that was acknowledged. The control is the same with nodes that `varve up` started.
"""

import contextlib
import json
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from host_support import scratch
from http_support import Findings, health, post, run, seconds_until, write
from operator_support import SCHEMA, new_identity, numbers_in, running, save
from storage_support import note, said
from varve import Peer, cli


@contextlib.contextmanager
def in_foreground(folder: Path) -> Iterator[Peer]:
    """Runs one node of each role as docs/operating/deployment.md does."""
    cli(
        "init",
        "--dir",
        folder,
        "--port",
        0,
        *(f"--{role}=127.0.0.1" for role in ("storage", "transactors", "indexers", "peers")),
    )
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    with open(folder.parent / "nodes.log", "wb") as log:
        lines = [["bin/varve", node["role"], "--dir", folder, "--name", node["name"]] for node in nodes]
        processes = [subprocess.Popen(line, stdout=log, stderr=log) for line in lines]
    try:
        cli("create", "--dir", folder)
        (url,) = (f"http://{node['http']}" for node in nodes if node["role"] == "peer")
        seconds_until(lambda: health(url) == 200, 90)
        yield Peer(url, (folder / "token").read_text().strip())
    finally:
        for process in processes:
            process.kill()
            process.wait()


def move(files: Path, foreground: bool, findings: Findings) -> tuple[set[int], set[int]]:
    """Returns the acknowledged writes, and those of them that a successful move left out."""
    old, backup, new = files / "D", files / "B", files / "D2"
    files.mkdir()
    with in_foreground(old) if foreground else running(old, "--port", 0, "--storage", 1) as peer:
        write(peer, SCHEMA)
        saved, done = save(peer, range(10)), threading.Event()
        findings.control(len(saved) == 10, "the old cluster takes writes", saved)

        def application() -> None:
            for n in range(10, 2_000):
                if done.wait(0.1):
                    return
                if post(peer, "transact", data=[{"doc/n": n}], timeoutMs=2_000).status == 200:
                    saved.add(n)

        client = threading.Thread(target=application)
        client.start()
        try:
            for words in (
                ["down", "--dir", old],
                ["backup", "--dir", old, "--to", backup],
                ["restore", "--from", backup, "--dir", new, "--storage", 3, "--credentials-from", old, "--port", 0],
            ):
                step = cli(*words, check=False)
                note(f"{words[0]}: {said(step)}")
                if step.returncode:
                    findings.control(foreground, "a plain move succeeds", said(step))
                    return saved, set()
        finally:
            done.set()
            client.join()
    return saved, saved - numbers_in(new, new_identity(step))


def main() -> None:
    findings = Findings()
    with scratch() as files:
        saved, lost = move(files / "control", False, findings)
        findings.control(not lost, "with the nodes of varve up, the move has every write", sorted(lost))
        saved, lost = move(files / "trigger", True, findings)
        findings.expect(not lost, "with nodes in the foreground, the move has every write or is refused", sorted(lost))
    findings.finish(f"{len(lost)} of {len(saved)} acknowledged writes lost")


if __name__ == "__main__":
    run(main)
