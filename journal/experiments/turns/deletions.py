#!/usr/bin/env python3
"""Deletes parties of many refs, one after another, and prints how long other writes stopped.

    PYTHONPATH=testing/checks deletions.py REFS PARTIES [hot]

With "hot", the other writes add refs to the party that is being deleted.
"""

import sys
import threading
import time

from http_support import await_indexing, post, write
from varve import attribute, cluster

REFS, PARTIES, HOT = int(sys.argv[1]), int(sys.argv[2]), len(sys.argv) > 3


def delete(peer, party):
    done, saved = threading.Event(), []

    def other():
        while not done.wait(0.01):
            data = {"claim/party": party} if HOT else {"name": "other", "count": len(saved)}
            if post(peer, "transact", data=[data]).status == 200:
                saved.append(time.monotonic())

    thread = threading.Thread(target=other)
    thread.start()
    time.sleep(1)
    start = time.monotonic()
    reply = post(peer, "transact", data=[["db/retractEntity", party]], timeoutMs=60_000)
    took = time.monotonic() - start
    time.sleep(2)
    done.set()
    thread.join()
    stop = max(later - earlier for earlier, later in zip(saved, saved[1:]))
    print(f"{reply} after {took:.2f} s; other writes stopped for {stop:.2f} s", flush=True)


with cluster("--peers", 1) as running:
    (peer,) = running.peers()
    write(
        peer,
        [attribute("name", "string", unique="identity"), attribute("count", "long"), attribute("claim/party", "ref")],
    )
    ids = write(peer, [{"db/id": f"p{i}", "name": f"p{i}"} for i in range(PARTIES)]).body["tempids"]
    for party in ids.values():
        for _ in range(REFS // 10_000):
            write(peer, [{"claim/party": party}] * 10_000)
    for party in ids.values():
        await_indexing(running)
        time.sleep(3)
        delete(peer, party)
    for log in (running.folder / "logs").glob("transactor-*.log"):
        print("\n".join(line[11:230] for line in log.read_text().splitlines()[-PARTIES:] if "slowly" in line))
