#!/usr/bin/env python3
"""Revocations hold on every peer before and after `varve recover`, when a member's disk was old.

The operator works from a copy of the folder, so nodes learn of changes only through the log group.
"""

import json
import shutil
import subprocess
import time

from host_support import scratch
from http_support import Findings, read_status, run, seconds_until, write
from varve import Cluster, Peer, cli, cluster, new_identity

LIMIT_S = 10


def statuses(url: str, token: str, seconds: float) -> set[int]:
    seen, end = set(), time.monotonic() + seconds
    while time.monotonic() < end:
        seen.add(read_status(Peer(url, token)))
        time.sleep(0.05)
    return seen


def access_version(url: str) -> object:
    peer = Peer(url, "")
    peer.connection.request("GET", "/health")
    return json.load(peer.connection.getresponse()).get("accessVersion")


def start(running: Cluster, name: str) -> None:
    """The command may give up on a node that waits for others. The node goes on running."""
    process = subprocess.Popen(
        ["bin/varve", "start", "--dir", running.folder, name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        process.wait(8)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def main() -> None:
    findings = Findings()
    with scratch() as work, cluster("--transactors", 1) as running:
        stayed, restarted = (node["url"] for node in running.nodes("peer"))
        operator, disk = work / "operator", running.folder / "storage-1"
        shutil.copytree(running.folder / "credentials", operator / "credentials")
        for name in ("cluster.json", "token", "token-hashes", "settings.properties"):
            shutil.copy(running.folder / name, operator)

        def add(name: str) -> str:
            return cli("token", "add", name, "--role", "write", "--dir", operator).stdout.strip()

        first, second = add("first"), add("second")
        cli("down", "--dir", running.folder, "storage-1")
        shutil.copytree(disk, work / "old-disk")
        cli("start", "--dir", running.folder, "storage-1")
        cli("can-lose", "storage-3", "--wait", "--dir", running.folder)

        cli("down", "--dir", running.folder, "storage-3")
        cli("token", "revoke", "first", "--dir", operator)
        add("third"), add("fourth")
        findings.control(statuses(stayed, first, 1) == {401}, "a revocation holds while storage-3 is down")

        cli("down", "--dir", running.folder, "storage-1", "storage-2", "peer-2")
        shutil.rmtree(disk)
        shutil.copytree(work / "old-disk", disk)
        start(running, "storage-1")
        start(running, "peer-2")
        seen = statuses(restarted, first, 4)
        findings.expect(200 not in seen, "a peer that starts does not believe one member on an old disk", seen)
        start(running, "storage-3")
        seen = statuses(restarted, first, 4)
        findings.expect(200 not in seen, "nor that member and the one that missed the revocation", seen)

        db = new_identity(cli("recover", "--without", "storage-2", "--dir", operator))
        working = seconds_until(lambda: read_status(Peer(restarted, second), db=db) == 200, 30)
        findings.control(working is not None, "after the recovery that peer serves")
        refused = seconds_until(lambda: read_status(Peer(restarted, first), db=db) == 401, LIMIT_S)
        findings.expect(refused is not None, "and refuses the token")

        done = cli("token", "revoke", "second", "--dir", operator, check=False)
        print(f"       varve token revoke exits with {done.returncode}: {done.stdout.strip()}")
        refused = seconds_until(lambda: read_status(Peer(restarted, second), db=db) == 401, LIMIT_S)
        findings.control(refused is not None, "it refuses a token that is revoked now")
        refused = seconds_until(lambda: read_status(Peer(stayed, second), db=db) == 401, LIMIT_S)
        seen = f"it still reads ({read_status(Peer(stayed, second), db=db)}), and a write gets {write(Peer(stayed, second), [], 5, db).status}"
        versions = [access_version(url) for url in (stayed, restarted)]
        print(f"       accessVersion of the peer that stayed up, and of the other: {versions}")
        findings.expect(refused is not None, "so does the peer that stayed up", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
