#!/usr/bin/env python3
"""A member that `recover` gave up changes no answer when it comes back by itself.

storage-1 is frozen, so nobody starts it again. The `recover` loses three transactions, as the manual
allows. Writes that are acknowledged after it must then stay, on every peer. A `recover` that refuses
to go on is right too.
"""

import shutil
import time

from http_support import Findings, post, run, write
from storage_support import Nodes, note, said
from varve import attribute, cluster, new_identity

QUERY = "[:find [?n ...] :where [_ :doc/n ?n]]"
NEW = list(range(100, 106))
PEERS = 6


def main() -> None:
    findings = Findings()
    with cluster("--peers", PEERS, "--transactors", 1) as running, Nodes(running) as nodes:
        peers = running.peers()
        readers = [f"peer-{n}" for n in range(2, PEERS + 1)]
        write(peers[0], [attribute("doc/n", "long")])
        old = running.folder / "old-disk"
        nodes.kill("storage-3", "indexer-1", "indexer-2", "relay-1", *readers)
        nodes.pause("storage-2")
        shutil.copytree(running.folder / "storage-2", old)
        nodes.resume("storage-2")
        for n in range(3):
            write(peers[0], [{"doc/n": n}])
        time.sleep(1)
        nodes.pause("storage-1")
        nodes.kill("storage-2", "transactor-1", "peer-1")
        nodes.put_back("storage-2", old)
        nodes.start("storage-2", "storage-3")
        done = nodes.varve("recover", "--without", "storage-1", check=False)
        if done.returncode:
            findings.expect("storage-1" in done.stderr, "recover refuses, and says why", said(done))
            findings.finish()
        nodes.start("transactor-1", "peer-1")
        saved = [write(peers[0], [{"doc/n": n}], db=new_identity(done)).body for n in NEW][-1]

        def fresh_answers() -> list[object]:
            """Starts peers, each of which reads the log for itself."""
            nodes.start(*readers)
            replies = [post(peer, "query", query=QUERY, asOf=saved["t"], db=saved["db"]) for peer in peers[1:]]
            nodes.kill(*readers)
            return [reply.result for reply in replies if reply.status == 200]

        before = fresh_answers()
        findings.control(before == [NEW] * len(readers), "fresh peers, while storage-1 is away", before)
        nodes.resume("storage-1")
        time.sleep(3)
        note(" ".join(nodes.varve("member", "list", check=False).stdout.partition("SEGMENTS")[0].split()))
        after: list[object] = []
        while len(after) < 4 * len(readers) and all(answer == NEW for answer in after):
            after += fresh_answers() or [NEW] * len(readers)
        wrong = [answer for answer in after if answer != NEW]
        findings.expect(not wrong, f"fresh peers as of {saved['t']}, once it is back", f"was {NEW}, is {wrong}")
    findings.finish(f"{len(wrong)} of {len(after)} fresh peers give another past")


if __name__ == "__main__":
    run(main)
