#!/usr/bin/env python3
"""`recover --parent-last-t` on a restored database keeps refusing the numbers that the restore lost.

The parent got to 8 and was restored from 2, with `--parent-last-t 8`. The restored database gets to 3, and is recovered with
`--parent-last-t 3`, "the highest transaction number that the database has ever given". A `recover` that refuses that is right too.
"""

import tempfile
from pathlib import Path

from http_support import Findings, post, run, write
from storage_support import Nodes, note, said
from varve import attribute, cli, cluster

QUERY = "[:find [?n ...] :where [_ :doc/n ?n]]"
SMALL = ("--peers", 1, "--transactors", 1)


def main() -> None:
    findings = Findings()
    with tempfile.TemporaryDirectory() as home:
        backup, restored = Path(home) / "backup", Path(home) / "restored"
        with cluster("--storage", 1, *SMALL) as parent:
            (peer,) = parent.peers()
            write(peer, [attribute("doc/n", "long")])
            write(peer, [{"doc/n": 2}])
            cli("backup", "--dir", parent.folder, "--to", backup)
            for n in range(3, 9):
                write(peer, [{"doc/n": n}])
        cli("restore", "--from", backup, "--dir", restored, "--port", 0, "--parent-last-t", 8)
        with cluster(folder=restored) as running, Nodes(running) as nodes:
            peer = running.peers()[0]
            write(peer, [{"doc/n": 103}])
            before = post(peer, "query", query=QUERY, asOf=5, timeoutMs=1_000)
            findings.control(before.code == "lost-history", "before the recover, the parent's 5 is refused", before)
            nodes.kill("storage-1", "storage-2")
            nodes.varve("start", "storage-2", check=False)
            done = nodes.varve("recover", "--without", "storage-1", "--parent-last-t", 3, check=False)
            note(said(done))
            if done.returncode:
                nodes.varve("recover", "--without", "storage-1", "--parent-last-t", 8)
            for n in range(104, 107):
                write(peer, [{"doc/n": n}])
            after = post(peer, "query", query=QUERY, asOf=5)
            findings.expect(after.code == "lost-history", "after it, the parent's 5 is still refused", after)
    findings.finish(f"a read as of the parent's 5 gives {after}")


if __name__ == "__main__":
    run(main)
