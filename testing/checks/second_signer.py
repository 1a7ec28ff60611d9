#!/usr/bin/env python3
"""Once an indexer finds that the log contradicts a checkpoint that it signed, no checkpoint is given.

The storage nodes are put back to an earlier snapshot, and other transactions take the lost numbers.
Both indexers stay up throughout.
"""

import shutil

from http_support import Findings, await_indexing, get, run, write
from storage_support import Nodes, note
from varve import attribute, cluster

STORAGE = ("storage-1", "storage-2", "storage-3")
OTHERS = ("transactor-1", "relay-1", "peer-1")


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1, "--index-after", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("doc/n", "long")])
        for name in STORAGE:
            nodes.pause(name)
        for name in STORAGE:
            shutil.copytree(running.folder / name, running.folder / f"{name}.snapshot")
        for name in STORAGE:
            nodes.resume(name)
        t = [write(peer, [{"doc/n": n}]).body["t"] for n in range(3)][-1]
        await_indexing(running)
        first = get(peer, "checkpoint", asOf=t)
        findings.control(first.status == 200, "a checkpoint is signed", first)

        nodes.kill(*STORAGE, *OTHERS)
        for name in STORAGE:
            nodes.put_back(name, running.folder / f"{name}.snapshot")
        shutil.rmtree(running.folder / "transactor-1", ignore_errors=True)
        nodes.start(*STORAGE, *OTHERS)
        replies = [write(peer, [{"doc/n": 100 + n}], patience_s=0) for n in range(3)]
        if any(reply.status != 200 for reply in replies) or replies[-1].body["db"] != first.body["db"]:
            findings.expect(True, "the cluster does not go on from the old disks as the same database")
            findings.finish()
        note(
            f"after the snapshot is put back, new writes get {[reply.body['t'] for reply in replies]}, with the same db"
        )

        second = get(peer, "checkpoint", asOf=t)
        roots = [reply.body["checkpoint"].splitlines()[2] for reply in (first, second) if reply.status == 200]
        refusers = [name for name in ("indexer-1", "indexer-2") if "no longer agrees" in nodes.log(name)]
        findings.expect(
            len(set(roots)) == 1,
            f"no second root is signed for size {t}",
            f"status {second.status}, roots {roots}, though {refusers} refused",
        )
        for name in {"indexer-1", "indexer-2"} - set(refusers[:1]):
            nodes.kill(name)
        alone = get(peer, "checkpoint", asOf=t)
        findings.control(alone.status != 200, "with the other indexer stopped, the caller is refused", alone)
        note(str(alone))
    findings.finish(f"{len(set(roots))} roots signed for size {t}")


if __name__ == "__main__":
    run(main)
