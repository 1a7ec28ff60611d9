#!/usr/bin/env python3
"""A backup of a stopped database does not count a node that was started on an empty folder as whole."""

import re
from pathlib import Path

from host_support import scratch
from http_support import Findings, run, write
from storage_support import said
from varve import attribute, cli, cluster

STORES = ("storage-1", "storage-2", "storage-3")


def backup(folder: Path, target: Path) -> tuple[int | None, str]:
    done = cli("backup", "--dir", folder, "--to", target, check=False)
    return None if done.returncode else int(re.search(r"t = (\d+)", done.stdout)[1]), said(done)


def main() -> None:
    findings = Findings()
    with scratch() as files, cluster("--transactors", 1, "--peers", 1) as running:
        folder, peer = running.folder, running.peers()[0]
        write(peer, [attribute("payment/n", "long")])
        cli("down", "--dir", folder, "storage-3")
        saved = max(write(peer, [{"payment/n": n}]).body["t"] for n in range(50))
        cli("down", "--dir", folder)
        last, words = backup(folder, files / "all")
        findings.control(last == saved, "with every folder there, the backup has all", words)
        for name in STORES[:2]:
            (folder / name).rename(files / name)
        last, words = backup(folder, files / "away")
        findings.control(last is None, "with two disks not mounted, it fails", words)
        for name in STORES:
            cli("start", "--dir", folder, name, check=False)
        cli("down", "--dir", folder)
        last, words = backup(folder, files / "started")
        findings.expect(
            last is None or last >= saved,
            "it still fails once the nodes have been started on the empty folders, and stopped",
            f"{saved} were acknowledged, and the backup ends at {last}. {words}",
        )
    findings.finish()


if __name__ == "__main__":
    run(main)
