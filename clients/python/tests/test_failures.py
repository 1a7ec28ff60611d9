"""Calls while nodes are killed or frozen."""

import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

import varve
from cluster import Cluster
from proxy import Proxy
from varve import Entity

THREADS = 4


def test_nothing_is_lost_doubled_or_stale_while_peers_and_writers_are_killed(cluster: Cluster) -> None:
    connection = cluster.connect(retry_for=120)
    stop = threading.Event()
    counts = [0] * THREADS

    def work(worker: int) -> None:
        number = f"killed-{worker}"
        while not stop.is_set():
            count = counts[worker] + 1
            notes = [{"note/body": str(count)}]
            connection.transact([{"claim/number": number, "claim/reserve": count, "claim/notes": notes}])
            assert connection.pull(["claim/reserve"], ("claim/number", number)) == {"claim/reserve": count}
            counts[worker] = count

    def await_progress() -> None:
        goals = [count + 20 for count in counts]
        while any(map(int.__lt__, counts, goals)) and not any(worker.done() for worker in workers):
            time.sleep(0.05)

    with ThreadPoolExecutor(THREADS) as pool:
        workers = [pool.submit(work, worker) for worker in range(THREADS)]
        try:
            for victim in [0, 1, None, 0, None]:
                await_progress()
                cluster.kill_and_start(cluster.writer() if victim is None else cluster.nodes("peer")[victim])
            await_progress()
        finally:
            stop.set()
    for index, worker in enumerate(workers):
        worker.result()
        changes = connection.history(("claim/number", f"killed-{index}"), components=True)
        assert [int(change.v) for change in changes if change.a == "note/body"] == list(range(1, counts[index] + 1))


def test_a_write_is_read_on_a_peer_that_has_not_heard_of_it(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    connection = cluster.connect(proxy.url)
    [relay] = cluster.nodes("relay")
    cluster.connect(cluster.urls[1]).db(sync=True).pull(["claim/reserve"], claim)
    os.kill(relay["pid"], signal.SIGSTOP)
    try:
        connection.transact([("db/add", claim, "claim/reserve", Decimal("7.00"))])
        proxy.peer = cluster.urls[1]
        assert connection.pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("7.00")}
    finally:
        os.kill(relay["pid"], signal.SIGCONT)


def test_a_frozen_peer_is_left(cluster: Cluster, claim: Entity) -> None:
    connection = cluster.connect(timeout=1)
    for amount, peer in zip(itertools.count(), cluster.nodes("peer")):
        os.kill(peer["pid"], signal.SIGSTOP)
        try:
            connection.transact([("db/add", claim, "claim/reserve", amount)])
        finally:
            os.kill(peer["pid"], signal.SIGCONT)
    changes = cluster.connect().db(sync=True).history(claim, "claim/reserve")
    assert [change.v for change in changes if change.added] == [100, 0, 1]


def test_a_peer_of_an_older_release_is_passed_over(cluster: Cluster, proxy: Proxy) -> None:
    refusal = b'{"error": {"code": "invalid", "message": "{#keyword=db/ident} is not an entity"}}'
    proxy.faults.append(lambda _: b"HTTP/1.0 400 No\r\nContent-Type: application/json\r\n\r\n" + refusal)
    cluster.connect(proxy.url).db()
    assert proxy.requests == 2


def test_a_write_that_reached_nobody_saved_nothing(cluster: Cluster) -> None:
    with Proxy("") as gone:
        gone.shutdown()
    with pytest.raises(varve.UnavailableError, match=r"cannot connect.*refused"):
        cluster.connect(gone.url, retry_for=0.2).transact([])
