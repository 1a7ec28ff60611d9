#!/usr/bin/env python3
"""A salvage silently ignores the folder of a node that was replaced, even if it is the only one left.

disaster-recovery.md: "It saves the log up to the first transaction that no folder has."
"""

import re
import shutil
import tempfile
from pathlib import Path

from backup_support import commit, copy_operators_files
from http_support import Findings, await_indexing, run
from storage_support import Nodes, said
from varve import attribute, cli, cluster


def salvage(operators: Path, disk: Path, to: Path) -> tuple[int, str]:
    shutil.copytree(disk, operators / "storage-3")
    done = cli("backup", "--dir", operators, "--salvage", "--to", to, check=False)
    print("      ", (done.stdout + done.stderr).strip().replace("\n", "\n       "))
    end = re.search(r"up to t = (\d+)", done.stdout)
    return int(end[1]) if end and not done.returncode else -1, said(done)


def check() -> None:
    findings = Findings()
    with tempfile.TemporaryDirectory() as name, cluster("--peers", 1, "--transactors", 1) as running:
        files, folder, peer = Path(name), running.folder, running.peers()[0]
        commit(peer, [attribute("doc/n", "long")])
        last = max(commit(peer, [{"doc/n": n}]).body["t"] for n in range(30))
        await_indexing(running)
        copy_operators_files(folder, files / "older")
        Nodes(running).kill("storage-3")  # Its machine dies, and its disk is sound.
        cli("member", "replace", "storage-3", "--dir", folder)
        copy_operators_files(folder, files / "current")
        cli("down", "--dir", folder)
        # The cluster's disks are lost, and the dead machine's is all that is left.
        older, words = salvage(files / "older", folder / "storage-3", files / "B1")
        findings.control(older == last, f"with the directory from before the replacement, it gives t = {last}", words)
        current, words = salvage(files / "current", folder / "storage-3", files / "B2")
        findings.expect(current == last, "with the current directory, the same folder gives as much", words)
    findings.finish(f"the same folder gives t = {current} with the current directory, and t = {older} with the older")


if __name__ == "__main__":
    run(check)
