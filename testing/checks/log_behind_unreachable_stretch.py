#!/usr/bin/env python3
"""A few readers of a stretch of the log that no keeper serves do not stop the readers of the log's tail (C288).

There is one log member and one keeper, which is paused. Up to six clients ask again and again for a stretch that only
it holds. Another asks for the newest transaction. Only its timeouts beside those clients count as the bug.
"""

import signal
import threading
import time
from collections import Counter

from http_support import Findings, await_indexing, get, random_text, run, write
from reads_support import site
from varve import Cluster, Peer, give_up


def read(peer: Peer, t: int) -> int:
    return get(peer, "log", **{"from": t, "to": t}).status


def read_beside(peer: Peer, new: int, lost: int, readers: int) -> Counter[int]:
    stop = threading.Event()

    def ask() -> None:
        while not stop.is_set():
            read(peer, lost)

    threads = [threading.Thread(target=ask, daemon=True) for _ in range(readers)]
    for thread in threads:
        thread.start()
    seen: Counter[int] = Counter()
    end = time.monotonic() + (10 if readers else 2)
    while time.monotonic() < end:
        time.sleep(0.3)
        seen[read(peer, new)] += 1
    stop.set()
    for thread in threads:
        thread.join()
    return seen


def check() -> None:
    found = Findings()
    with site(init=("--segments=127.0.0.1",), heaps={"peer": "416m"}) as nodes:
        peer = nodes.peer()
        old = [write(peer, [{"db/doc": random_text(2000)} for _ in range(200)]).body["t"] for _ in range(10)]
        await_indexing(Cluster(nodes.folder))
        time.sleep(3)
        nodes.signal("indexer-1", signal.SIGSTOP)  # So the next one stays in the tail.
        new = write(peer, [{"db/doc": "new"}]).body["t"]
        if read(peer, new) != 200:
            give_up("the tail cannot be read")
        nodes.signal("storage-2", signal.SIGSTOP)
        lost = next((t for t in old if read(peer, t) != 200), None)
        if lost is None:
            give_up("every stretch can still be read")
        for readers in (0, 1, 2, 3, 6, 0):
            seen = read_beside(peer, new, lost, readers)
            judge = found.expect if readers and set(seen) <= {200, 504} else found.control
            judge(set(seen) == {200}, f"the tail is read beside {readers} readers of the lost stretch", seen)
    found.finish()


if __name__ == "__main__":
    run(check)
