"""Calls while nodes are killed or frozen."""

import itertools
import os
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path
from types import FrameType
from typing import Any

import pytest

import varve
from cluster import Cluster
from proxy import Deliver, Proxy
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


@pytest.mark.parametrize("streams", [False, True])
def test_a_stale_peer_is_left_if_another_is_sound(cluster: Cluster, proxy: Proxy, claim: Entity, streams: bool) -> None:
    def read(connection: varve.Connection) -> object:
        return list(connection.stream("[:find ?x :in ?x]", 1)) if streams else connection.db().bookmark.database

    def mark(deliver: Deliver) -> bytes:
        return deliver().replace(b"\r\n", b"\r\nVarve-Stale: true\r\n", 1)

    proxy.faults += [mark] * 100
    assert read(cluster.connect([proxy.url] * 2)) == read(cluster.connect())
    proxy.requests = 0
    while not proxy.requests:  # A connection picks its first peer by chance.
        connection = cluster.connect([proxy.url, cluster.urls[1]])
        read(connection)
    before = proxy.requests
    read(connection)
    assert proxy.requests == before


def test_a_call_does_not_try_every_socket_that_a_firewall_has_forgotten(cluster: Cluster) -> None:
    connection = cluster.connect(cluster.urls[0], timeout=2, retry_for=0.1)
    connection.db(sync=True)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        for _ in range(8):
            forgotten = HTTPConnection(*silent.getsockname())
            forgotten.connect()
            connection._session.peers.current._idle[os.getpid()].append(forgotten)
        connection.db()


def test_a_call_that_outlasts_retry_for_tries_every_peer(cluster: Cluster, proxy: Proxy) -> None:
    def die_late(_: Deliver) -> bytes:
        time.sleep(0.3)
        return b""

    for urls, deaths in [(1, 1), (3, 2)]:
        proxy.requests = 0
        proxy.faults += [die_late] * deaths
        cluster.connect([proxy.url] * urls, retry_for=0.2).db()
        assert proxy.requests == deaths + 1


def test_a_read_that_times_out_is_tried_until_retry_for_is_over(cluster: Cluster, proxy: Proxy) -> None:
    late = b'HTTP/1.0 504 Late\r\n\r\n{"error": {"code": "timeout", "message": "storage is silent"}}'
    proxy.faults += [lambda _: late] * 4
    cluster.connect(proxy.url, retry_for=120).db()
    assert not proxy.faults


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_child_can_call_wherever_a_thread_stood_at_the_fork(connection: varve.Connection) -> None:
    t = connection.db().bookmark.t
    exits: dict[tuple[str, int], int] = {}

    def fork() -> int:
        pid = os.fork()
        if pid == 0:
            try:
                signal.alarm(60)
                os._exit(connection.db().bookmark.t < t)
            finally:
                os._exit(1)
        return os.waitpid(pid, 0)[1]

    def fork_at_each_line(frame: FrameType, event: str, argument: object) -> Any:
        place = (Path(frame.f_code.co_filename).name, frame.f_lineno)
        if place[0] in ("_session.py", "_database.py") and place not in exits and not any(exits.values()):
            exits[place] = forker.submit(fork).result()
        return fork_at_each_line

    with ThreadPoolExecutor(1) as forker:
        sys.settrace(fork_at_each_line)
        try:
            assert connection.as_of(t).bookmark.t <= connection.db().bookmark.t
        finally:
            sys.settrace(None)
    assert set(exits.values()) == {0}, exits


def test_a_write_that_reached_nobody_saved_nothing(cluster: Cluster) -> None:
    with Proxy("") as gone:
        gone.shutdown()
    with pytest.raises(varve.UnavailableError, match=r"cannot connect.*refused"):
        cluster.connect(gone.url, retry_for=0.2).transact([])
