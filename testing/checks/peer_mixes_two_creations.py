#!/usr/bin/env python3
"""One t of one database has one answer, and an unrelated database refuses a request that names another (docs/operating/backup.md).

As in W225, nodes are emptied and `create` is run from an image of the operator's directory of just after `init`.
The trigger is that one peer, as in an application, runs on meanwhile. In the control it is restarted.
With `--all`, so do the transactor and the indexer.
"""

import os
import shutil
import sys
import time

from host_support import scratch
from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes
from varve import Peer, attribute, cli, cluster, give_up

HOSTS = [f"--{role}=127.0.0.1" for role in ("storage", "transactors", "indexers", "peers")]
SCHEMA = [attribute("doc/text", "string", unique="identity"), attribute("doc/n", "long")]
DOCS = "[:find ?text ?n :where [?e :doc/text ?text] [?e :doc/n ?n]]"


def saved(peer: Peer, data: list) -> dict:
    reply = write(peer, data)
    if reply.status != 200:
        give_up(f"a write gave {reply}")
    return reply.body


def main() -> None:
    findings = Findings()
    with scratch() as work:
        folder = work / "d"
        cli("init", "--dir", folder, "--port", 0, *HOSTS)
        shutil.copy2(folder / "settings.properties", work)
        os.link(folder / "original", work / "original")  # As an image of a whole disk keeps it.
        with cluster("--peers", 1, folder=folder) as running, Nodes(running) as nodes:
            peer = running.peers()[0]
            saved(peer, SCHEMA)
            first = saved(peer, [{"db/id": "d", "doc/text": "first", "doc/n": 1}])
            if seconds_until(lambda: (nodes.metric("indexer-1", "indexer_indexed_t") or 0) >= first["t"], 90) is None:
                give_up("the indexer did not catch up")
            peer.ok("query", query=DOCS, timeoutMs=30_000)
            lost = ["storage-1"] if "--all" in sys.argv else [name for name in nodes.known if name != "peer-1"]
            nodes.kill(*lost)
            for name in lost:
                shutil.rmtree(folder / name, ignore_errors=True)
            shutil.copy2(work / "settings.properties", folder)
            (folder / "original").unlink(missing_ok=True)
            os.link(work / "original", folder / "original")
            nodes.varve("start", "storage-1")
            nodes.varve("create")
            nodes.varve("up", "--peers", 2, check=False)
            nodes.refresh()
            other = Peer(nodes.known["peer-2"]["url"], (folder / "token").read_text().strip())
            findings.control(saved(other, SCHEMA)["db"] != first["db"], "the second database has another identity")
            for n in range(3):
                saved(other, [{"doc/text": f"second{n}", "doc/n": 2}])
            time.sleep(3)
            for step, name in ((findings.expect, "that ran on"), (findings.control, "that was restarted")):
                read = post(peer, "query", query=DOCS, sync=True, db=first["db"], timeoutMs=15_000)
                step(
                    "second" not in str(read.result),
                    f"a peer {name} shows no fact of the second as the first's",
                    read.body,
                )
                change = [["db/add", first["tempids"]["d"], "doc/n", 99]]
                write = post(peer, "transact", data=change, db=first["db"], timeoutMs=15_000)
                step(
                    write.status != 200,
                    f"a peer {name} saves no write that names the first",
                    f"{write.body}, and the second now has {post(other, 'query', query=DOCS, sync=True).result}",
                )
                if name == "that ran on":
                    nodes.varve("down", "peer-1")
                    nodes.start("peer-1")
    findings.finish()


if __name__ == "__main__":
    run(main)
