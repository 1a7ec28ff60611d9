#!/usr/bin/env python3
"""Writes that are acknowledged after a `recover` stay, even if the member that it gave up wakes.

storage-1 is frozen, so nobody starts it again. The `recover` loses six transactions, as the manual
allows. Every other node is started afresh. Then storage-1 wakes, before the new log is as long as
its own. A `recover` that refuses to go on is right too.
"""

import shutil
import time

from http_support import Findings, await_indexing, post, run, write
from storage_support import Nodes, note, said
from varve import attribute, cluster, new_identity

QUERY = "[:find [?n ...] :where [_ :doc/n ?n]]"
NEW = list(range(100, 108))


def saved_and_held(wakes: bool) -> tuple[list[int], object, str]:
    """Gives the values that were acknowledged after the recover, and those that are read in the end."""
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("doc/n", "long")])
        old = running.folder / "old-disk"
        nodes.kill("storage-3", "indexer-1", "indexer-2")
        nodes.pause("storage-2")
        shutil.copytree(running.folder / "storage-2", old)
        nodes.resume("storage-2")
        for n in range(6):
            write(peer, [{"doc/n": n}])
        time.sleep(1)
        nodes.pause("storage-1")
        nodes.kill("storage-2", "transactor-1", "relay-1", "peer-1")
        nodes.put_back("storage-2", old)
        nodes.start("storage-2", "storage-3")
        done = nodes.varve("recover", "--without", "storage-1", check=False)
        if done.returncode:
            return [], [], f"recover refuses: {said(done)}"
        nodes.start("transactor-1", "relay-1", "peer-1", "indexer-1")
        db = new_identity(done)
        replies = [write(peer, [{"doc/n": NEW[0]}], db=db)]
        await_indexing(running)
        if wakes:
            nodes.resume("storage-1")
        time.sleep(8)
        replies += [post(peer, "transact", data=[{"doc/n": n}], timeoutMs=3_000, db=db) for n in NEW[1:]]
        note(f"the new writes get {[reply.body.get('t', reply.code) for reply in replies]}")
        await_indexing(running, 15)
        saved = [n for n, reply in zip(NEW, replies) if reply.status == 200]
        held = post(peer, "query", query=QUERY, sync=True, timeoutMs=15_000, db=db)
        if held.result == saved:
            return saved, held.result, f"saved {saved}, and the peer reads {held}"

        note(f"the running peer reads {held}. Replacing storage-1, and restarting every node")
        nodes.kill("storage-1")
        nodes.varve("member", "replace", "storage-1", check=False)
        nodes.varve("down")
        nodes.varve("up", check=False)
        held = post(running.peers()[0], "query", query=QUERY, sync=True, timeoutMs=15_000, db=db)
        verified = nodes.varve("verify", check=False)
        return (
            saved,
            held.result,
            f"saved {saved}; after a restart of all the read gives {held}; verify exits with {verified.returncode}",
        )


def main() -> None:
    findings = Findings()
    saved, held, seen = saved_and_held(wakes=True)
    findings.expect(saved == held, "storage-1 wakes", seen)
    lost = [n for n in saved if n not in (held or [])]
    count = len(saved)
    saved, held, seen = saved_and_held(wakes=False)
    findings.control(saved == held, "storage-1 stays away", seen)
    findings.finish(f"{len(lost)} of {count} writes that were acknowledged after the recover are lost")


if __name__ == "__main__":
    run(main)
