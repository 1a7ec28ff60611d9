#!/usr/bin/env python3
"""`varve member add --log`, cut short and run again word for word, adds one storage node and not two."""

import subprocess

from http_support import Findings, run, seconds_until
from storage_support import Nodes, note, said
from varve import cluster


def stores(nodes: Nodes) -> list[str]:
    nodes.refresh()
    return [name for name in nodes.known if name.startswith("storage")]


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        nodes.varve("member", "add", "--log")
        findings.control(len(stores(nodes)) == 4, "a run that is not cut short adds one node", stores(nodes))
        with subprocess.Popen(["bin/varve", "member", "add", "--log", "--dir", running.folder]) as command:
            seconds_until((running.folder / "run/storage-5.pid").exists, 60, 0.01)
            findings.control(command.poll() is None, "the command is still running")
            command.kill()
        again = nodes.varve("member", "add", "--log", check=False)
        note(said(again))
        listed, (log, _) = stores(nodes), nodes.members()
        findings.expect(len(listed) == 5, "the two runs add one node between them", f"{listed}; the log has {log}")
    findings.finish(f"{len(listed)} storage nodes are listed, and {len(log)} keep the log")


if __name__ == "__main__":
    run(main)
