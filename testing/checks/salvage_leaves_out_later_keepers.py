#!/usr/bin/env python3
"""A salvage leaves out the keepers that joined after the operator's directory was copied, unless a log survives too.

disaster-recovery.md: put each survivor's folder "into the operator's directory, under the node's name, ... even if that
copy is older than the node". "It saves the log up to the first transaction that no folder has."
"""

import re
import shutil
import tempfile
from pathlib import Path

from backup_support import commit, copy_operators_files
from http_support import Findings, await_indexing, run
from storage_support import said
from varve import attribute, cli, cluster

NEWCOMERS = ("storage-4", "storage-5")


def salvaged_t(operators: Path, survivors: Path, to: Path) -> tuple[int, str]:
    for name in NEWCOMERS:
        shutil.copytree(survivors / name, operators / name)
    done = cli("backup", "--dir", operators, "--salvage", "--to", to, check=False)
    print("      ", done.stdout.strip(), "\n      ", done.stderr.strip().replace("\n", "\n       "))
    end = re.search(r"up to t = (\d+)", done.stdout)
    return int(end[1]) if end and not done.returncode else -1, said(done)


def check() -> None:
    findings = Findings()
    with tempfile.TemporaryDirectory() as name, cluster("--peers", 1, "--transactors", 1) as running:
        files, folder = Path(name), running.folder
        copy_operators_files(folder, files / "older")
        for _ in NEWCOMERS:
            cli("member", "add", "--dir", folder)
        copy_operators_files(folder, files / "current")
        peer = running.peers()[0]
        commit(peer, [attribute("doc/n", "long")])
        last = max(commit(peer, [{"doc/n": n}]).body["t"] for n in range(30))
        await_indexing(running)
        cli("can-lose", "storage-1", "--wait", "--dir", folder)
        cli("down", "--dir", folder)
        # The three log members' disks are lost. The two later keepers' disks survive.
        current, words = salvaged_t(files / "current", folder, files / "B1")
        findings.control(current > 1, f"with a current directory, the salvage reaches t = {current} of {last}", words)
        older, words = salvaged_t(files / "older", folder, files / "B2")
        findings.expect(older >= current, "with the older directory, the same folders give as much", words)
    findings.finish(f"the same folders give t = {older} with the older directory, and t = {current} with the current")


if __name__ == "__main__":
    run(check)
