#!/usr/bin/env python3
"""`recover` names every listed node that holds a transaction which it gives up, even one that is paused for the moment.

The operator does as the manual says: stops the nodes that `recover` names, runs it again, and starts them.
The relay is down throughout, so the peer reads from storage.
With --no-pause the peer is not paused, which is a further control. A `recover` that goes on refusing is right too.
"""

import sys
import time

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, note, said
from varve import attribute, cluster

QUERY = "[:find [?n ...] :where [_ :doc/n ?n]]"
NEW = list(range(100, 108))
READERS = ("transactor-1", "peer-1")


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("doc/n", "long")])
        time.sleep(1)
        nodes.kill("indexer-1", "indexer-2", "relay-1", "storage-3")
        for n in range(6):
            write(peer, [{"doc/n": n}])
        findings.control(len(post(peer, "query", query=QUERY, sync=True).result) == 6, "the peer holds six writes")
        nodes.kill("storage-1", "storage-2")
        nodes.put_back("storage-2", None)
        nodes.start("storage-2", "storage-3")
        seconds_until(lambda: "error" in nodes.health("peer-1"), 30)

        if "--no-pause" not in sys.argv:
            nodes.pause("peer-1")
        done = nodes.varve("recover", "--without", "storage-1", check=False)
        named = [name for name in READERS if name in done.stderr]
        note(f"recover names {named}: {said(done)}")
        nodes.kill(*named)
        if done.returncode and nodes.varve("recover", "--without", "storage-1", check=False).returncode:
            findings.expect(True, "recover goes on refusing")
            findings.finish()
        if nodes.paused:
            nodes.resume("peer-1")
        nodes.start(*named)

        replies = [write(peer, [{"doc/n": NEW[0]}])]
        first = post(peer, "query", query=QUERY, sync=True, timeoutMs=15_000)
        findings.expect(
            first.status != 200 or first.result == NEW[:1],
            "a sync read shows the first new write",
            f"it was saved at t = {replies[0].body.get('t')}, and the peer reads {first}",
        )
        replies += [write(peer, [{"doc/n": n}]) for n in NEW[1:]]
        note(f"the new writes get {[reply.body.get('t', reply.code) for reply in replies]}")
        saved = [n for n, reply in zip(NEW, replies) if reply.status == 200]
        held = post(peer, "query", query=QUERY, sync=True, timeoutMs=15_000)
        right = held.status != 200 or sorted(held.result) == saved
        findings.expect(right, "a sync read shows what was saved", f"saved {saved}, and the peer reads {held}")
        note(f"the peer's health: {nodes.health('peer-1').get('status')}")

        nodes.kill("peer-1")
        nodes.start("peer-1")
        fresh = post(peer, "query", query=QUERY, sync=True, timeoutMs=30_000)
        findings.control(bool(saved) and sorted(fresh.result or []) == saved, "a restarted peer reads it", fresh)
    findings.finish(f"after {len(saved)} new writes a sync read gives {held}")


if __name__ == "__main__":
    run(main)
