#!/usr/bin/env python3
"""With one storage node down, a load that fits the disks goes on, or at least resumes when it is back.

Each storage node has a small disk. The same load runs with all three up, and then with one down.
"""

import shutil
import time

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, enter_own_mounts, note, said, small_disks
from varve import Peer, attribute, cluster

STORAGE = ("storage-1", "storage-2", "storage-3")
DISK_MIB = 112
WRITES = 1_300
TEXT = "Hail damage to the roof and to the gutters. " * 2_300  # 100 KB, which a segment compresses.
PER_SECOND = 40
OUTAGE_S = 30


def used(nodes: Nodes) -> list[int]:
    return [shutil.disk_usage(nodes.folder / name).used >> 20 for name in STORAGE]


def load(peer: Peer, nodes: Nodes) -> tuple[int, str]:
    start, most = time.monotonic(), 0
    for n in range(WRITES):
        time.sleep(max(0, start + n / PER_SECOND - time.monotonic()))
        reply = post(peer, "transact", data=[{"note/body": f"{n} {TEXT}"}], timeoutMs=15_000)
        most = max(most, *used(nodes))
        if reply.status != 200:
            return n, f"write {n} gave {reply}; MiB used {used(nodes)}"
    return WRITES, f"at most {most} MiB used"


def main() -> None:
    enter_own_mounts()
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1, "--index-after", 500) as running, Nodes(running) as nodes:
        with small_disks(nodes, STORAGE, DISK_MIB):
            (peer,) = running.peers()
            write(peer, [attribute("note/body", "string")])
            saved, seen = load(peer, nodes)
            findings.control(saved == WRITES, "the load fits with every node up", seen)
            note(seen)

            nodes.kill("storage-3")
            saved, seen = load(peer, nodes)
            findings.expect(saved == WRITES, "the load fits with one node down", seen)

            end = time.monotonic() + (OUTAGE_S if saved < WRITES else 0)
            while time.monotonic() < end:  # Clients go on trying, with smaller writes.
                post(peer, "transact", data=[{"note/body": TEXT[:5_000]}], timeoutMs=1_000)
                time.sleep(0.02)
            nodes.start("storage-3")
            replies = []

            def takes_writes() -> bool:
                replies.append(post(peer, "transact", data=[{"note/body": TEXT}], timeoutMs=3_000))
                return replies[-1].status == 200

            resumed = seconds_until(takes_writes, 45, 1)
            findings.expect(
                resumed is not None,
                "writes resume once the node is back",
                f"{replies[-1].body}; MiB used {used(nodes)}",
            )
            if resumed is None:
                note(said(nodes.varve("member", "list", check=False)))
    findings.finish(
        f"{saved} of {WRITES} saved with a node down; writes {'did not resume' if resumed is None else 'resumed'}"
    )


if __name__ == "__main__":
    run(main)
